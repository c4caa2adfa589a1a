import { MAX_PICTURE_AGE_MS } from "./camera.js";
import { BRAKE_COMMAND, Controls, NEUTRAL_COMMAND, readGamepad } from "./controls.js";
import { DeliveryMeter } from "./delivery_meter.js";
import { isDialogOpen } from "./dom.js";

/** @import {Command} from "./controls.js" */
/** @import {RobotFeed} from "./robot_feed.js" */

const COMMAND_INTERVAL_MS = 20;
const COMMAND_LIFETIME_MS = 150;
/** Beyond a round trip. On a silent link, a loss hint waits for two overdue reports. */
const LOSS_HINT_TIMEOUT_MS = 400;

/** Sends commands while the page holds the lease and the person can see and steer the robot. */
export class CommandLoop {
  /** The latest one that was sent, or the neutral one during a pause. */
  command = NEUTRAL_COMMAND;
  /** False from a pause until the controls are at rest, so that the robot does not start by itself. */
  #isArmed = false;
  #feed;
  #channel;
  #isSending = false;
  #meter = new DeliveryMeter();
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

  /** Returns what the person must do to end the page's own braking, or an empty string. */
  getBrakeRemedy() {
    if (!this.#isArmed) {
      const { throttle, steering, buttons } = readGamepad();
      const parts = [throttle && "trigger", steering && "left stick", buttons.length && "buttons"];
      const names = parts.filter(Boolean).join(" and ");
      return `Let go of the controls to continue${names && `: the gamepad's ${names}`}`;
    }
    const names = this.#controls.keyboard.listUnknownKeys().join(" and ");
    return names && `Braking: press ${names} again, with the pointer on this page`;
  }

  listExpiringKeys() {
    return this.#controls.keyboard.listExpiringKeys();
  }

  /** Returns the share of the latest commands that have arrived, or null. */
  getDeliveryRatio() {
    if (!this.#isSending) {
      return null;
    }
    return this.#feed.getFault() === "" ? this.#meter.getRatio() : 0;
  }

  /** The last command brakes, which is sooner than the robot's own timeout. */
  pauseCommands() {
    if (this.#isSending) {
      this.#sendCommand(BRAKE_COMMAND);
    }
    this.#isSending = this.#isArmed = false;
    this.#meter = new DeliveryMeter();
    this.command = NEUTRAL_COMMAND;
  }

  #sendNextCommand() {
    const command = this.#controls.takeCommand();
    if (this.getPauseCause() !== "") {
      this.pauseCommands();
      return;
    }
    this.#isArmed ||=
      command.throttle === 0 && command.steering === 0 && command.buttons.length === 0;
    if (command.throttle !== 0 && this.#controls.keyboard.listUnknownKeys().length > 0) {
      this.#isArmed = false; // Otherwise the release of such a key would start the robot.
    }
    this.#isSending = true;
    this.command = this.getBrakeRemedy() === "" ? command : BRAKE_COMMAND;
    this.#sendCommand(this.command);
  }

  /** @param {Command} command */
  #sendCommand(command) {
    const payload = new TextEncoder().encode(JSON.stringify(command));
    this.#meter.measureCommand(
      (onLossHint) =>
        this.#feed.robot.send(this.#channel, payload, {
          lifetimeMs: COMMAND_LIFETIME_MS,
          priority: "high",
          onLossHint,
        }),
      LOSS_HINT_TIMEOUT_MS + this.#feed.getRoundTripMs(),
    );
  }
}
