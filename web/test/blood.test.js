// Blood's forms warn of an unfit unit, and its hazards stay with the patient until a carer decides.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

const number = "Donation number, then the boxed character";
const redCells = /** @type {const} */ ({ "O-": true, "Red cells": true });

test("blood", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "ward", carer: "Nurse" });
  t.after(() => phone.close());
  for (const Wristband of ["P-1", "P-2"]) {
    await phone.press("Ward");
    await phone.record("Register", { Wristband, "O-": true });
  }
  /** @param {string} label */
  async function openUnit(label) {
    await phone.press("Blood");
    await phone.press("Find a unit");
    await phone.fill({ "Donation number, or the bag's own number": label });
    await phone.page.keyboard.press("Enter");
    await phone.press(new RegExp(label));
  }

  await t.test("Receive drops no expiry, warns of one that has passed, and puts it on the unit's trail", async () => {
    const exact = "Or its date and time, if the label gives both";
    await phone.press("Blood");
    await phone.press("Receive");
    await phone.fill({ [number]: "WBB-1", ...redCells, "Kept in": "fridge 2" });
    await phone.fill({ "Expiry date": "2020-03-01", [exact]: "2099-01-01T10:00" });
    await phone.press("Record");
    await phone.sees("Give the expiry once");
    await phone.fill({ [exact]: "" });
    await phone.press("Record");
    await phone.sees("This unit has expired.");
    await phone.goOn();
    await phone.press(/WBB-1/);
    await phone.sees(/Received O- red cells, expires .*2020.*, kept in fridge 2/);
  });

  await t.test("an unfit unit is on the chart, the summary and the board until it is decided", async () => {
    await phone.openChart("P-1");
    await phone.record("Transfuse", { [number]: "WBB-1" }, "This unit has expired.");
    await phone.sees("The unit had expired.");
    await phone.press("Summary");
    await phone.button("Print").waitFor();
    await phone.sees("The unit had expired.");
    await phone.press("Ward");
    await phone.press(/P-1.*Hazard: unfit blood was given/);
    await phone.record("Decide", { "What was decided": "Observe hourly" });
    await phone.sees("Decided about a hazard: Observe hourly");
    assert.equal(await phone.button("Decide").count(), 0);
  });

  await t.test("a unit in two patients is decided for each of them", async () => {
    await phone.openChart("P-1");
    await phone.record("Transfuse", { [number]: "WBB-2" }, "This unit was never received");
    await phone.openChart("P-2");
    await phone.record("Transfuse", { [number]: "WBB-2" }, "already recorded as given to P-1");
    await phone.record("Decide", { "What was decided": "Both bags are being traced" });
    await phone.press("Ward");
    const marked = phone.page.getByRole("button", { name: /Hazard: a unit is recorded in another patient too/ });
    await eventually(async () => assert.match((await marked.allInnerTexts()).join("|"), /^[^|]*P-1[^|]*$/));
    await phone.press(/^Inbox/);
    await phone.button("Decide").waitFor();
    assert.equal(await phone.button("Acknowledge").count(), 0);
  });

  await t.test("discarding a unit that was given warns, and then marks its patient again", async () => {
    await openUnit("WBB-1");
    await phone.record("Discard", { Why: "contaminated" }, "already recorded as given to P-1");
    await phone.openChart("P-1");
    await phone.sees("The unit is recorded as discarded (contaminated).");
  });

  await t.test("red cells and plasma under one site number are two units", async () => {
    await phone.press("Blood");
    await phone.record("Receive", { [number]: "WBB-3", "Product code": "RC", "A+": true, "Red cells": true });
    await phone.record("Receive", { [number]: "WBB-3", "Product code": "FFP", "A+": true, Plasma: true });
    await phone.sees("2 units");
    await phone.openChart("P-2");
    await phone.record("Transfuse", { [number]: "WBB-3", "Product code": "RC" }, "the unit is A+ red cells");
  });

  assert.deepEqual(phone.errors, []);
});
