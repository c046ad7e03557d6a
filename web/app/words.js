// Puts values into the words that staff see.
import { joined, t } from "../common/messages.js";
import { when } from "./time.js";
/** @import { Alert, Chart, Summary } from "./types.js" */

export { when };

/** @param {string} text */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1).replaceAll("_", " ");

/**
 * Joins the parts that are there.
 * @param {...(string | number | false | undefined)} parts
 */
export const dotted = (...parts) => joined(" · ", parts.filter(Boolean));

/**
 * Lists alternatives, each of them once.
 * @param {string[]} texts
 */
export const either = (texts) => joined(` ${t("list.or")} `, [...new Set(texts)]);

/**
 * Leaves out the texts that repeat another, in any case.
 * @param {string[]} texts
 */
export const distinct = (texts) => [...new Map(texts.map((text) => [text.toLowerCase(), text])).values()];

/** @param {Pick<Summary, "name" | "alias">} patient */
export const nameOf = (patient) =>
  patient.name || (patient.alias ? t("patient.alias", { alias: patient.alias }) : t("patient.no_name"));

/**
 * The latest of each vital sign, with when it was taken. The newest come first.
 * @param {Chart} chart
 */
export function vitalsText({ signs }) {
  const newestFirst = signs.toSorted((a, b) => b.at - a.at);
  const sets = [...new Set(newestFirst.map((sign) => when(sign.at)))].map((time) => {
    const taken = signs.filter((sign) => when(sign.at) === time);
    const readings = taken.map(({ name, value, unlikely }) =>
      t(unlikely ? "chart.unlikely_sign" : "chart.sign", { name, value }),
    );
    return t("chart.signs_at", { readings, time });
  });
  return sets.length > 0 ? t("chart.signs", { sets: joined("; ", sets) }) : undefined;
}

/**
 * The alerts that a chart shows. A dispute stays, acknowledged or not, until it is settled.
 * @param {Alert[]} alerts
 */
export const standingAlerts = (alerts) => alerts.filter((alert) => !alert.acknowledged || alert.remedy);

/**
 * Each hazard that was decided, with its decision. Deciding does not undo what was given.
 * @param {Alert[]} alerts
 * @param {(ms: number) => string} [time] Puts a time in words.
 */
export const decidedHazards = (alerts, time = when) =>
  alerts.flatMap(({ text, decision }) =>
    decision
      ? dotted(`${text} ${t("paper.decided", { decision: decision.text })}`, decision.by, time(decision.time))
      : [],
  );

/** @param {Alert} alert */
export const alertText = ({ text, remedy }) => (remedy ? `${text} ${remedy}` : text);

/**
 * Whether an alert stands for a card under To sort, where it is settled.
 * @param {Alert} alert
 */
export const isToSort = ({ kind, remedy }) => kind === "stay" && remedy !== undefined;

/** @param {string} ward */
export const wardName = (ward) => (/^(\d+|\w)$/.test(ward) ? t("patient.ward", { ward }) : ward);

/**
 * An error as a sentence.
 * @param {unknown} error
 */
export function reason(error) {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1).replace(/\.?$/, ".");
}
