// The site's time and zone, which every screen uses in place of this phone's own.
import { t } from "../common/messages.js";
/** @import { Status } from "./types.js" */

const hourMs = 3_600_000;
const ownZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

/**
 * A format that shows no seconds, and so can remember its text for each minute. Formatting is most of the cost of drawing a board.
 * @param {string} locale
 * @param {Intl.DateTimeFormatOptions} options
 */
function byTheMinute(locale, options) {
  const mostRemembered = 5_000;
  const format = new Intl.DateTimeFormat(locale, { ...options, calendar: "gregory", numberingSystem: "latn" });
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

/**
 * @param {string} timeZone
 * @param {string} [locale] Of the dates. A time of day is written in one way in every language.
 */
const formatsFor = (timeZone, locale = "en-GB") => ({
  timeZone,
  time: byTheMinute("en-GB", { timeZone, hour: "2-digit", minute: "2-digit" }),
  date: byTheMinute(locale, { timeZone, day: "numeric", month: "short", year: "numeric" }),
});

const own = formatsFor(ownZone);
let site = own;
let correction = 0;

/** @param {Status} status */
export function followSite({ zone, clock }) {
  correction = clock.correction;
  if (!zone || zone === site.timeZone) return;
  try {
    site = formatsFor(zone, t("language.dates"));
  } catch {
    // An old browser lacks the newest names. The banner then says which zone is on the screen.
  }
}

/** Writes dates in the language that has just been chosen. */
export function followLanguage() {
  site = formatsFor(site.timeZone, t("language.dates"));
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
  if (Number.isNaN(new Date(ms + hourMs).getTime())) return t("time.impossible");
  const time = timeOfDay(ms);
  const date = site.date.format(ms);
  return date === site.date.format(siteNow()) ? time : t("time.dated", { date, time });
}

/** @param {number} ms */
export const dateOf = (ms) =>
  Number.isNaN(new Date(ms + hourMs).getTime()) ? t("time.impossible") : site.date.format(ms);

/**
 * A time with its date, even if that is today.
 * @param {number} ms
 */
export const dated = (ms) => t("time.dated", { date: site.date.format(ms), time: timeOfDay(ms) });

/**
 * A date and a time in full, for paper.
 * @param {number} ms
 */
export const inFull = (ms) => t("time.in_zone", { time: dated(ms), zone: site.timeZone });

/**
 * A time of day. It tells apart the two hours that read the same when the clocks go back.
 * @param {number} ms
 */
function timeOfDay(ms) {
  const time = site.time.format(ms);
  if (time === site.time.format(ms + hourMs)) return t("time.before_change", { time });
  return time === site.time.format(ms - hourMs) ? t("time.after_change", { time }) : time;
}

/**
 * A length of time: to the minute for the first 12 hours, in which a tourniquet or a dose is judged, and then in whole
 * hours or days.
 * @param {number} ms
 */
export function span(ms) {
  const minutes = Math.round(Math.abs(ms) / 60_000);
  if (minutes < 120) return t("time.minutes", { n: minutes });
  if (minutes < 12 * 60 && minutes % 60 > 0)
    return t("time.hours_minutes", { hours: Math.floor(minutes / 60), minutes: minutes % 60 });
  if (minutes < 48 * 60) return t("time.hours", { n: Math.floor(minutes / 60) });
  return t("time.days", { n: Math.floor(minutes / 1440) });
}

/**
 * What staff should know about this phone's clock and zone.
 * @param {Status} status
 */
export function clockLines({ zone, clock }) {
  const wrong = clock.correction > 0 ? "time.slow" : "time.fast";
  const otherZone = site.time.format(siteNow()) !== own.time.format(siteNow());
  return [
    clock.correction !== 0 && t(wrong, { span: span(clock.correction), time: when(siteNow()) }),
    clock.dispute !== 0 && t("time.disputed", { span: span(clock.dispute) }),
    clock.dispute === 0 && clock.lead > 0 && t("time.ahead", { span: span(clock.lead) }),
    clock.set_back && t("time.set_back"),
    otherZone && t("time.other_zone", { zone: site.timeZone }),
    zone && zone !== site.timeZone && t("time.unknown_zone", { zone }),
  ];
}
