// Runs a real site for a test: the built binary, with its own folder, kit and port.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

/** The repository. */
export const root = fileURLToPath(new URL("../..", import.meta.url));
const binary = process.env.LIFEBOAT ?? join(root, "bin", "lifeboat");

/** Makes a folder that is removed when the tests end. */
export function scratchFolder() {
  const folder = mkdtempSync(join(tmpdir(), "lifeboat-"));
  process.on("exit", () => rmSync(folder, { recursive: true, force: true }));
  return folder;
}
