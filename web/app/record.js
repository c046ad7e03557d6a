// The one way that a screen writes.
import { carer } from "./carer.js";
import { call } from "./engine.js";
import { part } from "./parts.js";
import { showReceipt } from "./standing.js";
/** @import { Write } from "./types.js" */

const doubleTapMs = 400;

/**
 * Resolves once the write is on this phone's disk. The engine keeps one write for each `form`, however often it is sent.
 * @param {Write} write
 */
export async function record(write) {
  const recorder = await carer();
  const { by } = write.body;
  await call("write", {
    ...write,
    body: { ...write.body, ...(by && by !== recorder ? { recorder } : { by: recorder }) },
  });
  showReceipt();
  steady();
}

/** Ignores touches for a moment, since the second half of a double tap would land on whatever is drawn next. */
export function steady() {
  part("app").classList.add("settling");
  setTimeout(() => part("app").classList.remove("settling"), doubleTapMs);
}
