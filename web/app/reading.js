// A write says what its author had seen, so the engine must know which drawing of a chart reached the screen.
import { call } from "./engine.js";
/** @import { Drawing } from "./types.js" */

/** `note` takes each answer about a chart, and `seen` is its screen's property of that name. */
export function reading() {
  /** @type {Drawing | undefined} */
  let last;
  return {
    note: (/** @type {{ drawing: Drawing }} */ { drawing }) => void (last = drawing),
    // If the call fails, a form tells of those records again.
    seen: () => void (last && call("shown", last).catch(() => undefined)),
  };
}
