// A browser that cannot run the app is told so before it uses up a slip. Lockdown Mode is in engines.test.js.
import assert from "node:assert/strict";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

test("an old browser is told to update, and its slip works once it has", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const slip = site.run("invite", "--name", "red");
  const phone = await Phone.blank(site, "red");
  t.after(() => phone.close());
  await phone.page.addInitScript(`if (sessionStorage.age !== "new") delete Array.prototype.toSorted`);
  await phone.page.goto(slip);
  await phone.sees("This browser is too old");
  await screenshot(phone.page, "too-old");

  await t.test("so is one that cannot even read the app's modules", async () => {
    const older = await phone.page.context().newPage();
    await older.addInitScript("delete AbortSignal.timeout");
    await older.route("**/app/main.js", (route) =>
      route.fulfill({ contentType: "text/javascript", body: "a ?? ?? b" }),
    );
    await older.goto(slip);
    await older.getByText("This browser is too old").waitFor();
    await older.close();
  });
  assert.equal(await phone.page.evaluate("navigator.serviceWorker.getRegistration().then(Boolean)"), false);

  await phone.page.evaluate(`sessionStorage.age = "new"`);
  await phone.page.reload();
  await phone.press("Join");
  await phone.settleIn("Amina");

  await t.test("one that joined under an earlier release is warned, and still hands over its records", async () => {
    await site.stop();
    await phone.record("Register", { Wristband: "P-1", Name: "Zawadi" });
    await phone.page.evaluate(`sessionStorage.age = "old"`);
    await phone.page.reload();
    await phone.sees("This browser is too old");
    await site.serve("--kit", site.kit);
    await eventually(() => assert.equal(site.events()[0].body.name, "Zawadi"));
  });
});

test("in Firefox no socket is opened until a server answers, since each failure would delay the next", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.blank(site, "red", {
    userAgent: "Mozilla/5.0 (Android 14; Mobile) Gecko/140.0 Firefox/140.0",
  });
  t.after(() => phone.close());
  await phone.join(site.run("invite", "--name", "red"), "Amina");
  await site.stop();
  await phone.sees("No server");
  let [sockets, knocks] = [0, 0];
  phone.page.on("websocket", () => sockets++);
  phone.page.context().on("request", (request) => (knocks += Number(request.method() === "HEAD")));
  await eventually(() => assert.ok(knocks + sockets >= 3));
  assert.equal(sockets, 0);
  await site.serve();
  await phone.page.getByText("No server").first().waitFor({ state: "detached" });
  assert.ok(sockets > 0);
});
