// Measures a phone that joins a busy site, with its CPU slowed. After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump -events 400000 -hours 24 > events.jsonl
//   PATIENCE_MS=900000 node web/test/speed/join.js events.jsonl
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { Phone } from "../phone.js";
import { Site } from "../site.js";
import { commandLinePhone, load } from "../ward.js";
import { slow } from "./slow.js";
import { caughtUp, measure, timeTap } from "./timing.js";

const lines = (await readFile(process.argv[2] ?? "", "utf8")).trim().split("\n");
const ward = JSON.parse(lines.find((line) => line.includes('"register"')) ?? "").body.ward;

/** @param {Phone} phone */
const statusOf = (phone) => phone.page.evaluate('import("/app/engine.js").then(({ call }) => call("status"))');

/**
 * Opens one of the rows that the board has before it is scrolled.
 * @param {Phone} phone
 * @param {number} run
 */
async function openChart(phone, run) {
  await phone.press("Ward");
  return timeTap(phone.page.locator("button.row").nth(run % 6), ".heading");
}

process.setMaxListeners(0); // each phone is ended at exit
const site = await Site.found();
const writer = (await commandLinePhone(site, "writer")).stdin;
for (let n = 1; n <= 6; n++) await commandLinePhone(site, `holder-${n}`); // enough for a site to use shares
await load(site, writer, lines);

// The first also waits for the server's first list of charts.
for (const name of ["first", "second", "third"]) {
  const phone = await Phone.blank(site, name, {});
  await phone.openSlip(site.run("invite", "--name", name, "--ward", ward));
  await phone.button("Join").waitFor();
  const slowing = await slow(phone.page);
  const started = performance.now();
  const since = () => `${((performance.now() - started) / 1000).toFixed(1)} s`;
  await phone.press("Join");
  await phone.settleIn("Amina");
  console.log(`${name}: signed in after ${since()}`);
  while ((await statusOf(phone)).lacks) await sleep(500);
  console.log(`${name}: the board has no caveat after ${since()}`);
  await measure(`${name}: open a chart at once`, 12, (run) => openChart(phone, run));
  while ((await statusOf(phone)).reading) await sleep(1000);
  await caughtUp(phone);
  console.log(`${name}: nothing is left to do after ${since()}`);
  await measure(`${name}: open a chart then`, 12, (run) => openChart(phone, run));
  console.log(`${name}: slowed ${(await slowing.slowdown()).toFixed(1)} times`);
  await slowing.end();
  await phone.close();
}
await site.destroy();
process.exit();
