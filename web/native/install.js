// The native app's screens are part of its program, so there is nothing to install, mend or update. See web/app/install.js.
import { device } from "./device.js";
import { call } from "./engine.js";
import { askAbout, currentSite, noteSite } from "./sites.js";
/** @import * as Browser from "../app/install.js" */

const askEveryMs = 30_000;

export class CutShort extends Error {}
/** @type {typeof Browser.installed} */
export const installed = () => true;
/** @type {typeof Browser.install} */
export const install = () => Promise.resolve();
/** @type {typeof Browser.incomplete} */
export const incomplete = () => false;
/** @type {typeof Browser.updateReady} */
export const updateReady = () => false;
/** @type {typeof Browser.updateNeeded} */
export const updateNeeded = () => false;
/** @type {typeof Browser.openedRelease} */
export const openedRelease = () => Promise.resolve(undefined);
/** @type {typeof Browser.version} */
export const version = () => device().version;

/** @type {string | undefined} */
let newerServer;
/** @type {typeof Browser.reinstallFrom} */
export const reinstallFrom = () => newerServer;

/** Learns the site's name, and whether its server has moved on to a protocol that this program does not speak. */
async function askServer() {
  const { statement, from } = await askAbout(await call("servers"));
  if (!currentSite()?.name) noteSite(statement, from);
  newerServer = statement.release.protocol > device().protocol ? from : undefined;
}

/** @type {typeof Browser.keepInstalled} */
export const keepInstalled = async (status) => {
  for (;;) {
    if (status().online) newerServer = undefined;
    if (!status().online || !currentSite()?.name) await askServer().catch(() => {}); // there may be no server
    await new Promise((rested) => setTimeout(rested, askEveryMs));
  }
};
