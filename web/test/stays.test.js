// What the screens and the paper say of a patient who has died or come back, and of blood that was used meanwhile.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone, load } from "./ward.js";

const amount = "Amount, with its unit";
const every = "Every how many hours";
const number = "Donation number, then the boxed character";

/** @param {Phone} phone */
const shown = (phone) => phone.page.innerText("#screen");

/** Leaves a form that has been typed in. @param {Phone} phone */
const abandon = (phone) => phone.page.goBack().then(() => phone.press("Throw it away"));

test("stays, deaths and lists", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina", ward: "" });
  t.after(() => a.close());

  await t.test("a double press opens one form for an unknown patient", async () => {
    await a.button("Unknown patient").evaluate((/** @type {HTMLElement} */ button) => {
      button.click();
      button.click();
    });
    await a.sees("Write this on the wristband");
    await abandon(a);
    await a.button("Register").waitFor();
  });

  await t.test("a board of all wards says whose bed is which", async () => {
    await a.record("Register", { Wristband: "P-1", Name: "Omar", Ward: "A", Bed: "3", Complaint: "Cut finger" });
    await a.press("Ward");
    await a.sees("Ward A · Bed 3");
    await a.openChart("P-1");
  });

  await t.test("a dose that is given needs an amount", async () => {
    await a.record("Order", { Drug: "Morphine", IV: true, Scheduled: true, [amount]: "5 mg", [every]: "4" });
    await a.press("Give");
    await a.fill({ [amount]: "" });
    await a.press("Record");
    await a.sees("Say how much was given");
    await abandon(a);
    await a.record("Give", {});
  });

  await t.test("a new stay has none of the last one's orders, and knows its last dose", async () => {
    await a.record("Discharge", { Home: true });
    await a.record("Move", { "New arrival": true, Bed: "4" });
    await eventually(async () => assert.equal(await a.button("Give").count(), 0));
    await a.record("Order", { Drug: "Morphine sulfate", IV: true, Scheduled: true, [amount]: "4 mg", [every]: "4" });
    await a.sees("Last given");
    await a.record("Give", {}, "This dose is early.");
  });

  await t.test(
    "a dead patient's summary has only that stay's doses, nothing due, and how bad an allergy is",
    async () => {
      await a.record("Allergy", { "Allergic to": "latex", Severe: true });
      await a.record("Discharge", { Died: true });
      await a.press("Summary");
      await a.sees("Allergic to latex (severe)");
      await a.sees("Given: Morphine sulfate 4 mg");
      assert.doesNotMatch(await shown(a), /next due|doses here|Morphine 5 mg/);
    },
  );

  await t.test("going back to Find shows the name and the place as they are now", async () => {
    await a.openChart("P-1");
    await a.record("Details", { Name: "Omar Said" });
    await a.page.goBack();
    await a.button(/^Omar Said\s*P-1 · Discharged.*died.?$/).waitFor();
  });

  await t.test("going back to Find a unit shows that it was discarded", async () => {
    await a.press("Blood");
    await a.record("Receive", {
      [number]: "G123498654321 H",
      "Product code": "E0336V00",
      "O-": true,
      "Red cells": true,
    });
    await a.press("Find a unit");
    await a.fill({ "Donation number, or the bag's own number": "G123498654321" });
    await a.page.locator("#screen form button").click();
    await a.press(/In stock/);
    await a.record("Discard", { Why: "burst" });
    await a.page.goBack();
    await a.page.getByLabel("Donation number, or the bag's own number").waitFor();
    assert.match(await shown(a), /Discarded/);
  });

  assert.deepEqual(a.errors, []);
});

test("a merge shows the chart of a patient who left before the phone joined", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const writer = await commandLinePhone(site, "writer");
  t.after(() => writer.kill());
  /** @type {(key: string, kind: string, body: object) => string} */
  const line = (key, kind, body) => JSON.stringify({ type: "patient", key, kind, body });
  // The list of charts in use comes before a long page is read, so the phone keeps only a card for this patient.
  await load(site, writer.stdin, [
    line("P-1", "register", { name: "Bashir", age: "70" }),
    line("P-1", "allergy", { substance: "latex" }),
    line("P-1", "discharge", { outcome: "home" }),
    ...Array(5000).fill(line("P-2", "vitals", {})),
  ]);
  const b = await Phone.enrol(site, { name: "phone-1", carer: "Bo", ward: "B" });
  t.after(() => b.close());
  await b.record("Register", { Wristband: "T-9", Name: "Imani", Age: "8" });
  const find = `import("/app/engine.js").then(({ call }) => call("find", "P-1")).then(({ exact }) => exact)`;
  await eventually(async () => assert.ok(await b.page.evaluate(find)));
  await b.press("Merge");
  await b.fill({ "The wristband that stays": "P-1" });
  await b.press("Compare");
  await b.sees("The chart that stays");
  assert.match(await shown(b), /The chart that stays[^]*Bashir/);
  await b.press("Record");
  await b.sees("They differ in name (Imani; Bashir), age (8; 70)");
});

test("returns, paperwork and To sort", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => a.close());
  /** @type {(key: string, kind: string, body: object, also?: object[]) => Promise<unknown>} */
  const send = (key, kind, body, also) => site.api("writes", { type: "patient", key, kind, body, also });
  /** @param {string} key */
  const chart = async (key) => (await site.api(`charts/patient/${key}`)).patient;
  /** @param {string} name */
  const picture = (name) => process.env.SHOTS && a.page.screenshot({ path: join(process.env.SHOTS, `${name}.png`) });

  await t.test("a form on a discharged chart asks which stay it is for", async () => {
    await a.record("Register", { Wristband: "P-1", Name: "Omar", Bed: "3" });
    await a.record("Surgery", { Procedure: "Laparotomy" });
    await a.record("Dose", { Drug: "ketamine", [amount]: "20 mg" });
    await a.record("Discharge", { Home: true });
    await a.record("Vitals", { "Last stay's paperwork": true, Pulse: "70" });
    await a.press("Trends, fluids and labs");
    await a.record("Fluids", { "Last stay's paperwork": true, Urine: "120" });
    await a.press("Ward");
    await a.sees("0 patients");

    await a.openChart("P-1");
    await a.press("Triage");
    await a.fill({ "Red: immediate": true });
    await a.press("Record");
    await picture("stay-question");
    assert.equal(await a.page.locator("#screen form:invalid").count(), 1);
    await a.fill({ "New arrival": true });
    await a.press("Record");
    await a.sees(/Stay 2, from/);
    await picture("second-stay");
    await eventually(async () => {
      const { stays, triage, discharged, to_sort } = await chart("P-1");
      assert.deepEqual([stays.length, triage.category, discharged, to_sort], [2, "red", undefined, undefined]);
    });
  });

  await t.test("a new stay's summary has none of the last one's care, and names the patient on each page", async () => {
    await a.press("Summary");
    await a.sees("Referral summary");
    assert.doesNotMatch(await shown(a), /Laparotomy|ketamine|pulse 70/);
    assert.match(await a.page.evaluate(`document.documentElement.style.getPropertyValue("--patient")`), /Omar.*P-1/);
    if (process.env.SHOTS) await a.page.pdf({ path: join(process.env.SHOTS, "stay.pdf"), preferCSSPageSize: true });
  });

  await t.test("care that names no stay is under To sort, where one press files it", async () => {
    for (const key of ["P-2", "P-3"]) {
      await send(key, "register", { name: `Name of ${key}`, ward: "A" });
      await send(key, "discharge", { outcome: "home" });
    }
    await send("P-2", "triage", { category: "red" });
    await a.press("Ward");
    await a.sees("Has this patient come back?");
    await picture("to-sort");
    await a.press("New arrival");
    await a.page.getByText("To sort").waitFor({ state: "detached" });
    await eventually(async () => assert.equal((await chart("P-2")).stays.length, 2));

    await send("P-3", "drug_order", { drug: "amoxicillin", every_h: 8 });
    await a.sees("Discharged, and may be back");
    await a.openChart("P-3");
    await a.sees("Discharged: home, and may be back");
    await a.press("Summary");
    await a.sees("Summary of care");
    await a.sees("or were written since");
    await a.press("Ward");
    await a.press("Last stay's paperwork");
    await a.sees("2 patients");
    await eventually(async () => assert.equal((await site.api("board")).patients.length, 2));
  });

  await t.test("a bed that is taken draws a warning, and is marked on the board", async () => {
    await a.record("Register", { Wristband: "P-4", Name: "Lina", Age: "34", Bed: "7" });
    await a.record("Allergy", { "Allergic to": "latex" });
    await a.openChart("P-1");
    await a.record("Move", { Bed: "7" }, "Lina (P-4) is already in bed 7.");
    await a.press("Ward");
    await a.sees("Another patient is recorded in this bed");
  });

  await t.test("a patient merged across wards is one row, with each bed in its own ward", async () => {
    await send("U-1", "register", { alias: "Lina Hill", age: 50, ward: "B", bed: "2", allergies: "latex" });
    await send("U-1", "merge", { into: "P-4" }, [{ type: "patient", key: "P-4" }]);
    await a.sees("Ward B, bed 2 or Ward A, bed 7");
    assert.doesNotMatch(await shown(a), /latex, latex/);
    await picture("two-wards");
    await a.press("Find");
    await a.fill({ "Wristband or name": "Lina" });
    await a.sees("P-4");
    assert.equal(await a.page.locator("#screen .row").count(), 1);
  });

  await t.test("Correct shows the patient, and when the care was given", async () => {
    await send("P-4", "lab", { test: "Hb", value: 6.1, at: Date.now() - 3 * 3600_000 });
    await a.press(/P-4/);
    await a.sees("Lab: test Hb, value 6.1");
    await a.press("Correct");
    await a.sees("What was wrong");
    assert.match(await shown(a), /Lina[^]*or Ward A, bed 7[^]*age 34[^]*\(written /);
    await picture("correct");
  });

  assert.deepEqual(a.errors, []);
});
