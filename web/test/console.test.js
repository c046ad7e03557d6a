// An operator starts a site, enrols phones, loses the server and replaces it. The steps follow on from each other.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { firstRun, press, replaceAtConsole } from "./operator.js";
import { binary, eventually, Site } from "./site.js";

const markup = "<img src=x>";
const cutShort = { contentType: "application/json", body: '{"server":{"url' };

test("the console, from first run to rebuild", async (t) => {
  const site = new Site();
  t.after(() => site.destroy());
  const first = await firstRun(site);
  let { page } = first;
  t.after(() => page.context().close());
  /** @param {string | RegExp} text */
  const sees = (text) => page.getByText(text).first().waitFor();
  /** @param {string} name */
  async function download(name) {
    const [file] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
    return file;
  }
  /** @param {string} name */
  const shot = (name) => screenshot(page, name);
  /** @param {number} i */
  const phoneFolder = (i) => join(site.folder, `phone-${i}`);
  /** @param {number} i */
  function runPhone(i) {
    const phone = spawn(binary, ["phone", "run", "--data", phoneFolder(i)], { stdio: ["pipe", "ignore", "ignore"] });
    t.after(() => phone.kill("SIGKILL"));
    return phone;
  }

  await t.test("a new site needs the code, and its kit saved", async () => {
    await press(page, "Start a new site");
    await page.getByLabel("Name of the site").fill("Ridgeback");
    await page.getByLabel("Code on the server's screen").fill("ABCD");
    await press(page, "Make the kit");
    await sees("not the code on the server's screen");
    await page.getByLabel("Code on the server's screen").fill(first.code);
    await press(page, "Make the kit");
    await (await download("Save the kit")).saveAs(site.kit);
    await page.getByLabel("Kit file").setInputFiles(site.kit);
    await page.getByLabel("Site code on the printed page").fill("0123abcd");
    await press(page, "Start the site");
    await sees("not this kit's site code");
    const paper = readFileSync(await (await download("Save the page")).path(), "utf8");
    await page.getByLabel("Site code on the printed page").fill(/Site code (\w+)/.exec(paper)?.[1] ?? "");
    await press(page, "Start the site");
    await first.serving;
    await press(page, "Open the console");
  });

  await t.test("slips enrol phones, and the list shows which are ready", async () => {
    await press(page, "Enrol the first phones");
    /**
     * @param {string} list
     * @param {string} button
     */
    async function makeSlips(list, button) {
      await page.getByLabel("One phone to a line").fill(list);
      await press(page, "Read the list");
      await sees("Is this right?");
      await shot("list");
      await press(page, button);
    }
    await makeSlips(`Name\tRole\tWard\nblue 30-1\n${"x".repeat(300)}\nred 1-2\tNurse\tA`, "Make 2 slips");
    await sees("No slip was made for these");
    await sees("blue 30-1 counts backwards");
    await sees("a name or a ward is at most");
    await makeSlips(`${markup}, B\nunused\nmistake`, "Make 3 slips");
    await sees("0 of 5 ready");
    await page.reload();
    await sees("5 unused slips");
    await sees("stay connected");
    await shot("slips");
    page.once("dialog", (dialog) => void dialog.accept());
    await page.getByRole("row", { name: "mistake" }).getByRole("button", { name: "Cancel" }).click();
    await sees("0 of 4 ready");
    await sees(`${markup}, ward B`);
    const links = await page.getByRole("link", { name: "join" }).all();
    const addresses = await Promise.all(links.map((link) => link.getAttribute("href")));
    for (const i of [0, 1, 2]) {
      execFileSync(binary, ["phone", "join", "--data", phoneFolder(i), addresses[i] ?? ""], { stdio: "pipe" });
    }
    await sees("3 of 4 ready");
    assert.equal(await page.locator(".slip").count(), 1);
  });

  await t.test("a phone's ward is changed, which is pending while the phones are away", async () => {
    await page.getByRole("link", { name: "Phones" }).click();
    page.once("dialog", (dialog) => void dialog.accept("ICU"));
    await page.getByRole("row", { name: "red 2" }).getByRole("button", { name: "Change ward" }).click();
    await page.getByRole("row", { name: "red 2 ICU" }).waitFor();
    await sees(/Pending: .*the new ward of phone red 2/);
    await shot("phones");
  });

  await t.test("an ordinary day shows what would be lost, and exports", async () => {
    const phones = [0, 1, 2].map(runPhone);
    phones[0]?.stdin.write('{"type":"patient","key":"P-1","kind":"allergy","body":{"substance":"latex"}}\n');
    await press(page, "Overview");
    await sees("1 record held. 3 phones connected.");
    await page.getByRole("row", { name: "Any two phones Nothing" }).waitFor();
    await page.getByRole("row", { name: "The records Any 2 of the 3 phones" }).waitFor();
    assert.equal(await page.getByRole("row", { name: /of the 3 phones/ }).count(), 1, "it has no shares or photos");
    await page.getByRole("row", { name: "Every phone on this shift Up to 1 record" }).waitFor();
    await sees("0% used of what they can keep");
    await press(page, "Exports and kit");
    assert.match(readFileSync(await (await download("CSV")).path(), "utf8"), /Allergy: latex.*,whole,.*\n$/);
    await site.destroy();
    await sees("The server does not answer");
    await Promise.all(phones.filter((phone) => phone.kill()).map((phone) => once(phone, "exit")));
  });

  await t.test("a replacement explains its silence, rebuilds, and names the phone to find", async () => {
    await page.context().close();
    page = await replaceAtConsole(site);
    await sees("No phones connected");
    await sees(site.url);
    [0, 1].forEach(runPhone);
    await sees("Caught up");
    await sees("1 record held");
    await page.getByRole("row", { name: `${markup} B` }).waitFor();
  });

  await t.test("a phone is written off, brought back, and revoked", async () => {
    page.on("dialog", (dialog) => void dialog.accept());
    await page.getByRole("link", { name: "Phones" }).click();
    for (const [name, state] of Object.entries({
      "Write off": "whole",
      "Undo write-off": "caught-up",
      Revoke: "whole",
    })) {
      await page.getByRole("row", { name: markup }).getByRole("button", { name, exact: true }).click();
      await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).state, state));
    }
    await sees("Revoked");
  });

  await t.test("signing in takes the kit or an operator's token", async () => {
    await press(page, "Sign out");
    await page.getByLabel("Token").fill(site.run("token", "--name", "lab"));
    await press(page, "Sign in with the token");
    await sees("needs a token with the role operator");
    const photo = { name: "kit.jpg", mimeType: "image/jpeg", buffer: Buffer.alloc(100_000) };
    await page.getByLabel("Kit file").setInputFiles(photo);
    await press(page, "Sign in with the kit");
    await sees("Not a Lifeboat kit");
    await page.getByText("I only have the printed page").click();
    await page.getByLabel("The kit, typed").fill(readFileSync(site.kit, "utf8"));
    await press(page, "Sign in with the kit");
    await sees("3 phones");
  });

  await t.test("requests that the browser drops while the console loads are made again", async () => {
    for (const path of ["**/ui.js", "**/api/v1/session"]) {
      await page.route(path, (route) => route.abort(), { times: 1 });
    }
    await page.route("**/api/v1/addresses", (route) => route.fulfill(cutShort), { times: 1 });
    await page.reload();
    await sees("3 phones");
    await press(page, "Overview");
    await sees("This server's address");
  });

  await t.test("a server that has lost touch is not called whole, and a roster in doubt can be confirmed", async () => {
    await page.route("**/api/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({
        json: { ...status, state: "whole", stale: true, except: ["see `lifeboat confirm-roster`"] },
      });
    });
    await sees("Out of touch with the phones");
    page.removeAllListeners("dialog").on("dialog", (dialog) => void dialog.accept());
    await Promise.all([
      page.waitForResponse("**/api/v1/roster-confirmations"),
      press(page, "The list of phones is complete"),
    ]);
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("one slow answer does not leave its card stale", async () => {
    await page.clock.install();
    const stalled = await new Promise((asked) => void page.route("**/api/v1/exposure", asked, { times: 1 }));
    await page.clock.fastForward(10_000);
    await Promise.all([page.waitForResponse("**/api/v1/exposure"), stalled.continue()]);
    await page.waitForRequest("**/api/v1/exposure");
  });
});
