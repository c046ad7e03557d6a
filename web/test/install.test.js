// The real app must open on the day that the server dies.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

const clearCaches = "caches.keys().then((names) => Promise.all(names.map((name) => caches.delete(name))))";
const cleared = "The browser has cleared part of this app";

test("an app that the browser has cleared says so, and is mended from a server at another address", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await phone.press("More");
  await phone.sees(/\S \([0-9a-f]{12}\)$/);

  await site.stop();
  await phone.page.evaluate(clearCaches);
  await phone.sees(cleared);

  site.url = "";
  await site.serve();
  await phone.press("The server has a new address");
  await phone.page.getByLabel("The address on the server's screen").fill(site.url);
  await phone.press("Look there");
  await phone.page.getByText(cleared).waitFor({ state: "detached" });

  await site.stop();
  await phone.restart();
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
  assert.deepEqual(phone.errors, []);
});

test("a wake lock that was refused is asked for again", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "desk", carer: "Amina" });
  t.after(() => phone.close());
  await phone.page.evaluate("navigator.wakeLock.request = () => Promise.reject(new Error('low battery'))");
  await phone.press("More");
  await phone.page.getByLabel("Always on").check();
  await phone.sees("will not keep the screen on");
  await phone.page.evaluate("navigator.wakeLock.request = async () => (self.held = new EventTarget())");
  await eventually(async () => assert.ok(await phone.page.evaluate("Boolean(self.held)")));
});

test("a phone whose ward is changed shows the new ward's patients", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina", ward: "A" });
  t.after(() => phone.close());
  await site.api("writes", { type: "patient", key: "P-2", kind: "register", body: { name: "Elsewhere", ward: "B" } });
  await phone.record("Register", { Wristband: "P-1", Name: "Left behind" });
  await phone.press("Ward");
  await phone.sees("Left behind");

  site.run("ward", "red", "B");
  await phone.sees("Elsewhere");
  await phone.sees("Ward B");
  assert.doesNotMatch(await phone.page.innerText("#screen"), /Left behind/);
});
