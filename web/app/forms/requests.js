// Forms that ask the laboratory or X-ray for something, and that give the result.
import { h } from "../../common/dom.js";
import { say, t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { descriptorOf } from "../kinds.js";
import { dotted } from "../words.js";
import { several, text } from "./fields.js";
import { question } from "./findings.js";
import { chartForm } from "./form.js";
import { plainForm } from "./plain.js";
/** @import { Body, Chart, Field, Finding, Task, Test } from "../types.js" */

/** @param {string} name Of a test, or of what staff request. */
const testWords = (name) => term("test", name);

/**
 * What a task asks for.
 * @param {Task} task
 */
export const askedFor = ({ tests = [], text }) => dotted(say(tests.map(testWords)), text);

/**
 * One form asks both departments, each in a record of its own.
 * @param {Chart} chart
 */
export async function requestForm(chart) {
  const table = await call("labTests");
  const departments = ["lab", "xray"].map((task) => {
    const own = table.filter(({ xray }) => Boolean(xray) === (task === "xray"));
    return { task, panels: [...new Set(own.map(({ panel }) => panel))] };
  });
  const fields = departments.map(({ task, panels }) => [
    h("div", { class: "panels" }, several(task, t(`task.${task}`), panels, testWords)),
    text(task, t("requests.other")),
  ]);
  /** @param {Body} filled */
  const prepare = (filled) => {
    const { at, by, stay } = filled;
    const [body, ...more] = departments.flatMap(({ task, panels }) => {
      const tests = panels.filter((panel) => `${task} ${panel}` in filled);
      return tests.length > 0 || filled[task] ? { task, tests, text: filled[task], at, by, stay } : [];
    });
    if (!body) throw new Error(t("form.empty"));
    return { body, more: more.map((other) => ({ kind: "task", body: other })) };
  };
  return chartForm(chart, { title: t("chart.request"), kind: "task", fields, prepare });
}

/**
 * Reads a result by its test's lines of the table. A bare number is in the test's unit, if it has only one.
 * @param {string} typed
 * @param {Test[]} lines One for each unit.
 * @returns {Promise<{ result: string, critical?: boolean, unchecked?: boolean }>}
 */
async function judge(typed, lines) {
  const [, bound = "", digits = "", unit = ""] = /^([<>≤≥]?)\s*([-+]?[\p{Nd}.,٫]+)\s*(.*)$/u.exec(typed) ?? [];
  const bare = digits !== "" && unit === "";
  if (bare && lines.length > 1) throw new Error(t("flowsheet.needs_unit", { test: testWords(lines[0]?.name ?? "") }));
  /** @param {string} spelling */
  const plain = (spelling) => spelling.toLowerCase().replace(/[µμ]/, "u").replaceAll(" ", "");
  const line = bare ? lines[0] : lines.find((one) => plain(one.unit) === plain(unit));
  const numbers = line ? await readingsOf(digits, line) : [];
  const result = bare ? `${typed} ${line?.unit}`.trim() : typed;
  if (!line || numbers.length === 0) return { result, unchecked: lines.some((one) => "low" in one || "high" in one) };
  /** @param {number} number */
  const isBeyond = (number) => number <= (line.low ?? NaN) || number >= (line.high ?? NaN);
  // A bound, such as ">20", stands for every value beyond it.
  const spans = numbers.map((n) => ({
    least: /[<≤]/.test(bound) ? -Infinity : n,
    most: /[>≥]/.test(bound) ? Infinity : n,
  }));
  const critical = spans.every(({ least, most }) => most <= (line.low ?? NaN) || least >= (line.high ?? NaN));
  return {
    result,
    critical,
    unchecked: !critical && spans.some(({ least, most }) => isBeyond(least) || isBeyond(most)),
  };
}

/**
 * Gives each number that some digits can be. With three decimals they can be thousands too, unless that is absurd, as a pH of 7050 is.
 * @param {string} digits
 * @param {Test} line
 * @returns {Promise<number[]>}
 */
async function readingsOf(digits, { low, high = Infinity }) {
  /** @param {string} typed */
  const read = (typed) => call("readNumber", typed).catch(() => undefined);
  const only = await read(digits);
  if (only !== undefined) return [only];
  const small = /\p{Nd}$/u.test(digits) ? await read(`${digits}0`) : undefined;
  if (small === undefined) return [];
  const absurd = low !== undefined && small * 1000 > high * 100;
  return absurd ? [small] : [small, small * 1000];
}

/**
 * The results of one sample. Those that were requested come first.
 * @param {Chart} chart
 * @param {Task} [request]
 */
export async function labsForm(chart, request) {
  const table = (await call("labTests")).filter(({ xray }) => !xray);
  const descriptor = descriptorOf("lab_panel");
  /** @param {string} name */
  const linesOf = (name) => table.filter((line) => line.name === name);
  /** @param {string} name */
  const isAsked = (name) => linesOf(name).some(({ panel }) => request?.tests?.includes(panel));
  const names = [...new Set(table.map(({ name }) => name))].sort((a, b) => Number(isAsked(b)) - Number(isAsked(a)));
  /** @type {Field[]} */
  const boxes = names.map((name, i) => {
    const units = linesOf(name).map(({ unit }) => unit);
    return { name: `r${i}`, type: "quantity", label: { words: testWords(name) }, units: units.join(", ") };
  });
  const rows = [
    { hint: request && { words: t("requests.asked", { tests: askedFor(request) }) } },
    { hint: "flowsheet.labs_hint", fields: boxes.map(({ name }) => name) },
    { fields: ["test", "result"] },
  ];
  /** @param {Body} filled */
  async function prepare({ test, result, at, by, ...filled }) {
    const [own, others, critical] = [new Map(), new Map(), /** @type {string[]} */ ([])];
    /** @type {Finding[]} */
    const questions = [];
    /**
     * @param {string} name
     * @param {unknown} typed
     */
    async function check(name, typed) {
      const judged = await judge(String(typed), linesOf(name));
      if (judged.critical && !critical.includes(name)) critical.push(name);
      if (judged.unchecked)
        questions.push(question("requests.unchecked", t("requests.unchecked", { test: testWords(name) })));
      return judged.result;
    }
    for (const [i, name] of names.entries()) {
      if (!(`r${i}` in filled)) continue;
      const hasField = descriptor.fields?.some((field) => field.name === name && field.type === "quantity");
      (hasField ? own : others).set(name, await check(name, filled[`r${i}`]));
    }
    const isTyped = (/** @type {string} */ words) => words.toLowerCase() === String(test).trim().toLowerCase();
    const typedByName = result && names.find((name) => isTyped(name) || isTyped(testWords(name)));
    if (typedByName) {
      const judged = await check(typedByName, result);
      if (!own.has(typedByName) && !others.has(typedByName)) [test, result] = [typedByName, judged]; // so that Trends has one row for it
    }
    const results = others.size > 0 ? Object.fromEntries(others) : undefined;
    const marks = { critical: critical.length > 0 ? critical : undefined, request: request?.record };
    return { body: { ...Object.fromEntries(own), results, test, result, ...marks, at, by }, questions };
  }
  const fields = [...boxes, ...(descriptor.fields ?? []).filter(({ name }) => name === "test" || name === "result")];
  return plainForm(chart, { ...descriptor, fields, form: { title: "flowsheet.labs", buttons: {}, rows } }, { prepare });
}

/**
 * The form that answers a request.
 * @param {Chart} chart
 * @param {Task} request
 */
export async function resultForm(chart, request) {
  if (request.kind === "lab") return labsForm(chart, request);
  return plainForm(chart, descriptorOf("xray_report"), {
    chosen: { study: askedFor(request).replace(/[\u2066-\u2069]/g, "") }, // those marks order a screen's text, and are no part of it
    prepare: (body) => ({ body: { ...body, request: request.record } }),
  });
}
