// Says, on every screen, how things stand: the server, the writes on their way, and the last one made.
import { fill, h } from "../common/dom.js";
import { screenMaySleep } from "./alarm.js";
import { part } from "./parts.js";
import { clockLines } from "./time.js";
import { count, states, when } from "./words.js";
/** @import { State, Status } from "./types.js" */

const receiptMs = 4_000;
const graceMs = 2_000; // for the first connection
/** A phone that is in touch copies a record well within this time. To count it sooner would shift the screen at each write. */
const copyingMs = 2_000;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let receiptTimer;
let evictable = false;
let online = false;
/** When the phone was last seen to have no record that is only on itself. */
let allCopiedAt = -Infinity;

/** Asks the browser never to clear the records when it is short of room. */
export async function askToPersist() {
  evictable = !(await navigator.storage.persist());
}

/** Whether the browser refused that. */
export const mayBeEvicted = () => evictable;

/** @param {State} state */
export function stateTag(state) {
  // With the server gone, nothing is on its way, and the server's copy may be gone too.
  if (state === "stamped" && !online)
    return h("span", { class: "state", "data-state": "local" }, "Maybe only on this phone");
  return h("span", { class: "state", "data-state": state }, states[state]);
}

/** Tells of a write that has just become local. */
export function showReceipt() {
  fill(part("receipt"), "Recorded", stateTag("local"));
  clearTimeout(receiptTimer);
  receiptTimer = setTimeout(() => fill(part("receipt")), receiptMs);
}

/** @param {Status} status */
function need({ rebuilding, waiting_for, retiring }) {
  if (waiting_for > 0) return `Open the app on ${count(waiting_for, "more phone")}: the server needs their records.`;
  if (rebuilding) return "The server is gathering records from the phones.";
  return retiring && "This phone is retiring. It erases itself once its records are safe elsewhere.";
}

/** @param {Status} status */
function serverLine(status) {
  const { refused, as_of } = status;
  const screen = screenMaySleep() ? "Do not let the screen go dark." : "Its screen stays on meanwhile.";
  if (refused && !status.retiring)
    return "The server turns this phone away. Nothing written here reaches anyone. Take it to the operator.";
  if (status.no_room)
    return `This phone's storage is full. It can record nothing, and its charts get nothing new${as_of ? ` after ${when(as_of)}` : ""}. Use paper, and free some space.`;
  if (online) return need(status) && `${need(status)} Keep this app open. ${screen}`;
  if (performance.now() < graceMs) return false;
  return noServerLine(status);
}

/** @param {Status} status */
function noServerLine({ as_of, local, sending, copies }) {
  const uncopied = local + sending - copies.copied;
  if (uncopied === 0) allCopiedAt = performance.now();
  const copying = copies.in_touch && performance.now() - allCopiedAt < copyingMs;
  const sentences = [
    copies.in_touch ? "No server, but in touch with other phones." : "No server.",
    copies.alone && !copies.in_touch && "This phone is alone.",
    as_of && !copies.in_touch && `Charts are as of ${when(as_of)}.`,
    uncopied > 0 && !copying
      ? `${count(uncopied, "record")} ${sending > 0 ? "may be " : ""}only on this phone.`
      : "Keep working.",
  ];
  return sentences.filter(Boolean).join(" ");
}

/**
 * Replaces an element's children only if they differ, so that a screen reader does not repeat itself.
 * @param {HTMLElement} element
 * @param {Node[]} children
 */
function update(element, children) {
  if (children.map((child) => child.textContent).join("") !== element.textContent) fill(element, children);
}

/** @param {Status} status */
export function showStanding(status) {
  online = status.online;
  const lines = [
    serverLine(status),
    ...clockLines(status),
    status.reading && "This phone is still reading its records.",
  ];
  update(
    part("banners"),
    lines.filter(Boolean).map((line) => h("p", {}, line)),
  );
  if (status.last && part("receipt").hasChildNodes())
    update(part("receipt"), [h("span", {}, "Recorded"), stateTag(status.last)]);
}
