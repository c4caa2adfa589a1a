import assert from "node:assert/strict";
import { test } from "node:test";

import { ConsoleClock } from "../../bindings/web/src/clock.js";

/** A page and a console in virtual time. The console's clock is the true one. */
class Hosts {
  consoleTime = 0;
  monotonicTime = 123_456;
  wallTime = 1.8e12;
  drift = 0;
  clock = new ConsoleClock(
    () => Math.floor(this.monotonicTime),
    () => Math.floor(this.wallTime),
  );
  #echo;

  advanceTime(duration) {
    this.consoleTime += duration;
    this.monotonicTime += duration * (1 + this.drift);
    this.wallTime += duration * (1 + this.drift);
    this.checkBounds();
  }

  exchangeMessages(downDelay = 15, upDelay = 15) {
    const sendTime = this.consoleTime;
    this.advanceTime(downDelay);
    this.clock.handleRecord({ sendTime, echo: this.#echo });
    const pageTime = this.clock.readPageTime();
    this.advanceTime(upDelay);
    this.#echo = { pageTime, arrivalTime: this.consoleTime };
  }

  synchronize() {
    for (let count = 0; count < 3; count++) {
      this.exchangeMessages();
    }
    return this;
  }

  checkBounds() {
    assert.ok(this.clock.getEarliestTime() <= this.consoleTime);
    assert.ok(this.clock.getLatestTime() >= this.consoleTime);
  }

  checkTightness() {
    assert.ok(this.clock.getRoundTripTime() < 34, `${this.clock.getRoundTripTime()} ms`);
  }
}

test("nothing is on time before the first echo", () => {
  const hosts = new Hosts();
  hosts.exchangeMessages();
  assert.equal(hosts.clock.getLatestTime(), Infinity);
});

for (const drift of [-490e-6, 490e-6]) {
  test(`the bounds hold with a drift of ${drift}, asymmetric delays and silence`, () => {
    const hosts = Object.assign(new Hosts(), { drift });
    for (let index = 0; index < 20_000; index++) {
      hosts.exchangeMessages(...(index < 10_000 ? [0.01, 29.3] : [29.3, 0.01]));
      hosts.advanceTime(index % 1000 === 500 ? 14_000 : index % 7);
    }
    hosts.checkTightness();
  });
}

test("a stall of the link does not loosen the bounds", () => {
  const hosts = new Hosts().synchronize();
  for (let index = 0; index < 100; index++) {
    hosts.exchangeMessages(...(index % 2 === 0 ? [400, 15] : [15, 400]));
    hosts.exchangeMessages();
    hosts.checkTightness();
    hosts.synchronize().advanceTime(index);
  }
});

test("the bounds hold after a suspension that stops the monotonic clock", () => {
  const hosts = new Hosts().synchronize();
  hosts.consoleTime += 5000;
  hosts.wallTime += 5000;
  hosts.checkBounds();
  hosts.synchronize().checkTightness();
});

test("steps of the wall clock break no bound, and hide no later suspension", () => {
  const hosts = new Hosts().synchronize();
  for (const step of [60_000, -3_600_000]) {
    hosts.wallTime += step;
    hosts.checkBounds();
    hosts.synchronize().checkTightness();
  }
  hosts.consoleTime += 5000;
  hosts.wallTime += 5000;
  hosts.checkBounds();
});

test("the first fresh message reveals that both clocks have stopped", () => {
  const hosts = new Hosts().synchronize();
  hosts.consoleTime += 5000;
  hosts.clock.handleRecord({ sendTime: hosts.consoleTime });
  hosts.checkBounds();
});
