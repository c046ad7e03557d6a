// The app in the engines of Firefox and Safari: it joins, writes, opens with no server, and rebuilds one.
import { atPhones, useRouter } from "./lan.js";
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { firefox, OtherPhone, webKit } from "./engines.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";
/** @import { TestContext } from "node:test" */

useRouter("192.168.1.10");

const installed = spawnSync("bash", ["-c", "hash firefox-esr WebKitWebDriver Xvfb"]).status === 0;
const skip = !installed && !process.env.CI && "on Debian: apt-get install firefox-esr webkit2gtk-driver xvfb";

/**
 * A site with two hubs. Its third phone will be the browser, which must then keep whatever is saved.
 * @param {TestContext} t
 */
async function smallSite(t) {
  const site = new Site();
  site.url = "https://192.168.1.10:7443";
  site.run("init", "--kit", site.kit, "--name", "Ridgeback");
  await site.serve();
  t.after(() => site.destroy());
  await site.saveAuthority();
  const hubs = [await commandLinePhone(site, "a"), await commandLinePhone(site, "b")];
  const stopHubs = () => hubs.forEach((hub) => hub.kill("SIGKILL"));
  t.after(stopHubs);
  return { site, stopHubs };
}

/** What the server has, while it still waits for the hubs. @param {Site} site */
const records = (site) =>
  site
    .run("export", "--partial")
    .split("\n")
    .map((line) => JSON.parse(line).body)
    .map((body) => body.name ?? body.substance);

/** @param {Site} site */
const slipFor = (site) => site.run("invite", "--name", "red", "--ward", "A");

// Debian's WebKitGTK has no WebRTC, and so reaches no hub.
for (const [name, open, withoutServer] of /** @type {const} */ ([
  ["Firefox", firefox, "On three phones"],
  ["WebKit", webKit, "Only on this phone"],
])) {
  test(`${name} joins, writes, opens with no server, and rebuilds one`, { skip }, async (t) => {
    const { site, stopHubs } = await smallSite(t);
    const phone = new OtherPhone(await open(join(site.folder, name), site.authority));
    t.after(() => phone.tab.close());
    await phone.join(slipFor(site));
    await site.api("writes", {
      type: "patient",
      key: "P-101",
      kind: "register",
      body: { name: "Test One", ward: "A" },
    });
    await phone.openChart("P-101");
    await phone.recordAllergy("latex");
    await phone.sees("Saved");
    await phone.sees("Nothing is missing from this chart");

    await site.destroy();
    await phone.sees("No server");
    await phone.recordAllergy("iodine");
    await phone.sees(withoutServer);
    stopHubs(); // so that only this browser can bring anything back
    await phone.reopen(site);
    await phone.openChart("P-101");
    for (const text of ["Test One", "latex", "iodine", "No server"]) await phone.sees(text);
    await phone.screenshot(`${name}-no-server`);

    await site.serve("--kit", site.kit);
    await eventually(() => assert.deepEqual(records(site), ["Test One", "latex", "iodine"]));
  });
}

/**
 * Firefox, which has joined a site on a Wi-Fi with no gateway, and has a patient.
 * @param {TestContext} t
 */
async function firefoxWithNoGateway(t) {
  atPhones("route del default");
  t.after(() => useRouter("192.168.1.10"));
  const { site } = await smallSite(t);
  const phone = new OtherPhone(await firefox(join(site.folder, "firefox"), site.authority));
  t.after(() => phone.tab.close());
  await phone.join(slipFor(site));
  await site.api("writes", { type: "patient", key: "P-101", kind: "register", body: { name: "Test One", ward: "A" } });
  await phone.openChart("P-101");
  await phone.recordAllergy("latex");
  await phone.sees("Saved");
  return { site, phone };
}

test("Firefox that was reopened beside its server reaches a hub with no gateway", { skip }, async (t) => {
  const { site, phone } = await firefoxWithNoGateway(t);
  await phone.reopen(site);
  await phone.openChart("P-101");
  await phone.until(() => document.querySelector("iframe")?.contentDocument?.contentType === "application/json");
  await site.destroy();
  await phone.sees("No server");
  await phone.recordAllergy("iodine");
  await phone.sees("On three phones");
});

test(
  "Firefox that is reopened in an outage reaches a hub with no gateway",
  { skip, todo: "known bug D2" },
  async (t) => {
    const { site, phone } = await firefoxWithNoGateway(t);
    await site.destroy();
    await phone.reopen(site);
    await phone.openChart("P-101");
    await phone.recordAllergy("iodine");
    await phone.sees("On three phones");
  },
);

test("WebKit with no service worker, as in Lockdown Mode, names that and keeps its slip", { skip }, async (t) => {
  const { site } = await smallSite(t);
  const phone = new OtherPhone(
    await webKit(join(site.folder, "locked"), site.authority, ["--features=-ServiceWorkers"]),
  );
  t.after(() => phone.tab.close());
  await phone.tab.goto(slipFor(site));
  await phone.sees("turn Lockdown Mode off");
  assert.equal((await site.api("invitations")).slips.length, 1);
});
