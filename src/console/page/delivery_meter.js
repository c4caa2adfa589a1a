/** One second of commands. */
const WINDOW_SIZE = 50;
/** A robot stops after about this many lost commands in a row. */
const OUTAGE_LENGTH = 10;
/** The window, and the commands that await their outcomes. */
const MAX_COMMAND_COUNT = 4 * WINDOW_SIZE;

/** Measures the share of the latest commands that have reached the robot's application. */
export class DeliveryMeter {
  /** @type {{dueTime: number, hasArrived: boolean | null}[]} */
  #commands = [];

  /**
   * @param {Promise<{outcome: string, isForwarded?: boolean}>} result
   * @param {number} timeoutMs After it, the command counts as lost until `result` says otherwise.
   */
  async addCommand(result, timeoutMs) {
    /** @type {{dueTime: number, hasArrived: boolean | null}} */
    const command = { dueTime: performance.now() + timeoutMs, hasArrived: null };
    this.#commands = [...this.#commands.slice(1 - MAX_COMMAND_COUNT), command];
    const { outcome, isForwarded } = await result;
    command.hasArrived = outcome === "delivered" || isForwarded === true;
  }

  /** Returns 0 during an outage, and null before the first outcome is due. */
  getRatio() {
    const now = performance.now();
    const arrivals = this.#commands
      .filter(({ dueTime, hasArrived }) => hasArrived !== null || now > dueTime)
      .slice(-WINDOW_SIZE)
      .map(({ hasArrived }) => hasArrived);
    if (arrivals.length === 0) {
      return null;
    }
    const isOutage = !arrivals.slice(-OUTAGE_LENGTH).includes(true);
    return isOutage ? 0 : arrivals.filter(Boolean).length / arrivals.length;
  }
}
