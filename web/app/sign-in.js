// The dialog in which a carer gives their own PIN. The phone checks it, so no server is needed.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { button, showDialog } from "./parts.js";
import { change, settings } from "./settings.js";

const freeTries = 5;
const pauseMs = 30_000;

/** An Arabic or Persian keyboard types digits of its own. @param {string} pin */
const plainDigits = (pin) => pin.trim().replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16));

/**
 * Checks a PIN, slowly once several in a row have been wrong for that name.
 * @param {string} name
 * @param {string} pin
 * @param {HTMLElement} notice Where the wait is explained. Nothing is checked if it has left the screen by then.
 */
async function tryPin(name, pin, notice) {
  const key = name.toLowerCase().replace(/\s/g, "");
  const wrong = Number(settings().wrongOwnPins[key]) || 0;
  if (wrong >= freeTries) {
    fill(notice, t("roles.slowed"));
    await new Promise((over) => setTimeout(over, pauseMs));
    if (!notice.isConnected) return "wrong";
  }
  const verdict = await call("signIn", { name, pin: plainDigits(pin) });
  change({ wrongOwnPins: { ...settings().wrongOwnPins, [key]: verdict === "right" ? undefined : wrong + 1 } });
  return verdict;
}

/**
 * Asks for a name and a PIN, and resolves to whether the phone has a new user.
 * @param {boolean} pinOptional Somebody who has no PIN may go on, since the phone is unlocked already.
 * @param {() => Promise<void>} noteUser Tells the app of its new user. The dialog stays until then, or what they did first would count as the last user's.
 */
export async function signIn(pinOptional, noteUser) {
  const listed = await call("carers");
  const name = h("input", { required: true, maxlength: 60, pattern: ".*\\S.*", list: "carers" });
  const pin = h("input", { required: true, type: "password", inputmode: "numeric", dir: "ltr" });
  const notice = h("p", { role: "alert" });
  const submit = h("button", { class: "primary" }, t("roles.sign_in"));

  async function finish() {
    await noteUser();
    dialog.close("done");
  }
  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    submit.disabled = true;
    const verdict = await tryPin(await call("findCarer", name.value), pin.value, notice);
    if (verdict === "right") await finish();
    else fill(notice, t(verdict === "unchecked" ? "roles.unchecked" : "roles.wrong"));
    submit.disabled = false;
    pin.value = "";
  }
  async function goWithoutPin() {
    if (!name.reportValidity()) return;
    await call("useWithoutPin", name.value.trim());
    await finish();
  }
  /** @param {string} recent */
  function pick(recent) {
    name.value = recent;
    pin.focus();
  }
  /** @type {HTMLDialogElement} */
  const dialog = h(
    "dialog",
    {},
    h("h2", {}, t("carer.who")),
    h(
      "div",
      { class: "grid" },
      settings().carers.map((recent) => button(recent, () => pick(recent))),
    ),
    h(
      "form",
      { onsubmit },
      h("label", {}, t("carer.name"), name),
      h("datalist", { id: "carers" }, pinOptional && listed.map((value) => h("option", { value }))),
      h("label", {}, t("roles.pin"), pin),
      notice,
      submit,
    ),
    pinOptional
      ? [h("p", {}, h("small", {}, t("roles.without_pin_why"))), button(t("roles.without_pin"), goWithoutPin, "wide")]
      : button(t("roles.cancel"), () => dialog.close(), "wide"),
  );
  await showDialog(dialog);
  return dialog.returnValue === "done";
}
