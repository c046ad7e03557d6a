// A patient's drugs: on their chart, on their row of the board, and on paper.
import { h } from "../../common/dom.js";
import { orderCautions, orderTimes } from "../drug-words.js";
import { doseForm, stopForm } from "../forms/drugs.js";
import { open, refresh } from "../navigation.js";
import { button, section } from "../parts.js";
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
  if (shape !== "infusion") return "Give";
  return running_since ? "Change" : "Start";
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
      button("Stop", () => open(stopForm(chart, order)), "quiet"),
      button(doseLabel(order), () => open(doseForm(chart, order)), plainlyDue ? "primary" : ""),
    );
  };
  return section("Drugs", [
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
  const each = unheard.map(({ name, since }) => (since ? `${name} since ${when(since)}` : name));
  const summary = h("summary", {}, `Doses from ${unheard.length} phones may not show`);
  return [h("details", { class: "lacks caution" }, summary, each.join(", "))];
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
      h("small", { class: "caution" }, "Which order is this dose under?"),
      dose.orders.map((order) => button(order.text, file(order.id), "wide")),
      button("None: it was an extra dose", file("none"), "wide"),
    );
  });

/**
 * For a board's row: the doses that are due now, those that may be, or else the next one; and what is running.
 * @param {Summary} patient
 */
export function dueLines({ due = [], due_unknown = [], running = [] }) {
  const now = siteNow();
  /** @type {(label: string, doses: Due[], style?: string) => Node | false} */
  const line = (label, doses, style) => {
    const each = doses.map(({ drug, at, allergy }) => `${drug} ${when(at)}${allergy ? " (ALLERGY)" : ""}`);
    return each.length > 0 && h("small", { class: style }, `${label}: ${each.join(", ")}`);
  };
  const late = due.filter((dose) => dose.at <= now);
  const missed = late.filter((dose) => dose.until !== undefined && dose.until <= now);
  const wanted = late.filter((dose) => !missed.includes(dose));
  const doubted = due_unknown.filter((dose) => dose.at <= now);
  const next = [...due, ...due_unknown].toSorted((a, b) => a.at - b.at).slice(0, 1);
  return [
    line("Due", wanted, "caution"),
    line("Ask if given", doubted, "caution"),
    line("Never recorded", missed, "caution"),
    late.length + doubted.length === 0 && line("Next", next),
    running.length > 0 && h("small", {}, `Running: ${running.join(", ")}`),
  ];
}
