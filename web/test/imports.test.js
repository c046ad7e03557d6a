// Modules that import each other cannot be read, or changed, one at a time, and which of them runs first is an accident.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import ts from "typescript";

const web = fileURLToPath(new URL("..", import.meta.url));

/** @param {string} file Its path from web/. */
function importsOf(file) {
  const { importedFiles } = ts.preProcessFile(readFileSync(join(web, file), "utf8"), true, true);
  return importedFiles.map(({ fileName }) => join(dirname(file), fileName));
}

test("no module of the pages imports itself, however indirectly", () => {
  const modules = ["app", "common", "console"]
    .flatMap((folder) => readdirSync(join(web, folder), { recursive: true }).map((name) => join(folder, String(name))))
    .filter((file) => file.endsWith(".js") && !/\/(built|vendor)\//.test(file));
  const unvisited = new Set(modules);
  /** @type {string[]} */
  const circles = [];
  /**
   * @param {string} file
   * @param {string[]} importers
   */
  function visit(file, importers) {
    if (importers.includes(file)) circles.push([...importers.slice(importers.indexOf(file)), file].join(" > "));
    if (unvisited.delete(file)) for (const next of importsOf(file)) visit(next, [...importers, file]);
  }
  for (const file of modules) visit(file, []);
  assert.ok(importsOf("app/screens/board.js").includes("app/screens/chart.js"), "imports are found");
  assert.deepEqual(circles, []);
});
