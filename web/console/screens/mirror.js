// Headquarters: whether the site is alive, and where the site calls it.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { card, field, form, refresh, table } from "../ui.js";
import { count, duration, moment } from "../words.js";

/** @import { Status } from "../types.js" */

const alarmTitle = "The site is silent";

/** @param {NonNullable<Status["role"]["site"]>} site */
const lastContact = ({ last_contact: last, silent_s: silent }) =>
  last ? `Last contact: ${moment(last)}, ${duration(silent)} ago.` : "It has not heard the site yet.";

/**
 * A mirror's overview.
 * @param {Status} status
 */
export function mirrorOverview({ role, events }) {
  const site = role.site ?? { silent_s: 0, alarm: false };
  const linked = Boolean(role.copy?.connected);
  let [state, title] = linked ? ["whole", "In touch with the site"] : ["stale", "No link to the site"];
  if (site.alarm) [state, title] = ["gaps", alarmTitle];
  return h(
    "div",
    {},
    h(
      "section",
      { class: "standing mirror", "data-state": state },
      h("h1", { role: "status" }, title),
      h("p", {}, lastContact(site)),
      !site.last_contact && h("p", {}, "On the site's console, give this machine's address under Servers."),
      role.disk_error && h("p", { class: "problem" }, `It can copy nothing more: ${role.disk_error}`),
      h(
        "p",
        { class: "quiet" },
        `This is a mirror. It has ${count(events, "record")}, and never takes over by itself.`,
      ),
      h(
        "p",
        { class: "buttons" },
        h("a", { class: "button", href: "#charts" }, "Read the charts"),
        h("a", { class: "button", href: "#evacuate" }, "Evacuation"),
        h("a", { class: "button", href: "#lost" }, "The site was lost"),
      ),
    ),
  );
}

/** It is on every screen, and in the tab's title. */
export const siteAlarm = h("p", { id: "site-alarm", role: "alert" });

const usualTitle = document.title;
const soundEveryMs = 60_000;
let soundedAt = -Infinity;

/** A browser plays this only on a page that somebody has clicked on. */
function sound() {
  const audio = new AudioContext();
  const tone = new OscillatorNode(audio, { frequency: 880 });
  tone.connect(audio.destination);
  tone.start();
  setTimeout(() => void audio.close(), 1000);
}

/** @param {Status} status */
export function showSiteAlarm({ role: { site } }) {
  const text = site?.alarm ? `${alarmTitle}: nothing for ${duration(site.silent_s)}. Reach it another way.` : "";
  if (text !== siteAlarm.textContent) fill(siteAlarm, text !== "" && text);
  document.title = text ? `ALARM: ${alarmTitle}` : usualTitle;
  if (text && performance.now() - soundedAt > soundEveryMs) {
    soundedAt = performance.now();
    sound();
  }
}

/** The site's side: the addresses that it calls, and whether it gets through. */
export function callsCard() {
  const addresses = h("input", { placeholder: "hq.example.org:7443" });
  const calls = h("div");
  const save = () => call("POST", "mirror-addresses", { addresses: addresses.value.split(/[\s,]+/).filter(Boolean) });
  const element = card(
    "Mirror at headquarters",
    h("p", { class: "quiet" }, "The site calls its mirror, so its own link need not take calls."),
    calls,
    form("Call this address", save, field("The mirror's address (empty to stop calling)", addresses)),
  );
  /** @param {Status} status */
  function show({ role }) {
    const rows = (role.mirror_calls ?? []).map(({ url, connected, last_contact: last, problem }) => [
      url,
      connected ? h("span", { class: "good" }, "Connected") : h("span", { class: "warn" }, problem ?? "Calling"),
      last ? moment(last) : "None yet",
    ]);
    refresh(calls, h("div", {}, rows.length > 0 && table(["Address", "State", "Last contact"], rows)));
  }
  return { element, show };
}
