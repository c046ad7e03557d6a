// The engine of one test phone, when the tests run against `lifeboat phone app` in place of the browser's own engine.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { binary } from "./site.js";

/** Whether this run is against the native host. `npm run test:native` sets that. */
export const nativeHost = process.env.LIFEBOAT_HOST === "native";

/** Options for a test of something that only the browser's host has, such as its storage or its service worker. */
export const browserOnly = { skip: nativeHost && "only the browser's host has this" };

export class NativeApp {
  /** The address of its screens, with the secret. */
  url = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;

  /** @param {string} data Its folder. */
  constructor(data) {
    this.data = data;
    process.on("exit", () => this.#process?.kill("SIGKILL"));
  }

  async start() {
    const started = spawn(binary, ["phone", "app", "--data", this.data], { stdio: ["ignore", "pipe", "ignore"] });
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
