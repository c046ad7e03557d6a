// Who is giving care. Phones are shared, so switching is quick, and leaves an open form as it is.
// At a site that lists its carers they sign in, and the lock signs them out. Elsewhere they only type a name.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { uncovered } from "./cover.js";
import { call } from "./engine.js";
import { closeRestricted, showDialog } from "./parts.js";
import { hasCarers, mayRead } from "./role.js";
import { change, settings } from "./settings.js";
import { signIn } from "./sign-in.js";
import { steady } from "./steady.js";
import { dotted } from "./words.js";
/** @import { Status } from "./types.js" */

const remembered = 8;

/** The button in the header that names the carer. */
export const carerButton = h("button", { class: "carer", onclick: chooseCarer });
fill(carerButton, settings().carer);

/**
 * Keeps the button true. It says when records are being made with no PIN, as they are once a carer has been removed.
 * What was shown for one carer alone, and logged in their name, is closed for the next.
 * @param {Status} status
 */
export function showCarer({ user, has_carers }) {
  const text = user.name && has_carers && !user.signed_in ? dotted(user.name, t("roles.no_pin")) : user.name;
  if (carerButton.dataset.text !== text) {
    fill(carerButton, (carerButton.dataset.text = text));
    closeRestricted();
    for (const place of document.querySelectorAll("[data-for-carer]"))
      if (place.getAttribute("data-for-carer") !== user.name) place.dispatchEvent(new Event("close"));
  }
  carerButton.hidden = !mayRead();
}

/** Tells users apart. Somebody who only types a carer's name is not that carer signed in. */
let userKey = "";

/** @type {(userKey: string) => void} */
let onUser = () => {};

/**
 * Tells a form who is using the phone, now and at each change. It replaces the last form that asked.
 * @param {(userKey: string) => void} listener
 */
export function followUser(listener) {
  onUser = listener;
  onUser(userKey);
}

/** @param {string} carer */
const remember = (carer) => change({ carer, carers: [...new Set([carer, ...settings().carers])].slice(0, remembered) });

/** Remembers whom the engine now has as the phone's user. */
export async function noteCarer() {
  const status = await call("status");
  remember(status.user.name);
  onUser((userKey = JSON.stringify(status.user)));
  showCarer(status);
  steady();
}

/** Follows the start of the app, and each lock. Only a site that lists no carers keeps the last name. */
export async function resetCarer() {
  if (hasCarers()) change({ carer: "" });
  onUser((userKey = JSON.stringify({ name: settings().carer, signed_in: false })));
  await call("useWithoutPin", settings().carer);
}

/** Asks for a name alone. */
function typeName() {
  const { carers } = settings();
  const name = h("input", { required: true, maxlength: 60, pattern: ".*\\S.*" });
  /** @param {string} carer */
  const choose = (carer) => {
    remember(carer);
    userKey = JSON.stringify({ name: carer, signed_in: false });
    fill(carerButton, carer);
    void call("useWithoutPin", carer);
    dialog.close();
    steady();
  };
  const dialog = h(
    "dialog",
    {},
    h("h2", {}, t("carer.who")),
    h(
      "div",
      { class: "grid" },
      carers.map((carer) => h("button", { onclick: () => choose(carer) }, carer)),
    ),
    h(
      "form",
      { method: "dialog", onsubmit: () => choose(name.value.trim()) },
      h("label", {}, carers.length ? t("carer.other") : t("carer.name"), name),
      h("button", { class: "primary" }, t("carer.continue")),
    ),
  );
  return showDialog(dialog);
}

/** Asks who is giving care. */
export async function chooseCarer() {
  if (!hasCarers()) return typeName();
  await signIn(true, noteCarer);
}

/** The question that is being asked, so that it is never on the screen twice. @type {Promise<void> | undefined} */
let asking;

/** The carer's name. If there is none, it is asked for until it is given. */
export async function carer() {
  while (!settings().carer && mayRead()) {
    await uncovered();
    if (!settings().carer) await (asking ??= chooseCarer().finally(() => (asking = undefined)));
  }
  return settings().carer;
}
