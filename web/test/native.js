// A native phone, for browsers to use as their hub.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { nativeHost } from "./native-app.js";
import { Phone } from "./phone.js";
import { reserveAddress } from "./port.js";
import { launch } from "./programs.js";
import { binary, eventually } from "./site.js";
import { storedText } from "./stored.js";
/** @import { TestContext } from "node:test" */
/** @import { Site } from "./site.js" */

/** One enrolment of `lifeboat phone run`. */
export class NativePhone {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;

  /**
   * Enrols a phone in ward A. It does not run until it is started.
   * @param {Site} site
   * @param {string} name
   * @param {...string} options For `phone run`.
   */
  constructor(site, name, ...options) {
    this.data = join(site.folder, name);
    this.options = options;
    const link = site.run("invite", "--name", name, "--ward", "A");
    execFileSync(binary, ["phone", "join", "--data", this.data, link], { stdio: "pipe" });
  }

  start() {
    this.#process = launch(binary, ["phone", "run", "--data", this.data, ...this.options]);
    return this;
  }

  /** Takes the phone out of everyone's reach, with all that it has in memory. */
  pause() {
    this.#process?.kill("SIGSTOP");
  }

  resume() {
    this.#process?.kill("SIGCONT");
  }

  async kill() {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }

  /** Kills the phone, and deletes its folder. */
  async destroy() {
    await this.kill();
    rmSync(this.data, { recursive: true, force: true });
  }
}

/**
 * Enrols and starts a hub. Browsers know it by its port, so nobody else is given that while it is switched off.
 * @param {Site} site
 * @param {string} name
 * @param {...string} options For `phone run`.
 */
export async function startHub(site, name, ...options) {
  const { port } = new URL(`https://${await reserveAddress()}`);
  return new NativePhone(site, name, "--port", port, ...options).start();
}

/**
 * Enrols a browser, and waits until it has stored the certificates of so many hubs.
 * @param {TestContext} t
 * @param {Site} site
 * @param {string} name
 * @param {number} hubs
 * @param {string} [ward]
 */
export async function enrolAmongHubs(t, site, name, hubs, ward) {
  const phone = await Phone.enrol(site, { name, carer: "Amina", ward });
  t.after(() => phone.close());
  if (nativeHost) return phone; // it can search for them
  const stored = async () => new Set((await storedText(phone.page)).match(/webrtc=\d+\/.{43}/g)).size;
  await eventually(async () => assert.equal(await stored(), hubs));
  return phone;
}
