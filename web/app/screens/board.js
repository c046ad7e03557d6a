// The ward board: everyone in the ward, most urgent first.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { registerForm, registerUnknown } from "../forms/identity.js";
import { listStanding } from "../lacks.js";
import { open, refresh } from "../navigation.js";
import { bedOf, button, substances, triageTag } from "../parts.js";
import { siteNow, when } from "../time.js";
import { count, dotted, nameOf, wardName } from "../words.js";
import { chartScreen } from "./chart.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Row, Summary } from "../types.js" */

const rowsAtATime = 40;

/** @type {Record<string, string>} */
const hazardNames = {
  allergy: "a drug matches an allergy",
  mismatch: "blood of the wrong group was given",
  unfit: "unfit blood was given",
  unit: "a unit is recorded in another patient too",
};

/**
 * The doses that are due now or, if there are none, the next one.
 * @param {Summary} patient
 */
function dueLine({ due = [] }) {
  const late = due.filter((dose) => dose.at <= siteNow());
  const doses = (late.length > 0 ? late : due.slice(0, 1)).map((dose) => `${dose.drug} ${when(dose.at)}`).join(", ");
  if (late.length > 0) return h("small", { class: "caution" }, `Due: ${doses}`);
  return due.length > 0 && h("small", {}, `Next: ${doses}`);
}

/**
 * @param {Row} patient
 * @param {string} ward
 */
function row(patient, ward) {
  return h(
    "button",
    { class: "row", onclick: () => open(chartScreen(patient.key)) },
    triageTag(patient),
    h(
      "span",
      {},
      h("strong", {}, nameOf(patient)),
      h("small", {}, dotted(bedOf(patient, ward), patient.key, patient.complaint)),
      patient.allergies.length > 0 && h("small", { class: "danger" }, `Allergic to ${substances(patient)}`),
      dueLine(patient),
      patient.hazards?.map((kind) => h("small", { class: "danger" }, `Hazard: ${hazardNames[kind] ?? kind}`)),
      patient.missing > 0 && h("small", { class: "caution" }, `${count(patient.missing, "record")} missing`),
      patient.open_alerts > 0 && h("small", { class: "caution" }, `${count(patient.open_alerts, "alert")} to check`),
    ),
  );
}

/**
 * @param {string} ward
 * @returns {Screen}
 */
export function boardScreen(ward) {
  let shown = rowsAtATime;
  const showMore = () => {
    shown += rowsAtATime;
    return refresh();
  };
  const draw = async () => {
    const { notice, nothing } = await listStanding();
    const patients = await call("board");
    return [
      h(
        "div",
        { class: "grid" },
        button("Register", () => open(registerForm(ward)), "primary"),
        button("Unknown patient", () => registerUnknown(ward)),
      ),
      h("h2", {}, count(patients.length, "patient")),
      notice,
      ...patients.slice(0, shown).map((patient) => row(patient, ward)),
      patients.length === 0 && nothing("Nobody is on this board."),
      patients.length > shown && button(`Show more (${patients.length - shown} left)`, showMore, "wide"),
    ];
  };
  return { title: wardName(ward) || "All wards", live: true, draw };
}
