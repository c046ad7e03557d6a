// One shift on a ward. Ordinary care is never stopped, and every danger that is planted in it is caught.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { holdBack } from "./holdback.js";
import { enrolAmongHubs, startHub } from "./native.js";
import { eventually, Site } from "./site.js";
import { checkedWithServer } from "./ward.js";
import { assertFits, switchLanguage } from "./wording.js";
/** @import { TestContext } from "node:test" */
/** @import { Phone } from "./phone.js" */
/** @typedef {Record<string, string | true>} Fields */

const [amount, every, number] = [
  "Amount, with its unit",
  "Every how many hours",
  "Donation number, then the boxed character",
];

/** @type {(drug: string, dose: string) => Fields} */
const scheduled = (drug, dose) => ({ Drug: drug, IV: true, Scheduled: true, [amount]: dose, [every]: "8" });

/**
 * Presses Record, and gives the level and the words of each finding. There are none if the form was recorded.
 * @param {Phone} phone
 */
async function submit(phone) {
  await phone.submit();
  const findings = phone.page.locator("footer :is(.finding, .problem)");
  await findings.or(phone.page.locator("#screen:not(:has(form))")).first().waitFor();
  const shown = await findings.evaluateAll((all) => all.map((one) => `${one.classList[1]}: ${one.textContent}`));
  return shown.join("\n");
}

/**
 * @param {Phone} phone
 * @param {string} form
 * @param {Fields} fields
 */
async function start(phone, form, fields = {}) {
  await phone.press(form);
  await phone.fill(fields);
}

/** Records a form with one press. @type {typeof start} */
async function ordinary(phone, form, fields) {
  await start(phone, form, fields);
  assert.equal(await submit(phone), "");
}

/**
 * Checks all that the open form is stopped by, and throws it away.
 * @param {Phone} phone
 * @param {RegExp} findings
 */
async function caught(phone, findings) {
  assert.match(await submit(phone), findings);
  await throwAway(phone);
}

/** @param {Phone} phone */
async function throwAway(phone) {
  await phone.page.goBack();
  await phone.button("Throw it away").or(phone.page.locator("#screen:not(:has(form))")).first().waitFor();
  if (await phone.button("Throw it away").isVisible()) await phone.press("Throw it away");
}

/**
 * @param {Phone} phone
 * @param {string} name
 */
const pick = (phone, name) => phone.page.getByRole("option", { name, exact: true }).click();

/**
 * Opens the form for a dose of one of the open chart's orders.
 * @param {Phone} phone
 * @param {string} drug
 */
async function give(phone, drug) {
  await phone.page.locator(".order", { hasText: drug }).getByRole("button", { name: "Give" }).click();
  await phone.button("Record").waitFor();
}

/**
 * Saves a record from a colleague's phone with no form, so that it can come a moment before a press on another.
 * @param {Phone} phone
 * @param {object} write
 */
const save = (phone, write) =>
  phone.page.evaluate(`import("/app/engine.js").then(({ call }) => call("write", ${JSON.stringify(write)}))`);

/**
 * @param {TestContext} t
 * @param {boolean} served Whether the server stays, or only a hub.
 */
async function shift(t, served) {
  const site = await Site.found();
  t.after(() => site.destroy());
  writeFileSync(join(site.folder, "beds"), "A: 1-4\nB: 1-4\n");
  site.run("setting", "beds", join(site.folder, "beds"));
  // With a server, phones take turns to keep copies of new writes. These often leave the doctor's phone with none.
  for (const name of served ? ["desk", "store", "lab"] : ["desk"]) {
    const hub = await startHub(site, name, "--powered");
    t.after(() => hub.destroy());
  }
  const hubs = served ? 3 : 1;
  const [doctor, nurse] = await Promise.all([
    enrolAmongHubs(t, site, "amal", hubs),
    enrolAmongHubs(t, site, "bea", hubs),
  ]);
  for (const [key, group] of Object.entries({ "WBB-1": "O-", "WBB-2": "A+", "WBB-3": "O-" })) {
    const body = { group, product: "red_cells", expires: "2099-01-01" };
    await save(nurse, { type: "blood_unit", key, kind: "blood_receive", body });
  }
  await save(nurse, { type: "patient", key: "B-1", kind: "register", body: { name: "Cy", ward: "B", bed: "bed 2" } });
  await eventually(() => assert.ok(site.events().some(({ key }) => key === "B-1")));
  await Promise.all([doctor, nurse].map(checkedWithServer));
  if (!served) {
    await site.destroy();
    for (const phone of [doctor, nurse]) await phone.sees("No server, but in touch with other phones.");
    doctor.hubStays = nurse.hubStays = true;
  }

  /**
   * Saves a colleague's record between two of the doctor's syncs, and checks that the doctor's open form is stopped by it.
   * @param {object} write
   * @param {RegExp} findings
   */
  async function caughtAtOnce(write, findings) {
    await doctor.page.evaluate(holdBack("work"));
    const id = await save(nurse, write);
    const { type, key, kind } = /** @type {{ type: string, key: string, kind: string }} */ (write);
    const chart = `call("${type === "patient" ? "chart" : "unit"}", { key: "${key}", lines: 1 })`;
    const state = `import("/app/engine.js").then(({ call }) => ${chart}).then(({ states }) => states["${id}"])`;
    // Only a dose's form calls colleagues. Any other can find only what has reached the server or the hub.
    if (served || kind !== "drug_dose")
      await eventually(async () => assert.notEqual(await nurse.page.evaluate(state), "local"));
    assert.match(await submit(doctor).finally(() => doctor.page.evaluate("release()")), findings);
    await throwAway(doctor);
  }

  await t.test("ordinary care takes one press", async () => {
    await start(doctor, "Register", { Wristband: "P-1", Name: "Omar", Age: "30", "O+": true });
    await pick(doctor, "3");
    assert.equal(await submit(doctor), "");
    await ordinary(doctor, "Allergy", { "Food or other": true, Eggs: true });
    await start(doctor, "Allergy", { "Allergic to": "penic" });
    await pick(doctor, "penicillins");
    assert.equal(await submit(doctor), "");
    await ordinary(doctor, "Order", scheduled("paracetamol", "1 g"));
    await start(doctor, "Order", scheduled("morp", "5 mg"));
    await pick(doctor, "morphine");
    assert.equal(await submit(doctor), "");
    await ordinary(doctor, "Order", {
      Drug: "Ringer's",
      IV: true,
      Infusion: true,
      "Rate, such as 100 ml/h": "125 ml/h",
    });
    await ordinary(doctor, "Dose", { Drug: "tetanus toxoid", IM: true, [amount]: "0.5 ml" });
    await nurse.openChart("P-1");
    await nurse.sees("Allergic to eggs, penicillins");
    await give(nurse, "paracetamol");
    assert.equal(await submit(nurse), "");
    await ordinary(nurse, "Dose", { Drug: "saline", IV: true, [amount]: "500 ml" });
    await ordinary(nurse, "Transfuse", { [number]: "WBB-1" });
    await ordinary(nurse, "Move", { Ward: "Theatre" });
    await ordinary(nurse, "Move", { Ward: "A", Bed: "bed 3" });
    await nurse.sees("Ward A · bed 3");
    await doctor.press("Ward");
    await ordinary(doctor, "Register", { Wristband: "P-2", Name: "Lina", "O+": true });
    await ordinary(doctor, "Allergy", { "Not asked, or cannot say": true });
    await ordinary(doctor, "Order", scheduled("cefazolin", "2 g"));
    assert.doesNotMatch(await doctor.page.innerText(".heading"), /allerg/i);
  });

  await t.test("what a colleague saved a moment before is caught", async () => {
    await start(doctor, "Order", scheduled("metronidazole", "500 mg"));
    await caughtAtOnce(
      { type: "patient", key: "P-2", kind: "allergy", body: { substance: "Flagil" } },
      /^danger: Allergic to Flagil\.$/,
    );
    await start(doctor, "Transfuse", { [number]: "WBB-3" });
    await caughtAtOnce(
      { type: "blood_unit", key: "WBB-3", kind: "blood_discard", body: { reason: "clots" } },
      /^danger: This unit was discarded\.$/,
    );
    await start(doctor, "Move", { Ward: "B", Bed: "4" });
    await caughtAtOnce(
      { type: "patient", key: "B-2", kind: "register", body: { name: "Di", ward: "B", bed: "4" } },
      /^question: .*Di.* is already in bed 4\.$/,
    );
    await give(doctor, "cefazolin");
    await caughtAtOnce(
      { type: "patient", key: "P-2", kind: "drug_dose", body: { drug: "cefazolin", dose: "2 g" } },
      /^danger: .*This dose is early/s,
    );
  });

  await t.test("so is each other danger and slip", async () => {
    await start(doctor, "Transfuse", { [number]: "WBB-2" });
    await caught(doctor, /^danger: Not compatible[^\n]*$/);
    await start(doctor, "Order", scheduled("morphine", "100 mg"));
    await caught(doctor, /^question: 100 mg is over[^\n]*$/);
    await start(doctor, "Move", { Ward: "B", Bed: "B2" });
    await caught(doctor, /^question: .*Cy.* is already in bed B2\.$/);
    await doctor.openChart("P-1");
    await give(doctor, "morphine");
    await doctor.fill({ [amount]: "15 mg" });
    await caught(doctor, /^danger: The order is for 5 mg, and this is 15 mg\.$/);
  });

  await t.test("a danger needs a reason, which is stored and covers the order's doses", async () => {
    await start(doctor, "Order", scheduled("amoxicillin", "1 g"));
    assert.equal(
      await submit(doctor),
      "danger: Allergic to penicillins. Amoxicillin is in the same class: penicillins.",
    );
    assert.doesNotMatch(await doctor.page.innerText("form"), /not in the table|not recognised/);
    await doctor.press("Record anyway");
    await doctor.sees("Not recorded yet. Give a reason");
    await assertFits(doctor.page, "shift-danger");
    await doctor.goOn("Took it last month");
    await doctor.sees("Recorded despite a warning: Took it last month");
    await give(nurse, "amoxicillin");
    await nurse.sees("Decided to go on: Took it last month");
    await assertFits(nurse.page, "shift-note");
    assert.equal(await submit(nurse), "");
  });
  return doctor;
}

test("a shift with only a hub", (t) => shift(t, false).then(() => {}));

test("a shift with a server", async (t) => {
  const doctor = await shift(t, true);

  await t.test("an allergy that is in no list is asked about until somebody says that it is no drug", async () => {
    await doctor.press("Ward");
    await ordinary(doctor, "Register", { Wristband: "P-3" });
    await doctor.record("Allergy", { "Allergic to": "durian" }, "“durian” is not in the lists");
    await start(doctor, "Order", scheduled("ketamine", "20 mg"));
    assert.match(await submit(doctor), /^question: The allergy to “durian” was not recognised[^\n]*$/);
    await doctor.fill({ "It is not a drug: do not ask again": true });
    await assertFits(doctor.page, "shift-question");
    await doctor.goOn();
    await ordinary(doctor, "Order", scheduled("ibuprofen", "400 mg"));
  });

  await t.test("a reason on a dose covers later ones only if its tick says so", async () => {
    const covers = doctor.page.getByLabel("This reason covers the order's later doses too");
    await doctor.record("Allergy", { "A class of drugs": true, NSAIDs: true }, "There is an open order for ibuprofen");
    for (const lasting of [false, true]) {
      await give(doctor, "ibuprofen");
      assert.match(await submit(doctor), /^danger: Allergic to NSAIDs/);
      await covers.setChecked(lasting);
      await assertFits(doctor.page, "shift-dose");
      await doctor.goOn();
    }
    await give(doctor, "ibuprofen");
    await caught(doctor, /^danger: This dose is early[^\n]*$/);
  });

  await t.test("a late tourniquet is timed to the minute", async () => {
    const due = Date.now() - 150 * 60_000;
    await save(doctor, { type: "patient", key: "P-2", kind: "task", body: { task: "tourniquet", due } });
    await doctor.press(/^To do/);
    await doctor.sees(/2 h 3\d min/);
  });

  await t.test("the forms have no English in Arabic", async () => {
    const say = await switchLanguage(doctor, "ar");
    /** @param {string} name */
    async function look(name) {
      await assertFits(doctor.page, `shift-ar-${name}`);
      const words = await doctor.page.locator("#screen form").textContent();
      const typedByStaff = /penicillins|amoxicillin|ampicillin|morphine|Ringer/gi; // the last two are due
      assert.doesNotMatch(String(words).replace(typedByStaff, ""), /[a-z]{4}/, name);
      await doctor.page.goBack();
    }
    await doctor.press(say("tabs.find"));
    await doctor.page.locator("[type=search]").fill("P-1");
    await doctor.page.locator("#screen .row").first().click();
    for (const form of ["details", "surgery", "discharge"]) {
      await doctor.press(say(`chart.${form}`));
      await doctor.page.locator(".ticks input").first().waitFor({ state: "attached" });
      await look(form);
    }
    await doctor.press(say("chart.move"));
    await doctor.page.getByRole("option", { name: "4" }).waitFor();
    await look("move");
    await start(doctor, say("chart.allergy"), { [say("care.allergy.class")]: true });
    await doctor.sees(say("term.class.opioids"));
    await look("allergy");
    await doctor.press(say("form.discard"));
    await start(doctor, say("chart.dose"), { [say("drugs.drug")]: "ampicillin", [say("drugs.amount")]: "10 g" });
    await doctor.press(say("form.record"));
    await doctor.button(say("form.record_anyway")).waitFor();
    await look("danger");
  });
});
