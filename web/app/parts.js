// Small pieces that several screens share.
import { h } from "../common/dom.js";
import { say, t, term } from "../common/messages.js";
import { mayWrite } from "./role.js";
import { capital, distinct, dotted, either, nameOf, wardName } from "./words.js";
/** @import { Child } from "../common/dom.js" */
/** @import { Summary } from "./types.js" */

/**
 * One of the fixed elements of index.html.
 * @param {"site" | "alarm" | "cover" | "app" | "top" | "banners" | "screen" | "receipt" | "tabs"} id
 */
export const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {Child} label
 * @param {() => unknown} onclick
 * @param {string} [style]
 */
export const button = (label, onclick, style) => h("button", { type: "button", class: style, onclick }, label);

/** A button that leads to a record. It is hidden on a phone that may not write. @type {typeof button} */
export const careButton = (label, onclick, style) =>
  Object.assign(button(label, onclick, style), { hidden: !mayWrite() });

/**
 * Shows a dialog over the screen, and resolves once it has been closed. The lock closes it too.
 * @param {HTMLDialogElement} dialog
 * @returns {Promise<void>}
 */
export function showDialog(dialog) {
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((closed) => dialog.addEventListener("close", () => closed(dialog.remove())));
}

/** Closes any open restricted note. One is shown only to whoever opened it, and only over its own chart. */
export function closeRestricted() {
  for (const dialog of document.querySelectorAll("dialog")) if (dialog.matches(".restricted")) dialog.close();
}

/** @param {string} text */
export const empty = (text) => h("p", { class: "empty" }, text);

/**
 * A headed list, or nothing if it has no rows.
 * @param {string} title
 * @param {Node[]} rows
 */
export const section = (title, rows) => rows.length > 0 && h("section", {}, h("h2", {}, title), rows);

/** @param {Pick<Summary, "triage">} patient */
export function triageTag({ triage }) {
  const label = triage.category
    ? term("category", triage.category) + (triage.disputed ? "?" : "")
    : t("patient.no_triage");
  return h("span", { class: "triage", "data-category": triage.category }, label);
}

/**
 * A patient's bed on a ward's board, and where they are if that is elsewhere.
 * @param {Pick<Summary, "place" | "home" | "claimed" | "claimed_beds">} patient
 * @param {string} boardsWard Empty on a board of all wards, where a bed alone could be in any.
 */
export function bedOf({ place, home, claimed, claimed_beds = [] }, boardsWard) {
  const { ward, bed } = home ?? place;
  if (claimed && new Set([ward, ...claimed]).size > 1) {
    // The patient is on several boards, so no bed is shown without its ward.
    const places = [place, ...claimed_beds].map((one) =>
      one.bed ? t("patient.ward_and_bed", { ward: wardName(one.ward), bed: one.bed }) : wardName(one.ward),
    );
    const withoutBed = claimed.filter((name) => ![place, ...claimed_beds].some((one) => one.ward === name));
    return either([...places, ...withoutBed.map(wardName)]);
  }
  return dotted(
    !boardsWard && wardName(ward),
    bed && t("patient.bed", { bed }),
    home && t("patient.now_in", { ward: wardName(place.ward) }),
  );
}

/** @param {Summary} patient */
export const substances = (patient) =>
  say(distinct(patient.allergies.map(({ substance }) => term("class", substance))));

/**
 * Who a patient is, and what they must not be given. It heads the chart and every form.
 * @param {Summary} patient
 */
export function patientHeading(patient) {
  const { key, sex, age, blood_group, group_withheld, place, discharged } = patient;
  const wards = patient.rivals && either(patient.rivals.map((rival) => wardName(rival.place.ward)));
  const where = discharged
    ? t(patient.to_sort ? "patient.discharged_maybe_back" : "patient.discharged", {
        outcome: term("outcome", discharged),
      })
    : patient.claimed
      ? bedOf(patient, "")
      : dotted(wardName(place.ward), place.bed && t("patient.in_bed", { bed: place.bed }));
  const group = group_withheld
    ? t("patient.group_in_doubt")
    : blood_group && t("patient.group", { group: blood_group });
  return h(
    "div",
    { class: "heading" },
    h("div", { class: "split" }, h("strong", { class: "name" }, nameOf(patient)), triageTag(patient)),
    h("p", {}, dotted(key, wards ?? where)),
    h("p", {}, dotted(sex && capital(term("sex", sex)), age && t("patient.age", { age }), group)),
    patient.rivals && h("p", { class: "allergies" }, t("patient.shared_wristband")),
    patient.allergies.length > 0 &&
      h("p", { class: "allergies" }, t("patient.allergic", { substances: substances(patient) })),
    patient.no_known_allergies && h("small", {}, t("patient.no_allergies")),
  );
}
