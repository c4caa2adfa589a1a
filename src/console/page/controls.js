// Turns the keyboard and a gamepad into commands. docs/guide/console.md has their format.

import { Keyboard } from "./keyboard.js";

/**
 * @typedef {object} Command
 * @property {number} throttle From -1 (reverse) to 1.
 * @property {number} steering From -1 (left) to 1.
 * @property {number} brake From 0 to 1.
 * @property {number[]} buttons The pressed ones, of 1 to 4.
 */

/** @type {Command} */
export const NEUTRAL_COMMAND = { throttle: 0, steering: 0, brake: 0, buttons: [] };
/** @type {Command} */
export const BRAKE_COMMAND = { ...NEUTRAL_COMMAND, brake: 1 };

const BUTTON_NUMBERS = /** @type {const} */ ([1, 2, 3, 4]);
const DEAD_ZONE = 0.1;
/** Indices of the standard gamepad mapping. */
const GAMEPAD = { steeringAxis: 0, brakeButton: 5, reverseButton: 6, forwardButton: 7 };

/** @param {number} value From -1 to 1. */
function removeDeadZone(value) {
  return (Math.sign(value) * Math.max(Math.abs(value) - DEAD_ZONE, 0)) / (1 - DEAD_ZONE);
}

/** @param {number} value */
function roundAxis(value) {
  return Math.round(Math.min(Math.max(value, -1), 1) * 100) / 100;
}

/** Other mappings are ignored, because their axes may rest at a full deflection. */
export function findGamepad() {
  return navigator.getGamepads().find((gamepad) => gamepad?.mapping === "standard") ?? null;
}

/** @returns {Command} */
export function readGamepad() {
  const gamepad = findGamepad();
  const readButton = (/** @type {number} */ index) =>
    removeDeadZone(gamepad?.buttons[index]?.value ?? 0);
  return {
    throttle: roundAxis(readButton(GAMEPAD.forwardButton) - readButton(GAMEPAD.reverseButton)),
    steering: roundAxis(removeDeadZone(gamepad?.axes[GAMEPAD.steeringAxis] ?? 0)),
    brake: roundAxis(readButton(GAMEPAD.brakeButton)),
    buttons: BUTTON_NUMBERS.filter((number) => readButton(number - 1) > 0),
  };
}

export class Controls {
  keyboard;
  #wasTriggerAtRest = false;

  /**
   * @param {() => boolean} isEnabled Otherwise the keys keep their usual functions.
   * @param {AbortSignal} signal Removes the listeners.
   */
  constructor(isEnabled, signal) {
    this.keyboard = new Keyboard(isEnabled, signal);
  }

  /** @returns {Command} */
  takeCommand() {
    const { keyboard } = this;
    const gamepad = readGamepad();
    keyboard.expireKeys();
    if (this.#wasTriggerAtRest && gamepad.throttle !== 0) {
      keyboard.dismissUnknownKeys();
    }
    this.#wasTriggerAtRest = gamepad.throttle === 0;
    const throttle = keyboard.readAxis("forward") - keyboard.readAxis("reverse");
    const steering = keyboard.readAxis("right") - keyboard.readAxis("left");
    const command = {
      throttle: roundAxis(throttle + gamepad.throttle),
      steering: roundAxis(steering + gamepad.steering),
      brake: keyboard.isPressed("brake") ? 1 : gamepad.brake,
      buttons: BUTTON_NUMBERS.filter(
        (number) => keyboard.isPressed(`${number}`) || gamepad.buttons.includes(number),
      ),
    };
    keyboard.clearPresses();
    return command;
  }
}
