// Says, on every screen, how things stand: the server, the writes on their way, and the last one made.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { screenMaySleep } from "./alarm.js";
import { persist } from "./device.js";
import { current, open } from "./navigation.js";
import { button, part } from "./parts.js";
import { clockLines } from "./time.js";
import { when } from "./words.js";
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
  evictable = !(await persist());
}

/** Whether the browser refused that. */
export const mayBeEvicted = () => evictable;

/** @param {State} state */
export function stateTag(state) {
  // With the server gone, nothing is on its way, and the server's copy may be gone too.
  if (state === "stamped" && !online)
    return h("span", { class: "state", "data-state": "local" }, t("state.maybe_local"));
  return h("span", { class: "state", "data-state": state }, t(`state.${state}`));
}

/** Tells of a write that has just become local. */
export function showReceipt() {
  fill(part("receipt"), t("form.recorded"), stateTag("local"));
  clearTimeout(receiptTimer);
  receiptTimer = setTimeout(() => fill(part("receipt")), receiptMs);
}

/** @param {Status} status */
function need({ rebuilding, waiting_for, retiring }) {
  if (waiting_for > 0) return t("banner.waiting_for", { n: waiting_for });
  if (rebuilding) return t("banner.rebuilding");
  return retiring && t("banner.retiring");
}

/** @param {Status} status */
function serverLine(status) {
  const { refused, as_of } = status;
  const screen = screenMaySleep() ? t("banner.screen_may_sleep") : t("banner.screen_stays_on");
  if (refused && !status.retiring) return t("banner.refused");
  if (status.no_room) return as_of ? t("banner.full_since", { time: when(as_of) }) : t("banner.full");
  if (online) return need(status) && [need(status), t("start.keep_open"), screen].join(" ");
  if (performance.now() < graceMs) return false;
  return noServerLine(status);
}

/** @param {Status} status */
function noServerLine({ as_of, local, sending, copies }) {
  const uncopied = local + sending - copies.copied;
  const onlyHere = uncopied - copies.shared;
  if (uncopied === 0) allCopiedAt = performance.now();
  const copying = copies.in_touch && performance.now() - allCopiedAt < copyingMs;
  const sentences = [
    copies.in_touch ? t("banner.in_touch") : t("banner.no_server"),
    copies.alone && !copies.in_touch && t("banner.alone"),
    as_of && !copies.in_touch && t("banner.as_of", { time: when(as_of) }),
    onlyHere > 0 && !copying && t(sending > 0 ? "banner.maybe_only_here" : "banner.only_here", { n: onlyHere }),
    copies.shared > 0 && !copying && t("banner.too_few", { n: copies.shared }),
    (uncopied <= 0 || copying) && t("banner.keep_working"),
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

/** Not over a form, which would lose what has been typed. The button stays there, so that the form does not shift. */
const mayScan = () => !current()?.focus && current()?.title !== t("more.address_title");

async function scanAddress() {
  const { addressScreen } = await import("./screens/address.js");
  if (mayScan()) await open(addressScreen(true));
}

/** @param {Status} status */
const mayHaveMoved = ({ heard, refused, no_room }) => !heard && !refused && !no_room && performance.now() >= graceMs;

/** @param {Status} status */
export function showStanding(status) {
  online = status.online;
  const [server, scan] = [serverLine(status), mayHaveMoved(status) && button(t("moved.scan"), scanAddress)];
  const others = [...clockLines(status), status.reading && t("banner.reading")].filter(Boolean);
  update(part("banners"), [
    ...(server ? [h("div", {}, h("p", {}, server), scan)] : []),
    ...others.map((line) => h("p", {}, line)),
  ]);
  part("banners").querySelector("button")?.toggleAttribute("disabled", !mayScan());
  if (status.last && part("receipt").hasChildNodes())
    update(part("receipt"), [h("span", {}, t("form.recorded")), stateTag(status.last)]);
}
