// A patient's drugs: on their chart, on their row of the board, and on paper.
import { h } from "../../common/dom.js";
import { say, t } from "../../common/messages.js";
import { orderCautions, orderTimes } from "../drug-words.js";
import { doseForm, stopForm } from "../forms/drugs.js";
import { open, refresh } from "../navigation.js";
import { careButton, section } from "../parts.js";
import { record } from "../record.js";
import { siteNow, when } from "../time.js";
/** @import { Chart, Due, Order, Summary } from "../types.js" */

/** @param {Order} order */
const wantedAt = ({ due_at, expected_at, due_state }) =>
  due_at ?? expected_at ?? (due_state === "unknown" ? 0 : Number.MAX_SAFE_INTEGER);

/**
 * An order, and how it stands.
 * @param {Order} order
 * @param {(ms: number) => string} [time] Puts a time in words.
 */
export function orderLines(order, time) {
  const { allergy, unchecked } = orderCautions(order);
  return [
    h("strong", {}, order.text),
    allergy && h("small", { class: "danger" }, allergy),
    h("small", { class: wantedAt(order) <= siteNow() && "caution" }, orderTimes(order, time)),
    unchecked && h("small", {}, unchecked),
  ];
}

/** @param {Order} order */
function doseLabel({ shape, running_since }) {
  if (shape !== "infusion") return t("drugs.give");
  return running_since ? t("drugs.change") : t("drugs.start");
}

/**
 * The chart's list of orders, with the most pressing first.
 * @param {Chart} chart
 */
export function drugSection(chart) {
  /** @param {Order} order */
  const row = (order) => {
    const plainlyDue = order.due_state === "yes" && wantedAt(order) <= siteNow() && !order.allergy;
    return h(
      "div",
      { class: "card order" },
      h("div", {}, orderLines(order)),
      careButton(t("drugs.stop"), () => open(stopForm(chart, order)), "quiet"),
      careButton(doseLabel(order), () => open(doseForm(chart, order)), plainlyDue ? "primary" : ""),
    );
  };
  return section(t("drugs.title"), [
    ...unheardPhones(chart),
    ...dosesToSort(chart),
    ...chart.orders.toSorted((a, b) => wantedAt(a) - wantedAt(b)).map(row),
  ]);
}

/**
 * Lists the phones that may have given a dose unseen, if they are more than the chart's own notice names.
 * @param {Chart} chart
 */
function unheardPhones({ unheard = [] }) {
  const namedInNotice = 3;
  if (unheard.length <= namedInNotice) return [];
  const each = unheard.map(({ name, since }) =>
    since ? t("drugs.phone_since", { phone: name, time: when(since) }) : name,
  );
  const summary = h("summary", {}, t("drugs.unheard", { n: unheard.length }));
  return [h("details", { id: "unheard-phones", class: "lacks caution" }, summary, say(each))];
}

/**
 * A card for each dose that could be under several orders. One press files it.
 * @param {Summary} patient
 * @param {string} [who] Names the patient, where the screen does not.
 */
export const dosesToSort = ({ key, merged_into, unfiled_doses = [] }, who) =>
  unfiled_doses.map((dose) => {
    const form = crypto.randomUUID();
    /** @param {string} order */
    const file = (order) => () => {
      const body = { records: [dose.id], order };
      return record({ type: "patient", key: merged_into ?? key, kind: "filing", body, form }).then(() => refresh());
    };
    return h(
      "article",
      { class: "card unfiled" },
      who && h("strong", {}, who),
      h("p", {}, dose.text),
      h("small", { class: "caution" }, t("drugs.which_order")),
      dose.orders.map((order) => careButton(order.text, file(order.id), "wide")),
      careButton(t("drugs.no_order"), file("none"), "wide"),
    );
  });

/**
 * For a board's row: the doses that are due now, those that may be, or else the next one; and what is running.
 * @param {Summary} patient
 */
export function dueLines({ due = [], due_unknown = [], running = [] }) {
  const now = siteNow();
  /** @type {(key: string, doses: Due[], style?: string) => Node | false} */
  const line = (key, doses, style) => {
    const each = doses.map(({ drug, at, allergy }) =>
      t(allergy ? "drugs.at_despite_allergy" : "drugs.at", { drug, time: when(at) }),
    );
    return each.length > 0 && h("small", { class: style }, t(key, { doses: each }));
  };
  const late = due.filter((dose) => dose.at <= now);
  const missed = late.filter((dose) => dose.until !== undefined && dose.until <= now);
  const wanted = late.filter((dose) => !missed.includes(dose));
  const doubted = due_unknown.filter((dose) => dose.at <= now);
  const phones = [...new Set(doubted.flatMap((dose) => dose.ask ?? []))];
  const next = [...due, ...due_unknown].toSorted((a, b) => a.at - b.at).slice(0, 1);
  return [
    line("drugs.due", wanted, "caution"),
    line("drugs.ask", doubted, "caution"),
    phones.length > 0 && h("small", { class: "caution" }, t("order.ask_phones", { phones })),
    line("drugs.never_recorded", missed, "caution"),
    late.length + doubted.length === 0 && line("drugs.next", next),
    running.length > 0 && h("small", {}, t("drugs.running", { drugs: running })),
  ];
}
