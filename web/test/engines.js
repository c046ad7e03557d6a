// Drives the app in Firefox and in WebKitGTK, as Debian packages them. Playwright drives only builds of its own.
// Import lan.js first: these browsers must reach nothing else, and WebKit is shown the site's certificate by a mount.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { reserveAddress } from "./port.js";
import { eventually, patienceMs } from "./site.js";
/** @import { Site } from "./site.js" */

/**
 * One tab of a browser.
 * @typedef {object} Tab
 * @property {(url: string) => Promise<unknown>} goto
 * @property {(expression: string) => Promise<any>} evaluate It must give text.
 * @property {() => Promise<string>} picture In base 64.
 * @property {() => void} close
 */

/**
 * Starts a program in a process group of its own, and gives the way to end that group.
 * @param {string} program
 * @param {string[]} args
 * @param {Record<string, string>} env
 */
function launch(program, args, env) {
  const child = spawn(program, args, {
    env: { ...process.env, ...env },
    detached: true,
    stdio: ["ignore", "pipe", "ignore"],
  });
  let ended = false;
  const end = () => {
    if (!ended && child.pid && child.exitCode === null) process.kill(-child.pid, "SIGKILL");
    ended = true;
  };
  process.on("exit", end);
  return { output: child.stdout.resume(), end };
}

/**
 * Connects to Firefox by WebDriver BiDi, and gives the way to send it a command.
 * @param {string} address
 */
async function bidi(address) {
  const socket = await eventually(async () => {
    const opening = new WebSocket(`ws://${address}/session`);
    await new Promise((onopen, onerror) => Object.assign(opening, { onopen, onerror }));
    return opening;
  });
  const answers = new EventTarget();
  socket.onmessage = ({ data }) => {
    const detail = JSON.parse(data);
    answers.dispatchEvent(new CustomEvent(String(detail.id), { detail }));
  };
  let lastId = 0;
  /** @type {(method: string, params: object) => Promise<any>} */
  return async (method, params) => {
    const id = ++lastId;
    socket.send(JSON.stringify({ id, method, params }));
    const [{ detail }] = await once(answers, String(id), { signal: AbortSignal.timeout(patienceMs) });
    return detail.type === "success" ? detail.result : assert.fail(`${method}: ${detail.message}`);
  };
}

/**
 * @param {string} home
 * @param {string} authority The path of the certificate to trust.
 * @param {Record<string, string | number | boolean>} [preferences]
 * @returns {Promise<Tab>}
 */
export async function firefox(home, authority, preferences = {}) {
  mkdirSync(home, { recursive: true });
  execFileSync("certutil", ["-d", `sql:${home}`, "-N", "--empty-password"]);
  execFileSync("certutil", ["-d", `sql:${home}`, "-A", "-t", "C,,", "-n", "site", "-i", authority]);
  const lines = Object.entries(preferences).map((pair) => `user_pref(${JSON.stringify(pair).slice(1, -1)});\n`);
  writeFileSync(join(home, "user.js"), lines.join(""));
  const address = await reserveAddress();
  const args = ["--headless", "--no-remote", "--profile", home, "--remote-debugging-port", address.split(":")[1] ?? ""];
  const { end } = launch("firefox-esr", args, { HOME: home });
  const send = await bidi(address);
  await send("session.new", { capabilities: {} });
  const { context } = await send("browsingContext.create", { type: "tab" });
  await send("browsingContext.setViewport", { context, viewport: { width: 390, height: 780 } });
  return {
    goto: (url) => send("browsingContext.navigate", { context, url, wait: "interactive" }),
    async evaluate(expression) {
      const done = await send("script.evaluate", { expression, target: { context }, awaitPromise: false });
      return done.type === "success" ? done.result.value : assert.fail(done.exceptionDetails.text);
    },
    picture: async () => (await send("browsingContext.captureScreenshot", { context })).data,
    close: end,
  };
}

/**
 * @param {string} home
 * @param {string} authority The path of the certificate to trust.
 * @param {string[]} [options] For MiniBrowser. As it comes, it has no navigator.storage and no WebRTC.
 * @returns {Promise<Tab>}
 */
export async function webKit(home, authority, options = []) {
  assert.ok(process.env.LIFEBOAT_ON_LAN, "the mount must be in a namespace of the test's own");
  mkdirSync(home, { recursive: true });
  execFileSync("mount", ["--bind", authority, "/etc/ssl/certs/ca-certificates.crt"]); // it has no list of its own
  // With no socket file and no lock file, the display exists only in this network namespace.
  const screen = launch("Xvfb", ["-displayfd", "1", "-screen", "0", "500x900x24", "-nolisten", "unix", "-nolock"], {});
  const [display] = await once(screen.output, "data");
  const address = await reserveAddress();
  const env = { HOME: home, DISPLAY: `:${Number(display)}`, NO_AT_BRIDGE: "1", WEBKIT_DISABLE_COMPOSITING_MODE: "1" };
  const driver = launch("WebKitWebDriver", [`--port=${address.split(":")[1]}`], env);
  /** @type {(path: string, body?: object) => Promise<any>} */
  const send = async (path, body) => {
    const request = {
      method: body ? "POST" : "GET",
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(patienceMs),
    };
    const response = await fetch(`http://${address}${path}`, request).catch((error) =>
      assert.fail(`${path}: ${error}`),
    );
    const { value } = await response.json();
    return value?.error ? assert.fail(`${path}: ${value.error}: ${value.message}`) : value;
  };
  await eventually(() => send("/status"));
  const files = execFileSync("dpkg", ["-L", "libwebkit2gtk-4.1-0"], { encoding: "utf8" }).split("\n");
  const browser = { binary: files.find((file) => file.endsWith("/MiniBrowser")), args: ["--automation", ...options] };
  const { sessionId } = await send("/session", {
    capabilities: { alwaysMatch: { "webkitgtk:browserOptions": browser } },
  });
  return {
    goto: (url) => send(`/session/${sessionId}/url`, { url }),
    evaluate: (expression) => send(`/session/${sessionId}/execute/sync`, { script: `return ${expression}`, args: [] }),
    picture: () => send(`/session/${sessionId}/screenshot`),
    close() {
      driver.end();
      screen.end();
    },
  };
}

/**
 * Runs in the page. It presses the first button that has a name, and is there to be pressed.
 * @param {string} name A regular expression.
 */
function pressButton(name) {
  const usable = (/** @type {HTMLButtonElement} */ one) =>
    one.getClientRects().length > 0 && !one.disabled && !one.closest("[inert], [aria-busy]");
  const named = (/** @type {HTMLButtonElement} */ one) =>
    new RegExp(name).test(one.innerText.replace(/[\u2066-\u2069]/g, "").trim());
  const button = [...document.querySelectorAll("button")].find((one) => usable(one) && named(one));
  button?.click();
  return button !== undefined;
}

/**
 * Runs in the page.
 * @param {string} label
 * @param {string} value
 */
function fillField(label, value) {
  const labelled = (/** @type {HTMLInputElement} */ one) =>
    one.ariaLabel === label || [...(one.labels ?? [])].some(({ innerText }) => innerText.trim() === label);
  const field = [...document.querySelectorAll("input")].find(labelled);
  if (field) Object.assign(field, { value }).dispatchEvent(new Event("input", { bubbles: true }));
  return field !== undefined;
}

/** The app in such a browser, used by what is on its screen. Its presses are clicks by script, and not touches. */
export class OtherPhone {
  /** @param {Tab} tab */
  constructor(tab) {
    this.tab = tab;
  }

  /**
   * Runs a function in the page until it gives true, or fails with what is on the screen.
   * @template {unknown[]} Args
   * @param {(...args: Args) => boolean} step
   * @param {Args} args
   */
  async until(step, ...args) {
    const expression = `String((${step})(...${JSON.stringify(args)}))`;
    await eventually(async () => assert.equal(await this.tab.evaluate(expression), "true")).catch(async (cause) => {
      throw new Error(`${step.name}(${args}) failed on:\n${await this.tab.evaluate("document.body.innerText")}`, {
        cause,
      });
    });
  }

  /** @param {string} text */
  sees(text) {
    return this.until((text) => document.body.innerText.replace(/[\u2066-\u2069]/g, "").includes(text), text);
  }

  /** @param {string} name */
  press(name) {
    return this.until(pressButton, `^${name}$`);
  }

  /** @type {(label: string, value: string) => Promise<void>} */
  fill = (label, value) => this.until(fillField, label, value);

  async enterPin(prompt = "Enter the PIN") {
    await this.sees(prompt);
    for (const digit of "2580") await this.press(digit);
  }

  /** @param {string} link */
  async join(link) {
    await this.tab.goto(link);
    await this.press("Join");
    await this.enterPin("Choose a PIN");
    await this.enterPin("Enter it again");
    await this.fill("Your name", "Amina");
    await this.press("Continue");
  }

  /** Leaves the app, and opens it again. @param {Site} site */
  async reopen(site) {
    await this.tab.goto("about:blank");
    await this.tab.goto(`${site.url}/`);
    await this.enterPin();
  }

  /** @param {string} wristband */
  async openChart(wristband) {
    await this.press("Find");
    await this.fill("Wristband or name", wristband);
    await this.until(pressButton, wristband);
    await this.until(() => document.querySelector(".heading") !== null);
  }

  /** @param {string} substance */
  async recordAllergy(substance) {
    await this.press("Allergy");
    await this.fill("Allergic to", substance);
    // A press that comes just as a form opens is taken for half of a double tap, and staff then press again.
    await this.until(() => {
      const form = document.querySelector("#screen form");
      [...(form?.querySelectorAll("button") ?? [])].find((one) => one.innerText === "Record")?.click();
      return form === null;
    });
  }

  /** Saves a picture for someone to look at, if SHOTS names a folder. @param {string} name */
  async screenshot(name) {
    if (process.env.SHOTS) writeFileSync(join(process.env.SHOTS, `${name}.png`), await this.tab.picture(), "base64");
  }
}
