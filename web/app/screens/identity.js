// What a chart says when it may not be one patient's, or anyone's.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { registerForm } from "../forms/identity.js";
import { onePersonForm, rivalText, sortForm, splitForm } from "../forms/split.js";
import { leave, open, openWhenMade } from "../navigation.js";
import { button, careButton, section } from "../parts.js";
import { matchRow } from "./match.js";
/** @import { ScreenOf } from "../navigation.js" */
/** @import { Chart, Rival, Unsorted } from "../types.js" */

/**
 * @param {Chart} chart
 * @param {Rival[]} rivals
 */
const rivalsCard = (chart, rivals) =>
  h(
    "div",
    { class: "card conflict" },
    h("strong", { class: "danger" }, t("split.check_who")),
    h(
      "ul",
      {},
      rivals.map((rival) => h("li", {}, rivalText(rival))),
    ),
    h(
      "div",
      { class: "grid" },
      careButton(t("split.open"), () => openWhenMade(() => splitForm(chart)), "primary"),
      careButton(t("split.one_person"), () => open(onePersonForm(chart, rivals))),
    ),
  );

/**
 * @param {Chart} chart
 * @param {Unsorted} unsorted
 */
const sortButton = (chart, unsorted) =>
  careButton(
    t("split.sort", { n: unsorted.records.length }),
    () => openWhenMade(() => sortForm(chart, unsorted)),
    "primary wide",
  );

/**
 * The ways to settle whose records a chart has.
 * @param {Chart} chart
 */
export const identityDoubts = (chart) => [
  chart.rivals && rivalsCard(chart, chart.rivals),
  ...(chart.unsorted ?? []).map((unsorted) => sortButton(chart, unsorted)),
];

/**
 * Stands in for the chart of a wristband that has no records, which is usually a slip for another.
 * @param {Chart} chart
 * @param {() => unknown} openAnyway
 * @param {ScreenOf} chartScreen
 */
export async function unknownWristband({ key }, openAnyway, chartScreen) {
  const [{ ward, online }, { matches }] = await Promise.all([
    call("status"),
    call("find", key.match(/\p{N}+/u)?.[0] ?? key),
  ]);
  return [
    h("p", { class: "problem" }, t("find.no_patient", { wristband: key })),
    !online && h("p", { class: "lacks caution" }, t("find.elsewhere")),
    section(
      t("find.did_you_mean"),
      matches.slice(0, 5).map((match) => matchRow(match, chartScreen)),
    ),
    careButton(
      t("find.register_this", { wristband: key }),
      () => leave(registerForm(ward, chartScreen, key)),
      "primary wide",
    ),
    button(t("find.record_anyway"), openAnyway, "wide"),
  ];
}
