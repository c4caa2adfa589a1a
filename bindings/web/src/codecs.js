// Turns the GStreamer caps of a keyframe into the configuration of a WebCodecs decoder.

import { formatHexadecimal } from "./encoding.js";

const H264_SEQUENCE_PARAMETER_SET = 7;

/** These decoders read the true profile and level from the stream. */
const GENERIC_CODECS = new Map([
  ["video/x-h265", "hev1.1.6.L153.B0"],
  ["video/x-vp8", "vp8"],
  ["video/x-vp9", "vp09.00.51.08"],
  ["video/x-av1", "av01.0.13M.08"],
]);

/**
 * Returns the profile, the constraints and the level in an H.264 byte stream, or nothing.
 * @param {Uint8Array} frame
 */
function findH264Profile(frame) {
  const index = frame.findIndex(
    (byte, start) =>
      byte === 0 &&
      frame[start + 1] === 0 &&
      frame[start + 2] === 1 &&
      (frame[start + 3] & 0x1f) === H264_SEQUENCE_PARAMETER_SET,
  );
  return index < 0 ? undefined : frame.subarray(index + 4, index + 7);
}

/**
 * @param {string} caps
 * @param {Uint8Array} keyframe
 * @returns {VideoDecoderConfig} It throws if it has no decoder for `caps`, or lacks parameter sets.
 */
export function makeDecoderConfig(caps, keyframe) {
  const mediaType = caps.split(",", 1)[0];
  const digits = /\bcodec_data=\(buffer\)([0-9a-f]+)/i.exec(caps)?.[1].match(/../g);
  const codecData = digits ? Uint8Array.from(digits, (pair) => parseInt(pair, 16)) : undefined;
  if (mediaType === "video/x-h264") {
    const profile = codecData?.subarray(1, 4) ?? findH264Profile(keyframe);
    if (profile === undefined) {
      throw new DOMException("the keyframe has no parameter sets", "DataError");
    }
    return { codec: `avc1.${formatHexadecimal(profile)}`, description: codecData };
  }
  const codec = GENERIC_CODECS.get(mediaType);
  if (codec === undefined) {
    throw new DOMException(
      `${mediaType} is not H.264, H.265, VP8, VP9 or AV1`,
      "NotSupportedError",
    );
  }
  return { codec, description: mediaType === "video/x-h265" ? codecData : undefined };
}
