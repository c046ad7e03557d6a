// What the board and the chart say of a patient's stays, and the presses that file what is under To sort.

import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { open, refresh } from "../navigation.js";
import { button, careButton, triageTag } from "../parts.js";
import { record } from "../record.js";
import { dotted, nameOf, reason, when } from "../words.js";
/** @import { ScreenOf } from "../navigation.js" */
/** @import { Summary, ToSort } from "../types.js" */

/**
 * The question that some records leave open, and a button for each answer.
 * @param {Summary} patient
 * @param {ToSort} item
 */
function question(patient, { records, text, earlier, later }) {
  const form = crypto.randomUUID(); // so that a double press files them once
  /** @param {string} stay */
  const file = (stay) =>
    record({ type: "patient", key: patient.merged_into ?? patient.key, kind: "filing", body: { records, stay }, form })
      .then(() => refresh())
      .catch((error) => window.alert(reason(error)));
  const back = later === "new";
  return [
    h("p", { class: "caution" }, back ? t("stays.come_back") : t("stays.which_stay")),
    h("p", {}, text),
    h(
      "div",
      { class: "grid" },
      careButton(back ? t("stays.new") : t("stays.this"), () => file(later)),
      careButton(t("stays.paperwork"), () => file(earlier)),
    ),
  ];
}

/**
 * A patient's cards for the board's To sort.
 * @param {Summary} patient
 * @param {ScreenOf} chartScreen
 */
export const toSortCards = (patient, chartScreen) =>
  (patient.to_sort ?? []).map((item) => {
    const who = h("span", {}, h("strong", {}, nameOf(patient)), h("small", {}, patient.key));
    const heading = button([triageTag(patient), who], () => open(chartScreen(patient.key)), "row");
    return h("article", { class: "card late" }, heading, question(patient, item));
  });

/**
 * What a chart says of its stays: what is to sort, and when an earlier stay ended.
 * @param {Summary} chart
 */
export function stayLines(chart) {
  const [earlier, latest] = chart.stays.slice(-2);
  const cards = (chart.to_sort ?? []).map((item) =>
    h("div", { class: "card late" }, question(chart, item), h("small", {}, t("stays.never_left"))),
  );
  if (!earlier?.left || !latest) return cards;
  const before = t("stays.last_ended", { time: when(earlier.left), outcome: term("outcome", earlier.outcome) });
  return [
    ...cards,
    h("p", {}, dotted(t("stays.number", { n: chart.stays.length, time: when(latest.arrived) }), before)),
  ];
}
