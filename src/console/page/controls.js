// Turns the keyboard and a gamepad into commands. docs/guide/console.md has their format.

/**
 * @typedef {object} Command
 * @property {number} throttle From -1 (reverse) to 1.
 * @property {number} steering From -1 (left) to 1.
 * @property {number} brake From 0 to 1.
 * @property {number[]} buttons The pressed ones, of 1 to 4.
 */

/** @type {Command} */
export const NEUTRAL_COMMAND = { throttle: 0, steering: 0, brake: 0, buttons: [] };

const BUTTON_NUMBERS = [1, 2, 3, 4];
/** By KeyboardEvent.code, which is the key's position in any layout. */
const KEY_ACTIONS = new Map([
  ["KeyW", "forward"],
  ["ArrowUp", "forward"],
  ["KeyS", "reverse"],
  ["ArrowDown", "reverse"],
  ["KeyA", "left"],
  ["ArrowLeft", "left"],
  ["KeyD", "right"],
  ["ArrowRight", "right"],
  ["Space", "brake"],
  ...BUTTON_NUMBERS.map((number) => /** @type {const} */ ([`Digit${number}`, `${number}`])),
]);
/** A held key reaches its full value after this time. A released one is 0 at once. */
const RAMP_DURATION_MS = 400;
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

export class Controls {
  /** @type {Map<string, number>} When each held key was pressed, by its code. */
  #pressTimes = new Map();
  /** @type {Set<string>} The actions since the latest command, so that no short press is lost. */
  #newActions = new Set();

  /**
   * @param {() => boolean} isEnabled Otherwise the keys keep their usual functions.
   * @param {AbortSignal} signal Removes the listeners.
   */
  constructor(isEnabled, signal) {
    const handleKeyDown = (/** @type {KeyboardEvent} */ event) => {
      const action = KEY_ACTIONS.get(event.code);
      if (event.ctrlKey || event.metaKey || event.altKey) {
        this.releaseKeys(); // A shortcut can withhold the release of another key.
      } else if (action !== undefined && isEnabled()) {
        event.preventDefault();
        if (!event.repeat) {
          this.#pressTimes.set(event.code, performance.now());
          this.#newActions.add(action);
        }
      }
    };
    addEventListener("keydown", handleKeyDown, { signal });
    addEventListener("keyup", (event) => this.#pressTimes.delete(event.code), { signal });
    // That menu would take the keyboard without a `blur`.
    addEventListener("contextmenu", (event) => isEnabled() && event.preventDefault(), { signal });
    for (const type of ["blur", "visibilitychange"]) {
      addEventListener(type, () => this.releaseKeys(), { signal });
    }
  }

  releaseKeys() {
    this.#pressTimes.clear();
    this.#newActions.clear();
  }

  /** @returns {Command} */
  takeCommand() {
    const gamepad = findGamepad();
    const readButton = (/** @type {number} */ index) =>
      removeDeadZone(gamepad?.buttons[index]?.value ?? 0);
    const isPressed = (/** @type {string} */ action) =>
      this.#newActions.has(action) || this.#readKeys(action) > 0;
    const forward = this.#readKeys("forward") + readButton(GAMEPAD.forwardButton);
    const reverse = this.#readKeys("reverse") + readButton(GAMEPAD.reverseButton);
    const stick = removeDeadZone(gamepad?.axes[GAMEPAD.steeringAxis] ?? 0);
    const command = {
      throttle: roundAxis(forward - reverse),
      steering: roundAxis(this.#readKeys("right") - this.#readKeys("left") + stick),
      brake: isPressed("brake") ? 1 : roundAxis(readButton(GAMEPAD.brakeButton)),
      buttons: BUTTON_NUMBERS.filter(
        (number) => isPressed(`${number}`) || readButton(number - 1) > 0,
      ),
    };
    this.#newActions.clear();
    return command;
  }

  /**
   * Returns from 0 to 1.
   * @param {string} action
   */
  #readKeys(action) {
    const durationsMs = [...this.#pressTimes]
      .filter(([code]) => KEY_ACTIONS.get(code) === action)
      .map(([, pressTime]) => performance.now() - pressTime);
    return Math.min(Math.max(0, ...durationsMs) / RAMP_DURATION_MS, 1);
  }
}
