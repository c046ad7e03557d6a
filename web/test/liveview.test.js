// With no server, nurses see each other's care through native phones.
import assert from "node:assert/strict";
import { test } from "node:test";
import { controlsCutOff, screenshot } from "./browser.js";
import { enrolAmongHubs, startHub } from "./native.js";
import { eventually, Site } from "./site.js";
/** @import { TestContext } from "node:test" */
/** @import { Phone } from "./phone.js" */

const amount = "Amount, with its unit";
const every = "Every how many hours";
const inTouch = "No server, but in touch with other phones.";
const checked = "I have checked: record it";
const fromColleague = "From a colleague's phone";

/**
 * Founds a site with two hubs and two nurses, whose patient P-1 is due morphine.
 * @param {TestContext} t
 */
async function ward(t) {
  const site = await Site.found();
  t.after(() => site.destroy());
  const [desk, store] = [await startHub(site, "desk", "--powered"), await startHub(site, "store")];
  t.after(() => Promise.all([desk.destroy(), store.destroy()]));
  const [amal, bea] = await Promise.all([enrolAmongHubs(t, site, "amal", 2), enrolAmongHubs(t, site, "bea", 2)]);
  await amal.record("Register", { Wristband: "P-1", Name: "Omar" });
  await amal.record("Order", { Drug: "morphine", IV: true, Scheduled: true, [amount]: "5 mg", [every]: "4" });
  await bea.sees(/Due: morphine/);
  return { site, desk, store, amal, bea };
}

/**
 * Registers a patient, gives them morphine, and records an allergy to cefazolin.
 * @param {Phone} phone
 * @param {string} wristband
 */
async function treat(phone, wristband) {
  await phone.press("Ward");
  await phone.record("Register", { Wristband: wristband, Name: `Patient ${wristband}` });
  await phone.press("Dose");
  await phone.fill({ Drug: "morphine", [amount]: "5 mg" });
  await phone.press("Record");
  // A phone may be unheard. While hubs change, the form may first say that nobody answers, and then name that phone.
  await eventually(async () => {
    if (await phone.button(checked).isVisible()) await phone.button(checked).click({ timeout: 5000 });
    assert.ok(await phone.button("Allergy").isVisible());
  });
  await phone.record("Allergy", { "Allergic to": "cefazolin" });
}

/**
 * Starts to give each of those drugs, and checks that the form warns of it.
 * @param {Phone} phone
 * @param {string} wristband
 */
async function isWarnedOfBoth(phone, wristband) {
  await phone.openChart(wristband);
  await phone.sees("Allergic to cefazolin"); // the last of the three records has come
  for (const [drug, warning] of Object.entries({
    morphine: /Morphine 5 mg was given by Amina/,
    cefazolin: /allerg.*cefazolin/i,
  })) {
    await phone.press("Dose");
    await phone.fill({ Drug: drug, [amount]: drug === "morphine" ? "5 mg" : "1 g" });
    await phone.press("Record");
    await phone.button(drug === "morphine" ? checked : "Record anyway").waitFor();
    assert.match((await phone.page.locator("footer .finding").allInnerTexts()).join("\n"), warning);
    await screenshot(phone.page, `live-warned-of-${drug}`);
    await phone.page.goBack();
    await phone.press("Throw it away");
  }
}

test("the second nurse is warned of both drugs", async (t) => {
  const { site, desk, store, amal, bea } = await ward(t);
  await site.destroy();

  await t.test("a dose is plainly due while every phone of the ward is heard", async () => {
    await bea.sees(inTouch);
    await bea.sees(/Due: morphine/);
  });

  await t.test("once the server is killed", async () => {
    await treat(amal, "P-2");
    await bea.sees("Patient P-2");
    await screenshot(bea.page, "live-board");
    await isWarnedOfBoth(bea, "P-2");
    assert.deepEqual(await bea.states(), Array(3).fill(fromColleague));
    await screenshot(bea.page, "live-chart");
    assert.deepEqual(await controlsCutOff(bea.page), []);
  });

  await t.test("a note comes to the chart that is open", async () => {
    await amal.record("Note", { Note: "Drowsy" });
    await bea.sees("Drowsy");
  });

  await t.test("once the hub is killed", async () => {
    await desk.destroy();
    await treat(amal, "P-3");
    await isWarnedOfBoth(bea, "P-3");
  });

  await t.test("a phone that has gone is named, and the dose is no longer plainly due", async () => {
    await bea.openChart("P-1");
    await bea.sees(/No word from desk since [^,]*$/);
    await bea.sees("Ask whether the dose");
    await screenshot(bea.page, "live-unheard");
  });

  await t.test("alone, the phone keeps what it was shown, until a server has it too", async () => {
    await Promise.all([store.kill(), amal.close()]);
    await bea.sees("This phone is alone.");
    await bea.openChart("P-3");
    await site.serve("--kit", site.kit);
    await bea.page.getByText("This phone is alone.").waitFor({ state: "detached" });
    assert.equal((await bea.records()).length, 6);
    store.start();
    await amal.restart();
    await eventually(async () => assert.deepEqual(await bea.states(), []));
    assert.equal((await bea.records()).length, 6);
    assert.deepEqual([...amal.errors, ...bea.errors], []);
  });
});

test("she is warned after two groups that were apart have met", async (t) => {
  const { site, desk, store, amal, bea } = await ward(t);
  // Each group is a nurse and a hub, and runs only while the other does not.
  await Promise.all([bea.close(), desk.kill()]);
  await site.destroy();
  await amal.sees(inTouch);
  amal.hubStays = true;
  await treat(amal, "P-2");
  // Only a hub's answer names a phone, so the hub has had the rest. It names the one that it has missed first.
  await amal.record("Dose", { Drug: "paracetamol", [amount]: "1 g" }, /No word from .*(bea|desk)/);
  await amal.openChart("P-1");
  await amal.sees(/No word from .*desk/);
  await amal.close();
  store.pause();

  desk.start();
  await bea.restart();
  await bea.sees(inTouch);
  await bea.sees(/No word from .*amal since/);
  await bea.sees(/Ask if given: morphine/);
  assert.equal(await bea.page.getByText("Patient P-2").count(), 0);

  store.resume();
  await isWarnedOfBoth(bea, "P-2");
});
