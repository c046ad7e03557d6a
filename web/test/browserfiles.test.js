// A browser's own files are lost or torn, as by a disk cleaner or a power cut, while a record is only on that phone.
import assert from "node:assert/strict";
import { readdirSync, rmSync, truncateSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

/**
 * @param {Phone} phone
 * @param {RegExp} pattern Of their paths.
 */
function filesOf(phone, pattern) {
  const files = readdirSync(phone.home, { recursive: true, withFileTypes: true }).filter((entry) => entry.isFile());
  const paths = files.map((file) => join(file.parentPath, file.name)).filter((path) => pattern.test(path));
  assert.notDeepEqual(paths, []);
  return paths;
}

/**
 * Leaves the caches as a power cut does, if it comes just after they were filled.
 * @param {Phone} phone
 */
const tearCaches = (phone) => filesOf(phone, /\/CacheStorage\/.*\/index$/).forEach((path) => truncateSync(path));

/**
 * A phone that has a record which no server has.
 * @param {import("node:test").TestContext} t
 */
async function phoneWithALocalRecord(t) {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await site.stop();
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
  await eventually(async () => assert.deepEqual(await phone.states(), ["Only on this phone"]));
  return { site, phone };
}

/**
 * Has something done to a phone's files when it next closes.
 * @param {Phone} phone
 * @param {() => void} harm
 */
function atNextClose(phone, harm) {
  const { close } = phone;
  phone.close = async () => {
    phone.close = close;
    await phone.close();
    harm();
  };
}

test("a phone whose large values have been deleted keeps its key", async (t) => {
  const { site, phone } = await phoneWithALocalRecord(t);
  atNextClose(phone, () => filesOf(phone, /\.indexeddb\.blob\//).forEach((path) => rmSync(path)));
  await phone.restart();
  await site.serve();
  await eventually(() => assert.equal(site.events().length, 1));
  assert.deepEqual(phone.errors, []);
});

test("a phone that has lost every copy of its key says so, and joins again", async (t) => {
  const { site, phone } = await phoneWithALocalRecord(t);
  atNextClose(phone, () => filesOf(phone, /\.indexeddb\.blob\/|\/File System\//).forEach((path) => rmSync(path)));
  const { enterPin } = phone;
  phone.enterPin = () => phone.sees("The browser has cleared this phone");
  await phone.restart();
  phone.enterPin = enterPin;

  await site.serve();
  await phone.openSlip(site.run("invite", "--name", "red again", "--ward", "A"));
  await phone.press("Join");
  await phone.enterPin();
  await phone.press("More");
  await phone.sees("red again");
});

test("a phone whose copy of the app was torn by a power cut fetches it again", async (t) => {
  const { site, phone } = await phoneWithALocalRecord(t);
  atNextClose(phone, () => tearCaches(phone));
  await site.serve();
  await phone.restart();
  await eventually(() => assert.equal(site.events().length, 1));
  await eventually(async () => assert.ok(await phone.page.evaluate(hasWholeApp)));

  await site.stop();
  await phone.restart();
  await phone.sees("Casualty");
});

test("a phone whose copy of the app was torn opens with no server", { todo: "known bug N3200" }, async (t) => {
  const { phone } = await phoneWithALocalRecord(t);
  atNextClose(phone, () => tearCaches(phone));
  await phone.restart();
});

const hasWholeApp = `new Promise((answered) => {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => answered(data.whole);
  navigator.serviceWorker.controller.postMessage({}, [port2]);
  setTimeout(answered, 5000, false); // it is asked again
})`;

test("the engine is not given the cache's own file, which Chromium drops if it has no room for compiled code", async (t) => {
  const { phone } = await phoneWithALocalRecord(t);
  await phone.page.evaluate(`caches.keys().then(async (names) => {
    const [name] = names.filter((each) => each !== "lifeboat-newest");
    await (await caches.open(name)).put("/app/marked", new Response("", { statusText: "the cache's own" }));
  })`);
  assert.equal(await phone.page.evaluate(`fetch("/app/marked").then((file) => file.status + file.statusText)`), "200");
});
