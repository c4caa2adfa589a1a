// The records of the WebSocket's messages. src/console/session/messages.h has their meaning.

/**
 * @typedef {{type: "challenge", operatorKey: string, expiryTime: number}} Challenge
 * @typedef {{type: "clock", sendTime: number, echo?: {pageTime: number, arrivalTime: number}}} Clock
 * @typedef {{type: "identity", request: number, identity: import("./connection.js").Identity,
 *   robotNames: string[]}} IdentityRecord
 * @typedef {{type: "reply", request: number, error: string}} Reply
 * @typedef {{type: "outcome", firstCommand: number, count: number, firstSequence?: number,
 *   outcome: "delivered" | "refused" | "unknown", reason?: string, isForwarded?: boolean,
 *   epoch?: number}} OutcomeRecord
 * @typedef {{type: "lossHint", firstCommand: number, count: number}} LossHint
 * @typedef {{type: "close", code: import("./error.js").ErrorCode, message: string}} Close
 *
 * @typedef {{id: number, robot: string, channel: number, captureTime: number, deadline: number}} Item
 * @typedef {Item & {type: "datagram", epoch: number, sequence: number}} DatagramItem
 * @typedef {Item & {type: "frame", frameNumber: number, isConcealed: boolean,
 *   pipelineDelay: number, presentationTime?: number, caps?: string}} FrameItem
 *   Only a keyframe has `caps`.
 * @typedef {Item & {type: "stall", cause: string}} StallItem
 * @typedef {DatagramItem | FrameItem | StallItem
 *   | {type: "state", robot: string, epoch: number, state: import("./robot.js").RobotState}
 *   | {type: "gap", robot: string, epoch: number, firstSequence: number, count: number}
 *   | {type: "reset", robot: string, epoch: number, reason: string}} RobotRecord
 *
 * @typedef {Challenge | Clock | IdentityRecord | Reply | OutcomeRecord | LossHint | Close
 *   | RobotRecord} Header
 */

const PREFIX_SIZE = 8;
const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder();

/**
 * Returns a message with one record for each of `headers`. The last one has `payload`.
 * @param {object[]} headers
 * @param {Uint8Array} payload
 */
export function encodeMessage(headers, payload = new Uint8Array()) {
  const texts = headers.map((header) => textEncoder.encode(JSON.stringify(header)));
  const message = new Uint8Array(
    texts.reduce((size, text) => size + PREFIX_SIZE + text.length, payload.length),
  );
  const view = new DataView(message.buffer);
  let offset = 0;
  for (const text of texts) {
    view.setUint32(offset, text.length);
    view.setUint32(offset + 4, text === texts.at(-1) ? payload.length : 0);
    message.set(text, offset + PREFIX_SIZE);
    offset += PREFIX_SIZE + text.length;
  }
  message.set(payload, offset);
  return message;
}

/**
 * @param {ArrayBuffer} message
 * @returns {Generator<[Header, Uint8Array]>}
 */
export function* decodeMessage(message) {
  const view = new DataView(message);
  for (let offset = 0; offset < message.byteLength; ) {
    const text = new Uint8Array(message, offset + PREFIX_SIZE, view.getUint32(offset));
    const payload = new Uint8Array(
      message,
      text.byteOffset + text.length,
      view.getUint32(offset + 4),
    );
    offset = payload.byteOffset + payload.length;
    yield [JSON.parse(textDecoder.decode(text)), payload];
  }
}
