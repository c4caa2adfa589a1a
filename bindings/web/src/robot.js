import { callHandler } from "./error.js";
import { VideoSubscription } from "./video.js";

/** @import {ConsoleError} from "./error.js" */
/** @import {DatagramItem, RobotRecord} from "./records.js" */
/** @import {Outcome, Session} from "./session.js" */

/**
 * @typedef {object} LinkQuality
 * @property {number} bitsPerSecond What the robot can send.
 * @property {number} robotRttMs Between the robot and its gateway.
 * @property {number} operatorRttMs Between that gateway and the console.
 * @property {{name: string, status: string, rttMs: number, lossRatio: number}[]} paths
 */

/**
 * @typedef {object} RobotState All of its strings are untrusted text.
 * @property {"none" | "pending" | "active"} lease
 * @property {"none" | "pending" | "active"} observation
 * @property {string} error Why one of those has ended or is pending, or an empty string.
 * @property {string} holder The name of whoever holds the lease, or an empty string.
 * @property {boolean} isReachable
 * @property {LinkQuality | null} linkQuality
 */

/**
 * @typedef {object} Datagram
 * @property {Uint8Array} payload
 * @property {number} epoch
 * @property {number} sequence
 * @property {number} ageMs An upper bound.
 */

const MAX_CHANNEL = 254;
const MAX_COMMAND_SIZE = 64 * 1024;
const MAX_LIFETIME_MS = 2000;
const MAX_NAME_LENGTH = 64;
const PRIORITIES = ["high", "normal", "low"];

/** @type {RobotState} */
const IDLE_STATE = Object.freeze({
  lease: "none",
  observation: "none",
  error: "",
  holder: "",
  isReachable: false,
  linkQuality: null,
});

/** @param {number} channel */
function isChannel(channel) {
  return Number.isInteger(channel) && channel >= 0 && channel <= MAX_CHANNEL;
}

/** One robot, as a connection sees it. */
export class Robot {
  /** @type {RobotState} */
  state = IDLE_STATE;
  /** @type {((state: RobotState) => void) | null} */
  onchange = null;
  /** @type {((gap: {epoch: number, firstSequence: number, count: number}) => void) | null} */
  ongap = null;
  /** @type {((reset: {epoch: number, reason: string}) => void) | null} */
  onreset = null;
  #session;
  /** The epoch that awaits its reset, or 0. */
  #epoch = 0;
  /** @type {Map<number, VideoSubscription | {onDatagram: (datagram: Datagram) => void}>} */
  #subscriptions = new Map();

  /**
   * Use `Connection.getRobot`.
   * @param {Session} session
   * @param {string} name
   */
  constructor(session, name) {
    if (name.length > MAX_NAME_LENGTH) {
      throw new RangeError(`a robot's name has at most ${MAX_NAME_LENGTH} characters`);
    }
    this.#session = session;
    /** @readonly */
    this.name = name;
  }

  // Each resolves when the console has accepted the request. `state` shows its progress.

  /** Receives the robot's datagrams, whoever drives it. */
  observe() {
    return this.#changeAccess("observe");
  }

  unobserve() {
    return this.#changeAccess("unobserve");
  }

  /** Also releases any other robot of the connection. */
  acquireLease() {
    return this.#changeAccess("acquire");
  }

  releaseLease() {
    return this.#changeAccess("release");
  }

  /**
   * Passes each datagram of `channel` that is on time to `onDatagram`. The others are in a gap.
   * @param {number} channel
   * @param {(datagram: Datagram) => void} onDatagram
   */
  subscribe(channel, onDatagram) {
    const subscription = { onDatagram };
    this.#addSubscription(channel, "datagrams", subscription);
    return { close: () => this.#removeSubscription(channel, subscription) };
  }

  /**
   * Decodes what an mpdgramsink sends on `channel`.
   * @param {number} channel
   * @param {import("./video.js").VideoOptions} options
   */
  subscribeVideo(channel, options) {
    /** @type {VideoSubscription} */
    const subscription = new VideoSubscription(this.#session, options, {
      requestKeyframe: () =>
        this.#session.sendRecords([{ type: "keyframeRequest", robot: this.name, channel }]),
      unsubscribe: () => this.#removeSubscription(channel, subscription),
    });
    this.#addSubscription(channel, options.conceals ? "concealedVideo" : "video", subscription);
    return subscription;
  }

  /**
   * Sends a command, whose lifetime starts now. It never rejects.
   * @param {number} channel
   * @param {Uint8Array} payload
   * @param {{lifetimeMs?: number, priority?: "high" | "normal" | "low",
   *   onLossHint?: () => void}} [options] `onLossHint` reports a probable loss before the outcome.
   * @returns {Promise<Outcome>}
   */
  send(channel, payload, { lifetimeMs = 150, priority = "normal", onLossHint } = {}) {
    const isValid =
      isChannel(channel) &&
      payload instanceof Uint8Array &&
      PRIORITIES.includes(priority) &&
      lifetimeMs >= 1 &&
      lifetimeMs <= MAX_LIFETIME_MS;
    if (!isValid || payload.length > MAX_COMMAND_SIZE) {
      const reason = isValid ? "too_large" : "invalid_argument";
      return Promise.resolve({ outcome: "refused", reason });
    }
    return this.#session.sendCommand(
      { type: "command", robot: this.name, channel, priority, lifetime: Number(lifetimeMs) },
      payload,
      onLossHint,
    );
  }

  /**
   * For the connection.
   * @param {RobotRecord} record
   * @param {Uint8Array} payload
   */
  handleRecord(record, payload) {
    if ("epoch" in record) {
      this.#epoch = record.type === "reset" ? 0 : record.epoch;
    }
    if (record.type === "state") {
      this.state = record.state;
      callHandler(this.onchange, this.state);
    } else if (record.type === "gap") {
      const { epoch, firstSequence, count } = record;
      callHandler(this.ongap, { epoch, firstSequence, count });
    } else if (record.type === "reset") {
      callHandler(this.onreset, { epoch: record.epoch, reason: record.reason });
    } else if (record.type === "datagram") {
      this.#handleDatagram(record, payload);
    } else if (record.type === "frame" || record.type === "stall") {
      const subscription = this.#subscriptions.get(record.channel);
      if (subscription instanceof VideoSubscription) {
        subscription.handleItem(record, payload);
      } else {
        this.#session.dropItem(record);
      }
    }
  }

  /**
   * For the connection.
   * @param {ConsoleError | null} error
   */
  handleClose(error) {
    for (const subscription of this.#subscriptions.values()) {
      if (subscription instanceof VideoSubscription) {
        subscription.close();
      }
    }
    if (this.#epoch !== 0) {
      callHandler(this.onreset, { epoch: this.#epoch, reason: error ? "daemon_lost" : "closed" });
    }
    this.state = { ...IDLE_STATE, error: error?.message ?? "" };
    callHandler(this.onchange, this.state);
  }

  /**
   * @param {DatagramItem} item
   * @param {Uint8Array} payload
   */
  #handleDatagram(item, payload) {
    const subscription = this.#subscriptions.get(item.channel);
    const { epoch, sequence } = item;
    if (subscription === undefined || subscription instanceof VideoSubscription) {
      this.#session.dropItem(item);
      return;
    }
    const copy = payload.slice(); // So that its `buffer` has nothing else.
    const ageMs = this.#session.claimItem(item);
    if (ageMs === null) {
      callHandler(this.ongap, { epoch, firstSequence: sequence, count: 1 });
    } else {
      callHandler(subscription.onDatagram, { payload: copy, epoch, sequence, ageMs });
    }
  }

  /** @param {"observe" | "unobserve" | "acquire" | "release"} action */
  async #changeAccess(action) {
    const sendTime = this.#session.clock.getEarliestTime();
    await this.#session.sendRequest({ type: "access", robot: this.name, action, sendTime });
  }

  /**
   * @param {number} channel
   * @param {"datagrams" | "video" | "concealedVideo"} mode
   * @param {VideoSubscription | {onDatagram: (datagram: Datagram) => void}} subscription
   */
  #addSubscription(channel, mode, subscription) {
    if (!isChannel(channel) || this.#subscriptions.has(channel)) {
      throw new RangeError(`channel ${channel} is not from 0 to ${MAX_CHANNEL}, or is subscribed`);
    }
    this.#subscriptions.set(channel, subscription);
    this.#session.sendRecords([{ type: "subscription", robot: this.name, channel, mode }]);
  }

  /**
   * @param {number} channel
   * @param {object} subscription
   */
  #removeSubscription(channel, subscription) {
    if (this.#subscriptions.get(channel) === subscription) {
      this.#subscriptions.delete(channel);
      this.#session.sendRecords([
        { type: "subscription", robot: this.name, channel, mode: "none" },
      ]);
    }
  }
}
