// The summary that leaves with a patient who is discharged or referred. It is made on the phone, with or without a server.
// Paper is read days later and far away, so no time on it is relative to today. Its heading names the zone.
import { h } from "../../common/dom.js";
import { say, t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { open, printAfresh } from "../navigation.js";
import { button, section } from "../parts.js";
import { mayWrite } from "../role.js";
import { dated, inFull, siteNow } from "../time.js";
import { alertText, capital, decidedHazards, distinct, dotted, nameOf, standingAlerts, wardName } from "../words.js";
import { orderLines } from "./drugs.js";
import { fluidsText, itemsOnPaper } from "./items.js";
import { referScreen } from "./refer.js";
import { taskLines } from "./tasks.js";
/** @import { Child } from "../../common/dom.js" */
/** @import { Screen } from "../navigation.js" */
/** @import { Course, Dated, Order, Paper } from "../types.js" */

/** @param {...Child} children */
const line = (...children) => h("p", {}, ...children);

/** @param {Dated} record */
const entry = ({ at, text, by }) => line(text, h("small", {}, dotted(dated(at), by)));

/** @param {Course} course */
const courseEntry = ({ doses, first, last }) =>
  line(
    last.text,
    h(
      "small",
      {},
      dotted(
        t("paper.last_dose", { time: dated(last.at) }),
        last.by,
        doses > 1 && t("paper.doses", { n: doses, time: dated(first) }),
      ),
    ),
  );

/** @param {Order} order */
const orderEntry = (order) => line(orderLines(order, dated));

/** @param {Paper} paper */
function titleOf({ discharged, to_sort }) {
  if (discharged === "died" || (discharged && to_sort)) return t("paper.of_care");
  return discharged && discharged !== "transferred" ? t("paper.of_discharge") : t("paper.of_referral");
}

/**
 * What the reader must know of the paper itself.
 * @param {Paper} paper
 */
function standing(paper) {
  const unsaved = paper.unsaved > 0 && t("paper.unsaved", { n: paper.unsaved });
  const conflicts = standingAlerts(paper.alerts).filter((alert) => alert.kind !== "late");
  return [
    (paper.lacks || unsaved) && h("p", { class: "lacks caution" }, paper.lacks, unsaved && ` ${unsaved}`),
    ...conflicts.map((alert) => h("p", { class: "problem" }, alertText(alert))),
  ];
}

/** @param {Paper} paper */
function identity(paper) {
  const { keys, key, sex, age, born, blood_group, group_withheld, allergies, triage } = paper;
  const group = group_withheld ? t("paper.group_in_doubt") : blood_group && t("paper.group", { group: blood_group });
  const listed = allergies.map(({ substance: stored, reaction, severity }) => {
    const substance = term("class", stored);
    const effect = say([reaction, term("severity", severity)]);
    return effect ? t("paper.allergy", { substance, effect }) : substance;
  });
  return h(
    "div",
    { class: "heading" },
    h("strong", { class: "name" }, nameOf(paper)),
    line(
      dotted(
        t("paper.wristband", { keys: say(keys) || key }),
        capital(term("sex", sex)),
        age && t("patient.age", { age }),
        born && t("patient.born", { date: born }),
      ),
    ),
    line(
      dotted(
        triage.category &&
          t(triage.disputed ? "paper.triage_disputed" : "paper.triage", {
            category: term("category", triage.category),
          }),
        group,
      ),
    ),
    listed.length > 0
      ? h("p", { class: "allergies" }, t("patient.allergic", { substances: distinct(listed) }))
      : line(paper.no_known_allergies ? t("paper.no_allergies") : t("paper.ask_allergies")),
  );
}

/** @param {Paper} paper */
function stay({ arrived, complaint, discharge, discharged, place }) {
  const present = discharged
    ? t("patient.discharged", { outcome: term("outcome", discharged) })
    : dotted(t("paper.not_discharged"), wardName(place.ward));
  return [
    line(complaint, arrived && h("small", {}, t("paper.arrived", { time: dated(arrived) }))),
    discharge ? entry(discharge) : line(present),
  ];
}

/** @param {Paper} paper */
const letter = (paper) =>
  Object.entries(paper.letter).map(([name, text]) => line(h("small", {}, t(`referral.${name}`)), text));

/**
 * The latest of each sign, by when it was taken.
 * @param {Paper} paper
 */
function signs({ signs }) {
  const times = [...new Set(signs.map((sign) => sign.at))].sort((a, b) => b - a);
  return times.map((at) => {
    const taken = signs.filter((sign) => sign.at === at);
    const readings = taken.map(({ name, value, unlikely }) =>
      t(unlikely ? "chart.unlikely_sign" : "chart.sign", { name, value }),
    );
    return entry({ at, text: say(readings), by: "" });
  });
}

/**
 * Gives paper.css the texts that it prints at the foot of every page.
 * @param {Record<string, string>} texts
 */
function setFooter(texts) {
  for (const [name, text] of Object.entries(texts))
    document.documentElement.style.setProperty(`--${name}`, `"${CSS.escape(text)}"`);
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function paperScreen(key) {
  const draw = async () => {
    const paper = await call("paper", key);
    const { name } = await call("status");
    setFooter({
      patient: dotted(nameOf(paper), paper.key),
      page: `${t("paper.page")} `,
      of: ` ${t("paper.page_of")} `,
    });
    const notes = paper.earlier_notes > 0 ? t("paper.latest_notes") : t("paper.notes");
    return [
      button(t("paper.print"), printAfresh, "primary wide"),
      mayWrite() && button(t("referral.send"), () => open(referScreen(paper)), "wide"),
      h(
        "article",
        { class: "paper" },
        h("h2", {}, titleOf(paper)),
        h("small", {}, t("paper.made", { time: inFull(siteNow()), phone: name })),
        identity(paper),
        standing(paper),
        section(
          t("paper.hazards"),
          decidedHazards(paper.alerts, dated).map((text) => line(text)),
        ),
        section(t("referral.heading"), letter(paper)),
        itemsOnPaper(paper, dated),
        section(
          t("paper.tasks"),
          paper.tasks.map((task) => line(taskLines(task, dated))),
        ),
        section(t("paper.stay"), stay(paper)),
        section(t("paper.operations"), [...paper.operations, ...(paper.taken_out ?? [])].map(entry)),
        section(t("paper.blood"), paper.blood.map(entry)),
        section(
          paper.discharged
            ? t(paper.to_sort ? "paper.orders_at_end_or_since" : "paper.orders_at_end")
            : t("paper.orders"),
          paper.orders.map(orderEntry),
        ),
        section(t("paper.courses"), paper.courses.map(courseEntry)),
        section(t("paper.signs"), signs(paper)),
        section(t("paper.labs"), paper.labs.map(entry)),
        section(t("task.xray"), paper.xrays.map(entry)),
        section(t("flowsheet.fluids"), paper.fluids ? [line(fluidsText(paper))] : []),
        section(
          t("forms.title"),
          paper.answered
            .filter(({ body }) => body.on_paper !== false)
            .toReversed()
            .map(entry),
        ),
        section(notes, paper.notes.map(entry)),
        h("p", { class: "signature" }, t("paper.signature", { patient: [nameOf(paper), paper.key] })),
      ),
    ];
  };
  return { title: t("chart.summary"), live: true, draw };
}
