import { Controls, NEUTRAL_COMMAND } from "./controls.js";
import { isDialogOpen } from "./dom.js";

/** @import {Command} from "./controls.js" */
/** @import {RobotFeed} from "./robot_feed.js" */

const COMMAND_INTERVAL_MS = 20;
/** Nobody drives by an older picture. */
const MAX_PICTURE_AGE_MS = 1000;
/** One second of commands. */
const OUTCOME_COUNT = 50;
/** @type {Command} */
const BRAKE_COMMAND = { ...NEUTRAL_COMMAND, brake: 1 };

/** Sends commands while the page holds the lease and the person can see and steer the robot. */
export class CommandLoop {
  /** The latest one that was sent, or the neutral one during a pause. */
  command = NEUTRAL_COMMAND;
  /** False from a pause until the controls are at rest, so that the robot does not start by itself. */
  isArmed = false;
  #feed;
  #channel;
  #isSending = false;
  /** @type {boolean[]} Whether each of the latest commands has reached the robot's application. */
  #outcomes = [];
  #controls;

  /**
   * @param {RobotFeed} feed Its first camera is the one that the person drives by.
   * @param {number} channel
   * @param {AbortSignal} signal Ends the loop.
   */
  constructor(feed, channel, signal) {
    this.#feed = feed;
    this.#channel = channel;
    this.#controls = new Controls(() => feed.isLeaseRequested && !isDialogOpen(), signal);
    const timer = setInterval(() => this.#sendNextCommand(), COMMAND_INTERVAL_MS);
    for (const type of ["blur", "visibilitychange", "pagehide"]) {
      addEventListener(type, () => this.pauseCommands(), { signal });
    }
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      this.pauseCommands();
    });
  }

  /** Returns why no command is sent, or an empty string. */
  getPauseCause() {
    if (!this.#feed.isLeaseRequested || this.#feed.robot.state.lease !== "active") {
      return "this page does not hold the lease";
    }
    if (isDialogOpen()) {
      return "a dialog has the keyboard";
    }
    if (document.hidden || !document.hasFocus()) {
      return "this window has lost the focus. Click it to continue";
    }
    const hasPicture = this.#feed.cameras[0].getAgeMs() <= MAX_PICTURE_AGE_MS;
    return hasPicture ? "" : "there is no live picture";
  }

  /** Returns the share of the latest commands that have arrived, or null. */
  getDeliveryRatio() {
    const count = this.#outcomes.length;
    return this.#isSending && count > 0 ? this.#outcomes.filter(Boolean).length / count : null;
  }

  /** The last command brakes, which is sooner than the robot's own timeout. */
  pauseCommands() {
    if (this.#isSending) {
      this.#sendCommand(BRAKE_COMMAND);
    }
    this.#isSending = this.isArmed = false;
    this.#outcomes = [];
    this.command = NEUTRAL_COMMAND;
  }

  #sendNextCommand() {
    const command = this.#controls.takeCommand();
    if (this.getPauseCause() !== "") {
      this.pauseCommands();
      return;
    }
    this.isArmed ||=
      command.throttle === 0 && command.steering === 0 && command.buttons.length === 0;
    this.#isSending = true;
    this.command = this.isArmed ? command : BRAKE_COMMAND;
    this.#sendCommand(this.command);
  }

  /** @param {Command} command */
  async #sendCommand(command) {
    const payload = new TextEncoder().encode(JSON.stringify(command));
    const report = await this.#feed.robot.send(this.#channel, payload, { priority: "high" });
    const hasArrived = report.outcome === "delivered" || report.isForwarded === true;
    this.#outcomes = [...this.#outcomes.slice(1 - OUTCOME_COUNT), hasArrived];
  }
}
