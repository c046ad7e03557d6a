// The one way that a screen writes.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { carer } from "./carer.js";
import { call } from "./engine.js";
import { part } from "./parts.js";
import { showReceipt } from "./standing.js";
import { steady } from "./steady.js";
/** @import { Write } from "./types.js" */

const stuckMs = 5_000;

const stuck = h("p", { class: "problem", role: "alert" });

function showStuck() {
  fill(stuck, t("form.stuck"));
  part("banners").after(stuck);
}

let underWay = 0;

/** Whether a write is waiting for the disk, and would be lost by a restart. */
export const recording = () => underWay > 0;

/**
 * Resolves once the write is on this phone's disk. The engine keeps one write for each `form`, however often it is sent.
 * @param {Write} write
 * @param {() => Promise<unknown>} [first] Makes a write that this one names.
 * @param {Write[]} [rest] The form's further writes.
 */
export async function record(write, first, rest = []) {
  const recorder = await carer();
  const { by } = write.body;
  const signature = by && by !== recorder ? { recorder } : { by: recorder };
  const patience = setTimeout(showStuck, stuckMs);
  underWay++;
  try {
    await first?.();
    for (const one of [write, ...rest]) await call("write", { ...one, body: { ...one.body, ...signature } });
  } finally {
    clearTimeout(patience);
    if (--underWay === 0) stuck.remove();
  }
  showReceipt();
  steady();
}
