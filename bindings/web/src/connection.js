import { decodeBase64, formatHexadecimal } from "./encoding.js";
import { callHandler } from "./error.js";
import { signDelegation } from "./keys.js";
import { Robot } from "./robot.js";
import { Session } from "./session.js";

/** @import {ConsoleError} from "./error.js" */
/** @import {Challenge, Header} from "./records.js" */

/**
 * @typedef {object} Identity What the grant states.
 * @property {string} name
 * @property {"observer" | "driver" | "supervisor"} role
 * @property {string[]} robots Patterns of names.
 * @property {number} expiryTime In ms since 1970.
 */

/**
 * @typedef {object} ConnectOptions
 * @property {string} grant A token that names the public key of `keyPair`.
 * @property {CryptoKeyPair} keyPair
 * @property {string | URL} [url] By default, /socket of the page's origin.
 */

/** Of all connections of this page, so that its epochs keep increasing after another `connect`. */
let latestEpoch = 0;

/**
 * Connects to a console, and proves the grant's key. It rejects with a ConsoleError.
 * @param {ConnectOptions} options
 * @returns {Promise<Connection>}
 */
export function connect(options) {
  return new Promise((resolve, reject) => new Connection(options, resolve, reject));
}

/** One operator, with a lease of its own. It never reconnects, so it never retakes a robot. */
export class Connection {
  /** @type {Identity} */
  identity = { name: "", role: "observer", robots: [], expiryTime: 0 };
  /** @type {string[]} The robots that the console knows and the grant covers. */
  robotNames = [];
  /** @type {((error: ConsoleError | null) => void) | null} It gets null after `close`. */
  onclose = null;
  #session;
  #keyPair;
  #grant;
  /** @type {Challenge | null} */
  #challenge = null;
  /** @type {Promise<unknown>} Proofs go one at a time, so that none restores an older grant. */
  #latestProof = Promise.resolve();
  /** @type {Map<string, Robot>} */
  #robots = new Map();

  /**
   * Use `connect`.
   * @param {ConnectOptions} options
   * @param {(connection: Connection) => void} resolve
   * @param {(error: unknown) => void} reject
   */
  constructor({ grant, keyPair, url = getDefaultUrl() }, resolve, reject) {
    this.#grant = grant.trim();
    this.#keyPair = keyPair;
    /** @param {unknown} error */
    const failOpening = (error) => {
      reject(error);
      this.close();
    };
    this.#session = new Session(
      url,
      (header, payload) => {
        if (header.type !== "challenge") {
          this.#passToRobot(header, payload);
          return;
        }
        const isFirst = this.#challenge === null;
        this.#challenge = header;
        // A later proof fails only for a grant that has ended, for which the console closes.
        this.#queueProof().then(() => resolve(this), isFirst ? failOpening : () => {});
      },
      (error) => {
        reject(error);
        this.#robots.forEach((robot) => robot.handleClose(error));
        callHandler(this.onclose, error);
      },
    );
  }

  get isClosed() {
    return this.#session.isClosed;
  }

  /** What follows the name and "#" in the gateways' logs, and in the rows of `mpdgram reconcile`. */
  get operatorId() {
    return formatHexadecimal(decodeBase64(this.#challenge?.operatorKey ?? "").subarray(0, 8));
  }

  /** The least recent round-trip time between the page and the console. */
  get roundTripMs() {
    return this.#session.clock.getRoundTripTime();
  }

  /** The time since the console's latest message. Each robot's `state` is at least that old. */
  get silenceMs() {
    return this.#session.silenceMs;
  }

  /**
   * Returns the same object for each call with `name`.
   * @param {string} name
   */
  getRobot(name) {
    const robot = this.#robots.get(name) ?? new Robot(this.#session, name);
    this.#robots.set(name, robot);
    return robot;
  }

  /**
   * Replaces the grant by one for the same name and key. After a rejection, the old one stays.
   * @param {string} grant
   */
  renewGrant(grant) {
    return this.#queueProof(grant.trim());
  }

  /** Also releases the lease. */
  close() {
    this.#session.close(null);
  }

  /** @param {string} [newGrant] */
  #queueProof(newGrant) {
    const proof = this.#latestProof.then(async () => {
      const grant = newGrant ?? this.#grant;
      const challenge = /** @type {Challenge} */ (this.#challenge);
      const signature = await signDelegation(this.#keyPair, grant, challenge);
      const reply = await this.#session.sendRequest({
        type: "proof",
        grant,
        expiryTime: challenge.expiryTime,
        signature,
        latestEpoch,
      });
      if (reply.type === "identity") {
        this.#grant = grant;
        this.identity = reply.identity;
        this.robotNames = reply.robotNames;
      }
    });
    this.#latestProof = proof.catch(() => {});
    return proof;
  }

  /**
   * @param {Header} header
   * @param {Uint8Array} payload
   */
  #passToRobot(header, payload) {
    if ("robot" in header) {
      latestEpoch = Math.max(latestEpoch, "epoch" in header ? header.epoch : 0);
      this.#robots.get(header.robot)?.handleRecord(header, payload);
    }
  }
}

function getDefaultUrl() {
  return `${location.protocol.replace("http", "ws")}//${location.host}/socket`;
}
