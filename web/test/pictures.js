// Takes the manual's pictures of the app, on a real site with made-up patients. It needs pngquant, which makes the files
// small. After scripts/test has built everything:
//
//   node web/test/pictures.js
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { NativePhone } from "./native.js";
import { Phone } from "./phone.js";
import { eventually, root, Site } from "./site.js";
import { storedText } from "./stored.js";

const site = await Site.found();
new NativePhone(site, "desk", "--powered").start();
new NativePhone(site, "store", "--powered").start();
const phone = await Phone.enrol(site, { name: "amina", carer: "Amina" });

/**
 * Saves the phone's screen in docs/images.
 * @param {string} name
 */
async function picture(name) {
  await phone.page.locator("#receipt:empty").waitFor({ state: "attached" });
  const input = await phone.page.screenshot();
  const file = join(root, "docs", "images", `${name}.png`);
  execFileSync("pngquant", ["--force", "--strip", "--nofs", "--output", file, "32", "-"], { input });
}

/** @type {(key: string, kind: string, hoursAgo: number, body: object) => Promise<unknown>} */
const write = (key, kind, hoursAgo, body) =>
  site.api("writes", {
    type: "patient",
    key,
    kind,
    body: { ...body, by: "Bea", at: Date.now() - hoursAgo * 3_600_000 },
  });

for (const { key, category, ...details } of [
  { key: "P-101", category: "red", name: "Omar", age: "40", bed: "1", complaint: "Blast injury" },
  { key: "P-102", category: "yellow", name: "Layla", age: "31", bed: "2", complaint: "Open fracture" },
  { key: "P-103", category: "green", name: "Noor", age: "19", bed: "3", complaint: "Burn, left hand" },
]) {
  await write(key, "register", 0.8, { ...details, ward: "A", admit: true });
  await write(key, "triage", 0.8, { category });
}
await write("P-101", "allergy", 0.7, { substance: "penicillin" });
await write("P-101", "drug_order", 0.1, { drug: "morphine", dose: "5 mg", route: "IV", every_h: 4 });
await write("P-102", "vitals", 0.1, { pulse: 132, systolic: 88, resp: 26, spo2: 96, temp: 37, gcs: 15 });
await eventually(async () => assert.match(await storedText(phone.page), /webrtc=/)); // the app knows of a hub

await phone.sees(/Due: morphine/);
await phone.sees(/See now/);
await picture("board");

await phone.openChart("P-101");
await phone.button("Give").waitFor();
await picture("chart");

await phone.press("Dose");
await phone.fill({ Drug: "amoxicillin", "Amount, with its unit": "500 mg" });
await phone.press("Record");
await phone.button("Record anyway").scrollIntoViewIfNeeded();
await picture("warning");
await phone.page.goBack();
await phone.press("Throw it away");

await phone.openChart("P-103");
await site.destroy();
await phone.sees("No server, but in touch with other phones.");
await phone.record("Note", { Note: "Dressing changed" });
await phone.sees("On three phones");
await phone.page
  .locator("#screen")
  .getByText("On three phones")
  .evaluate((label) => label.scrollIntoView({ block: "center" }));
await picture("no-server");

await phone.close();
process.exit();
