// A patient who is getting worse: the board's flag, and the flowsheet, with a server and without.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { enrolAmongHubs, NativePhone } from "./native.js";
import { eventually, Site } from "./site.js";
import { assertFits, drawnOrder, switchLanguage } from "./wording.js";
/** @import { Phone } from "./phone.js" */

/** @type {(phone: Phone, names: string[]) => Promise<void>} */
const boardIs = (phone, names) =>
  eventually(async () => assert.deepEqual(await phone.page.locator(".row > span > strong").allInnerTexts(), names));

/** @type {(phone: Phone, label: string, cells: string[]) => Promise<void>} */
const gridRowIs = ({ page }, label, cells) =>
  eventually(async () => {
    const row = page.getByRole("row").filter({ has: page.getByRole("rowheader", { name: label, exact: true }) });
    assert.deepEqual(await row.getByRole("cell").allInnerTexts(), cells);
  });

test("a patient who is getting worse", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const desk = new NativePhone(site, "desk", "--powered").start();
  t.after(() => desk.destroy());
  const [amal, bea] = await Promise.all([enrolAmongHubs(t, site, "amal", 1), enrolAmongHubs(t, site, "bea", 1)]);
  /** @type {(key: string, kind: string, hoursAgo: number, body: object) => Promise<unknown>} */
  const write = (key, kind, hoursAgo, body) =>
    site.api("writes", { type: "patient", key, kind, body: { ...body, at: Date.now() - hoursAgo * 3_600_000 } });
  for (const [key = "", name, age, category] of [
    ["P-1", "Omar", "40", "red"],
    ["P-2", "Noor", "6 months", "yellow"],
    ["P-3", "Layla", "31", "green"],
  ]) {
    await write(key, "register", 10, { name, age, ward: "A", admit: true });
    await write(key, "triage", 10, { category });
  }
  await write("P-2", "vitals", 1, { pulse: 140, resp: 40, systolic: 80 }); // ordinary at that age
  for (const [i, pulse] of [76, 82, 95, 108].entries()) {
    const set = { pulse, systolic: 126 - 7 * i, diastolic: 80 - 5 * i, resp: 14 + 2 * i, spo2: 99 - i, gcs: 15 };
    await write("P-3", "vitals", 8 - 2 * i, { ...set, temp: 37 + i / 4 });
  }

  await t.test("a green patient goes to the top of every board, and back when that is corrected", async () => {
    await boardIs(bea, ["Omar", "Noor", "Layla"]);
    await amal.openChart("P-3");
    await amal.record("Vitals", { "BP systolic": "60", "BP diastolic": "40", "GCS (3 to 15)": "6" });
    await boardIs(bea, ["Layla", "Omar", "Noor"]);
    await bea.sees("See now: NEWS2 is 7");
    await bea.sees(/systolic 60, GCS 6, pulse 108 \(/);
    await assertFits(bea.page, "en-flag");
    const { patients } = await site.api("board?ward=A");
    assert.deepEqual([patients[0].key, patients[0].flag.level], ["P-3", "high"]);
    await amal.record("Correct", { "What was wrong": "another patient's" });
    await boardIs(bea, ["Omar", "Noor", "Layla"]);
  });

  await t.test("the site changes the score", async () => {
    const file = join(site.folder, "scores.txt");
    const usual = site.run("setting", "scores");
    writeFileSync(file, `${usual}\npuls: 1`);
    assert.throws(() => site.run("setting", "scores", file), /line \d+: “puls” is not one of the signs/);
    writeFileSync(file, "score: Ours\nmedium: 1\nhigh: 2\npulse: 0 | 135: 2");
    site.run("setting", "scores", file);
    await boardIs(bea, ["Noor", "Omar", "Layla"]);
    await eventually(async () => assert.equal((await site.api("board?ward=A")).patients[0].flag?.name, "Ours"));
    await amal.press("Ward");
    await amal.sees("See now: Ours is 2");
    writeFileSync(file, usual);
    site.run("setting", "scores", file);
    for (const phone of [amal, bea]) await boardIs(phone, ["Omar", "Noor", "Layla"]);
  });

  await t.test("with no server, a colleague's board is flagged through a hub", async () => {
    await site.destroy();
    for (const phone of [amal, bea]) await phone.sees("No server, but in touch with other phones.");
    await amal.openChart("P-3");
    await amal.press("Trends, fluids and labs");
    await amal.record("Vitals", { Pulse: "135", "BP systolic": "82", "SpO₂ %": "93", "Oxygen, L/min (0 on air)": "4" });
    await boardIs(bea, ["Layla", "Omar", "Noor"]);
    await bea.sees("See now: NEWS2 is 10");
  });

  await t.test("the flowsheet has the vital signs, the balance of fluids and the results", async () => {
    await gridRowIs(amal, "NEWS2", ["10", "2", "1", "0", "0"]);
    await gridRowIs(amal, "Pulse", ["135", "108", "95", "82", "76"]);
    const plotted = await amal.page.locator("polyline[data-sign=pulse]").getAttribute("points");
    const heights = plotted?.split(" ").map((point) => Number(point.split(",")[1])) ?? [];
    assert.ok(heights.length === 5 && heights.slice(1).every((y, i) => y < (heights[i] ?? 0)), "the line rises");
    await amal.record("Fluids", { "IV fluids": "500", Urine: "120", Drains: "650" });
    await gridRowIs(amal, "Balance", ["-270"]);
    await amal.press("Labs");
    await amal.fill({ Haemoglobin: "6,8", "Another test": "constructor", "Its result": "<b>1.9</b>" });
    await amal.press("Record");
    await amal.sees("Haemoglobin needs its unit.");
    await amal.fill({ Haemoglobin: "6,8 g/dl" });
    await assertFits(amal.page, "en-labs");
    await amal.press("Record");
    await gridRowIs(amal, "Haemoglobin", ["6,8 g/dl"]);
    await gridRowIs(amal, "constructor", ["<b>1.9</b>"]);
  });

  await t.test("it fits a phone in English, Ukrainian and Arabic, with its numbers in order", async () => {
    for (const tag of ["en", "uk", "ar"]) {
      const say = await switchLanguage(amal, tag);
      await amal.press(say("tabs.ward"));
      await amal.sees("Layla");
      await assertFits(amal.page, `${tag}-flagged`);
      await amal.press(/Layla/);
      await amal.press(say("flowsheet.open"));
      await amal.sees(say("flowsheet.vitals_heading"));
      await assertFits(amal.page, `${tag}-flowsheet`);
      for (const text of ["-270", "6,8 g/dl"]) assert.deepEqual(await drawnOrder(amal.page, text), [text]);
      for (const [name, top] of Object.entries({ plots: 720, fluids: 5000 })) {
        await amal.page.locator("#screen").evaluate((screen, top) => screen.scrollTo(0, top), top);
        await assertFits(amal.page, `${tag}-${name}`);
      }
    }
    assert.deepEqual([...amal.errors, ...bea.errors], []);
  });
});
