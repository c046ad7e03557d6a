// Browsers keep a history that none of them can read, and any two bring it back. The steps follow on from each other.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone, load } from "./ward.js";

const smallPages = ["--rig", JSON.stringify({ PageSize: 64 })];
const budget = 64e6; // the least
// About 20 MB, which is twice what a phone with that budget keeps readable.
const notes = Array.from({ length: 3200 }, (_, i) =>
  JSON.stringify({
    type: "stores",
    key: `S-${i % 7}`,
    kind: "note",
    body: { text: randomBytes(6000).toString("base64") },
  }),
);

/** Has a page count the wake locks that it holds, since a browser with no screen grants none. */
const countWakeLocks = `self.locks = 0; navigator.wakeLock.request = async () => {
  self.locks++;
  const lock = new EventTarget();
  return Object.assign(lock, { release: () => { self.locks--; lock.dispatchEvent(new Event("release")); } });
}`;

test("browsers alone rebuild a server from shares", async (t) => {
  const site = new Site();
  t.after(() => site.destroy());
  site.run("init", "--kit", site.kit, "--name", "Ridgeback");
  await site.serve(...smallPages);
  await site.saveAuthority();
  const status = () => JSON.parse(site.run("status", "--json"));
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (let i = 0; i < 7; i++) phones.push(await Phone.enrol(site, { name: `phone-${i}`, carer: "Amina", budget }));
  const [first, second, ...others] = /** @type {[Phone, Phone, ...Phone[]]} */ (phones);
  const writer = await commandLinePhone(site, "writer");
  await load(site, writer.stdin, notes);
  let page = await openConsole(site);
  t.after(() => page.context().close());

  await t.test("the writer retires, and so does a browser, which erases itself", async () => {
    site.run("retire", "writer");
    await eventually(() => assert.equal(writer.exitCode, 0));
    const leaver = /** @type {Phone} */ (others.pop());
    page.once("dialog", (dialog) => dialog.accept());
    await press(page, "Phones");
    await page.getByRole("row", { name: "phone-6" }).getByRole("button", { name: "Retire" }).click();
    await leaver.sees("This phone has retired");
    await screenshot(leaver.page, "retired");
    assert.deepEqual(await leaver.page.evaluate("indexedDB.databases()"), []);
    await page.getByRole("row", { name: "phone-6" }).getByText("Retired, and erased").waitFor();
    await screenshot(page, "phones");
    await phones.pop()?.close();
  });

  await t.test("the console says how many phones a rebuild needs", async () => {
    await press(page, "Overview");
    await page.getByText("Any 2 of these 6 phones can rebuild everything").waitFor();
    await eventually(() => assert.equal(status().if_server_died.promised_until, undefined));
    await screenshot(page, "any-two");
  });

  const before = status();
  await page.context().close();
  await Promise.all([second, ...others].map((phone) => phone.close()));
  await site.destroy();
  await first.page.evaluate(countWakeLocks);
  await site.serve("--kit", site.kit, ...smallPages);
  page = await openConsole(site);

  await t.test("with one, the console and the app ask for one more, and its screen stays on", async () => {
    await page.getByText("Open the app on 1 more phone", { exact: true }).waitFor();
    await first.sees(/Open the app on 1 more phone.*screen stays on/);
    assert.equal(await first.page.evaluate("self.locks"), 1);
    assert.ok(status().events < before.events);
    await screenshot(page, "waiting-console");
    await screenshot(first.page, "waiting-app");
  });

  await t.test("with two it is all back, and the screens may sleep once all have been heard", async () => {
    await second.restart();
    await eventually(() => assert.equal(status().fingerprint, before.fingerprint));
    assert.equal(status().waiting_for_phones, 0);
    await page.getByText("Open the app on 2 more phones", { exact: true }).waitFor();
    await page.getByText("They may have newer records.").waitFor();
    await Promise.all(others.map((phone) => phone.restart()));
    await eventually(() => assert.deepEqual([status().state, status().except], ["whole", []]));
    await eventually(async () => assert.equal(await first.page.evaluate("self.locks"), 0));
  });
});
