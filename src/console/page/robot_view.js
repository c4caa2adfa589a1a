import { CommandLoop } from "./command_loop.js";
import { findGamepad } from "./controls.js";
import {
  capitalizeText,
  cloneTemplate,
  findElement,
  formatDuration,
  isDialogOpen,
  setText,
} from "./dom.js";
import { getPathLevel } from "./robot_feed.js";

/** @import {Connection, LinkQuality} from "/mpdgram/index.js" */
/** @import {Level} from "./dom.js" */
/** @import {RobotFeed} from "./robot_feed.js" */

const MIN_GOOD_DELIVERY_RATIO = 0.9;
/** Below it, the banner warns: a live picture does not show that the commands arrive. */
const MIN_USABLE_DELIVERY_RATIO = 0.5;

/** One robot with all of its cameras, as an observer or as its driver sees it. */
export class RobotView {
  element = cloneTemplate("robot");
  #connection;
  #feed;
  #lifetime = new AbortController();
  #commands;
  /** @type {LinkQuality | null} What the modems' rows show. */
  #shownQuality = null;

  /**
   * @param {Connection} connection
   * @param {RobotFeed} feed
   * @param {number} commandChannel
   * @param {() => void} showWall
   */
  constructor(connection, feed, commandChannel, showWall) {
    this.#connection = connection;
    this.#feed = feed;
    const { signal } = this.#lifetime;
    this.#commands = new CommandLoop(feed, commandChannel, signal);
    setText(this.element, "h1", feed.robot.name);
    findElement(this.element, ".back-button").onclick = showWall;
    // The first click of a double click may have opened this view.
    findElement(this.element, ".takeover-button").onclick = ({ detail }) =>
      detail <= 1 && feed.acquireLease();
    findElement(this.element, ".release-button").onclick = () => this.#releaseLease();
    const handleKeyDown = (/** @type {KeyboardEvent} */ { code, repeat }) => {
      if (code === "Escape" && !repeat && !isDialogOpen()) {
        this.#releaseLease();
      }
    };
    addEventListener("keydown", handleKeyDown, { signal });
    this.#arrangeCameras();
  }

  update() {
    const { text, level } = this.#describeState();
    setText(this.element, ".banner", text, level);
    const isDriving = level !== "bad" && this.#commands.getPauseCause() === "";
    this.element.classList.toggle("is-driving", isDriving);
    this.#feed.updateTakeoverButton(findElement(this.element, ".takeover-button"));
    findElement(this.element, ".release-button").hidden = !this.#feed.isLeaseRequested;
    this.#updateLinks();
    this.#updateCommands();
  }

  /** Also releases the lease. */
  close() {
    this.#lifetime.abort();
    this.#feed.releaseLease();
  }

  #releaseLease() {
    this.#commands.pauseCommands();
    this.#feed.releaseLease();
  }

  #arrangeCameras() {
    const [mainCamera, ...otherCameras] = this.#feed.cameras;
    const buttons = otherCameras.map((camera) => {
      const button = document.createElement("button");
      button.title = "Enlarge";
      button.append(camera.element);
      button.onclick = () => {
        const swap = (/** @type {typeof camera} */ item) => (item === camera ? mainCamera : item);
        this.#feed.cameras = [camera, ...otherCameras.map(swap)];
        this.#arrangeCameras();
      };
      return button;
    });
    findElement(this.element, ".main-camera").replaceChildren(mainCamera.element);
    findElement(this.element, ".other-cameras").replaceChildren(...buttons);
  }

  /** @returns {{text: string, level: Level}} */
  #describeState() {
    const { lease, error } = this.#feed.robot.state;
    if (this.#feed.isConsoleSilent()) {
      return { text: `${this.#feed.getFault()}. Check your network`, level: "bad" };
    }
    if (!this.#feed.isLeaseRequested) {
      const { text, level } = this.#feed.describeStatus();
      return this.#feed.leaseError === ""
        ? { text: `You are watching · ${text}`, level }
        : { text: `You are not driving: ${this.#feed.leaseError}`, level: "bad" };
    }
    if (lease !== "active") {
      return {
        text: `Waiting for the lease${error === "" ? "…" : `: ${error}`}`,
        level: "warning",
      };
    }
    const pauseCause = this.#commands.getPauseCause();
    if (pauseCause !== "") {
      return { text: `Commands have stopped: ${pauseCause}`, level: "bad" };
    }
    const ratio = this.#commands.getDeliveryRatio() ?? 1;
    const level = ratio < MIN_USABLE_DELIVERY_RATIO ? "bad" : "warning";
    const remedy = this.#commands.getBrakeRemedy();
    if (remedy !== "") {
      return { text: remedy, level };
    }
    if (level === "bad") {
      const warning = `the robot confirms only ${Math.floor(100 * ratio)}% of your commands`;
      return { text: `You are driving, but ${warning}`, level };
    }
    const names = this.#commands.listExpiringKeys().join(" and ");
    return names !== ""
      ? { text: `You are driving. Press ${names} again, or the robot will brake`, level }
      : { text: "You are driving", level: "good" };
  }

  #updateLinks() {
    const quality = this.#feed.getLinkQuality();
    const rate = quality && `${(quality.bitsPerSecond / 1e6).toFixed(1)} Mbit/s available`;
    setText(this.element, ".send-rate", rate ?? "");
    setText(this.element, ".robot-rtt", formatDuration(quality?.robotRttMs));
    setText(this.element, ".operator-rtt", formatDuration(quality?.operatorRttMs));
    setText(
      this.element,
      ".page-rtt",
      formatDuration(this.#feed.isConsoleSilent() ? undefined : this.#connection.roundTripMs),
    );
    if (quality === this.#shownQuality) {
      return;
    }
    this.#shownQuality = quality;
    const rows = (quality?.paths ?? []).map(({ name, status, rttMs, lossRatio }) => {
      const row = cloneTemplate("modem");
      const isDown = getPathLevel(status) === "bad";
      row.dataset.level = getPathLevel(status);
      setText(row, ".modem-name", name);
      setText(row, ".modem-status", capitalizeText(status.replaceAll("_", " ")));
      setText(row, ".modem-rtt", formatDuration(isDown ? undefined : rttMs));
      setText(row, ".modem-loss", isDown ? "–" : `${Math.round(100 * lossRatio)}% loss`);
      return row;
    });
    findElement(this.element, ".modems").replaceChildren(...rows);
  }

  #updateCommands() {
    const { command } = this.#commands;
    for (const axis of /** @type {const} */ (["throttle", "steering", "brake"])) {
      findElement(this.element, `.${axis}`).style.transform = `scaleX(${command[axis]})`;
    }
    this.element.querySelectorAll(".buttons kbd").forEach((key, index) => {
      key.classList.toggle("pressed", command.buttons.includes(index + 1));
    });
    setText(this.element, ".gamepad", findGamepad() === null ? "No gamepad" : "Gamepad ready");
    const ratio = this.#commands.getDeliveryRatio();
    if (ratio === null) {
      setText(this.element, ".delivery", "Not sending", "idle");
    } else {
      const level = ratio >= MIN_GOOD_DELIVERY_RATIO ? "good" : "bad";
      setText(this.element, ".delivery", `${Math.floor(100 * ratio)}% arrive`, level);
    }
  }
}
