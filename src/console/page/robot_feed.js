import { Camera } from "./camera.js";

/** @import {Connection} from "/mpdgram/index.js" */
/** @import {Level} from "./dom.js" */

/** The console sends a page several messages in this time. */
const MAX_CONSOLE_SILENCE_MS = 500;
const CONSOLE_FAULT = "No answer from the console";

/** @type {Record<string, Level>} Any other status of a path is "bad". */
const PATH_LEVELS = {
  active: "good",
  standby: "idle",
  disabled: "idle",
  joining: "warning",
  suspect: "warning",
  lossy: "warning",
  slow: "warning",
};

/** @param {string} status */
export function getPathLevel(status) {
  return Object.hasOwn(PATH_LEVELS, status) ? PATH_LEVELS[status] : "bad";
}

/** An observed robot and its cameras. It outlives a change of the view, so its picture stays. */
export class RobotFeed {
  /** @type {Camera[]} */
  cameras = [];
  /** Why the console has refused the latest request. */
  #refusal = "";
  /** Whether the person wants the lease. It is false from the moment of a release. */
  isLeaseRequested = false;
  /** Why the latest takeover has failed or ended, until the next one. */
  leaseError = "";
  #connection;

  /**
   * @param {Connection} connection
   * @param {string} name
   */
  constructor(connection, name) {
    this.#connection = connection;
    this.robot = connection.getRobot(name);
    let previousLease = this.robot.state.lease;
    this.robot.onchange = ({ lease, error }) => {
      // After a release, "none" may precede the answer to the next request.
      if (this.isLeaseRequested && lease === "none" && previousLease !== "none" && error !== "") {
        this.releaseLease();
        this.leaseError = error;
      }
      previousLease = lease;
    };
    this.robot.observe().catch((error) => (this.#refusal = error.message));
  }

  /** @param {number[]} channels Those that it reads already keep their pictures. */
  setCameras(channels) {
    const previous = this.cameras;
    previous.filter(({ channel }) => !channels.includes(channel)).forEach((item) => item.close());
    this.cameras = channels.map(
      (channel) =>
        previous.find((camera) => camera.channel === channel) ?? new Camera(this.robot, channel),
    );
  }

  acquireLease() {
    this.isLeaseRequested = true;
    this.leaseError = "";
    this.robot.acquireLease().catch((error) => {
      this.isLeaseRequested = false;
      this.leaseError = error.message;
    });
  }

  releaseLease() {
    if (this.isLeaseRequested) {
      this.isLeaseRequested = false;
      this.robot.releaseLease().catch(() => {}); // The end of a connection also releases it.
    }
  }

  /** If true, the robot's state is stale. */
  isConsoleSilent() {
    return this.#connection.silenceMs > MAX_CONSOLE_SILENCE_MS;
  }

  getLinkQuality() {
    return this.isConsoleSilent() ? null : this.robot.state.linkQuality;
  }

  /** Returns the sum of the known round-trip times between this page and the robot. */
  getRoundTripMs() {
    const quality = this.getLinkQuality();
    return [this.#connection.roundTripMs, quality?.operatorRttMs ?? 0, quality?.robotRttMs ?? 0]
      .filter(Number.isFinite)
      .reduce((sum, rttMs) => sum + rttMs, 0);
  }

  /** Returns why the robot cannot be seen, or an empty string. */
  getFault() {
    const { isReachable, error } = this.robot.state;
    if (this.isConsoleSilent()) {
      return CONSOLE_FAULT;
    }
    if (isReachable) {
      return "";
    }
    return ["No contact", this.#refusal || error].filter(Boolean).join(": ");
  }

  /** @returns {{text: string, level: Level}} For anybody but the holder. */
  describeStatus() {
    const { isReachable, holder, error } = this.robot.state;
    if (this.isConsoleSilent()) {
      return { text: CONSOLE_FAULT, level: "bad" };
    }
    if (!isReachable) {
      const isKnown = this.#refusal !== "" || error !== "" || this.cameras[0].getAgeMs() < Infinity;
      return isKnown
        ? { text: "No contact", level: "bad" }
        : { text: "Connecting…", level: "idle" };
    }
    return holder === ""
      ? { text: "No operator", level: "idle" }
      : { text: `Driven by ${holder}`, level: "warning" };
  }

  /**
   * The gateways and the robot decide. This only spares the person a request that must fail.
   * @param {HTMLButtonElement} button
   */
  updateTakeoverButton(button) {
    const { role } = this.#connection.identity;
    const { holder, lease } = this.robot.state;
    const isTaken = holder !== "" && lease === "none";
    const preempts = isTaken && role === "supervisor";
    const label = preempts ? "Preempt" : "Take over";
    button.hidden = role === "observer" || this.isLeaseRequested;
    button.disabled = isTaken && !preempts;
    button.classList.toggle("preempts", preempts);
    if (button.textContent !== label) {
      button.textContent = label;
    }
  }

  updateCameras() {
    this.cameras.forEach((camera) => camera.update(this.getFault()));
  }

  close() {
    this.releaseLease();
    this.setCameras([]);
    this.robot.onchange = null;
    this.robot.unobserve().catch(() => {});
  }
}
