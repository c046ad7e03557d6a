// Measures the ward's list of tasks and a referral's screens, with the CPU slowed. After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump > events.jsonl
//   PATIENCE_MS=900000 node --max-old-space-size=8000 web/test/speed/ward.js events.jsonl
import { open } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Phone } from "../phone.js";
import { Site } from "../site.js";
import { commandLinePhone, load } from "../ward.js";
import { switchLanguage } from "../wording.js";
import { slow } from "./slow.js";
import { caughtUp, measure, timeTap } from "./timing.js";

/** @type {string[]} */
const lines = [];
for await (const line of (await open(process.argv[2] ?? "")).readLines()) lines.push(line);
const { ward } = JSON.parse(lines.find((line) => line.includes('"register"')) ?? "").body;

const site = await Site.found();
const writer = (await commandLinePhone(site, "writer")).stdin;
for (const name of ["holder-1", "holder-2"]) await commandLinePhone(site, name);
await load(site, writer, lines);
const phone = await Phone.enrol(site, { name: "browser", carer: "Amina", ward });
const { page } = phone;
await caughtUp(phone);
await sleep(30_000); // for the server to finish handing out the history
console.log(`${lines.length} events; ${await page.locator("h2").first().innerText()}`);

const slowing = await slow(page);
for (const tag of ["en", "ar"]) {
  const say = await switchLanguage(phone, tag);
  /** @type {(key: string, selector: string) => Promise<number>} */
  const tap = (key, selector) => timeTap(phone.button(say(key)), selector);
  /** @param {number} row */
  const openChart = async (row) => {
    await phone.press(say("tabs.ward"));
    await page
      .locator("button.row:not(.task)")
      .nth(row % 8)
      .click();
  };
  await measure(`${tag}: what needs doing`, 10, async () => {
    await phone.press(say("tabs.find"));
    await page.locator("#screen input").waitFor();
    return tap("tabs.due", ".row.task");
  });
  console.log((await page.locator(".filters button").allInnerTexts()).join(", "));
  await measure(`${tag}: the referral's paper`, 10, async (run) => {
    await openChart(run);
    return tap("chart.summary", ".paper");
  });
  await measure(`${tag}: the referral's file`, 10, async (run) => {
    await openChart(run);
    await phone.press(say("chart.summary"));
    return tap("referral.send", ".referral-code");
  });
  const [download] = await Promise.all([page.waitForEvent("download"), phone.press(say("referral.save"))]);
  const [file, code] = [join(site.folder, `${tag}.referral`), await page.innerText(".referral-code")];
  await download.saveAs(file);
  await measure(`${tag}: a file's cover, checked with the server`, 5, async () => {
    await phone.press(say("tabs.more"));
    await phone.press(say("referral.admit"));
    await page.getByLabel(say("referral.file")).setInputFiles(file);
    await phone.fill({ [say("referral.code")]: code });
    return tap("referral.open", "form h2");
  });
  console.log(`slowed ${(await slowing.slowdown()).toFixed(1)} times`);
}
await slowing.end();
await phone.close();
await site.destroy();
process.exit();
