// How long the page leaves the engine alone between turns. Each turn wakes two threads, and most find nothing to do.
/** @import { Status } from "./types.js" */

const briskMs = 250;
const leisurelyMs = 1_000;
/** For this long after a touch, someone is taken to be waiting on the screen. */
const attendedMs = 15_000;

let touched = performance.now();
let wake = () => {};

for (const name of ["pointerdown", "keydown", "visibilitychange"]) addEventListener(name, attend, { capture: true });
// The engine must tell the server that the page is hidden, before the browser freezes it.
addEventListener("visibilitychange", () => wake(), { capture: true });

function attend() {
  if (performance.now() - touched > attendedMs) wake();
  touched = performance.now();
}

/** Whether somebody is taken to be waiting on the screen. */
export const attended = () => !document.hidden && performance.now() - touched < attendedMs;

/**
 * Resolves when the next turn is due. Turns are far apart only while the charts are current, or cannot become so, and nobody is at the screen.
 * @param {Status} status
 * @param {boolean} formOpen
 */
export function rest(status, formOpen) {
  const catchingUp = status.online ? status.lacks !== "" : status.copies.in_touch;
  return new Promise((rested) => {
    wake = () => rested(undefined);
    setTimeout(wake, formOpen || attended() || catchingUp ? briskMs : leisurelyMs);
  });
}
