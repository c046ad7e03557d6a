// The kit and two phones are stolen. The operator revokes those, and changes the kit with the agreement of two others.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { NativePhone } from "./native.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

/**
 * Runs in the console, and gives it the worst order of a change of kit. Each sign-in is refused as by the old server, which can
 * restart just after it has answered. One gets through only when the old sign-in has ended, and a status has been refused for that.
 */
function signInLate() {
  const real = globalThis.fetch;
  let ended = false;
  globalThis.fetch = async (path, request) => {
    if (path === "/api/v1/session" && request?.method === "POST") {
      if (!ended && (await real(path)).status !== 401) return new Response("", { status: 403 });
      while (!ended) await new Promise((resolve) => setTimeout(resolve, 50));
    }
    const response = await real(path, request);
    ended ||= path === "/api/v1/status" && response.status === 401;
    return response;
  };
}

test("the console changes the kit, and browsers rebuild a server of the new one", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all(phones.map((phone) => phone.close())));
  for (const name of ["red", "blue", "green"]) phones.push(await Phone.enrol(site, { name, carer: "Amina" }));
  await phones[0]?.record("Register", { Wristband: "P-1", Name: "Zawadi" });
  await eventually(() => assert.equal(site.events().length, 1));
  for (const name of ["stolen-1", "stolen-2"]) await new NativePhone(site, name).destroy();

  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "Phones");
  for (const name of ["stolen-1", "stolen-2"]) await page.getByLabel(`Tick ${name}`).check();
  await screenshot(page, "ticked-phones");
  page.once("dialog", (question) => question.accept());
  await press(page, "Shut out the ticked phones");
  await page.getByRole("cell", { name: "Revoked" }).nth(1).waitFor();

  for (const button of ["Servers", "Change the kit", "Begin the change", "Make the new kit"]) await press(page, button);
  await page.getByText("2 phones must agree").waitFor();
  const code = await page.locator("#kit-code").innerText();
  await page.reload();
  for (const phone of phones.slice(0, 2)) {
    for (const button of ["More", "Change of kit"]) await phone.press(button);
    await phone.fill({ "The new kit's code": code.slice(1) });
    await phone.press("Agree");
    await phone.sees("That code is mistyped");
    await phone.fill({ "The new kit's code": code.toLowerCase() });
    await phone.press("Agree");
    await phone.enterPin();
    await phone.sees("This phone agrees");
    await screenshot(phone.page, "kit-agreed");
  }
  await page.getByText("2 of 2 phones agreed").waitFor();
  await screenshot(page, "kit-agreement");
  await press(page, "Make the new kit");
  const [saved] = await Promise.all([page.waitForEvent("download"), press(page, "Save the new kit")]);
  const newKit = join(site.folder, "new.kit");
  await saved.saveAs(newKit);
  await page.reload(); // the page that is saved below must still be of that kit
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await press(page, "End the old kit");
  await page.getByText("not a new one").waitFor();
  await press(page, "Only test this copy");
  await page.getByText("is another kit").waitFor();
  const [printed] = await Promise.all([page.waitForEvent("download"), press(page, "Save its page")]);
  await page.getByText("I only have the printed page").click();
  await page.getByLabel("The kit, typed").fill(readFileSync(await printed.path(), "utf8"));
  await press(page, "Only test this copy");
  await page.getByText("That copy of the new kit is sound").waitFor();
  await page.getByLabel("Kit file").setInputFiles(newKit);
  await page.evaluate(signInLate);
  await press(page, "End the old kit");
  await page.getByText("Every phone refuses the older kits").waitFor();
  await page.getByText("The kit is changed").waitFor();
  await screenshot(page, "kit-changed");

  await site.stop();
  site.data = join(site.folder, "replacement");
  await site.serve("--kit", newKit);
  await eventually(() => assert.ok(status().state === "whole" && status().kit.in_force));
  assert.equal(site.events().length, 1);
});
