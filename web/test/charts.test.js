// What charts, lists and papers say after a decision, a removal, a return or a merge.
import assert from "node:assert/strict";
import { test } from "node:test";
import { unfold } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { switchLanguage } from "./wording.js";

const number = "Donation number, then the boxed character";
const ago = (/** @type {number} */ hours) => Date.now() - hours * 3_600_000;

test("charts and papers", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => a.close());

  /** @type {(key: string, kind: string, body: object, unit?: string) => Promise<{ id: string }>} */
  const write = (key, kind, body, unit) =>
    site.api("writes", { type: "patient", key, kind, body, also: unit ? [{ type: "blood_unit", key: unit }] : [] });
  /** @type {(key: string, more?: object) => Promise<unknown>} */
  const admit = (key, more) =>
    write(key, "register", { name: "Omar", ward: "A", admit: true, blood_group: "O+", ...more });
  /** @type {(key: string, more?: object) => Promise<unknown>} */
  const receive = (key, more) =>
    site.api("writes", {
      type: "blood_unit",
      key,
      kind: "blood_receive",
      body: { group: "O+", product: "red_cells", expires: ago(-99), ...more },
    });
  const chartOf = async (/** @type {string} */ key) => (await site.api(`charts/patient/${key}`)).patient;
  /** @type {(text: RegExp, within?: string) => Promise<void>} */
  const reads = (text, within = "#screen") =>
    eventually(async () => assert.match(await a.page.innerText(within), text));
  const handover = () => a.press("More").then(() => a.press(/Handover/));
  t.afterEach(() => a.reload()); // so that a form which one test leaves open fails no other

  await t.test("the inbox counts a unit in two patients twice, and is empty once both are decided", async () => {
    await receive("U-1");
    for (const key of ["S-1", "S-2"]) {
      await admit(key);
      await write(key, "transfusion", {}, "U-1");
    }
    await a.press(/^Inbox/);
    await eventually(async () => assert.equal(await a.page.getByRole("button", { name: "Decide" }).count(), 2));
    await reads(/Inbox\s*2/, "#tabs");
    await a.record("Decide", { "What was decided": "watch him" });
    await reads(/Inbox\s*1/, "#tabs");
    await a.record("Decide", { "What was decided": "watch her" });
    await a.sees("Nothing to check.");
  });

  await t.test("wrong blood stays on the chart and the papers once it is decided", async () => {
    await receive("U-2", { group: "A+" });
    await admit("P-1");
    await write("P-1", "transfusion", {}, "U-2");
    await a.openChart("P-1");
    await a.record("Decide", { "What was decided": "watch the urine" });
    await reads(/watch the urine\s+.*A\+/, ".records");
    await a.press("Summary");
    await reads(/A\+.*Decided: watch the urine · Amina/);
    await handover();
    await reads(/A\+.*Decided: watch the urine/);
  });

  await t.test("the papers say that packs came out, and each page of the handover has its ward", async () => {
    await admit("P-2");
    await a.openChart("P-2");
    await a.record("Surgery", { Procedure: "laparotomy", "Packs left in": "2" });
    await a.record("Done", {});
    await a.press("Summary");
    await reads(/Packs taken out: 2/);
    await handover();
    await reads(/Packs taken out: 2/);
    await a.page.emulateMedia({ media: "print" });
    await reads(/Ward A.*20\d\d/, "thead").finally(() => a.page.emulateMedia({ media: "screen" }));
  });

  await t.test("a tourniquet on a discharged chart asks for its stay", async () => {
    await admit("P-3");
    await a.openChart("P-3");
    await a.record("Discharge", { Home: true });
    await a.record("Tourniquet", { "New arrival": true, "Which limb, and where": "left thigh" });
    await a.press(/^To do/);
    await a.sees("Tourniquet on · left thigh");
    await a.openChart("P-3");
    await a.press("Discharge");
    await a.fill({ Home: true });
    await a.press("Record");
    await reads(/Tourniquet on/, "#screen footer");
    await a.goOn();
    await a.record("Done", {});
  });

  await t.test("New arrival on an old form leaves the patient in the bed that a colleague gave", async () => {
    await admit("P-4");
    await a.openChart("P-4");
    await a.record("Discharge", { Home: true });
    await a.press("Vitals");
    await admit("P-4", { ward: "B", bed: "7" });
    await reads(/Omar/, "#screen footer");
    await a.fill({ "New arrival": true, Pulse: "80" });
    await a.press("Record");
    await eventually(async () => assert.ok((await chartOf("P-4")).vitals));
    const { place, stays } = await chartOf("P-4");
    assert.deepEqual([place, stays.length], [{ ward: "B", bed: "7" }, 2]);
  });

  await t.test("another system's result has its own time", async () => {
    await admit("P-5", { at: ago(9) });
    const at = ago(5);
    await write("P-5", "lab_result", { test: "troponin", at });
    await a.openChart("P-5");
    await a.press(/^Trends/);
    const time = await a.page.evaluate(`import("/app/time.js").then(({ when }) => when(${at}))`);
    await reads(new RegExp(`troponin\\s+${time}`));
  });

  await t.test("a wristband's twin in Cyrillic raises an alert, and is merged from a Latin keyboard", async () => {
    await admit("M-2", { bed: "1" });
    await a.openChart("M-2");
    await admit("\u041c-2", { bed: "2" });
    await a.sees("in another alphabet");
    await reads(/Inbox\s*2/, "#tabs");
    await a.press(/^Merge/);
    await a.page.locator("[name=into]").fill("M-2");
    await a.page.locator("#screen form button").click();
    await a.press("Record");
    await a.sees("place (A · Bed 1; A · Bed 2)");
    await a.goOn();
    await eventually(async () =>
      assert.deepEqual(
        (await chartOf("M-2")).alerts.map((/** @type {{ kind: string }} */ { kind }) => kind),
        ["place"],
      ),
    );
  });

  await t.test("a one-off order is not given yet, whatever was given under another", async () => {
    await admit("P-6", { at: ago(9) });
    await write("P-6", "drug_dose", { drug: "morphine", dose: "5 mg", order: "none", at: ago(8) });
    await write("P-6", "drug_order", { drug: "morphine", dose: "10 mg", shape: "once" });
    await a.openChart("P-6");
    await a.sees(/Not given yet · this drug was last given/);
    await a.record("Give", {});
  });

  await t.test("To do has a flagged patient's dose, with the flag, before routine observations", async () => {
    await admit("P-7", { at: ago(30) });
    await admit("P-8", { at: ago(2) });
    await write("P-8", "vitals", { pulse: 135, resp: 30, systolic: 80 });
    await write("P-8", "drug_order", { drug: "ceftriaxone", dose: "2 g", at: ago(1) });
    await a.press(/^To do/);
    await reads(/ceftriaxone[^]*See now[^]*P-7/);
  });

  await t.test("a first operation is no return, and its note ends the wait for theatre", async () => {
    await admit("P-9");
    await a.openChart("P-9");
    await a.record("Needs theatre", {});
    await reads(/Needs theatre/, ".card.task");
    await a.record("Surgery", { Procedure: "debridement" });
    await a.sees("Operation done");
    assert.equal(await a.page.locator(".card.task").count(), 0);
  });

  await t.test(
    "blood with no expiry draws a warning, and a label without its code takes its bag from stock",
    async () => {
      await receive("WBB-014-RC", { expires: undefined });
      await admit("R-1");
      await a.openChart("R-1");
      await a.record("Transfuse", { [number]: "WBB-014" }, "No expiry is recorded");
      await eventually(async () => assert.deepEqual((await site.api("blood?in_stock")).units, []));
    },
  );

  await t.test("another system's label without its code puts the bag in doubt, on every list", async () => {
    await receive("WBB-015-RC");
    await admit("S-1");
    const inStock = async () => (await site.api("blood?in_stock")).units.length;
    assert.equal(await inStock(), 1);
    await a.press("Blood");
    await reads(/WBB-015-RC/);
    const { id } = await write("S-1", "transfusion", { volume_ml: 250 }, "wbb015");
    await eventually(async () => assert.equal(await inStock(), 0));
    await reads(/under the label wbb015/);
    await write("S-1", "correction", { target: id }, "wbb015");
    await eventually(async () => assert.equal(await inStock(), 1));
    await eventually(async () => assert.doesNotMatch(await a.page.innerText("#screen"), /under the label/));
  });

  await t.test("a dose in Arabic digits is on the chart and on paper in those that everyone reads", async () => {
    await admit("S-2");
    await a.openChart("S-2");
    await a.record("Dose", { Drug: "morphine", "Amount, with its unit": "٠٫١٥ mg" });
    await reads(/morphine 0\.15 mg/);
    await a.press("Summary");
    await reads(/morphine 0\.15 mg/);
  });

  await t.test("a patient under To sort is flagged, and an SpO₂ alone does not end oxygen's points", async () => {
    await admit("S-3", { age: "40" });
    await write("S-3", "discharge", { outcome: "home" });
    await write("S-3", "vitals", { spo2: 80 });
    await a.openChart("S-3");
    await reads(/See urgently/);
    await admit("S-4", { age: "40" });
    await write("S-4", "vitals", { pulse: 115, spo2: 95, oxygen: 6 });
    await write("S-4", "vitals", { spo2: 94 });
    await a.openChart("S-4");
    await reads(/ 94/);
    await reads(/See urgently/);
  });

  await t.test("a dose within its order's range draws no warning", async () => {
    await admit("S-5");
    await write("S-5", "drug_order", { drug: "morphine", dose: "2.5-5 mg", route: "IV" });
    await a.openChart("S-5");
    await a.record("Give", { "Amount, with its unit": "5 mg" });
    await eventually(async () => assert.equal((await chartOf("S-5")).doses[0]?.dose, "5 mg"));
  });

  await t.test("Find marks the dead, and passes a new wristband on to Register", async () => {
    await admit("R-2");
    await a.openChart("R-2");
    await a.record("Discharge", { Died: true });
    await a.press("Find");
    await a.fill({ "Wristband or name": "R-2" });
    await reads(/R-2 · .*died/);
    await a.fill({ "Wristband or name": "R-3" });
    await a.press(/^Register/);
    assert.equal(await a.page.inputValue("[name=wristband]"), "R-3");
    await a.press("Record");
    await a.page.locator(".heading").waitFor();
  });

  await t.test("a chart whose referral was incomplete does not say that nothing is missing", async () => {
    await admit("R-4");
    await write("R-4", "referral_received", { from: "Hill", lacks: ["records"] });
    await a.openChart("R-4");
    await a.sees("Came with a referral that may be incomplete");
    await a.sees("This site's own records are up to date");
  });

  await t.test("what a nurse has opened on a chart stays open when a record comes", async () => {
    await a.openChart("R-4");
    await unfold(a.page, "Came with a referral");
    await write("R-4", "allergy", { substance: "latex" });
    await a.sees(/latex/i);
    assert.equal(await a.page.locator("details[open]", { hasText: "Came with a referral" }).count(), 1);
  });

  await t.test("a second triage at Mass casualty leaves the patient in their bed", async () => {
    await admit("R-5", { ward: "C", bed: "3" });
    await a.openChart("R-5");
    await a.press("Ward");
    await a.press("Mass casualty");
    await a.fill({ Wristband: "R-5", Age: "40" });
    await a.press("Red");
    await a.press(/^Same patient/);
    await eventually(async () => assert.equal((await chartOf("R-5")).triage.category, "red"));
    assert.deepEqual((await chartOf("R-5")).place, { ward: "C", bed: "3" });
  });

  await t.test("Arabic names a drug's class, and takes a rate, in its own words", async () => {
    await admit("R-7");
    await write("R-7", "allergy", { substance: "codeine" });
    const say = await switchLanguage(a, "ar");
    await a.press(say("tabs.find"));
    await a.page.locator("[type=search]").fill("R-7");
    await a.page.locator("#screen .row").click();
    await a.sees("codeine");
    await a.press(say("chart.order"));
    await a.fill({ [say("drugs.drug")]: "morphine", [say("term.route.IV")]: true, [say("term.shape.infusion")]: true });
    await a.fill({ [say("drugs.rate")]: "٥ مل في الساعة" });
    await a.press(say("form.record"));
    await reads(/الأفيونات/, "#screen footer");
    await a.goOn();
    await a.page.locator(".records").waitFor();
    await switchLanguage(a, "en");
  });

  await t.test(
    "a record in another's name says who typed it, and without a PIN, on the chart and on paper",
    async () => {
      site.run("carers", "add", "Bea Okoro");
      await admit("R-6");
      await a.openChart("R-6");
      await reads(/no PIN/, "button.carer");
      await a.press("Dose");
      await a.fill({ Drug: "morphine", "Amount, with its unit": "5 mg" });
      await a.page.locator("#screen summary").click();
      await a.page.locator("[name=by]").fill("Bea Okoro");
      await a.submit();
      const signed = /Bea Okoro · recorded by Amina · no PIN/;
      await reads(signed);
      await a.press("Summary");
      await reads(signed);
    },
  );
});
