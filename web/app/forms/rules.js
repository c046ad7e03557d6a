// What a few plain forms do that no descriptor can say, since it depends on the chart or on several answers.
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { choice } from "./fields.js";
import { theatreWait } from "./task.js";
/** @import { Chart } from "../types.js" */
/** @import { Form } from "./form.js" */

/**
 * @typedef {object} Rules
 * @property {Record<string, string>} [chosen] What a field starts with.
 * @property {Record<string, Node | undefined>} [after] What follows a field's row.
 * @property {Form["prepare"]} [prepare]
 * @property {import("../navigation.js").Screen} [next] Where to go afterwards, if not back.
 */

/** @type {Record<string, string[]>} */
const schemes = {
  START: ["red", "yellow", "green", "black"],
  SALT: ["red", "yellow", "green", "grey", "black"],
  IITT: ["red", "yellow", "green"],
};

/**
 * A category must be one of its scheme's.
 * @param {Chart} chart
 * @returns {Rules}
 */
const triage = (chart) => ({
  chosen: { scheme: Object.keys(schemes).find((scheme) => scheme === chart.triage.scheme) ?? "START" },
  prepare: (body) => {
    const category = String(body.category);
    if (schemes[String(body.scheme)]?.includes(category)) return { body };
    throw new Error(t("care.no_category", { scheme: String(body.scheme), category: term("category", category) }));
  },
});

/** @param {string} minutes */
const interval = (minutes) =>
  Number(minutes) < 60
    ? t("engine.time.minutes", { value: minutes })
    : t("engine.time.hours", { value: Number(minutes) / 60 });

/**
 * A set says when the next is due, and whether the whole ward needs it.
 * @param {Chart} chart
 * @returns {Rules}
 */
const vitals = (chart) => ({
  after: {
    weight: choice("repeat_min", t("task.repeat"), ["15", "30", "60", "120", "240", "720"], {
      chosen: chart.repeat_min?.toString(),
      optional: true,
      say: interval,
    }),
  },
  prepare: async (body) => {
    const urgent = (await call("bearsOnFlag", { key: chart.key, body })) || undefined;
    return { body: { ...body, urgent, repeat_min: Number(body.repeat_min) || undefined } };
  },
});

/**
 * @param {Chart} chart
 * @returns {Rules}
 */
function surgery(chart) {
  const wait = theatreWait(chart);
  return { after: { procedure: wait?.field }, prepare: wait?.prepare };
}

const byKind = new Map(Object.entries({ triage, vitals, surgery }));

/**
 * @param {string} kind
 * @param {Chart} chart
 * @returns {Rules}
 */
export const rulesOf = (kind, chart) => byKind.get(kind)?.(chart) ?? {};
