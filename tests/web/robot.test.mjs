// A robot and its session, with stand-ins for the browser's clocks, WebSocket and decoder.

import assert from "node:assert/strict";
import { test } from "node:test";

import { makeDecoderConfig } from "../../bindings/web/src/codecs.js";
import { decodeMessage, encodeMessage } from "../../bindings/web/src/records.js";
import { Robot } from "../../bindings/web/src/robot.js";
import { Session } from "../../bindings/web/src/session.js";

let time = 0;
let socket;
let decoder;
performance.now = () => time;
Date.now = () => time;
globalThis.setInterval = () => 0;
globalThis.EncodedVideoChunk = Object;
globalThis.WebSocket = class {
  static OPEN = 1;
  readyState = 1;
  bufferedAmount = 0;
  records = [];
  constructor() {
    socket = this;
  }
  send(message) {
    this.records.push(...Array.from(decodeMessage(message.buffer), ([header]) => header));
  }
  close() {
    this.readyState = 3;
  }
};
globalThis.VideoDecoder = class {
  static isConfigSupported = async ({ codec }) => ({ supported: codec === "vp8" });
  chunks = [];
  constructor(handlers) {
    decoder = Object.assign(this, handlers);
  }
  get decodeQueueSize() {
    return this.chunks.length;
  }
  configure() {}
  decode(chunk) {
    this.chunks.push(chunk);
  }
  close() {}
  finishFrame() {
    this.output({ timestamp: this.chunks.shift().timestamp, close() {} });
  }
};

function receiveRecords(...headers) {
  const clock = { type: "clock", sendTime: time, echo: { pageTime: time, arrivalTime: time } };
  socket.onmessage({ data: encodeMessage([clock, ...headers]).buffer });
}

/** The hosts' clocks are equal. */
function openRobot() {
  const session = new Session(
    "",
    (header, payload) => header.robot && robot.handleRecord(header, payload),
    (error) => robot.handleClose(error),
  );
  const robot = new Robot(session, "r1");
  receiveRecords();
  return robot;
}

function makeItem(type, id, members) {
  return { type, id, robot: "r1", channel: 1, captureTime: time, deadline: time + 150, ...members };
}

function receiveFrame(id, caps, members) {
  receiveRecords(makeItem("frame", id, { frameNumber: id, pipelineDelay: 0, caps, ...members }));
}

function listRecords(type) {
  return socket.records.filter((record) => record.type === type);
}

function collectReceipts() {
  receiveRecords();
  const records = listRecords("receipts");
  return ["delivered", "missed"].map((key) => records.flatMap((record) => record[key]));
}

test("a datagram that becomes late behind a slow handler is a gap", () => {
  const robot = openRobot();
  const log = [];
  robot.ongap = (gap) => log.push(`gap ${gap.firstSequence}`);
  robot.subscribe(1, ({ sequence }) => {
    log.push(`datagram ${sequence}`);
    time += 200;
  });
  receiveRecords(...[0, 1].map((id) => makeItem("datagram", id, { sequence: 7 + id })));
  assert.deepEqual(log, ["datagram 7", "gap 8"]);
  assert.deepEqual(collectReceipts(), [[0], [1]]);
});

test("a frame that is late after decoding is not shown, and needs no keyframe", () => {
  const frames = [];
  const video = openRobot().subscribeVideo(1, {
    onFrame: (frame) => frames.push([frame.frameNumber, frame.followsGap, frame.isConcealed]),
  });
  assert.equal(video.getAgeMs(), Infinity);
  for (const [id, decodeTime] of [5, 5, 151, 5].entries()) {
    receiveFrame(id, id === 0 ? "video/x-vp8" : undefined, { isConcealed: id === 3 });
    time += decodeTime;
    decoder.finishFrame();
  }
  assert.deepEqual(frames, [
    [0, true, false],
    [1, false, false],
    [3, true, true],
  ]);
  assert.deepEqual(collectReceipts(), [[0, 1, 3], [2]]);
  assert.deepEqual(listRecords("keyframeRequest"), []);
  time += 1000;
  assert.ok(video.getAgeMs() >= 1005);
});

test("a picture's age includes the delay of the robot's pipeline", () => {
  const video = openRobot().subscribeVideo(1, { onFrame() {} });
  receiveFrame(0, "video/x-vp8", { pipelineDelay: 2000 });
  decoder.finishFrame();
  assert.ok(video.getAgeMs() >= 2000 && video.getAgeMs() < 2010);
});

test("a slow decoder's queue is discarded", () => {
  openRobot().subscribeVideo(1, { onFrame: assert.fail });
  for (let id = 0; id < 25; id++) {
    receiveFrame(id, id === 0 ? "video/x-vp8" : undefined);
  }
  assert.equal(decoder.chunks.length, 16);
  assert.equal(collectReceipts()[1].length, 25);
  assert.equal(listRecords("keyframeRequest").length, 1);
});

for (const [caps, expectedCause] of [
  ["image/jpeg", /image\/jpeg/],
  ["video/x-h265", /hev1/],
]) {
  test(`${caps} is reported as unsupported, and costs the robot no keyframes`, async () => {
    const causes = [];
    openRobot().subscribeVideo(1, { onFrame: assert.fail, onStall: (cause) => causes.push(cause) });
    for (let id = 0; id < 25; id++, time += 100) {
      receiveFrame(id, id % 10 === 0 ? caps : undefined);
      await Promise.resolve();
    }
    assert.match(causes.join(), expectedCause);
    assert.deepEqual(listRecords("keyframeRequest"), []);
  });
}

test("each command has one outcome, also when the connection ends", async () => {
  const robot = openRobot();
  const payload = new Uint8Array(1);
  const outcomes = [robot.send(255, payload), robot.send(2, new Uint8Array(65_537))];
  outcomes.push(robot.send(2, payload), robot.send(2, payload));
  assert.ok(listRecords("command")[0].captureTime <= time);
  receiveRecords(
    { type: "outcome", firstCommand: 0, count: 1, outcome: "delivered", firstSequence: 9 },
    { type: "close", code: "expired", message: "the grant has expired" },
  );
  outcomes.push(robot.send(2, payload));
  assert.deepEqual(
    (await Promise.all(outcomes)).map(({ outcome, reason }) => reason ?? outcome),
    ["invalid_argument", "too_large", "delivered", "unknown", "not_connected"],
  );
  assert.equal(robot.state.error, "the grant has expired");
});

test("the end of the connection resets the epoch of an unreachable robot", () => {
  const resets = [];
  openRobot().onreset = (reset) => resets.push(reset);
  receiveRecords({ type: "state", robot: "r1", epoch: 9, state: { isReachable: false } });
  socket.onclose();
  assert.deepEqual(resets, [{ epoch: 9, reason: "daemon_lost" }]);
});

test("H.264's profile comes from the caps or from the byte stream", () => {
  const stream = Uint8Array.of(0, 0, 0, 1, 9, 16, 0, 0, 1, 0x67, 0x42, 0xc0, 0x1e);
  assert.equal(makeDecoderConfig("video/x-h264", stream).codec, "avc1.42c01e");
  const config = makeDecoderConfig("video/x-h264, codec_data=(buffer)0164001fff", stream);
  assert.deepEqual([config.codec, config.description.length], ["avc1.64001f", 5]);
});
