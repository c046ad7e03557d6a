// A native phone, for browsers to use as their hub.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { binary } from "./site.js";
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
    process.on("exit", () => this.#process?.kill("SIGKILL"));
  }

  start() {
    this.#process = spawn(binary, ["phone", "run", "--data", this.data, ...this.options], { stdio: "ignore" });
    return this;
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
