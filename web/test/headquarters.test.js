// A mirror gives the daily report from its own copy, whether or not it can reach the site.
import assert from "node:assert/strict";
import { test } from "node:test";
import { controlsCutOff, phoneScreen, screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("headquarters has the site's counts, and is told when they may be old", async (t) => {
  const site = await Site.found();
  const mirror = Object.assign(new Site(), { kit: site.kit, authority: site.authority });
  t.after(() => mirror.destroy().then(() => site.destroy()));
  for (const name of ["amal", "bea", "chen"]) {
    const phone = await commandLinePhone(site, name);
    t.after(() => phone.kill());
  }
  // As on any real site, the mirror's key is not on its disk.
  await eventually(() => assert.ok(!JSON.parse(site.run("status", "--json")).role.key_on_disk));
  await mirror.serve("--kit", site.kit, "--peer", site.url, "--mirror");
  await eventually(() => assert.ok(!JSON.parse(mirror.run("status", "--json")).role.key_on_disk));
  for (const key of ["P-1", "P-2"]) {
    const body = { name: key, sex: "female", age: "30", admit: true, at: "2026-03-01T12:00:00Z" };
    await site.api("writes", { type: "patient", key, kind: "register", body });
  }
  /** @param {Site} server */
  const report = (server) => server.run("report", "--day", "2026-03-01");
  /** @param {Site} server */
  const counts = (server) => report(server).replace(/^[^]*Standing: .*/, "");
  assert.match(counts(site), /\b2\b/);
  await eventually(() => assert.equal(counts(mirror), counts(site)));
  await eventually(() => assert.match(report(mirror), /Standing: whole(?!.*too low)/));

  await site.stop();
  await eventually(() => assert.match(report(mirror), /counts may be too low/));
  const page = await openConsole(mirror);
  t.after(() => page.context().close());
  await page.setViewportSize(phoneScreen.viewport);
  await press(page, "Daily report");
  await page.getByText(/counts may be too low/).waitFor();
  await page.getByLabel("Day").fill("2026-03-01");
  await press(page, "Show the report");
  await page.getByRole("cell", { name: "2", exact: true }).first().waitFor();
  assert.deepEqual(await controlsCutOff(page), []);
  await screenshot(page, "headquarters");
});
