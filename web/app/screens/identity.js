// What a chart says when it may not be one patient's, or anyone's.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { registerForm } from "../forms/identity.js";
import { onePersonForm, rivalText, sortForm, splitForm } from "../forms/split.js";
import { leave, open } from "../navigation.js";
import { button, section } from "../parts.js";
import { count } from "../words.js";
import { matchRow } from "./find.js";
/** @import { Chart, Rival, Unsorted } from "../types.js" */

/**
 * @param {Chart} chart
 * @param {Rival[]} rivals
 */
const rivalsCard = (chart, rivals) =>
  h(
    "div",
    { class: "card conflict" },
    h("strong", { class: "danger" }, "Check who is in front of you before giving anything."),
    h(
      "ul",
      {},
      rivals.map((rival) => h("li", {}, rivalText(rival))),
    ),
    h(
      "div",
      { class: "grid" },
      button("Split the chart", async () => open(await splitForm(chart)), "primary"),
      button("It is one person", () => open(onePersonForm(chart, rivals))),
    ),
  );

/**
 * @param {Chart} chart
 * @param {Unsorted} unsorted
 */
const sortButton = (chart, unsorted) =>
  button(
    `Sort ${count(unsorted.records.length, "record")}`,
    async () => open(await sortForm(chart, unsorted)),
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
 */
export async function unknownWristband({ key }, openAnyway) {
  const [{ ward, online }, { matches }] = await Promise.all([
    call("status"),
    call("find", key.match(/\p{N}+/u)?.[0] ?? key),
  ]);
  return [
    h("p", { class: "problem" }, `This phone has no patient with wristband ${key}.`),
    !online && h("p", { class: "lacks caution" }, "With no server, another ward may have it, and allergies with it."),
    section("Did you mean", matches.slice(0, 5).map(matchRow)),
    button(`Register ${key}`, () => leave(registerForm(ward, key)), "primary wide"),
    button("Record care on it anyway", openAnyway, "wide"),
  ];
}
