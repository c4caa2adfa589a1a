import { cloneTemplate, findElement, formatDuration, setText } from "./dom.js";

/** @import {Frame, Robot} from "/mpdgram/index.js" */

/** The default lifetime of a frame, and the interval of a camera with 10 frames per second. */
const FROZEN_AGE_MS = 250;
/** Nobody drives by an older picture. */
export const MAX_PICTURE_AGE_MS = 1000;
/** A moving picture keeps its mark for this long, since its age rises and falls with each frame. */
const MIN_MARK_DURATION_MS = 1000;
/** The share of an age limit below which such a mark can end. */
const MARK_END_RATIO = 0.9;

/** Tells, with hysteresis, whether a moving picture exceeds an age. */
class AgeThreshold {
  #limitMs;
  #endTime = -Infinity;

  /** @param {number} limitMs */
  constructor(limitMs) {
    this.#limitMs = limitMs;
  }

  /** @param {number} ageMs */
  recordAge(ageMs) {
    if (ageMs > this.#limitMs * (this.isExceeded() ? MARK_END_RATIO : 1)) {
      this.#endTime = performance.now() + MIN_MARK_DURATION_MS;
    }
  }

  isExceeded() {
    return performance.now() < this.#endTime;
  }
}

/** Draws one channel of a robot, with its age and its marks. */
export class Camera {
  element = cloneTemplate("camera");
  /** @type {HTMLCanvasElement} */
  #canvas = findElement(this.element, "canvas");
  #context = /** @type {CanvasRenderingContext2D} */ (
    this.#canvas.getContext("2d", { alpha: false })
  );
  #frozenMark = findElement(this.element, ".frozen-mark");
  /** @type {Animation | null} */
  #markAnimation = null;
  #subscription;
  /** @type {number | null} Of the latest frame. */
  #pipelineDelayMs = null;
  #stallCause = "";
  #drawTime = -Infinity;
  /** On the page's clock, of the latest frame. */
  #captureTime = -Infinity;
  #markThreshold = new AgeThreshold(FROZEN_AGE_MS);
  #pauseThreshold = new AgeThreshold(MAX_PICTURE_AGE_MS);

  /**
   * @param {Robot} robot
   * @param {number} channel
   */
  constructor(robot, channel) {
    this.channel = channel;
    setText(this.element, ".camera-name", `Camera ${channel}`);
    this.#subscription = robot.subscribeVideo(channel, {
      conceals: true,
      onFrame: (frame) => this.#drawFrame(frame),
      onStall: (cause) => (this.#stallCause = cause),
    });
  }

  /** Returns the age that the label shows, and that governs the mark and the commands. */
  getAgeMs() {
    return this.#subscription.getAgeMs();
  }

  /** @param {string} cause Why the robot sends nothing, if that is known. */
  update(cause) {
    const ageMs = this.getAgeMs();
    const isMarked = ageMs > FROZEN_AGE_MS || this.#markThreshold.isExceeded();
    const isDelayed =
      this.#markThreshold.isExceeded() &&
      this.#isMoving() &&
      ageMs <= MAX_PICTURE_AGE_MS &&
      !this.#pauseThreshold.isExceeded();
    this.element.classList.toggle("is-delayed", isDelayed);
    if (this.#pipelineDelayMs !== null) {
      setText(this.element, ".picture-age", `${formatDuration(ageMs)} old`);
      if (isMarked && !isDelayed) {
        this.element.dataset.state = "frozen";
      }
    }
    const label = isDelayed ? "Delayed" : "Frozen";
    setText(this.#frozenMark, "b", this.#pipelineDelayMs === null ? "No picture" : label);
    const text = cause || this.#stallCause || this.#describePipelineDelay();
    setText(this.#frozenMark, ".frozen-cause", isMarked ? text : "");
  }

  close() {
    this.#subscription.close();
    this.#markAnimation?.cancel();
  }

  #isMoving() {
    return performance.now() - this.#drawTime <= FROZEN_AGE_MS;
  }

  /** Returns an empty string unless that delay takes most of the permitted age. */
  #describePipelineDelay() {
    const delayMs = this.#pipelineDelayMs ?? 0;
    return delayMs > FROZEN_AGE_MS / 2
      ? `The robot's camera and encoder take ${formatDuration(delayMs)}, or its timestamps lag ` +
          "its clock by that much, as those from a frame count do"
      : "";
  }

  /** @param {Frame} frame */
  #drawFrame({ picture, pipelineDelayMs, isConcealed }) {
    const { displayWidth, displayHeight } = picture;
    if (this.#canvas.width !== displayWidth || this.#canvas.height !== displayHeight) {
      Object.assign(this.#canvas, { width: displayWidth, height: displayHeight });
    }
    this.#context.drawImage(picture, 0, 0);
    const ageMs = this.getAgeMs();
    const now = performance.now();
    // A picture is oldest just before the next one replaces it.
    const peakAgeMs = Math.max(ageMs, this.#isMoving() ? now - this.#captureTime : 0);
    this.#markThreshold.recordAge(peakAgeMs);
    this.#pauseThreshold.recordAge(peakAgeMs);
    this.#drawTime = now;
    this.#captureTime = now - ageMs;
    this.#pipelineDelayMs = pipelineDelayMs;
    this.#stallCause = "";
    this.element.dataset.state = isConcealed ? "concealed" : "live";
    this.#hideFrozenMark(this.#markThreshold.isExceeded() ? 0 : FROZEN_AGE_MS - ageMs);
    this.update("");
  }

  /**
   * The compositor runs the animation, so the mark also returns while this script is stalled.
   * @param {number} durationMs
   */
  #hideFrozenMark(durationMs) {
    this.#markAnimation?.cancel();
    if (durationMs <= 0) {
      return; // Even an empty animation would hide the mark until its start.
    }
    this.#markAnimation = this.#frozenMark.animate(
      { opacity: [0, 1] },
      { duration: durationMs, easing: "step-end", fill: "backwards" },
    );
    this.#markAnimation.startTime = performance.now();
  }
}
