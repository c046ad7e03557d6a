// Getting the Android app, and what the screens do inside it. android/ has the tests of the app itself.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile, phoneScreen, screenshot } from "./browser.js";
import { browserOnly, NativeApp } from "./native-app.js";
import { NativePhone } from "./native.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, scratchFolder, Site } from "./site.js";

test("a server offers the APK that lies beside it, to a phone with no certificate", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  await site.stop();
  copyFileSync(site.binary, join(site.folder, "lifeboat"));
  site.binary = join(site.folder, "lifeboat");
  await site.serve();
  assert.deepEqual(Object.keys(await site.api("addresses")), ["authority", "server"]);

  const apk = randomBytes(100_000);
  writeFileSync(join(site.folder, "lifeboat.apk"), apk);
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "Enrol the first phones");
  await page.getByLabel("One phone to a line").fill("theatre, 1");
  await press(page, "Read the list");
  await press(page, "Make 1 slip");
  const slip = (await page.locator(".slip").innerText()).replaceAll(" ", "");
  assert.ok(slip.includes(createHash("sha256").update(apk).digest("hex")), slip);
  await screenshot(page, "slip-android");

  const address = (await page.getByRole("link", { name: "Android app" }).getAttribute("href")) ?? "";
  const newPhone = await openProfile(scratchFolder(), undefined);
  t.after(() => newPhone.close());
  const tab = await newPhone.newPage();
  await assert.rejects(tab.goto(address), /ERR_CERT_AUTHORITY_INVALID/);
  const downloading = tab.waitForEvent("download");
  await tab.locator("#details-button").click();
  await tab.locator("#proceed-link").click();
  const download = await downloading;
  assert.equal(download.suggestedFilename(), "lifeboat.apk");
  assert.deepEqual(readFileSync(await download.path()), apk);
});

/** Stands in for android/app's PageBridge. */
const shellScript = `globalThis.lifeboatShell = {
  print() { this.printed = true; },
  writePart(base64, first) { this.parts = [...(first ? [] : this.parts), base64]; },
  saveAs(name) { this.name = name; },
};`;

test("a phone that moves from the web app to the Android app", browserOnly, async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const others = ["a", "b", "c"].map((name) => new NativePhone(site, name, "--sync", "2s").start());
  t.after(() => Promise.all(others.map((other) => other.kill())));
  const web = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => web.close());
  const home = join(site.folder, "red-app");
  const webView = await openProfile(home, undefined, phoneScreen);
  await webView.addInitScript(shellScript);
  const app = new Phone(home, await webView.newPage());
  app.native = await new NativeApp(join(home, "engine")).start();
  t.after(() => app.close());
  /** @param {string} key */
  const registrations = (key) =>
    site
      .run("export", "--partial")
      .split("\n")
      .filter((line) => line.includes(`"${key}"`) && line.includes('"register"')).length;

  await t.test("loses no write that was left in the browser", async () => {
    await Promise.all([site.stop(), ...others.map((other) => other.kill())]);
    await web.record("Register", { Wristband: "P-1", Name: "Left Behind" });
    const webAddress = web.page.url();
    await web.page.goto("about:blank");
    await site.serve();
    for (const other of others) other.start();

    await app.join(await eventually(() => site.run("invite", "--name", "red app", "--ward", "A")), "Amina");
    site.run("retire", "red");
    assert.equal(registrations("P-1"), 0);
    await web.page.goto(webAddress);
    await web.sees("This phone has retired");
    assert.equal(registrations("P-1"), 1);
    await app.sees("Left Behind");
  });

  await t.test("prints through the shell", async () => {
    for (const button of ["More", "Handover sheet", "Print"]) await app.press(button);
    await eventually(async () => assert.ok(await app.page.evaluate("lifeboatShell.printed")));
  });

  await t.test("saves a handover file through the shell", async () => {
    await Promise.all([site.stop(), ...others.map((other) => other.kill())]);
    await app.press(/^Ward/);
    await app.record("Register", { Wristband: "P-2", Name: "By File" });
    for (const button of ["More", "Send records as a file", "Save the file"]) await app.press(button);
    await eventually(async () => assert.ok(await app.page.evaluate("lifeboatShell.name")));
    /** @type {string[]} */
    const parts = await app.page.evaluate("lifeboatShell.parts");
    const file = join(site.folder, "red.handover");
    writeFileSync(file, Buffer.concat(parts.map((part) => Buffer.from(part, "base64"))));
    await app.close();
    await site.serve();
    for (const other of others) other.start();
    await eventually(() => site.run("receive", file));
    await eventually(() => assert.equal(registrations("P-2"), 1));
  });
});
