// Bounds the console's clock from both sides, without synchronized clocks. All times are in ms.
//
// A message cannot arrive before it was sent. So each message of the console gives a lower bound of
// its clock, and each echo of the page's time an upper one. A lower bound advances with a clock
// that never runs ahead, and an upper one with a clock that never stops.

/** Between the two hosts' clocks, as in the transport. */
const MAX_DRIFT = 500e-6;
/** Browsers round `performance.now` to at most this. */
const RESOLUTION = 1;
/** `Date.now` has whole milliseconds. */
const WALL_CLOCK_TOLERANCE = 2;
/** A sample is replaced after one or two of these, which bounds the error of a slewed clock. */
const SAMPLE_INTERVAL = 500;

/** The greatest of the recent lower bounds of one clock less another. */
class OffsetBound {
  /** @type {{offset: number, time: number}[]} The best of the latest two intervals. */
  #samples = [];
  #intervalEnd = -Infinity;

  /**
   * @param {number} offset
   * @param {number} time
   */
  addSample(offset, time) {
    if (time >= this.#intervalEnd) {
      this.#samples = [{ offset, time }, ...this.#samples.slice(0, 1)];
      this.#intervalEnd = time + SAMPLE_INTERVAL;
    } else if (offset > this.#samples[0].offset) {
      this.#samples[0] = { offset, time };
    }
  }

  /** @param {number} now */
  getOffset(now) {
    const offsets = this.#samples.map(({ offset, time }) => offset - MAX_DRIFT * (now - time));
    return Math.max(...offsets) - RESOLUTION;
  }
}

export class ConsoleClock {
  #readMonotonicTime;
  #readWallTime;
  #wallOffset;
  #suspendedTime = 0;
  /** Of the console's clock less the monotonic one. */
  #lead = new OffsetBound();
  /** Of the page's time less the console's clock. */
  #lag = new OffsetBound();

  constructor(readMonotonicTime = () => performance.now(), readWallTime = () => Date.now()) {
    this.#readMonotonicTime = readMonotonicTime;
    this.#readWallTime = readWallTime;
    this.#wallOffset = readWallTime() - readMonotonicTime();
  }

  /**
   * Returns a time that includes suspensions of the machine. On most systems only the wall clock
   * counts those, so each of its forward steps is taken for one.
   */
  readPageTime() {
    const time = this.#readMonotonicTime();
    const step = this.#readWallTime() - time - this.#wallOffset;
    if (Math.abs(step) > WALL_CLOCK_TOLERANCE) {
      this.#wallOffset += step;
      this.#suspendedTime += Math.max(step, 0);
    }
    return time + this.#suspendedTime;
  }

  /** @param {import("./records.js").Clock} record */
  handleRecord({ sendTime, echo }) {
    const time = this.#readMonotonicTime();
    this.#lead.addSample(sendTime - time, time);
    if (echo) {
      this.#lag.addSample(echo.pageTime - echo.arrivalTime, echo.pageTime);
    }
    if (sendTime > this.getLatestTime()) {
      this.#lag = new OffsetBound(); // Both clocks have stopped, as in a paused virtual machine.
    }
  }

  /** Returns a lower bound of the console's time, or -Infinity. */
  getEarliestTime() {
    const time = this.#readMonotonicTime();
    return time + this.#lead.getOffset(time);
  }

  /** Returns an upper bound of the console's time, or Infinity. */
  getLatestTime() {
    const time = this.readPageTime();
    return time - this.#lag.getOffset(time);
  }

  /** Returns the least recent round-trip time, or Infinity. */
  getRoundTripTime() {
    return Math.max(this.getLatestTime() - this.getEarliestTime() - 2 * RESOLUTION, 0);
  }
}
