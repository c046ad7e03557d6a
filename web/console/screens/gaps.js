// What is missing, by patient, and which phones to go and find.
import { h } from "../../common/dom.js";
import { card, table } from "../ui.js";
import { count, lastContact, moment, number } from "../words.js";

/** @import { Gaps, Status } from "../types.js" */

const mostPhones = 20;

/** @param {string} label */
const fullList = (label) => h("p", {}, h("a", { class: "button", href: "#missing" }, label));

/** @param {Gaps} gaps */
export const gapCards = (gaps) => [
  gaps.find.length > 0 && find(gaps),
  (gaps.charts > 0 || gaps.uncounted > 0) && missing(gaps),
];

/**
 * @param {number} all
 * @param {number} shown
 * @param {string} noun
 */
const more = (all, shown, noun) =>
  all > shown && h("p", { class: "quiet" }, `And ${count(all - shown, `more ${noun}`)}.`);

/** @param {{completes: number, may_complete: number}} lead */
export function promise(lead) {
  if (lead.completes > 0) return count(lead.completes, "chart");
  return lead.may_complete > 0 ? `perhaps ${count(lead.may_complete, "chart")}` : "not known";
}

/**
 * The phones to find, before it is known what each would complete.
 * @param {Status} status
 */
export function unheardCard({ phones, unheard }) {
  const leads = phones
    .filter(({ name }) => unheard.includes(name))
    .map((p) => ({ ...p, completes: 0, may_complete: 0 }));
  return leads.length > 0 && find({ find: leads });
}

/** @param {Status} status */
export const tooManyCard = ({ missing }) =>
  card("What is missing", h("p", {}, `${count(missing, "record")}.`), fullList("The full list, by ward and bed"));

/** @param {Pick<Gaps, "find">} gaps */
const find = (gaps) =>
  card(
    "Phones to go and find",
    table(
      ["Phone", "Ward", "Last contact", "Would complete"],
      gaps.find.slice(0, mostPhones).map((lead) => [lead.name, lead.ward, lastContact(lead), promise(lead)]),
    ),
    more(gaps.find.length, mostPhones, "phone"),
    fullList("Who had each phone"),
  );

/** @param {Gaps["entities"][number]} chart */
function chartRow(chart) {
  const last = chart.entries.at(-1);
  const latest = last && `${last.kind.replaceAll("_", " ")} by ${last.author}, ${moment(last.time)}`;
  return [
    chart.type === "patient" ? chart.key : `${chart.type.replaceAll("_", " ")} ${chart.key}`,
    number(chart.missing),
    latest,
  ];
}

/** @param {Gaps} gaps */
function missing(gaps) {
  const { uncounted } = gaps;
  return card(
    gaps.state === "rebuilding" ? "Not here yet" : "What is missing",
    gaps.charts > 0 && table(["Patient", "Records", "The latest"], gaps.entities.map(chartRow)),
    more(gaps.charts, gaps.entities.length, "chart"),
    uncounted > 0 &&
      h("p", {}, `Nothing says whose ${gaps.charts > 0 ? "the other" : "the"} ${count(uncounted, "record")} may be.`),
    fullList("The full list, by ward and bed"),
  );
}
