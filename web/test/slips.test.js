// What the console says of a slip goes by that slip, and not by the name on it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Site } from "./site.js";
import { commandLinePhone } from "./ward.js";
import { messages } from "./wording.js";

test("a slip that was made again elsewhere is neither printed nor ticked off", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "Enrol the first phones");
  await page.getByLabel("One phone to a line").fill("theatre, 1\nward, 1\ngate, 1");
  await press(page, "Read the list");
  await press(page, "Make 3 slips");
  await page.getByText("0 of 3 ready").waitFor();

  site.run("invite", "--name", "theatre");
  await page.getByText("0 of 2 ready").waitFor();
  await page.getByRole("row", { name: "theatre" }).getByRole("button", { name: "Make again" }).waitFor();
  assert.equal(await page.locator(".slip", { hasText: "theatre" }).count(), 0);

  const other = await commandLinePhone(site, "ward");
  t.after(() => other.kill());
  await page.getByText("0 of 1 ready").waitFor();
});

test("slips are printed in a chosen language, and the console stays in English", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "Enrol the first phones");
  await page.getByLabel("One phone to a line").fill("theatre, 1");
  await press(page, "Read the list");
  await press(page, "Make 1 slip");
  for (const tag of ["fr", "es", "uk", "ar"]) {
    await page.getByLabel("Language of the slips").selectOption(tag);
    await page.locator(`.slip[lang=${tag}]`).getByText(messages(tag)("slip.last")).waitFor();
  }
  assert.equal(await page.locator(".slip").getAttribute("dir"), "rtl");
  assert.equal(await page.locator("html").getAttribute("dir"), "ltr");
  await screenshot(page, "slip-ar");
});
