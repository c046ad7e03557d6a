// What every form does: it checks, warns, and records once however often it is submitted.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { current, leave } from "../navigation.js";
import { patientHeading } from "../parts.js";
import { record } from "../record.js";
import { deliberate, steady } from "../steady.js";
import { siteNow } from "../time.js";
import { reason } from "../words.js";
import { choice, moment, text } from "./fields.js";
import { interpret } from "./interpret.js";
/** @import { Child } from "../../common/dom.js" */
/** @import { Screen } from "../navigation.js" */
/** @import { Body, Chart, Entity } from "../types.js" */

/**
 * What a filled-in form would write.
 * @typedef {object} Draft
 * @property {Body} body
 * @property {Entity} [entity] If not the form's own.
 * @property {Entity[]} [also]
 * @property {string[]} [warnings] Shown first. A warning never stops a record: pressing again keeps it.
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
 * @param {Entity} focus
 * @param {Form} form
 * @returns {Screen}
 */
export function formScreen(focus, { title, kind, fields, heading, prepare = (body) => ({ body }) }) {
  const token = crypto.randomUUID();
  const [news, messages] = [h("div", { role: "alert" }), h("div", { role: "alert" })];
  const submit = h("button", { class: "primary wide" }, t("form.record"));
  submit.addEventListener("click", (press) => deliberate(press) || press.preventDefault());
  submit.addEventListener("keydown", (press) => press.repeat && press.preventDefault());
  /** The warnings that are on the screen. */
  let warned = "";
  let firstPressed = 0;

  /**
   * @param {string[]} texts
   * @param {string} label
   */
  function say(texts, label) {
    fill(
      messages,
      texts.map((text) => h("p", { class: "problem" }, text)),
    );
    fill(submit, label);
    submit.classList.toggle("override", warned !== "");
  }

  async function attempt() {
    const { body, entity = focus, also, warnings = [], first, next } = await prepare(await interpret(form));
    const write = { ...entity, kind, also, body, form: token };
    if (!warned) firstPressed = siteNow();
    warnings.push(...(await call("warnings", { write, now: firstPressed })));
    if (warnings.length > 0 && warnings.join() !== warned) {
      warned = warnings.join();
      say(warnings, t("form.record_anyway"));
      return steady();
    }
    // Whoever has gone back meanwhile has been told that it is not recorded, and may have thrown it away.
    if (current() !== screen) throw new Error(t("form.not_yet"));
    screen.unrecorded = undefined; // the engine cannot take a write back
    await record(write, first).catch((error) => {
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
    await attempt().catch((error) => {
      warned = "";
      say([reason(error)], t("form.record"));
    });
    screen.unrecorded = unrecorded;
    answers.inert = false;
  };
  const oninput = () => {
    warned = "";
    say([], t("form.record"));
  };
  const footer = h("footer", {}, news, messages, submit);
  const answers = h("div", { onkeydown }, ...fields, fromPaper());
  const form = h("form", { onsubmit, oninput }, answers, footer);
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

/** The kinds of record that say that the patient is here, unless they are paperwork. */
const careKinds = [
  "triage",
  "vitals",
  "drug_order",
  "drug_dose",
  "transfusion",
  "surgery",
  "move",
  "discharge",
  "task",
];

/**
 * Asks which stay a record of care is in, if the patient has been discharged.
 * @param {Chart} chart
 * @param {string} kind
 */
function stayQuestion({ discharged, stay }, kind) {
  if (!discharged || discharged === "died" || !stay || !careKinds.includes(kind)) return [];
  /** @param {string} answer */
  const say = (answer) => (answer === "new" ? t("stays.new") : t("stays.paperwork"));
  return choice("stay", t("stays.which"), ["new", stay], { required: true, say });
}

/**
 * A form on a patient's chart, headed by who they are. It writes on the wristband that was opened, so that the record
 * stays with that person if a merge is undone. Details go on the wristband that stays, whose own are the ones shown.
 * @param {Chart} chart
 * @param {Form} form
 */
export function chartForm(chart, form) {
  const own = form.kind !== "register" && chart.keys.includes(chart.key);
  return formScreen(patient(own ? chart.key : (chart.merged_into ?? chart.key)), {
    heading: patientHeading(chart),
    ...form,
    fields: [!form.closes && stayQuestion(chart, form.kind), ...form.fields],
  });
}
