import { makeDecoderConfig } from "./codecs.js";
import { callHandler } from "./error.js";

/** @import {FrameItem, StallItem} from "./records.js" */
/** @import {Session} from "./session.js" */

/**
 * @typedef {object} Frame
 * @property {VideoFrame} picture Draw it at once. It is closed when the handler returns.
 * @property {number} frameNumber
 * @property {number} ageMs An upper bound of the time since the robot's sink got the frame.
 * @property {number} pipelineDelayMs The time from the capture to that sink.
 * @property {number | undefined} presentationTimeMs The running time of the robot's pipeline.
 * @property {boolean} isConcealed A region of the picture may be stale, which the page must show.
 * @property {boolean} followsGap The previous frame was not passed to the handler.
 */

/**
 * @typedef {object} VideoOptions
 * @property {(frame: Frame) => void} onFrame It never gets a frame after its deadline.
 * @property {(cause: string) => void} [onStall] It is told, every second, why there is no picture.
 * @property {boolean} [conceals] Whether to show H.264 frames that lack slices. That needs
 *   `send-slices` at the sink. It is off, because such a picture is not exact, and needs a mark
 *   (journal/console-video.md).
 */

/** A decoder with a longer queue cannot catch up within a lifetime. */
const MAX_DECODE_QUEUE_SIZE = 15;
const KEYFRAME_REQUEST_INTERVAL_MS = 500;
const STALL_DELAY_MS = 2000;
const STALL_INTERVAL_MS = 1000;
const LATENESS_CAUSE =
  "Frames reach this page too late, or its decoder is too slow. Raise the sink's `lifetime`, or " +
  "use a console that is closer.";

/** Decodes one camera. A late frame is decoded, because later ones depend on it, but not shown. */
export class VideoSubscription {
  #session;
  #options;
  #channel;
  /** @type {VideoDecoder | null} Null until a keyframe. */
  #decoder = null;
  #caps = "";
  /** Whether the browser has no decoder for `#caps`. */
  #isUnsupported = false;
  /** @type {Map<number, FrameItem>} Those in the decoder, by their identifiers. */
  #pendingItems = new Map();
  /** @type {FrameItem | null} */
  #shownItem = null;
  #keyframeRequestTime = -Infinity;
  #stallCause = LATENESS_CAUSE;
  /** @type {number | null} When `#stallCause` is due, if no frame is shown until then. */
  #stallTime = null;

  /**
   * Use `Robot.subscribeVideo`.
   * @param {Session} session
   * @param {VideoOptions} options
   * @param {{requestKeyframe: () => void, unsubscribe: () => void}} channel
   */
  constructor(session, options, channel) {
    this.#session = session;
    this.#options = options;
    this.#channel = channel;
  }

  /** Returns an upper bound of the time since the capture of the latest picture, or Infinity. */
  getAgeMs() {
    const item = this.#shownItem;
    return item === null
      ? Infinity
      : this.#session.clock.getLatestTime() - item.captureTime + item.pipelineDelay;
  }

  close() {
    this.#closeDecoder();
    this.#channel.unsubscribe();
  }

  /**
   * For the robot.
   * @param {FrameItem | StallItem} item
   * @param {Uint8Array} payload
   */
  handleItem(item, payload) {
    if (item.type === "stall") {
      if (this.#session.claimItem(item) !== null) {
        callHandler(this.#options.onStall, item.cause);
      }
      return;
    }
    this.#dropItems(this.#session.clock.getLatestTime());
    this.#pendingItems.set(item.id, item);
    try {
      this.#decodeFrame(item, payload);
    } catch (error) {
      this.#handleError(/** @type {Error} */ (error));
    }
    const now = performance.now();
    this.#stallTime ??= now + STALL_DELAY_MS;
    if (now >= this.#stallTime) {
      this.#stallTime = now + STALL_INTERVAL_MS;
      callHandler(this.#options.onStall, this.#stallCause);
    }
  }

  /**
   * @param {FrameItem} item
   * @param {Uint8Array} data
   */
  #decodeFrame(item, data) {
    const { caps } = item;
    if (caps !== undefined && (caps !== this.#caps || !(this.#decoder || this.#isUnsupported))) {
      this.#caps = caps;
      this.#isUnsupported = false;
      this.#openDecoder(data);
    }
    if (this.#decoder !== null && this.#decoder.decodeQueueSize <= MAX_DECODE_QUEUE_SIZE) {
      const type = caps === undefined ? "delta" : "key";
      this.#decoder.decode(new EncodedVideoChunk({ type, timestamp: item.id, data }));
    } else {
      this.#awaitKeyframe();
    }
  }

  /** @param {Uint8Array} keyframe */
  #openDecoder(keyframe) {
    this.#decoder ??= new VideoDecoder({
      output: (picture) => this.#showPicture(picture),
      error: (error) => this.#handleError(error),
    });
    const config = makeDecoderConfig(this.#caps, keyframe);
    // Only a software decoder is known to accept a frame that lacks slices.
    const needsSoftware = this.#options.conceals && config.codec.startsWith("avc1");
    config.hardwareAcceleration = needsSoftware ? "prefer-software" : "no-preference";
    config.optimizeForLatency = true;
    this.#decoder.configure(config);
    // Chromium's decoder reports an unsupported codec like any other failure.
    const caps = this.#caps;
    VideoDecoder.isConfigSupported(config).then(({ supported }) => {
      if (!supported && caps === this.#caps) {
        this.#handleError(new DOMException(`it lacks ${config.codec}`, "NotSupportedError"));
      }
    });
  }

  /** @param {VideoFrame} picture */
  #showPicture(picture) {
    const item = this.#pendingItems.get(picture.timestamp);
    this.#pendingItems.delete(picture.timestamp);
    const ageMs = item ? this.#session.claimItem(item) : null;
    if (item && ageMs !== null) {
      const followsGap = item.frameNumber - 1 !== this.#shownItem?.frameNumber;
      this.#shownItem = item;
      this.#stallTime = null;
      this.#stallCause = LATENESS_CAUSE;
      callHandler(this.#options.onFrame, {
        picture,
        frameNumber: item.frameNumber,
        ageMs,
        pipelineDelayMs: item.pipelineDelay,
        presentationTimeMs: item.presentationTime,
        isConcealed: item.isConcealed,
        followsGap,
      });
    }
    picture.close();
  }

  /** @param {Error} error */
  #handleError(error) {
    this.#isUnsupported ||= error.name === "NotSupportedError";
    this.#stallCause = `This browser cannot decode the video: ${error.message}`;
    this.#awaitKeyframe();
  }

  #awaitKeyframe() {
    this.#closeDecoder();
    const now = performance.now();
    if (!this.#isUnsupported && now - this.#keyframeRequestTime >= KEYFRAME_REQUEST_INTERVAL_MS) {
      this.#keyframeRequestTime = now;
      this.#channel.requestKeyframe();
    }
  }

  #closeDecoder() {
    if (this.#decoder?.state !== "closed") {
      this.#decoder?.close();
    }
    this.#decoder = null;
    this.#dropItems(Infinity);
  }

  /** @param {number} time Items whose deadline is earlier are dropped. */
  #dropItems(time) {
    for (const item of this.#pendingItems.values()) {
      if (item.deadline < time) {
        this.#pendingItems.delete(item.id);
        this.#session.dropItem(item);
      }
    }
  }
}
