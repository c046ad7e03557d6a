// What a patient's chart and a blood unit's have in common: what it may lack, its alerts, and its records.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { correctionForm } from "../forms/correction.js";
import { checkedButton, isUnchecked } from "../forms/checked.js";
import { acknowledgeButton, decideButton } from "../forms/decision.js";
import { addendumForm } from "../forms/plain.js";
import { openRestrictedNote } from "../forms/restricted.js";
import { descriptorOf } from "../kinds.js";
import { open, refresh } from "../navigation.js";
import { button } from "../parts.js";
import { mayWrite } from "../role.js";
import { stateTag } from "../standing.js";
import { alertText, dotted, isToSort, standingAlerts, when } from "../words.js";
/** @import { Chart, Line, Page } from "../types.js" */

/** How many records a chart shows at first, and how many more each time it is asked. */
export const linesAtATime = 30;

/** An outage leaves many notices of late records, which must not bury a conflict. */
const lateAtATime = 3;

/**
 * The chart's one sentence, then every conflict, then the latest records that arrived late.
 * @param {Page} page
 */
export function caveats(page) {
  const alerts = standingAlerts(page.alerts);
  // Two people on one chart have a card of their own, which good news above it would weaken.
  const mixed = alerts.some((alert) => alert.kind === "identity");
  const conflicts = alerts.filter((alert) => alert.kind !== "late" && alert.kind !== "identity" && !isToSort(alert));
  const late = alerts.filter((alert) => alert.kind === "late");
  const more = late.length - lateAtATime;
  return [
    !(mixed && page.complete) && h("p", { class: page.complete ? "lacks" : "lacks caution" }, page.lacks),
    ...conflicts.map((alert) =>
      h(
        "p",
        { class: "problem" },
        alertText(alert),
        alert.hazard && [h("br"), decideButton(alert)],
        alert.kind === "critical" && [h("br"), acknowledgeButton(alert)],
        isUnchecked(alert) && [h("br"), checkedButton(alert)],
      ),
    ),
    ...late.slice(-lateAtATime).map((alert) => h("p", { class: "lacks caution" }, alert.text)),
    more > 0 && h("p", { class: "lacks caution" }, t("history.more_late", { n: more })),
  ];
}

/**
 * @param {Line} line
 * @param {Page} page
 */
function byline({ id, time, author }, page) {
  const given = page.at[id];
  const at = given === undefined ? when(time) : t("history.written_later", { given: when(given), written: when(time) });
  return dotted(at, page.signed[id], author);
}

/**
 * @param {Line} line
 * @param {Page | Chart} page
 */
function row(line, page) {
  const state = page.states[line.id];
  const hazard = page.alerts.find(({ id, hazard }) => hazard && id === line.body?.alert);
  const addendum = descriptorOf(line.kind).form?.addendum !== undefined && !line.struck && "orders" in page;
  return h(
    "li",
    { class: line.missing ? "caution" : undefined },
    h(
      "div",
      {},
      h(line.struck ? "s" : "span", {}, line.text),
      hazard && h("small", {}, hazard.text),
      h("small", {}, byline(line, page)),
      state && stateTag(state),
    ),
    line.kind === "restricted_note" &&
      !line.missing &&
      button(t("roles.open"), () => openRestrictedNote(line), "quiet"),
    mayWrite() && addendum && button(t("history.add"), () => open(addendumForm(page, line)), "quiet"),
    mayWrite() &&
      !line.missing &&
      !line.struck &&
      button(t("history.correct"), () => open(correctionForm(line, page)), "quiet"),
  );
}

/**
 * The records, newest first.
 * @param {Page} page
 * @param {{ lines: number }} query Raised to show earlier records.
 */
export function history(page, query) {
  const showEarlier = () => {
    query.lines += 3 * linesAtATime;
    return refresh();
  };
  return [
    h("h2", {}, t("history.title")),
    h(
      "ol",
      { class: "records" },
      page.timeline.toReversed().map((line) => row(line, page)),
    ),
    page.earlier > 0 && button(t("history.earlier", { n: page.earlier }), showEarlier, "wide"),
  ];
}
