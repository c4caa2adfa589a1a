import { ConsoleClock } from "./clock.js";
import { callHandler, ConsoleError } from "./error.js";
import { decodeMessage, encodeMessage } from "./records.js";

/** @import {Header, Item, OutcomeRecord} from "./records.js" */

/**
 * @typedef {object} Outcome
 * @property {"delivered" | "refused" | "unknown"} outcome
 * @property {string} [reason] Why it was refused.
 * @property {boolean} [isForwarded] It is unknown, but has reached a plain UDP socket in time.
 * @property {number} [epoch]
 * @property {number} [sequence] What `mpdgram reconcile` knows it by.
 * @property {number} [commandNumber] Its `client_send_id` there, if the connection has ended first.
 */

/** The console closes a silent page after the same time. */
const SILENCE_TIMEOUT_MS = 15_000;
/** Commands behind this many bytes would be late. */
const MAX_BUFFERED_BYTES = 128 * 1024;
/** Twice this many fit the 16 KiB of a record's header. */
const MAX_RECEIPT_COUNT = 400;

/** The WebSocket of a connection: its clock, receipts, requests and commands. */
export class Session {
  clock = new ConsoleClock();
  isClosed = false;
  #socket;
  #handleRecord;
  #handleClose;
  /** @type {{delivered: number[], missed: number[]}} They go with the next acknowledgement. */
  #receipts = { delivered: [], missed: [] };
  /** @type {Map<number, {resolve: (reply: Header) => void, reject: (error: Error) => void}>} */
  #requests = new Map();
  #requestCount = 0;
  /** @type {Map<number, {resolve: (outcome: Outcome) => void, onLossHint?: () => void}>} */
  #commands = new Map();
  #commandCount = 0;
  #messageTime = performance.now();
  #silenceTimer;

  /**
   * @param {string | URL} url
   * @param {(header: Header, payload: Uint8Array) => void} handleRecord
   * @param {(error: ConsoleError | null) => void} handleClose
   */
  constructor(url, handleRecord, handleClose) {
    this.#handleRecord = handleRecord;
    this.#handleClose = handleClose;
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onmessage = (event) => this.#handleMessage(event.data);
    // A browser does not tell a script why a WebSocket has failed.
    let cause = "the console is unreachable, or refuses this page's origin";
    this.#socket.onopen = () => (cause = "the connection to the console was lost");
    this.#socket.onclose = () => this.close(new ConsoleError("disconnected", cause));
    this.#silenceTimer = setInterval(() => {
      if (this.silenceMs > SILENCE_TIMEOUT_MS) {
        this.close(new ConsoleError("silent", "the console does not answer"));
      }
    }, 1000);
  }

  get silenceMs() {
    return performance.now() - this.#messageTime;
  }

  /**
   * @param {object[]} headers
   * @param {Uint8Array} [payload]
   */
  sendRecords(headers, payload) {
    if (this.#socket.readyState === WebSocket.OPEN) {
      this.#socket.send(encodeMessage(headers, payload));
    }
  }

  /**
   * @param {object} header
   * @returns {Promise<Header>} The console's answer.
   */
  sendRequest(header) {
    return new Promise((resolve, reject) => {
      if (this.isClosed) {
        throw new ConsoleError("disconnected", "the connection has ended");
      }
      this.#requests.set(this.#requestCount, { resolve, reject });
      this.sendRecords([{ ...header, request: this.#requestCount++ }]);
    });
  }

  /**
   * @param {object} header
   * @param {Uint8Array} payload
   * @param {() => void} [onLossHint]
   * @returns {Promise<Outcome>}
   */
  sendCommand(header, payload, onLossHint) {
    if (this.#socket.readyState !== WebSocket.OPEN) {
      return Promise.resolve({ outcome: "refused", reason: "not_connected" });
    }
    if (this.#socket.bufferedAmount > MAX_BUFFERED_BYTES) {
      return Promise.resolve({ outcome: "refused", reason: "would_block" });
    }
    this.sendRecords([{ ...header, captureTime: this.clock.getEarliestTime() }], payload);
    return new Promise((resolve) =>
      this.#commands.set(this.#commandCount++, { resolve, onLossHint }),
    );
  }

  /**
   * Settles `item` by a fresh reading of the clock. If it is on time, the caller must pass it to the
   * application at once.
   * @param {Item} item
   * @returns {number | null} An upper bound of its age, or null if it may be late.
   */
  claimItem(item) {
    const time = this.clock.getLatestTime();
    if (this.isClosed || time > item.deadline) {
      this.dropItem(item);
      return null;
    }
    this.#receipts.delivered.push(item.id);
    return time - item.captureTime;
  }

  /** @param {Item} item */
  dropItem(item) {
    this.#receipts.missed.push(item.id);
  }

  /** @param {ConsoleError | null} error */
  close(error) {
    if (this.isClosed) {
      return;
    }
    this.isClosed = true;
    this.sendRecords(this.#takeReceipts());
    this.#socket.close();
    clearInterval(this.#silenceTimer);
    for (const { reject } of this.#requests.values()) {
      reject(error ?? new ConsoleError("disconnected", "the connection was closed"));
    }
    for (const [commandNumber, { resolve }] of this.#commands) {
      resolve({ outcome: "unknown", commandNumber });
    }
    this.#handleClose(error);
  }

  #takeReceipts() {
    const delivered = this.#receipts.delivered.splice(0, MAX_RECEIPT_COUNT);
    const missed = this.#receipts.missed.splice(0, MAX_RECEIPT_COUNT);
    return [{ type: "receipts", delivered, missed }];
  }

  /** @param {ArrayBuffer} message */
  #handleMessage(message) {
    this.#messageTime = performance.now();
    for (const [header, payload] of decodeMessage(message)) {
      if (this.isClosed) {
        return;
      }
      if (header.type === "clock") {
        // No timer is involved, so a hidden tab, whose timers the browser delays, answers too.
        this.clock.handleRecord(header);
        const acknowledgement = { type: "acknowledgement", pageTime: this.clock.readPageTime() };
        this.sendRecords([acknowledgement, ...this.#takeReceipts()]);
      } else if (header.type === "reply" || header.type === "identity") {
        this.#settleRequest(header);
      } else if (header.type === "outcome") {
        this.#settleCommands(header);
      } else if (header.type === "lossHint") {
        for (let index = 0; index < header.count; index++) {
          callHandler(this.#commands.get(header.firstCommand + index)?.onLossHint, undefined);
        }
      } else if (header.type === "close") {
        this.close(new ConsoleError(header.code, header.message));
      }
      this.#handleRecord(header, payload);
    }
  }

  /** @param {Header & {request: number, error?: string}} reply */
  #settleRequest(reply) {
    const request = this.#requests.get(reply.request);
    this.#requests.delete(reply.request);
    if (reply.error) {
      request?.reject(new ConsoleError("refused", reply.error));
    } else {
      request?.resolve(reply);
    }
  }

  /** @param {OutcomeRecord} record */
  #settleCommands({ firstCommand, count, firstSequence, outcome, reason, isForwarded, epoch }) {
    for (let index = 0; index < count; index++) {
      this.#commands
        .get(firstCommand + index)
        ?.resolve(
          firstSequence === undefined
            ? { outcome, reason }
            : { outcome, isForwarded, epoch, sequence: firstSequence + index },
        );
      this.#commands.delete(firstCommand + index);
    }
  }
}
