// After a fire, an operator finds out what is missing, and gets it back from a phone that cannot come.
// The steps follow on from each other.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { controlsCutOff, phoneScreen, screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { binary, eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

const formula = "=1+1 <b>Reyes";

test("after a fire", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  const ambulance = await Phone.enrol(site, { name: "ambulance", carer: "Amina" });
  t.after(() => ambulance.close());
  /** @type {Awaited<ReturnType<typeof commandLinePhone>>[]} */
  const wardPhones = [];
  for (const name of ["ward-1", "ward-2", "ward-3"]) {
    const phone = await commandLinePhone(site, name, "100kB");
    t.after(() => phone.kill());
    wardPhones.push(phone);
  }
  await ambulance.record("Register", { Wristband: "P-8", Name: formula, Bed: "4" });
  const checkpointOf = () =>
    execFileSync(binary, ["checkpoint", "--data", join(site.folder, "ward-1")], { encoding: "utf8", stdio: "pipe" });
  const code = await eventually(
    () => /^code (\S+)\n[^]*^events 1$/m.exec(checkpointOf())?.[1] ?? assert.fail("no checkpoint"),
  );
  // The other phones have no room for this note, and keep only its index.
  await ambulance.record("Note", { Note: randomBytes(120_000).toString("base64") });
  await eventually(() => assert.equal(status().events, 2));
  const exportOf = (/** @type {string} */ name) =>
    execFileSync(binary, ["phone", "export", join(site.folder, name)], { stdio: "pipe" });
  await eventually(() => assert.throws(() => exportOf("ward-1"), /has gaps/));
  await site.destroy();
  await ambulance.press("Ward");
  await ambulance.record("Register", { Wristband: "P-9", Name: "Imani Okoro" });
  const file = join(site.folder, "ambulance.handover");

  await t.test("the app saves a file that nobody else can read", async () => {
    await ambulance.press("More");
    await ambulance.press("Send records as a file");
    const [saved] = await Promise.all([ambulance.page.waitForEvent("download"), ambulance.press("Save the file")]);
    await saved.saveAs(file);
    await ambulance.sees("Now send it to the operator");
    await screenshot(ambulance.page, "send-as-file");
    assert.ok(!readFileSync(file).includes("Imani"));
    await ambulance.close();
  });

  await site.serve("--kit", site.kit);
  const page = await openConsole(site);
  t.after(() => page.context().close());
  page.on("dialog", (dialog) => void dialog.accept());
  /** @param {string | RegExp} text */
  const sees = (text) => page.getByText(text).first().waitFor();
  /** @param {string} name */
  async function download(name) {
    const [saved] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
    return readFileSync(await saved.path(), "utf8");
  }

  await t.test("the report says what is proved, what is missing and who is unheard, on one page", async () => {
    await sees("Some records are missing");
    await screenshot(page, "gaps");
    await press(page, "The rebuild's report");
    await sees("It is the same history");
    await sees(code);
    await sees(/[1-3] phones? vouched for it: ward-1/);
    await page.getByRole("row", { name: `P-8 ${formula} A 4 1 note by ambulance` }).waitFor();
    await sees("may be on 1 phone not heard from yet");
    await screenshot(page, "report");
    assert.match((await page.pdf({ format: "A4" })).toString("latin1"), /\/Count 1\b/);
  });

  await t.test("a phone that is written off is still not called heard, and times are the site's", async () => {
    site.run("write-off", "phone", "ambulance");
    await sees("1 phone written off or revoked, and not heard from: ambulance");
    assert.equal(await page.getByText("No phone is unheard").count(), 0);
    site.run("write-off", "phone", "ambulance", "--undo");
    await press(page, "Overview");
    await page.getByLabel("Time zone").fill("Asia/Kathmandu");
    await press(page, "Set the zone");
    await sees("reads times in Asia/Kathmandu");
    await press(page, "The rebuild's report");
    await sees("Times are in Asia/Kathmandu");
    const there = { timeStyle: /** @type {const} */ ("short"), timeZone: "Asia/Kathmandu" };
    await sees(`${new Date(status().checkpoint.time).toLocaleTimeString("en-GB", there)}, covers`);
  });

  await t.test("the list names the patient's bed and the phone's carer, and can be saved", async () => {
    await press(page, "The full list");
    await sees("Patients in care: 1");
    await page.getByRole("row", { name: /ambulance A Amina \d+ \w+, \d\d:\d\d 1 chart/ }).waitFor();
    await screenshot(page, "missing");
    assert.match(await download("Save the charts"), /\nP-8,patient,true,'=1\+1 <b>Reyes,A,4,1,note,ambulance,/);
    assert.match(await download("Save the phones"), /\nambulance,A,Amina,/);
    await press(page, "Write them off");
    await press(page, "Undo the write-off");
    await page.getByRole("button", { name: "Write them off" }).waitFor();
  });

  await t.test("the console refuses a damaged file, and a sound one closes the gap", async () => {
    const input = page.getByLabel("The phone's file");
    await input.setInputFiles({ name: "half", mimeType: "text/plain", buffer: readFileSync(file).subarray(0, 300) });
    await press(page, "Take it in");
    await sees("damaged or cut short");
    await input.setInputFiles(file);
    await press(page, "Take it in");
    await sees("still counts as not heard");
    await sees("Nothing is known to be missing");
    await screenshot(page, "received");
    await eventually(() => assert.equal(status().state, "caught-up"));
    assert.deepEqual(
      site.events().map((event) => [event.author, event.kind]),
      ["register", "note", "register"].map((kind) => ["ambulance", kind]),
    );
  });

  await t.test("the phone returns, its records count once, and it shows its checkpoint", async () => {
    await ambulance.restart();
    await eventually(() => assert.deepEqual([status().state, status().events], ["whole", 3]));
    await ambulance.press("More");
    await ambulance.sees(/^\w{4}-\w{4}-\w{4}, /);
    await screenshot(ambulance.page, "more");
  });

  await t.test("a rehearsal passes, with the browser among its phones", async () => {
    await press(page, "Overview");
    await sees("None has passed");
    await press(page, "Rehearse a rebuild");
    await sees("Last passed");
    await sees(/brought back all \d records. Phones: 4./);
    await screenshot(page, "rehearsed");
  });

  await t.test("what a revoked phone wrote is reviewed, and only what is ticked is accepted", async () => {
    const stolen = wardPhones[2] ?? assert.fail();
    stolen.stdin.write(`${JSON.stringify({ type: "patient", key: "P-8", kind: "note", body: { text: "in time" } })}\n`);
    await eventually(() => assert.equal(status().events, 4));
    site.run("revoke", "phone", "ward-3");
    for (const text of ["genuine", "forged"]) {
      stolen.stdin.write(`${JSON.stringify({ type: "patient", key: `P-${text}`, kind: "note", body: { text } })}\n`);
    }
    await site.stop(); // a revoked phone hands over its outbox when it connects
    await site.serve();
    await sees("Held for review: 2 records");
    await press(page, "Review them");
    await page.getByRole("row", { name: "text: genuine" }).getByRole("checkbox").check();
    stolen.stdin.write(`${JSON.stringify({ type: "patient", key: "P-late", kind: "note", body: { text: "late" } })}\n`);
    await page.getByRole("row", { name: "text: late" }).waitFor(); // and the tick stays
    await screenshot(page, "review");
    await press(page, "Accept the ticked records");
    await sees("1 record accepted");
    await page.getByRole("row", { name: "text: genuine" }).waitFor({ state: "detached" });
    await eventually(() => assert.deepEqual([status().events, status().for_review], [5, 2]));
  });

  await t.test("that restart has left the rebuild's proof as it was", () => {
    assert.equal(status().checkpoint.code, code);
  });

  await t.test("the list of phones leads to what the thief wrote before the revocation", async () => {
    await press(page, "Phones");
    await page.getByRole("link", { name: "What it wrote" }).waitFor();
    await page.evaluate(
      `addEventListener("hashchange", () => (self.askable = document.querySelector("form select")?.checkVisibility()))`,
    );
    await press(page, "What it wrote");
    await press(page, "Show what it wrote");
    await page.getByRole("row", { name: /P-8.*in time.*ward-3/ }).waitFor();
    assert.equal(await page.evaluate("askable"), false, "the question was offered before it had a phone");
  });

  await t.test("a record can be rejected", async () => {
    await page.getByRole("row", { name: "text: forged" }).getByRole("checkbox").check();
    await press(page, "Reject the ticked records");
    await sees("These are kept, and stay out of the charts");
    await screenshot(page, "rejected");
    await eventually(() => assert.deepEqual([status().for_review, status().rejected, status().pending], [1, 1, []]));
  });

  await t.test("every button can be reached on a screen 390 pixels wide", async () => {
    await page.setViewportSize(phoneScreen.viewport);
    const screens = {
      overview: "Rehearse a rebuild",
      phones: "Change ward",
      servers: "Revoke",
      enrol: "Ward",
      patients: "Find the records",
      report: "Save as CSV",
      files: "FHIR R4",
      close: "archive",
      missing: "Save the charts",
      proof: "Checked by",
      review: "Accept them after all",
    };
    for (const [name, text] of Object.entries(screens)) {
      await page.goto(`${site.url}/console/#${name}`);
      await page.reload();
      await sees(text);
      await screenshot(page, `narrow-${name}`);
      assert.deepEqual(await controlsCutOff(page), [], name);
    }
    for (const name of ["Ward", "Blood", "More"]) {
      await ambulance.press(name);
      assert.deepEqual(await controlsCutOff(ambulance.page), [], name);
    }
  });

  await t.test("the rejection outlives the server, and the record can still be accepted", async () => {
    await site.destroy();
    await site.serve("--kit", site.kit);
    await eventually(() => assert.deepEqual([status().for_review, status().rejected], [1, 1]));
    const { id, body } = JSON.parse(site.run("review", "list", "--rejected"));
    assert.deepEqual([body.text, JSON.parse(site.run("review", "list")).body.text], ["forged", "late"]);
    site.run("review", "accept", id);
    assert.deepEqual([status().for_review, status().rejected], [1, 0]);
    assert.throws(() => site.run("review", "reject", id), /in a chart already/);
  });
});
