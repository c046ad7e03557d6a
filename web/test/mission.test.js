// A short mission, from its first list to its handover, with the server destroyed in the middle.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { printedSummary, shownPhoto, takePhoto } from "./papers.js";
import { ask, importList, registerWithTicks, reportTotals } from "./paperwork.js";
import { Phone } from "./phone.js";
import { Site, eventually } from "./site.js";

await test("a mission runs from its first list to its handover", async (t) => {
  const site = await Site.found();
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all([site.stop(), ...phones.map((phone) => phone.close())]));
  /**
   * @param {string} name
   * @param {string} carer
   */
  async function enrol(name, carer) {
    const phone = await Phone.enrol(site, { name, carer });
    phones.push(phone);
    return phone;
  }
  const red = await enrol("red", "Nurse Okafor");
  const blue = await enrol("blue", "Dr Haddad");
  const green = await enrol("green", "Nurse Lin");
  const status = () => JSON.parse(site.run("status", "--json"));
  let operator = await openConsole(site);
  t.after(() => operator.context().close());
  let photo = "";
  let fed = { cursor: "", changes: [] };

  await t.test("patients are brought in", async () => {
    const list = "Wristband\tName\tSex\tAge\tWard\nP-1\tAmina Yusuf\tF\t34\tA\nP-2\tOmar Said\tM\t51\tA";
    assert.match(await importList(operator, list), /Brought in 2 patients/);
  });

  await t.test("care is recorded, and a photo is shrunk and shown on another phone", async () => {
    await red.openChart("P-1");
    await red.record("Allergy", { "Allergic to": "penicillin", Reaction: "rash" });
    await red.record("Vitals", { Pulse: "88" });
    await red.record("Dose", { Drug: "morphine", "Amount, with its unit": "5 mg" });
    await red.record("Surgery", { Procedure: "Debridement", Findings: "Muscle viable" });
    await takePhoto(red, "Left shin");
    photo = await shownPhoto(red, "Left shin");
    const { length } = await eventually(() => site.events().find(({ kind }) => kind === "picture").body.jpeg);
    assert.ok(length > 150_000 && length <= 300_000, `the photo takes ${length} bytes`);
    await registerWithTicks(blue, { Wristband: "P-3", Age: "3", Female: true }, "Minor injury");
    await blue.openChart("P-1");
    assert.equal(await shownPhoto(blue, "Left shin"), photo);
    await screenshot(blue.page, "photo-chart");
    await eventually(() => assert.equal(status().unsafe, 0));
    fed = await site.api("changes", { limit: 4 });
  });

  await t.test("with the server destroyed, a patient leaves with a summary that says what it may lack", async () => {
    await operator.context().close();
    await site.destroy();
    await red.sees("No server");
    await red.record("Note", { Note: "Needs a skin graft, which we cannot do." });
    await red.record("Discharge", { Transferred: true, "Where to": "District hospital" });
    const paper = await printedSummary(red);
    for (const words of [
      /Ridgeback[^]*Referral summary[^]*Amina Yusuf[^]*P-1/,
      /Allergic to penicillin \(rash\)/,
      /No server: this chart is as of/,
      /2 records on this paper may be only on the phone that made it/,
      /District hospital[^]*Debridement[^]*morphine 5 mg[^]*88[^]*skin graft/i,
    ])
      assert.match(paper, words);
    assert.doesNotMatch(paper, /Print/);
  });

  await t.test("after the rebuild, the photo is shown on a phone that never showed it", async () => {
    await site.serve("--kit", site.kit);
    await eventually(() => assert.equal(status().state, "whole"));
    await green.openChart("P-1");
    assert.equal(await shownPhoto(green, "Left shin"), photo);
  });

  await t.test("the replacement makes the daily report, answers a question, and feeds another system", async () => {
    operator = await openConsole(site);
    await eventually(async () => {
      const totals = await reportTotals(operator);
      assert.deepEqual([totals["New consultations"], totals["Minor injury"]], [3, 1]);
    });
    assert.match((await ask(operator, { Drug: "morphine" })).join("\n"), /^.*P-1.*5 mg.*$/);
    const rest = await site.api("changes", { cursor: fed.cursor });
    const ids = (/** @type {{ id: string }[]} */ events) => new Set(events.map((event) => event.id));
    assert.deepEqual(ids([...fed.changes, ...rest.changes]), ids(site.events()));
  });

  await t.test("the mission closes, and a phone erases itself only once the archive has all that it has", async () => {
    /** @param {string} label */
    async function save(label) {
      const [download] = await Promise.all([operator.waitForEvent("download"), press(operator, label)]);
      return download.path();
    }
    /** @param {string} path */
    async function readBack(path) {
      await operator.getByLabel("Archive file").setInputFiles(path);
      await press(operator, "Check the archive");
    }
    async function erase() {
      await operator.getByText("The archive has every record").waitFor();
      await operator.getByLabel("Kit file").setInputFiles(site.kit);
      operator.once("dialog", (dialog) => dialog.accept());
      await press(operator, "Erase the phones");
    }
    await eventually(() => assert.equal(status().unsafe, 0));
    await green.close();

    await press(operator, "End of mission");
    await operator.getByText("1 phone not connected").waitFor();
    const patients = await save("List of patients");
    assert.match(readFileSync(patients, "utf8"), /Amina Yusuf/);
    assert.match(readFileSync(await save("FHIR files"), "latin1"), /^PK[^]*Encounter\.ndjson/);
    await readBack(patients);
    await operator.getByText("It is not an archive").waitFor();
    assert.ok(await operator.getByRole("button", { name: "Erase the phones" }).isDisabled());
    await screenshot(operator, "closing-refused");
    await readBack(await save("Signed archive"));
    await erase();
    for (const phone of [red, blue]) await phone.sees("This phone has retired");
    await operator.getByText("2 of 3 phones erased").waitFor();

    // The phone that was away has a note that no server has seen.
    await site.stop();
    await green.restart();
    await green.openChart("P-1");
    await green.record("Note", { Note: "Written while away." });
    await site.serve();
    await operator.getByText("1 record came in after the close").waitFor();
    await operator.getByText("Not erased yet: some records are not in the archive").waitFor();
    await screenshot(operator, "closing-late");
    await green.sees("Written while away.");
    const archive = await save("Signed archive");
    await readBack(archive);
    await erase();
    await green.sees("This phone has retired");
    await operator.getByText("3 of 3 phones erased").waitFor();
    for (const phone of phones) assert.deepEqual(phone.filesWith(/Yusuf|while away/), []);
    await screenshot(operator, "closed");

    assert.match(readFileSync(archive, "utf8"), /Written while away/);
    execFileSync(site.binary, ["verify", "--archive", archive, "--checkpoint", await save("Save the checkpoint")]);
  });

  assert.deepEqual(
    phones.flatMap((phone) => phone.errors),
    [],
  );
});
