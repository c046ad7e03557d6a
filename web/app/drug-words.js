// How an order stands, in words, for the screens and the papers alike.
import { siteNow, when } from "./time.js";
import { dotted } from "./words.js";
/** @import { Order } from "./types.js" */

/** Why it is not known whether an order has had its dose. */
const doubts = {
  lost: "Its doses may have been lost",
  offline: "No server: a colleague may have given it since",
  rebuilding: "Not all records are here yet: it may have been given since",
  unheard: "It may have been given in the outage, on a phone that is not back yet",
  unfiled: "A record under To sort may change what is due",
  timing: "",
};

/**
 * How much of an order's drug counts towards its daily maximum now.
 * @param {Order} order
 */
function givenInADay({ recent_doses = [] }) {
  const dayMs = 24 * 3_600_000;
  const doses = recent_doses.filter((dose) => dose.at > siteNow() - dayMs);
  if (doses.some((dose) => !dose.unit)) return "the last 24 h could not be added up";
  const total = doses.reduce((sum, dose) => sum + dose.amount, 0);
  return doses[0] && `${Number(total.toPrecision(6))}\u00a0${doses[0].unit} in the last 24\u00a0h`;
}

/**
 * @param {Order} order
 * @param {(ms: number) => string} time
 */
function lastGiven({ shape, running_since, running_rate, last_dose, doses_unknown, lapsed }, time) {
  if (running_since) {
    const state = lapsed ? "Last recorded as running" : "Running";
    return `${state} at ${running_rate ?? "a rate that is not recorded"}, started ${time(running_since)}`;
  }
  if (shape === "infusion") return doses_unknown ? "Not recorded here as running" : "Not running";
  if (last_dose) return `Last given ${time(last_dose)}`;
  return doses_unknown ? "No dose is recorded here" : "Not given yet";
}

/**
 * When an order was last given, and when it is next wanted.
 * @param {Order} order
 * @param {(ms: number) => string} [time] Puts a time in words.
 */
export function orderTimes(order, time = when) {
  const { withheld, due_at, expected_at, not_before = 0, starts_at, ends_at, unread_every, unknown_why } = order;
  const now = siteNow();
  const ended = ends_at !== undefined && ends_at <= now;
  const allowed = Math.max(not_before, order.shape === "as_needed" ? starts_at : 0, expected_at ?? 0);
  return dotted(
    order.on_hold && "On hold",
    lastGiven(order, time),
    withheld && `withheld ${time(withheld.at)}${withheld.reason ? ` (${withheld.reason})` : ""}`,
    due_at && (ended ? `the dose of ${time(due_at)} was never recorded` : `due ${time(due_at)}`),
    allowed > now && `not before ${time(allowed)}`,
    givenInADay(order),
    ends_at && `${ended ? "ended" : "until"} ${time(ends_at)}`,
    unread_every && `may repeat: “${unread_every}” was not understood, so it is not known when it is due`,
    unknown_why && doubts[unknown_why],
    expected_at && expected_at <= now && `Ask whether the dose of ${time(expected_at)} was given`,
  );
}

/**
 * What must be read before an order is acted on.
 * @param {Order} order
 */
export const orderCautions = ({ allergy, unchecked }) => ({
  allergy: allergy && `Matches the allergy to ${allergy}`,
  unchecked: unchecked && "Not in the table of drugs, so not checked",
});
