// Starts real Chromium with a profile of its own that trusts one site's authority, as an enrolled phone does.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { eventually, patienceMs } from "./site.js";

/** The size of a small phone's screen. */
export const phoneScreen = { viewport: { width: 390, height: 780 }, hasTouch: true, isMobile: true };

/**
 * The JPEG picture that a profile's camera sees.
 * @param {string} home
 */
export const cameraFile = (home) => join(home, "camera.mjpeg");

/**
 * Opens the profile kept in the folder `home`, making it if need be. Certificate errors are never ignored.
 * @param {string} home
 * @param {string | undefined} authority The path of a PEM certificate to trust.
 * @param {Parameters<typeof chromium.launchPersistentContext>[1]} [options]
 */
export async function openProfile(home, authority, options = {}) {
  if (authority) trust(home, authority);
  const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launchPersistentContext(join(home, "profile"), {
    executablePath,
    env: { ...process.env, HOME: home },
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-video-capture=${cameraFile(home)}`,
    ],
    ...options,
  });
  browser.setDefaultTimeout(patienceMs);
  await browser.addInitScript(pressLikeAFinger);
  return browser;
}

/**
 * Has a press end on the element that it began on, as a touch does. The tests press with a mouse, whose click is
 * otherwise lost if a banner moves the button between its two halves.
 */
function pressLikeAFinger() {
  addEventListener("pointerdown", ({ target, pointerId }) => {
    if (target instanceof Element) target.closest("button, a, input, summary")?.setPointerCapture(pointerId);
  });
}

/**
 * Installs an authority in the NSS database, which is where Chromium on Linux looks.
 * @param {string} home
 * @param {string} authority
 */
export function trust(home, authority) {
  const folder = join(home, ".pki", "nssdb");
  if (!existsSync(folder)) {
    mkdirSync(folder, { recursive: true });
    execFileSync("certutil", ["-d", `sql:${folder}`, "-N", "--empty-password"]);
  }
  execFileSync("certutil", ["-d", `sql:${folder}`, "-A", "-t", "C,,", "-n", authority, "-i", authority]);
}

/**
 * Removes every authority that a profile has installed. A browser that is running must be restarted.
 * @param {string} home
 */
export const distrustAll = (home) => rmSync(join(home, ".pki"), { recursive: true });

/**
 * Saves a picture of a page for someone to look at, if SHOTS names a folder.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export async function screenshot(page, name) {
  if (process.env.SHOTS) await page.screenshot({ path: join(process.env.SHOTS, `${name}.png`), fullPage: true });
}

/**
 * Opens the <details> with this text in its summary. It is found and pressed in one step, so no redrawing comes between.
 * @param {import("playwright-core").Page} page
 * @param {string} text
 */
export const unfold = (page, text) =>
  eventually(() =>
    page.evaluate(`{
      const summary = [...document.querySelectorAll("summary")].find((s) => s.textContent.includes(${JSON.stringify(text)}));
      if (!summary.parentElement.open) summary.click();
    }`),
  );

/**
 * Reads something of an element's layout. If a redrawing has replaced the element since it was found, the new one is read.
 * @template T
 * @param {import("playwright-core").Locator} locator
 * @param {(element: Element) => T} read It runs in the page.
 * @returns {Promise<T>}
 */
export const measure = (locator, read) =>
  eventually(async () => {
    const element = (await locator.elementHandle()) ?? assert.fail(`${locator} is not there`);
    const value = await element.evaluate(read);
    assert.ok(await element.evaluate((found) => found.isConnected), `${locator} is still being drawn again`);
    return value;
  });

/**
 * The labels of a page's buttons, links and fields that reach past the side of the screen.
 * @param {import("playwright-core").Page} page
 */
export const controlsCutOff = (page) =>
  page
    .locator("button, a, input, select")
    .evaluateAll(
      (controls, width) =>
        controls.filter((c) => c.getBoundingClientRect().right > width + 1).map((c) => c.textContent),
      page.viewportSize()?.width ?? 0,
    );
