// Chooses between the first run, the sign-in and the console, and keeps the open screen up to date.
import { fill, h } from "../common/dom.js";
import { call, isSignedOut, Refusal } from "./api.js";
import { clockWarning } from "./clock.js";
import { fileProblem } from "./files.js";
import { headings } from "./headings.js";
import { charts } from "./screens/charts.js";
import { closeMission } from "./screens/closing.js";
import { enrol } from "./screens/enrol.js";
import { evacuation } from "./screens/evacuation.js";
import { handOver } from "./screens/handover.js";
import { kitChange } from "./screens/kit.js";
import { mirrorOverview, showSiteAlarm, siteAlarm } from "./screens/mirror.js";
import { missingScreen } from "./screens/missing.js";
import { moveCard, network } from "./screens/network.js";
import { overview } from "./screens/overview.js";
import { patients } from "./screens/patients.js";
import { people } from "./screens/people.js";
import { phones } from "./screens/phones.js";
import { dailyReport } from "./screens/report.js";
import { proofScreen } from "./screens/proof.js";
import { reviewScreen } from "./screens/review.js";
import { servers } from "./screens/servers.js";
import { setup } from "./screens/setup.js";
import { signIn, unlock, unlockAdvice } from "./screens/signin.js";
import { siteLost } from "./screens/sitelost.js";
import { forgetSlips } from "./slips.js";
import { card, refresh } from "./ui.js";
import { showTimesIn, some } from "./words.js";

/** @import { Addresses, Screen, Status } from "./types.js" */

/** @type {Record<string, [title: string, make: (addresses: Addresses) => Screen]>} */
const screens = {
  "#overview": ["Overview", overview],
  "#phones": ["Phones", phones],
  "#people": ["People", people],
  "#servers": ["Servers", servers],
  "#network": ["Network", network],
  "#kit": ["", kitChange],
  "#enrol": ["Enrol", enrol],
  "#patients": ["Patients", patients],
  "#report": ["Daily report", dailyReport],
  "#files": ["Exports and kit", handOver],
  "#close": ["End of mission", closeMission],
  // The overview leads to these when they are of use, so they have no tab.
  "#missing": ["", missingScreen],
  "#proof": ["", proofScreen],
  "#review": ["", reviewScreen],
  "#lost": ["", siteLost],
  "#evacuate": ["", evacuation],
  "#charts": ["", charts],
};

/** A mirror's tabs. It can change nothing, so the other screens are of no use there. */
const mirrorTabs = {
  "#overview": "Overview",
  "#charts": "Charts",
  "#report": "Daily report",
  "#evacuate": "Evacuation",
};

const every = 1000;

/** @param {Status["role"]} role */
function spareDoes({ revoked }) {
  if (revoked) return "It has been revoked. It copies nothing more, and cannot take over: phones refuse it.";
  return "It keeps a full copy, and takes over by itself if the main server goes silent.";
}

/** @param {Status} status */
const spare = (status) =>
  h(
    "div",
    {},
    card(
      headings.spare,
      h("p", {}, spareDoes(status.role)),
      h("a", { href: `${status.role.following ?? ""}/console/` }, "Open the main server's console"),
      !status.role.revoked && h("p", {}, h("a", { href: "#lost" }, "The site was lost")),
    ),
  );

/** @param {NonNullable<Status["role"]["standby"]>} standby */
const standby = ({ state, url, server, advice }) =>
  h(
    "div",
    {},
    h(
      "section",
      {
        class: "standing",
        "data-state": { ready: "whole", alone: "caught-up", pending: "caught-up" }[state] ?? "gaps",
      },
      h("h1", { role: "status" }, headings.standby),
      h("p", {}, advice),
      h("p", { class: "quiet" }, `It is at ${url}, and has no records.`),
      server ? h("a", { href: `${server}/console/` }, "Open the main server's console") : null,
    ),
  );

/** @param {Status} status */
const locked = ({ role }) =>
  h(
    "div",
    {},
    h(
      "section",
      { class: "standing", "data-state": "rebuilding" },
      h("h1", { role: "status" }, headings.locked),
      h("p", {}, role.revoked ? (role.warnings?.join(" ") ?? "") : unlockAdvice),
      h("button", { onclick: () => location.reload() }, "Give the kit"),
    ),
  );

/**
 * What a server that does not lead shows, in place of every screen.
 * @param {Status} status
 * @param {Screen} screen
 */
function understudy(status, screen) {
  if (screen.anyRole) return undefined;
  if (status.role.standby) return h("div", {}, standby(status.role.standby), moveCard(status));
  if (status.role.locked) return locked(status);
  if (status.role.mirror && !status.role.revoked) return screen.onMirror ? undefined : mirrorOverview(status);
  return status.state === "spare" ? spare(status) : undefined;
}

/** What has been asked for and is not yet safe, on every screen, since it is on another that it was asked. */
const pending = h("p", { id: "pending", role: "status" });

/** @param {Status} status */
function showPending(status) {
  const noPhoneIsLetIn = status.role.site_lost === "choosing"; // so every act that the site ever made would be listed
  const text =
    status.pending?.length && !noPhoneIsLetIn
      ? `${headings.pending}: ${some(status.pending)}. It is in force, but is not yet known to be on three phones, so it could be undone if this server died now. Have more phones open the app.`
      : "";
  if (text !== pending.textContent) fill(pending, text !== "" && text);
}

/**
 * Draws a screen again and again, for as long as it is the open one.
 * @param {Screen} screen
 * @param {HTMLElement} live
 * @param {HTMLElement} silence
 */
async function follow(screen, live, silence) {
  while (live.isConnected) {
    try {
      const status = /** @type {Status} */ (await call("GET", "status"));
      showTimesIn(status.zone);
      refresh(live, understudy(status, screen) ?? (await screen.live(status)));
      showPending(status);
      showSiteAlarm(status);
      showTabs(status.role.mirror);
      fill(silence);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 401)) {
        fill(silence, error instanceof Error && error.message, " What is shown below is out of date.");
      } else if (await isSignedOut()) return location.reload();
    }
    await new Promise((resolve) => setTimeout(resolve, every));
  }
}

/** The screen that is open. */
let shown = "";

const tabs = h("nav");

let tabsOfMirror = false;

/** @param {boolean} [ofMirror] */
function showTabs(ofMirror = false) {
  tabsOfMirror = ofMirror;
  const titles = ofMirror
    ? Object.entries(mirrorTabs)
    : Object.entries(screens).map(([href, [title]]) => [href, title]);
  const links = titles.map(
    ([href, title]) => title !== "" && h("a", { href, "aria-current": href === shown && "page" }, title),
  );
  refresh(tabs, h("nav", {}, links));
}

/**
 * @param {string} site
 * @param {Addresses} addresses
 */
function show(site, addresses) {
  const open = location.hash in screens ? location.hash : "#overview";
  if (open === shown) return; // or what has been typed on it would be lost
  shown = open;
  const screen = (screens[open]?.[1] ?? overview)(addresses);
  showTabs(tabsOfMirror);
  const signOut = h("button", { onclick: () => call("DELETE", "session").then(() => location.reload()) }, "Sign out");
  fill(fileProblem);
  const [live, silence] = [h("div"), h("p", { id: "silence", role: "alert" })];
  fill(
    document.body,
    h("header", {}, h("strong", {}, site), tabs, signOut),
    siteAlarm,
    clockWarning,
    pending,
    fileProblem,
    silence,
    h("main", {}, screen.before, live, screen.after),
  );
  void follow(screen, live, silence);
}

/** @param {HTMLElement} page */
async function begin(page) {
  try {
    const session = /** @type {{setup?: boolean, site: string}} */ (await call("GET", "session"));
    if (session.setup) return setup(page);
    const addresses = /** @type {Addresses} */ (await call("GET", "addresses"));
    addEventListener("hashchange", () => show(session.site, addresses));
    show(session.site, addresses);
  } catch (error) {
    if (error instanceof Refusal && [401, 403].includes(error.status)) {
      forgetSlips();
      return error.detail.locked ? unlock(page) : signIn(page);
    }
    if (error instanceof Refusal && error.detail.locked) return unlock(page);
    fill(page, h("p", { class: "problem" }, error instanceof Error && error.message, " Trying again…"));
    setTimeout(() => begin(page), every);
  }
}

const page = h("main", { class: "narrow" });
fill(document.body, clockWarning, page);
await begin(page);
