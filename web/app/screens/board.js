// The ward board: everyone in the ward, most urgent first.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { registerForm, registerUnknown } from "../forms/identity.js";
import { listStanding } from "../lacks.js";
import { open, refresh } from "../navigation.js";
import { bedOf, button, empty, section, substances, triageTag } from "../parts.js";
import { count, dotted, nameOf, wardName } from "../words.js";
import { chartScreen } from "./chart.js";
import { dosesToSort, dueLines } from "./drugs.js";
import { toSortCards } from "./stays.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Row } from "../types.js" */

const rowsAtATime = 40;
/** More would push the most urgent patients off the screen. */
const sortedAtATime = 2;

/** @type {Record<string, string>} */
const hazardNames = {
  allergy: "a drug matches an allergy",
  mismatch: "blood of the wrong group was given",
  unfit: "unfit blood was given",
  unit: "a unit is recorded in another patient too",
};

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
      dueLines(patient),
      patient.hazards?.map((kind) => h("small", { class: "danger" }, `Hazard: ${hazardNames[kind] ?? kind}`)),
      patient.to_sort && patient.discharged && h("small", { class: "caution" }, "Discharged, and may be back"),
      patient.shares_bed && h("small", { class: "caution" }, "Another patient is recorded in this bed"),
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
    const toSort = [
      ...patients.flatMap(toSortCards),
      ...patients.flatMap((patient) => dosesToSort(patient, dotted(nameOf(patient), patient.key))),
    ];
    return [
      h(
        "div",
        { class: "grid" },
        button("Register", () => open(registerForm(ward)), "primary"),
        button("Unknown patient", () => registerUnknown(ward)),
      ),
      section("To sort", toSort.slice(0, sortedAtATime)),
      toSort.length > sortedAtATime && empty(`${toSort.length - sortedAtATime} more to sort follow these.`),
      h("h2", {}, count(patients.length, "patient")),
      notice,
      ...patients.slice(0, shown).map((patient) => row(patient, ward)),
      patients.length === 0 && nothing("Nobody is on this board."),
      patients.length > shown && button(`Show more (${patients.length - shown} left)`, showMore, "wide"),
    ];
  };
  return { title: wardName(ward) || "All wards", live: true, draw };
}
