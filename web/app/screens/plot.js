// Plots vital signs against time, which runs from left to right in every language, as it does on a monitor.
import { h, svg } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { when } from "../time.js";
/** @import { Column } from "../types.js" */

/** The signs that share each plot, and the range that it shows at least, so that a small change looks small. */
const plots = [
  { signs: ["pulse", "systolic", "diastolic"], least: 40, most: 160, height: 110 },
  { signs: ["resp"], least: 10, most: 30, height: 50 },
  { signs: ["spo2"], least: 90, most: 100, height: 50 },
  { signs: ["temp"], least: 36, most: 40, height: 50 },
  { signs: ["gcs"], least: 3, most: 15, height: 50 },
];
const width = 340;
const margin = { left: 30, other: 7 };

/**
 * @param {Column[]} columns In order of time.
 * @param {string} sign
 */
const pointsOf = (columns, sign) =>
  columns.flatMap(({ at, cells }) => (cells[sign]?.value === undefined ? [] : [{ at, value: cells[sign].value }]));

/**
 * @param {(typeof plots)[number]} which
 * @param {Column[]} columns In order of time.
 * @param {(at: number) => number} x
 */
function plot({ signs, least, most, height }, columns, x) {
  const series = signs.map((sign) => ({ sign, points: pointsOf(columns, sign) })).filter(({ points }) => points.length);
  const values = series.flatMap(({ points }) => points.map(({ value }) => value));
  if (values.length === 0) return [];
  const low = Math.floor(Math.min(least, ...values));
  const high = Math.ceil(Math.max(most, ...values));
  const y = (/** @type {number} */ value) =>
    margin.other + ((high - value) / (high - low)) * (height - 2 * margin.other);
  const rules = [low, Math.round((low + high) / 2), high].flatMap((value) => [
    svg("line", { x1: margin.left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: margin.left - 6, y: y(value) + 4 }, String(value)),
  ]);
  const lines = series.flatMap(({ sign, points }) => {
    const places = points.map(({ at, value }) => `${x(at)},${y(value)}`);
    return [
      svg("polyline", { "data-sign": sign, points: places.join(" ") }),
      svg("path", { "data-sign": sign, d: places.map((place) => `M${place}h0`).join("") }), // a dot at each reading
    ];
  });
  const legend = series.map(({ sign }) => h("span", { "data-sign": sign }, t(`care.${sign}`)));
  return [h("small", {}, legend), svg("svg", { viewBox: `0 0 ${width} ${height}` }, ...rules, ...lines)];
}

/**
 * The plots of some sets of vital signs, or nothing if they were all taken at one time. The grid has the same numbers,
 * so a screen reader skips these.
 * @param {Column[]} sets
 */
export function vitalsPlots(sets) {
  const columns = sets.toSorted((a, b) => a.at - b.at);
  const [first, last] = [columns[0]?.at ?? 0, columns.at(-1)?.at ?? 0];
  if (first === last) return undefined;
  const x = (/** @type {number} */ at) =>
    margin.left + ((at - first) / (last - first)) * (width - margin.left - margin.other);
  return h(
    "div",
    { class: "card plots", dir: "ltr", "aria-hidden": "true" },
    plots.map((which) => plot(which, columns, x)),
    h("div", { class: "split" }, h("small", {}, when(first)), h("small", {}, when(last))),
  );
}
