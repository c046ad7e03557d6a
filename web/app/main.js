// Starts the app, then keeps it up to date with the engine.
import { h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { watchServer } from "./alarm.js";
import { batteryLow } from "./battery.js";
import { showCarer } from "./carer.js";
import { cover, covered } from "./cover.js";
import { hasStore, mayKeepRecords, secureSettings } from "./device.js";
import { call, engineFailure, loadEngine, stopEngine } from "./engine.js";
import { CutShort, install, installed, keepInstalled, openedRelease, updateNeeded } from "./install.js";
import { join } from "./join.js";
import { loadKinds } from "./kinds.js";
import { followWording, loadLanguage } from "./language.js";
import { lock, watchLock } from "./lock.js";
import { current, refresh } from "./navigation.js";
import { button } from "./parts.js";
import { recording } from "./record.js";
import { attended, rest } from "./rest.js";
import { followRole } from "./role.js";
import { showSite } from "./site-bar.js";
import { checkName, eraseSite, hasJoined, hasMoved, joinAnother, takeSlip } from "./sites.js";
import { askToPersist, showStanding } from "./standing.js";
import { claimTab } from "./tab.js";
import { followSite } from "./time.js";
import { showUnfinished } from "./unfinished.js";
import { reason } from "./words.js";
/** @import { Status } from "./types.js" */

// The screens are most of the files, and load while the engine opens its store.
const screens = import("./tabs.js");

/** @type {Status} */
let status;

/**
 * Stops, and offers to start again. The records stay as they are.
 * @param {string} title
 * @param {string} why
 */
function halt(title, why) {
  stopEngine();
  cover(
    title,
    h("p", {}, why),
    button(t("start.again"), () => location.reload(), "primary"),
  );
}

/** @param {unknown} error */
const fail = (error) => halt(t("start.stopped"), t("start.stopped_why", { reason: reason(error) }));

async function retire() {
  stopEngine();
  cover(t("start.erasing"), h("p", {}, t("start.keep_open")));
  await eraseSite();
  halt(t("start.retired"), t("start.retired_why"));
}

/** Leaves a store whose key has gone as it is, and goes on in a new one once there is a slip. */
function startAfresh() {
  stopEngine();
  const slip = takeSlip();
  if (slip !== "") return joinAnother(slip, status);
  addEventListener("hashchange", () => location.reload()); // a slip was scanned while this page was open
  cover(
    t("start.erased"),
    h("p", {}, t("start.erased_advice")),
    button(t("sites.new_slip"), () => joinAnother("", status), "primary"),
  );
}

/** @param {() => void} takeOver */
function waitForTab(takeOver) {
  cover(t("start.other_tab"), h("p", {}, t("start.one_tab")), button(t("start.use_here"), takeOver, "primary"));
}

/** Lets the engine do a little of its work. Under a form it does only what cannot delay the write. */
async function work() {
  const screen = covered() ? undefined : current();
  status = await call("work", {
    visible: !document.hidden,
    attended: attended(),
    focus: screen?.focus,
    battery_low: batteryLow(),
  });
  followSite(status);
  followRole(status);
  if (status.news) screen?.hear?.(status.news);
}

/** A form is never taken from under someone. */
const formOpen = () => current()?.focus !== undefined;

async function keepUp() {
  const { showBadge, showTabs } = await screens;
  let { ward, role } = status;
  for (let drawn = status.version; ;) {
    await work();
    if (status.erased) return halt(t("start.erased"), t("start.erased_advice"));
    if (status.retired) return retire();
    for (const watch of [showSite, showStanding, showBadge, showCarer, watchLock, watchServer]) watch(status);
    if (updateNeeded() && !formOpen() && !recording()) return location.reload();
    if (!formOpen() && (status.ward !== ward || status.role !== role || (await followWording(status)))) {
      ({ ward, role } = status);
      await showTabs(() => status);
    }
    const { version, busy } = status;
    if (version !== drawn && !covered() && (await refresh())) drawn = version;
    if (!busy) await rest(status, formOpen());
  }
}

/** Acts on what the camera app has scanned on a phone that has joined a site: a slip, or a server's code. */
async function followLink() {
  const [link, server] = [takeSlip(), new URLSearchParams(location.hash.slice(1)).get("server")];
  history.replaceState(null, "", "/");
  if (server) await call("lookAt", server).catch(() => {}); // the banner goes on saying that there is no server
  if (link === "") return;
  const { offerSlip } = await import("./screens/sites.js");
  await offerSlip(link, () => status);
}

async function main() {
  showSite();
  await claimTab(waitForTab, () => halt(t("start.moved_tab"), t("start.one_tab")), openedRelease());
  await secureSettings();
  if (hasMoved()) return location.reload();
  loadEngine();
  void engineFailure.then((why) => fail(why || t("start.no_engine")));
  cover(t("start.opening"));
  status = await call("status");
  if (status.erased) return startAfresh();
  checkName(status);
  showSite();
  if (!status.enrolled) {
    await join(takeSlip());
    history.replaceState(null, "", "/");
    status = await call("status");
  }
  followSite(status);
  followRole(status);
  await Promise.all([followWording(status), loadKinds()]);
  const unlocked = lock();
  await (await screens).showTabs(() => status);
  showUnfinished();
  performance.mark("ready");
  addEventListener("hashchange", followLink);
  await Promise.all([keepUp(), unlocked, askToPersist(), followLink(), keepInstalled(() => status)]);
}

/**
 * Fetches the app, however many phones are ahead of this one, and starts it. A phone that has a store starts even if that
 * fails, since it may have records to hand over. It then says that it lacks its copy of the app, and goes on trying.
 */
async function firstOpening() {
  cover(t("start.getting"), h("p", {}, t("start.getting_once")));
  try {
    await install();
  } catch (error) {
    if (await hasStore()) await main().catch(fail);
    else if (error instanceof CutShort) setTimeout(firstOpening, 2_000);
    else halt(t("start.not_installed"), t("start.trust_advice"));
    return;
  }
  await main().catch(fail);
}

function start() {
  if (!mayKeepRecords()) return halt(t("start.forbidden"), t("start.forbidden_advice"));
  // A phone that has joined goes on, under the warning, since it may have records to hand over.
  if (document.documentElement.matches(".too-old") && !hasJoined()) return;
  return installed() ? main().catch(fail) : firstOpening();
}

void loadLanguage().then(start);
