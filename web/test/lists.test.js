// An operator tells the console what a list's own words mean.
import assert from "node:assert/strict";
import { test } from "node:test";
import { controlsCutOff, phoneScreen, screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { readList } from "./paperwork.js";
import { Site } from "./site.js";

test("lists that confirm their words", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  const sees = (/** @type {string} */ text) => page.getByText(text).first().waitFor();
  const choose = (/** @type {string} */ question, /** @type {string} */ label) =>
    page.getByLabel(question).selectOption({ label });

  await t.test("a time of day waits for the site's zone, which the console sets", async () => {
    const day = new Date(Date.now() - 3 * 86_400_000).toISOString().slice(0, 10);
    const list = `Wristband,Name,Admitted\nP-9,Ana,${day} 10:30`;
    await readList(page, list);
    await sees("the site has no time zone yet; set one");
    await page.getByLabel("Time zone").fill("Nowhere/Else");
    await press(page, "Set the zone");
    await sees("is not a time zone");
    await page.getByLabel("Time zone").fill("America/Lima");
    await press(page, "Set the zone");
    await page.getByLabel("Time zone").waitFor({ state: "hidden" });
    await readList(page, list);
    await sees(`${day}T10:30:00-05:00`);
  });

  await t.test("each doubtful status is asked about once, and a column can be given a meaning", async () => {
    const rows = [
      "P-1,Ada,A,Admitted; DOA 03/01",
      "P-2,Bo,A,Not stable - died",
      "P-3,Cy,B,stable",
      "P-4,Di,B,admitted; doa 03/01",
    ];
    await readList(page, ["Wristband,Name,Tent,Status", ...rows].join("\n"));
    await sees("2 questions to answer");
    await sees("Bring in 1 patient");
    await screenshot(page, "list-questions");
    await page.setViewportSize(phoneScreen.viewport);
    await screenshot(page, "narrow-list-questions");
    assert.deepEqual(await controlsCutOff(page), []);
    await choose("Admitted; DOA 03/01", "in care");
    await sees("1 question to answer");
    await choose("Not stable - died", "left");
    await sees("Your answers");
    await choose("Column 3: Tent", "Ward");
    await page.getByText('"Tent", is not known').waitFor({ state: "detached" });
    await press(page, "Bring in 3 patients");
    await sees("Brought in 3 patients");
    assert.deepEqual(
      site.events().map(({ key, body }) => `${key} ${body.ward}`),
      ["P-1 A", "P-3 B", "P-4 B"],
    );
  });

  await t.test("two tables of staff are both read, once the operator says that they are two", async () => {
    await page.getByRole("link", { name: "Enrol", exact: true }).click();
    await page.getByLabel("One phone to a line").fill("Name,Ward,Staff,Ward\nLu,A,Mo,A");
    await press(page, "Read the list");
    await sees("1 question to answer");
    assert.equal(await page.getByRole("button", { name: "Make" }).count(), 0);
    await choose("Is this one table", "two tables");
    await sees("Make 2 slips");
  });
});
