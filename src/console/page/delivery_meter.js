/** One second of commands. */
const WINDOW_SIZE = 50;
/** A robot stops after about this many lost commands in a row. */
const OUTAGE_LENGTH = 10;
/** The window, and the commands that await their outcomes. */
const MAX_COMMAND_COUNT = 4 * WINDOW_SIZE;

/** @typedef {{dueTime: number, hasArrived: boolean, hasOutcome: boolean}} SentCommand */

/** @param {SentCommand[]} commands */
function computeRatio(commands) {
  const arrivals = commands.slice(-WINDOW_SIZE).map(({ hasArrived }) => hasArrived);
  if (arrivals.length === 0) {
    return 1;
  }
  const isOutage = !arrivals.slice(-OUTAGE_LENGTH).includes(true);
  return isOutage ? 0 : arrivals.filter(Boolean).length / arrivals.length;
}

/**
 * Measures the share of the latest commands that have arrived. A command that the robot does not
 * acknowledge in time gets a loss hint. Only its outcome covers the robot's application, but that
 * waits for the robot's disk, so a late one is no sign of a loss.
 */
export class DeliveryMeter {
  /** @type {SentCommand[]} */
  #commands = [];

  /**
   * @param {(onLossHint: () => void) => Promise<{outcome: string, isForwarded?: boolean}>} send
   * @param {number} hintTimeoutMs After it, a command without a hint counts as acknowledged.
   */
  async measureCommand(send, hintTimeoutMs) {
    const dueTime = performance.now() + hintTimeoutMs;
    const command = { dueTime, hasArrived: true, hasOutcome: false };
    this.#commands = [...this.#commands.slice(1 - MAX_COMMAND_COUNT), command];
    const { outcome, isForwarded } = await send(() => (command.hasArrived = false));
    command.hasArrived = outcome === "delivered" || isForwarded === true;
    command.hasOutcome = true;
  }

  /** Returns 0 during an outage, and null before the first command is due or has its outcome. */
  getRatio() {
    const now = performance.now();
    const dueCommands = this.#commands.filter(({ dueTime }) => now > dueTime);
    // Refusals overtake other outcomes, and would bias the ratio.
    const pendingIndex = this.#commands.findIndex(({ hasOutcome }) => !hasOutcome);
    const settledCommands = this.#commands.slice(0, pendingIndex < 0 ? Infinity : pendingIndex);
    return dueCommands.length + settledCommands.length === 0
      ? null
      : Math.min(computeRatio(dueCommands), computeRatio(settledCommands));
  }
}
