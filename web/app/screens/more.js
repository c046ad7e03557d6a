// This phone's own state and settings.
import { fill, h } from "../../common/dom.js";
import { say, t } from "../../common/messages.js";
import { beep, screenMaySleep } from "../alarm.js";
import { call } from "../engine.js";
import { updateReady, version } from "../install.js";
import { changePin, lock } from "../lock.js";
import { open, refresh } from "../navigation.js";
import { button } from "../parts.js";
import { scanner } from "../scanner.js";
import { change, settings } from "../settings.js";
import { saveFile } from "../shell.js";
import { currentSite } from "../sites.js";
import { mayBeEvicted } from "../standing.js";
import { reason, wardName } from "../words.js";
import { mayRead, mayWrite } from "../role.js";
import { admitScreen } from "./admit.js";
import { handoverScreen } from "./handover.js";
import { kitScreen } from "./kit.js";
import { languagePicker } from "./language.js";
import { sitesScreen } from "./sites.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Status } from "../types.js" */

/** @param {Status} status */
function warnings({ phones }) {
  return [
    phones < 3 && t("more.few_phones", { n: phones }),
    mayBeEvicted() && t("more.evictable"),
    !("durability" in IDBTransaction.prototype) && t("more.not_durable"),
    settings().alwaysOn && screenMaySleep() && t("more.no_wake_lock"),
  ].map((text) => text && h("p", { class: "lacks caution" }, text));
}

/** @param {number} n */
const records = (n) => t("list.records", { n });

/** @param {Pick<Status, "online" | "local" | "sending" | "copies">} status */
function unsavedRows({ online, local, sending, copies: { copied } }) {
  if (online || copied === 0)
    return { "state.local": records(local), [online ? "state.stamped" : "state.maybe_local"]: records(sending) };
  return {
    [sending > 0 ? "state.maybe_local" : "state.local"]: records(local + sending - copied),
    "state.copied": records(copied),
  };
}

/** @param {Status} status */
async function facts({ name, ward, online, local, sending, copies, bytes }) {
  const [newest, earlier] = (await call("checkpoints")).map(({ code, time }) => say([code, { time }]));
  const rows = {
    "more.site": currentSite()?.name || t("more.site_unknown"),
    "more.name": name,
    "register.ward": wardName(ward) || t("board.all_wards"),
    "more.server": online ? t("more.connected") : t("more.not_connected"),
    ...unsavedRows({ online, local, sending, copies }),
    ...(copies.carried > 0 && { "more.carried": records(copies.carried) }),
    "more.kept": t("more.megabytes", { size: (bytes / 1e6).toFixed(1) }),
    "more.checkpoint": newest ?? t("more.no_checkpoint"),
    ...(earlier && { "more.earlier_checkpoint": earlier }),
    "more.version": version(),
  };
  return h(
    "dl",
    { class: "card" },
    Object.entries(rows).flatMap(([key, value]) => [h("dt", {}, t(key)), h("dd", {}, value)]),
  );
}

function alwaysOnSwitch() {
  const { alwaysOn } = settings();
  const onchange = () => {
    change({ alwaysOn: !alwaysOn });
    if (!alwaysOn) beep(); // so that the volume can be set
    return refresh();
  };
  const hint = h("small", {}, t("more.always_on_hint"));
  const box = h("input", { type: "checkbox", checked: alwaysOn, onchange });
  return h("label", { class: "tick" }, box, h("span", {}, t("more.always_on"), hint));
}

const lookForMs = 15_000;

/** Resolves to whether the phone has a server, as soon as it does or has looked for long enough. */
async function serverAnswers() {
  for (const end = Date.now() + lookForMs; Date.now() < end;) {
    await new Promise((resolve) => setTimeout(resolve, 500));
    if ((await call("status")).online) return true;
  }
  return false;
}

/** @returns {Screen} */
function addressScreen() {
  const input = h("input", { required: true, inputmode: "url", dir: "ltr", autocapitalize: "none" });
  const outcome = h("p", { role: "status" });
  let attempts = 0;
  function look() {
    const attempt = ++attempts;
    const tell = (/** @type {string} */ text) => void (attempt === attempts && fill(outcome, text));
    const fail = (/** @type {unknown} */ error) => tell(reason(error));
    return call("lookAt", input.value).then(() => {
      tell(t("more.looking"));
      serverAnswers().then((found) => tell(found ? t("more.found") : t("more.not_found")), fail);
    }, fail);
  }
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return look();
  };
  const label = h("label", {}, t("more.address"), input);
  const form = h("form", { onsubmit }, label, h("button", { class: "primary wide" }, t("more.look")), outcome);
  const camera = scanner(input, look);
  return { title: t("more.address_title"), draw: () => [camera, form] };
}

/**
 * @param {Status} status
 * @returns {Screen}
 */
function sendAsFileScreen({ name }) {
  const outcome = h("p", { role: "status" });
  const save = async () => {
    fill(outcome, t("more.saving"));
    try {
      saveFile(`lifeboat-${name}.handover`, await call("handoverFile"));
      fill(outcome, t("more.file_saved"));
    } catch (error) {
      fill(outcome, reason(error));
    }
  };
  const draw = () => [
    h("p", {}, t("more.file_purpose")),
    h("p", {}, t("more.file_private")),
    button(t("more.file_save"), save, "primary wide"),
    outcome,
  ];
  return { title: t("more.file_title"), draw };
}

/**
 * @param {Status} status
 * @returns {Screen}
 */
function rescueScreen({ name }) {
  const save = async () => {
    await lock();
    saveFile(`lifeboat-${name}.rescue`, await call("rescue"));
  };
  const draw = () => [
    h("p", {}, t("more.rescue_purpose")),
    h("p", { class: "problem" }, t("more.rescue_warning")),
    button(t("more.rescue_save"), save, "wide"),
  ];
  return { title: t("more.rescue_title"), draw };
}

/**
 * @param {() => Status} status
 * @param {() => unknown} redraw Draws the tabs and this screen again, in another language.
 * @returns {Screen}
 */
export function moreScreen(status, redraw) {
  const draw = async () => [
    updateReady() && button(t("more.update"), () => location.reload(), "primary wide"),
    !status().online && button(t("more.new_address"), () => open(addressScreen()), "wide"),
    mayRead() && button(t("more.handover"), () => open(handoverScreen(status())), "wide"),
    mayWrite() && button(t("referral.admit"), () => open(admitScreen()), "wide"),
    h("div", { class: "grid" }, button(t("more.lock"), lock), button(t("more.change_pin"), changePin)),
    languagePicker(redraw),
    alwaysOnSwitch(),
    h("h2", {}, t("more.this_phone")),
    await facts(status()),
    ...warnings(status()),
    button(t("more.file"), () => open(sendAsFileScreen(status())), "wide"),
    button(t("sites.title"), () => open(sitesScreen(status)), "wide"),
    button(t("kit.title"), () => open(kitScreen()), "quiet wide"),
    button(t("more.rescue"), () => open(rescueScreen(status())), "quiet wide"),
  ];
  return { title: t("tabs.more"), live: true, draw };
}
