// Locks the app at its start, on request, and when nobody has touched it for a while. Syncing goes on behind the lock.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { carer, noteCarer, resetCarer } from "./carer.js";
import { covered, uncover } from "./cover.js";
import { button } from "./parts.js";
import { choosePin, demandPin } from "./pin.js";
import { hasCarers } from "./role.js";
import { signIn } from "./sign-in.js";
import { otherSites } from "./sites.js";
/** @import { Status } from "./types.js" */

const idleMs = 5 * 60_000;
const unsaved = h("span");
/** The button that leaves a change of PIN. @type {HTMLElement | undefined} */
let cancelChange;
/** The first can be set to anything, and the second may stand still while the phone sleeps. */
const clocks = () => ({ wall: Date.now(), running: performance.now() });
let touched = clocks();

function idle() {
  const { wall, running } = clocks();
  return Math.max(Math.abs(wall - touched.wall), running - touched.running) > idleMs;
}

for (const name of ["pointerdown", "keydown"]) {
  // A touch that wakes a phone after a long rest does not count.
  addEventListener(name, () => idle() || (touched = clocks()), { capture: true });
}

/** Hides the app until the phone's PIN, or a carer's own, is entered. */
export async function lock() {
  void resetCarer();
  await new Promise((unlocked) => {
    const useOwnPin = async () => (await signIn(false, noteCarer)) && unlocked(undefined);
    void demandPin(unsaved, hasCarers() && button(t("roles.use_own_pin"), useOwnPin, "primary")).then(unlocked);
  });
  touched = clocks();
  uncover();
  await carer();
}

/** Asks for a new PIN in place of the old one. */
export function changePin() {
  cancelChange = button(t("lock.cancel"), uncover, "primary");
  return choosePin(cancelChange).then(uncover);
}

/**
 * Locks the app if it has been left alone, and keeps the lock screen's one line true.
 * @param {Status} status
 */
export function watchLock(status) {
  // Staff go by this before they clear the phone, which clears the sites that it has left too.
  const left = otherSites().map(([, site]) => site.unsaved);
  const here = status.local + status.sending + status.copies.carried;
  const waiting = left.map((n = 0) => n).reduce((sum, n) => sum + n, here);
  const line = t(waiting ? "lock.unsaved" : "lock.saved", { phone: status.name, n: waiting });
  fill(unsaved, !waiting && left.includes(undefined) ? status.name : line);
  const changingPin = cancelChange?.isConnected; // left open, it would let anyone in
  if ((!covered() || changingPin) && idle()) void lock();
}
