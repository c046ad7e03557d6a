// A blast casualty's injuries, tubes and lines head his chart, the handover sheet and his paper, across an outage and a rebuild.
import assert from "node:assert/strict";
import { test } from "node:test";
import { printedSummary } from "./papers.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits, switchLanguage } from "./wording.js";

test("problems and devices", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const [red, blue] = await Promise.all([
    Phone.enrol(site, { name: "red", carer: "Amina" }),
    Phone.enrol(site, { name: "blue", carer: "Bea" }),
  ]);
  t.after(() => Promise.all([red.close(), blue.close()]));
  /** @param {Phone} phone */
  const items = (phone) => phone.page.locator(".item strong").allTextContents();
  /** @type {(phone: Phone, want: string[]) => Promise<void>} */
  const lists = (phone, want) => eventually(async () => assert.deepEqual(await items(phone), want));
  const injuries = ["Haemothorax, chest (left)", "Traumatic amputation, leg or foot (right)"];

  await t.test("they head a colleague's chart with the latest labs and fluids, and tick the daily report", async () => {
    await red.record("Register", { Wristband: "P-1", Name: "Omar Said", Age: "34", Male: true });
    await red.record("Problem", {
      "Injury or diagnosis": "Haemothorax",
      Chest: true,
      Left: true,
      "Major torso injury": true,
    });
    await red.record("Problem", { "Injury or diagnosis": "Traumatic amputation", "Leg or foot": true, Right: true });
    await red.press("Tube or line");
    await red.fill({ "Chest drain": true, "Size, exact site, or what else it is": "32 Fr", Left: true });
    await assertFits(red.page, "problems-device-form-en");
    await red.press("Record");
    await red.record("Tube or line", { "IO needle": true });
    await red.press("Trends, fluids and labs");
    await red.record("Labs", { Haemoglobin: "5.1 g/dl", Potassium: "6.9" });
    await red.record("Fluids", { "IV fluids": "2000", Drains: "800" });

    await blue.openChart("P-1");
    await lists(blue, [...injuries, "Chest drain (32 Fr), left", "IO needle"]);
    await blue.sees(/Haemoglobin 5\.1 g\/dl, Potassium 6\.9/);
    await blue.sees("Fluids in 24 h: in 2000 ml, out 800 ml, balance +1200 ml");
    await assertFits(blue.page, "problems-chart-en");
    await eventually(async () => {
      const { rows } = await site.api("report");
      assert.equal(rows.find((/** @type {{ code: string }} */ { code }) => code === "5").total, 1);
    });
  });

  await t.test(
    "with no server, a line is taken out, and the handover sheet and the paper say what is left",
    async () => {
      await site.destroy();
      await blue.sees("No server");
      await blue.page.locator(".item", { hasText: "IO needle" }).getByRole("button", { name: "Take out" }).click();
      await blue.press("Record");
      await lists(blue, [...injuries, "Chest drain (32 Fr), left"]);
      await blue.sees("Taken out: IO needle");
      assert.match(
        await printedSummary(blue),
        /Injuries and diagnoses\s+Haemothorax[^]*Traumatic amputation[^]*Tubes, lines and drains\s+Chest drain \(32 Fr\), left\s+put in[^]*IO needle\s+put in.*taken out[^]*5\.1 g\/dl[^]*balance \+1200/,
      );
      await assertFits(blue.page, "problems-paper-en");
      await blue.press("More");
      await blue.press("Handover sheet");
      const row = await blue.page.locator("tbody tr").innerText();
      assert.match(row, /Haemothorax[^]*amputation[^]*Chest drain[^]*5\.1 g\/dl[^]*\+1200/);
      assert.doesNotMatch(row, /IO needle/);
    },
  );

  await t.test("after the rebuild, the other phone has the same lists, in Arabic", async () => {
    await site.serve("--kit", site.kit);
    await red.openChart("P-1");
    await lists(red, [...injuries, "Chest drain (32 Fr), left"]);
    const arabic = await switchLanguage(red, "ar");
    await red.press(arabic("tabs.ward"));
    await red.press(/Omar Said/);
    await red.sees(arabic("term.device.chest_drain"));
    await assertFits(red.page, "problems-chart-ar");
    await red.press(arabic("chart.problem"));
    await red.sees(arabic("term.region.abdomen"));
    await assertFits(red.page, "problems-form-ar");
  });

  await t.test("the forms fit a phone in every language", async () => {
    for (const tag of ["fr", "es", "uk"]) {
      const say = await switchLanguage(blue, tag);
      await blue.press(say("tabs.ward"));
      await blue.press(/Omar Said/);
      await assertFits(blue.page, `problems-chart-${tag}`);
      await blue.press(say("chart.device"));
      await assertFits(blue.page, `problems-device-form-${tag}`);
      await blue.press(say("tabs.back"));
    }
  });

  assert.deepEqual([...red.errors, ...blue.errors], []);
});
