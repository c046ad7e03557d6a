// Types a secret on every screen, leaves each unfinished, and searches every file of the browser's profile for it.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { openConsole } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
/** @import { Page } from "playwright-core" */

const secret = "Zxqvwy";
const textBoxes = ":is(textarea, input:not([type]), input[type=text], input[type=search]):enabled:visible";

/**
 * The files that have a word, in UTF-8 or UTF-16.
 * @param {string} folder
 * @param {string} word
 */
const filesWith = (folder, word) =>
  spawnSync("grep", ["-rlaP", [...word].join("\\x00?"), folder], {
    encoding: "utf8",
    env: { ...process.env, LC_ALL: "C" },
  })
    .stdout.split("\n")
    .filter(Boolean);

let searches = 0;

/**
 * Types the secret into each box of the screen. It then types a decoy into a box that the browser may remember, and
 * waits to find that, so the search is known to have come after the browser saved the page.
 * @param {Site} site
 * @param {Page} page
 */
async function plantAndSearch(site, page) {
  await page.evaluate(`for (const part of document.querySelectorAll("details")) part.open = true`);
  const boxes = await page.locator(textBoxes).elementHandles();
  if (boxes.length === 0) return;
  for (const box of boxes) await box.focus().then(() => page.keyboard.insertText(secret));
  const decoy = `Decoy${++searches}x`;
  await page.evaluate(
    `(document.querySelector("dialog") ?? document.body).appendChild((self.decoy = document.createElement("textarea"))).focus()`,
  );
  await page.keyboard.insertText(decoy);
  await eventually(() => assert.notDeepEqual(filesWith(site.folder, decoy), []));
  await page.evaluate("decoy.remove()");
  assert.deepEqual(filesWith(site.folder, secret), [], await page.innerText("body"));
}

test("the console keeps what is typed when the open screen's own tab is pressed", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByLabel("Time zone").fill("Asia/Gaza");
  await page.evaluate(`addEventListener("hashchange", () => (self.followed = true))`);
  await page.getByRole("link", { name: "Overview" }).click();
  await page.waitForFunction(() => "followed" in self);
  assert.equal(await page.getByLabel("Time zone").inputValue(), "Asia/Gaza");
});

test("no screen of the app or the console leaves what is typed or shown in a file", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await phone.record("Register", { Wristband: "P-1", Name: secret });
  site.run("carers", "add", "Amal");
  /** @param {string} selector */
  const labels = (selector) => phone.page.locator(selector).filter({ visible: true }).allInnerTexts();

  /** @param {...string} presses They lead to a screen, which is then cut short. */
  async function visit(...presses) {
    for (const press of presses) await phone.press(press);
    await plantAndSearch(site, phone.page);
    await phone.page.evaluate(`document.querySelector("#tabs button").click()`);
  }
  for (const tab of ["Find", "Blood", "More"]) await visit(tab);
  await visit("Register");
  await phone.openChart("P-1");
  await phone.sees("Restricted note");
  const forms = await labels("#screen .grid > button");
  assert.ok(forms.includes("Restricted note") && forms.includes("Allergy"), forms.join());
  for (const form of forms) {
    await phone.openChart("P-1");
    await visit(form);
  }
  await phone.close();

  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.locator("header a").first().waitFor();
  const links = await page.locator("header a").all();
  assert.ok(links.length > 5);
  for (const link of links) {
    await link.click();
    await link.and(page.locator("[aria-current=page]")).waitFor();
    await plantAndSearch(site, page);
  }
  await page.context().close();
  assert.deepEqual(filesWith(site.folder, secret), []);
  t.diagnostic(`${searches} screens had something to type in`);
});
