// This phone's own state and settings.
import { fill, h } from "../../common/dom.js";
import { say, t } from "../../common/messages.js";
import { beep, screenMaySleep } from "../alarm.js";
import { call } from "../engine.js";
import { updateReady, version } from "../install.js";
import { changePin, lock } from "../lock.js";
import { open, refresh } from "../navigation.js";
import { button } from "../parts.js";
import { change, settings } from "../settings.js";
import { saveFile } from "../shell.js";
import { currentSite } from "../sites.js";
import { mayBeEvicted } from "../standing.js";
import { reason, wardName } from "../words.js";
import { mayRead, mayWrite } from "../role.js";
import { addressScreen, codeScreen } from "./address.js";
import { admitScreen } from "./admit.js";
import { handoverScreen } from "./handover.js";
import { kitScreen } from "./kit.js";
import { languagePicker } from "./language.js";
import { sitesScreen } from "./sites.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Status } from "../types.js" */

/** @param {Status} status */
function warnings({ phones, online, copies }) {
  // Firefox dials hubs only by the default route, which may be mobile data, unless the site may always use the camera.
  const mayLackHubs = !online && copies.alone && navigator.userAgent.includes("Firefox/");
  return [
    mayLackHubs && t("more.firefox_camera"),
    phones < 3 && t("more.few_phones", { n: phones }),
    mayBeEvicted() && t("more.evictable"),
    !("durability" in IDBTransaction.prototype) && t("more.not_durable"),
    settings().alwaysOn && screenMaySleep() && t("more.no_wake_lock"),
  ].map((text) => text && h("p", { class: "lacks caution" }, text));
}

/** @param {number} n */
const records = (n) => t("list.records", { n });

/** @param {Pick<Status, "online" | "local" | "sending" | "copies">} status */
function unsavedRows({ online, local, sending, copies: { copied, shared } }) {
  if (online || copied + shared === 0)
    return { "state.local": records(local), [online ? "state.stamped" : "state.maybe_local"]: records(sending) };
  return {
    [sending > 0 ? "state.maybe_local" : "state.local"]: records(local + sending - copied - shared),
    ...(shared > 0 && { "state.shared": records(shared) }),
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
    status().online && button(t("moved.show"), () => open(codeScreen()), "wide"),
    button(t("more.file"), () => open(sendAsFileScreen(status())), "wide"),
    button(t("sites.title"), () => open(sitesScreen(status)), "wide"),
    button(t("kit.title"), () => open(kitScreen()), "quiet wide"),
    button(t("more.rescue"), () => open(rescueScreen(status())), "quiet wide"),
  ];
  return { title: t("tabs.more"), live: true, draw };
}
