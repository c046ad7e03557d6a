// Starts the programs that a test needs, and prints what they logged if it fails.
import { spawn } from "node:child_process";
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
/** @import { ChildProcess } from "node:child_process" */

/** How much of the end of each log is printed, in characters. */
const shown = 6000;

const folder = mkdtempSync(join(tmpdir(), "lifeboat-logs-"));
/** @type {{ child: ChildProcess, log: () => string }[]} */
const started = [];

process.on("exit", (code) => {
  for (const { child, log } of started) {
    if (code !== 0) console.error(`--- ${child.spawnargs.slice(1).join(" ")}\n${log().slice(-shown)}`);
    child.kill("SIGKILL");
  }
  rmSync(folder, { recursive: true, force: true });
});

/**
 * Has a program end with the tests, and says so at once if it fails by itself.
 * @template {ChildProcess} Child
 * @param {Child} child
 * @param {() => string} log Gives what it has logged.
 */
export function watch(child, log) {
  started.push({ child, log });
  return child.on("exit", (code, signal) => {
    if (code !== 0 && !child.killed) console.error(`${child.spawnargs.slice(1).join(" ")} ended by ${signal ?? code}`);
  });
}

/**
 * Starts a program whose log no test reads. That goes to a file, since a pipe fills while a test waits for a command.
 * @param {string} program
 * @param {string[]} args
 * @param {"pipe" | "ignore"} [output]
 */
export function launch(program, args, output = "ignore") {
  const path = join(folder, String(started.length));
  const file = openSync(path, "w");
  const child = spawn(program, args, { stdio: ["pipe", output, file] });
  closeSync(file);
  return watch(/** @type {import("node:child_process").ChildProcessWithoutNullStreams} */ (child), () =>
    readFileSync(path, "utf8"),
  );
}
