// Who a patient is, where, and which bag is which, as the phone app's screens show it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

const number = "Donation number, then the boxed character";
const scan = "=G12349865432100";

/** @param {Phone} phone */
const screenOf = (phone) => phone.page.locator("#screen").innerText();

/**
 * @param {Phone} phone
 * @param {string} text
 */
async function find(phone, text) {
  await phone.press("Find");
  await phone.page.getByLabel("Wristband or name").fill(text);
}

test("patients and bags are never mixed up", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => a.close());
  const b = await Phone.enrol(site, { name: "phone-1", carer: "Ben", ward: "B" });
  t.after(() => b.close());

  await t.test("a wristband is found however it is typed, and a slip opens no empty chart", async () => {
    await a.record("Register", { Wristband: "P-104", Name: "Zoë Ødegård", Bed: "7", Age: "34", "O+": true });
    await a.record("Allergy", { "Allergic to": "Latex" });
    await find(a, "p١٠٤");
    await a.page.keyboard.press("Enter");
    await a.sees("Allergic to Latex");
    await find(a, "odegard");
    await a.sees("Zoë Ødegård");
    await find(a, "Q-104");
    await a.press("Open wristband Q-104");
    await a.sees("This phone has no patient with wristband Q-104.");
    await a.sees("Zoë Ødegård");
    assert.doesNotMatch(await screenOf(a), /Nothing is missing|Dose/);
  });

  await t.test("Details empties a field", async () => {
    await a.openChart("P-104");
    await a.record("Details", { Age: "" });
    await eventually(async () => assert.doesNotMatch(await a.page.locator(".heading").innerText(), /age 34/));
    await a.sees("group O+");
  });

  await t.test("Back asks before it loses a typed form or a drawn number", async () => {
    await a.press("Note");
    await a.fill({ Note: "Long story" });
    await a.page.goBack();
    await a.press("Back to the form");
    assert.equal(await a.page.getByLabel("Note", { exact: true }).inputValue(), "Long story");
    await a.press("Back");
    await a.press("Throw it away");
    await a.press("Ward");
    await a.press("Unknown patient");
    const [drawn = ""] = /U-\w{4}-\w{4}/.exec(await a.page.locator(".heading").innerText()) ?? [];
    await a.page.goBack();
    await a.sees(`${drawn}, is not registered`);
    await a.press("Throw it away");
  });

  await t.test("a move to a ward with no phone warns, and keeps the board and the bed", async () => {
    await a.openChart("P-104");
    await a.record("Move", { Ward: "X-ray" }, "No phone belongs to “X-ray”");
    await a.press("Ward");
    await a.sees("Bed 7 · Now in X-ray");
  });

  await t.test("registering a patient who had left admits them", async () => {
    await a.record("Register", { Wristband: "P-5", Name: "Imani" });
    await a.record("Discharge", { Home: true });
    await a.press("Ward");
    await a.press("Register");
    await a.page.getByText("Done earlier, or by someone else").click();
    await a.fill({ Wristband: "p 5", Name: "Imani", When: "2020-03-01T02:56" });
    await a.press("Record");
    await a.sees("For the last stay's paperwork, open their chart");
    await a.fill({ When: "" });
    await a.press("Record");
    await a.sees("This admits them again.");
    await a.goOn();
    await a.page.locator("#screen form").waitFor({ state: "detached" });
    await a.press("Ward");
    await a.sees("Imani");
  });

  await t.test("a merge shows both records first, and its undoing asks whose the later ones are", async () => {
    await a.record("Register", { Wristband: "P-6", Name: "Bashir" });
    await a.record("Triage", { "Red: immediate": true });
    await a.press("Merge");
    await a.fill({ "The wristband that stays": "P-5" });
    await a.press("Compare");
    await a.sees("The chart that stays");
    assert.match(await screenOf(a), /Bashir\s+RED[^]*Imani/);
    await a.press("Record");
    await a.sees("They differ in name (Bashir; Imani)");
    await a.goOn();
    await a.sees("One patient with several wristbands");
    await a.openChart("P-5");
    await a.record("Allergy", { "Allergic to": "Iodine" });
    await a.page.locator(".records li", { hasText: "Merged P-6" }).getByRole("button", { name: "Correct" }).click();
    await a.fill({ "What was wrong": "Two people" });
    await a.press("Record");
    await a.press("Sort 1 record");
    await a.page.getByRole("checkbox", { name: /Iodine/ }).check();
    await a.press("Record");
    await a.sees("Moved 1 record from P-5 to P-6");
    assert.doesNotMatch(await screenOf(a), /Iodine/);
    await a.openChart("P-6");
    await a.sees("Allergic to Iodine");
  });

  await t.test("a slip in the product code is still checked as the real bag", async () => {
    await a.press("Blood");
    await a.record("Receive", { [number]: scan, "Product code": "E0336V00", "A+": true, "Red cells": true });
    await a.openChart("P-104");
    await a.record("Transfuse", { [number]: scan, "Product code": "=%6200" }, "Not compatible: the unit is A+");
    await a.sees("Check the patient for a reaction");
    await find(a, "G123498654321");
    await a.sees("Given to Zoë Ødegård (P-104)");
    await a.press("Blood");
    await a.sees("0 units");
  });

  await t.test("blood from the site's own donors is recorded, and an expired bag warns at the fridge", async () => {
    await a.record(
      "Receive",
      { [number]: "WBB-014", "O-": true, "Whole blood": true, "Expiry date": "2020-03-01" },
      "has expired",
    );
    await a.press("Find a unit");
    await a.fill({ "Donation number, or the bag's own number": "wbb 014" });
    await a.page.keyboard.press("Enter");
    await a.press(/WBB-014/);
    await a.record("Hand over", { "To whom, or where": "Theatre" }, "This unit has expired.");
  });

  await t.test("the handover sheet is made again before it is printed", async () => {
    await a.press("More");
    await a.press("Handover sheet");
    await a.sees("Imani");
    await b.openChart("P-5");
    await b.record("Allergy", { "Allergic to": "Peanuts" });
    await a.page.evaluate("window.print = () => (window.printed = document.body.innerText)");
    await eventually(async () => {
      await a.press("Print");
      assert.match(await a.page.evaluate("window.printed ?? ''"), /Peanuts/);
    });
  });

  await t.test("with the server dead, a write that is not saved says so, and is counted", async () => {
    await site.destroy();
    await b.sees("1 record may be only on this phone.");
    await eventually(async () => assert.deepEqual(await b.states(), ["Maybe only on this phone"]));
  });

  await t.test("two people registered on one wristband in an outage are split", async () => {
    await a.press("Ward");
    await a.record("Register", { Wristband: "P-201", Name: "Girl", Age: "5" });
    await b.press("Ward");
    await b.record("Register", { Wristband: "P-201", Name: "Man", Age: "52", "AB+": true });
    await b.record("Allergy", { "Allergic to": "Penicillin" });
    await site.serve("--kit", site.kit);
    for (const phone of [a, b]) {
      await phone.press("Ward");
      await phone.press(/Girl or Man|Man or Girl/);
      await phone.sees("group in doubt");
      assert.doesNotMatch(await screenOf(phone), /Nothing is missing/);
    }
    await b.press("Split the chart");
    await b.fill({ "Man · age 52 · Ward B": true, "Their new wristband": "P-202" });
    await b.press("Record");
    await b.sees("Moved 2 records from P-201 to P-202");
    await b.press("Ward");
    await b.press(/P-202/);
    await b.sees("age 52 · group AB+");
    await b.sees("Allergic to Penicillin");
    await eventually(async () => assert.match(await a.page.locator(".heading").innerText(), /^Girl\s[^]*age 5$/));
  });

  await t.test("registrations that disagree can be said to be one person's", async () => {
    await b.press("Ward");
    await b.record("Register", { Wristband: "P-202", Name: "Mann" }, "already belongs to Man");
    await b.sees("group in doubt");
    await b.record("It is one person", { "Mann · Ward B": true }, "Group AB+ was given for Man");
    await eventually(async () => assert.match(await b.page.locator(".heading").innerText(), /^Mann\s[^]*group AB\+/));
  });

  assert.deepEqual([...a.errors, ...b.errors], []);
});
