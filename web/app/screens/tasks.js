// A patient's tasks: on their chart, in the ward's list, and on paper.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { askedFor, resultForm } from "../forms/requests.js";
import { doneForm } from "../forms/task.js";
import { open, openWhenMade } from "../navigation.js";
import { careButton, section } from "../parts.js";
import { siteNow, span, when } from "../time.js";
import { dotted } from "../words.js";
/** @import { Chart, Task } from "../types.js" */

/** @param {Task} task */
const titleOf = (task) => dotted(t(`task.${task.kind}`), askedFor(task));

/**
 * What a task is, and when it is due.
 * @param {Task} task
 * @param {(ms: number) => string} [time] Puts a time in words.
 */
export function taskLines(task, time = when) {
  const { kind, due, since, by_default, unsure, allergy } = task;
  const lateMs = siteNow() - due;
  const late = lateMs >= 60_000;
  const began = kind === "observations" ? "task.last_taken" : "task.since";
  const timing = dotted(
    t(by_default ? "task.due_by_default" : "task.due", { time: time(due) }),
    since ? t(began, { time: time(since) }) : kind === "observations" && t("task.never_taken"),
  );
  return [
    h("strong", {}, titleOf(task)),
    allergy && h("small", { class: "danger" }, t("task.allergy", { allergy })),
    late && h("small", { class: task.record ? "danger" : "caution" }, t("task.late", { span: span(lateMs) })),
    h("small", {}, timing),
    unsure && lateMs >= 0 && h("small", { class: "caution" }, t("task.unsure")),
  ];
}

/** @param {Task} task */
const isRequest = ({ kind }) => kind === "lab" || kind === "xray";

/**
 * The chart's open tasks. Its doses are beside their orders, and its observations show only once they are due.
 * @param {Chart} chart
 */
export function taskSection(chart) {
  /** @param {Task} task */
  const card = (task) =>
    h(
      "div",
      { class: "card task" },
      h("div", {}, taskLines(task)),
      isRequest(task) && careButton(t("requests.result"), () => openWhenMade(() => resultForm(chart, task))),
      task.record &&
        careButton(t(isRequest(task) ? "requests.cancel" : "task.done"), () =>
          open(doneForm(chart, task, titleOf(task))),
        ),
    );
  const shown = chart.tasks.filter(({ kind, record, due }) => record || (kind === "observations" && due <= siteNow()));
  return section(t("task.heading"), shown.map(card));
}
