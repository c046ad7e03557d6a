// Runs a real site for a test: the built binary, with its own folder, kit and port.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { get, request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer, json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { reserveAddress } from "./port.js";
import { watch } from "./programs.js";

/** The repository. */
export const root = fileURLToPath(new URL("../..", import.meta.url));
/** The program under test, which scripts/test builds. */
export const binary = process.env.LIFEBOAT ?? join(root, "bin", "lifeboat");

/** How long a test waits for anything. It is long, so that a busy machine fails nothing. */
export const patienceMs = Number(process.env.PATIENCE_MS ?? 90_000);

/** The zone of every server and browser. Reports and times depend on what "today" is, so no test may cross its midnight. */
export const zone = process.env.TEST_ZONE ?? (new Date().getUTCHours() === 23 ? "America/Lima" : "UTC");
process.env.TZ = zone;

process.setMaxListeners(0); // each folder and each process has one for the exit

/**
 * Removes a folder that will not be used again. It is no failure if a browser that is still ending writes in it meanwhile.
 * @param {string} folder
 */
export const discard = (folder) => void spawnSync("rm", ["-rf", folder]);

/** Makes a folder that is removed when the tests end. */
export function scratchFolder() {
  const folder = mkdtempSync(join(tmpdir(), "lifeboat-"));
  process.on("exit", () => discard(folder));
  return folder;
}

/** One site, with at most one server running. */
export class Site {
  folder = scratchFolder();
  data = join(this.folder, "server");
  kit = join(this.folder, "site.kit");
  /** The path of the site's certificate authority, once a server has started. */
  authority = join(this.folder, "authority.pem");
  url = "";
  binary = binary;
  /** All that the servers have printed. */
  log = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #server;
  /** Where that server's part of the log begins. */
  #logBegins = 0;

  /**
   * Makes a site, and starts its first server.
   * @param {...string} options For init.
   */
  static async found(...options) {
    const site = new Site();
    site.run("init", "--kit", site.kit, "--name", "Ridgeback", ...options);
    await site.serve();
    await site.saveAuthority();
    return site;
  }

  /** Fetches the running server's certificate authority, as a new phone does. */
  async saveAuthority() {
    writeFileSync(this.authority, await fetchUnchecked(`${this.url}/ca.crt`));
  }

  /**
   * Runs a command on the server's folder, and gives its output.
   * @param {...string} args
   */
  run(...args) {
    return execFileSync(this.binary, [...args, "--data", this.data], {
      encoding: "utf8",
      stdio: "pipe",
      maxBuffer: 1 << 30,
    }).trim();
  }

  /**
   * Starts a server, on the same port as the last, and resolves to the first thing it prints that matches.
   * @param {RegExp} ready
   * @param {...string} args
   */
  async #start(ready, ...args) {
    const listen = this.url ? new URL(this.url).host : await reserveAddress();
    return this.#spawn(ready, "serve", "--data", this.data, "--listen", listen, ...args);
  }

  /**
   * @param {RegExp} ready
   * @param {...string} args
   */
  async #spawn(ready, ...args) {
    let own = "";
    const server = watch(spawn(this.binary, args), () => own);
    this.#server = server;
    this.#logBegins = this.log.length;
    for (const stream of [server.stdout, server.stderr]) {
      stream.on("data", (text) => {
        own += text;
        this.log += text;
      });
    }
    return eventually(() => ready.exec(own)?.[1] ?? assert.fail(`the server has not started: ${this.log}`));
  }

  /**
   * Starts a server, and resolves once it listens.
   * @param {...string} args
   */
  async serve(...args) {
    this.url = await this.#start(/^(https:\S+)\n/m, ...args);
  }

  /**
   * Starts a prepared standby as its machine's boot does, with no option but its folder. It is the site's server from then on.
   * @param {string} data
   */
  async switchOn(data) {
    this.data = data;
    this.url = await this.#spawn(/^(https:\S+)\n/m, "serve", "--data", data);
  }

  /**
   * Starts a blank server for its first run. It cannot have the site's certificate until it has the kit, so it shows
   * one of its own, which an operator accepts this once.
   */
  async serveBlank() {
    const code = await this.#start(/this code: +(\S+)\n/, "--setup");
    const socket = connect({ host: "127.0.0.1", port: Number(new URL(this.url).port), rejectUnauthorized: false });
    await once(socket, "secureConnect");
    const certificate = join(this.folder, "first-run.der");
    writeFileSync(certificate, socket.getPeerCertificate(true).issuerCertificate.raw);
    socket.destroy();
    return { code, certificate };
  }

  /**
   * Changes the settings of a server that was started with --rig.
   * @param {object} settings
   */
  rig(settings) {
    this.#server?.stdin?.write(JSON.stringify(settings));
  }

  /**
   * Whether the running server has logged that it stood still. If it is standing still now, it is waited for.
   * @param {number} logged How much of the log is to be left out.
   */
  async hasStoodStill(logged) {
    if (this.#server?.exitCode !== null || this.#server.killed) return false;
    await promisify(execFile)(this.binary, ["status", "--data", this.data]);
    return this.log.includes("the server has stood still", Math.max(logged, this.#logBegins));
  }

  /** Kills the server outright. */
  async stop() {
    if (this.#server?.kill("SIGKILL")) await once(this.#server, "exit");
  }

  /** Kills the server outright, and deletes its folder. */
  async destroy() {
    await this.stop();
    rmSync(this.data, { recursive: true, force: true });
  }

  /**
   * Makes one of the console's requests.
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async api(path, body) {
    const token = this.run("token", "--name", "test", "--role", "operator");
    const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": crypto.randomUUID() };
    const options = { method: body ? "POST" : "GET", headers, ca: readFileSync(this.authority) };
    const [response] = await once(request(`${this.url}/api/v1/${path}`, options).end(JSON.stringify(body)), "response");
    return json(response);
  }

  /** The history, one object an event, without the marks of the export's end. */
  events() {
    return this.run("export")
      .replace(/,"export_through":\[[^\]]*\]/, "")
      .replace(/,"ends_export":\d+}$/, "}")
      .split("\n")
      .map((line) => JSON.parse(line));
  }
}

/**
 * This request cannot check the certificate, since it fetches the authority.
 * @param {string} url
 * @returns {Promise<Buffer>}
 */
const fetchUnchecked = (url) =>
  new Promise((resolve, reject) =>
    get(url, { rejectUnauthorized: false }, (body) => resolve(buffer(body))).on("error", reject),
  );

/**
 * Retries a check until it passes, or fails with its last error.
 * @template T
 * @param {() => T | Promise<T>} check
 */
export async function eventually(check) {
  for (const deadline = Date.now() + patienceMs; ; await sleep(200)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}
