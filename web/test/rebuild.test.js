// A server dies, and three browsers rebuild it. The steps follow on from each other.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

const markup = `<img src=x onerror="document.title='ran'"> O'Neil`;
const unit = { "Donation number, then the boxed character": "G123498654321 H", "Product code": "E0336V00" };
const wristbands = ["P-1", "P-2", "P-3"];

/**
 * @param {Phone} phone
 * @param {string} wristband
 */
const chartOf = (phone, wristband) => phone.openChart(wristband).then(() => phone.records());

/**
 * @param {import("node:test").TestContext} t
 * @param {Site} site
 */
async function replaceAtConsole(t, site) {
  const { code, certificate } = await site.serveBlank();
  const laptop = await openProfile(join(site.folder, "operator"), certificate);
  t.after(() => laptop.close());
  const page = await laptop.newPage();
  await page.goto(`${site.url}/console/`);
  await page.getByRole("button", { name: "Replace a dead server" }).click();
  await page.getByLabel("Code on the server's screen").fill(code);
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await page.getByRole("button", { name: "Start the rebuild" }).click();
  await page.getByText("This is now the server of Ridgeback").waitFor();
}

test("three browsers rebuild a destroyed server", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (const [i, carer] of ["Amina", "Ben", "Chloe"].entries()) {
    phones.push(await Phone.enrol(site, { name: `phone-${i}`, carer }));
  }
  const [a, b, c] = /** @type {[Phone, Phone, Phone]} */ (phones);

  await t.test("they write, and each sees what the others wrote", async () => {
    await a.record("Register", { Wristband: "P-1", Name: "Imani Okoro", Bed: "1", "A+": true });
    await a.record("Triage", { "Red: immediate": true });
    await a.record("Allergy", { "Allergic to": "penicillin" });
    await a.record("Order", {
      Drug: "ketamine",
      IV: true,
      Scheduled: true,
      "Amount, with its unit": "20 mg",
      "Every how many hours": "4",
    });
    await b.record("Register", { Wristband: "P-2", Name: "Tomas Reyes", Bed: "2", "O+": true });
    await c.record("Register", { Wristband: "P-3", Name: markup });
    await c.press("Blood");
    await c.record("Receive", { ...unit, "A+": true, "Red cells": true, "Expiry date": "2999-01-01" });
    await eventually(async () => assert.deepEqual(await a.states(), ["Saved", "Saved", "Saved", "Saved"]));
    await eventually(async () => assert.deepEqual(await b.states(), ["Saved"]));
    for (const phone of phones) {
      await phone.press("Blood");
      await phone.sees("G123498654321-E0336V00");
      await phone.press("Ward");
      await phone.sees("3 patients");
      await phone.sees("Allergic to penicillin");
    }
  });

  await t.test("markup in a name stays text", async () => {
    await a.sees(markup);
    await a.openChart("P-3");
    await a.sees(`Registered: ${markup}`);
    assert.equal(await a.page.locator("#screen img").count(), 0);
    assert.equal(await a.page.title(), "Lifeboat");
  });

  const before = site.events();
  await site.destroy();

  await t.test("with no server they open, show their charts, and take writes", async () => {
    await Promise.all([a.reload(), b.restart(), c.reload()]);
    await a.openChart("P-1");
    await a.sees(/No server: this chart is as of \d\d:\d\d/);
    await a.record("Transfuse", unit, "not been able to check this chart");
    await b.openChart("P-2");
    await b.record("Transfuse", unit, "Not compatible: the unit is A+ red cells and the patient is O+.");
    await eventually(async () => assert.deepEqual(await b.states(), ["Only on this phone", "Saved"]));
  });

  await t.test("a double tap files one dose", async () => {
    await c.openChart("P-1");
    await c.press("Give");
    await c.press("Record");
    await c.sees("Ask before you give it");
    const anyway = c.button("I have checked: record it");
    await anyway.click({ trial: true }); // a warning that has just appeared takes no press
    await anyway.evaluate((button) => [1, 2].forEach(() => /** @type {HTMLElement} */ (button).click()));
    await c.sees("Given: ketamine 20 mg");
    await c.reload();
    await c.openChart("P-1");
    assert.deepEqual(await c.states(), ["Only on this phone"]);
  });

  await t.test("a second tab takes over, and the writes of both are kept", async () => {
    const second = await c.newTab();
    await second.sees("Open in another tab");
    await c.record("Note", { Note: "from the first tab" });
    await second.press("Use it here");
    await c.sees("Moved to another tab");
    await second.enterPin();
    await second.openChart("P-1");
    await second.record("Note", { Note: "from the second tab" });
    await second.page.close();
    await c.press("Open again");
    await c.enterPin();
    await c.openChart("P-1");
    assert.deepEqual(await c.states(), Array(3).fill("Only on this phone"));
  });

  await t.test("a blank server, given the kit at its console, rebuilds from the browsers alone", async () => {
    await replaceAtConsole(t, site);
    await eventually(() => {
      const { state, events } = JSON.parse(site.run("status", "--json"));
      assert.deepEqual({ state, events }, { state: "whole", events: before.length + 5 });
    });
    const after = site.events();
    assert.deepEqual(after.slice(0, before.length), before);
    const added = after.slice(before.length).map(({ author, kind }) => `${author} ${kind}`);
    assert.deepEqual(added.sort(), [
      "phone-0 transfusion",
      "phone-1 transfusion",
      "phone-2 drug_dose",
      "phone-2 note",
      "phone-2 note",
    ]);
  });

  await t.test("every chart matches the server's, on every phone", async () => {
    // The outage's records are stamped as their phones reconnect. A chart has them as they were written: phone-0's first.
    const stamped = site.events();
    const events = [...before, ...stamped.slice(before.length).sort((x, y) => x.author.localeCompare(y.author))];
    for (const wristband of wristbands) {
      const authors = events.filter(({ key }) => key === wristband).map(({ author }) => author);
      await eventually(async () => {
        const [first = [], ...others] = await Promise.all(phones.map((phone) => chartOf(phone, wristband)));
        assert.deepEqual(first.flatMap((text) => text.match(/phone-\d$/) ?? []).reverse(), authors);
        assert.deepEqual(others, [first, first]);
        for (const phone of phones) assert.ok((await phone.states()).every((state) => state === "Saved"));
      });
      for (const phone of phones) await phone.sees("Nothing is missing from this chart.");
    }
  });

  await t.test("the conflict is in every inbox until someone acknowledges it", async () => {
    for (const phone of phones) {
      await phone.press(/^Inbox/);
      await phone.sees(
        /G123498654321-E0336V00 is recorded as given to more than one patient: P-\d by \w+ at .*; P-\d by/,
      );
    }
    await c.sees("Not compatible: the unit is A+ red cells and the patient is O+.");
    const undecided = c.page.getByRole("button", { name: "Decide" });
    for (const hazards of [3, 2, 1]) {
      await eventually(async () => assert.equal(await undecided.count(), hazards));
      await c.record("Decide", { "What was decided": "Observe" });
    }
    for (const phone of phones) await phone.sees("Nothing to check.");
  });

  assert.deepEqual(
    phones.flatMap((phone) => phone.errors),
    [],
  );
});
