// Registers and triages one casualty after another, on one screen: scan the wristband, and press a colour.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { choice, pair, read, text, tick } from "../forms/fields.js";
import { patient } from "../forms/form.js";
import { takenWarning } from "../forms/identity.js";
import { current, open } from "../navigation.js";
import { button, triageTag } from "../parts.js";
import { record } from "../record.js";
import { scanner } from "../scanner.js";
import { deliberate, steady } from "../steady.js";
import { siteNow } from "../time.js";
import { capital, dotted, reason, when } from "../words.js";
import { chartScreen } from "./chart.js";
import { wristbandsScreen } from "./wristbands.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Body, Chart } from "../types.js" */

const categories = ["red", "yellow", "green", "grey", "black"];
const longestWristband = 60;

/**
 * Writes one casualty's records. The engine keeps each once for a token, so a second attempt adds only what the first did not.
 * @param {{ key: string, token: string, registration?: Body, category: string, details: Body }} casualty
 */
async function recordCasualty({ key, token, registration, category, details: { theatre, ...details } }) {
  /** @type {(kind: string, body: Body) => Promise<void>} */
  const write = (kind, body) => record({ ...patient(key), kind, body, form: `${token} ${kind}` });
  if (registration) await write("register", { ...details, ...registration });
  await write("triage", { category });
  if (theatre) await write("task", { task: "theatre", text: details.complaint, due: siteNow() });
}

/**
 * What tells one casualty with no name from another, and the triage that a new one would replace.
 * @param {Chart} chart
 */
function presentState({ triage, complaint, stays }) {
  const arrived = stays.at(-1)?.arrived;
  return dotted(
    triage.category ? t("surge.triaged", { category: term("category", triage.category) }) : t("patient.no_triage"),
    complaint,
    arrived && t("surge.arrived", { time: when(arrived) }),
  );
}

/**
 * How to register what was typed of a patient who is in care, if anything was. Another sex or age than the chart's is
 * written as an arrival, so that the two are compared and neither is lost: it may be somebody else.
 * @param {Chart} chart
 * @param {Body} details
 * @returns {Body | undefined}
 */
function furtherDetails(chart, { sex, age, complaint }) {
  const otherSex = sex && chart.sex && chart.sex !== "unknown" && sex !== chart.sex;
  if (otherSex || (age && chart.age && age !== chart.age)) return { admit: true };
  return (sex ?? age ?? complaint) ? {} : undefined;
}

/**
 * Finds out whether a wristband is already somebody's. A patient who is in care is triaged again, and keeps their place.
 * @param {string} wristband
 * @param {Body} details
 * @returns {Promise<{ key: string, registration?: Body, queued?: boolean, warning?: string, doubts?: string[] }>}
 */
async function checkWristband(wristband, details) {
  if (!wristband) throw new Error(t("surge.needs_wristband"));
  if (wristband.length > longestWristband) throw new Error(t("surge.not_a_wristband"));
  const { ward } = await call("status"); // it may have changed since the screen was opened
  const arrival = { admit: true, ward: ward || undefined };
  const { wearer: key, doubts } = await call("checkWristband", wristband);
  if (!key) return { key: wristband, registration: arrival, doubts };
  const chart = await call("chart", { key, lines: 0 });
  const registration = chart.discharged || chart.records === 0 ? arrival : furtherDetails(chart, details);
  const queued = chart.tasks.some(({ kind, due }) => kind === "theatre" && due <= siteNow());
  return { key, registration, queued, warning: `${await takenWarning(key)} ${presentState(chart)}` };
}

/**
 * The form for one casualty.
 * @param {(key: string, category: string, scannerTypes: boolean, doubts: string[]) => void} done
 */
function casualtyForm(done) {
  const messages = h("div", { role: "alert" });
  const label = text("wristband", t("register.wristband"), { autocapitalize: "characters" });
  const wristband = /** @type {HTMLInputElement} */ (label.querySelector("input"));
  /** A token for each wristband and category that has been tried. @type {Record<string, string>} */
  const tokens = {};
  let madeUp = { key: "", alias: "" };
  let scannerTypes = false;

  /** Shows a wristband that was not typed as if it had been. */
  const filledIn = () => wristband.dispatchEvent(new Event("input", { bubbles: true }));

  async function makeUp() {
    madeUp = await call("unknown");
    wristband.value = madeUp.key;
    filledIn();
    fill(messages, h("p", { class: "lacks caution" }, t("surge.write_alias", madeUp)));
    steady();
  }

  /**
   * @param {string} category
   * @param {string} [warned] The warning that staff have chosen to go past.
   */
  async function attempt(category, warned) {
    const { wristband: typed = "", ...details } = read(form);
    const { key, registration, queued, warning, doubts = [] } = await checkWristband(String(typed), details);
    if (queued) delete details.theatre;
    if (warning && warning !== warned) {
      const onclick = (/** @type {Event} */ press) => deliberate(press) && submit(category, warning);
      const anyway = t("surge.anyway", { category: term("category", category) });
      const confirm = h("button", { type: "button", class: "primary override wide", onclick }, anyway);
      fill(messages, h("p", { class: "problem" }, warning), confirm);
      return steady();
    }
    const token = (tokens[`${key} ${category}`] ??= crypto.randomUUID());
    const alias = key === madeUp.key ? madeUp.alias : undefined;
    await recordCasualty({ key, token, registration, category, details: { ...details, alias } });
    done(key, category, scannerTypes, alias ? [] : doubts);
  }

  /** One attempt is made at a time, on answers that cannot change under it. @type {typeof attempt} */
  async function submit(category, warned) {
    if (form.inert) return;
    form.inert = true;
    await attempt(category, warned).catch((error) => fill(messages, h("p", { class: "problem" }, reason(error))));
    form.inert = false;
  }

  // A scanner types, and its number must replace one that was made up, and not be added to it.
  wristband.addEventListener("beforeinput", () => {
    if (wristband.value === madeUp.key) wristband.select();
  });
  wristband.addEventListener("keydown", ({ key }) => {
    if (key !== "Enter") return;
    scannerTypes = true;
    wristband.select(); // so that a second scan replaces the first, and is not added to it
  });
  const colours = categories.map((category) => {
    const attributes = { type: "button", "data-category": category, onclick: () => submit(category) };
    return h("button", attributes, capital(term("category", category)));
  });
  const form = h(
    "form",
    { class: "intake", onsubmit: (event) => event.preventDefault(), oninput: () => fill(messages) },
    scanner(wristband, filledIn),
    pair(label, button(t("surge.no_wristband"), makeUp, "quiet")),
    pair(text("complaint", t("register.complaint")), text("age", t("register.age"))),
    pair(choice("sex", t("register.sex"), ["female", "male"]), tick("theatre", t("chart.theatre"))),
    h("footer", {}, messages, h("div", { class: "colours" }, colours)),
  );
  return form;
}

/**
 * @returns {Screen}
 */
export function intakeScreen() {
  const [last, next] = [h("div", { role: "status" }), h("div")];
  /** @type {Parameters<typeof casualtyForm>[0]} */
  const done = (key, category, scannerTypes, doubts) => {
    const label = [triageTag({ triage: { category } }), t("surge.last", { wristband: key })];
    fill(
      last,
      button(label, () => open(chartScreen(key)), "row"),
      doubts.map((doubt) => h("p", { class: "lacks caution" }, doubt)),
    );
    fill(next, casualtyForm(done));
    screen.unrecorded = undefined;
    if (scannerTypes && current() === screen) next.querySelector("input")?.focus();
  };
  fill(next, casualtyForm(done));
  const print = button(t("surge.wristbands"), () => open(wristbandsScreen()), "quiet wide");
  /** @type {Screen} */
  const screen = { title: t("surge.intake"), focus: patient(""), draw: () => [next, last, print] };
  return screen;
}
