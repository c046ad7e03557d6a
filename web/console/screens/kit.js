// Changing the kit: phones agree to a code, the operator saves the new kit, and showing that ends the old one.
import { fill, h } from "../../common/dom.js";
import { call, changingSignIn, Refusal, sentence } from "../api.js";
import { card, download, form, kitInput } from "../ui.js";
import { count, some } from "../words.js";

/** @import { KitPoll, Screen, Status } from "../types.js" */
/** @typedef {{draft: string, code: string, issued?: boolean}} Draft */

/** The draft is kept for as long as the tab, so that a reload does not change the code that staff are typing. */
const draftKey = "kit-draft";
const askEvery = 500;

const pause = () => new Promise((resolve) => setTimeout(resolve, askEvery));

/** @param {HTMLElement} place */
function offerChange(place) {
  async function begin() {
    const draft = /** @type {Draft} */ (await call("POST", "kit-drafts"));
    sessionStorage.setItem(draftKey, JSON.stringify(draft));
    gatherAgreement(place, draft);
  }
  fill(
    place,
    card(
      "Change the kit",
      h("p", {}, "Do this if a copy of the kit is stolen, photographed or lost. It does not need the old kit."),
      h("p", {}, "First revoke any phone that is in the wrong hands. No other phone has to be enrolled again."),
      form("Begin the change", begin),
    ),
    h("details", {}, h("summary", {}, "I have a new kit from a change that was not finished"), finishForm(place)),
  );
}

/** @param {KitPoll} poll */
function describe({ needed, agreed, eligible, too_new: tooNew }) {
  const enough = agreed.length >= needed;
  return [
    h("p", { class: enough && "good" }, `${agreed.length} of ${count(needed, "phone")} agreed. `, some(agreed)),
    tooNew.length > 0 && h("p", {}, `Enrolled in the last three days, and so not counted: ${some(tooNew)}.`),
    agreed.length + eligible.length < needed &&
      h("p", { class: "problem" }, "Too few phones count. Enrol more, and come back in three days."),
  ];
}

/**
 * @param {HTMLElement} place
 * @param {Draft} draft
 */
function gatherAgreement(place, { draft, code }) {
  const tally = h("div", { role: "status" });
  async function follow() {
    do {
      await call("GET", `kit-agreements?code=${code}`).then(
        (poll) => fill(tally, ...describe(/** @type {KitPoll} */ (poll))),
        (/** @type {Error} */ error) => fill(tally, error.message),
      );
      await pause();
    } while (tally.isConnected);
  }
  fill(
    place,
    card(
      "Have phones agree",
      h("p", {}, "Go to staff in person. On their own phones they open More, then Change of kit, and type this code."),
      h("p", {}, h("strong", { id: "kit-code" }, code)),
      tally,
      form("Make the new kit", () => issue(place, { draft, code })),
      cancelButton(place),
    ),
  );
  void follow();
}

/**
 * Has the server make the kit. One draft always gives the same kit, so after a reload this is asked again.
 * @param {HTMLElement} place
 * @param {Draft} begun
 */
async function issue(place, begun) {
  const made = /** @type {{kit: string, page: string}} */ (await call("POST", "kits", { draft: begun.draft }));
  sessionStorage.setItem(draftKey, JSON.stringify({ ...begun, issued: true }));
  keepKit(place, made);
}

/**
 * Goes back to the step that this tab had reached.
 * @param {HTMLElement} place
 */
function resume(place) {
  /** @type {Draft | null} */
  const begun = JSON.parse(sessionStorage.getItem(draftKey) ?? "null");
  if (!begun) return offerChange(place);
  if (!begun.issued) return gatherAgreement(place, begun);
  // A server that has begun the last step no longer makes that kit.
  issue(place, begun).catch(() => fill(place, card("Finish the change", finishForm(place), cancelButton(place))));
}

/** @param {HTMLElement} place */
function cancelButton(place) {
  function giveUp() {
    sessionStorage.removeItem(draftKey);
    offerChange(place);
  }
  return h("p", {}, h("button", { type: "button", onclick: giveUp }, "Cancel"));
}

/**
 * @param {HTMLElement} place
 * @param {{kit: string, page: string}} made
 */
function keepKit(place, made) {
  const steps = [
    [download("Save the new kit", "lifeboat-new.kit", made.kit), " to a USB stick."],
    [download("Save its page", "lifeboat-new-kit.txt", made.page), " and print it. Then delete the file."],
    ["Test the printed page, by typing it in below."],
    ["Choose the saved kit, and end the old one. Until then the old kit works too."],
  ].map((step) => h("li", {}, ...step));
  fill(
    place,
    card("Keep two copies of the new kit", h("ol", {}, steps), finishForm(place, made.kit), cancelButton(place)),
  );
}

/**
 * Takes the last step as far as it can go now. The server restarts in the middle of it. This browser signs in with the
 * new kit as soon as it can, since a sign-in with the old one is about to end. It is not done until it has.
 * @param {string} kit
 * @returns {Promise<{done: boolean, waiting?: string}>}
 */
async function tryToFinish(kit) {
  /** @param {Refusal} refusal */
  const unlessTooSoon = (refusal) => (refusal.status === 403 ? false : Promise.reject(refusal));
  try {
    const signedIn = await call("POST", "session", { kit }).then(() => true, unlessTooSoon);
    const step = /** @type {{done: boolean, waiting?: string}} */ (await call("POST", "kit-changes", { kit }));
    return { ...step, done: step.done && signedIn };
  } catch (error) {
    if (error instanceof Refusal && [0, 503].includes(error.status)) return { done: false, waiting: error.message };
    throw error;
  }
}

/**
 * @param {HTMLElement} place
 * @param {string} [original] The kit that has just been made.
 */
function finishForm(place, original) {
  const [input, progress] = [kitInput(), h("p", { role: "status" })];
  async function finish() {
    const kit = await input.read();
    for (let step = await tryToFinish(kit); !step.done; step = await tryToFinish(kit)) {
      fill(progress, "Waiting. ", sentence(step.waiting ?? ""));
      await pause();
    }
    sessionStorage.removeItem(draftKey);
    const next = [
      "Lock the new kit's copies away in different places, far from the server.",
      "Start each spare and mirror once with the new kit, and prepare each standby again.",
      "Revoke any phone or token that you do not know.",
      "On each phone that uses a browser, and on this computer, remove the site's certificate and install the new one from /ca.crt. Until then, a stolen kit or server can deceive that browser.",
      "When the USB copy is current, delete the stick's older folders.",
    ].map((step) => h("li", {}, step));
    fill(place, card("The kit is changed", h("ol", {}, next)));
  }
  async function test() {
    fill(progress);
    await call("POST", "kit-checks", { kit: await input.read(), original });
    fill(progress, "That copy of the new kit is sound.");
  }
  return [
    form("End the old kit", () => changingSignIn(finish()), input.element, progress),
    original && form("Only test this copy", test),
  ];
}

/** @param {Status} status */
function present({ kit }) {
  if (!kit) return card("The site's kit", h("p", {}, "This server was made with the site's first kit."));
  const lagging = `These phones may still trust an older kit: ${some(kit.lagging)}. Open the app on each. If one stays listed, type that code there.`;
  return card(
    "The site's kit",
    h("p", {}, `This server was made with kit number ${kit.changes + 1}, whose code is ${kit.code}.`),
    !kit.in_force && h("p", { class: "problem" }, "That change is not finished, so the old kit still makes a server."),
    kit.in_force && kit.lagging.length > 0 && h("p", { class: "warn" }, lagging),
    kit.leaked && h("p", { class: "problem" }, `These revoked phones were given its keys: ${some(kit.leaked)}.`),
    kit.in_force && kit.lagging.length === 0 && h("p", { class: "good" }, "Every phone refuses the older kits."),
  );
}

/** @returns {Screen} */
export function kitChange() {
  const steps = h("div");
  resume(steps);
  return { live: (status) => h("div", {}, present(status)), after: steps };
}
