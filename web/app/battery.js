// Follows the battery, so that a phone that is running low is spared the copying of photos. Only Chromium tells of it.

/** @typedef {{ charging: boolean, level: number }} Battery */

const lowLevel = 0.2;

/** @type {Battery | undefined} */
let battery;
/** @type {Navigator & { getBattery?: () => Promise<Battery> }} */ (navigator)
  .getBattery?.()
  .then((found) => (battery = found))
  .catch(() => {}); // a site's policy may forbid it

/** Whether it is low and not charging, or undefined if the browser does not say. */
export const batteryLow = () => battery && !battery.charging && battery.level <= lowLevel;
