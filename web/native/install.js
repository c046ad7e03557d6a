// The native app's screens are part of its program, so there is nothing to install, mend or update. See web/app/install.js.
import { device } from "./device.js";
import { call } from "./engine.js";
import { askAbout, currentSite, noteSite } from "./sites.js";
/** @import * as Browser from "../app/install.js" */

const askEveryMs = 5_000;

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
/** @type {typeof Browser.version} */
export const version = () => device().version;

/**
 * Learns the site's name, which a phone that joined from the command line has not been told.
 * @type {typeof Browser.keepInstalled}
 */
export const keepInstalled = async () => {
  while (!currentSite()?.name) {
    await askAbout(await call("servers")).then(
      ({ statement, from }) => noteSite(statement, from),
      () => new Promise((rested) => setTimeout(rested, askEveryMs)),
    );
  }
};
