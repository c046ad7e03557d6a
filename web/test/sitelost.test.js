// An operator who has only the card for a raid: each press is by a label that the card or the manual gives.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { controlsCutOff, phoneScreen, screenshot } from "./browser.js";
import { firstRun, openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, root, Site, zone } from "./site.js";
import { commandLinePhone, load } from "./ward.js";
/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

const manual = ["raid", "headquarters"]
  .map((page) => readFileSync(join(root, `docs/guide/${page}.md`), "utf8"))
  .join("");

/**
 * @param {Page} page
 * @param {string} label
 */
function follow(page, label) {
  assert.ok(manual.includes(`**${label}**`), `the manual does not say to press ${label}`);
  return press(page, label);
}

/** @param {Site} site */
const status = (site) => JSON.parse(site.run("status", "--json"));

/**
 * A site of eight phones with three patients.
 * @param {TestContext} t
 */
async function hospital(t) {
  const site = await Site.found();
  t.after(() => site.destroy());
  site.run("setting", "zone", zone);
  const phones = [];
  for (const name of ["amal", "bea", "chen", "dara", "eli", "fay", "gus", "hana"]) {
    const phone = await commandLinePhone(site, name);
    t.after(() => phone.kill("SIGKILL"));
    phones.push(phone);
  }
  const lines = ["Yusuf Adem", "Zara <b>Noor", "مريم حداد"].map((name, i) => ({
    key: `P-${i + 1}`,
    kind: "register",
    body: { name, sex: "female", age: "30", ward: "ICU", bed: String(9 + i), admit: true },
  }));
  const allergy = { key: "P-1", kind: "allergy", body: { substance: "latex", reaction: "wheeze" } };
  const texts = [...lines, allergy].map((line) => JSON.stringify({ type: "patient", ...line }));
  await load(site, phones[0]?.stdin ?? assert.fail(), texts);
  await eventually(() => assert.equal(status(site).unsafe, 0));
  return { site, phones };
}

/**
 * Gives the time of the raid as the whole second that comes next, and waits until that is past.
 * @param {Page} page
 */
async function giveTheTime(page) {
  const at = new Date(Date.now() + 1000);
  await sleep(1100);
  const typed = at.toLocaleString("sv", { timeZone: zone }).replace(" ", "T").replace(/:00$/, "");
  await page.getByLabel("The earliest time").fill(typed);
}

test("headquarters is called, reads a chart, hears nothing more, and becomes the server", async (t) => {
  const { site, phones } = await hospital(t);
  const mirror = Object.assign(new Site(), { kit: site.kit, authority: site.authority });
  t.after(() => mirror.destroy());
  await mirror.serve("--kit", site.kit, "--mirror");
  const atSite = await openConsole(site);
  t.after(() => atSite.context().close());
  await follow(atSite, "Servers");
  await atSite.getByLabel("The mirror's address").fill(new URL(mirror.url).host);
  await follow(atSite, "Call this address");
  await atSite.getByRole("cell", { name: "Connected", exact: true }).waitFor();
  await atSite.getByRole("cell", { name: /^mirror on / }).waitFor();
  await screenshot(atSite, "hq-servers");

  const page = await openConsole(mirror);
  t.after(() => page.context().close());
  await page.getByRole("status").getByText("In touch with the site").waitFor();
  await eventually(() => assert.equal(status(mirror).events, 4));
  await screenshot(page, "hq-overview");
  await site.destroy();
  for (const phone of phones) phone.kill("SIGKILL");
  await page.getByText("No link to the site").waitFor();
  await follow(page, "Charts");
  await press(page, "Show the patients");
  await page.getByRole("cell", { name: "Zara <b>Noor" }).waitFor();
  await press(page, "P-1");
  await page.getByText("Allergies: latex (wheeze)").waitFor();
  await page.getByText("It may lack later ones").first().waitFor();
  await screenshot(page, "hq-chart");
  assert.match(mirror.run("access", "P-1"), /at a mirror/);

  await mirror.stop();
  writeFileSync(join(mirror.data, "last-contact"), new Date(Date.now() - 11 * 60_000).toISOString());
  await mirror.serve("--mirror", "--kit", site.kit);
  await page.getByRole("alert").getByText("The site is silent: nothing for 11 minutes").waitFor();
  assert.match(await page.title(), /ALARM/);
  await page.setViewportSize(phoneScreen.viewport);
  await follow(page, "Overview");
  await page.getByRole("status").getByText("The site is silent").waitFor();
  await screenshot(page, "hq-alarm");

  await follow(page, "The site was lost");
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await follow(page, "Begin");
  await giveTheTime(page);
  await follow(page, "Check my answers");
  await page.getByText("Phones to revoke: 8.").waitFor();
  assert.deepEqual(await controlsCutOff(page), []);
  await screenshot(page, "lost-narrow");
  await follow(page, "Revoke the rest for good");
  await page.getByRole("heading", { name: "Charts to check: 3" }).waitFor();
  assert.match(mirror.run("access", "P-1"), /at a mirror/);

  const newcomer = await Phone.enrol(mirror, { name: "ines", carer: "Ines", ward: "ICU" });
  t.after(() => newcomer.close());
  await newcomer.page.getByText("Yusuf Adem").first().waitFor();
});

test("a blank machine takes in the survivors, and packs the patients for another site", async (t) => {
  const { site, phones } = await hospital(t);
  await site.destroy();
  for (const phone of phones.slice(3)) phone.kill("SIGKILL");
  const { page, code, serving } = await firstRun(site);
  t.after(() => page.context().close());
  await follow(page, "The site was lost");
  await page.getByLabel("Code on the server's screen").fill(code);
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await follow(page, "Begin");
  await serving;
  await press(page, "Open the console");
  await page.getByText("Give the kit to go on").waitFor();
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await press(page, "Go on");
  await eventually(async () => assert.equal(await page.locator(".calling").count(), 3));
  assert.equal(status(site).events, 0);
  await giveTheTime(page);
  await follow(page, "Tick the phones that are calling");
  await page.getByLabel("chen", { exact: true }).uncheck(); // a thief has it
  await page.getByLabel("dara", { exact: true }).check(); // its owner is on the way
  await follow(page, "Check my answers");
  await page.getByText("These are calling now, and will be revoked: chen.").waitFor();
  await screenshot(page, "lost-choice");
  await follow(page, "Revoke the rest for good");
  await page.getByText("Waiting for 1 device: dara.").waitFor();
  await screenshot(page, "lost-waiting");
  await follow(page, "Go on without them");
  await page.getByRole("heading", { name: "Charts to check: 3" }).waitFor();
  await page.getByText("Revoked: 5 phones and 1 server.").waitFor();
  await screenshot(page, "lost-report");
  if (process.env.SHOTS) await page.pdf({ path: join(process.env.SHOTS, "lost-report.pdf") });

  await follow(page, "Patients");
  await follow(page, "Pack every patient in care");
  await page.getByLabel("Where to").fill("Base");
  await page.getByRole("button", { name: "Pack every patient in care" }).click();
  await page.getByText("3 patients packed").waitFor();
  await page.getByRole("row", { name: /Yusuf Adem ICU 9 latex 001.referral may be incomplete/ }).waitFor();
  await screenshot(page, "evacuation");
  if (process.env.SHOTS) await page.pdf({ path: join(process.env.SHOTS, "evacuation.pdf") });
  const packCode = await page.locator("code").innerText();
  const [download] = await Promise.all([page.waitForEvent("download"), follow(page, "Save the pack")]);
  const pack = join(site.folder, "pack.zip");
  await download.saveAs(pack);

  const base = await Site.found();
  t.after(() => base.destroy());
  for (const name of ["ines", "jo", "kai"]) {
    const phone = await commandLinePhone(base, name);
    t.after(() => phone.kill());
  }
  const there = await openConsole(base);
  t.after(() => there.context().close());
  await follow(there, "Patients");
  await there.getByLabel("Referral file").setInputFiles(pack);
  await there.getByLabel("Its code").fill(packCode);
  await there.getByLabel("Ward that receives").fill("Recovery");
  await press(there, "Open the referral");
  await there.getByText("This pack is from Ridgeback, and has 3 patients.").waitFor();
  await press(there, "Take them all in");
  await there.getByText("Taken in: 3 of 3 patients").waitFor();
  assert.equal((await base.api("board?ward=Recovery")).patients.length, 3);
});
