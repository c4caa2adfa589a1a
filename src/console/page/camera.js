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
  /** @type {{isConcealed: boolean, pipelineDelayMs: number} | null} */
  #latestFrame = null;
  /** The greatest age at which a frame was drawn since the latest `update`. */
  #maxAgeMs = 0;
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

  /** Returns an upper bound of the picture's present age, or Infinity. */
  getAgeMs() {
    return this.#subscription.getAgeMs();
  }

  /** @param {string} cause Why the robot sends nothing, if that is known. */
  update(cause) {
    const ageMs = this.getAgeMs();
    const isFrozen = ageMs > FROZEN_AGE_MS;
    if (this.#latestFrame !== null && (isFrozen || this.#maxAgeMs > 0)) {
      const shownAgeMs = isFrozen ? ageMs : this.#maxAgeMs;
      const text = formatDuration(shownAgeMs + this.#latestFrame.pipelineDelayMs);
      setText(this.element, ".picture-age", `${text} old`);
    }
    if (this.#latestFrame !== null && isFrozen) {
      this.element.dataset.state = "frozen";
    }
    this.#maxAgeMs = 0;
    setText(this.#frozenMark, "b", this.#latestFrame === null ? "No picture" : "Frozen");
    setText(this.#frozenMark, ".frozen-cause", isFrozen ? cause || this.#stallCause : "");
  }

  close() {
    this.#subscription.close();
    this.#markAnimation?.cancel();
  }

  /** @param {Frame} frame */
  #drawFrame({ picture, ageMs, pipelineDelayMs, isConcealed }) {
    const { displayWidth, displayHeight } = picture;
    if (this.#canvas.width !== displayWidth || this.#canvas.height !== displayHeight) {
      Object.assign(this.#canvas, { width: displayWidth, height: displayHeight });
    }
    this.#context.drawImage(picture, 0, 0);
    if (this.#latestFrame === null) {
      setText(this.#frozenMark, "b", "Frozen");
    }
    this.#latestFrame = { isConcealed, pipelineDelayMs };
    this.#maxAgeMs = Math.max(this.#maxAgeMs, ageMs);
    this.#stallCause = "";
    this.element.dataset.state = isConcealed ? "concealed" : "live";
    this.#hideFrozenMark(FROZEN_AGE_MS - ageMs);
  }

  /**
   * The compositor runs the animation, so the mark also returns while this script is stalled.
   * @param {number} durationMs
   */
  #hideFrozenMark(durationMs) {
    this.#markAnimation?.cancel();
    this.#markAnimation = this.#frozenMark.animate(
      { opacity: [0, 1] },
      { duration: Math.max(durationMs, 0), easing: "step-end", fill: "backwards" },
    );
    this.#markAnimation.startTime = performance.now();
  }
}
