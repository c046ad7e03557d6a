// The summary that leaves with a patient who is discharged or referred. It is made on the phone, with or without a server.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { printAfresh } from "../navigation.js";
import { button, section } from "../parts.js";
import { inFull, siteNow } from "../time.js";
import { alertText, capital, count, distinct, dotted, nameOf, standingAlerts, wardName } from "../words.js";
import { orderLines } from "./drugs.js";
/** @import { Child } from "../../common/dom.js" */
/** @import { Screen } from "../navigation.js" */
/** @import { Course, Dated, Order, Paper } from "../types.js" */

/**
 * Paper is read days later and far away, so no time on it is relative to today. Its heading names the zone.
 * @param {number} ms
 */
const dated = (ms) => inFull(ms).replace(/ \([^()]*\)$/, "");

/** @param {...Child} children */
const line = (...children) => h("p", {}, ...children);

/** @param {Dated} record */
const entry = ({ at, text, by }) => line(text, h("small", {}, dotted(dated(at), by)));

/** @param {Course} course */
const courseEntry = ({ doses, first, last }) =>
  line(
    last.text,
    h("small", {}, dotted(`Last ${dated(last.at)}`, doses > 1 && `${doses} doses here, from ${dated(first)}`)),
  );

/** @param {Order} order */
const orderEntry = (order) => line(orderLines(order, dated));

/** @param {Paper} paper */
function titleOf({ discharged, to_sort }) {
  if (discharged === "died" || (discharged && to_sort)) return "Summary of care";
  return discharged && discharged !== "transferred" ? "Discharge summary" : "Referral summary";
}

/**
 * What the reader must know of the paper itself.
 * @param {Paper} paper
 */
function standing(paper) {
  const unsaved =
    paper.unsaved > 0 && `${count(paper.unsaved, "record")} on this paper may be only on the phone that made it.`;
  const conflicts = standingAlerts(paper.alerts).filter((alert) => alert.kind !== "late");
  return [
    h("p", { class: paper.complete && !unsaved ? "lacks" : "lacks caution" }, paper.lacks, unsaved && ` ${unsaved}`),
    ...conflicts.map((alert) => h("p", { class: "problem" }, alertText(alert))),
  ];
}

/** @param {Paper} paper */
function identity(paper) {
  const { keys, key, sex, age, born, blood_group, group_withheld, allergies, triage } = paper;
  const group = group_withheld ? "blood group in doubt" : blood_group && `blood group ${blood_group}`;
  const listed = allergies.map(({ substance, reaction, severity }) => {
    const effect = [reaction, severity].filter(Boolean).join(", ");
    return effect ? `${substance} (${effect})` : substance;
  });
  return h(
    "div",
    { class: "heading" },
    h("strong", { class: "name" }, nameOf(paper)),
    line(
      dotted(`Wristband ${keys.join(", ") || key}`, sex && capital(sex), age && `age ${age}`, born && `born ${born}`),
    ),
    line(dotted(triage.category && `Triage ${triage.category}${triage.disputed ? " (disputed)" : ""}`, group)),
    listed.length > 0
      ? h("p", { class: "allergies" }, `Allergic to ${distinct(listed).join(", ")}`)
      : line(paper.no_known_allergies ? "No known drug allergies." : "No allergy is recorded. Ask the patient."),
  );
}

/** @param {Paper} paper */
function stay({ arrived, complaint, discharge, discharged, place }) {
  const present = discharged ? `Discharged: ${discharged}` : dotted("Not yet discharged", wardName(place.ward));
  return [
    line(complaint, arrived && h("small", {}, `Arrived ${dated(arrived)}`)),
    discharge ? entry(discharge) : line(present),
  ];
}

/**
 * The latest of each sign, by when it was taken.
 * @param {Paper} paper
 */
function signs({ signs }) {
  const times = [...new Set(signs.map((sign) => sign.at))].sort((a, b) => b - a);
  return times.map((at) => {
    const taken = signs.filter((sign) => sign.at === at);
    const readings = taken.map(({ name, value, unlikely }) => `${name} ${value}${unlikely ? " (check)" : ""}`);
    return entry({ at, text: readings.join(", "), by: "" });
  });
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function paperScreen(key) {
  const draw = async () => {
    const paper = await call("paper", key);
    const { name } = await call("status");
    // paper.css prints this at the foot of every page.
    document.documentElement.style.setProperty("--patient", `"${CSS.escape(dotted(nameOf(paper), paper.key))}"`);
    const notes = paper.earlier_notes > 0 ? "Latest notes (earlier ones are left out)" : "Notes";
    return [
      button("Print", printAfresh, "primary wide"),
      h(
        "article",
        { class: "paper" },
        h("h2", {}, titleOf(paper)),
        h("small", {}, `Made ${inFull(siteNow())}, on ${name}. All times are in that zone.`),
        identity(paper),
        standing(paper),
        section("Stay", stay(paper)),
        section("Operations", paper.operations.map(entry)),
        section("Blood given", paper.blood.map(entry)),
        section(
          paper.discharged
            ? `Drug orders that were open when the stay ended${paper.to_sort ? ", or were written since" : ""}`
            : "Open drug orders",
          paper.orders.map(orderEntry),
        ),
        section("Drugs given: the last dose of each", paper.courses.map(courseEntry)),
        section("Latest vital signs", signs(paper)),
        section(notes, paper.notes.map(entry)),
        h("p", { class: "signature" }, `Clinician's name and signature, for ${nameOf(paper)}, ${paper.key}`),
      ),
    ];
  };
  return { title: "Summary", live: true, draw };
}
