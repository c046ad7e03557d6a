// Getting the Android app, and what the screens do inside it. android/ has the tests of the app itself.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile, screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { patienceMs, scratchFolder, Site } from "./site.js";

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
  tab.setDefaultTimeout(patienceMs);
  const downloading = tab.waitForEvent("download");
  await tab.locator("#details-button").click();
  await tab.locator("#proceed-link").click();
  const download = await downloading;
  assert.equal(download.suggestedFilename(), "lifeboat.apk");
  assert.deepEqual(readFileSync(await download.path()), apk);
});
