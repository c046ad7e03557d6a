// With no server, browsers copy their writes through native phones, and hold each other's.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { controlsCutOff, screenshot } from "./browser.js";
import { enrolAmongHubs, NativePhone, startHub } from "./native.js";
import { discard, eventually, Site } from "./site.js";
/** @import { Phone } from "./phone.js" */
/** @import { TestContext } from "node:test" */

const inTouch = "No server, but in touch with other phones.";

/**
 * Founds a site with some native phones, of which the first is the best hub, and two browsers that know of them all.
 * @param {TestContext} t
 * @param {number} natives
 */
async function siteWithHubs(t, natives) {
  const site = await Site.found();
  t.after(() => site.destroy());
  const first = await startHub(site, "hub-0", "--powered");
  const others = await Promise.all(Array.from({ length: natives - 1 }, (_, i) => startHub(site, `hub-${i + 1}`)));
  t.after(() => Promise.all([first, ...others].map((hub) => hub.destroy())));
  const enrol = (/** @type {string} */ name) => enrolAmongHubs(t, site, name, natives);
  const [author, holder] = await Promise.all([enrol("author"), enrol("holder")]);
  return { site, first, others, author, holder };
}

/**
 * Registers a patient, and waits until that record's label says that it is copied.
 * @param {Phone} phone
 * @param {string} wristband
 */
async function writeCopied(phone, wristband) {
  await phone.press("Ward");
  await phone.record("Register", { Wristband: wristband });
  await showsCopied(phone);
}

/** @param {Phone} phone */
const showsCopied = (phone, records = 1) =>
  eventually(async () => assert.deepEqual(await phone.states(), Array(records).fill("On three phones")));

/** @param {Phone} phone */
async function destroy(phone) {
  assert.deepEqual(phone.errors, []);
  await phone.close();
  discard(phone.home);
}

/** @param {Site} site */
const exported = (site) => site.run("export", "--partial");

/** @param {Site} site */
const statusOf = (site) => JSON.parse(site.run("status", "--json"));

/**
 * Waits until the history is the author's writes on some wristbands, once each and in order, with the author unheard.
 * @param {Site} site
 * @param {string[]} wristbands
 */
async function hasWithoutAuthor(site, wristbands) {
  const written = () =>
    exported(site)
      .split("\n")
      .map((line) => /P-\d/.exec(line)?.[0]);
  await eventually(() => assert.deepEqual(written(), wristbands));
  assert.ok(statusOf(site).unheard.includes("author"));
}

test("a browser's writes outlive it, through whichever hubs are left", async (t) => {
  const { site, first, others, author, holder } = await siteWithHubs(t, 3);
  await site.destroy();

  await t.test("a write is copied", async () => {
    await writeCopied(author, "P-1");
    await author.sees(inTouch);
    await author.sees("Keep working.");
    await screenshot(author.page, "copies-in-touch");
    assert.deepEqual(await controlsCutOff(author.page), []);
  });

  await t.test("another is copied after the first hub is killed", async () => {
    await first.destroy();
    await writeCopied(author, "P-2");
  });

  await t.test("with no hub left the phone says that it is alone, and claims no copy", async () => {
    await Promise.all(others.map((hub) => hub.kill()));
    await author.press("Ward");
    await author.record("Register", { Wristband: "P-3" });
    await author.sees(/^No server\. This phone is alone\..* 1 record only on this phone\.$/);
    assert.deepEqual(await author.states(), ["Only on this phone"]);
    await screenshot(author.page, "copies-alone");
  });

  await t.test("hubs that start again are known by the same certificates", async () => {
    for (const hub of others) hub.start();
    await showsCopied(author);
  });

  await t.test("a blank server gets each write once", async () => {
    await destroy(author);
    await site.serve("--kit", site.kit);
    await hasWithoutAuthor(site, ["P-1", "P-2", "P-3"]);
    assert.deepEqual(holder.errors, []);
  });
});

test("apps that were closed when the server died hold each other's writes, through one hub", async (t) => {
  const { site, first, author, holder } = await siteWithHubs(t, 1);
  await eventually(() => assert.equal(statusOf(site).if_server_died.hubs, 1, "no browser has tried the hub"));
  const spares = [1, 2, 3].map((n) => new NativePhone(site, `switched-off-${n}`, "--sync", "2s"));
  t.after(() => Promise.all(spares.map((spare) => spare.destroy())));
  await Promise.all([author.page.close(), holder.page.close()]);
  await site.destroy();
  await Promise.all([author.restart(), holder.restart()]);
  await writeCopied(author, "P-1");
  const long = Array.from({ length: 3_000 }, () => crypto.randomUUID()).join(" "); // it takes many chunks, and several parts
  await author.record("Note", { Note: long });
  await showsCopied(author, 2);
  await Promise.all([destroy(author), first.destroy()]);

  await holder.restart();
  await holder.press("More");
  await holder.sees(/Carried for other phones\s*2 records/);
  await screenshot(holder.page, "copies-carried");
  await holder.press("Sites");
  await holder.sees("This phone carries 2 records for other phones");
  await screenshot(holder.page, "copies-leaving");
  await site.serve("--kit", site.kit);
  await hasWithoutAuthor(site, ["P-1", "P-1"]);
  assert.ok(exported(site).includes(long));

  await t.test("a retiring holder is not erased until other phones have what it carries", async () => {
    spares[0]?.start();
    site.run("retire", "holder");
    await holder.restart();
    await holder.press("More");
    await holder.sees(/Server\s*Connected/);
    await holder.page.waitForTimeout(5_000);
    await holder.sees(/Carried for other phones\s*2 records/);
    await holder.press("Lock");
    await holder.sees("holder: 2 records not saved yet");
    for (const spare of spares.slice(1)) spare.start();
    await holder.sees("This phone has retired");
  });
});

test("a browser's handover file has what it carries", async (t) => {
  const { site, first, author, holder } = await siteWithHubs(t, 1);
  await site.destroy();
  await writeCopied(author, "P-1");
  await Promise.all([destroy(author), first.destroy()]);
  await holder.press("More");
  await holder.press("Send records as a file");
  const [saved] = await Promise.all([holder.page.waitForEvent("download"), holder.press("Save the file")]);
  const file = join(site.folder, "holder.handover");
  await saved.saveAs(file);
  await destroy(holder);
  await site.serve("--kit", site.kit);
  site.run("receive", file);
  await hasWithoutAuthor(site, ["P-1"]);
});

test("a record that just one other phone holds is not said to be only on this one", async (t) => {
  const { site, author, holder } = await siteWithHubs(t, 1);
  await holder.close();
  await site.destroy();
  await author.record("Register", { Wristband: "P-1" });
  await author.sees("1 record is on too few phones.");
  await eventually(async () => assert.deepEqual(await author.states(), ["On too few phones"]));
  assert.doesNotMatch(await author.page.innerText("#banners"), /only on this phone/);
});
