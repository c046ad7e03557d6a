// What heads a chart, its row of the handover sheet and its paper: the lists of problems and devices, and the latest labs and fluids.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { closingForm } from "../forms/plain.js";
import { descriptorOf, labelled } from "../kinds.js";
import { open } from "../navigation.js";
import { careButton, section } from "../parts.js";
import { dotted, when } from "../words.js";
/** @import { Chart, Item } from "../types.js" */

/** A chart and the handover sheet have so many of the latest results. Trends and the paper have them all. */
const mostLabs = 3;

/**
 * When an item began, and when it ended if it has.
 * @param {Item} item
 * @param {(ms: number) => string} time Puts a time in words.
 */
function times({ kind, since, until }, time) {
  const { list } = descriptorOf(kind);
  return dotted(labelled(list?.since, { time: time(since) }), until && labelled(list?.until, { time: time(until) }));
}

/**
 * A headed section for each list that has some of the items.
 * @param {Item[]} items
 * @param {(item: Item) => Node} draw
 */
const lists = (items, draw) =>
  [...new Set(items.map(({ kind }) => kind))].map((kind) =>
    section(labelled(descriptorOf(kind).list?.heading), items.filter((item) => item.kind === kind).map(draw)),
  );

/** @param {Chart} chart */
const openItems = (chart) => chart.items.filter(({ until }) => !until);

/** @param {Chart} chart */
export const itemSections = (chart) =>
  lists(openItems(chart), (item) =>
    h(
      "div",
      { class: "item" },
      h("div", {}, h("strong", {}, item.text), h("small", {}, times(item, when))),
      careButton(labelled(descriptorOf(item.kind).list?.close), () => open(closingForm(chart, item))),
    ),
  );

/** @param {Chart} chart */
export const itemLines = (chart) => openItems(chart).map((item) => h("p", {}, dotted(item.text, times(item, when))));

/**
 * Paper also has those that were ended in this stay. Only the open ones are in bold.
 * @param {Chart} chart
 * @param {(ms: number) => string} time
 */
export const itemsOnPaper = (chart, time) =>
  lists(chart.items, (item) =>
    h("p", {}, h(item.until ? "span" : "strong", {}, item.text), h("small", {}, times(item, time))),
  );

/** @param {Chart} chart */
export function fluidsText({ fluids }) {
  if (!fluids) return undefined;
  const [taken, lost] = [Math.round(fluids.in), Math.round(fluids.out)];
  const balance = `${taken > lost ? "+" : ""}${taken - lost}`;
  return dotted(t("chart.fluids", { taken, lost, balance }), fluids.in_doubt && t("chart.fluids_in_doubt"));
}

/**
 * The latest results, the newest first, and the last day's fluids.
 * @param {Chart} chart
 */
export function measuredLines(chart) {
  const more = chart.labs.length - mostLabs;
  const labs = chart.labs.slice(-mostLabs).toReversed();
  const lines = [
    ...labs.map(({ text, at }) => dotted(text, when(at))),
    more > 0 && t("chart.more_labs", { n: more }),
    fluidsText(chart),
  ];
  return lines.map((text) => Boolean(text) && h("p", {}, text));
}
