// A patient's chart.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { allergyForm } from "../forms/allergy.js";
import { transfusionForm } from "../forms/blood.js";
import { doseForm, orderForm } from "../forms/drugs.js";
import { detailsForm, moveForm } from "../forms/identity.js";
import { mergeForm } from "../forms/merge.js";
import { orderSetForm } from "../forms/orderset.js";
import { photoForm } from "../forms/photo.js";
import { requestForm } from "../forms/requests.js";
import { restrictedNoteForm } from "../forms/restricted.js";
import { taskForm, theatreForm, tourniquetForm } from "../forms/task.js";
import { open, refresh } from "../navigation.js";
import { button, patientHeading } from "../parts.js";
import { reading } from "../reading.js";
import { hasCarers, mayWrite } from "../role.js";
import { vitalsText } from "../words.js";
import { formButtons } from "./buttons.js";
import { drugSection } from "./drugs.js";
import { flagCard } from "./flag.js";
import { flowsheetScreen } from "./flowsheet.js";
import { formsScreen } from "./forms.js";
import { caveats, history, linesAtATime } from "./history.js";
import { identityDoubts, unknownWristband } from "./identity.js";
import { itemSections, measuredLines } from "./items.js";
import { paperScreen } from "./paper.js";
import { allowingForPictures, photoSection } from "./photos.js";
import { receivedSection } from "./received.js";
import { stayLines } from "./stays.js";
import { taskSection } from "./tasks.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart } from "../types.js" */

/** The buttons whose screens have rules of their own, by the end of their label's key, each with its place among the rest. */
const ruled = /** @type {const} */ ([
  [40, "order", orderForm],
  [50, "allergy", allergyForm],
  [60, "transfuse", transfusionForm],
  [70, "theatre", theatreForm],
  [90, "tourniquet", tourniquetForm],
  [100, "task", taskForm],
  [108, "request", requestForm],
  [120, "photo", photoForm],
  [130, "move", moveForm],
  [150, "details", detailsForm],
  [160, "merge", mergeForm],
]);

/** @param {Chart} chart */
function actionButtons(chart) {
  const summary = button(t("chart.summary"), () => open(paperScreen(chart.key)));
  if (!mayWrite()) return [summary, button(t("forms.title"), () => open(formsScreen(chart.key)))];
  const own = ruled.map(([place, name, form]) => ({ place, label: t(`chart.${name}`), form: () => form(chart) }));
  return [
    formButtons(chart, "chart", [...own, { place: 106, label: t("forms.title"), form: () => formsScreen(chart.key) }]),
    summary,
    hasCarers() && button(t("roles.restricted_note"), () => open(restrictedNoteForm(chart))),
  ];
}

/**
 * What is recorded most stays at the foot of the screen, however long the chart is.
 * @param {Chart} chart
 * @param {boolean} hasSets
 */
function bedsideBar(chart, hasSets) {
  const dose = { place: 20, label: t("chart.dose"), form: () => doseForm(chart) };
  const set = { place: 30, label: t("sets.title"), form: () => orderSetForm(chart) };
  return mayWrite() && h("div", { class: "bedside" }, formButtons(chart, "bar", hasSets ? [dose, set] : [dose]));
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function chartScreen(key) {
  const query = { key, lines: linesAtATime, tentative: true };
  const { note, seen } = reading();
  let meant = false; // the wristband is right, though it has no records
  const openAnyway = () => {
    meant = true;
    return refresh();
  };
  const draw = async () => {
    const sets = await call("orderSets");
    const chart = await call("chart", query);
    note(chart);
    if (chart.records === 0 && !meant) return unknownWristband(chart, openAnyway, chartScreen);
    const { keys, complaint } = chart;
    return [
      patientHeading(chart),
      flagCard(chart),
      ...identityDoubts(chart),
      ...stayLines(chart),
      ...caveats(allowingForPictures(chart)),
      keys.length > 1 && h("p", {}, t("chart.wristbands", { wristbands: keys })),
      complaint && h("p", {}, complaint),
      ...itemSections(chart),
      chart.signs.length > 0 && h("p", {}, vitalsText(chart)),
      ...measuredLines(chart),
      button(t("flowsheet.open"), () => open(flowsheetScreen(chart.key)), "quiet wide"),
      taskSection(chart),
      ...receivedSection(chart),
      drugSection(chart),
      h("div", { class: "grid three" }, actionButtons(chart)),
      photoSection(chart),
      ...history(chart, query),
      bedsideBar(chart, sets.length > 0),
    ];
  };
  return { title: t("chart.title"), live: true, draw, seen };
}
