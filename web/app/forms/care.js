// Forms for what was found and done.
import { h } from "../../common/dom.js";
import { meanings } from "../parts.js";
import { capital } from "../words.js";
import { choice, moment, number, pair, prose, required, text } from "./fields.js";
import { chartForm } from "./form.js";
import { reportTicks } from "./ticks.js";
/** @import { Body, Chart, Line } from "../types.js" */

/** @type {Record<string, string[]>} */
const schemes = {
  START: ["red", "yellow", "green", "black"],
  SALT: ["red", "yellow", "green", "grey", "black"],
  IITT: ["red", "yellow", "green"],
};

/** @param {Chart} chart */
export function triageForm(chart) {
  /** @param {Body} body */
  const prepare = (body) => {
    const known = schemes[String(body.scheme)]?.includes(String(body.category));
    if (!known) throw new Error(`${body.scheme} has no ${body.category} category`);
    return { body };
  };
  /** @param {string} category */
  const say = (category) => `${capital(category)}: ${meanings.get(category)?.toLowerCase()}`;
  const chosen = Object.keys(schemes).find((scheme) => scheme === chart.triage.scheme) ?? "START";
  const fields = [
    choice("category", "Category", [...meanings.keys()], { required: true, say }),
    choice("scheme", "Scheme", Object.keys(schemes), { chosen }),
  ];
  return chartForm(chart, { title: "Triage", kind: "triage", fields, prepare });
}

/** @param {Chart} chart */
export function vitalsForm(chart) {
  /** @param {Body} body */
  const prepare = (body) => {
    if (Object.keys(body).every((name) => name === "at" || name === "by"))
      throw new Error("Nothing has been filled in");
    return { body };
  };
  const fields = [
    pair(number("pulse", "Pulse"), number("resp", "Breaths a minute")),
    pair(number("systolic", "BP systolic"), number("diastolic", "BP diastolic")),
    pair(number("spo2", "SpO₂ %"), number("temp", "Temperature °C")),
    pair(number("gcs", "GCS (3 to 15)"), number("pain", "Pain (0 to 10)")),
    number("weight", "Weight, kg"),
  ];
  return chartForm(chart, { title: "Vitals", kind: "vitals", fields, prepare });
}

/** @param {Chart} chart */
export function allergyForm(chart) {
  const fields = [
    text("substance", "Allergic to", required),
    text("reaction", "Reaction"),
    choice("severity", "Severity", ["mild", "moderate", "severe"]),
  ];
  return chartForm(chart, { title: "Allergy", kind: "allergy", fields });
}

/** @param {Chart} chart */
export const noteForm = (chart) =>
  chartForm(chart, { title: "Note", kind: "note", fields: [prose("text", "Note", { required: true, rows: 8 })] });

/** @param {Chart} chart */
export function surgeryForm(chart) {
  const fields = [
    text("procedure", "Procedure", required),
    text("indication", "Indication"),
    choice("side", "Side", ["left", "right", "both", "neither"]),
    pair(text("team", "Team"), text("anaesthesia", "Anaesthesia")),
    moment("start", "Start"),
    moment("end", "End"),
    prose("findings", "Findings"),
    pair(number("blood_loss_ml", "Blood loss, ml"), number("packs_left", "Packs left in")),
    text("planned_return", "Planned return to theatre"),
    reportTicks("surgery"),
  ];
  return chartForm(chart, { title: "Surgery note", kind: "surgery", fields });
}

/**
 * @param {Chart} chart
 * @param {Line} surgery
 */
export function addendumForm(chart, surgery) {
  return chartForm(chart, {
    title: "Addendum",
    kind: "surgery",
    fields: [
      h("p", { class: "card" }, surgery.text),
      prose("findings", "To add", { required: true }),
      reportTicks("surgery"),
    ],
    prepare: (body) => ({ body: { ...body, addendum_to: surgery.id } }),
  });
}
