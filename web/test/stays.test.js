// What the screens and the paper say of a patient who has died or come back, and of blood that was used meanwhile.
import assert from "node:assert/strict";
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

  await t.test("a dead patient's summary has each drug once, nothing due, and how bad an allergy is", async () => {
    await a.record("Allergy", { "Allergic to": "latex", Severe: true });
    await a.record("Discharge", { Died: true });
    await a.press("Summary");
    await a.sees("Allergic to latex (severe)");
    await a.sees("2 doses here");
    assert.doesNotMatch(await shown(a), /next due/);
  });

  await t.test("going back to Find shows the name and the place as they are now", async () => {
    await a.openChart("P-1");
    await a.record("Details", { Name: "Omar Said" });
    await a.page.goBack();
    await a.button(/^Omar Said\s*P-1$/).waitFor();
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
