// The library for pages of `mpdgram console`. docs/reference/web-library.md describes it.

export { connect, Connection } from "./connection.js";
export { ConsoleError } from "./error.js";
export { createKeyPair, exportPublicKey } from "./keys.js";
export { Robot } from "./robot.js";
export { VideoSubscription } from "./video.js";

/** @typedef {import("./connection.js").Identity} Identity */
/** @typedef {import("./robot.js").Datagram} Datagram */
/** @typedef {import("./robot.js").LinkQuality} LinkQuality */
/** @typedef {import("./robot.js").RobotState} RobotState */
/** @typedef {import("./session.js").Outcome} Outcome */
/** @typedef {import("./video.js").Frame} Frame */
