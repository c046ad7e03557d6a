// How an order stands, in words, for the screens and the papers alike.
import { t, term } from "../common/messages.js";
import { siteNow, when } from "./time.js";
import { dotted } from "./words.js";
/** @import { Order } from "./types.js" */

/**
 * How much of an order's drug counts towards its daily maximum now.
 * @param {Order} order
 */
function givenInADay({ recent_doses = [] }) {
  const dayMs = 24 * 3_600_000;
  const doses = recent_doses.filter((dose) => dose.at > siteNow() - dayMs);
  if (doses.some((dose) => !dose.unit)) return t("order.day_unknown");
  const total = doses.reduce((sum, dose) => sum + dose.amount, 0);
  return doses[0] && t("order.day_total", { amount: `${Number(total.toPrecision(6))}\u00a0${doses[0].unit}` });
}

/**
 * @param {Order} order
 * @param {(ms: number) => string} time
 */
function lastGiven({ shape, running_since, running_rate, last_dose, doses_unknown, lapsed }, time) {
  if (running_since) {
    const values = { rate: running_rate ?? t("order.no_rate"), time: time(running_since) };
    return t(lapsed ? "order.was_running" : "order.running", values);
  }
  if (shape === "infusion") return doses_unknown ? t("order.not_running_here") : t("order.not_running");
  const none = doses_unknown ? t("order.no_dose_here") : t("order.not_given");
  if (!last_dose) return none;
  const values = { time: time(last_dose) };
  // A one-off order is listed only until it is given, so that dose was not its own.
  return shape === "once" ? dotted(none, t("order.drug_last_given", values)) : t("order.last_given", values);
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
    order.on_hold && t("order.on_hold"),
    lastGiven(order, time),
    withheld &&
      t(withheld.reason ? "order.withheld_because" : "order.withheld", {
        time: time(withheld.at),
        reason: withheld.reason,
      }),
    due_at && (ended ? t("order.never_recorded", { time: time(due_at) }) : t("order.due", { time: time(due_at) })),
    allowed > now && t("order.not_before", { time: time(allowed) }),
    givenInADay(order),
    ends_at && t(ended ? "order.ended" : "order.until", { time: time(ends_at) }),
    unread_every && t("order.unread_every", { text: unread_every }),
    unknown_why && unknown_why !== "timing" && t(`order.doubt.${unknown_why}`),
    order.ask && t("order.ask_phones", { phones: order.ask }),
    expected_at && expected_at <= now && t("order.ask", { time: time(expected_at) }),
  );
}

/**
 * What must be read before an order is acted on.
 * @param {Order} order
 */
export const orderCautions = ({ allergy, unchecked }) => ({
  allergy: allergy && t("order.allergy", { substance: term("class", allergy) }),
  unchecked: unchecked && t("order.unchecked"),
});
