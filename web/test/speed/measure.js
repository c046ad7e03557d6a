// Measures the phone app on a full store, with its CPU slowed. After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump -events 4000000 -hours 240 > events.jsonl
//   PATIENCE_MS=900000 node --max-old-space-size=8000 web/test/speed/measure.js events.jsonl
//
// So many events fill the phone's room for shares. A ward may follow. With "" the phone serves every ward.
import { open } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { Phone } from "../phone.js";
import { eventually, Site } from "../site.js";
import { commandLinePhone, load } from "../ward.js";
import { slow } from "./slow.js";
import { caughtUp, measure, timeTap } from "./timing.js";

/** @type {string[]} */
const lines = [];
for await (const line of (await open(process.argv[2] ?? "")).readLines()) lines.push(line);
// These are written during the last part, at 60 a second. The 2,000th ends a page, which the phone must then take in.
const pageSize = 16_384;
const live = lines.splice((Math.floor(lines.length / pageSize) - 1) * pageSize - 2000);
const ward = process.argv[3] ?? JSON.parse(lines.find((line) => line.includes('"register"')) ?? "").body.ward;

/** @param {Phone} phone */
async function timeWrite(phone) {
  await phone.press("Vitals");
  await phone.fill({ Pulse: "80" });
  await sleep(500 + 1000 * Math.random());
  return timeTap(phone.button("Record"), "#receipt .state");
}

process.setMaxListeners(0); // each phone is ended at exit
const site = await Site.found();
const writer = (await commandLinePhone(site, "writer")).stdin;
for (let n = 1; n <= 6; n++) await commandLinePhone(site, `holder-${n}`); // enough for a site to use shares
await load(site, writer, lines);

const started = performance.now();
const phone = await Phone.enrol(site, { name: "browser", carer: "Amina", ward });
const { page } = phone;
await caughtUp(phone);
console.log(
  `install, join, first sync and filing of ${lines.length} events, unslowed: ${Math.round((performance.now() - started) / 1000)} s`,
);
await sleep(90_000); // for its shares, and the cabinet's next save
await phone.press("More");
const { usage = 0 } = await page.evaluate(() => navigator.storage.estimate());
console.log(
  `records: ${await page.locator("dd", { hasText: "MB" }).innerText()}; all that the browser stores: ${(usage / 1e6).toFixed(1)} MB`,
);

const slowing = await slow(page);
await measure("open, until the board is drawn", 10, async () => {
  await page.reload();
  const ready = await page.waitForFunction(() => performance.getEntriesByName("ready")[0]?.startTime);
  return (await ready.jsonValue()) ?? NaN;
});
console.log(`slowed ${(await slowing.slowdown()).toFixed(1)} times`);
await phone.enterPin();
await caughtUp(phone);
console.log(await page.locator("h2").first().innerText());
await measure("open a chart", 20, async (run) => {
  await phone.press("Ward");
  const row = page.locator("button.row").nth(run);
  // The board adds rows as it is scrolled.
  await eventually(async () => {
    if (await row.count()) return;
    await page.locator("#screen").evaluate((screen) => screen.scrollTo(0, screen.scrollHeight));
    throw new Error(`the board has no row ${run + 1}`);
  });
  return timeTap(row, ".heading");
});
await measure("write shown as local, on a quiet site", 40, () => timeWrite(phone));
const traffic = setInterval(() => writer.write(`${live.splice(0, 6).join("\n")}\n`), 100);
await measure("write shown as local, at 60 writes a second", 80, () => timeWrite(phone));
clearInterval(traffic);
await slowing.end();
await phone.close();
await site.destroy();
process.exit();
