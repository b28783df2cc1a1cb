// Requests with a timeout, and the loops that repeat them.
import { getElement, setContent } from "./dom.js";
import { getErrorMessage } from "./format.js";

/** The server answered with an error. Any other error of a request means that its outcome is unknown. */
export class ReplyError extends Error {
  /**
   * @param {{error?: string}} body
   * @param {number} status
   */
  constructor(body, status) {
    super(body.error);
    this.status = status;
  }
}

/** @type {(target: string, options?: RequestInit, timeoutMs?: number) => Promise<any>} */
export async function fetchJson(target, options = {}, timeoutMs = 5000) {
  const response = await fetch(target, { ...options, cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
  const body = await response.json();
  if (!response.ok) throw new ReplyError(body, response.status);
  return body;
}

/** @type {Map<string, string>} */
const failures = new Map();

/**
 * Calls `update` now, and again `intervalMs` after each call ends, except while the page is hidden. While it fails, the
 * page says that `subject` is out of date. Returns a function that brings the next call forward.
 * @type {(subject: string, intervalMs: number, update: () => Promise<unknown>) => () => void}
 */
export function startPolling(subject, intervalMs, update) {
  let isDue = false;
  let wake = () => {};
  async function runLoop() {
    for (;;) {
      isDue = false;
      try {
        if (!document.hidden) await update();
        failures.delete(subject);
      } catch (error) {
        failures.set(subject, getErrorMessage(error));
      }
      getElement("stale-notice").hidden = failures.size === 0;
      setContent("stale-notice", `Out of date: ${[...failures.keys()].join(", ")}. ${[...failures.values()][0]}`);
      if (isDue) continue;
      await new Promise((resolve) => {
        wake = () => resolve(undefined);
        setTimeout(resolve, intervalMs);
      });
    }
  }
  runLoop();
  return () => {
    isDue = true;
    wake();
  };
}
