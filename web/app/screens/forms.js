// A patient's forms: those that the site offers, and what has been filled in during this stay.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { formWords, siteForm } from "../forms/siteform.js";
import { open, refresh } from "../navigation.js";
import { button, careButton, patientHeading, section } from "../parts.js";
import { dotted, when } from "../words.js";
import { grid } from "./grid.js";
/** @import { Questionnaire } from "../../common/questionnaire.js" */
/** @import { Screen } from "../navigation.js" */
/** @import { Answered } from "../types.js" */

const columnsAtATime = 12;

/** @type {Questionnaire[] | undefined} */
let shipped;

/** The site's own come first, and replace any shipped form with the same id. */
async function offered() {
  shipped ??= /** @type {Questionnaire[]} */ (await (await fetch("/app/shipped-forms.json")).json());
  const own = await call("siteForms");
  const unchanged = shipped.filter(({ id }) => !own.some((form) => form.id === id));
  return [...own, ...unchanged].filter(({ status }) => status !== "retired");
}

/** @param {Answered[]} columns Of one form, the newest first. */
function gridOf(columns) {
  const cells = columns.map((column) => column.cells ?? []);
  const fullestFirst = cells.toSorted((a, b) => b.length - a.length); // which has the most rows in the form's order
  const questions = [...new Set(fullestFirst.flat().map(({ question }) => question))];
  const rows = questions.map((label) => ({
    label,
    cells: cells.map((column) => {
      const answers = column.filter(({ question }) => question === label).map(({ answer }) => answer);
      return answers.length > 0 ? { text: dotted(...answers) } : undefined;
    }),
  }));
  return section(formWords(String(columns[0]?.body.title ?? "")), [
    grid(
      columns.map(({ at }) => when(at)),
      rows,
    ),
  ]);
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function formsScreen(key) {
  const query = { key, lines: columnsAtATime };
  const showEarlier = () => {
    query.lines += 3 * columnsAtATime;
    return refresh(true);
  };
  const draw = async () => {
    const [forms, { chart, answered, earlier }] = await Promise.all([offered(), call("answers", query)]);
    const columns = answered.filter(({ cells }) => cells);
    /** @param {string} [id] */
    const columnsOf = (id) => columns.filter(({ body }) => body.form === id);
    const buttons = forms.map((form) =>
      careButton(formWords(form.title), () => open(siteForm(chart, form, columnsOf(form.id)[0]))),
    );
    const cards = answered
      .filter(({ cells }) => !cells)
      .map(({ text, at, by }) => h("p", { class: "card" }, text, h("small", {}, dotted(when(at), by))));
    return [
      patientHeading(chart),
      !chart.complete && h("p", { class: "lacks caution" }, chart.lacks),
      h("div", { class: "grid" }, buttons),
      [...new Set(columns.map(({ body }) => body.form))].map((id) => gridOf(columnsOf(id))),
      earlier > 0 && button(t("history.earlier", { n: earlier }), showEarlier, "wide"),
      section(t("forms.answered"), cards),
    ];
  };
  return { title: t("forms.title"), live: true, draw };
}
