// One blast casualty's stay, from the gate to evacuation, across an outage and a rebuild. Every tap is counted: a button,
// a choice or a field, on any phone. Scrolling and typed letters are not. journal/the-sites-own-forms.md has the counts.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { indexStructureDefinitionBundle, validateResource } from "@medplum/core";
import { readJson } from "@medplum/definitions";
import { enrolAmongHubs, startHub } from "./native.js";
import { eventually, Site } from "./site.js";
import { assertFits, switchLanguage, translations } from "./wording.js";
/** @import { TestContext } from "node:test" */
/** @import { Phone } from "./phone.js" */

const donation = "Donation number, then the boxed character";
const orderSets = `
Resus | tranexamic acid | 1 g | IV | now
Resus | cefazolin | 2 g | IV | now
Resus | metronidazole | 500 mg | IV | now
Resus | ketamine | 100 mg | IV | now
Resus | rocuronium | 70 mg | IV | now
Resus | calcium gluconate | 3 g | IV | now
After surgery | paracetamol | 1 g | IV | every 6 h
After surgery | morphine | 5 mg | IV | every 4 h
After surgery | omeprazole | 40 mg | IV | every 24 h`;

/** Uses a phone in one language, by the English of what is on its screen. */
class Hands {
  taps = 0;

  /**
   * @param {Phone} phone
   * @param {string} tag
   */
  constructor(phone, tag) {
    this.phone = phone;
    this.page = phone.page;
    this.words = translations(tag);
  }

  /** A whole label, with or without a unit after it. @param {string} english */
  label = (english) => new RegExp(`^(${this.words(english)})( \\(.*\\))?$`, "i");

  /** @param {string | RegExp} name */
  async tap(name) {
    this.taps++;
    await this.phone.press(typeof name === "string" ? this.label(name) : name);
  }

  /**
   * Opens a form, fills it in and records it. A question that it asks costs one more tap.
   * @param {string | RegExp} form
   * @param {Record<string, string | true>} fields By label. "Question > Option" is an option of that question.
   */
  async record(form, fields) {
    await this.tap(form);
    const open = this.page.locator("#screen form");
    for (const [name, value] of Object.entries(fields)) {
      const [option = "", group] = name.split(" > ").reverse();
      const within = group ? open.getByRole("group", { name: this.label(group) }) : open;
      const field = within.getByLabel(this.label(option)).first();
      await (value === true ? field.check() : field.fill(value));
      this.taps++;
    }
    await this.tap("Record");
    const asking = this.page.locator("#screen form:not([inert], :has([inert])) footer .checked"); // it is inert while it records
    await eventually(async () => {
      if (await asking.isVisible()) await asking.click({ timeout: 5000 }).then(() => this.taps++);
      assert.deepEqual(await open.locator("footer").allInnerTexts(), [], `${form} is not recorded`);
    });
    await this.page.locator("#screen[aria-busy]").waitFor({ state: "detached" });
  }

  /** @param {string} english */
  sees = (english) => this.phone.sees(new RegExp(this.words(english), "i"));
}

/** @typedef {{ site: Site, ward: Hands, lab: Hands, tag: string }} Stay */

const omar = /Omar Said/;

/** @param {Stay} stay */
async function atTheGate({ ward }) {
  await ward.record("Register", { Wristband: "P-1", Name: "Omar Said", Age: "34", Male: true });
  await ward.record("Triage", { "Red: immediate": true });
  await ward.record("Tourniquet", { "Which limb, and where": "Right thigh" });
}

/** @param {Stay} stay */
async function inResus({ ward }) {
  await ward.record("Vitals", {
    Pulse: "138",
    "BP systolic": "72",
    "Breaths a minute": "32",
    "SpO₂ %": "86",
    "GCS (3 to 15)": "9",
  });
  const before = ward.taps;
  await ward.record("Drug set", { Resus: true });
  assert.ok(ward.taps - before <= 8, "six drugs take at most 8 taps");
  for (const number of ["WBB-1", "WBB-2"]) await ward.record("Transfuse", { [donation]: number });
  await ward.record("Problem", { "Injury or diagnosis": "Haemothorax", Left: true });
  await ward.record("Problem", { "Injury or diagnosis": "Traumatic amputation below the knee", Right: true });
  await ward.record("Problem", { "Injury or diagnosis": "Fragment wound of the abdomen" });
  await ward.record("Problem", { "Injury or diagnosis": "Burns of both arms, 12%" });
  await ward.record("Tube or line", { "Tracheal tube": true });
  await ward.record("Tube or line", { "Chest drain": true, Left: true });
  await ward.record("Tube or line", { "Central line": true });
  await ward.record("Tube or line", { "Urinary catheter": true });
  await ward.tap("Forms");
  await ward.record("Trauma survey", {
    Blast: true,
    "At risk": true,
    "Reduced on the left": true,
    "Fluid in the abdomen": true,
  });
  await ward.record("Consent", { "Operation and anaesthesia": true, "Emergency: nobody could be asked": true });
  await ward.tap("Back");
}

/** @param {Stay} stay */
async function withNoServer({ site, ward, lab, tag }) {
  await site.destroy();
  for (const { sees } of [ward, lab]) await sees("No server, but in touch with other phones.");
  await ward.record("Lab or X-ray", { "Blood count": true, "Blood gas": true, "Chest X-ray": true });
  await lab.tap("To do");
  await lab.tap("Lab worklist");
  await lab.sees("Blood gas");
  await assertFits(lab.page, `casualty-worklist-${tag}`);
  await lab.record(omar, { Haemoglobin: "5.1 g/dL", pH: "7.02", Potassium: "6.9", Sodium: "139" });
  await lab.phone.button(omar).waitFor({ state: "detached" });
  await lab.tap("Back");
  await lab.tap("X-ray worklist");
  await lab.record(omar, { "What it shows": "Drain well placed, lung up" });
  await ward.sees("A result needs attention now");
  await ward.phone.button(ward.label("Result")).waitFor({ state: "detached" });
  await assertFits(ward.page, `casualty-alert-${tag}`);
  await ward.tap("Acknowledge");
  await ward.phone.button(ward.label("Acknowledge")).waitFor({ state: "detached" });
}

/** @param {Stay} stay */
async function inTheatre({ ward }) {
  await ward.tap("Forms");
  await ward.record("Surgical checklist", {
    "Right patient, side and consent > Yes": true,
    "The team has agreed the plan aloud > Yes": true,
    "Swabs, needles and instruments accounted for > Yes": true,
  });
  await ward.record("Anaesthetic chart", { Pulse: "128", Systolic: "84", Isoflurane: true, Vaporiser: "0.8" });
  await ward.record("Anaesthetic chart", { Pulse: "116", Systolic: "96" });
  await ward.record("Anaesthetic chart", { Pulse: "104", Systolic: "108" });
  await ward.tap("Back");
  await ward.record("Surgery", {
    Procedure: "Laparotomy, and completion of the amputation",
    Findings: "Liver torn, and packed",
    "Packs left in": "4",
  });
  await ward.record("Done", {}); // the tourniquet is due first
}

/** @param {Stay} stay */
async function inIntensiveCare({ site, ward, lab, tag }) {
  await site.serve("--kit", site.kit);
  await eventually(() => assert.ok(site.events().some(({ kind }) => kind === "surgery")));
  await ward.record("Move", { Ward: "ICU" });
  await ward.record("Drug set", { "After surgery": true });
  await ward.record("Note", { Note: "Keep sedated until the packs are out." });
  await ward.tap("Forms");
  await ward.record("ICU chart", { "Controlled by volume": true, "FiO₂": "50", "Deeply sedated": true });
  await ward.record("Next of kin", { Name: "Huda Said", Phone: "0599 123 456" });
  await assertFits(ward.page, `casualty-forms-${tag}`);
  await ward.tap("Back");
  await ward.tap("Trends, fluids and labs");
  await ward.record("Vitals", { Pulse: "98", "BP systolic": "112", "SpO₂ %": "97" });
  await ward.record("Fluids", { "IV fluids": "2000", Drains: "800" });
  await ward.tap("Back");
  await ward.record("Note", { Note: "Physiotherapy: chest clear, stump raised." });
  await ward.record("Lab or X-ray", { "Blood count": true });
  await lab.tap("Back");
  await lab.tap("Lab worklist");
  await lab.record(omar, { Haemoglobin: "8.4 g/dL", Potassium: "4.6" });
  await ward.sees("8.4 g/dL");
}

/** @param {Stay} stay */
async function atEvacuation({ ward, tag }) {
  await ward.record("Refer", {
    "Referred to": "Harbour General",
    "Reason for the referral": "Needs a second look, and burns care",
  });
  await ward.page.locator(".paper").waitFor();
  await assertFits(ward.page, `casualty-paper-${tag}`);
  if (process.env.SHOTS)
    await ward.page.pdf({ path: join(process.env.SHOTS, `casualty-${tag}.pdf`), preferCSSPageSize: true });
  const paper = await ward.page.locator(".paper").innerText();
  const named = [
    ...["Haemothorax", "Traumatic amputation", "Fragment wound", "Burns of both arms"],
    ...["Tracheal tube", "Chest drain", "Central line", "Urinary catheter"],
    ...["5.1 g/dL", "pH 7.02", "6.9 mmol/L", "8.4 g/dL", "Drain well placed"],
    ...["Blast", "Isoflurane", "0.8 %", "Huda Said", "rocuronium", "omeprazole", "Liver torn"],
  ];
  for (const fact of named) assert.match(paper, new RegExp(ward.words(fact), "i"));
  assert.match(
    paper,
    new RegExp(`(${ward.words("Critical")}).*(${ward.words("Haemoglobin")}).*pH.*(${ward.words("Potassium")})`),
  );
}

/**
 * @param {TestContext} t
 * @param {string} tag
 */
export async function blastCasualty(t, tag) {
  const site = await Site.found();
  t.after(() => site.destroy());
  const hubs = [await startHub(site, "desk", "--powered"), await startHub(site, "store")];
  t.after(() => Promise.all(hubs.map((hub) => hub.destroy())));
  writeFileSync(join(site.folder, "sets.txt"), orderSets);
  site.run("setting", "order-sets", join(site.folder, "sets.txt"));
  const phones = await Promise.all([enrolAmongHubs(t, site, "amal", 2), enrolAmongHubs(t, site, "bea", 2, "Lab")]);
  const [ward, lab] = [new Hands(phones[0], tag), new Hands(phones[1], tag)];
  await lab.phone.press("Blood");
  for (const number of ["WBB-1", "WBB-2"])
    await lab.phone.record("Receive", { [donation]: number, "O-": true, "Red cells": true });
  for (const { phone, label } of [ward, lab]) {
    await switchLanguage(phone, tag);
    await phone.press(label("Ward"));
  }
  for (const stage of [atTheGate, inResus, withNoServer, inTheatre, inIntensiveCare, atEvacuation]) {
    await stage({ site, ward, lab, tag });
    t.diagnostic(`${ward.taps + lab.taps} taps after ${stage.name}`);
  }
  assert.ok(ward.taps + lab.taps < 180);
  const kinds = await eventually(() => {
    const all = site.events().map(({ kind }) => kind);
    assert.ok(["referral", "xray_report"].every((kind) => all.includes(kind)));
    return all;
  });
  assert.equal(kinds.filter((kind) => kind === "note").length, 2);
  assert.equal(kinds.filter((kind) => kind === "drug_dose").length, 6);

  const { dataValues } = JSON.parse(site.run("report", "--format", "dhis2", "--partial"));
  const males = dataValues.filter(
    (/** @type {any} */ { dataElement, value }) => dataElement === "MDS_1" && value !== "0",
  );
  assert.deepEqual(
    males.map((/** @type {any} */ one) => [one.categoryOptionCombo, one.value]),
    [["MDS_18_TO_64", "1"]],
  );

  for (const part of ["types", "resources"]) indexStructureDefinitionBundle(readJson(`fhir/r4/profiles-${part}.json`));
  const resources = site
    .run("export", "--format", "fhir")
    .split("\n")
    .map((line) => JSON.parse(line));
  for (const resource of resources) assert.deepEqual(validateResource(resource), [], JSON.stringify(resource));
  assert.equal(resources.filter(({ resourceType }) => resourceType === "QuestionnaireResponse").length, 8);
  assert.deepEqual([...ward.phone.errors, ...lab.phone.errors], []);
}
