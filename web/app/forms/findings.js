// Shows what a form's check has found, and takes the answers.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { text, tick } from "./fields.js";
/** @import { Answer, Body, Finding } from "../types.js" */

/**
 * A question that a form asks by itself.
 * @param {string} code
 * @param {string} text
 * @returns {Finding}
 */
export const question = (code, text) => ({ code, level: "question", text });

/** @param {string} text */
export const noteLine = (text) => h("p", { class: "finding note" }, text);

/** @param {Element} label */
const inputOf = (label) => /** @type {HTMLInputElement} */ (label.querySelector("input"));

/**
 * The dangers and questions that stand between a form and its record. None refuses it: a danger needs a reason, and a
 * question one more press.
 */
export function findingsPanel() {
  const node = h("div", { role: "alert", class: "findings" });
  // These have no names, so they are no part of the record's own fields.
  const reason = text("", t("form.reason"));
  const coversOrder = tick("", t("form.covers_order"));
  const missing = h("small", { class: "danger" });
  /** @type {{ finding: Finding, option?: Element }[]} */
  let shown = [];

  /** @param {Finding} finding */
  const isShown = ({ level, text }) => shown.some(({ finding }) => finding.level === level && finding.text === text);
  const hasDanger = () => shown.some(({ finding }) => finding.level === "danger");

  /**
   * @param {Finding[]} findings
   * @param {Body} body
   */
  function show(findings, body) {
    shown = findings.map((finding) => ({
      finding,
      option: finding.option ? tick("", t(`form.option.${finding.option}`)) : undefined,
    }));
    const lines = shown.map(({ finding: { level, text }, option }) => [
      h("p", { class: `finding ${level}`, "data-label": t(`form.level.${level}`) }, text),
      option,
    ]);
    // Why a dose was given some time ago says nothing of whether the next should be.
    inputOf(coversOrder).checked = body.at === undefined;
    const lasting = findings.some(({ level, cause }) => level === "danger" && cause);
    fill(missing);
    fill(node, lines, hasDanger() && [reason, missing, lasting && body.due !== undefined && coversOrder]);
  }

  /**
   * What staff have answered, or nothing if they have yet to. Whatever they have not seen is then shown.
   * @param {Finding[]} all
   * @param {Body} body
   * @returns {Answer[] | undefined}
   */
  function answersTo(all, body) {
    const findings = ["danger", "question"].flatMap((level) => all.filter((finding) => finding.level === level));
    if (!findings.every(isShown)) return void show(findings, body);
    const why = inputOf(reason).value.trim();
    if (!why && findings.some(({ level }) => level === "danger")) {
      fill(missing, t("form.needs_reason"));
      return void inputOf(reason).focus();
    }
    const onlyThisDose = node.contains(coversOrder) && !inputOf(coversOrder).checked;
    return findings.map(({ code, level, cause, text, option }) => {
      if (level === "danger") return { code, level, cause: onlyThisDose ? undefined : cause, answer: why };
      const box = shown.find(({ finding }) => finding.text === text)?.option;
      return { code, level, cause, answer: box && inputOf(box).checked ? option : undefined };
    });
  }

  /** @param {string} [problem] Why the form cannot be read. */
  function clear(problem) {
    shown = [];
    fill(node, problem && h("p", { class: "problem" }, problem));
  }

  /** The gravest level on the screen. */
  const level = () => (hasDanger() ? "danger" : shown.length > 0 ? "question" : undefined);

  return { node, answersTo, clear, level };
}
