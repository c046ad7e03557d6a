// The ward's list of what needs doing, with a server and without, in English and in Arabic.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { screenshot } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site, zone } from "./site.js";
import { checkedWithServer } from "./ward.js";

/** @type {Site} */
let site;
/** @type {Phone} */
let phone;

/** @param {number} hours */
const ago = (hours) => Date.now() - hours * 3_600_000;
/** @type {(key: string, kind: string, body: object) => Promise<unknown>} */
const write = (key, kind, body) => site.api("writes", { type: "patient", key, kind, body });

/** @param {string[]} titles */
const listed = (titles) =>
  eventually(async () => assert.deepEqual(await phone.page.locator(".row.task strong").allInnerTexts(), titles));

before(async () => {
  site = await Site.found();
  phone = await Phone.enrol(site, { name: "nurse", carer: "Amina" });
  await write("P-1", "register", { name: "Omar Haddad", ward: "A", bed: "4", admit: true, at: ago(70) });
  await write("P-1", "triage", { category: "green", at: ago(70) });
  await write("P-1", "allergy", { substance: "codeine", severity: "severe" });
  await write("P-1", "surgery", { procedure: "laparotomy", packs_left: 4, at: ago(66) });
  await write("P-1", "drug_order", { drug: "cefazolin", dose: "0.5 g", route: "IV", every_h: 8, at: ago(15) });
  await write("P-1", "vitals", { pulse: 80, systolic: 120, diastolic: 80, at: ago(1) });
  await write("P-2", "register", { name: "ليلى حسن", ward: "A", bed: "7", admit: true, at: ago(3) });
  await write("P-2", "triage", { category: "red", at: ago(3) });
});

after(async () => {
  await phone.close();
  await site.destroy();
  assert.deepEqual(phone.errors, []);
});

test("a green patient's late packs and antibiotic come before a red patient's later observations", async () => {
  await phone.press("To do");
  await listed(["Packs to take out · 4", "Next dose · cefazolin", "Take vital signs"]);
  await phone.sees(/^42 hours late/);
  await phone.sees(/^15 hours late/);
  await phone.press("Doses 1");
  await listed(["Next dose · cefazolin"]);
  await phone.press("Doses 1");
});

test("a colleague's vital signs take that task off the list", async () => {
  await write("P-2", "vitals", { pulse: 110, repeat_min: 720 });
  await listed(["Packs to take out · 4", "Next dose · cefazolin"]);
});

test("with no server, a tourniquet leads the list and is on both papers", async () => {
  await checkedWithServer(phone);
  await site.stop();
  await phone.openChart("P-1");
  await phone.record("Tourniquet", { "Which limb, and where": "left thigh" });
  await phone.press("Summary");
  await phone.sees("Referral summary");
  await phone.sees("Tourniquet on · left thigh");
  await phone.press("More");
  await phone.press(/Handover/);
  await phone.sees("Tourniquet on · left thigh");
  await phone.press("To do");
  await listed(["Tourniquet on · left thigh", "Packs to take out · 4", "Next dose · cefazolin"]);
  await phone.sees("A colleague may have done this. Ask first.");
  await screenshot(phone.page, "due-en");
});

test("the list, the engine's warnings and the paper are in Arabic", async () => {
  await phone.press("More");
  await phone.press("العربية");
  await phone.press("المهام");
  await phone.sees("لا خادم: ينقص كل ما كُتب على الهواتف الأخرى");
  await screenshot(phone.page, "due-ar");
  await phone.press(/cefazolin/);
  await phone.sees(/cefazolin 0\.5 g .* كل 8 س/);
  await screenshot(phone.page, "chart-ar");
  await phone.page.locator(".order button").last().click();
  await phone.page.locator("form footer button").click();
  await phone.sees("اسأل قبل أن تعطيها.");
  await screenshot(phone.page, "warning-ar");
  await phone.page.locator("form footer button").click();
  await phone.press(/ملخص/);
  await phone.sees("ملخص الإحالة");
  const people = /Omar Haddad|P-1|codeine|laparotomy|cefazolin|left thigh|nurse|Amina|API|UTC|Etc|IV/gi;
  assert.doesNotMatch((await phone.page.innerText(".paper")).replaceAll(zone, "").replace(people, ""), /[a-z]{2}/i);
  await screenshot(phone.page, "paper-ar");
  await phone.press("المزيد");
  await phone.press("English");
});

test("Done takes a task off the list", async () => {
  await phone.openChart("P-1");
  await phone.record("Done", { Note: "all four counted" });
  await phone.sees("Packs taken out: 4. all four counted");
  await phone.press("To do");
  await listed(["Tourniquet on · left thigh"]);
});
