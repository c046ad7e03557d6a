// Numbers and times as people say them.

/** @param {number} n */
export const number = (n) => n.toLocaleString("en");

/**
 * @param {number} n
 * @param {string} noun
 */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 90) return count(Math.max(Math.round(seconds), 1), "second");
  if (seconds < 90 * 60) return count(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return count(Math.round(seconds / 3600), "hour");
  return count(Math.round(seconds / 86400), "day");
}

/** The time zone of the device that shows the console. */
export const deviceZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

let timeZone = deviceZone;

/** @param {string | undefined} siteZone Times are shown in the site's zone, once it has one. */
export const showTimesIn = (siteZone) => void (timeZone = siteZone || deviceZone);

/** For a page that may be printed, and read elsewhere. */
export const zoneNote = () => `Times are in ${timeZone}.`;

/** @param {string} time As the API gives it. */
export const moment = (time) =>
  new Date(time).toLocaleString("en-GB", {
    day: "numeric",
    month: "short",
    hour: "2-digit",
    minute: "2-digit",
    timeZone,
  });

/** The present, with its year. */
export const today = () => new Date().toLocaleString("en-GB", { dateStyle: "long", timeStyle: "short", timeZone });

/** @param {string} date Such as 2027-03-01. */
export const day = (date) => new Date(date).toLocaleDateString("en-GB", { dateStyle: "long", timeZone: "UTC" });

/** @param {{last_contact?: string, last_contact_before?: string}} phone */
export function lastContact(phone) {
  const time = phone.last_contact ?? phone.last_contact_before;
  return time ? moment(time) : "None yet";
}

/**
 * Names the first few, and counts the rest.
 * @param {readonly string[]} names
 */
export function some(names, most = 8) {
  const rest = names.length - most;
  return names.slice(0, most).join(", ") + (rest > 0 ? ` and ${number(rest)} more` : "");
}
