/**
 * @typedef {"unauthorized" | "expired" | "full" | "protocol_error" | "limit_exceeded" | "silent"
 *   | "stopping" | "disconnected" | "refused"} ErrorCode
 */

/** Why the console has refused a request, or why a connection has ended. */
export class ConsoleError extends Error {
  /**
   * @param {ErrorCode} code
   * @param {string} message Untrusted text.
   */
  constructor(code, message) {
    super(message);
    this.name = "ConsoleError";
    this.code = code;
  }
}

/**
 * Calls a handler of the application, whose exception must not stop the library.
 * @template Value
 * @param {((value: Value) => void) | null | undefined} handler
 * @param {Value} value
 */
export function callHandler(handler, value) {
  try {
    handler?.(value);
  } catch (error) {
    reportError(error);
  }
}
