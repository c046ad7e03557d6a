// The PIN keeps a passer-by out of the screens. It does not encrypt the records: the phone's own lock does that.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { cover } from "./cover.js";
import { change, settings } from "./settings.js";
/** @import { Child } from "../common/dom.js" */

const digits = 4;
const freeTries = 5;
const pauseMs = 30_000;

/**
 * @param {string} pin
 * @param {string} salt
 */
async function hash(pin, salt) {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(salt + pin));
  return btoa(String.fromCharCode(...new Uint8Array(digest)));
}

/**
 * Shows the pad, and resolves to the digits that were pressed or typed.
 * @param {string} title
 * @param {Child} hint
 * @param {Child} [wayOut] A button that takes the pad away. The promise then never resolves.
 * @returns {Promise<string>}
 */
function ask(title, hint, wayOut) {
  return new Promise((entered) => {
    let pin = "";
    const dots = h("output", { class: "dots", dir: "ltr", "aria-label": t("lock.digits") }, "○".repeat(digits));
    /** @param {string} key */
    const press = (key) => {
      if (key === "Backspace") pin = pin.slice(0, -1);
      else if (/^\d$/.test(key)) pin += key;
      fill(dots, "●".repeat(pin.length).padEnd(digits, "○"));
      if (pin.length === digits) entered(pin);
    };
    const keys = [..."1234567890"].map((key) => h("button", { onclick: () => press(key) }, key));
    const erase = h("button", { onclick: () => press("Backspace") }, t("lock.erase"));
    const pad = h("div", { class: "pad", dir: "ltr", tabindex: -1 }, keys, erase);
    pad.addEventListener("keydown", (event) => press(event.key));
    cover(title, h("p", {}, hint), dots, pad, wayOut);
    pad.focus();
  });
}

/**
 * Asks for a new PIN, twice.
 * @param {Child} [wayOut]
 */
export async function choosePin(wayOut) {
  for (let hint = t("lock.four_digits"); ; hint = t("lock.differed")) {
    const pin = await ask(t("lock.choose"), hint, wayOut);
    if (pin === (await ask(t("lock.again"), t("lock.to_be_sure"), wayOut))) {
      const salt = crypto.randomUUID();
      return change({ pin: { salt, hash: await hash(pin, salt) } });
    }
  }
}

/**
 * Resolves once the right PIN has been entered. On a phone that has none, it is chosen.
 * @param {Child} hint
 * @param {Child} [otherWay] A button that lets somebody in by other means. The promise then never resolves.
 */
export async function demandPin(hint, otherWay) {
  const { pin } = settings();
  if (!pin) return choosePin();
  for (let title = t("lock.enter"); ; title = t("lock.wrong")) {
    if (settings().wrongPins >= freeTries) {
      cover(t("lock.too_many"), h("p", {}, t("lock.wait")));
      await new Promise((over) => setTimeout(over, pauseMs));
    }
    const right = (await hash(await ask(title, hint, otherWay), pin.salt)) === pin.hash;
    change({ wrongPins: right ? 0 : settings().wrongPins + 1 });
    if (right) return;
  }
}
