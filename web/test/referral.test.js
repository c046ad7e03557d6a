// One patient's record goes between two sites: from app to app with no server, and between the commands and the console.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { controlsCutOff, phoneScreen, screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits, switchLanguage } from "./wording.js";

/** @type {Site} */
let field;
/** @type {Site} */
let base;
/** @type {Phone} */
let sender;
/** @type {Phone} */
let receiver;

/**
 * Gives the field hospital a patient who has had an operation, and is on an antibiotic.
 * @param {string} key
 * @param {string} name
 */
async function treat(key, name) {
  /** @type {(kind: string, body: object) => Promise<{ id: string }>} */
  const write = (kind, body) => field.api("writes", { type: "patient", key, kind, body });
  await write("register", { name, age: "34", sex: "male", ward: "A", bed: key, admit: true });
  await write("triage", { category: "red" });
  await write("allergy", { substance: "codeine" });
  await write("surgery", { procedure: "fasciotomy" });
  await write("task", { task: "tourniquet", text: "left thigh" });
  const { id } = await write("drug_order", { drug: "gentamicin", dose: "80 mg", route: "IV", every_h: 8 });
  await write("drug_dose", { order: id });
  await write("lab_panel", { hb: "9 g/dl", potassium: "6.9 mmol/l" });
  await write("lab_panel", { hb: "5.1 g/dl" });
}

/**
 * Presses a button that saves a file, and gives the file's path.
 * @param {import("playwright-core").Page} page
 * @param {string} label
 */
async function saved(page, label) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, label)]);
  const path = join(field.folder, download.suggestedFilename());
  await download.saveAs(path);
  return path;
}

before(async () => {
  field = await Site.found();
  base = await Site.found("--name", "Harbour");
  sender = await Phone.enrol(field, { name: "theatre", carer: "Amina" });
  receiver = await Phone.enrol(base, { name: "gate", carer: "Noor", ward: "B" });
  await treat("P-1", "Omar Haddad");
  await treat("P-2", "Yusuf Karim");
});

after(async () => {
  await Promise.all([sender.close(), receiver.close()]);
  await Promise.all([field.destroy(), base.destroy()]);
  assert.deepEqual([...sender.errors, ...receiver.errors], []);
});

test("the commands carry a record, which counts once and is in no daily count", async () => {
  const file = join(field.folder, "yusuf.referral");
  const code = field.run("refer", "--patient", "P-2", "--out", file).split("\n").at(-1) ?? "";
  assert.match(field.run("access"), /P-2.*referral/);
  assert.ok(!readFileSync(file).includes("Yusuf"));
  const counts = async () => (({ rows, uncounted }) => ({ rows, uncounted }))(await base.api("report"));
  const untouched = await counts();
  assert.ok(untouched.rows.length > 0);

  writeFileSync(`${file}.cut`, readFileSync(file).subarray(0, -1));
  assert.throws(() => base.run("admit", "--code", code, `${file}.cut`), /damaged/);
  assert.throws(() => base.run("admit", "--code", "0000-0000", file), /not this file's code/);
  assert.equal(JSON.parse(base.run("status", "--json")).events, 0);

  const said = base.run("admit", "--code", code, file);
  assert.match(said, /Referral from Ridgeback\. Signed by that site's server.* The record is complete/);
  assert.match(said, /Order offered.*gentamicin 80 mg IV every 8 h/);
  const { length } = base.events();
  assert.match(base.run("admit", "--code", code, file), /Records taken in: 0\./);
  assert.equal(base.events().length, length);
  assert.doesNotMatch(JSON.stringify(base.events()), /Omar|\bP-1\b/);
  assert.deepEqual(await counts(), untouched);
});

test("the console sends the patient back, and takes them in, at a phone's size", async (t) => {
  const [here, there] = [await openConsole(base), await openConsole(field)];
  t.after(() => Promise.all([here.context().close(), there.context().close()]));
  await base.api("writes", { type: "patient", key: "P-2", kind: "note", body: { text: "artery repaired" } });
  for (const page of [here, there]) {
    await page.setViewportSize(phoneScreen.viewport);
    await press(page, "Patients");
  }
  await here.getByLabel("Wristband of the patient to refer").fill("P-2");
  await here.getByLabel("Reason for the referral").fill("to recover nearer home");
  await press(here, "Make the referral");
  await there.getByLabel("Referral file").setInputFiles(await saved(here, "Save the referral"));
  await there.getByLabel("Its code").fill(await here.locator("[role=status] code").innerText());
  await press(there, "Open the referral");
  await there.getByText("Referral from Harbour: to recover nearer home").waitFor();
  await press(there, "Take the patient in");
  await there.getByText(/^Taken in: /).waitFor();
  assert.match(JSON.stringify(await field.api("charts/patient/P-2")), /artery repaired \(recorded at Harbour\)/);
  assert.deepEqual(await controlsCutOff(there), []);
  await screenshot(there, "console-admit");
});

test("the console and the command ask whether a chart with the patient's wristband is theirs", async (t) => {
  await treat("P-3", "Sami Nasser");
  await base.api("writes", {
    type: "patient",
    key: "P-3",
    kind: "register",
    body: { admit: true, alias: "Unknown man" },
  });
  const file = join(field.folder, "sami.referral");
  const code = field.run("refer", "--patient", "P-3", "--out", file).split("\n").at(-1) ?? "";
  assert.match(
    base.run("admit", "--code", code, "--dry-run", file),
    /P-3 \(Unknown man\).*Sami Nasser.*--answer P-3=same/,
  );
  assert.match(base.run("admit", "--code", code, "--dry-run", "--answer", "P-3=same", file), /wristband P-3\./);
  assert.match(base.run("access"), /P-3.*beside a referral/);
  const page = await openConsole(base);
  t.after(() => page.context().close());
  await press(page, "Patients");
  await page.getByLabel("Referral file").setInputFiles(file);
  await page.getByLabel("Its code").fill(code);
  await press(page, "Open the referral");
  await page.getByLabel("Are these one patient?").selectOption({ label: "One patient" });
  await press(page, "Take the patient in");
  await page.getByText(/^Taken in: /).waitFor();
  assert.equal((await base.api("charts/patient/P-3")).patient.name, "Sami Nasser");
});

test("continuing an order confirms its next dose, and is checked like any other", async () => {
  await base.api("writes", { type: "patient", key: "P-3", kind: "allergy", body: { substance: "gentamicin" } });
  await receiver.openChart("P-3");
  await receiver.press("Continue it");
  await receiver.fill({ "That is right": true });
  await receiver.press("Record");
  await receiver.page.locator(".finding.danger").waitFor();
  await assertFits(receiver.page, "continue-danger-en");
  await receiver.goOn();
  await receiver.page.locator(".order").waitFor();
  await eventually(async () => {
    const { patient, timeline } = await base.api("charts/patient/P-3");
    const due = patient.doses[0].at + 8 * 3_600_000;
    assert.deepEqual([timeline.at(-1).body.next_dose, patient.orders[0]?.due_at], [due, due]);
  });
  await receiver.press("Ward");
});

test("with no server at either site, one app refers and another takes in, in Arabic", async () => {
  await sender.openChart("P-1");
  await sender.sees("Nothing is missing from this chart.");
  await receiver.record("Register", { Wristband: "P-1", Age: "35" }); // scanned at the gate, before his file came
  await Promise.all([field.stop(), base.stop()]);
  await sender.sees(/^No server: this chart/);
  await sender.record("Refer", {
    "Referred to": "Harbour",
    "Reason for the referral": "vascular repair",
    "Needs on the way": "oxygen and a nurse",
    "Sender's contact": "Dr Amina, channel 4",
  });
  for (const text of [
    "vascular repair",
    "oxygen and a nurse",
    "channel 4",
    "Tourniquet on · left thigh",
    "5.1 g/dl",
    "6.9 mmol/l",
  ]) {
    await sender.page.locator(".paper").getByText(text).waitFor();
  }
  await assertFits(sender.page, "referral-paper-en");
  await sender.press("Send to another site as a file");
  await sender.sees(/It may be incomplete/);
  await assertFits(sender.page, "refer-en");
  const file = await saved(sender.page, "Save the file");
  const code = await sender.page.innerText(".referral-code");
  await sender.page.locator("button.carer").click();
  await sender.page.locator("dialog input").fill("Bashir");
  await sender.press("Continue");
  await sender.page.locator(".referral-code").waitFor({ state: "detached" });
  await sender.press("Send to another site as a file");
  assert.notEqual(await sender.page.innerText(".referral-code"), code);

  const arabic = await switchLanguage(receiver, "ar");
  await receiver.press(arabic("referral.admit"));
  await receiver.page.getByLabel(arabic("referral.file")).setInputFiles(file);
  await receiver.fill({ [arabic("referral.code")]: "1234" });
  await receiver.press(arabic("referral.open"));
  await receiver.sees(arabic("engine.referral.wrongCode"));
  await receiver.fill({ [arabic("referral.code")]: code.toLowerCase() });
  await receiver.press(arabic("referral.open"));
  await receiver.sees(arabic("engine.referral.lacksRecords"));
  await receiver.sees(arabic("referral.whose"));
  assert.equal(await receiver.page.getByText(arabic("referral.take_in")).count(), 0);
  await assertFits(receiver.page, "admit-ar");
  await receiver.press(arabic("referral.same"));
  await receiver.press(arabic("referral.take_in"));
  await receiver.sees(arabic("referral.offers"));
  await assertFits(receiver.page, "received-ar");

  await switchLanguage(receiver, "en");
  await receiver.press("Ward");
  await receiver.sees("Referred orders to continue or decline: gentamicin");
  await receiver.press("To do");
  await receiver.sees("Continue or decline the referred order · gentamicin");
  await receiver.press(/Tourniquet on · left thigh/);
  await receiver.sees("Allergic to codeine");
  await receiver.sees(/Sent by Amina\. Signed by a phone that calls itself theatre/);
  await assertFits(receiver.page, "received-en");
  assert.equal(await receiver.page.locator(".order").count(), 0);
  await receiver.press("Continue it");
  await receiver.fill({ "Another time": true });
  await receiver.press("Record");
  await receiver.sees("Give the time of the next dose.");
  await assertFits(receiver.page, "continue-en");
  await receiver.fill({ "Cannot tell": true });
  await receiver.press("Record");
  await receiver.sees("Nobody could confirm when its next dose is due");
  await receiver.page
    .locator(".order")
    .getByText(/Last given/)
    .waitFor();
  assert.equal(await receiver.page.locator(".offer").count(), 0);
  await receiver.press("Summary");
  await receiver.page.locator(".paper").getByText("fasciotomy (recorded at Ridgeback)").waitFor();
});
