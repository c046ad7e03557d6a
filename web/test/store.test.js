// Runs the Go tests of the IndexedDB store, which include the suite that every store must pass, inside Chromium.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { root, scratchFolder } from "./site.js";

test("the IndexedDB store keeps the store's contract", async (t) => {
  const scratch = scratchFolder();
  const module = join(scratch, "store.wasm");
  const env = { ...process.env, GOOS: "js", GOARCH: "wasm" };
  execFileSync("go", ["test", "-c", "-o", module, "./internal/service/app/browser"], {
    cwd: root,
    env,
    stdio: "inherit",
  });

  const browser = await openProfile(scratch, undefined);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.route("http://localhost/", (route) => route.fulfill({ contentType: "text/html", body: "" }));
  await page.route("http://localhost/store.wasm", (route) => route.fulfill({ path: module }));
  await page.goto("http://localhost/");
  await page.addScriptTag({ path: join(root, "web/app/built/wasm_exec.js") });
  let output = "";
  page.on("console", (message) => (output += `${message.text()}\n`));

  const status = await page.evaluate(`new Promise(async (exit) => {
    const go = Object.assign(new Go(), { argv: ["store.test", "-test.v"], exit });
    const { instance } = await WebAssembly.instantiateStreaming(fetch("store.wasm"), go.importObject);
    go.run(instance);
  })`);
  assert.equal(status, 0, output);
  assert.match(output, /--- PASS: TestContract\/random_crashes/);
});
