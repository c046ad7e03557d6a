// The service worker, against a stand-in server whose releases are two small files.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { eventually, root, scratchFolder } from "./site.js";

const script = readFileSync(join(root, "web/app/worker/sw.js"), "utf8");

test("an update that an earlier one overtakes still leaves an app that opens with no server", async (t) => {
  let version = "first";
  const server = createServer(({ url = "" }, response) => {
    const release = `const release = ${JSON.stringify({ version, paths: ["/", "/last"] })};\n`;
    if (url === "/sw.js") return response.setHeader("Content-Type", "text/javascript").end(release + script);
    if (!server.emit(url, response)) response.setHeader("Content-Type", "text/html").end(version);
    return response;
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const stop = () => server.close().closeAllConnections();
  t.after(stop);
  const browser = await openProfile(scratchFolder(), undefined);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  /** @param {string} condition On the registration. */
  const until = (condition) => eventually(async () => assert.ok(await page.evaluate(`Boolean(${condition})`)));
  const settled = "!r.installing && !r.waiting && r.active?.state === 'activated'";

  await page.evaluate("navigator.serviceWorker.register('/sw.js').then((r) => { self.r = r })");
  await until(settled);
  version = "second";
  await page.evaluate("r.update()");
  await until("r.waiting");

  version = "third";
  const [[heldUp]] = await Promise.all([once(server, "/last?v=third"), page.evaluate("r.update()")]);
  await page.evaluate("r.waiting.postMessage('take over')");
  await until("!r.waiting && r.active.state === 'activated'");
  heldUp.end();
  await until("!r.installing");

  await page.evaluate("r.update()");
  await until("r.waiting");
  await page.evaluate("r.waiting.postMessage('take over')");
  await until(settled);
  stop();
  await page.reload();
  assert.equal(await page.innerText("body"), "third");
});
