// Asks whoever takes in a referral whether a chart here is its patient's.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { when } from "../time.js";
import { capital, dotted, nameOf, wardName } from "../words.js";
/** @import { Person } from "../types.js" */

/**
 * @param {string} title
 * @param {Person} person
 */
function described(title, person) {
  const { wristband, sex, age, born, blood_group, complaint, allergies, place, arrived, discharged } = person;
  const where = discharged
    ? t("patient.discharged", { outcome: term("outcome", discharged) })
    : dotted(place && wardName(place.ward), place?.bed && t("patient.in_bed", { bed: place.bed }));
  return h(
    "div",
    { class: "heading" },
    h("small", {}, title),
    h("strong", { class: "name" }, nameOf(person)),
    h(
      "p",
      {},
      dotted(
        wristband,
        sex && capital(term("sex", sex)),
        age && t("patient.age", { age }),
        born && t("patient.born", { date: born }),
        blood_group && t("patient.group", { group: blood_group }),
        complaint,
      ),
    ),
    arrived && h("p", {}, dotted(where, t("paper.arrived", { time: when(arrived) }))),
    allergies.length > 0 && h("p", { class: "allergies" }, t("patient.allergic", { substances: allergies })),
  );
}

/**
 * @param {Person} referred
 * @param {Person} chart
 * @param {string | undefined} chosen
 * @param {(answer: string) => unknown} choose
 */
export function whoseCard(referred, chart, chosen, choose) {
  const labels = {
    same: t("referral.same"),
    different: t("referral.different"),
    cannot_tell: t("referral.cannot_tell"),
  };
  const answers = Object.entries(labels).map(([answer, label]) =>
    h("button", { type: "button", "aria-pressed": String(answer === chosen), onclick: () => choose(answer) }, label),
  );
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("referral.whose")),
    described(t("referral.in_file"), referred),
    described(t("referral.chart_here"), chart),
    h("div", { class: "filters" }, answers),
  );
}
