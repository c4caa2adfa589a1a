// Drives one robot, and reports the wall time of each picture that it draws.

import { connect, createKeyPair, exportPublicKey } from "/mpdgram/index.js";

const COMMAND_CHANNEL = 2;
const COMMAND_INTERVAL_MS = 20;

/**
 * @param {string} path
 * @param {unknown} body
 */
async function postJson(path, body) {
  return (await fetch(path, { method: "POST", body: JSON.stringify(body) })).json();
}

/** @param {number} seconds */
function sleep(seconds) {
  return new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
}

function readWallTime() {
  return (performance.timeOrigin + performance.now()) / 1000;
}

const keyPair = await createKeyPair();
/**
 * @type {{url: string, grant: string, robot: string, channels: number[], conceals: boolean,
 *   opensPage: boolean}}
 */
const plan = await postJson("/plan", await exportPublicKey(keyPair));
if (plan.opensPage) {
  open(location.href, "_blank", "noopener");
}
const connection = await connect({ url: plan.url, grant: plan.grant, keyPair });
const robot = connection.getRobot(plan.robot);
/** @type {[number, number | undefined, number, boolean][]} */
const frames = [];
for (const channel of plan.channels) {
  const canvas = document.body.appendChild(document.createElement("canvas"));
  const context = canvas.getContext("2d", { desynchronized: true });
  robot.subscribeVideo(channel, {
    conceals: plan.conceals,
    onFrame({ picture, presentationTimeMs, isConcealed }) {
      if (canvas.width !== picture.displayWidth) {
        Object.assign(canvas, { width: picture.displayWidth, height: picture.displayHeight });
      }
      context?.drawImage(picture, 0, 0);
      frames.push([channel, presentationTimeMs, readWallTime(), isConcealed]);
    },
    onStall: (cause) => console.log(`${plan.robot}: ${cause}`),
  });
}
await new Promise((resolve) => {
  robot.onchange = ({ lease, error }) => {
    if (error) {
      console.log(`${plan.robot}: ${error}`);
    } else if (lease === "active") {
      resolve(undefined);
    }
  };
  robot.acquireLease();
});

/** @type {number[]} */
const commandTimes = [];
const timer = setInterval(() => {
  const time = readWallTime();
  robot.send(COMMAND_CHANNEL, new Uint8Array(Float64Array.of(time).buffer), { priority: "high" });
  commandTimes.push(time);
}, COMMAND_INTERVAL_MS);
let endTime;
while (!(endTime = await postJson("/ready", plan.robot))) {
  await sleep(1);
}
await sleep(endTime - readWallTime());
clearInterval(timer);
await postJson("/result", { robot: plan.robot, frames, commandTimes });
