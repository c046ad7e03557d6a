// Uses the console as an operator does: by what is on the screen.
import assert from "node:assert/strict";
import { join } from "node:path";
import { openProfile } from "./browser.js";
import { eventually } from "./site.js";
/** @import { Page } from "playwright-core" */
/** @import { Site } from "./site.js" */

/**
 * Starts a server on a blank folder, and opens its first run. That has no site yet, and so no certificate that could
 * be trusted: the operator goes past the browser's warning.
 * @param {Site} site
 * @param {...string} args For the server.
 */
export async function firstRun(site, ...args) {
  const logged = site.log.length;
  const serving = site.serve("--setup", ...args);
  const advice = () => /Open\s+(\S+)[^]*this code:\s+(\S+)\n/.exec(site.log.slice(logged));
  await Promise.race([serving, eventually(() => assert.ok(advice(), site.log))]);
  const [, address = "", code = ""] = advice() ?? [];
  const browser = await openProfile(join(site.folder, `operator-${logged}`), undefined, { ignoreHTTPSErrors: true });
  const page = await browser.newPage();
  await page.goto(address);
  return { page, code, serving };
}

/**
 * @param {Page} page
 * @param {string} name
 */
export const press = (page, name) =>
  page.getByRole("button", { name }).or(page.getByRole("link", { name })).first().click();

/**
 * Signs in to the running server's console with the kit. The caller closes the page's context.
 * @param {Site} site
 */
export async function openConsole(site) {
  const browser = await openProfile(join(site.folder, `operator-${site.log.length}`), site.authority);
  try {
    const page = await browser.newPage();
    await page.goto(`${site.url}/console/`);
    await page.getByLabel("Kit file").setInputFiles(site.kit);
    await press(page, "Sign in with the kit");
    // Signing in loads the page again, and a route that a test adds in the middle of that can be lost.
    await page.getByRole("button", { name: "Sign out" }).waitFor();
    return page;
  } catch (error) {
    await browser.close(); // or the file's tests would never end
    throw error;
  }
}

/**
 * Replaces the site's dead server, and gives the console, signed in. The caller closes its context.
 * @param {Site} site
 * @param {...string} args For the server.
 */
export async function replaceAtConsole(site, ...args) {
  const { page, code, serving } = await firstRun(site, ...args);
  await press(page, "Replace a dead server");
  await page.getByLabel("Code on the server's screen").fill(code);
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await press(page, "Start the rebuild");
  await serving;
  await press(page, "Open the console");
  return page;
}
