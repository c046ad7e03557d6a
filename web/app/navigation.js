// Screens form a stack, which the phone's own back button pops. No patient appears in the browser's history.
import { fill, h, keepDetails } from "../common/dom.js";
import { t } from "../common/messages.js";
import { carerButton } from "./carer.js";
import { button, closeRestricted, part } from "./parts.js";
import { mayWrite } from "./role.js";
import { noteUnfinished } from "./unfinished.js";
import { reason } from "./words.js";
/** @import { Child } from "../common/dom.js" */
/** @import { Entity } from "./types.js" */

/**
 * @typedef {object} Screen
 * @property {string} title
 * @property {() => Child | Promise<Child>} draw
 * @property {(screen: Element) => void} [drawn] Called once a drawing is on the page.
 * @property {() => void} [seen] Called once what the last `draw` read is on the page, even if that changed nothing.
 * @property {boolean} [live] It is drawn again when the records change.
 * @property {number} [restMs] How long to leave between those drawings, for a screen that is slow to draw.
 * @property {Entity} [focus] It is a form about this chart.
 * @property {(news: string[]) => void} [hear] Takes what others have just written on that chart.
 * @property {string} [unrecorded] What going back would lose.
 */

/**
 * Gives the screen of a patient. The parts of a chart that lead to another chart are handed one, since they may not
 * import the screen that imports them.
 * @typedef {(key: string) => Screen} ScreenOf
 */

/** @type {Screen[]} */
let stack = [];
let pressed = false;
let drawnAt = 0;
/** How many drawings are being made. While several are, nobody can say which one is on the page. */
let drawing = 0;

addEventListener("popstate", () => {
  if (stack.length < 2) return;
  void back();
  if (stack.length > 1 && history.state !== "inside") history.pushState("inside", "");
});
addEventListener("input", ({ target }) => {
  const screen = current();
  if (screen?.focus && part("screen").contains(/** @type {Node} */ (target)))
    screen.unrecorded ??= t("form.typed_unrecorded");
});
addEventListener("visibilitychange", noteWhatIsUnrecorded);
addEventListener("pointerdown", () => (pressed = true));
for (const name of ["pointerup", "pointercancel"]) addEventListener(name, () => (pressed = false));

function noteWhatIsUnrecorded() {
  noteUnfinished(document.hidden ? stack.find((screen) => screen.unrecorded)?.title : undefined);
}

/** The screen on show. */
export const current = () => stack.at(-1);

/**
 * Starts again from one of the main screens.
 * @param {Screen} screen
 */
export function start(screen) {
  stack = [screen];
  return show();
}

/**
 * What a phone that may not write shows in place of a form.
 * @param {Screen} form
 * @returns {Screen}
 */
const readsOnly = ({ title }) => ({ title, draw: () => h("p", { class: "problem" }, t("roles.reads_only")) });

/**
 * Opens a screen on top of this one.
 * @param {Screen} screen
 */
export function open(screen) {
  if (history.state !== "inside") history.pushState("inside", "");
  stack.push(screen.focus && !current()?.focus && !mayWrite() ? readsOnly(screen) : screen);
  return show();
}

/**
 * Leaves this screen for the one beneath, or for another in its place.
 * @param {Screen} [next]
 */
export function leave(next) {
  stack.pop();
  return next ? open(next) : show();
}

/**
 * Goes to a screen that takes a while to make, unless the user has gone elsewhere meanwhile.
 * @param {() => Screen | undefined | Promise<Screen | undefined>} make It gives none if there is nowhere to go.
 * @param {typeof open} [go]
 */
export async function openWhenMade(make, go = open) {
  const from = current();
  part("screen").ariaBusy = "true";
  try {
    const screen = await make();
    if (screen && from === current()) await go(screen);
  } finally {
    if (from === current()) part("screen").ariaBusy = null;
  }
}

/** Leaves this screen, but asks first if that would lose something. */
function back() {
  const { unrecorded, focus } = current() ?? {};
  if (!unrecorded) return leave();
  const discard = () => {
    stack.pop();
    return leave();
  };
  const draw = () => [
    h("p", { class: "problem" }, unrecorded),
    button(t("form.back"), () => leave(), "primary wide"),
    button(t("form.discard"), discard, "wide"),
  ];
  return open({ title: t("form.not_recorded"), focus, draw, hear: current()?.hear });
}

/** @param {Screen} screen */
async function content(screen) {
  drawnAt = performance.now();
  drawing++;
  try {
    return h("div", {}, await screen.draw());
  } catch (error) {
    return h("p", { class: "problem", role: "alert" }, reason(error));
  } finally {
    drawing--;
  }
}

async function show() {
  const screen = current();
  if (!screen) return;
  closeRestricted();
  noteWhatIsUnrecorded();
  part("screen").ariaBusy = "true"; // the last screen stays on show until this one is ready
  const drawn = await content(screen);
  if (screen !== current()) return;
  part("screen").ariaBusy = null;
  const backButton = stack.length > 1 && button(h("span", { "aria-label": t("tabs.back") }, "‹"), back, "back");
  carerButton.title = t("carer.switch");
  fill(part("top"), backButton, h("h1", {}, screen.title), carerButton);
  fill(part("screen"), drawn);
  part("tabs").hidden = Boolean(screen.focus);
  if (screen.focus) fill(part("receipt")); // under a new form, the last one's "Recorded" would mislead
  part("screen").scrollTo(0, 0);
  screen.drawn?.(part("screen"));
  if (drawing === 0) screen.seen?.();
}

/**
 * Brings a live screen up to date. It answers false if the screen is resting, or if that would have moved a button from
 * under a finger.
 * @param {boolean} [urgent] Do it even then.
 */
export async function refresh(urgent = false) {
  const screen = current();
  if (!screen?.live) return true;
  if (!urgent && performance.now() - drawnAt < (screen.restMs ?? 0)) return false;
  const drawn = await content(screen);
  if ((pressed && !urgent) || screen !== current()) return false;
  keepDetails(part("screen"), drawn);
  if (!drawn.isEqualNode(part("screen").firstChild)) redraw(drawn);
  if (drawing === 0) screen.seen?.();
  return true;
}

/**
 * Replaces the screen's content, and leaves each table that scrolls sideways where its reader had it.
 * @param {Node} drawn
 */
function redraw(drawn) {
  const scrollers = () => [...part("screen").querySelectorAll(".sideways")];
  const offsets = scrollers().map((scroller) => scroller.scrollLeft);
  fill(part("screen"), drawn);
  for (const [i, scroller] of scrollers().entries()) scroller.scrollLeft = offsets[i] ?? 0;
  current()?.drawn?.(part("screen"));
}

/** Prints the screen. Paper cannot catch up, so it is drawn again first. */
export async function printAfresh() {
  await refresh(true);
  print();
}
