import { cloneTemplate, findElement, formatDuration, setText } from "./dom.js";

/** @import {Frame, Robot} from "/mpdgram/index.js" */

/** The default lifetime of a frame, and the interval of a camera with 10 frames per second. */
const FROZEN_AGE_MS = 250;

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
    const isFrozen = ageMs > FROZEN_AGE_MS;
    if (this.#pipelineDelayMs !== null) {
      setText(this.element, ".picture-age", `${formatDuration(ageMs)} old`);
      if (isFrozen) {
        this.element.dataset.state = "frozen";
      }
    }
    setText(this.#frozenMark, "b", this.#pipelineDelayMs === null ? "No picture" : "Frozen");
    const text = cause || this.#stallCause || this.#describePipelineDelay();
    setText(this.#frozenMark, ".frozen-cause", isFrozen ? text : "");
  }

  close() {
    this.#subscription.close();
    this.#markAnimation?.cancel();
  }

  /** Returns an empty string unless that delay takes most of the permitted age. */
  #describePipelineDelay() {
    const delayMs = this.#pipelineDelayMs ?? 0;
    return delayMs > FROZEN_AGE_MS / 2
      ? `The robot's camera and encoder take ${formatDuration(delayMs)}`
      : "";
  }

  /** @param {Frame} frame */
  #drawFrame({ picture, pipelineDelayMs, isConcealed }) {
    const { displayWidth, displayHeight } = picture;
    if (this.#canvas.width !== displayWidth || this.#canvas.height !== displayHeight) {
      Object.assign(this.#canvas, { width: displayWidth, height: displayHeight });
    }
    this.#context.drawImage(picture, 0, 0);
    if (this.#pipelineDelayMs === null) {
      setText(this.#frozenMark, "b", "Frozen");
    }
    this.#pipelineDelayMs = pipelineDelayMs;
    this.#stallCause = "";
    const remainingMs = FROZEN_AGE_MS - this.getAgeMs();
    const freshState = isConcealed ? "concealed" : "live";
    this.element.dataset.state = remainingMs < 0 ? "frozen" : freshState;
    this.#hideFrozenMark(remainingMs);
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
