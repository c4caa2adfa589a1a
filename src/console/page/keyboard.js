// Tracks which keys are held. A browser's menu, a drag or another program can take a `keyup`
// without a `blur`, and no script can poll a key. journal/console-held-keys.md has the options.

/** @typedef {"forward" | "reverse" | "left" | "right" | "brake" | "1" | "2" | "3" | "4"} Action */

/** @type {Map<string, Action>} By KeyboardEvent.code, which is the key's position in any layout. */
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
  ["Digit1", "1"],
  ["Digit2", "2"],
  ["Digit3", "3"],
  ["Digit4", "4"],
]);
/** A held key reaches its full value after this time. A released one is 0 at once. */
const RAMP_DURATION_MS = 400;
/** How much later than its predecessor's interval a repeat may be. */
const REPEAT_TOLERANCE_MS = 500;
/** A longer delay of a repeat may be a grab, in which another key was released. */
const REPEAT_JITTER_MS = 100;
/** Between a key's own events, once the page may have missed input. It covers a repeat's delay. */
const KEY_EVENT_TIMEOUT_MS = 1200;
/** Since the latest evidence for a key in any case. */
const SILENCE_TIMEOUT_MS = 10_000;
const SILENCE_WARNING_MS = 7000;
/** @type {Partial<Record<Action, string>>} */
const AXES = { forward: "throttle", reverse: "throttle", left: "steering", right: "steering" };

/**
 * Returns the member of a command that the key controls, or the number of its button.
 * @param {string} code
 */
function getControl(code) {
  const action = KEY_ACTIONS.get(code);
  return action && (AXES[action] ?? action);
}

/** @param {string} code */
function getKeyName(code) {
  return code.replace(/^(Key|Digit)/, "");
}

export class Keyboard {
  /** @type {Map<string, {pressTime: number, eventTime: number}>} By their codes. */
  #heldKeys = new Map();
  /** @type {Set<string>} The held keys since whose own latest event some key has always repeated. */
  #monitoredKeys = new Set();
  /** @type {Set<string>} The codes of keys that may be held or released. */
  #unknownKeys = new Set();
  /** @type {Set<Action>} Since the latest `clearPresses`, so that no short press is lost. */
  #newActions = new Set();
  /** @type {KeyboardEvent | null} */
  #latestEvent = null;
  /** When all keys become unknown, unless the repeats continue or another key event arrives. */
  #repeatDeadline = Infinity;
  #repeatTime = -Infinity;
  /** Infinity unless the latest two events were repeats of one key. */
  #repeatIntervalMs = Infinity;
  /** The latest time at which the person's input may have gone elsewhere. */
  #diversionTime = -Infinity;
  #isPointerOnPage = true;

  /**
   * @param {() => boolean} isEnabled Otherwise the keys keep their usual functions.
   * @param {AbortSignal} signal Removes the listeners.
   */
  constructor(isEnabled, signal) {
    addEventListener("keydown", (event) => this.#handleKeyDown(event, isEnabled()), { signal });
    addEventListener("keyup", (event) => this.#handleKeyUp(event), { signal });
    addEventListener("contextmenu", (event) => isEnabled() && event.preventDefault(), { signal });
    // The browser has taken the pointer, as it does for a drag.
    addEventListener("pointercancel", () => (this.#diversionTime = performance.now()), { signal });
    for (const type of ["blur", "visibilitychange"]) {
      addEventListener(type, () => this.#invalidateKeys(), { signal });
    }
  }

  /**
   * Ends all held keys if one lacks evidence, so that none gives throttle when the braking ends.
   * Call it before reading the keys.
   */
  expireKeys() {
    const now = performance.now();
    if (document.documentElement.matches(":hover") !== this.#isPointerOnPage) {
      this.#isPointerOnPage = !this.#isPointerOnPage;
      this.#diversionTime = now;
    }
    // A pointer outside the page can open a menu at any time, but that would stop the repeats.
    const mayHaveMenu = !this.#isPointerOnPage && now - this.#repeatTime > KEY_EVENT_TIMEOUT_MS;
    const hasExpiredKey = [...this.#heldKeys.values()].some(({ eventTime }) => {
      const isDoubtful = mayHaveMenu || eventTime <= this.#diversionTime;
      return now - eventTime > (isDoubtful ? KEY_EVENT_TIMEOUT_MS : SILENCE_TIMEOUT_MS);
    });
    if (hasExpiredKey || now > this.#repeatDeadline) {
      this.#invalidateKeys();
    }
  }

  /**
   * Returns from 0 to 1.
   * @param {Action} action
   */
  readAxis(action) {
    const durationsMs = [...this.#heldKeys]
      .filter(([code]) => KEY_ACTIONS.get(code) === action)
      .map(([, { pressTime }]) => performance.now() - pressTime);
    return Math.min(Math.max(0, ...durationsMs) / RAMP_DURATION_MS, 1);
  }

  /** @param {Action} action */
  isPressed(action) {
    return this.#newActions.has(action) || this.readAxis(action) > 0;
  }

  clearPresses() {
    this.#newActions.clear();
  }

  /** Returns the names of the keys for which the page must brake. */
  listUnknownKeys() {
    return [...this.#unknownKeys].map(getKeyName);
  }

  /** A new request for throttle replaces unknown keys, except a brake that may still be held. */
  dismissUnknownKeys() {
    this.#unknownKeys = new Set(
      [...this.#unknownKeys].filter((code) => KEY_ACTIONS.get(code) === "brake"),
    );
  }

  /** Returns the names of the held keys that will soon expire without a new press. */
  listExpiringKeys() {
    return [...this.#heldKeys]
      .filter(([, { eventTime }]) => performance.now() - eventTime > SILENCE_WARNING_MS)
      .map(([code]) => getKeyName(code));
  }

  /**
   * @param {KeyboardEvent} event
   * @param {boolean} isEnabled
   */
  #handleKeyDown(event, isEnabled) {
    const { code } = event;
    const action = KEY_ACTIONS.get(code);
    this.#recordEvent(event);
    if (event.ctrlKey || event.metaKey || event.altKey) {
      this.#invalidateKeys(); // A shortcut can withhold the release of another key.
    } else if (action === undefined) {
      // Unlike a character or its modifier, a function key can open a menu.
      if (event.key.length > 1 && event.key !== "Shift" && event.key !== "CapsLock") {
        this.#diversionTime = performance.now();
      }
    } else if (isEnabled) {
      event.preventDefault();
      if (event.repeat && !this.#heldKeys.has(code)) {
        this.#unknownKeys.add(code); // The robot does not start without a new press.
      } else {
        this.#holdKey(code, action, event.repeat);
      }
    }
  }

  /**
   * @param {string} code
   * @param {Action} action
   * @param {boolean} isRepeat
   */
  #holdKey(code, action, isRepeat) {
    const eventTime = performance.now();
    let pressTime = eventTime;
    // The throttle follows only its latest key, so the opposite key ends one whose release is lost.
    for (const [otherCode, key] of this.#heldKeys) {
      const isThrottle = getControl(code) === "throttle" && getControl(otherCode) === "throttle";
      if (isThrottle || otherCode === code) {
        this.#heldKeys.delete(otherCode);
        pressTime = KEY_ACTIONS.get(otherCode) === action ? key.pressTime : eventTime;
      }
    }
    this.#heldKeys.set(code, { pressTime, eventTime });
    this.#monitoredKeys.add(code);
    if (isRepeat) {
      return;
    }
    this.#newActions.add(action);
    this.#unknownKeys.delete(code);
    if (getControl(code) === "throttle") {
      this.dismissUnknownKeys();
    } else if (action === "brake") {
      // So the brake also ends a key whose release the page has missed without any sign.
      this.#invalidateKeys(
        [...this.#heldKeys.keys()].filter((heldCode) => getControl(heldCode) === "throttle"),
      );
    }
  }

  /** @param {KeyboardEvent} event */
  #handleKeyUp(event) {
    this.#monitoredKeys.clear();
    this.#recordEvent(event);
    this.#heldKeys.delete(event.code);
    this.#unknownKeys.delete(event.code);
  }

  /**
   * Only the key that was pressed last repeats, and its repeats show that the page has the keyboard.
   * @param {KeyboardEvent} event
   */
  #recordEvent(event) {
    const previous = this.#latestEvent;
    const elapsedMs = event.timeStamp - (previous?.timeStamp ?? 0);
    if (elapsedMs > this.#repeatIntervalMs + REPEAT_JITTER_MS) {
      this.#monitoredKeys.clear();
    }
    this.#repeatIntervalMs =
      event.repeat && previous?.repeat && previous.code === event.code ? elapsedMs : Infinity;
    this.#latestEvent = event;
    // While the repeats pass from key to key without a pause, no release can have gone elsewhere.
    for (const code of this.#monitoredKeys) {
      const key = this.#heldKeys.get(code);
      const minTime = Math.max(this.#diversionTime, performance.now() - KEY_EVENT_TIMEOUT_MS);
      if (key && event.repeat && key.eventTime > minTime) {
        key.eventTime = performance.now();
      }
    }
    this.#repeatDeadline = performance.now() + this.#repeatIntervalMs + REPEAT_TOLERANCE_MS;
    this.#repeatTime = event.repeat ? performance.now() : this.#repeatTime;
  }

  #invalidateKeys(codes = [...this.#heldKeys.keys()]) {
    for (const code of codes) {
      this.#heldKeys.delete(code);
      this.#unknownKeys.add(code);
    }
  }
}
