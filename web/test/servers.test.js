// A spare is made from the kit, copies the site and leaves. The operator sees it, and shuts it out.
import assert from "node:assert/strict";
import { hostname } from "node:os";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("a spare that has come and gone is announced, listed and revoked", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const spare = new Site();
  t.after(() => spare.destroy());
  const servers = () => JSON.parse(site.run("status", "--json")).servers;
  await spare.serve("--kit", site.kit, "--peer", site.url, "--mirror");
  await eventually(() => assert.equal(servers()[1]?.copying, true));
  await eventually(() => assert.equal(servers()[1].kind, "mirror"));
  await spare.stop();
  await site.stop();
  await site.serve();
  // No server can be revoked while this one is rebuilding, as it is for a moment after each start.
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).state, "whole"));

  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByText(`A new server has joined: mirror on ${hostname()} (${servers()[1].key.slice(0, 8)})`).waitFor();
  await screenshot(page, "new-server");
  await press(page, "revoke it");
  await page.getByText("Has been a mirror").waitFor();
  await page.getByRole("button", { name: "Revoke" }).click();

  const other = new Site();
  other.run("init", "--kit", other.kit, "--name", "Elsewhere");
  await page.getByLabel("Kit file").setInputFiles(other.kit);
  await press(page, "Revoke for good");
  await page.locator("form").getByRole("alert").getByText(/kit/i).waitFor();
  assert.equal(servers()[1].revoked, false);
  await screenshot(page, "servers");

  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await press(page, "Revoke for good");
  await page.getByRole("cell", { name: "Revoked" }).waitFor();
  assert.deepEqual([servers()[1].revoked, servers()[1].new, servers()[0].revoked], [true, false, false]);
});

test("a mirror is no spare, and the site's own servers are not announced", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  const phone = await commandLinePhone(site, "ward-1");
  t.after(() => phone.kill());
  const mirror = new Site();
  t.after(() => mirror.destroy());
  await mirror.serve("--kit", site.kit, "--peer", site.url, "--mirror");
  const page = await openConsole(site);
  t.after(() => page.context().close());
  page.on("dialog", (dialog) => void dialog.accept("Geneva"));
  await page.getByRole("row", { name: /^Mirror Copying/ }).waitFor();
  await page.getByRole("row", { name: "Spare server None connected" }).waitFor();
  await press(page, "It is ours");
  await page.getByText("A new server has joined").waitFor({ state: "hidden" });
  assert.deepEqual([status().servers[1].name, status().servers[1].new], ["Geneva", false]);
  await eventually(() => assert.deepEqual(status().pending, []));
  site.run("setting", "server", status().servers[1].key.slice(0, 8), "");
  assert.equal(status().servers[1].new, true);

  for (const known of [3, 4]) {
    await site.destroy();
    await site.serve("--kit", site.kit);
    await eventually(() => assert.deepEqual([status().stamping, status().unheard], [true, []]));
    const announced = status().servers.map((/** @type {{new: boolean}} */ server) => server.new);
    assert.deepEqual(announced, Array(known).fill(false));
  }

  const spare = new Site();
  t.after(() => spare.destroy());
  await spare.serve("--kit", site.kit, "--peer", site.url);
  await eventually(() => assert.equal(status().mirrors.filter((/** @type {any} */ copy) => copy.spare).length, 1));
  assert.equal(status().servers.at(-1).new, true);
});
