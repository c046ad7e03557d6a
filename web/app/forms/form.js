// What every form does: it checks, asks, and records once however often it is submitted.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { descriptorOf } from "../kinds.js";
import { current, leave } from "../navigation.js";
import { patientHeading } from "../parts.js";
import { record } from "../record.js";
import { deliberate, steady } from "../steady.js";
import { siteNow } from "../time.js";
import { reason } from "../words.js";
import { choice, moment, text } from "./fields.js";
import { findingsPanel } from "./findings.js";
import { interpret } from "./interpret.js";
/** @import { Child } from "../../common/dom.js" */
/** @import { Screen } from "../navigation.js" */
/** @import { Body, Chart, Entity, Finding, Label, Write } from "../types.js" */

/**
 * What a filled-in form would write.
 * @typedef {object} Draft
 * @property {Body} body
 * @property {string} [kind] If not the form's own.
 * @property {string} [about] Heads its findings, where the form makes several records.
 * @property {{ kind: string, body: Body, about?: string }[]} [more] Further records on the same chart, each checked as the first is.
 * @property {Entity} [entity] If not the form's own.
 * @property {Entity[]} [also]
 * @property {Finding[]} [questions] The form's own, besides what the engine's check finds.
 * @property {Label} [label] That of its blood unit. The check says which unit it names.
 * @property {() => Promise<unknown>} [first] Writes what the record names, once it is sure to be made.
 * @property {Screen} [next] Where to go afterwards, if not back.
 */

/**
 * @typedef {object} Form
 * @property {string} title
 * @property {string} kind
 * @property {Child[]} fields
 * @property {Node} [heading]
 * @property {boolean} [closes] It only ends what an earlier record began, and so begins no stay.
 * @property {(body: Body) => Draft | Promise<Draft>} [prepare] Throws if the input is unusable.
 */

/** For care that is written up later, or by someone else. */
const fromPaper = () =>
  h("details", {}, h("summary", {}, t("form.earlier")), moment("at", t("form.when")), text("by", t("form.by")));

/**
 * Has Enter go on to the next field. A scanner presses it after each code, which would record the form half filled.
 * @param {Event} event
 */
function onkeydown(event) {
  const { key, target } = /** @type {KeyboardEvent} */ (event);
  if (key !== "Enter" || !(target instanceof HTMLInputElement)) return;
  event.preventDefault();
  const fields = [...(target.form?.querySelectorAll(/** @type {"input"} */ ("input, textarea")) ?? [])];
  target.blur();
  fields[fields.indexOf(target) + 1]?.focus();
}

/**
 * Has a write name a blood unit: as its own chart, or besides its patient's.
 * @param {Write} write
 * @param {string} key
 * @returns {Write}
 */
const onUnit = (write, key) =>
  write.type === "blood_unit" ? { ...write, key } : { ...write, also: [{ type: "blood_unit", key }] };

/**
 * @param {Finding[]} findings
 * @param {string} [field] What they are about.
 */
const headed = (findings, field) =>
  findings.map((one) => (field ? { ...one, text: t("form.field_error", { field, reason: one.text }) } : one));

/**
 * @param {Entity} focus
 * @param {Form} form
 * @returns {Screen}
 */
export function formScreen(focus, { title, kind, fields, heading, prepare = (body) => ({ body }) }) {
  /** @type {string} */
  const token = crypto.randomUUID();
  const news = h("div", { role: "alert" });
  const panel = findingsPanel();
  const submit = h("button", { class: "primary wide" }, t("form.record"));
  submit.addEventListener("click", (press) => deliberate(press) || press.preventDefault());
  submit.addEventListener("keydown", (press) => press.repeat && press.preventDefault());
  let firstPressed = 0;
  /** @type {Map<string, string>} */
  const tokens = new Map();

  /** @param {{ kind: string, body: Body }} one Of several records. */
  function tokenOf({ kind, body }) {
    const content = JSON.stringify([kind, body]);
    const own = tokens.get(content) ?? crypto.randomUUID();
    tokens.set(content, own);
    return own;
  }

  function labelButton() {
    const level = panel.level();
    fill(
      submit,
      t({ danger: "form.record_anyway", question: "form.record_checked", none: "form.record" }[level ?? "none"]),
    );
    submit.classList.toggle("override", level === "danger");
    submit.classList.toggle("checked", level === "question");
  }

  /** @param {string} [problem] */
  function startAgain(problem) {
    panel.clear(problem);
    labelButton();
  }

  async function attempt() {
    const prepared = await prepare(await interpret(form));
    const { body, entity = focus, also, label, questions = [], more = [], first, next } = prepared;
    const draft = { ...entity, kind: prepared.kind ?? kind, also, body, form: token };
    // A token goes by its record's content, since a second attempt may follow a failure, with other lines ticked.
    const others = more.map(({ kind, body }) => ({ ...entity, kind, body, form: tokenOf({ kind, body }) }));
    if (more.length > 0) draft.form = tokenOf(draft);
    if (!panel.level()) firstPressed = siteNow();
    const checked = await call("check", { write: label ? onUnit(draft, "unread") : draft, now: firstPressed, label });
    const own = [...questions, ...headed(checked.findings, prepared.about)];
    /** @type {Finding[][]} */
    const theirs = [];
    for (const [i, write] of others.entries())
      theirs.push(headed((await call("check", { write, now: firstPressed })).findings, more[i]?.about));
    if (!panel.answersTo([...own, ...theirs.flat()], body)) {
      labelButton();
      return steady();
    }
    /** @type {(write: Write, findings?: Finding[]) => Write} */
    const answered = (write, findings = []) => {
      const given = findings.length > 0 ? panel.answersTo(findings, body) : undefined;
      return { ...write, body: { ...write.body, answers: given?.length ? given : undefined } };
    };
    const placed = label && checked.unit ? onUnit(draft, checked.unit) : draft;
    const write = answered({ ...placed, body: { ...body, bed: checked.bed ?? body.bed } }, own);
    const rest = others.map((other, i) => answered(other, theirs[i]));
    // Whoever has gone back meanwhile has been told that it is not recorded, and may have thrown it away.
    if (current() !== screen) throw new Error(t("form.not_yet"));
    screen.unrecorded = undefined; // the engine cannot take a write back
    await record(write, first, rest).catch((error) => {
      if (current() !== screen) window.alert(t("form.failed", { title, reason: reason(error) }));
      throw error;
    });
    form.inert = true;
    if (current() === screen) await leave(next);
  }

  /** @param {Event} event One attempt is made at a time, on answers that cannot change under it. */
  const onsubmit = async (event) => {
    event.preventDefault();
    if (answers.inert) return;
    answers.inert = true;
    const { unrecorded } = screen;
    screen.unrecorded ??= t("form.not_yet");
    await attempt().catch((error) => startAgain(reason(error)));
    screen.unrecorded = unrecorded;
    answers.inert = false;
  };
  const footer = h("footer", { onkeydown }, news, panel.node, submit);
  const answers = h("div", { onkeydown, oninput: () => startAgain() }, ...fields, fromPaper());
  const form = h("form", { onsubmit }, answers, footer);
  if (form.checkValidity()) steady(); // it needs no typing, so the second half of the tap that opened it could record it
  /** @type {Screen} */
  const screen = {
    title,
    focus,
    draw: () => [heading, form],
    hear: (lines) =>
      news.append(...lines.map((line) => h("p", { class: "lacks caution" }, t("form.just_in", { record: line })))),
  };
  return screen;
}

/** @param {string} key */
export const patient = (key) => ({ type: "patient", key });

/**
 * Asks which stay a record of care is in, if the patient has been discharged.
 * @param {Chart} chart
 * @param {string} kind
 */
function stayQuestion({ discharged, stay }, kind) {
  if (!discharged || discharged === "died" || !stay || !descriptorOf(kind).traits?.includes("asks_stay")) return [];
  /** @param {string} answer */
  const say = (answer) => (answer === "new" ? t("stays.new") : t("stays.paperwork"));
  return choice("stay", t("stays.which"), ["new", stay], { required: true, say });
}

/**
 * A record goes on the wristband that was opened, so that it stays with that person if a merge is undone.
 * Details go on the wristband that stays, whose own are the ones shown.
 * @param {Chart} chart
 * @param {string} [kind]
 */
export function wristbandFor(chart, kind) {
  const own = kind !== "register" && chart.keys.includes(chart.key);
  return patient(own ? chart.key : (chart.merged_into ?? chart.key));
}

/**
 * A form on a patient's chart, headed by who they are.
 * @param {Chart} chart
 * @param {Form} form
 */
export function chartForm(chart, form) {
  return formScreen(wristbandFor(chart, form.kind), {
    heading: patientHeading(chart),
    ...form,
    fields: [!form.closes && stayQuestion(chart, form.kind), ...form.fields],
  });
}
