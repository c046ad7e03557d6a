// What only native apps do: they are each other's hubs, with their screens closed too, and they copy from a pocket.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "../browser.js";
import { openConsole, press } from "../operator.js";
import { Phone } from "../phone.js";
import { binary, eventually, root, Site } from "../site.js";

test("native apps copy through each other with no server", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @param {string} name */
  async function enrol(name) {
    const phone = await Phone.enrol(site, { name, carer: "Amina", hub: true });
    t.after(() => phone.close());
    return phone;
  }
  const [author, reader, closed] = await Promise.all([enrol("author"), enrol("reader"), enrol("closed")]);
  await closed.page.context().close();
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).if_server_died.hubs, 3));
  await site.destroy();

  await t.test("a phone whose screen is closed holds a copy, and an open one shows the record", async () => {
    await author.record("Register", { Wristband: "P-1", Name: "Omar" });
    await eventually(async () => assert.deepEqual(await author.states(), ["On three phones"]));
    await reader.sees("Omar");
  });

  await t.test("a holder's handover file brings the record to a blank server", async () => {
    await Promise.all([author.close(), closed.close()]);
    await reader.press("More");
    await reader.press("Send records as a file");
    const [saved] = await Promise.all([reader.page.waitForEvent("download"), reader.press("Save the file")]);
    const file = join(site.folder, "reader.handover");
    await saved.saveAs(file);
    await reader.native?.kill();
    await reader.sees("Lifeboat has stopped");
    await site.serve("--kit", site.kit);
    site.run("receive", file);
    await eventually(() => assert.match(site.run("export", "--partial"), /Omar/));
  });
});

test("the console shows which phones have copied while locked", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  for (const [name, charging] of Object.entries({ pocket: "no", desk: "yes" })) {
    const command = ["phone", "app", "--data", join(site.folder, name), "--shell", "--sync", "2s"];
    const phone = spawn(binary, command, { stdio: ["pipe", "pipe", "ignore"] });
    t.after(() => phone.kill());
    phone.stdin.write(`key ${"0".repeat(64)}\nscreen off\ncharging ${charging}\nnetwork 1 127.0.0.1/8\n`);
    let said = "";
    phone.stdout.on("data", (text) => (said += text));
    const [, origin, secret] = await eventually(() => /open (\S+)\/\?secret=(\S+)\n/.exec(said) ?? assert.fail(said));
    const body = JSON.stringify(site.run("invite", "--name", name));
    const headers = { Authorization: `Bearer ${secret}` };
    const joined = await fetch(`${origin}/engine/lifeboat/join`, { method: "POST", headers, body });
    assert.equal(await joined.text(), "null");
  }
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "Phones");
  /** @param {string} name */
  async function copiedLocked(name) {
    const column = (await page.getByRole("columnheader").allTextContents()).indexOf("Copied while locked");
    return (await page.getByRole("row", { name }).getByRole("cell").allTextContents())[column] ?? "";
  }
  await eventually(async () => assert.match(await copiedLocked("pocket"), /\d\d:\d\d/));
  await eventually(async () => assert.equal(await copiedLocked("desk"), "Not seen"));
  await screenshot(page, "copied-locked");
});

test("an app that is too old for its server says where the new one is", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await site.stop();
  site.binary = join(root, "bin", "lifeboat-later");
  await site.serve();
  await phone.restart();
  await phone.sees(/too old for the server.*lifeboat\.apk/);
});
