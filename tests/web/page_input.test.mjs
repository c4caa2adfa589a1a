// The page's keyboard and delivery meter, in virtual time.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

/** Node.js would take the page's files for CommonJS, because no package.json is served with them. */
function importPageModule(name) {
  const source = readFileSync(new URL(`../../src/console/page/${name}`, import.meta.url));
  return import(`data:text/javascript;base64,${source.toString("base64")}`);
}

const { Keyboard } = await importPageModule("keyboard.js");
const { DeliveryMeter } = await importPageModule("delivery_meter.js");

const TICK_MS = 20;
let time = 0;
let isPointerOnPage;
const listeners = {};
performance.now = () => time;
globalThis.addEventListener = (type, listener) => (listeners[type] = listener);
globalThis.document = { documentElement: { matches: () => isPointerOnPage } };

/** As in an operating system, only the key that was pressed last repeats. */
class KeyboardModel {
  keyboard = new Keyboard(() => true);
  isGrabbed = false;
  #repeats;
  #repeatingCode = null;
  #repeatTime = Infinity;

  constructor(repeats) {
    this.#repeats = repeats;
    isPointerOnPage = true;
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

const USUAL_REPEATS = { delayMs: 660, intervalMs: 40 };
const NO_REPEATS = { delayMs: Infinity };
const DIVERSIONS = {
  "the pointer leaves": () => (isPointerOnPage = false),
  "a drag starts": () => listeners.pointercancel(),
  "F10 is pressed": (model) => model.pressKey("F10"),
  "Alt is pressed": (model) => model.pressKey("AltLeft", { altKey: true }),
  "the focus is lost": () => listeners.blur(),
};

for (const repeats of [
  USUAL_REPEATS,
  { delayMs: 250, intervalMs: 500 },
  { delayMs: 1800, intervalMs: 1800 },
  NO_REPEATS,
]) {
  test(`throttle is steady beside other keys with ${JSON.stringify(repeats)}`, () => {
    const model = new KeyboardModel(repeats);
    model.pressKey("KeyW");
    for (const code of ["KeyA", "KeyD", "Digit1", "KeyQ"]) {
      assert.equal(model.measureThrottleMs(9000), 9000);
      model.pressKey(code);
      assert.equal(model.measureThrottleMs(5000), 5000);
      model.releaseKey(code);
    }
  });

  for (const [name, divertInput] of Object.entries(DIVERSIONS)) {
    test(`a lost release ends the throttle after ${name}, with ${JSON.stringify(repeats)}`, () => {
      for (const holdMs of [0, 300, 5000]) {
        for (const secondKey of ["none", "held", "released"]) {
          const model = new KeyboardModel(repeats);
          model.pressKey("KeyW");
          if (secondKey !== "none") {
            model.pressKey("KeyA");
          }
          if (secondKey === "released") {
            model.releaseKey("KeyA");
          }
          model.measureThrottleMs(holdMs);
          divertInput(model);
          model.isGrabbed = true;
          model.releaseKey("KeyW");
          const throttleMs = model.measureThrottleMs(100);
          model.isGrabbed = false;
          isPointerOnPage = true;
          assert.ok(throttleMs + model.measureThrottleMs(20_000) <= 1200);
          assert.ok(model.keyboard.listUnknownKeys().includes("W"));
        }
      }
    });
  }
}

test("a repeating key needs no pointer, and ends with its repeats", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  isPointerOnPage = false;
  model.pressKey("KeyW");
  assert.equal(model.measureThrottleMs(60_000), 60_000);
  isPointerOnPage = true;
  model.isGrabbed = true;
  assert.ok(model.measureThrottleMs(20_000) <= 560);
});

test("a key without any evidence ends after a warning, or with the brake", () => {
  const model = new KeyboardModel(NO_REPEATS);
  model.pressKey("KeyW");
  assert.equal(model.measureThrottleMs(7100), 7100);
  assert.ok(model.keyboard.isExpiryNear());
  assert.equal(model.measureThrottleMs(20_000), 2900);
  model.pressKey("KeyW");
  assert.deepEqual(model.keyboard.listUnknownKeys(), []);
  model.pressKey("Space");
  model.releaseKey("Space");
  assert.equal(model.measureThrottleMs(1000), 0);
});

test("a held brake outlasts a shortcut and a press of the throttle", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  model.pressKey("Space");
  model.pressKey("ControlLeft", { ctrlKey: true });
  model.releaseKey("ControlLeft");
  model.pressKey("KeyW");
  assert.deepEqual(model.keyboard.listUnknownKeys(), ["Space"]);
  model.releaseKey("Space");
  assert.deepEqual(model.keyboard.listUnknownKeys(), []);
});

test("a key that was pressed elsewhere gives no throttle, and is named", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  model.isGrabbed = true;
  model.pressKey("KeyW");
  model.isGrabbed = false;
  assert.equal(model.measureThrottleMs(2000), 0);
  assert.deepEqual(model.keyboard.listUnknownKeys(), ["W"]);
});

test("overdue commands count as lost until their outcomes arrive", async () => {
  const meter = new DeliveryMeter();
  const resolvers = [];
  for (let index = 0; index < 50; index++) {
    await meter.addCommand(Promise.resolve({ outcome: "delivered" }), 200);
  }
  for (let index = 0; index < 10; index++, time += TICK_MS) {
    meter.addCommand(new Promise((resolve) => resolvers.push(resolve)), 200);
  }
  assert.equal(meter.getRatio(), 1);
  time += 5 * TICK_MS;
  assert.equal(meter.getRatio(), 0.9);
  time += 5 * TICK_MS;
  assert.equal(meter.getRatio(), 0);
  resolvers.forEach((resolve) => resolve({ outcome: "unknown", isForwarded: true }));
  await Promise.resolve();
  assert.equal(meter.getRatio(), 1);
});
