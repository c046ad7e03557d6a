// The engine of one test phone, when the tests run against `lifeboat phone app` in place of the browser's own engine.
import { once } from "node:events";
import { basename, dirname } from "node:path";
import { createInterface } from "node:readline";
import { launch } from "./programs.js";
import { binary } from "./site.js";

/** Whether this run is against the native host: it was started by one of the files in on-native/, which import the tests. */
export const nativeHost = basename(dirname(process.argv[1] ?? "")) === "on-native";

/** Options for a test of something that only the browser's host has, such as a clock that a test can set. */
export const browserOnly = { skip: nativeHost && "only the browser's host has this" };

export class NativeApp {
  /** The address of its screens, with the secret. */
  url = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;

  /**
   * @param {string} data Its folder.
   * @param {{ zone?: string, hub?: boolean, budget?: number }} [options] It is no hub by default, so that in an outage it is as alone as a browser.
   */
  constructor(data, { zone = Intl.DateTimeFormat().resolvedOptions().timeZone, hub = false, budget } = {}) {
    this.data = data;
    this.command = ["phone", "app", "--data", data, "--zone", zone, `--test-no-hub=${!hub}`];
    if (budget) this.command.push(`--budget=${budget}`);
  }

  async start() {
    const started = launch(binary, this.command, "pipe");
    this.#process = started;
    for await (this.url of createInterface(started.stdout)) return this;
    throw new Error("lifeboat phone app did not start");
  }

  /** Ends it with no warning, as Android may. */
  async kill() {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }

  /**
   * The address at which the screens open with an invitation.
   * @param {string} link
   */
  slipUrl(link) {
    const { host, hash } = new URL(link);
    return `${this.url}${hash}&at=${host}`;
  }
}
