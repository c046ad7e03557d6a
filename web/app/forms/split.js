// Forms for a chart that has more than one person's records.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { dotted, wardName, when } from "../words.js";
import { choice, required, text } from "./fields.js";
import { question } from "./findings.js";
import { chartForm, patient } from "./form.js";
/** @import { Body, Chart, Line, Rival, Unsorted } from "../types.js" */

/** These only say something of other records, and go where those go. */
const unmovable = ["merge", "split", "correction", "acknowledge"];

/** A write names at most 32 charts, two of which are the patients'. */
const mostUnits = 30;

/** @param {string} wristband */
async function wearer(wristband) {
  const { exact, matches } = await call("find", wristband);
  return exact ? matches[0] : undefined;
}

/** @param {Rival} rival */
export const rivalText = ({ name, sex, age, born, place }) =>
  dotted(
    name || t("patient.no_name"),
    term("sex", sex),
    age && t("patient.age", { age }),
    born && t("patient.born", { date: born }),
    wardName(place.ward),
  );

/**
 * All of a chart's records that could be another patient's, newest first.
 * @param {Chart} chart
 */
async function movable({ key, records }) {
  const { timeline } = await call("chart", { key, lines: records });
  return timeline
    .filter((line) => !line.missing && !line.struck && !unmovable.includes(line.kind) && !line.body?.stop)
    .toReversed();
}

/**
 * A tick for each record, named by its id.
 * @param {Line[]} lines
 */
function checklist(lines) {
  /** @param {Line} line */
  const item = ({ id, text, time, author, body }) =>
    h(
      "label",
      { class: "tick" },
      h("input", { type: "checkbox", name: id }),
      h("span", {}, text, h("small", {}, dotted(when(time), typeof body?.by === "string" && body.by, author))),
    );
  return h("div", { class: "card" }, lines.map(item));
}

/**
 * The write that moves the ticked records. It names their blood units too, so that those show the right patient.
 * @param {Line[]} lines
 * @param {Body} filled
 * @param {string} into
 */
function draft(lines, filled, into) {
  const ticked = lines.filter(({ id }) => filled[id]);
  const named = ticked.flatMap(({ entities }) => entities.filter(({ type }) => type === "blood_unit"));
  const units = [...new Map(named.map((unit) => [unit.key, unit])).values()];
  if (units.length > mostUnits) throw new Error(t("split.too_many", { n: mostUnits }));
  const { reason, at, by } = filled;
  return { body: { into, records: ticked.map(({ id }) => id), reason, at, by }, also: [patient(into), ...units] };
}

/**
 * Lets staff say which rival leaves, and ticks the records that were written knowing of that one alone.
 * @param {Rival[]} rivals
 * @param {HTMLElement} list
 */
function rivalChoice(rivals, list) {
  const field = choice("rival", t("split.who"), Object.keys(rivals), {
    say: (index) => rivalText(/** @type {Rival} */ (rivals[Number(index)])),
  });
  field.addEventListener("change", ({ target }) => {
    const { records = [] } = rivals[Number(/** @type {HTMLInputElement} */ (target).value)] ?? {};
    for (const box of list.querySelectorAll("input")) box.checked = records.includes(box.name);
  });
  return field;
}

/**
 * Gives one of the people on a chart a wristband of their own.
 * @param {Chart} chart
 */
export async function splitForm(chart) {
  const lines = await movable(chart);
  const list = checklist(lines);
  /** @param {Body} filled */
  const prepare = async (filled) => {
    await call("checkWristband", String(filled.into)); // which fetches what colleagues have just recorded on it
    const taken = await wearer(String(filled.into));
    if (taken && chart.keys.includes(taken.key)) throw new Error(t("split.same", { wristband: taken.key }));
    const write = draft(lines, filled, taken?.key ?? String(filled.into));
    if (write.body.records.length === 0) throw new Error(t("split.tick"));
    const text = taken && t("split.taken", { wristband: taken.key, name: taken.name || t("patient.someone") });
    return { ...write, questions: text ? [question("split.taken", text)] : [] };
  };
  const fields = [
    chart.rivals && rivalChoice(chart.rivals, list),
    text("into", t("split.into"), { ...required, maxlength: 60, autocapitalize: "characters" }),
    h("p", {}, t("split.hint")),
    list,
    text("reason", t("merge.how_known")),
  ];
  return chartForm(chart, { title: t("split.title"), kind: "split", fields, prepare });
}

/**
 * Says whose the records are that were written while two patients were taken for one.
 * @param {Chart} chart
 * @param {Unsorted} unsorted
 */
export async function sortForm(chart, { other, records }) {
  const lines = (await movable(chart)).filter(({ id }) => records.includes(id));
  const name = (await wearer(other))?.name;
  const fields = [
    h("p", {}, t("split.sort_hint", { who: name ? t("patient.named", { name, wristband: other }) : other })),
    checklist(lines),
  ];
  return chartForm(chart, {
    title: t("split.sort_title"),
    kind: "split",
    fields,
    prepare: (filled) => draft(lines, filled, other),
  });
}

/**
 * Says that registrations which disagree are one person's, and which is right.
 * @param {Chart} chart
 * @param {Rival[]} rivals
 */
export function onePersonForm(chart, rivals) {
  /** @param {number | string} index */
  const rival = (index) => /** @type {Rival} */ (rivals[Number(index)]);
  const traits = /** @type {const} */ (["name", "sex", "age", "born"]);
  /** @param {Body} filled */
  const prepare = ({ rival: index, ...body }) => {
    const right = rival(String(index));
    const given = Object.fromEntries(traits.filter((trait) => right[trait]).map((trait) => [trait, right[trait]]));
    const disputed = traits.filter((trait) => !right[trait] && rivals.filter((one) => one[trait]).length > 1);
    const place = !chart.discharged && right.place.ward && right.place; // a ward would admit them again
    const questions = rivals
      .filter(({ blood_group }) => blood_group && !right.blood_group)
      .map((other) => t("split.group_given", { group: other.blood_group, who: rivalText(other) }))
      .map((text) => question("split.group_given", text));
    return { body: { ...body, ...given, ...place, ...(disputed.length > 0 && { clear: disputed }) }, questions };
  };
  const fields = [
    h("p", {}, t("split.one_hint")),
    choice("rival", t("split.which"), Object.keys(rivals), { required: true, say: (index) => rivalText(rival(index)) }),
  ];
  return chartForm(chart, { title: t("split.one_title"), kind: "register", fields, prepare });
}
