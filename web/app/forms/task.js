// Forms that open a task, and that say it is done.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { record } from "../record.js";
import { siteNow } from "../time.js";
import { dotted } from "../words.js";
import { choice, moment, required, text, tick } from "./fields.js";
import { question } from "./findings.js";
import { chartForm, patient } from "./form.js";
/** @import { Body, Chart, Task } from "../types.js" */

/** @param {Chart} chart */
export const tourniquetForm = (chart) =>
  chartForm(chart, {
    title: t("chart.tourniquet"),
    kind: "task",
    fields: [text("text", t("task.limb"), required), h("p", {}, t("task.tourniquet_advice"))],
    prepare: (body) => ({ body: { ...body, task: "tourniquet" } }),
  });

/**
 * Puts a patient in the queue for theatre, from now.
 * @param {Chart} chart
 */
export const theatreForm = (chart) =>
  chartForm(chart, {
    title: t("chart.theatre"),
    kind: "task",
    fields: [text("text", t("surge.operation"))],
    prepare: (body) => ({ body: { ...body, task: "theatre", due: body.at ?? siteNow() } }),
  });

/** @param {Chart} chart */
export function taskForm(chart) {
  /** @param {string} kind */
  const say = (kind) => t(`task.${kind}`);
  const fields = [
    choice("task", t("task.which"), ["packs", "theatre", "other"], { chosen: "other", say }),
    text("text", t("task.what"), required),
    moment("due", t("task.when")),
  ];
  return chartForm(chart, { title: t("chart.task"), kind: "task", fields });
}

/**
 * @param {Chart} chart
 * @param {Task} task
 * @param {string} title The task in words.
 */
export const doneForm = (chart, task, title) =>
  chartForm(chart, {
    title: t("engine.task.done", { value: task.kind }),
    kind: "task",
    closes: true,
    fields: [h("p", { class: "card" }, title), text("note", t("chart.note"))],
    prepare: (body) => ({ body: { ...body, task: task.kind, done: task.record, tests: task.tests, text: task.text } }),
  });

/**
 * Lets an operation's note end the patient's wait for theatre, if they are waiting. It may have been on another wound.
 * @param {Chart} chart
 */
export function theatreWait(chart) {
  const task = chart.tasks.find(({ kind }) => kind === "theatre");
  if (!task) return undefined;
  const form = crypto.randomUUID();
  /** @param {Body} filled */
  const prepare = ({ ends_wait, ...body }) => {
    if (!ends_wait) return { body };
    const done = { task: task.kind, done: task.record, text: task.text };
    const older = Number(body.end ?? body.start ?? body.at ?? Infinity) < (task.since ?? 0);
    return {
      body,
      questions: older ? [question("task.before_wait", t("task.before_wait"))] : [],
      first: () => record({ ...patient(chart.key), kind: "task", body: done, form }),
    };
  };
  return { field: tick("ends_wait", dotted(t("task.ends_wait"), task.text), task.due <= siteNow()), prepare };
}
