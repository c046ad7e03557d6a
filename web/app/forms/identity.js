// Forms for who a patient is, and where.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { current, open } from "../navigation.js";
import { dotted, nameOf } from "../words.js";
import { choice, groups, read, required, text } from "./fields.js";
import { question } from "./findings.js";
import { chartForm, formScreen, patient } from "./form.js";
import { picker } from "./picker.js";
import { reportTicks } from "./ticks.js";
/** @import { ScreenOf } from "../navigation.js" */
/** @import { Body, Chart, Summary } from "../types.js" */

/** @param {Partial<Summary>} known */
const personalFields = (known) => [
  choice("sex", t("register.sex"), ["female", "male", "unknown"], { chosen: known.sex, optional: true }),
  text("age", t("register.age"), { value: known.age }),
  text("complaint", t("register.complaint"), { value: known.complaint }),
  choice("blood_group", t("register.blood_group"), groups, { chosen: known.blood_group, optional: true }),
];

/**
 * A ward, above the site's wards, and a bed, above that ward's free ones.
 * @param {Summary["place"]} place
 */
function placeFields(place) {
  const mostBeds = 12;
  let places = call("places", place.ward ?? "");
  const offerWards = async () => {
    const { wards, has_theatre } = await places;
    return has_theatre ? wards : [...wards, t("register.theatre")];
  };
  /** @param {string} typed */
  const offerBeds = async (typed) =>
    (await places).free_beds.filter((bed) => bed.toLowerCase().includes(typed.toLowerCase())).slice(0, mostBeds);
  const ward = picker("ward", t("register.ward"), offerWards, { value: place.ward });
  const bed = picker("bed", t("register.bed"), offerBeds);
  ward.input.addEventListener("input", () => {
    places = call("places", ward.input.value);
    void bed.refresh();
  });
  return h("div", {}, ward.node, bed.node);
}

/**
 * @param {string} key
 */
export async function takenWarning(key) {
  const chart = await call("chart", { key, lines: 0 });
  const who = dotted(nameOf(chart), term("sex", chart.sex), chart.age && t("patient.age", { age: chart.age }));
  if (!chart.discharged) return t("register.taken", { wristband: key, who });
  const values = { wristband: key, who, outcome: term("outcome", chart.discharged) };
  return t(chart.discharged === "died" ? "register.taken_by_dead" : "register.taken_by_discharged", values);
}

/**
 * @param {string} ward
 * @param {ScreenOf} next Where to go with the new patient.
 * @param {string} [wristband]
 */
export function registerForm(ward, next, wristband) {
  /** @param {Body} filled */
  const prepare = async ({ wristband, ...body }) => {
    const { wearer: taken, doubts } = await call("checkWristband", String(wristband));
    const key = taken ?? String(wristband);
    const questions = taken
      ? [question("register.taken", await takenWarning(key))]
      : doubts.map((doubt) => question("lacks.wristband", doubt));
    return { entity: patient(key), body: { ...body, admit: true }, questions, next: next(key) };
  };
  const fields = [
    text("wristband", t("register.wristband"), {
      ...required,
      value: wristband,
      maxlength: 60,
      autocapitalize: "characters",
    }),
    text("name", t("register.name"), { autocapitalize: "words" }),
    placeFields({ ward }),
    personalFields({}),
    reportTicks("register"),
  ];
  return formScreen(patient(""), { title: t("register.title"), kind: "register", fields, prepare });
}

/**
 * Opens the form for a patient who cannot say who they are.
 * @param {string} ward
 * @param {ScreenOf} next
 */
export async function registerUnknown(ward, next) {
  const board = current();
  const { key, alias } = await call("unknown");
  if (current() !== board) return; // the first press of a double one has opened its form
  const heading = h(
    "div",
    { class: "heading" },
    h("p", {}, t("register.write_alias")),
    h("strong", { class: "name" }, t("patient.alias", { alias }), h("br"), key),
  );
  const fields = [placeFields({ ward }), personalFields({}), reportTicks("register")];
  /** @param {Body} body */
  const prepare = (body) => ({ body: { ...body, alias, admit: true }, next: next(key) });
  const screen = formScreen(patient(key), { title: t("register.unknown"), kind: "register", heading, fields, prepare });
  screen.unrecorded = t("register.alias_unrecorded", { alias, wristband: key });
  return open(screen);
}

const details = /** @type {const} */ (["name", "sex", "age", "complaint", "blood_group"]);

/** @param {Chart} chart */
export function detailsForm(chart) {
  // Details differ in no known order, and recording the right ones settles that, though they are those that are shown.
  const inDoubt = chart.alerts.some((alert) => alert.kind === "order" && alert.remedy === t("engine.remedy.details"));
  const fields = [
    text("name", t("register.name"), { value: chart.name, autocapitalize: "words" }),
    inDoubt && chart.alias ? text("alias", t("register.alias"), { ...required, value: chart.alias }) : [],
    personalFields(chart),
    reportTicks("register", chart.report_items),
  ];
  const shown = new Map(Object.entries(chart));
  // A value that no button stands for, such as "F" or "A pos", was never shown, so it cannot have been taken away.
  const hadValue = new Set(Object.keys(read(h("form", {}, personalFields(chart)))));
  if (chart.name) hadValue.add("name");
  /**
   * Only what was changed is written. The rest would undo whatever someone else has corrected meanwhile.
   * @param {Body} filled
   */
  const prepare = (filled) => {
    const confirmed = inDoubt ? ["complaint", "alias"] : [];
    if (chart.alerts.some((alert) => alert.kind === "age") && filled.age) confirmed.push("age");
    const changes = Object.entries(filled).filter(
      ([field, value]) => value !== shown.get(field) || confirmed.includes(field),
    );
    const clear = details.filter(
      (field) => (hadValue.has(field) || confirmed.includes(field)) && filled[field] === undefined,
    );
    if (changes.length + clear.length === 0) throw new Error(t("register.unchanged"));
    return { body: { ...Object.fromEntries(changes), ...(clear.length > 0 && { clear }) } };
  };
  return chartForm(chart, { title: t("chart.details"), kind: "register", fields, prepare });
}

/** @param {Chart} chart */
export function moveForm(chart) {
  /** @param {Body} body */
  const prepare = (body) => {
    if (!body.ward && !body.bed) throw new Error(t("register.needs_place"));
    return { body };
  };
  return chartForm(chart, { title: t("chart.move"), kind: "move", fields: [placeFields(chart.place)], prepare });
}
