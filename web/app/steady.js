// Keeps the second half of a double tap from acting on whatever the first has uncovered.
import { part } from "./parts.js";

const doubleTapMs = 400;

let steadiedAt = -Infinity;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let settling;

/** Ignores touches for a moment, since the second half of a double tap would land on whatever is drawn next. */
export function steady() {
  steadiedAt = performance.now();
  part("app").classList.add("settling");
  clearTimeout(settling);
  settling = setTimeout(() => part("app").classList.remove("settling"), doubleTapMs);
}

/**
 * Whether a press was made after that moment. One from a keyboard is not stopped by it, and a busy phone may hand one
 * over long after it was made.
 * @param {Event} press
 */
export const deliberate = (press) => press.timeStamp >= steadiedAt + doubleTapMs;
