// Times a browser's writes from Record to copied, with no server. After scripts/test has built everything:
//
//   node web/test/speed/copies.js [HOST:PORT]
//
// The site has one native hub, and a second browser as the other holder. It is on loopback unless an address is given.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { NativePhone } from "../native.js";
import { Phone } from "../phone.js";
import { eventually, Site } from "../site.js";

const writes = 100;
const restarts = 3;

/** Makes one write through the page's engine, and resolves to the milliseconds until it is copied. */
const timedWrite = `(async () => {
  const { call } = await import("/app/engine.js");
  const copied = async () => (await call("status")).copies.copied;
  const before = await copied();
  const started = performance.now();
  await call("write", { type: "patient", key: "P-1", kind: "note", body: { text: "Awake" }, form: crypto.randomUUID() });
  while ((await copied()) === before) await new Promise((rested) => setTimeout(rested, 5));
  return Math.round(performance.now() - started);
})()`;

const site = new Site();
if (process.argv[2]) site.url = `https://${process.argv[2]}`;
site.run("init", "--kit", site.kit, "--name", "Ridgeback");
await site.serve();
await site.saveAuthority();
const hub = new NativePhone(site, "hub").start();
const author = await Phone.enrol(site, { name: "author", carer: "Amina" });
const holder = await Phone.enrol(site, { name: "holder", carer: "Ben" });
await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).if_server_died.hubs, 1));

await site.destroy();
console.log(`made as the server dies: ${await author.page.evaluate(timedWrite)} ms`);
/** @type {number[]} */
const times = [];
for (let n = 0; n < writes; n++) {
  await sleep(Math.random() * 500);
  times.push(await author.page.evaluate(timedWrite));
}
times.sort((a, b) => a - b);
console.log(`${writes} more: median ${times[writes / 2]} ms, longest ${times.at(-1)} ms`);
await hub.kill();
hub.start();
console.log(`made as the hub restarts: ${await author.page.evaluate(timedWrite)} ms`);
for (let n = 0; n < restarts; n++) {
  await author.restart();
  console.log(`made as the app is unlocked after a restart: ${await author.page.evaluate(timedWrite)} ms`);
}
await Promise.all([author.close(), holder.close(), hub.destroy()]);
process.exit();
