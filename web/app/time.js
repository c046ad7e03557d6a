// The site's time and zone, which every screen uses in place of this phone's own.
/** @import { Status } from "./types.js" */

const hourMs = 3_600_000;
const ownZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

/**
 * A format that shows no seconds, and so can remember its text for each minute. Formatting is most of the cost of drawing a board.
 * @param {Intl.DateTimeFormatOptions} options
 */
function byTheMinute(options) {
  const mostRemembered = 5_000;
  const format = new Intl.DateTimeFormat("en-GB", options);
  /** @type {Map<number, string>} */
  const texts = new Map();
  return {
    /** @param {number} ms */
    format(ms) {
      const minute = Math.floor(ms / 60_000);
      const text = texts.get(minute) ?? format.format(ms);
      if (texts.size >= mostRemembered) texts.clear();
      texts.set(minute, text);
      return text;
    },
  };
}

/** @param {string} timeZone */
const formatsFor = (timeZone) => ({
  timeZone,
  time: byTheMinute({ timeZone, hour: "2-digit", minute: "2-digit" }),
  date: byTheMinute({ timeZone, day: "numeric", month: "short", year: "numeric" }),
});

const own = formatsFor(ownZone);
let site = own;
let correction = 0;

/** @param {Status} status */
export function followSite({ zone, clock }) {
  correction = clock.correction;
  if (!zone || zone === site.timeZone) return;
  try {
    site = formatsFor(zone);
  } catch {
    // An old browser lacks the newest names. The banner then says which zone is on the screen.
  }
}

/** The site's time, in Unix milliseconds. */
export const siteNow = () => Date.now() + correction;

/** The zone of the times on the screen. */
export const shownZone = () => site.timeZone;

/**
 * A time such as 02:56, with its date and year unless that is today.
 * @param {number} ms
 */
export function when(ms) {
  if (Number.isNaN(new Date(ms + hourMs).getTime())) return "an impossible time";
  const time = site.time.format(ms) + whichHour(ms);
  const date = site.date.format(ms);
  return date === site.date.format(siteNow()) ? time : `${date} ${time}`;
}

/**
 * A date and a time in full, for paper.
 * @param {number} ms
 */
export const inFull = (ms) => `${site.date.format(ms)} ${site.time.format(ms)}${whichHour(ms)} (${site.timeZone})`;

/**
 * Tells apart the two hours that read the same when the clocks go back.
 * @param {number} ms
 */
function whichHour(ms) {
  const time = site.time.format(ms);
  if (time === site.time.format(ms + hourMs)) return " (before the clocks go back)";
  return time === site.time.format(ms - hourMs) ? " (after the clocks go back)" : "";
}

/**
 * A length of time, roughly.
 * @param {number} ms
 */
function span(ms) {
  const minutes = Math.round(Math.abs(ms) / 60_000);
  if (minutes < 115) return `${minutes} minutes`;
  return minutes < 48 * 60 ? `${Math.round(minutes / 60)} hours` : `${Math.round(minutes / 1440)} days`;
}

/**
 * What staff should know about this phone's clock and zone.
 * @param {Status} status
 */
export function clockLines({ zone, clock }) {
  const wrong = `This phone's clock is ${span(clock.correction)} ${clock.correction > 0 ? "slow" : "fast"}.`;
  const otherZone = site.time.format(siteNow()) !== own.time.format(siteNow());
  return [
    clock.correction !== 0 && `${wrong} The app uses the site's time: ${when(siteNow())}.`,
    clock.dispute !== 0 && `This phone's clock was ${span(clock.dispute)} from the server's. Check the time on both.`,
    clock.set_back && "This phone's date has gone back. Set it: what is due or expired may be shown wrongly.",
    otherZone && `Times are the site's (${site.timeZone}), not this phone's.`,
    zone && zone !== site.timeZone && `This browser does not know the site's zone, ${zone}. Update it.`,
  ];
}
