// The ward board: everyone in the ward, most urgent first.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { registerForm, registerUnknown } from "../forms/identity.js";
import { growingList } from "../growing.js";
import { listStanding } from "../lacks.js";
import { open } from "../navigation.js";
import { bedOf, button, careButton, empty, section, substances, triageTag } from "../parts.js";
import { dotted, nameOf, wardName } from "../words.js";
import { chartScreen } from "./chart.js";
import { dosesToSort, dueLines } from "./drugs.js";
import { flagLine } from "./flag.js";
import { intakeScreen } from "./intake.js";
import { overviewScreen } from "./overview.js";
import { toSortCards } from "./stays.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Row } from "../types.js" */

const firstRows = 8;
/** More would push the most urgent patients off the screen. */
const sortedAtATime = 2;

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
      flagLine(patient),
      patient.allergies.length > 0 &&
        h("small", { class: "danger" }, t("patient.allergic", { substances: substances(patient) })),
      dueLines(patient),
      patient.offered && h("small", { class: "caution" }, t("board.offered", { drugs: patient.offered })),
      patient.hazards?.map((kind) => h("small", { class: "danger" }, t(`board.hazard.${kind}`))),
      patient.to_sort && patient.discharged && h("small", { class: "caution" }, t("board.maybe_back")),
      patient.shares_bed && h("small", { class: "caution" }, t("board.shares_bed")),
      patient.missing > 0 && h("small", { class: "caution" }, t("board.missing", { n: patient.missing })),
      patient.open_alerts > 0 && h("small", { class: "caution" }, t("board.alerts", { n: patient.open_alerts })),
    ),
  );
}

/**
 * @param {string} ward
 * @returns {Screen}
 */
export function boardScreen(ward) {
  const list = growingList(firstRows);
  const draw = async () => {
    const { notice, nothing } = await listStanding();
    const { rows, to_sort, patients } = await call("boardTop", list.rows);
    const toSort = [
      ...to_sort.flatMap((patient) => toSortCards(patient, chartScreen)),
      ...to_sort.flatMap((patient) => dosesToSort(patient, dotted(nameOf(patient), patient.key))),
    ];
    return [
      h(
        "div",
        { class: "grid" },
        careButton(t("register.title"), () => open(registerForm(ward, chartScreen)), "primary"),
        button(t("register.unknown"), () => registerUnknown(ward, chartScreen)),
        careButton(t("surge.intake"), () => open(intakeScreen()), "quiet"),
        button(t("surge.overview"), () => open(overviewScreen()), "quiet"),
      ),
      section(t("board.to_sort"), toSort.slice(0, sortedAtATime)),
      toSort.length > sortedAtATime && empty(t("board.more_to_sort", { n: toSort.length - sortedAtATime })),
      h("h2", {}, t("board.patients", { n: patients })),
      notice,
      ...rows.map((patient) => row(patient, ward)),
      patients === 0 && nothing(t("board.nobody")),
      list.end(patients - list.rows),
    ];
  };
  return { title: wardName(ward) || t("board.all_wards"), live: true, draw, drawn: list.drawn };
}
