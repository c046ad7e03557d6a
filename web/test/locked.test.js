// What a browser does for an encrypted site: it unlocks a restarted server, and locks its rescue file.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { binary, eventually, Site } from "./site.js";

const name = "Zxqvwy";

test("a site of three browsers", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (const colour of ["red", "blue", "green"]) phones.push(await Phone.enrol(site, { name: colour, carer: "Amina" }));
  await phones[0]?.record("Register", { Wristband: "P-1", Name: name });
  const role = () => JSON.parse(site.run("status", "--json")).role;
  await eventually(() => assert.ok(site.events().length === 1 && !role().key_on_disk));

  await t.test("gives its restarted server the key", async () => {
    await site.stop();
    assert.throws(() => site.run("export", "--partial"), /--kit/);
    await site.serve();
    await eventually(() => assert.equal(site.events().length, 1));
  });

  await t.test("saves rescue files that open only together", async () => {
    /** @type {string[]} */
    const files = [];
    for (const phone of phones.slice(0, 2)) {
      for (const button of ["More", "If the kit is lost", "Save rescue file"]) await phone.press(button);
      const [saved] = await Promise.all([phone.page.waitForEvent("download"), phone.enterPin()]);
      const file = join(site.folder, `${files.length}.rescue`);
      await saved.saveAs(file);
      assert.ok(!readFileSync(file).includes(name));
      files.push(file);
    }
    /** @param {string[]} some */
    const merge = (some) => spawnSync(binary, ["phone", "export", "--partial", ...some], { encoding: "utf8" });
    assert.match(merge(files.slice(0, 1)).stderr, /takes 2 of the site's phones/);
    assert.ok(merge(files).stdout.includes(name));
  });

  await t.test("with every phone away, says what the server waits for, and the kit unlocks it", async (t) => {
    const page = await openConsole(site);
    t.after(() => page.context().close());
    await page.getByRole("status").getByText("Whole").waitFor();
    for (const phone of phones.splice(0)) await phone.close();
    await site.stop();
    await site.serve();
    await page.getByRole("status").getByText("This server is waiting for its key").waitFor();
    const other = await openConsole(site);
    t.after(() => other.context().close());
    await eventually(() => assert.ok(!role().locked));
  });
});

test("a locked server's console asks for the kit, whether or not it is signed in", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (const colour of ["red", "blue", "green"]) phones.push(await Phone.enrol(site, { name: colour, carer: "Amina" }));
  await phones[0]?.record("Register", { Wristband: "P-1", Name: name });
  const role = () => JSON.parse(site.run("status", "--json")).role;
  await eventually(() => assert.ok(site.events().length === 1 && !role().key_on_disk));
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByRole("status").getByText("Whole").waitFor();
  for (const phone of phones.splice(0)) await phone.close();
  await site.stop();
  await site.serve();
  const asksForKit = async () => {
    await page.getByLabel("Kit file").waitFor();
    await page.getByText("This server is waiting for its key").waitFor();
    await page.getByText("Open the app on any enrolled phone").waitFor();
  };

  await press(page, "Give the kit");
  await asksForKit();

  const cookies = await page.context().cookies();
  await page.context().clearCookies();
  await page.reload();
  await asksForKit();

  await page.context().addCookies(cookies);
  await page.reload();
  await asksForKit();
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await press(page, "Sign in with the kit");
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  assert.ok(!role().locked);
});
