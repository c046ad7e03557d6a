// Closes the app for the second half of a site's history, and times how it catches up. Then it measures what the open
// app costs at 60 writes a second. It needs Linux. After scripts/test has built everything:
//
//   go run ./internal/harness/drill/workload/dump -events 1260000 > events.jsonl && node web/test/speed/closed.js events.jsonl
//
// The seconds of live writes may follow (1700), and then how many other phones hold copies (2). With few, the app must
// itself take copies of most writes. Most of what it writes is a save every 14 minutes, which a short run misses.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Phone } from "../phone.js";
import { Site } from "../site.js";
import { commandLinePhone, load, phonesWard, serversWard } from "../ward.js";

const ward = "ward-3";
const liveSeconds = Number(process.argv[3] ?? 1700);
const holders = Number(process.argv[4] ?? 2);
const lines = readFileSync(process.argv[2] ?? "", "utf8")
  .trim()
  .split("\n");
const live = lines.splice(-60 * liveSeconds);
const whileClosed = lines.splice(lines.length / 2);

/**
 * Watches the board until it is the server's and says so, for at most a minute.
 * @param {string} what
 * @param {Phone} phone
 * @param {{ shown: string, count: number }} want
 * @param {number} from
 */
async function timeCatchingUp(what, phone, want, from) {
  let silentlyWrong = 0;
  let got;
  do {
    await sleep(250);
    got = await phonesWard(phone);
    if (got.shown !== want.shown && got.lacks === "") silentlyWrong++;
  } while ((got.shown !== want.shown || got.lacks !== "") && performance.now() - from < 60_000);
  const seconds = ((performance.now() - from) / 1000).toFixed(1);
  const sheet = await phonesWard(phone, "handover");
  console.log(`${what}: after ${seconds} s, ${got.count} patients against the server's ${want.count}`);
  console.log(`  board equal: ${got.shown === want.shown}; sheet equal: ${sheet.shown === want.shown}`);
  console.log(`  looks at which it was wrong and did not say so: ${silentlyWrong}`);
}

/** @param {Phone} phone */
async function untilIdle(phone) {
  const status = () => phone.page.evaluate('import("/app/engine.js").then(({ call }) => call("work", {}))');
  for (let quiet = 0; quiet < 100; await sleep(200)) quiet = (await status()).busy ? 0 : quiet + 1;
}

/**
 * The seconds of CPU that all the browser's processes have used, and the bytes that they have sent to the disk.
 * @param {Phone} phone
 */
async function spent(phone) {
  const session = await phone.page.context().browser()?.newBrowserCDPSession();
  const { processInfo = [] } = (await session?.send("SystemInfo.getProcessInfo")) ?? {};
  const total = { cpu: 0, bytes: 0 };
  for (const { id, cpuTime } of processInfo) {
    total.cpu += cpuTime;
    total.bytes += Number(/^write_bytes: (\d+)/m.exec(readFileSync(`/proc/${id}/io`, "utf8"))?.[1]);
  }
  return total;
}

process.setMaxListeners(holders + 10); // each phone is ended at exit
const site = await Site.found();
const writer = (await commandLinePhone(site, "writer")).stdin;
for (let n = 1; n <= holders; n++) await commandLinePhone(site, `holder-${n}`);
await load(site, writer, lines);
const phone = await Phone.enrol(site, { name: "browser", carer: "Amina", ward });
const joined = performance.now();
await timeCatchingUp("joining", phone, await serversWard(site, ward), joined);
await untilIdle(phone);

await phone.page.goto("about:blank");
await load(site, writer, whileClosed);
await sleep(30_000); // for the copies of that backlog
const want = await serversWard(site, ward);
const opened = performance.now();
await phone.page.goto(site.url);
await phone.enterPin();
await timeCatchingUp(`opening after ${whileClosed.length} events`, phone, want, opened);
await untilIdle(phone);

const before = await spent(phone);
const traffic = setInterval(() => writer.write(`${live.splice(0, 6).join("\n")}\n`), 100);
await sleep(liveSeconds * 1000);
clearInterval(traffic);
const after = await spent(phone);
const perHour = ((after.bytes - before.bytes) / 1e6 / liveSeconds) * 3600;
const percent = ((after.cpu - before.cpu) / liveSeconds) * 100;
console.log(`at 60 writes a second: ${perHour.toFixed(0)} MB written an hour, and ${percent.toFixed(1)}% of a core`);
await timeCatchingUp("after those", phone, await serversWard(site, ward), performance.now());
const { usage = 0 } = await phone.page.evaluate(() => navigator.storage.estimate());
console.log(`all that the browser stores: ${(usage / 1e6).toFixed(1)} MB`);
await phone.close();
await site.destroy();
process.exit();
