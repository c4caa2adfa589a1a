// A keyboard, a pointer and a clock for the page's modules, in virtual time.

import { readFileSync } from "node:fs";

/** Node.js would take the page's files for CommonJS, because no package.json is served with them. */
export function importPageModule(name) {
  const source = readFileSync(new URL(`../../src/console/page/${name}`, import.meta.url));
  return import(`data:text/javascript;base64,${source.toString("base64")}`);
}

const { Keyboard } = await importPageModule("keyboard.js");

export const TICK_MS = 20;
let time = 0;
export const pointer = { isOnPage: true };
export const listeners = {};
performance.now = () => time;
globalThis.addEventListener = (type, listener) => (listeners[type] = listener);
globalThis.document = { documentElement: { matches: () => pointer.isOnPage } };

export function advanceTime(durationMs) {
  time += durationMs;
}

/** As in an operating system, only the key that was pressed last repeats. */
export class KeyboardModel {
  keyboard = new Keyboard(() => true);
  isGrabbed = false;
  #repeats;
  #repeatingCode = null;
  #repeatTime = Infinity;

  constructor(repeats) {
    this.#repeats = repeats;
    pointer.isOnPage = true;
  }

  pressKey(code, members) {
    this.#sendEvent("keydown", { code, repeat: false, ...members });
    this.#repeatingCode = code;
    this.#repeatTime = time + this.#repeats.delayMs;
  }

  releaseKey(code) {
    this.#sendEvent("keyup", { code, repeat: false });
    this.#repeatTime = code === this.#repeatingCode ? Infinity : this.#repeatTime;
  }

  /** Returns for how much of `durationMs` the forward axis is not 0. */
  measureThrottleMs(durationMs) {
    let throttleMs = 0;
    for (const endTime = time + durationMs; time < endTime; ) {
      time += TICK_MS;
      if (time >= this.#repeatTime) {
        this.#repeatTime += this.#repeats.intervalMs;
        this.#sendEvent("keydown", { code: this.#repeatingCode, repeat: true });
      }
      this.keyboard.expireKeys();
      throttleMs += this.keyboard.readAxis("forward") > 0 ? TICK_MS : 0;
    }
    return throttleMs;
  }

  #sendEvent(type, members) {
    if (!this.isGrabbed) {
      const key = members.code.replace("Key", "");
      listeners[type]({ key, timeStamp: time, preventDefault() {}, ...members });
    }
  }
}

export const USUAL_REPEATS = { delayMs: 660, intervalMs: 40 };
export const NO_REPEATS = { delayMs: Infinity };
