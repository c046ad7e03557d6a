// A standby is made in the console, put away, and replaces a destroyed server with no input. The steps follow on.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { screenshot } from "./browser.js";
import { firstRun, openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

// Long enough for Chromium to slow its attempts as far as it will, which is how a real outage finds it.
const outageMs = 15_000;

/** Has a browser's engine note when it asked for the last socket that opened, and when that was. */
const timeSockets = `self.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    const asked = Date.now();
    this.addEventListener("open", () => (self.lastSocket = { asked, opened: Date.now() }));
  }
}`;

/**
 * How long the last browser to reach a server waited for its socket after that server began, in milliseconds. In an
 * outage Chromium holds each socket back for a random time of up to 5 s, which the app cannot shorten.
 * @param {import("playwright-core").Worker[]} engines There are none if the phones are native.
 * @param {number} began
 */
async function heldBack(engines, began) {
  /** @type {{ asked: number, opened: number }[]} */
  const sockets = await Promise.all(engines.map((engine) => engine.evaluate("lastSocket")));
  const [last] = sockets.sort((a, b) => b.opened - a.opened);
  return last ? last.opened - Math.max(last.asked, began) : 0;
}

/** Starts a watch that leaves out the time for which this machine stands still. It gives what stops it, in milliseconds. */
function startWatch() {
  let [looked, elapsed] = [Date.now(), 0];
  function look() {
    const gap = Date.now() - looked;
    looked += gap;
    if (gap < 1000) elapsed += gap;
  }
  const looking = setInterval(look, 20);
  return () => {
    clearInterval(looking);
    look();
    return elapsed;
  };
}

test("a standby at another address replaces a destroyed server", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (let i = 0; i < 3; i++) {
    const phone = await Phone.enrol(site, { name: `phone-${i}`, carer: "Amina" });
    phones.push(phone);
    await phone.record("Register", { Wristband: `P-${i}`, Name: `Casualty ${i}` });
  }
  const [tablet, nurse] = /** @type {[Phone, Phone]} */ (phones);
  await eventually(async () => assert.deepEqual(await nurse.states(), ["Saved"]));
  await tablet.press("More");
  await tablet.page.getByLabel("Always on").check();
  const box = new Site();
  t.after(() => box.destroy());

  await t.test("with none, the console and an always-on tablet say so", async (t) => {
    const page = await openConsole(site);
    t.after(() => page.context().close());
    await page.getByText("No standby is ready").waitFor();
    await tablet.sees("No standby is ready");
    await screenshot(page, "no-standby");
  });

  await t.test("a full disk is not called a dead server", async () => {
    await site.stop();
    await site.serve("--rig", "{}");
    await tablet.sees(/^Connected$/);
    site.rig({ DiskFull: true });
    await nurse.record("Note", { Note: "with nowhere to go" });
    await tablet.sees("A server's disk is full");
    await screenshot(tablet.page, "disk-full");
    site.rig({ DiskFull: false });
    await tablet.page.getByRole("alert").waitFor({ state: "detached" });
    await site.stop();
    await site.serve(); // a rigged server reaches no other
  });

  await t.test("the console makes one of a blank machine", async (t) => {
    const { page, code, serving } = await firstRun(box);
    t.after(() => page.context().close());
    await screenshot(page, "blank");
    await press(page, "Make this machine the standby");
    await page.getByLabel("Code on the server's screen").fill(code);
    await page.getByLabel("Kit file").setInputFiles(site.kit);
    await page.getByLabel("The main server's address").fill(new URL(site.url).host);
    await screenshot(page, "make-standby");
    await page.getByLabel("Start Lifeboat whenever").uncheck(); // a test installs nothing
    await press(page, "Prepare the standby");
    await serving;
    await press(page, "Open the console");
    await page.getByText("This standby is ready").waitFor();
    await screenshot(page, "standby-ready");
    await box.stop();
    await tablet.page.getByText("No standby is ready").waitFor({ state: "detached" });
  });

  const engines = phones.flatMap((phone) => phone.page.workers());
  for (const engine of engines) await engine.evaluate(`void (${timeSockets})`);

  /**
   * Destroys the server, and times another from its start until the charts in use are whole, less Chromium's own delay.
   * @param {() => Promise<void>} start
   */
  async function replace(start) {
    await site.destroy();
    await sleep(outageMs);
    const [began, stopWatch] = [Date.now(), startWatch()];
    await start();
    await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).state, "whole"));
    const seconds = (stopWatch() - (await heldBack(engines, began))) / 1000;
    assert.equal((await site.api("board")).patients.length, 3);
    return seconds;
  }

  await t.test(
    "it has the charts back within 5 s of the time that a replacement at the old address takes",
    async (t) => {
      const usual = await replace(() => site.serve("--kit", site.kit));
      const old = site.url;
      const standby = await replace(() => site.switchOn(box.data));
      t.diagnostic(`at the old address ${usual.toFixed(1)} s, on the standby ${standby.toFixed(1)} s`);
      assert.notEqual(site.url, old);
      assert.ok(standby <= usual + 5, `${standby} s, against ${usual} s`);
    },
  );

  await t.test("an app that is opened afresh finds it too", async () => {
    await nurse.restart();
    await nurse.openChart("P-0");
    await nurse.record("Note", { Note: "after the fire" });
    await eventually(async () => assert.deepEqual(await nurse.states(), ["Saved"]));
  });

  await t.test("they say what protection is gone, and so does the file for headquarters", async (t) => {
    await tablet.sees("A spare or standby has taken over");
    const stick = join(site.folder, "a-stick-in-a-pocket");
    await site.stop();
    await site.serve("--copy", stick);
    await tablet.sees("The USB copy is not being kept");
    await screenshot(tablet.page, "tablet");
    const page = await openConsole(site);
    t.after(() => page.context().close());
    await page.getByText("The USB copy is not being kept").waitFor();
    await screenshot(page, "unprotected");
    await press(page, "Exports and kit");
    const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Save the file")]);
    await screenshot(page, "files");
    const text = readFileSync(await file.path(), "utf8");
    assert.match(text, /The USB copy is not being kept/);
    assert.doesNotMatch(text, /Casualty|\bP-0\b|phone-0|Amina/);
  });
});
