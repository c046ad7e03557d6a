// A spare is made from the kit, copies the site and leaves. The operator sees it, and shuts it out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { eventually, Site } from "./site.js";

test("a spare that has come and gone is announced, listed and revoked", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const spare = new Site();
  t.after(() => spare.destroy());
  const servers = () => JSON.parse(site.run("status", "--json")).servers;
  await spare.serve("--kit", site.kit, "--peer", site.url, "--mirror");
  await eventually(() => assert.equal(servers()[1]?.copying, true));
  await spare.stop();
  await site.stop();
  await site.serve();
  // No server can be revoked while this one is rebuilding, as it is for a moment after each start.
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).state, "whole"));

  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByText(`A new server has joined: ${servers()[1].key.slice(0, 8)}`).waitFor();
  await screenshot(page, "new-server");
  await press(page, "revoke it");
  await page.getByText("Has been a spare or standby").waitFor();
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
