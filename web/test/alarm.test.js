// What an always-on device says, and when it locks.
import assert from "node:assert/strict";
import { test } from "node:test";
import { measure } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { Storage } from "./storage.js";

/**
 * Moves on the page's running clock, until its next reload.
 * @param {number} ms
 */
const skip = (ms) => `{ const now = performance.now.bind(performance); performance.now = () => now() + ${ms} }`;

/**
 * Gives what the alarm says half a minute on.
 * @param {Phone} phone
 */
const alarmLater = (phone) =>
  phone.page
    .evaluate(`Promise.all([import("/app/alarm.js"), import("/app/engine.js")]).then(async ([alarm, engine]) => {
    const status = await engine.call("status");
    ${skip(30_000)}
    alarm.watchServer(status);
    return document.querySelector("#alarm [role=alert]")?.textContent ?? "";
  })`);

test("an always-on device", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.blank(site, "desk");
  t.after(() => phone.close());
  const storage = await Storage.limit(phone, site.url);
  await phone.join(site.run("invite", "--name", "desk", "--ward", "A"), "Amina");
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
  await phone.record("Allergy", { "Allergic to": "penicillin" });
  await phone.press("More");
  await phone.page.getByLabel("Always on").check();

  /** @param {RegExp} words */
  const alarmSays = (words) => eventually(async () => assert.match(await alarmLater(phone), words));
  async function runOutOfRoom() {
    await phone.openChart("P-1");
    await storage.fill();
    await phone.press("Note");
    await phone.fill({ Note: "With no room" });
    await phone.press("Record");
    await phone.sees("NOT recorded yet");
  }
  t.beforeEach(async () => {
    await storage.free();
    await site.stop();
    await site.serve("--rig", "{}");
    await phone.reload();
    await phone.press("More");
    await phone.sees(/^Connected$/);
  });

  await t.test("keeps its PIN pad on the screen under the alarm", async () => {
    await site.stop();
    await phone.press("Lock");
    await alarmSays(/./);
    const bottom = await measure(phone.page.locator(".pad"), (pad) => pad.getBoundingClientRect().bottom);
    assert.ok(bottom > 0 && bottom <= 780, `the pad ends at ${bottom}`);
  });

  await t.test("locks although its clock has been set back, or stands still", async () => {
    await phone.page.evaluate("{ const { now } = Date; Date.now = () => now() - 3_600_000 }");
    await phone.enterPin();
    await phone.sees("This phone");
    await phone.page.evaluate(skip(6 * 60_000));
    await phone.sees("Enter the PIN");
  });

  await t.test("with no room, sounds the alarm when the server goes, and not before", async () => {
    await runOutOfRoom();
    await alarmSays(/^$/);
    await site.stop();
    await alarmSays(/Switch on the standby/);
  });

  await t.test("opens with no room and no server, shows its charts, and records once there is room", async () => {
    await site.stop();
    await runOutOfRoom();
    await phone.reload();
    await phone.sees("Allergic to penicillin");
    await phone.sees("This phone's storage is full");
    await storage.free();
    await phone.openChart("P-1");
    await phone.record("Note", { Note: "With room again" });
    await phone.reload();
    await site.serve();
    await eventually(() => assert.equal(site.events().at(-1).body.text, "With room again"));
  });

  await t.test("knows a full disk at a new address", async () => {
    await site.stop();
    site.url = "";
    await site.serve("--rig", "{}");
    await phone.press("The server has a new address");
    await phone.fill({ "The address on the server's screen": site.url });
    await phone.press("Look there");
    await phone.press("Back");
    await phone.sees(/^Connected$/);
    await phone.openChart("P-1");
    await phone.record("Note", { Note: "At the new address" });
    await eventually(() => assert.equal(site.events().at(-1).body.text, "At the new address"));
    site.rig({ DiskFull: true });
    await phone.record("Note", { Note: "With nowhere to go" });
    await alarmSays(/disk is full.*Switch on the standby/);
  });

  await t.test("once revoked, asks for the standby when the server goes, and not before", async () => {
    site.run("revoke", "phone", "desk");
    await phone.sees("The server turns this phone away");
    await alarmSays(/^$|turns it away/);
    await site.stop();
    await alarmSays(/Switch on the standby/);
  });

  assert.deepEqual(phone.errors, []);
});
