// Small pieces that several screens share.
import { h } from "../common/dom.js";
import { capital, distinct, dotted, nameOf, wardName } from "./words.js";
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

/** @param {string} text */
export const empty = (text) => h("p", { class: "empty" }, text);

/**
 * A headed list, or nothing if it has no rows.
 * @param {string} title
 * @param {Node[]} rows
 */
export const section = (title, rows) => rows.length > 0 && h("section", {}, h("h2", {}, title), rows);

/** What each category means. A colour is never shown without its name. */
export const meanings = new Map([
  ["red", "Immediate"],
  ["yellow", "Delayed"],
  ["green", "Minor"],
  ["grey", "Expectant"],
  ["black", "Dead or expectant"],
]);

/** @param {Summary} patient */
export function triageTag({ triage }) {
  const label = triage.category ? triage.category + (triage.disputed ? "?" : "") : "No triage";
  return h("span", { class: "triage", "data-category": triage.category }, label);
}

/**
 * A patient's bed on a ward's board, and where they are if that is elsewhere.
 * @param {Summary} patient
 * @param {string} boardsWard Empty on a board of all wards, where a bed alone could be in any.
 */
export function bedOf({ place, home, claimed, claimed_beds = [] }, boardsWard) {
  const { ward, bed } = home ?? place;
  if (claimed && new Set([ward, ...claimed]).size > 1) {
    // The patient is on several boards, so no bed is shown without its ward.
    const places = [place, ...claimed_beds].map((one) => `${wardName(one.ward)}${one.bed ? `, bed ${one.bed}` : ""}`);
    const withoutBed = claimed.filter((name) => ![place, ...claimed_beds].some((one) => one.ward === name));
    return [...new Set([...places, ...withoutBed.map(wardName)])].filter(Boolean).join(" or ");
  }
  return dotted(!boardsWard && wardName(ward), bed && `Bed ${bed}`, home && `Now in ${wardName(place.ward)}`);
}

/** @param {Summary} patient */
export const substances = (patient) => distinct(patient.allergies.map((allergy) => allergy.substance)).join(", ");

/**
 * Who a patient is, and what they must not be given. It heads the chart and every form.
 * @param {Summary} patient
 */
export function patientHeading(patient) {
  const { key, sex, age, blood_group, group_withheld, place, discharged } = patient;
  const wards = patient.rivals && [...new Set(patient.rivals.map((rival) => wardName(rival.place.ward)))].join(" or ");
  const where = discharged
    ? `Discharged: ${discharged}${patient.to_sort ? ", and may be back" : ""}`
    : patient.claimed
      ? bedOf(patient, "")
      : dotted(wardName(place.ward), place.bed && `bed ${place.bed}`);
  const group = group_withheld ? "group in doubt" : blood_group && `group ${blood_group}`;
  return h(
    "div",
    { class: "heading" },
    h("div", { class: "split" }, h("strong", { class: "name" }, nameOf(patient)), triageTag(patient)),
    h("p", {}, dotted(key, wards ?? where)),
    h("p", {}, dotted(sex && capital(sex), age && `age ${age}`, group)),
    patient.rivals && h("p", { class: "allergies" }, "This wristband may be on more than one person"),
    patient.allergies.length > 0 && h("p", { class: "allergies" }, `Allergic to ${substances(patient)}`),
    patient.no_known_allergies && h("small", {}, "No known drug allergies"),
  );
}
