// The service worker, against stand-in servers whose releases are two small files.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { eventually, root, scratchFolder } from "./site.js";
/** @import { TestContext } from "node:test" */

const script = readFileSync(join(root, "web/app/worker/sw.js"), "utf8");
/** Like the worker of 0.3.0, it keeps no pointer to the newest release. */
const earlierScript = `addEventListener("fetch", (e) => e.request.mode === "navigate" && e.respondWith(new Response("earlier")))`;

/**
 * @param {string} version It is also the text of each file.
 * @param {number} [protocol]
 */
function releaseOf(version, protocol = 2) {
  const integrity = `sha256-${createHash("sha256").update(version).digest("base64")}`;
  return { name: version, version, protocol, files: ["/", "/app/last"].map((path) => ({ path, integrity })) };
}

/**
 * Starts a stand-in. A request whose address has a listener on `http` is left to that.
 * @param {TestContext} t
 * @param {string} version
 */
async function standIn(t, version) {
  const http = createServer(({ url = "" }, response) => {
    const worker =
      version === "earlier" ? earlierScript : `const release = ${JSON.stringify(releaseOf(version))};\n${script}`;
    response.setHeader("Access-Control-Allow-Origin", "*");
    response.setHeader("Content-Type", url === "/sw.js" ? "text/javascript" : "text/html");
    if (!http.emit(url, response)) response.end(url === "/sw.js" ? worker : version);
  });
  await once(http.listen(0, "127.0.0.1"), "listening");
  const stop = () => http.close().closeAllConnections();
  t.after(stop);
  const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (http.address()).port}`;
  return { http, url, stop, upgrade: (/** @type {string} */ to) => (version = to) };
}

/**
 * Installs a stand-in's release in a new profile.
 * @param {TestContext} t
 * @param {string} url
 */
async function installFrom(t, url) {
  const browser = await openProfile(scratchFolder(), undefined);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(url);
  await page.evaluate("navigator.serviceWorker.register('/sw.js').then((r) => { self.r = r })");
  /** @param {string} condition On the registration. */
  const until = (condition) => eventually(async () => assert.ok(await page.evaluate(`Boolean(${condition})`)));
  await until("r.active?.state === 'activated'");
  /** @param {object} request */
  const ask = (request) =>
    page.evaluate(`new Promise((answered) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => answered([data.release.version, data.whole]);
      r.active.postMessage(${JSON.stringify(request)}, [port2]);
    })`);
  const reopen = () => page.reload().then(() => page.innerText("body"));
  return { page, until, ask, reopen };
}

test("an update that overlaps another, and a restart, still leaves an app that opens with no server", async (t) => {
  const server = await standIn(t, "first");
  const { page, until, ask, reopen } = await installFrom(t, server.url);
  server.upgrade("second");
  await page.evaluate("r.update()");
  await until("r.waiting");
  assert.deepEqual(await ask({}), ["first", true]);
  await ask({ release: releaseOf("second") });

  server.upgrade("third");
  const askForThird = `r.active.postMessage(${JSON.stringify({ release: releaseOf("third") })})`;
  const [[heldUp]] = await Promise.all([once(server.http, "/app/last?v=third&update"), page.evaluate(askForThird)]);
  assert.equal(await reopen(), "second");
  await page.evaluate("navigator.serviceWorker.getRegistration().then((r) => { self.r = r })");
  heldUp.end("third");
  await eventually(async () => assert.deepEqual(await ask({}), ["third", true]));
  server.stop();
  assert.equal(await reopen(), "third");
  assert.equal(await page.evaluate("fetch('/app/last').then((file) => file.text())"), "third");
  await eventually(async () => assert.equal(await page.evaluate("caches.keys().then((names) => names.length)"), 2));
});

test("an app with the earlier worker is replaced unasked, and is not told to wait for a rebuild", async (t) => {
  const server = await standIn(t, "earlier");
  const { page, until, reopen } = await installFrom(t, server.url);
  server.upgrade("second");
  server.http.once("/?v=second", (response) => response.writeHead(503).end()); // other phones are ahead of it
  server.http.on("/?v=second&update", (response) => response.writeHead(503).end());
  await page.evaluate("self.earlier = r.active; r.update()");
  await until("r.active !== earlier && r.active.state === 'activated'");
  server.stop();
  assert.equal(await reopen(), "second");
});

test("a release comes from another address, but only whole, unaltered, and not of an older protocol", async (t) => {
  const [first, moved] = [await standIn(t, "first"), await standIn(t, "second")];
  const { ask, reopen } = await installFrom(t, first.url);
  first.stop();
  assert.deepEqual(await ask({ release: releaseOf("second", 1), from: moved.url }), ["first", true]);
  moved.http.once("/app/last?v=second", (response) => response.end("something else"));
  assert.deepEqual(await ask({ release: releaseOf("second", 3), from: moved.url }), ["first", true]);
  assert.deepEqual(await ask({ release: releaseOf("second", 3), from: moved.url }), ["second", true]);
  moved.stop();
  assert.equal(await reopen(), "second");
});
