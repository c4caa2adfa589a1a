// The page's keyboard and delivery meter, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  advanceTime,
  importPageModule,
  KeyboardModel,
  listeners,
  NO_REPEATS,
  pointer,
  TICK_MS,
  USUAL_REPEATS,
} from "./keyboard_model.mjs";

const { DeliveryMeter } = await importPageModule("delivery_meter.js");

const DIVERSIONS = {
  "the pointer leaves": () => (pointer.isOnPage = false),
  "a drag starts": () => listeners.pointercancel(),
  "F10 is pressed": (model) => model.pressKey("F10"),
  "Alt is pressed": (model) => model.pressKey("AltLeft", { altKey: true }),
  "the focus is lost": () => listeners.blur(),
};

function createModelWithLostRelease(repeats) {
  const model = new KeyboardModel(repeats);
  model.pressKey("KeyW");
  model.isGrabbed = true;
  model.releaseKey("KeyW");
  model.isGrabbed = false;
  return model;
}

for (const repeats of [
  USUAL_REPEATS,
  { delayMs: 250, intervalMs: 500 },
  { delayMs: 1800, intervalMs: 1800 },
  NO_REPEATS,
]) {
  test(`throttle is steady beside other keys with ${JSON.stringify(repeats)}`, () => {
    const model = new KeyboardModel(repeats);
    for (const code of ["KeyA", "KeyD", "Digit1", "KeyQ", "Shift", "CapsLock"]) {
      model.pressKey("KeyW");
      assert.equal(model.measureThrottleMs(2000), 2000);
      model.pressKey(code);
      assert.equal(model.measureThrottleMs(5000), 5000);
      model.releaseKey(code);
      assert.equal(model.measureThrottleMs(2000), 2000);
      model.releaseKey("KeyW");
    }
  });

  test(`other keys do not prolong a key whose release is lost, with ${JSON.stringify(repeats)}`, () => {
    const model = createModelWithLostRelease(repeats);
    // A sooner press has the events of two keys that are pressed together.
    let throttleMs = model.measureThrottleMs(1200);
    for (const code of ["KeyA", "KeyD", "KeyQ", "KeyA", "KeyD"]) {
      model.pressKey(code);
      throttleMs += model.measureThrottleMs(4000);
      model.releaseKey(code);
    }
    assert.ok(throttleMs <= 10_000);
  });

  test(`a throttle key or the brake ends such a key, with ${JSON.stringify(repeats)}`, () => {
    for (const code of ["KeyS", "ArrowDown", "ArrowUp", "Space"]) {
      const model = createModelWithLostRelease(repeats);
      model.pressKey(code);
      model.releaseKey(code);
      assert.equal(model.measureThrottleMs(20_000), 0);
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
          pointer.isOnPage = true;
          assert.ok(throttleMs + model.measureThrottleMs(20_000) <= 1200);
          assert.ok(model.keyboard.listUnknownKeys().includes("W"));
        }
      }
    });
  }
}

test("a repeating key needs no pointer, and ends with its repeats", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  pointer.isOnPage = false;
  model.pressKey("KeyW");
  assert.equal(model.measureThrottleMs(60_000), 60_000);
  pointer.isOnPage = true;
  model.isGrabbed = true;
  assert.ok(model.measureThrottleMs(20_000) <= 560);
});

test("a turn needs no pointer while a key repeats", () => {
  for (const codes of [
    ["KeyW", "KeyA"],
    ["KeyA", "KeyW"],
  ]) {
    const model = new KeyboardModel(USUAL_REPEATS);
    pointer.isOnPage = false;
    for (const code of codes) {
      model.measureThrottleMs(200);
      model.pressKey(code);
    }
    assert.equal(model.measureThrottleMs(5000), 5000);
    assert.deepEqual(model.keyboard.listUnknownKeys(), []);
  }
});

test("the release of an unknown key gives no throttle", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  model.pressKey("KeyA");
  model.pressKey("KeyW");
  pointer.isOnPage = false;
  model.measureThrottleMs(2000);
  assert.ok(model.keyboard.listUnknownKeys().includes("A"));
  model.releaseKey("KeyA");
  assert.equal(model.measureThrottleMs(2000), 0);
});

test("a key without any evidence ends after a warning, or with the brake", () => {
  const model = new KeyboardModel(NO_REPEATS);
  model.pressKey("KeyW");
  assert.equal(model.measureThrottleMs(7100), 7100);
  assert.deepEqual(model.keyboard.listExpiringKeys(), ["W"]);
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

/** Sends `count` commands with `send`, and waits until all are due. */
async function measureCommands(meter, count, send) {
  for (let index = 0; index < count; index++) {
    meter.measureCommand(send, 200);
    advanceTime(TICK_MS);
  }
  advanceTime(200);
  await Promise.resolve();
}

test("late outcomes are no loss, and hinted commands are lost until their outcomes", async () => {
  const meter = new DeliveryMeter();
  const resolvers = [];
  const sendSlowly = () => new Promise((resolve) => resolvers.push(resolve));
  const sendWithHint = (onLossHint) => {
    onLossHint();
    return sendSlowly();
  };
  await measureCommands(meter, 50, sendSlowly);
  assert.equal(meter.getRatio(), 1);
  await measureCommands(meter, 5, sendWithHint);
  assert.equal(meter.getRatio(), 0.9);
  await measureCommands(meter, 5, sendWithHint);
  assert.equal(meter.getRatio(), 0);
  resolvers.forEach((resolve) => resolve({ outcome: "unknown", isForwarded: true }));
  await Promise.resolve();
  assert.equal(meter.getRatio(), 1);
});

test("acknowledged commands that no application reads are lost", async () => {
  const meter = new DeliveryMeter();
  await measureCommands(meter, 20, async () => ({ outcome: "unknown" }));
  await measureCommands(meter, 50, () => new Promise(() => {}));
  assert.equal(meter.getRatio(), 0);
});

test("two keys that stay held give throttle for as long as one repeats", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  model.pressKey("KeyW");
  assert.equal(model.measureThrottleMs(2000), 2000);
  model.pressKey("KeyA");
  assert.equal(model.measureThrottleMs(60_000), 60_000);
  model.isGrabbed = true;
  assert.ok(model.measureThrottleMs(20_000) <= 1200);
});

test("a short grab among the repeats restores the limit of a key", () => {
  for (const isSteeringHeld of [true, false]) {
    const model = new KeyboardModel(USUAL_REPEATS);
    model.pressKey("KeyW");
    model.measureThrottleMs(2000);
    if (isSteeringHeld) {
      model.pressKey("KeyA");
      model.measureThrottleMs(2000);
    }
    model.isGrabbed = true;
    model.releaseKey("KeyW");
    model.measureThrottleMs(200);
    model.isGrabbed = false;
    if (!isSteeringHeld) {
      model.pressKey("KeyA");
    }
    assert.ok(model.measureThrottleMs(30_000) <= 10_000);
  }
});

test("a held steering key outlasts a tap on the opposite one", () => {
  const model = new KeyboardModel(USUAL_REPEATS);
  model.pressKey("KeyA");
  model.pressKey("KeyD");
  model.releaseKey("KeyD");
  model.measureThrottleMs(500);
  assert.equal(model.keyboard.readAxis("left"), 1);
});
