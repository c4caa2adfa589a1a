// A page of `mpdgram console` in Node.js: page.mjs URL KEY_FILE
//
// It makes the calls that it reads from standard input, and reports on standard output all that the
// library tells it. Each line is a JSON array. Times are in seconds on CLOCK_MONOTONIC.

import { Buffer } from "node:buffer";
import { webcrypto } from "node:crypto";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import process from "node:process";
import { createInterface } from "node:readline";

import { connect } from "../../bindings/web/src/index.js";

const NodeWebSocket = createRequire(import.meta.url)("/usr/share/nodejs/ws"); // Debian's node-ws.
const [url, keyPath] = process.argv.slice(2);
const HOP_DELAY_S = 0.005;

const getTime = () => Number(process.hrtime.bigint()) / 1e9;
/** Precedes the library's next check of a deadline. */
let earliestTime = 0;

/** @param {...unknown} fields Standard output is synchronous, so this precedes the receipt. */
function report(...fields) {
  process.stdout.write(`${JSON.stringify(fields)}\n`);
}

/** One direction of a TCP connection, which delays messages and keeps their order. */
class Hop {
  stallEndTime = 0;
  /** @type {{dueTime: number, action: () => void}[]} */
  #queue = [];

  /** @param {() => void} action */
  queueAction(action) {
    if (this.#queue.push({ dueTime: getTime() + HOP_DELAY_S, action }) === 1) {
      setTimeout(() => this.#runDueActions(), HOP_DELAY_S * 1000);
    }
  }

  #runDueActions() {
    while (this.#queue.length > 0) {
      const delay = Math.max(this.#queue[0].dueTime, this.stallEndTime) - getTime();
      if (delay > 0) {
        setTimeout(() => this.#runDueActions(), delay * 1000);
        return;
      }
      this.#queue[0].action();
      this.#queue.shift();
    }
  }
}

const hops = { up: new Hop(), down: new Hop() };

globalThis.crypto ??= webcrypto;
globalThis.WebSocket = class extends NodeWebSocket {
  /** @param {string} address */
  constructor(address) {
    super(address, { origin: `http://${new URL(address).host}` });
    this.on("error", () => {}); // A close event follows.
  }

  /** @param {string} name @param {...unknown} parameters */
  emit(name, ...parameters) {
    hops.down.queueAction(() => {
      earliestTime = getTime();
      super.emit(name, ...parameters);
    });
  }

  /** @param {Uint8Array} message */
  send(message) {
    hops.up.queueAction(() => super.send(message));
  }
};

const privateKey = await crypto.subtle.importKey(
  "pkcs8",
  Buffer.from(readFileSync(keyPath, "utf8").replace(/-.*-/g, ""), "base64"),
  "Ed25519",
  false,
  ["sign"],
);
/** @type {import("../../bindings/web/src/index.js").Connection} */
let connection;

const calls = {
  /** @param {string} grant @param {string[]} robotNames @param {number[]} channels */
  async open(grant, robotNames, channels) {
    try {
      connection = await connect({ url, grant, keyPair: { privateKey } });
    } catch {
      report("close", getTime());
      return;
    }
    connection.onclose = () => report("close", getTime());
    report("open", getTime());
    for (const name of robotNames) {
      const robot = connection.getRobot(name);
      robot.onchange = (state) => report("state", getTime(), name, state.error);
      robot.ongap = (gap) =>
        report("gap", getTime(), name, gap.epoch, gap.firstSequence, gap.count);
      robot.onreset = (reset) => report("reset", getTime(), name, reset.epoch);
      for (const channel of channels) {
        robot.subscribe(channel, ({ payload, epoch, sequence, ageMs }) => {
          const time = getTime();
          const text = Buffer.from(payload).toString("base64");
          report("datagram", time, name, epoch, sequence, channel, text, ageMs, earliestTime);
          earliestTime = getTime();
        });
      }
    }
  },

  /** @param {string} grant */
  renew: (grant) => connection.renewGrant(grant).catch(() => {}),

  /** @param {"up" | "down"} direction @param {number} duration */
  stall(direction, duration) {
    hops[direction].stallEndTime = getTime() + duration;
  },

  /** @param {string} name @param {"observe" | "unobserve" | "acquireLease" | "releaseLease"} call */
  access(name, call) {
    const robot = connection.getRobot(name);
    robot[call]().then(
      () => report("reply", getTime(), true),
      () => report("reply", getTime(), false),
    );
  },

  /**
   * @param {string} name @param {string} id @param {number} channel @param {string} text
   * @param {object} options
   */
  async send(name, id, channel, text, options) {
    const promise = connection.getRobot(name).send(channel, Buffer.from(text, "base64"), options);
    report("sent", getTime(), name, id);
    const { outcome, isForwarded, sequence } = await promise;
    report("outcome", getTime(), name, id, isForwarded ? "forwarded" : outcome, sequence ?? null);
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...parameters] = JSON.parse(line);
  calls[name](...parameters);
}
connection?.close();
setTimeout(() => process.exit(0), 100);
