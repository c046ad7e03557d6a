// A patient's chart.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { transfusionForm } from "../forms/blood.js";
import { allergyForm, noteForm, surgeryForm, triageForm, vitalsForm } from "../forms/care.js";
import { doseForm, orderForm } from "../forms/drugs.js";
import { detailsForm, dischargeForm, moveForm } from "../forms/identity.js";
import { mergeForm } from "../forms/merge.js";
import { photoForm } from "../forms/photo.js";
import { referralForm } from "../forms/referral.js";
import { restrictedNoteForm } from "../forms/restricted.js";
import { taskForm, theatreForm, tourniquetForm } from "../forms/task.js";
import { open, refresh } from "../navigation.js";
import { button, patientHeading } from "../parts.js";
import { reading } from "../reading.js";
import { hasCarers, mayWrite } from "../role.js";
import { vitalsText } from "../words.js";
import { drugSection } from "./drugs.js";
import { flagCard } from "./flag.js";
import { flowsheetScreen } from "./flowsheet.js";
import { caveats, history, linesAtATime } from "./history.js";
import { identityDoubts, unknownWristband } from "./identity.js";
import { paperScreen } from "./paper.js";
import { photoSection } from "./photos.js";
import { receivedSection } from "./received.js";
import { stayLines } from "./stays.js";
import { taskSection } from "./tasks.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart } from "../types.js" */

/** The chart's buttons, by the end of their label's key. @returns {Record<string, (chart: Chart) => Screen>} */
const actions = () => ({
  triage: triageForm,
  vitals: vitalsForm,
  dose: doseForm,
  order: orderForm,
  allergy: allergyForm,
  transfuse: transfusionForm,
  theatre: theatreForm,
  surgery: surgeryForm,
  tourniquet: tourniquetForm,
  task: taskForm,
  note: noteForm,
  photo: photoForm,
  move: moveForm,
  discharge: dischargeForm,
  details: detailsForm,
  merge: mergeForm,
  refer: referralForm,
  summary: (chart) => paperScreen(chart.key),
});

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
    const chart = await call("chart", query);
    note(chart);
    if (chart.records === 0 && !meant) return unknownWristband(chart, openAnyway);
    const { keys, complaint } = chart;
    const buttons = Object.entries(actions())
      .filter(([name]) => mayWrite() || name === "summary")
      .map(([name, form]) => button(t(`chart.${name}`), () => open(form(chart))));
    if (mayWrite() && hasCarers())
      buttons.push(button(t("roles.restricted_note"), () => open(restrictedNoteForm(chart))));
    return [
      patientHeading(chart),
      flagCard(chart),
      ...identityDoubts(chart),
      ...stayLines(chart),
      ...caveats(chart),
      keys.length > 1 && h("p", {}, t("chart.wristbands", { wristbands: keys })),
      complaint && h("p", {}, complaint),
      chart.signs.length > 0 && h("p", {}, vitalsText(chart)),
      button(t("flowsheet.open"), () => open(flowsheetScreen(chart.key)), "quiet wide"),
      taskSection(chart),
      ...receivedSection(chart),
      drugSection(chart),
      h("div", { class: "grid three" }, buttons),
      await photoSection(chart),
      ...history(chart, query),
    ];
  };
  return { title: t("chart.title"), live: true, draw, seen };
}
