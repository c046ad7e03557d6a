// Times the rebuild of a site from browsers alone, or from as many command-line phones. After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump -events 600000 > events.jsonl && node web/test/speed/rebuild.js events.jsonl browsers
//
// Give "phones" in place of "browsers" for the comparison. How many may follow (20).
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Phone } from "../phone.js";
import { eventually, Site } from "../site.js";
import { commandLinePhone, load } from "../ward.js";

const [file = "", kind = "browsers", holders = "20"] = process.argv.slice(2);
const lines = readFileSync(file, "utf8").trim().split("\n");
const wards = 6;
const outageMs = 15_000;

/** @type {Phone[]} */
const browsers = [];
process.setMaxListeners(0); // each phone is ended at exit
const site = await Site.found();
const status = () => JSON.parse(site.run("status", "--json"));
const writer = await commandLinePhone(site, "writer");
for (let n = 0; n < Number(holders); n++) {
  const name = `holder-${n}`;
  if (kind === "phones") await commandLinePhone(site, name, "64MB");
  else browsers.push(await Phone.enrol(site, { name, carer: "Amina", ward: `ward-${1 + (n % wards)}` }));
}
await load(site, writer.stdin, lines);
await eventually(() => assert.equal(status().unsafe, 0));
const { fingerprint } = status();
writer.kill();
await sleep(90_000); // for the shares to be given out, and the apps to file what they hold

for (let run = 0; run < 3; run++) {
  await site.destroy();
  await sleep(outageMs);
  const started = performance.now();
  await site.serve("--kit", site.kit);
  const seconds = () => (performance.now() - started) / 1000;
  let firstPhone = 0;
  for (let now = status(); now.fingerprint !== fingerprint; now = status()) {
    if (now.term) firstPhone ||= seconds();
    await sleep(50);
  }
  console.log(
    `${holders} ${kind}: every event is back at ${seconds().toFixed(1)} s; a term opened at ${firstPhone.toFixed(1)} s`,
  );
  await sleep(30_000);
}
await Promise.all(browsers.map((browser) => browser.close()));
await site.destroy();
process.exit();
