// Carers sign in, phones have roles, notes can be restricted, and the console says who has read what.
import assert from "node:assert/strict";
import { test } from "node:test";
import { controlsCutOff, screenshot } from "./browser.js";
import { nativeHost } from "./native-app.js";
import { enrolAmongHubs, NativePhone } from "./native.js";
import { openConsole, press } from "./operator.js";
import { eventually, Site } from "./site.js";
import { storedText } from "./stored.js";
/** @import { TestContext } from "node:test" */
/** @import { Phone } from "./phone.js" */

const secret = "assaulted at the checkpoint";

/**
 * Founds a site with a hub, two apps and one patient.
 * @param {TestContext} t
 */
async function ward(t) {
  const site = await Site.found();
  t.after(() => site.destroy());
  const desk = new NativePhone(site, "desk", "--powered").start();
  t.after(() => desk.destroy());
  const [first, second] = await Promise.all([
    enrolAmongHubs(t, site, "first", 1),
    enrolAmongHubs(t, site, "second", 1),
  ]);
  await first.record("Register", { Wristband: "P-1", Name: "Zawadi" });
  await second.sees("Zawadi");
  const operator = await openConsole(site);
  t.after(() => operator.context().close());
  return { site, first, second, operator };
}

/**
 * Calls the engine as the app's own screens do.
 * @param {Phone} phone
 * @param {string} method
 * @param {unknown} [argument]
 */
const call = (phone, method, argument) =>
  phone.page.evaluate(async ({ path, method, argument }) => (await import(path)).call(method, argument), {
    path: "/app/engine.js",
    method,
    argument,
  });

/**
 * @param {Phone} phone
 * @param {string} name
 * @param {string} pin
 */
async function signIn(phone, name, pin) {
  await phone.fill({ "Your name": name, "Your own PIN": pin });
  await phone.press("Sign in");
}

test("with no server, carers sign in and open a restricted note, and the next server says who did", async (t) => {
  const { site, first, second, operator } = await ward(t);
  await press(operator, "People");
  await operator.getByLabel("One name to a line").fill("Amal Haddad, 1111\nBea Okoro");
  await press(operator, "Read the list");
  await press(operator, "Add 2 carers");
  const drawn = await operator.getByRole("cell", { name: /^\d{6}$/ }).innerText();
  for (const phone of [first, second])
    await eventually(async () => assert.ok((await call(phone, "status")).has_carers));
  await site.destroy();

  await first.page.reload();
  await first.press("Use my own PIN");
  await signIn(first, "Amal Haddad", drawn);
  await first.sees("do not match");
  await signIn(first, "amál haddad", "١١١١");
  await first.openChart("P-1");
  await first.press("Restricted note");
  await first.fill({ Note: secret });
  const draft = () => first.page.getByLabel("Note", { exact: true }).inputValue();
  await first.page.locator("button.carer").click();
  await first.fill({ "Your name": "Amal Haddad" });
  await first.press("Continue without a PIN");
  await eventually(async () => assert.equal(await draft(), ""));
  await first.page.locator("button.carer").click();
  await signIn(first, "Amal Haddad", "1111");
  await eventually(async () => assert.equal(await draft(), secret));
  await first.press("Bea Okoro");
  await screenshot(first.page, "restricted-form");
  await first.press("Record");
  await first.sees(/Restricted note.*Bea Okoro/);

  await second.reload();
  await second.fill({ "Your name": "Chen" });
  await screenshot(second.page, "sign-in");
  assert.deepEqual(await controlsCutOff(second.page), []);
  await second.press("Continue without a PIN");
  await second.openChart("P-1");
  await second.record("Note", { Note: "new on the ward today" });
  await first.sees(/Chen.*no PIN/);
  await second.press("Open");
  await second.sees("Your name and your reason will be logged.");
  assert.ok(!(await second.page.content()).includes(secret));
  await second.fill({ "Why you need to read it": "she has collapsed" });
  await screenshot(second.page, "restricted-reason");
  await second.page.locator("dialog").getByRole("button", { name: "Open" }).click();
  await second.sees(secret);
  await second.press("Close");
  await second.press(/Chen/);
  await signIn(second, "Bea Okoro", drawn);
  await second.press("Open");
  await second.sees(secret);
  await second.press("Close");
  for (const [method, argument] of Object.entries({ paper: "P-1", handover: null, find: "assaulted", board: null }))
    assert.ok(!JSON.stringify(await call(first, method, argument)).includes(secret), method);
  if (!nativeHost) for (const { page } of [first, second]) assert.ok(!(await storedText(page)).includes(secret));

  await second.page.reload();
  await site.serve("--kit", site.kit);
  const next = await openConsole(site);
  t.after(() => next.context().close());
  await press(next, "People");
  await next.getByLabel("Wristband, or nothing").fill("p-1");
  await eventually(async () => {
    await press(next, "Show the log");
    await next.getByText(/of the log$/).waitFor();
    const log = await next.innerText("main");
    assert.match(log, /Chen.*no PIN.*second.*Gave a reason.*she has collapsed/);
    assert.match(log, /Bea Okoro.*second.*note that names them/);
    assert.match(log, /Amal Haddad.*first.*Opened the chart/);
  });
  await screenshot(next, "console-people");
  next.on("dialog", (dialog) => dialog.accept());
  await next.getByRole("checkbox", { name: "Amal Haddad" }).check();
  await press(next, "Remove the ticked carers");
  await first.button(/Amal Haddad.*no PIN/).waitFor();
});

test("a restricted note keeps a typed reader, stays off paper, and closes on Back or its reader's removal", async (t) => {
  const { site, first } = await ward(t);
  const pin = /\d{6}/.exec(site.run("carers", "add", "Amal Haddad"))?.[0] ?? "";
  site.run("carers", "add", "Bea Okoro");
  await eventually(async () => assert.equal((await call(first, "carers")).length, 2));
  await first.page.reload();
  await first.press("Use my own PIN");
  await signIn(first, "Amal Haddad", pin);
  await first.openChart("P-1");
  /** @param {ReturnType<typeof first.page.locator>} text */
  async function staysOffPaper(text) {
    await text.waitFor();
    await first.page.emulateMedia({ media: "print" });
    assert.ok(!(await text.isVisible()));
    await first.page.emulateMedia({ media: null });
  }

  await first.press("Restricted note");
  await first.fill({ Note: secret, "Find a carer": "bea" });
  await staysOffPaper(first.page.getByLabel("Note", { exact: true }));
  await first.press("Record");
  await first.sees("is not a whole name");
  await first.fill({ "Find a carer": "bea okoro" });
  await first.press("Record");
  await first.sees(/Restricted note.*Bea Okoro/);

  const opened = first.page.locator("dialog").getByText(secret);
  await first.press("Open");
  await staysOffPaper(opened);
  await first.page.goBack();
  await opened.waitFor({ state: "detached" });

  await first.openChart("P-1");
  await first.press("Open");
  await opened.waitFor();
  site.run("carers", "remove", "Amal Haddad");
  await opened.waitFor({ state: "detached" });
});

test("a note that is opened straight after signing in stays open, though the engine is slow", async (t) => {
  const { site, first } = await ward(t);
  const pin = /\d{6}/.exec(site.run("carers", "add", "Amal Haddad"))?.[0] ?? "";
  await first.button(/no PIN/).waitFor();
  await first.openChart("P-1");
  await first.record("Restricted note", { Note: secret, "Find a carer": "Amal Haddad" });
  await first.page.locator("button.carer").click();
  await first.page.evaluate(() => {
    const post = Reflect.get(Worker.prototype, "postMessage");
    Worker.prototype.postMessage = function (/** @type {{ method: string }} */ message) {
      setTimeout(() => post.call(this, message), ["status", "work"].includes(message.method) ? 3000 : 0);
    };
  });
  await signIn(first, "Amal Haddad", pin);
  await first.press("Open");
  await first.page.locator("button.carer", { hasText: "Amal Haddad" }).waitFor();
  await first.sees(secret);
});

test("a revoked phone is no longer among the ticked ones", async (t) => {
  const { site, operator } = await ward(t);
  await press(operator, "Phones");
  await operator.getByLabel("Tick second").check();
  site.run("revoke", "phone", "second");
  await operator.getByLabel("Tick second").waitFor({ state: "detached" });
  const asked = operator.waitForEvent("dialog").then((dialog) => dialog.dismiss().then(() => dialog.message()));
  await press(operator, "Shut out the ticked phones");
  assert.match(await asked, /Tick the phones/);
});

test("a reader cannot write, a holder is shown nothing even by a hub, and either can become a carer's again", async (t) => {
  const { site, first, second, operator } = await ward(t);
  operator.on("dialog", (dialog) => dialog.accept());
  await press(operator, "Phones");
  await operator.getByLabel("Role of second").selectOption("reader");
  await eventually(async () => assert.equal((await call(second, "status")).role, "reader"));
  await second.reload();
  await second.sees("P-1");
  assert.equal(await second.button("Register").count(), 0);
  await assert.rejects(call(second, "write", { type: "patient", key: "P-1", kind: "note", body: {} }), /role/);

  site.run("role", "second", "holder");
  await second.sees("keeps encrypted copies");
  await assert.rejects(call(second, "chart", { key: "P-1", lines: 30 }), /only holds/);
  await second.press("More");
  await second.sees("This phone");
  assert.equal(await second.button(/Handover/).count(), 0);
  await first.record("Allergy", { "Allergic to": "cefazolin" });
  await eventually(async () => assert.deepEqual(await first.states(), ["Saved", "Saved"]));
  await site.destroy();
  await first.record("Allergy", { "Allergic to": "chlorhexidine" });
  await first.sees("On three phones");
  if (!nativeHost)
    await eventually(async () => assert.doesNotMatch(await storedText(second.page), /cefazolin|chlorhexidine/));

  await site.serve("--kit", site.kit);
  await eventually(() => site.run("role", "second", "carer"));
  await second.sees("Zawadi");
  await second.openChart("P-1");
  await second.sees(/cefazolin.*chlorhexidine/);
});
