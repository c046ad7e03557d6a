// What needs doing now: one list for the ward.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { growingList } from "../growing.js";
import { listStanding } from "../lacks.js";
import { open, refresh } from "../navigation.js";
import { bedOf, button, section, triageTag } from "../parts.js";
import { siteNow } from "../time.js";
import { dotted, nameOf } from "../words.js";
import { chartScreen } from "./chart.js";
import { flagLine } from "./flag.js";
import { taskLines } from "./tasks.js";
import { worklistScreen } from "./worklist.js";
/** @import { Screen } from "../navigation.js" */
/** @import { DueRow } from "../types.js" */

const firstRows = 6;
const departments = /** @type {const} */ (["lab", "xray"]);
const kinds = ["tourniquet", "packs", "theatre", "dose", "offer", "observations", "referral", "lab", "xray", "other"];

/**
 * @param {DueRow} task
 * @param {string} ward
 */
function row(task, ward) {
  const { patient } = task;
  return h(
    "button",
    { class: "row task", onclick: () => open(chartScreen(patient.key)) },
    triageTag(patient),
    h(
      "span",
      {},
      h("div", {}, dotted(nameOf(patient), bedOf(patient, ward), patient.key)),
      taskLines(task),
      flagLine(patient),
    ),
  );
}

/**
 * The heading that a task goes under. The engine gives them in this order.
 * @param {DueRow} task
 */
function groupOf({ kind, due }) {
  if (kind === "tourniquet") return "tourniquets";
  return due <= siteNow() ? "now" : "soon";
}

/**
 * @param {string} ward
 * @returns {Screen}
 */
export function dueScreen(ward) {
  const list = growingList(firstRows);
  let shownKind = "";
  const draw = async () => {
    const { notice, nothing } = await listStanding();
    const { rows, more, counts } = await call("due", { kind: shownKind, rows: list.rows });
    /** @param {string} kind A second press shows every kind again. */
    const filter = (kind) => {
      const [chosen, n] = [kind === shownKind, counts[kind] ?? 0];
      const onclick = () => {
        shownKind = chosen ? "" : kind;
        return refresh(true);
      };
      return (
        (n > 0 || chosen) && h("button", { "aria-pressed": String(chosen), onclick }, t(`task.all_${kind}`, { n }))
      );
    };
    /** @param {string} group */
    const rowsOf = (group) => rows.filter((task) => groupOf(task) === group).map((task) => row(task, ward));
    return [
      notice,
      h(
        "div",
        { class: "grid" },
        departments.map((one) => button(t(`requests.list_${one}`), () => open(worklistScreen(one)), "quiet")),
      ),
      h("div", { class: "filters" }, kinds.map(filter)),
      ...["tourniquets", "now", "soon"].map((group) => section(t(`task.heading_${group}`), rowsOf(group))),
      rows.length === 0 && nothing(t("task.nothing")),
      list.end(more),
    ];
  };
  return { title: t("task.list_title"), live: true, draw, drawn: list.drawn };
}
