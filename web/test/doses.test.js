// Doses, numbers and times as staff meet them, on phones that are set to different zones and dates.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { measure } from "./browser.js";
import { browserOnly } from "./native-app.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone, load, phonesWard, serversWard } from "./ward.js";

const amount = "Amount, with its unit";
const every = "Every how many hours";
const zone = "Europe/Athens";
const hourMs = 3_600_000;
const yearMs = 365 * 24 * hourMs;

/**
 * A moment as it is typed at the site.
 * @param {number} ms
 */
const typed = (ms) => new Date(ms).toLocaleString("sv-SE", { timeZone: zone }).replace(" ", "T").slice(0, 16);

/**
 * @param {Site} site
 * @param {string} name
 * @param {string} timezoneId
 */
async function enrol(site, name, timezoneId) {
  const phone = await Phone.blank(site, name, { zone: timezoneId });
  await phone.join(site.run("invite", "--name", `${name}'s phone`, "--ward", "A"), name);
  return phone;
}

/**
 * Opens a form, and fills it in as care that was done earlier.
 * @param {Phone} phone
 * @param {string} form
 * @param {Record<string, string | true>} fields
 */
async function fromPaper(phone, form, fields) {
  await phone.press(form);
  await phone.page.getByText("Done earlier, or by someone else").click();
  await phone.fill(fields);
  await phone.press("Record");
}

/** @param {Phone} phone */
const recorded = (phone) => phone.page.locator("#screen form").waitFor({ state: "detached" });

/** Leaves a form that has been typed in. @param {Phone} phone */
const abandon = (phone) => phone.page.goBack().then(() => phone.press("Throw it away"));

/**
 * Saves a picture of the screen, if SCREENSHOTS names a folder.
 * @param {Phone} phone
 * @param {string} name
 */
async function picture(phone, name) {
  if (process.env.SCREENSHOTS) await phone.page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

test("doses, numbers and times", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await enrol(site, "Amina", zone);
  t.after(() => a.close());
  const b = await enrol(site, "Ben", "America/Sao_Paulo");
  t.after(() => b.close());
  const c = await enrol(site, "Chen", zone);
  t.after(() => c.close());
  const last = () => {
    const { stay, ...body } = site.events().at(-1).body;
    assert.ok(stay);
    return body;
  };

  /** @param {string} key */
  async function admit(key) {
    await a.press("Ward");
    await a.record("Register", { Wristband: key, Name: `Patient ${key}` });
  }
  /** Writes as an outside system does. @param {string} key @param {string} kind @param {object} body */
  const send = (key, kind, body) => site.api("writes", { type: "patient", key, kind, body });

  await t.test("care from paper replaces nothing later, and one sign hides no other", async () => {
    await admit("P-1");
    await a.record("Triage", { "Red: immediate": true });
    await a.record("Vitals", { "BP systolic": "70", "BP diastolic": "40" });
    const When = typed(Date.now() - 4 * hourMs);
    await fromPaper(a, "Triage", { "Green: minor": true, When }).then(() => recorded(a));
    await fromPaper(a, "Vitals", { "BP systolic": "125", "BP diastolic": "80", Pulse: "88", When });
    await a.sees(/^Vitals: BP 70\/40 \(.*\); pulse 88 \(/);
    await a.press("Ward");
    await a.sees("Patient P-1");
    assert.equal(await a.page.locator(".row .triage").textContent(), "red");
  });

  await t.test("a drug is weighed against allergies, by name and by the site's classes", async () => {
    await a.openChart("P-1");
    await a.record("Allergy", { "Allergic to": "Penicillin" });
    await a.press("Dose");
    await a.fill({ Drug: "amoxicillin", [amount]: "1 g" });
    await a.press("Record");
    await a.sees("Amoxicillin is in the same class: penicillins.");
    await picture(a, "allergy");
    await abandon(a);
    const table = join(site.folder, "classes.txt");
    writeFileSync(table, `${site.run("setting", "drug-classes")}\nours: penicillin, wondercure\n`);
    site.run("setting", "drug-classes", table);
    await a.record("Dose", { Drug: "Wondercure", [amount]: "1 g" }, "in the same class: ours.");
  });

  await t.test("the board and the top of the chart say what is due", async () => {
    await a.record("Order", { Drug: "morphine", IV: true, Scheduled: true, [amount]: "5 mg", [every]: "4" });
    await a.button("Give").waitFor();
    // Both are measured in one step, since the chart is drawn again as the order is stamped.
    const [give, triage] = await a.page.evaluate(() => {
      const buttons = [...document.querySelectorAll("button")];
      return ["Give", "Triage"].map((name) => buttons.find((b) => b.innerText === name)?.getBoundingClientRect().y);
    });
    assert.ok(Number(give) < Number(triage), `Give is at ${give}, and Triage at ${triage}`);
    await picture(a, "chart");
    await b.sees(/^Due: morphine/);
    await picture(b, "board");
  });

  await t.test("a colleague's dose, by the Dose button, counts against the order under an open form", async () => {
    await a.press("Give");
    await b.openChart("P-1");
    await b.record("Dose", { Drug: "Morphine", [amount]: "5 mg" });
    await a.sees("Just in: Given: Morphine");
    await a.press("Record");
    await a.sees("This dose is early. Morphine 5 mg was given by Ben");
    await picture(a, "early");
    await a.page.goBack();
  });

  await t.test("phones in two zones show one time, and the other says whose it is", async () => {
    const dose = site.events().findLast((event) => event.kind === "drug_dose");
    const due = new RegExp(`due .*${typed(dose.time + 4 * hourMs).slice(-5)}`);
    await a.sees(due);
    await b.sees(due);
    await b.sees(`Times are the site's (${zone})`);
    assert.equal(site.run("setting", "zone"), zone);
    assert.throws(() => site.run("setting", "zone", "Mars/Olympus"), /is not a time zone/);
  });

  await t.test("a time in the hour that repeats is asked about, and shown with its year", async () => {
    await fromPaper(b, "Note", { Note: "Seen", When: "2025-10-26T03:30" });
    await b.sees("Choose which is meant");
    await picture(b, "repeated-hour");
    await b.fill({ "26 Oct 2025 03:30 (after the clocks go back)": true });
    await b.press("Record");
    await eventually(() => assert.deepEqual(last(), { text: "Seen", at: Date.parse("2025-10-26T01:30Z"), by: "Ben" }));
  });

  await t.test("a withheld order stays on the list", async () => {
    await admit("P-2");
    await a.record("Order", { Drug: "cefazolin", IV: true, Once: true, [amount]: "2 g" });
    await a.record("Give", { "Not given": true, "If not, why": "no line" });
    await a.sees(/withheld .* \(no line\)/);
    await a.record("Give", {});
    await a.button("Give").waitFor({ state: "detached" });
  });

  await t.test("numbers are read as meant, refused or questioned", async () => {
    await a.press("Order");
    await a.fill({ Drug: "مورفين", IV: true, Scheduled: true, [amount]: "10-20 mg" });
    await a.page.getByLabel(every).pressSequentially("0,5");
    await a.press("Record");
    await a.sees("10-20 mg is over the 15 mg IV");
    await a.goOn();
    await eventually(() => assert.equal(last().every_h, 0.5));
    await a.record("Vitals", { Pulse: "١٢٠", "Temperature °C": "۳۷٫۵" });
    await eventually(() => assert.deepEqual(last(), { pulse: 120, temp: 37.5, urgent: true, by: "Amina" }));
    await a.record("Vitals", { "GCS (3 to 15)": "1" }, "GCS 1 is outside 3 to 15");
    await a.sees("GCS 1 (check)");
    await a.record("Dose", { Drug: "heparin", [amount]: "5.000 IU" }, "could be read as 5 or as 5000");
    await a.press("Vitals");
    await a.fill({ Pulse: "fast" });
    await a.press("Record");
    await a.sees("Pulse: “fast” is not a number.");
    await abandon(a);
  });

  await t.test("a range is drawn in order beside an Arabic name", async () => {
    const [ten, twenty] = await measure(a.page.locator(".card strong", { hasText: "10-20" }), (line) => {
      const texts = document.createTreeWalker(line, NodeFilter.SHOW_TEXT);
      while (texts.nextNode() && !texts.currentNode.textContent?.includes("10-20"));
      return ["10", "20"].map((digits) => {
        const range = document.createRange();
        const start = Number(texts.currentNode.textContent?.indexOf(digits));
        range.setStart(texts.currentNode, start);
        range.setEnd(texts.currentNode, start + 2);
        return range.getBoundingClientRect().x;
      });
    });
    assert.ok(Number(ten) < Number(twenty), `10 is at ${ten}, and 20 at ${twenty}`);
    await picture(a, "arabic");
  });

  await t.test("the handover sheet keeps an operation, its times and its packs after an addendum", async () => {
    const times = { Start: "2025-07-01T14:10", End: "2025-07-01T15:45" };
    await a.record("Surgery", { Procedure: "Laparotomy", "Packs left in": "2", ...times });
    await a.record("Add", { "To add": "Drain in" });
    await a.press("More");
    await a.press(/Handover/);
    await a.sees("Laparotomy; from 1 Jul 2025 14:10 to 15:45 EEST; packs left in: 2");
    await a.sees("Drain in");
    await picture(a, "handover");
  });

  await t.test("an acknowledged dispute is explained until it is settled", async () => {
    await admit("P-3");
    await a.record("Triage", { "Red: immediate": true });
    await eventually(() => assert.equal(last().category, "red"));
    await send("P-3", "triage", { category: "green" });
    await a.press(/Inbox/);
    await a.sees("Triages disagree");
    await a.page.locator("article", { hasText: "Triages disagree" }).getByText("Acknowledge").click();
    await a.page.getByText("Triages disagree").waitFor({ state: "detached" });
    await a.openChart("P-3");
    await a.sees(/Triages disagree: .* Triage again to settle it\./);
    await picture(a, "dispute");
    const { patient } = await site.api("charts/patient/P-3");
    assert.match(patient.alerts[0].text, new RegExp(`red by Amina at ${typed(patient.triage.time).slice(-5)}`));
    await a.record("Triage", { "Yellow: delayed": true });
    await a.page.getByText("Triages disagree").waitFor({ state: "detached" });
  });

  await t.test("a dose for a patient who has died draws a warning", async () => {
    await send("P-3", "discharge", { outcome: "died" });
    await a.sees("Discharged: died");
    await a.record("Dose", { Drug: "ketamine", [amount]: "20 mg" }, "recorded as having died");
  });

  await t.test("a phone that is a year slow says so, and goes by the site's time", browserOnly, async () => {
    await setClock(c, -yearMs);
    await c.sees("This phone's clock is 365 days slow.");
    await c.openChart("P-1");
    await c.press("Give");
    await c.press("Record");
    await c.sees(/This dose is early\. .* before\./);
    await picture(c, "slow");
    await c.goOn();
    await eventually(() => assert.equal(last().by, "Chen"));
    assert.ok(Math.abs(site.events().at(-1).time - Date.now()) < hourMs / 6);
  });

  await t.test("notices of late doses do not push a double dose off the chart", browserOnly, async () => {
    await admit("P-4");
    await a.record("Order", { Drug: "ketamine", IV: true, Once: true, [amount]: "20 mg" });
    await b.openChart("P-4");
    await b.sees("Not given yet");
    await site.destroy();
    for (const phone of [a, b]) await phone.sees("No server.").then(() => phone.record("Give", {}, "Ask before"));
    await setClock(b, -hourMs); // what follows takes an hour to arrive
    for (const substance of ["latex", "iodine", "nuts", "eggs"])
      await b.record("Allergy", { "Allergic to": substance });
    await site.serve("--kit", site.kit);
    await a.sees("1 more that arrived late");
    await a.sees("One dose was given twice");
    await picture(a, "twice");
  });

  assert.deepEqual([...a.errors, ...b.errors, ...c.errors], []);
});

test(
  "a dose reaches the board though the clock is set back while its line waits to be folded",
  browserOnly,
  async (t) => {
    const site = await Site.found();
    t.after(() => site.destroy());
    const writer = await commandLinePhone(site, "writer");
    t.after(() => writer.kill());
    /** @type {(kind: string, body: object) => string} */
    const line = (kind, body) => JSON.stringify({ type: "patient", key: "P-1", kind, body });
    await load(site, writer.stdin, [
      line("register", { ward: "A" }),
      line("drug_order", { drug: "morphine", every_h: 4 }),
      ...Array.from({ length: 1200 }, () => line("note", {})), // a long chart's line waits longest
    ]);
    const phone = await Phone.enrol(site, { name: "browser", carer: "Amina" });
    t.after(() => phone.close());
    const agrees = async () =>
      assert.deepEqual(await phonesWard(phone), { ...(await serversWard(site, "A")), lacks: "" });
    await eventually(agrees);

    const lastKind = () =>
      phone.page.evaluate(`import("/app/engine.js").then(async ({ call }) =>
      (await call("chart", { key: "P-1", lines: 1 })).timeline[0].kind)`);
    await lastKind();
    await eventually(agrees);
    await load(site, writer.stdin, [line("drug_dose", { drug: "morphine" })]);
    await eventually(async () => assert.equal(await lastKind(), "drug_dose"));
    await setClock(phone, -hourMs);
    await eventually(agrees);
  },
);

/**
 * Moves a phone's clock, for the page and for the engine's worker, and opens the lock that this sets off.
 * @param {Phone} phone
 * @param {number} byMs
 */
async function setClock(phone, byMs) {
  /** @param {number} by */
  const move = (by) => {
    const True = Date;
    const Moved = class extends True {
      /** @param {number} [ms] */
      constructor(ms = True.now() + by) {
        super(ms);
      }
    };
    Moved.now = () => True.now() + by;
    Object.assign(globalThis, { Date: Moved });
  };
  await phone.page.evaluate(move, byMs);
  await Promise.all(phone.page.workers().map((worker) => worker.evaluate(move, byMs)));
  await phone.enterPin();
}
