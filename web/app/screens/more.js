// This phone's own state and settings.
import { fill, h } from "../../common/dom.js";
import { beep, screenMaySleep } from "../alarm.js";
import { call } from "../engine.js";
import { updateReady, version } from "../install.js";
import { changePin, lock } from "../lock.js";
import { open, refresh } from "../navigation.js";
import { button } from "../parts.js";
import { scanner } from "../scanner.js";
import { change, settings } from "../settings.js";
import { currentSite } from "../sites.js";
import { mayBeEvicted } from "../standing.js";
import { when } from "../time.js";
import { count, reason, wardName } from "../words.js";
import { handoverScreen } from "./handover.js";
import { sitesScreen } from "./sites.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Status } from "../types.js" */

/** @param {Status} status */
function warnings({ phones }) {
  return [
    phones < 3 && `This site has ${count(phones, "phone")}. A record is saved only once three phones have it.`,
    mayBeEvicted() &&
      "The browser may clear this app's records if it runs short of room. Add the app to the home screen.",
    !("durability" in IDBTransaction.prototype) &&
      "This browser may lose the last records if the battery dies. Update it.",
    settings().alwaysOn &&
      screenMaySleep() &&
      "The browser will not keep the screen on. Turn off the device's screen timeout.",
  ].map((text) => text && h("p", { class: "lacks caution" }, text));
}

/** @param {Pick<Status, "online" | "local" | "sending" | "copies">} status */
function unsavedRows({ online, local, sending, copies: { copied } }) {
  if (online || copied === 0)
    return {
      "Only on this phone": count(local, "record"),
      [online ? "Sending" : "Maybe only on this phone"]: count(sending, "record"),
    };
  return {
    [sending > 0 ? "Maybe only on this phone" : "Only on this phone"]: count(local + sending - copied, "record"),
    "On three phones": count(copied, "record"),
  };
}

/** @param {Status} status */
async function facts({ name, ward, online, local, sending, copies, bytes }) {
  const [newest, earlier] = (await call("checkpoints")).map(({ code, time }) => `${code}, ${when(time)}`);
  const rows = {
    Site: currentSite()?.name || "Not known yet",
    Name: name,
    Ward: wardName(ward) || "All wards",
    Server: online ? "Connected" : "Not connected",
    ...unsavedRows({ online, local, sending, copies }),
    ...(copies.carried > 0 && { "Carried for other phones": count(copies.carried, "record") }),
    "Kept for the site": `${(bytes / 1e6).toFixed(1)} MB`,
    Checkpoint: newest ?? "None yet",
    ...(earlier && { "Before that": earlier }),
    Version: version(),
  };
  return h(
    "dl",
    { class: "card" },
    Object.entries(rows).flatMap(([term, value]) => [h("dt", {}, term), h("dd", {}, value)]),
  );
}

function alwaysOnSwitch() {
  const { alwaysOn } = settings();
  const onchange = () => {
    change({ alwaysOn: !alwaysOn });
    if (!alwaysOn) beep(); // so that the volume can be set
    return refresh();
  };
  const hint = h(
    "small",
    {},
    "For a plugged-in device. Keeps the screen on, and sounds an alarm if the server goes silent.",
  );
  const box = h("input", { type: "checkbox", checked: alwaysOn, onchange });
  return h("label", { class: "tick" }, box, h("span", {}, "Always on", hint));
}

const lookForMs = 15_000;
const notFound =
  "No server of this site has answered there. Check the address and its port, and that this phone is on the server's Wi-Fi. The app keeps trying.";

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
  const input = h("input", { required: true, inputmode: "url", autocapitalize: "none" });
  const outcome = h("p", { role: "status" });
  let attempts = 0;
  function look() {
    const attempt = ++attempts;
    const say = (/** @type {string} */ text) => void (attempt === attempts && fill(outcome, text));
    const fail = (/** @type {unknown} */ error) => say(reason(error));
    return call("lookAt", input.value).then(() => {
      say("Looking there…");
      serverAnswers().then((found) => say(found ? "Connected to the server." : notFound), fail);
    }, fail);
  }
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return look();
  };
  const label = h("label", {}, "The address on the server's screen", input);
  const form = h("form", { onsubmit }, label, h("button", { class: "primary wide" }, "Look there"), outcome);
  const camera = scanner(input, look);
  return { title: "New address", draw: () => [camera, form] };
}

/**
 * @param {string} name
 * @param {string} base64
 */
function saveFile(name, base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length).map((_, i) => text.charCodeAt(i));
  h("a", { href: URL.createObjectURL(new Blob([bytes])), download: name }).click();
}

/**
 * @param {Status} status
 * @returns {Screen}
 */
function sendAsFileScreen({ name }) {
  const outcome = h("p", { role: "status" });
  const save = async () => {
    fill(outcome, "Saving…");
    try {
      saveFile(`lifeboat-${name}.handover`, await call("handoverFile"));
      fill(outcome, "Now send it to the operator. Keep the app as it is: the records stay on this phone too.");
    } catch (error) {
      fill(outcome, reason(error));
    }
  };
  const draw = () => [
    h("p", {}, "For when the site needs this phone's records, and the phone cannot get there."),
    h("p", {}, "Only this site's servers can read the file, so you may send it by any means."),
    button("Save the file", save, "primary wide"),
    outcome,
  ];
  return { title: "Send as a file", draw };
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
    h("p", {}, "Only for when the server and every copy of the kit are lost, and only with the operator beside you."),
    h(
      "p",
      { class: "problem" },
      "The file has every record on this phone. Whoever gathers the files of a few phones can read them. Delete it afterwards.",
    ),
    button("Save rescue file", save, "wide"),
  ];
  return { title: "Rescue", draw };
}

/**
 * @param {() => Status} status
 * @returns {Screen}
 */
export function moreScreen(status) {
  const draw = async () => [
    updateReady() && button("Restart with the update", () => location.reload(), "primary wide"),
    !status().online && button("The server has a new address", () => open(addressScreen()), "wide"),
    button("Handover sheet", () => open(handoverScreen(status())), "wide"),
    h("div", { class: "grid" }, button("Lock", lock), button("Change PIN", changePin)),
    alwaysOnSwitch(),
    h("h2", {}, "This phone"),
    await facts(status()),
    ...warnings(status()),
    button("Send records as a file", () => open(sendAsFileScreen(status())), "wide"),
    button("Sites", () => open(sitesScreen(status)), "wide"),
    button("If the kit is lost", () => open(rescueScreen(status())), "quiet wide"),
  ];
  return { title: "More", live: true, draw };
}
