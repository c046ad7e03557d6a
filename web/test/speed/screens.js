// Measures how long each screen takes to open at Ridgeback's size, in English and Arabic, with the CPU slowed four times.
// After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump > events.jsonl
//   PATIENCE_MS=900000 node web/test/speed/screens.js events.jsonl
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Phone } from "../phone.js";
import { eventually, Site } from "../site.js";
import { commandLinePhone, load, phonesWard } from "../ward.js";
import { switchLanguage } from "../wording.js";
import { screenshot } from "../browser.js";
import { slow } from "./slow.js";
import { caughtUp, measure, timeTap } from "./timing.js";

const runs = 5;
const lines = readFileSync(process.argv[2] ?? "", "utf8")
  .trim()
  .split("\n");
const registrations = lines.filter((line) => line.includes('"register"'));
const wards = [...new Set(registrations.map((line) => JSON.parse(line).body.ward).filter(Boolean))];

const site = await Site.found();
const writer = (await commandLinePhone(site, "writer")).stdin;
for (const name of ["holder-1", "holder-2"]) await commandLinePhone(site, name);
await load(site, writer, lines);
const beds = join(site.folder, "beds.txt");
writeFileSync(beds, wards.map((ward) => `${ward}: 1-100`).join("\n"));
site.run("setting", "beds", beds);

const phone = await Phone.enrol(site, { name: "browser", carer: "Amina", ward: wards[0] });
const { page } = phone;
await eventually(async () => {
  await caughtUp(phone);
  const { lacks, count } = await phonesWard(phone);
  if (lacks) throw new Error(lacks);
  console.log(
    `${lines.length} events; ${count} patients on the board, of ${(await site.api("board")).patients.length}`,
  );
});

const slowing = await slow(page);
for (const tag of ["en", "ar"]) {
  const say = await switchLanguage(phone, tag);
  const press = (/** @type {string} */ key) => phone.press(say(key));
  const row = (/** @type {number} */ run) => page.locator("button.row").nth(run % 8);
  /** Each screen: the way to its button, that button's key, and what shows that it has opened.
   * @type {[(run: number) => Promise<unknown>, string, string][]} */
  const screens = [
    [() => press("tabs.find"), "tabs.ward", ".row"],
    [() => press("tabs.ward"), "tabs.due", ".filters"],
    [() => press("tabs.ward"), "surge.overview", ".waiting"],
    [() => press("tabs.ward"), "surge.intake", ".colours"],
    [() => press("tabs.ward").then(() => press("surge.intake")), "surge.wristbands", ".band"],
    [(run) => press("tabs.ward").then(() => row(run).click()), "flowsheet.open", ".flowsheet"],
  ];
  await measure(`${tag} chart`, runs, (run) => press("tabs.ward").then(() => timeTap(row(run), ".heading")));
  for (const [reach, key, opened] of screens) {
    await measure(`${tag} ${key}`, runs, async (run) => {
      await reach(run);
      const ms = await timeTap(phone.button(say(key)), opened);
      if (run === runs - 1) await screenshot(page, `${tag}-large-${key}`);
      if (key === "surge.intake") await press("tabs.back"); // a form hides the tabs
      return ms;
    });
  }
  console.log(`slowed ${(await slowing.slowdown()).toFixed(1)} times`);
}
await slowing.end();
await phone.close();
await site.destroy();
process.exit();
