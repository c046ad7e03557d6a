// Each shape of order, the site's own drugs, hazards and unfiled doses, on the screens and papers that staff use.
import assert from "node:assert/strict";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

const amount = "Amount, with its unit";
const rate = "Rate, such as 100 ml/h";
const every = "Every how many hours";

test("orders of each shape", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => phone.close());

  /** @param {string} key */
  async function admit(key) {
    await phone.press("Ward");
    await phone.record("Register", { Wristband: key, Name: `Patient ${key}` });
  }

  await t.test("a form asks about a tenfold dose, and the site's own maximum makes that a danger", async () => {
    await admit("P-1");
    await phone.record("Vitals", { "Weight, kg": "12" });
    await phone.press("Order");
    await phone.fill({ Drug: "Sevredol", IV: true, Once: true, [amount]: "100" });
    await phone.sees("This amount is not checked.");
    await phone.press("Record");
    await phone.sees("“100” needs a number and a unit");
    await phone.fill({ Drug: "morphine", [amount]: "100 mg" });
    await phone.press("Record");
    await phone.sees("100 mg is over the 15 mg IV that is seldom exceeded.");

    const page = await openConsole(site);
    t.after(() => page.context().close());
    await page.getByRole("link", { name: "Patients", exact: true }).click();
    await page.getByText("The site has set no maximum dose").waitFor();
    await page.getByText("Change the site's drugs").click();
    const table = page.getByLabel("The drugs");
    await eventually(async () => assert.match(await table.inputValue(), /add to Lifeboat's formulary/));
    await table.fill("morphine: sevredol | plenty");
    await press(page, "Save the drugs");
    await page.getByText("Line 1: “plenty” is not a maximum").waitFor();
    await table.fill("morphine: sevredol | 0.2 mg/kg");
    await press(page, "Save the drugs");
    await page.getByText("Saved.").waitFor();
    await page.getByText("The site has set no maximum dose").waitFor({ state: "detached" });
    await screenshot(page, "console-drugs");
    assert.equal(site.run("setting", "drugs"), "morphine: sevredol | 0.2 mg/kg");

    await eventually(async () => {
      await phone.fill({ Drug: "Sevredol" });
      assert.equal(await phone.page.getByRole("option", { name: "sevredol" }).count(), 1);
    });
    await phone.press("Record");
    await phone.sees("100 mg is over the site's maximum of 0.2 mg/kg, which is 2.4 mg at 12 kg.");
    await screenshot(phone.page, "order-form");
    await phone.page.goBack();
    await phone.press("Throw it away");
  });

  await t.test("an as-needed drug is never due, and its doses are added up", async () => {
    const limits = { "At least how many hours apart": "4", "Most in 24 hours, with its unit": "0.5 g" };
    await phone.record("Order", { Drug: "paracetamol", Oral: true, "As needed": true, [amount]: "180 mg", ...limits });
    await phone.record("Give", { [amount]: "360 mg" }, "The order is for 180 mg, and this is 360 mg.");
    await phone.sees(/not before .* 360\smg in the last 24\sh/);
    await phone.record("Give", {}, "This makes 540 mg in 24 hours. That is over the order's maximum of 0.5 g.");
  });

  await t.test("an infusion stays on the chart, the board and the handover sheet while it runs", async () => {
    await phone.record("Order", { Drug: "Hartmann's", IV: true, Infusion: true, [rate]: "40 ml/h" });
    await phone.record("Start", {});
    await phone.record("Change", { [rate]: "30 ml/h" }, "The order is for 40 ml/h");
    await phone.sees("Running at 30 ml/h");
    await screenshot(phone.page, "drug-list");
    await phone.press("Ward");
    await phone.sees("Running: Hartmann's 30 ml/h");
    assert.equal(await phone.page.getByText(/^(Due|Next):/).count(), 0);
    await phone.press("More");
    await phone.press(/Handover/);
    await phone.sees("Running at 30 ml/h");
    await phone.sees("paracetamol 180 mg oral as needed, at least 4 h apart, at most 0.5 g in 24 h");
  });

  await t.test("a referral summary says that an infusion was running when the patient left", async () => {
    await phone.openChart("P-1");
    await phone.record("Discharge", { Transferred: true });
    await phone.press("Summary");
    await phone.sees("Last recorded as running at 30 ml/h");
  });

  await t.test("a later allergy marks its order everywhere, and a decision leaves the mark", async () => {
    await admit("P-2");
    await phone.record("Allergy", { "Allergic to": "NKDA" });
    await phone.sees("No known drug allergies");
    assert.equal(await phone.page.getByText("Allergic to").count(), 0);
    const course = { [amount]: "500 mg", [every]: "8", "Until (empty for no end)": "2099-01-01T08:00" };
    await phone.record("Order", { Drug: "Amox", Oral: true, Scheduled: true, ...course });
    await phone.sees(/until 1 Jan 2099/);
    await phone.record("Allergy", { "Allergic to": "penicillin" }, "There is an open order for Amox.");
    await phone.sees("Matches the allergy to penicillin");
    await screenshot(phone.page, "hazard");
    await phone.press("Summary");
    await phone.sees("Open drug orders");
    await phone.sees("Matches the allergy to penicillin");
    await phone.press("Ward");
    await phone.press(/P-2.*\(ALLERGY\).*Hazard: a drug matches an allergy/);
    await phone.record("Decide", { "What was decided": "A mild rash as a child. Go on, and watch." });
    await phone.button("Decide").waitFor({ state: "detached" });
    await phone.sees("Matches the allergy to penicillin");
  });

  await t.test("a discharge ends the orders, and the summary still lists them", async () => {
    await phone.record("Discharge", { Home: true });
    await phone.button("Give").waitFor({ state: "detached" });
    await phone.press("Summary");
    await phone.sees("Drug orders that were open when the stay ended");
    await phone.sees("Amox 500 mg oral every 8 h");
    await phone.sees("Matches the allergy to penicillin");
    await screenshot(phone.page, "summary");
  });

  await t.test("another system's dose that fits two orders is filed with one press", async () => {
    await admit("P-3");
    /** @type {(kind: string, body: object) => Promise<unknown>} */
    const send = (kind, body) => site.api("writes", { type: "patient", key: "P-3", kind, body });
    await send("drug_order", { drug: "tramadol", dose: "50 mg", every_h: 6 });
    await send("drug_order", { drug: "tramadol", dose: "50 mg" });
    await send("drug_dose", { drug: "Tramal", dose: "50 mg" });
    await phone.press("Ward");
    await phone.sees("Ask if given: tramadol");
    await screenshot(phone.page, "dose-to-sort");
    await phone.press("tramadol 50 mg every 6 h");
    await phone.sees(/^Due: tramadol [^,]*$/);
    assert.equal(await phone.page.getByText("Which order is this dose under?").count(), 0);
  });

  await t.test("with no server nothing is called due or not given, and Give asks first", async () => {
    await admit("P-4");
    await phone.record("Order", { Drug: "cefazolin", IV: true, Scheduled: true, [amount]: "2 g", [every]: "8" });
    await phone.sees("Not given yet");
    await site.destroy();
    await phone.sees(/No dose is recorded here.*Ask whether the dose of .* was given/);
    await screenshot(phone.page, "outage");
    await phone.press("Ward");
    await phone.press(/P-4.*Ask if given: cefazolin/);
    await phone.record("Give", {}, "cannot tell whether a colleague has given this dose");
    await phone.sees(/Last given .* not before/);
  });

  assert.deepEqual(phone.errors, []);
});
