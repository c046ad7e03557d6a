// Puts values into the words that staff see.
/** @import { Chart, Order, State, Summary, Unit } from "./types.js" */

/** @type {Record<State, string>} */
export const states = { local: "Only on this phone", stamped: "Sending", safe: "Saved", refused: "Not accepted" };

/** @type {Record<Unit["fate"], string>} */
export const fates = {
  unknown: "Not received",
  in_stock: "In stock",
  out: "Out",
  transfused: "Transfused",
  discarded: "Discarded",
};

const timeOfDay = new Intl.DateTimeFormat("en-GB", { hour: "2-digit", minute: "2-digit" });
const dayOfYear = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

/**
 * A time such as 02:56, with its date unless that is today.
 * @param {number} ms
 */
export function when(ms) {
  const date = new Date(ms);
  if (Number.isNaN(date.getTime())) return "an impossible time";
  const today = date.toDateString() === new Date().toDateString();
  return today ? timeOfDay.format(date) : `${dayOfYear.format(date)} ${timeOfDay.format(date)}`;
}

/**
 * @param {number} n
 * @param {string} noun
 */
export const count = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;

/** @param {string} text */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1).replaceAll("_", " ");

/**
 * Joins the parts that are there.
 * @param {...(string | number | false | undefined)} parts
 */
export const dotted = (...parts) => parts.filter(Boolean).join(" · ");

/** @param {Summary} patient */
export const nameOf = (patient) => patient.name || (patient.alias ? `“${patient.alias}”` : "Name not known");

/** @param {Order} order */
export const orderText = ({ drug, dose, route, every_h }) =>
  [drug, dose, route, every_h && `every\u00a0${every_h}\u00a0h`].filter(Boolean).join(" ");

/** @param {Order} order */
export const orderTimes = ({ last_dose, due_at, unread_every }) =>
  dotted(
    last_dose ? `Last given ${when(last_dose)}` : "Not given yet",
    due_at && `due ${when(due_at)}`,
    unread_every && `may repeat: “${unread_every}” was not understood, so no later dose will show as due`,
  );

/**
 * The latest vitals, with when they were taken.
 * @param {Chart} chart
 */
export const vitalsText = ({ vitals, at }) => vitals && `${vitals.text} (${when(at[vitals.id] ?? vitals.time)})`;

/** @param {string} ward */
export const wardName = (ward) => (/^(\d+|\w)$/.test(ward) ? `Ward ${ward}` : ward);

/**
 * An error as a sentence.
 * @param {unknown} error
 */
export function reason(error) {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1).replace(/\.?$/, ".");
}
