// Uses the phone app as staff do: by what is on the screen.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { cameraFile, openProfile, phoneScreen } from "./browser.js";
import { NativeApp, nativeHost } from "./native-app.js";
import { eventually } from "./site.js";
/** @import { Page } from "playwright-core" */
/** @import { Site } from "./site.js" */

const pin = "2580";
const jargon = /\b(terms?|seal(s|ed)?|fingerprints?|ledger|stamp(s|ed)?)\b/i;
/** What a form says when it has had no answer from its server. */
const noAnswer = /not been able to check|could not check whether|may lack records of this unit|Ask before you give it/;
/** What it says when it has had none from a hub. */
const noWordFromHub =
  /not been able to check|could not check (whether|which beds)|may lack (records of this unit|some earlier records)|no other phone has answered/;
/** How long a form waits for an answer before it asks. A busy machine can only make that longer. */
const formPatienceMs = 3000;
/** A phone gives up a silent hub within 25 s, which is less than so many such waits. */
const lateHubPresses = 10;

/** Keeps the app from locking itself while a slow run is busy with other phones. A test that moves its clock still locks it. */
const stayInUse = `setInterval(() => dispatchEvent(new Event("keydown")), 120_000)`;

/** @type {typeof openProfile} */
async function openPhoneProfile(home, authority, options) {
  const browser = await openProfile(home, authority, { ...phoneScreen, ...options });
  await browser.addInitScript(stayInUse);
  return browser;
}

/**
 * Has a page's engines told of a quota, which they ask for once they have compiled. Chromium says 10 GiB whatever it allows.
 * @param {Page} page
 * @param {number} quota
 */
function reportQuota(page, quota) {
  const stub = `void (navigator.storage.estimate = async () => ({ usage: 0, quota: ${quota} }))`;
  page.on("worker", (worker) => worker.evaluate(stub).catch(() => {})); // it ends with its page
}

/** One tab of one browser profile. */
export class Phone {
  /** What the page has thrown. @type {Error[]} */
  errors = [];
  /** Its engine, if that is outside the browser. @type {NativeApp | undefined} */
  native;
  /** The site that it was made for. @type {Site | undefined} */
  site;
  /** A test sets this while there is no server, and a hub that it keeps running. Only a stall can then cut the phone off. */
  hubStays = false;
  /** How long that site's log was when a form last waited for its server. */
  #logged = 0;

  /**
   * @param {string} home The profile's folder.
   * @param {Page} page
   */
  constructor(home, page) {
    this.home = home;
    this.page = this.#watch(page);
  }

  /** @param {Page} page */
  #watch(page) {
    return page.on("pageerror", (error) => this.errors.push(error));
  }

  /**
   * Makes a new profile that has not opened the app. It trusts the site's certificate, unless its engine is native.
   * @param {Site} site
   * @param {string} name
   * @param {{ zone?: string, userAgent?: string, hub?: boolean, budget?: number }} [options] Only a native engine can be a hub.
   *   A browser has its budget until it is restarted.
   */
  static async blank(site, name, options = {}) {
    const home = join(site.folder, name);
    const browser = await openPhoneProfile(home, nativeHost ? undefined : site.authority, {
      timezoneId: options.zone,
      userAgent: options.userAgent,
    });
    const phone = new Phone(home, await browser.newPage());
    phone.site = site;
    if (nativeHost) phone.native = await new NativeApp(join(home, "engine"), options).start();
    else if (options.budget) reportQuota(phone.page, 2 * options.budget);
    return phone;
  }

  /**
   * Enrols a new profile in a ward, and signs its carer in.
   * @param {Site} site
   * @param {{ name: string, carer: string, ward?: string, hub?: boolean, budget?: number }} who
   */
  static async enrol(site, { name, carer, ward = "A", hub, budget }) {
    const phone = await Phone.blank(site, name, { hub, budget });
    try {
      await phone.join(site.run("invite", "--name", name, "--ward", ward), carer);
      return phone;
    } catch (error) {
      await phone.close(); // or the file's tests would never end
      throw error;
    }
  }

  /**
   * @param {string} link
   * @param {string} carer
   */
  async join(link, carer) {
    await this.openSlip(link);
    await this.press("Join");
    await this.settleIn(carer);
  }

  /**
   * Follows an invitation's link, as the phone's camera app would.
   * @param {string} link
   */
  async openSlip(link) {
    const url = new URL(this.native?.slipUrl(link) ?? link);
    if (this.page.url().startsWith(`${url.origin}/`)) url.search = ""; // so that an open page is not loaded again
    await this.page.goto(url.href);
  }

  /**
   * Takes the steps that follow joining.
   * @param {string} carer
   */
  async settleIn(carer) {
    await this.enterPin("Choose a PIN");
    await this.enterPin("Enter it again");
    await this.page.getByLabel("Your name").fill(carer);
    await this.press("Continue");
  }

  /** Opens another tab of the same profile. */
  async newTab() {
    const tab = new Phone(this.home, await this.page.context().newPage());
    await tab.page.goto(this.page.url());
    return tab;
  }

  /** Ends the browser and the engine, starts them again, and unlocks the app. */
  async restart() {
    const url = this.page.url();
    await this.close();
    this.page = this.#watch(await (await openPhoneProfile(this.home, undefined)).newPage());
    await this.page.goto((await this.native?.start())?.url ?? url);
    await this.enterPin();
  }

  async reload() {
    await this.page.reload();
    await this.enterPin();
  }

  async close() {
    await this.page.context().close();
    await this.native?.kill();
  }

  async enterPin(prompt = "Enter the PIN", digits = pin) {
    await this.sees(prompt);
    for (const digit of digits) await this.press(digit);
  }

  /** @param {string | RegExp} name */
  button(name) {
    return this.page.getByRole("button", { name, exact: true }).first();
  }

  /**
   * Presses a button, and waits for any screen that it opens, so that the next step is not taken on the last screen.
   * @param {string | RegExp} name
   */
  async press(name) {
    await this.button(name).click().catch(this.#explain);
    await this.page.locator("#app:visible #screen[aria-busy]").waitFor({ state: "detached" }).catch(this.#explain);
  }

  /** Fails with what is on the screen, and what the page has thrown. @param {Error} cause */
  #explain = async (cause) => {
    throw new Error([cause.message, await this.page.innerText("body"), ...this.errors].join("\n"), { cause });
  };

  /** @param {string | RegExp} text */
  async sees(text) {
    await this.page.getByText(text).filter({ visible: true }).first().waitFor().catch(this.#explain);
    assert.doesNotMatch(await this.page.innerText("body"), jargon);
  }

  /**
   * Fills in the open form. A value of true presses a choice or a tick.
   * @param {Record<string, string | true>} fields By label.
   */
  async fill(fields) {
    for (const [label, value] of Object.entries(fields)) {
      const field = this.page.getByLabel(label, { exact: true });
      await (value === true ? field.check() : field.fill(value));
    }
  }

  /**
   * Opens a form, fills it in and records it.
   * @param {string} form
   * @param {Record<string, string | true>} fields
   * @param {string | RegExp} [warning] Must be shown first.
   */
  async record(form, fields, warning) {
    await this.press(form);
    await this.fill(fields);
    await this.submit();
    if (warning) await this.sees(warning).then(() => this.goOn());
    await this.page.locator("#screen form").waitFor({ state: "detached" }).catch(this.#explain);
  }

  /**
   * Presses Record, and waits until the form has been checked with a server or a hub that was running, if there is one.
   *
   * A form rightly warns when either stands still, or its hub has died and not been missed yet. Only on evidence of that is the
   * warning set aside, unanswered, and the form checked afresh. Any other warning stays for the test to judge.
   */
  async submit() {
    for (let presses = 1; ; presses++) {
      if (this.hubStays) await eventually(async () => assert.ok((await this.#status()).copies.in_touch, "no hub"));
      const began = performance.now();
      await this.press("Record");
      await this.#checked();
      const hubWasLate = presses < lateHubPresses && (await this.#hubWasLate(performance.now() - began));
      if (!hubWasLate && !(await this.#outlastStalledServer())) return;
      await this.page.locator("#screen form > div").dispatchEvent("input", { bubbles: false }); // as after any change
    }
  }

  /** Whether the form has had no answer from a server that has itself logged a stall. If so, it waits until the phone is online. */
  async #outlastStalledServer() {
    if (!this.site || !(await this.#asks(noAnswer)) || !(await this.site.hasStoodStill(this.#logged))) return false;
    this.#logged = this.site.log.length;
    await eventually(async () => assert.ok((await this.#status()).online, "it has not found its server again"));
    return true;
  }

  /**
   * Whether the form has had no answer from a hub, though it has waited in full or the phone has just lost a hub that stays.
   * @param {number} waitedMs
   */
  async #hubWasLate(waitedMs) {
    if (!(await this.#asks(noWordFromHub))) return false;
    const { online, copies } = await this.#status();
    return !online && (waitedMs >= formPatienceMs || (this.hubStays && !copies.in_touch));
  }

  /** @returns {Promise<{ online: boolean, copies: { in_touch: boolean } }>} */
  #status() {
    return this.page.evaluate(`import("/app/engine.js").then(({ call }) => call("status"))`);
  }

  /** @param {RegExp} question */
  async #asks(question) {
    return (await this.page.locator("footer .finding", { hasText: question }).count()) > 0;
  }

  /** Waits until the open form has been recorded, or has stopped at what its check found. */
  #checked() {
    return this.page.locator("#screen form > [inert]").waitFor({ state: "detached" }).catch(this.#explain);
  }

  /**
   * Goes past the findings that the open form shows, in any language, with a reason if it has a danger. The press checks
   * again, and rightly stops at a new question, as when the server has fallen silent meanwhile. A new danger was missed at first.
   */
  async goOn(reason = "The doctor has decided") {
    const footer = this.page.locator("#screen footer");
    const findings = footer.locator(".finding");
    await findings.first().waitFor().catch(this.#explain);
    const dangers = footer.locator(".finding.danger");
    const atFirst = await dangers.count();
    const read = new Set();
    for (let shown = await findings.allTextContents(); shown.some((text) => !read.has(text));) {
      for (const text of shown) read.add(text);
      if (atFirst > 0) await footer.getByRole("textbox").fill(reason);
      await this.press(await footer.getByRole("button").innerText());
      await this.#checked();
      shown = await findings.allTextContents();
      assert.ok((await dangers.count()) <= atFirst, `a danger is new: ${shown.join(" ")}`);
    }
  }

  /**
   * Holds a picture up to the camera, small, askew and blurred, and scans it.
   * @param {string} source Its address, which may be a data URL.
   * @param {string} [button] The one that starts the camera.
   */
  async scan(source, button = "Scan the code") {
    const wall = await this.page.context().newPage();
    await wall.setViewportSize({ width: 960, height: 720 });
    const frames = [];
    // A hand is never still. Codes are random, and a rare one cannot be read from one particular frame.
    for (const degrees of [12, 14, 17]) {
      const style = `width: 300px; margin: 200px; rotate: ${degrees}deg; filter: blur(0.8px) contrast(0.6)`;
      await wall.setContent(`<meta name="viewport" content="width=960"><img src="${source}" style="${style}">`);
      frames.push(await wall.screenshot({ type: "jpeg" }));
    }
    writeFileSync(cameraFile(this.home), Buffer.concat(frames));
    await wall.close();
    await this.page.context().grantPermissions(["camera"]);
    await this.press(button);
  }

  /**
   * The text of a code on this phone's screen, as another's camera app would read it.
   * @param {import("playwright-core").Locator} code
   * @returns {Promise<string>}
   */
  async read(code) {
    const picture = (await code.screenshot()).toString("base64");
    return this.page.evaluate(`(async () => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(atob("${picture}"), (c) => c.charCodeAt(0))]));
      const canvas = new OffscreenCanvas(image.width, image.height).getContext("2d");
      canvas.drawImage(image, 0, 0);
      const green = canvas.getImageData(0, 0, image.width, image.height).data.filter((_, i) => i % 4 === 1);
      const pixels = btoa(Array.from(green, (level) => String.fromCharCode(level)).join(""));
      return (await import("/app/engine.js")).call("scan", { width: image.width, pixels });
    })()`);
  }

  /** @param {string} wristband */
  async openChart(wristband) {
    await this.press("Find");
    await this.page.getByLabel("Wristband or name").fill(wristband);
    await this.press(new RegExp(wristband));
    await this.page.locator(".heading").waitFor();
  }

  /** The open chart's records, newest first, as their words and who wrote them when. */
  records() {
    return this.page.locator(".records li > div > :is(s, small, span:not(.state))").allTextContents();
  }

  /**
   * The files of the profile's databases that have some text in them.
   * @param {RegExp} text
   */
  filesWith(text) {
    const folder = this.native?.data ?? join(this.home, "profile", "Default", "IndexedDB");
    assert.ok(existsSync(folder));
    return spawnSync("grep", ["-rlaE", text.source, folder], { encoding: "utf8" }).stdout.split("\n").filter(Boolean);
  }

  /**
   * The files of the profile's databases that have some bytes in them.
   * @param {Buffer} bytes
   */
  filesWithBytes(bytes) {
    return this.filesWith(/^/).filter((file) => readFileSync(file).includes(bytes));
  }

  /** The states of this phone's own records on the open chart, newest first. */
  states() {
    return this.page.locator(".records .state").allTextContents();
  }
}
