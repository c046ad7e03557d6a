// The sites that this phone has joined. It works in one at a time. Each has a store of its own, which stays as it is
// when the phone leaves, so a record can neither go to the wrong site nor be lost by the move.
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { eraseStore, fetchFromServer, slipInAddress } from "./device.js";
import { change, settings } from "./settings.js";
/** @import { Site } from "./settings.js" */
/** @import { Statement, Status } from "./types.js" */

const patienceMs = 15_000;
/** Carries an invitation over the restart into a new store. */
const slipKey = "lifeboat-slip";
/** Is set beside it if Join has been pressed already. */
const pressKey = "lifeboat-slip-pressed";

/** The store that this page's engine has open. */
const { store } = settings();

/** Whether the settings name another store than this page began with. */
export const hasMoved = () => settings().store !== store;

/** The site that the phone is working in, if its name is known. @returns {Site | undefined} */
export const currentSite = () => settings().sites[store];

/** Whether the phone has joined any site from this address, or has asked to. */
export const hasJoined = () => Object.keys(settings().sites).length > 0;

/** The sites that the phone has left, each with the name of its store. */
export const otherSites = () => Object.entries(settings().sites).filter(([name]) => name !== store);

/** @param {Partial<Site>} facts About the current site. */
function note(facts) {
  const site = { name: "", key: "", practice: false, unsaved: 0, ...currentSite(), ...facts };
  change({ sites: { ...settings().sites, [store]: site } });
}

/**
 * @param {Statement} statement From a server of the current site.
 * @param {string} [address] That server's.
 */
export const noteSite = ({ site, key, practice }, address) =>
  note({ name: site, key, practice, address, mistakenFor: undefined });

/**
 * Takes the name off a store that belongs to another site than it is labelled with, as 0.5.0 could leave one.
 * @param {Status} status
 */
export function checkName({ site }) {
  const { key, name } = currentSite() ?? {};
  if (key && site && key !== site) note({ name: "", key: site, practice: false, mistakenFor: name });
}

/**
 * Asks some addresses about their site, and gives the first answer that the right site has signed.
 * @param {string[]} addresses
 * @param {string} [link] An invitation, if it is that site that is wanted and not the current one.
 */
export function askAbout(addresses, link) {
  return Promise.any(
    addresses.map(async (from) => {
      const response = await fetchFromServer(from, "/about.json", AbortSignal.timeout(patienceMs));
      return { from, statement: await call("checkStatement", { signed: await response.text(), link }) };
    }),
  );
}

/**
 * Finds out which site an invitation is for.
 * @param {string} link
 */
export async function siteOfSlip(link) {
  const address = await call("slipAddress", link);
  const { statement } = await askAbout([...new Set([address, location.origin])], link).catch(() => {
    throw new Error(t("join.no_answer"));
  });
  return statement;
}

/** Gives the invitation that the app was opened with, or nothing. */
export function takeSlip() {
  const opened = location.hash.startsWith("#join=") ? slipInAddress() : undefined;
  const carried = sessionStorage.getItem(slipKey);
  sessionStorage.removeItem(slipKey);
  return opened ?? carried ?? "";
}

/** Whether Join was pressed for that invitation, before the restart. */
export function takePress() {
  const pressed = sessionStorage.getItem(pressKey) !== null;
  sessionStorage.removeItem(pressKey);
  return pressed;
}

/**
 * Restarts the app in another store.
 * @param {string} next
 * @param {Status} status Of the site that is being left.
 */
export function moveTo(next, status) {
  if (status.erased) {
    note({}); // its files may yet be put back
  } else if (status.site !== "") {
    note({ unsaved: status.local + status.sending + status.copies.carried });
  } else {
    change({ sites: Object.fromEntries(otherSites()) });
  }
  change({ store: next });
  history.replaceState(null, "", "/");
  location.reload();
}

/** Deletes the current site's stores, and all that is remembered of the site. The engine must have been stopped. */
export async function eraseSite() {
  await eraseStore(store);
  change({ sites: Object.fromEntries(otherSites()), carer: "", carers: [], alwaysOn: false });
}

/**
 * Restarts the app in a new store, ready to join.
 * @param {string} link An invitation, or nothing.
 * @param {Status} status
 * @param {boolean} [pressed] Join has been pressed for it.
 */
export function joinAnother(link, status, pressed = false) {
  const taken = new Set([store, ...Object.keys(settings().sites)]);
  let number = 2;
  while (taken.has(`lifeboat-site-${number}`)) number++;
  sessionStorage.setItem(slipKey, link);
  if (pressed) sessionStorage.setItem(pressKey, "");
  moveTo(`lifeboat-site-${number}`, status);
}
