// A rebuild that loses records for good. The operator follows the card to its last line, and then closes the mission.
// The report is read after each step, and the steps follow on from each other.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openConsole, press } from "./operator.js";
import { binary, eventually, Site } from "./site.js";
import { commandLinePhone, load } from "./ward.js";

const batches = 4;
const patientsInBatch = 10;
const notesEach = 50;
const total = batches * patientsInBatch * (notesEach + 1);

/** @param {string} key */
const stay = (key) =>
  [
    { kind: "register", body: { name: `Name of ${key}`, admit: true } },
    ...Array.from({ length: notesEach }, () => ({ kind: "note", body: { text: randomBytes(750).toString("base64") } })),
  ].map((record) => JSON.stringify({ type: "patient", key, ...record }));

process.setMaxListeners(0); // each phone and each start of the server adds one

test("a rebuild with records lost", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  /** @param {string} name */
  async function enrol(name) {
    const phone = await commandLinePhone(site, name, "3MB");
    t.after(() => phone.kill());
    return phone;
  }
  /** @param {string[]} args */
  const command = (...args) => execFileSync(binary, args, { encoding: "utf8", stdio: "pipe", maxBuffer: 1 << 30 });
  /** @param {string} name */
  const checkpointOn = (name) => command("checkpoint", "--data", join(site.folder, name));
  async function restart() {
    await site.stop();
    await site.serve();
    await eventually(() => assert.equal(status().state, "whole"));
  }

  // The history outgrows what one phone keeps readable, so that its old pages are only in shares.
  const gone = ["gone-1", "gone-2", "gone-3", "gone-4", "gone-5"];
  const lostPhones = [];
  for (const name of gone) lostPhones.push(await enrol(name));
  for (let batch = 0; batch < batches; batch++) {
    const keys = Array.from({ length: patientsInBatch }, (_, n) => `P-${batch}${n}`);
    await load(site, lostPhones[0]?.stdin ?? assert.fail(), keys.flatMap(stay));
    await eventually(() => assert.equal(status().unsafe, 0));
    await restart(); // each start closes a page
  }
  // These join only now, so that each has whole pages or none. A phone that was there while they were written keeps whichever
  // new records and indexes it was chosen to copy. So may one that syncs before the others have their shares.
  await eventually(() => {
    const { phones_counted: counted, never_freshest: neverSynced } = status().if_server_died;
    assert.deepEqual({ counted, neverSynced }, { counted: gone.length, neverSynced: [] });
  });
  await enrol("survivor");
  lostPhones.push(await enrol("mislaid"));
  gone.push("mislaid");
  for (const name of ["survivor", "mislaid"]) {
    await eventually(() => assert.match(checkpointOn(name), new RegExp(`^events ${total}$`, "m")));
    await eventually(() => assert.throws(() => command("phone", "export", join(site.folder, name)), /has gaps/));
  }
  await eventually(() => command("phone", "export", join(site.folder, "survivor"), join(site.folder, "mislaid")));
  for (const phone of lostPhones) phone.kill("SIGKILL");
  await site.destroy();

  await site.serve("--kit", site.kit);
  await eventually(() => assert.ok(status().stamping)); // until then it takes no write-off
  const page = await openConsole(site);
  t.after(() => page.context().close());
  page.on("dialog", (dialog) => void dialog.accept());
  /** @param {string | RegExp} text */
  const sees = (text) => page.getByText(text).first().waitFor();

  await t.test("the lost phones are written off", async () => {
    await press(page, "Phones");
    for (const name of gone) {
      const row = page.getByRole("row", { name });
      await row.getByRole("button", { name: "Write off" }).click();
      await row.getByText("Written off").waitFor();
    }
    await press(page, "Overview");
    await page.locator(".standing h1", { hasText: "Some records are missing" }).waitFor();
  });

  const { missing, checkpoint, pages } = status();
  assert.deepEqual(
    pages.filter((/** @type {any} */ { known, held }) => known !== held),
    [],
    "the survivor has the index of a lost page",
  );
  const lost = missing.toLocaleString("en");
  const back = site.run("export", "--partial").split("\n").filter(Boolean);
  /** How many records of each chart are back. @type {Map<string, number>} */
  const charts = new Map();
  for (const { key } of back.map((line) => JSON.parse(line))) charts.set(key, (charts.get(key) ?? 0) + 1);
  const patients = batches * patientsInBatch - charts.size;
  // A server that stands still begins a new page, so a chart can be on two, and only partly back.
  const partlyBack = [...charts.values()].filter((records) => records < notesEach + 1).length;
  assert.equal(missing, total - back.length);
  assert.ok(patients >= patientsInBatch, `only ${missing} records were lost`);

  /** @param {string} verdict How the report's sentence about the checkpoint ends. */
  async function readReport(verdict) {
    await press(page, "Overview");
    await press(page, "The rebuild's report");
    await sees(new RegExp(`^Not proved.* of the ${total.toLocaleString("en")} records .*, ${lost} ${verdict}`));
    await sees(checkpoint.code);
    // What a chart that is partly back lacks may be a discharge, since no index names it.
    await sees(`${lost} records, in ${patients + partlyBack} charts. Patients in care who lack records: not known.`);
    await sees(`Of ${patients} patients, too little is back to tell`);
    assert.equal(await page.locator(".proof .good").count(), 0);
    await press(page, "The full list");
    await sees(`Patients who may be in care: ${patients}`);
  }

  await t.test("the report says what is not proved, and what is not known", () => readReport("have not come back"));

  await t.test("no archive is offered while records are awaited", async () => {
    await page.goto(`${site.url}/console/#close`);
    await sees("Not until the missing records are back");
    assert.equal(await page.getByRole("link", { name: "Signed archive" }).count(), 0);
  });

  await t.test("once the records are written off, nobody is asked for another phone", async () => {
    await page.goto(`${site.url}/console/#missing`);
    await press(page, "Write them off");
    await page.getByRole("button", { name: "Undo the write-off" }).waitFor();
    await readReport("are written off");
    await press(page, "Overview");
    await sees(`Except: ${missing} missing entries, written off`);
    assert.doesNotMatch(await page.locator(".standing h1").innerText(), /Open the app/);
  });

  await t.test("nor does the replacement's own checkpoint prove anything after a restart", async () => {
    await enrol("new-1");
    await enrol("new-2");
    await eventually(() => assert.match(checkpointOn("new-2"), new RegExp(`^events ${total - missing}$`, "m")));
    await restart();
    await page.reload();
    await readReport("are written off");
  });

  await t.test("the report and the list outlive the old server's revocation, and another restart", async () => {
    await page.goto(`${site.url}/console/#servers`);
    await page.getByRole("row", { name: "Has been the main server" }).getByRole("button", { name: "Revoke" }).click();
    await page.getByLabel("Kit file").setInputFiles(site.kit);
    await press(page, "Revoke for good");
    await page.getByRole("row", { name: "Revoked" }).waitFor();
    await readReport("are written off or void. That server has since been revoked");
    await restart();
    await page.reload();
    await readReport("are written off or void. That server has since been revoked");
    await sees("rests on the word of a server that has since been revoked");
  });

  await t.test("after the close, the overview still says what is amiss", async () => {
    await page.goto(`${site.url}/console/#close`);
    const [archive] = await Promise.all([page.waitForEvent("download"), press(page, "Signed archive")]);
    await page.getByLabel("Archive file").setInputFiles(await archive.path());
    await press(page, "Check the archive");
    await sees("The archive has every record");
    await page.getByLabel("Kit file").setInputFiles(site.kit);
    await press(page, "Erase the phones");
    await eventually(() => assert.ok(status().closed));
    await press(page, "Overview");
    await sees("The mission is closed");
    await sees(`${lost} records missing`);
    await sees("Except: phone gone-1, written off");
    await sees("a closed mission has no phones to hold it");
    assert.match(site.run("status"), /a closed mission has no phones to hold it/);
  });

  const pieces = join(site.folder, "saved.pieces");
  await t.test("a phone with pieces of those records erases itself only once they are in a file", async () => {
    await page.goto(`${site.url}/console/#close`);
    const survivor = page.getByRole("row", { name: "survivor" });
    await survivor.getByText("Not erased yet: save the pieces").waitFor();
    await eventually(async () => {
      const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Save the pieces")]);
      await file.saveAs(pieces);
      assert.equal(status().missing, missing);
      const cut = { name: "cut", mimeType: "application/octet-stream", buffer: readFileSync(pieces).subarray(0, -1) };
      await page.getByLabel("File of pieces").setInputFiles(cut);
      await press(page, "Check the pieces");
      await sees("damaged or cut short");
      await page.getByLabel("File of pieces").setInputFiles(pieces);
      await press(page, "Check the pieces");
      await survivor.getByText("Erased", { exact: true }).waitFor({ timeout: 10_000 }); // or more came meanwhile
    });
  });

  await t.test("they outlive the server, and complete those of a phone that turns up", async () => {
    await site.destroy();
    await site.serve("--kit", site.kit);
    const late = join(site.folder, "late.handover");
    command("phone", "handover", "--data", join(site.folder, "mislaid"), "--out", late);
    site.run("receive", "--kit", site.kit, late);
    assert.ok(status().events < total);
    assert.match(site.run("receive", "--kit", site.kit, pieces), /^This is a file of pieces/);
    // The pieces are of what was written off. A page that only the erased phone had whole is in the archive instead.
    await eventually(() => {
      const now = site.run("export", "--partial").split("\n").filter(Boolean);
      assert.equal(new Set([...back, ...now].map((line) => JSON.parse(line).id)).size, total);
    });
  });
});
