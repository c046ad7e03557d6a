// Forms for what was found and done.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { choice, moment, number, pair, prose, required, text } from "./fields.js";
import { chartForm } from "./form.js";
import { theatreWait } from "./task.js";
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
    if (!known)
      throw new Error(
        t("care.no_category", { scheme: body.scheme, category: term("category", String(body.category)) }),
      );
    return { body };
  };
  /** @param {string} category */
  const say = (category) => t(`care.category.${category}`);
  const chosen = Object.keys(schemes).find((scheme) => scheme === chart.triage.scheme) ?? "START";
  const fields = [
    choice("category", t("care.category"), ["red", "yellow", "green", "grey", "black"], { required: true, say }),
    choice("scheme", t("care.scheme"), Object.keys(schemes), { chosen }),
  ];
  return chartForm(chart, { title: t("chart.triage"), kind: "triage", fields, prepare });
}

/** @param {Chart} chart */
export function vitalsForm(chart) {
  /** @param {Body} body */
  const prepare = async (body) => {
    if (Object.keys(body).every((name) => ["at", "by", "repeat_min"].includes(name))) throw new Error(t("form.empty"));
    const urgent = (await call("bearsOnFlag", { key: chart.key, body })) || undefined;
    return { body: { ...body, urgent, repeat_min: Number(body.repeat_min) || undefined } };
  };
  const fields = [
    pair(number("pulse", t("care.pulse")), number("resp", t("care.resp"))),
    pair(number("systolic", t("care.systolic")), number("diastolic", t("care.diastolic"))),
    pair(number("spo2", t("care.spo2")), number("temp", t("care.temp"))),
    pair(number("gcs", t("care.gcs")), number("pain", t("care.pain"))),
    pair(number("oxygen", t("care.oxygen")), number("refill", t("care.refill"))),
    number("weight", t("care.weight")),
    choice("repeat_min", t("task.repeat"), ["15", "30", "60", "120", "240", "720"], {
      chosen: chart.repeat_min?.toString(),
      optional: true,
      say: (minutes) =>
        Number(minutes) < 60
          ? t("engine.time.minutes", { value: minutes })
          : t("engine.time.hours", { value: Number(minutes) / 60 }),
    }),
  ];
  return chartForm(chart, { title: t("chart.vitals"), kind: "vitals", fields, prepare });
}

/** @param {Chart} chart */
export function allergyForm(chart) {
  const fields = [
    text("substance", t("care.substance"), required),
    text("reaction", t("care.reaction")),
    choice("severity", t("care.severity"), ["mild", "moderate", "severe"]),
  ];
  return chartForm(chart, { title: t("chart.allergy"), kind: "allergy", fields });
}

/** @param {Chart} chart */
export const noteForm = (chart) =>
  chartForm(chart, {
    title: t("chart.note"),
    kind: "note",
    fields: [prose("text", t("chart.note"), { required: true, rows: 8 })],
  });

/** @param {Chart} chart */
export function surgeryForm(chart) {
  const wait = theatreWait(chart);
  const fields = [
    text("procedure", t("care.procedure"), required),
    wait?.field,
    text("indication", t("care.indication")),
    choice("side", t("care.side"), ["left", "right", "both", "neither"]),
    pair(text("team", t("care.team")), text("anaesthesia", t("care.anaesthesia"))),
    moment("start", t("care.start")),
    moment("end", t("care.end")),
    prose("findings", t("care.findings")),
    pair(number("blood_loss_ml", t("care.blood_loss")), number("packs_left", t("care.packs"))),
    text("planned_return", t("care.planned_return")),
    moment("return_at", t("task.return_at")),
    reportTicks("surgery"),
  ];
  return chartForm(chart, { title: t("care.surgery_title"), kind: "surgery", fields, prepare: wait?.prepare });
}

/**
 * @param {Chart} chart
 * @param {Line} surgery
 */
export function addendumForm(chart, surgery) {
  return chartForm(chart, {
    title: t("care.addendum"),
    kind: "surgery",
    fields: [
      h("p", { class: "card" }, surgery.text),
      prose("findings", t("care.to_add"), { required: true }),
      reportTicks("surgery"),
    ],
    prepare: (body) => ({ body: { ...body, addendum_to: surgery.id } }),
  });
}
