// The rebuild's report: one page to print, which says whether this is the same history, and what it lacks.
import { h } from "../../common/dom.js";
import { count, moment, number, some, today, zoneNote } from "../words.js";
import { checkpointVerdict } from "./checkpoint.js";
import { inCareTable, missingList, phonesTable, unprovedWords } from "./missing.js";
import { verdict } from "./overview.js";

/** @import { Lacking, Screen, Status } from "../types.js" */

// So many fit on the page, with the rest.
const mostPatients = 10;
const mostPhones = 6;

/** @param {Status} status */
function proof({ checkpoint, events }) {
  if (!checkpoint) {
    return h(
      "p",
      {},
      "No phone has brought a checkpoint from before this server started, so there is nothing to compare. A server that dies in its first minutes leaves none.",
    );
  }
  const [tone, text] = checkpointVerdict(checkpoint);
  const vouchers = checkpoint.vouched > 0 ? `: ${some(checkpoint.vouchers, 10)}` : "";
  return [
    h("p", { class: tone }, text),
    h(
      "p",
      {},
      "Checkpoint ",
      h("strong", { class: "address" }, checkpoint.code),
      `, of ${moment(checkpoint.time)}, covers ${count(checkpoint.events, "record")}.`,
    ),
    h(
      "p",
      {},
      checkpoint.revoked
        ? "Phones drop a revoked server's checkpoint, so they no longer show this code."
        : `${count(checkpoint.vouched, "phone")} vouched for it${vouchers}. Each shows its code under More.`,
    ),
    h("h2", {}, "What came after it"),
    h(
      "p",
      {},
      `${count(checkpoint.later, "later record")}, from the phones or written since. The server holds ${count(events, "record")} in all.`,
    ),
  ];
}

/**
 * @param {number} all
 * @param {number} most
 * @param {string} noun
 */
const rest = (all, most, noun) =>
  all > most && h("p", {}, `And ${count(all - most, `more ${noun}`)}, in the full list that goes with this page.`);

/** @param {Lacking} list */
function missing({ standing, charts, uncounted, unproved }) {
  const unfinished = standing.state === "rebuilding" && "The rebuild is not over, so this may change. ";
  if (standing.missing === 0) return h("p", {}, unfinished, "Nothing is known to be missing.");
  const inCare = charts.filter((chart) => chart.in_care);
  const unsure = charts.filter((chart) => chart.care_unknown).map((chart) => chart.key);
  const unknown = unsure.length;
  const exact = uncounted === 0 && unproved === 0;
  const certain = inCare.filter((chart) => !chart.place_unsure).length; // a missing record may discharge the others
  const atLeast = certain > 0 ? `not known; at least ${number(certain)}` : "not known";
  return [
    h(
      "p",
      {},
      unfinished,
      count(standing.missing, "record"),
      charts.length > 0 && `, in ${uncounted > 0 ? "at least " : ""}${count(charts.length, "chart")}`,
      `. Patients in care who lack records: ${exact && unknown === 0 ? number(inCare.length) : atLeast}. `,
      unknown > 0 &&
        `Of ${count(unknown, "patient")}, too little is back to tell whether they are in care: ${some(unsure)}. `,
      uncounted > 0 && `Nothing says whose ${number(uncounted)} of the records are, so any chart may lack those. `,
      unproved > 0 && unprovedWords(unproved),
    ),
    inCare.length > 0 && inCareTable(inCare.slice(0, mostPatients)),
    rest(inCare.length, mostPatients, "patient"),
  ];
}

/**
 * @param {Lacking} list
 * @param {Status} status
 */
function unheard({ standing, phones }, status) {
  if (status.phones.length === 0) return h("p", {}, "Not known: no phone has brought the list of phones yet.");
  const awaited = standing.unheard.length;
  // Writing a phone off or revoking it ends the wait for it. It has still not been heard.
  const givenUp = status.phones
    .filter((p) => !p.heard && !p.online && !p.retired && (p.written_off || p.revoked))
    .map((p) => p.name);
  return [
    awaited > 0 && h("p", {}, `Other records, of any time, may be on ${count(awaited, "phone")} not heard from yet.`),
    givenUp.length > 0 &&
      h(
        "p",
        {},
        `Other records may be on ${count(givenUp.length, "phone")} written off or revoked, and not heard from: ${some(givenUp)}.`,
      ),
    awaited + givenUp.length === 0 && h("p", {}, "No phone is unheard."),
    phones.length > 0 && h("p", {}, "These phones are not connected now, and are worth finding:"),
    phones.length > 0 && phonesTable(phones.slice(0, mostPhones)),
    rest(phones.length, mostPhones, "phone"),
    standing.except.length > 0 && h("p", { class: "warn" }, `Except: ${standing.except.join("; ")}.`),
  ];
}

/** @returns {Screen} */
export function proofScreen() {
  const fetchList = missingList();
  /** @param {Status} status */
  async function live(status) {
    const list = await fetchList(status);
    return h(
      "div",
      {},
      h(
        "section",
        { class: "card proof" },
        h("h1", {}, `The rebuild of ${status.site}`),
        h("p", {}, `${today()}: `, h("strong", {}, verdict(status)[0])),
        h("p", { class: "quiet" }, zoneNote()),
        h("h2", {}, "Is it the same history?"),
        proof(status),
        h("h2", {}, "What is missing"),
        missing(list),
        h("h2", {}, "Who is unheard"),
        unheard(list, status),
        h("p", { class: "signature" }, "Checked by ______________________ on ______________"),
      ),
    );
  }
  const buttons = h(
    "p",
    { class: "screen-only" },
    h("button", { class: "primary", onclick: () => print() }, "Print"),
    " ",
    h("a", { class: "button", href: "#missing" }, "The full list"),
  );
  return { before: buttons, live };
}
