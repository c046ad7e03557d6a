// Requests that cost the server work.
import { call, longPatience } from "./api.js";

/** @import { Status } from "./types.js" */

/**
 * Makes a function that gives an answer, and asks again only after twenty times as long as the last took, unless the
 * state or its exceptions have changed. So watching a rebuild does not slow it.
 * @param {string} path
 * @param {number} longestRestMs One stall must not freeze a card for minutes.
 */
export function sparingly(path, longestRestMs = 15_000) {
  let last = { answer: /** @type {unknown} */ (undefined), state: "", until: 0 };
  return async (/** @type {Status} */ status) => {
    const state = [status.state, ...status.except].join("\n");
    const start = performance.now();
    if (state !== last.state || start > last.until) {
      const answer = await call("GET", path, undefined, longPatience);
      last = { answer, state, until: start + Math.min(20 * (performance.now() - start), longestRestMs) };
    }
    return last.answer;
  };
}
