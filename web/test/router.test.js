// The router is lost, with the server and then without it. Each step is in the words of docs/guide/server-has-died.md.
import { useRouter } from "./lan.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { controlsCutOff, screenshot, unfold } from "./browser.js";
import { firstRun, openConsole, press, replaceAtConsole } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
/** @import { Locator, Page } from "playwright-core" */

const card = readFileSync(new URL("../../docs/guide/server-has-died.md", import.meta.url), "utf8");
const everyInterface = ["--listen", ":7443"];

/** A button's name, which the card must have in bold. @param {string} name */
function asOnCard(name) {
  assert.ok(card.includes(`**${name}**`), `the card does not name ${name}`);
  return name;
}

/** @type {(page: Page, text: string | RegExp) => Promise<void>} */
const shows = (page, text) =>
  page
    .getByText(text)
    .filter({ visible: true })
    .first()
    .waitFor()
    .catch(async () => assert.fail(await page.innerText("body")));

/** @param {Locator} code */
const photographed = async (code) => `data:image/png;base64,${(await code.screenshot()).toString("base64")}`;

/** Starts a site at the console, and gives the kit's printed page. @param {Site} site */
async function startSite(site) {
  const { page, code, serving } = await firstRun(site, ...everyInterface);
  await press(page, "Start a new site");
  await page.getByLabel("Code on the server's screen").fill(code);
  await page.getByLabel("Name of the site").fill("Ridgeback");
  await page.getByLabel("Wi-Fi name").fill("Ridgeback; staff");
  await page.getByLabel("Wi-Fi password").fill("tent-pole-42");
  await press(page, "Make the kit");
  /** @type {(name: string, path: string) => Promise<string>} */
  const save = async (name, path) => {
    const [download] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
    await download.saveAs(path);
    return readFileSync(path, "utf8");
  };
  await save("Save the kit", site.kit);
  const paper = await save("Save the page", join(site.folder, "page.txt"));
  await page.getByLabel("Kit file").setInputFiles(site.kit);
  await page.getByLabel("Site code on the printed page").fill(/Site code ([^,]+),/.exec(paper)?.[1] ?? "");
  await press(page, "Start the site");
  await serving;
  await page.context().close();
  await site.saveAuthority();
  return paper;
}

test("a site loses its router twice", async (t) => {
  useRouter("192.168.1.10");
  const site = new Site();
  t.after(() => site.destroy());
  const paper = await startSite(site);
  /** @param {string} name */
  const enrol = async (name) => {
    const phone = await Phone.enrol(site, { name, carer: name });
    t.after(() => phone.close());
    return phone;
  };
  const phones = [await enrol("amal"), await enrol("bea"), await enrol("chen")];
  const [amal, bea, chen] = /** @type {[Phone, Phone, Phone]} */ (phones);
  /** @type {string[]} */
  const written = [];
  /** Has each phone register a patient. @param {string} batch */
  async function care(batch) {
    for (const [i, phone] of phones.entries()) {
      await phone.press("Ward");
      await phone.record("Register", { Wristband: `${batch}-${i}`, Name: `Patient ${batch} ${"xyz"[i] ?? ""}` });
      written.push(`Patient ${batch} ${"xyz"[i] ?? ""}`);
    }
  }
  const allSaved = async () => {
    for (const phone of phones) await eventually(async () => assert.deepEqual(await phone.states(), ["Saved"]));
    const names = site.events().map(({ body }) => body.name);
    assert.deepEqual(names.toSorted(), written.toSorted());
  };
  await care("A");
  await allSaved();

  await t.test("the kit's page has the network", () => {
    assert.match(paper, /address: https:..192.168.1.10:7443\n# Wi-Fi name: Ridgeback; staff\n.*: tent-pole-42\n/);
  });

  await t.test("a replacement says what to set, and then phones return untouched", async () => {
    await site.destroy();
    useRouter("192.168.8.113");
    for (const phone of phones) await phone.sees("No server");
    await care("B");
    const operator = await replaceAtConsole(site, ...everyInterface);
    await shows(operator, "This server has a new address");
    await screenshot(operator, "router-replacement");
    const advice = await operator.innerText("main");
    await operator.context().close();
    assert.doesNotMatch(advice, /Open the app on|The list of phones is complete/);
    assert.match(advice, /the Wi-Fi name “Ridgeback; staff”/);
    const told = (/** @type {RegExp} */ pattern) => pattern.exec(advice)?.[1] ?? assert.fail(advice);

    useRouter(told(/reserve (\S+) for this machine/), told(/router's own address to (\S+),/));
    site.url = told(/Open the console at (\S+)\/console/);
    await allSaved();
    await eventually(async () => assert.equal((await site.api("status")).role.moved, undefined));
  });

  useRouter("10.0.0.57");
  site.url = "https://10.0.0.57:7443";
  for (const phone of phones) await phone.sees("No server");
  await care("C");
  const operator = await openConsole(site);
  t.after(() => operator.context().close());

  await t.test("a server that lives on says so too, and its poster moves a phone in one scan", async () => {
    await shows(operator, "3 phones not connected since: amal, bea");
    await press(operator, asOnCard("Print the poster"));
    await shows(operator, "tent-pole-42");
    await screenshot(operator, "router-network");
    const pdf = await operator.pdf({ path: process.env.SHOTS && join(process.env.SHOTS, "poster.pdf"), format: "A4" });
    assert.equal(pdf.toString("latin1").match(/\/Type \/Page\b/g)?.length, 1);
    const code = await photographed(operator.locator(".poster svg").last());
    await press(operator, "Overview");

    await screenshot(amal.page, "router-banner");
    assert.deepEqual(await controlsCutOff(amal.page), []);
    await amal.scan(code, asOnCard("Scan new address"));
    await amal.sees("Connected to the server");
    await screenshot(amal.page, "router-connected");
    await amal.press("Back");
  });

  await t.test("a phone shows the code to a colleague", async () => {
    await amal.press("More");
    await amal.press(asOnCard("Show a colleague the server's code"));
    await bea.scan(await photographed(amal.page.locator(".server-code svg")), "Scan new address");
    await bea.sees("Connected to the server");
    await bea.press("Back");
    await shows(operator, "1 phone not connected since: chen");
    await screenshot(operator, "router-last-phone");
  });

  await t.test("the console's steps stay open once the operator has opened them", async () => {
    await unfold(operator, "Put the old address back");
    // The console asks again only when it has drawn the last answer.
    for (let drawings = 0; drawings < 2; drawings++) await operator.waitForRequest("**/api/v1/status");
    assert.ok(await operator.getByText(/reserve \S+ for this machine/).isVisible());
  });

  await t.test("a scan by the camera app leads to the app that has the records", async () => {
    const link = await amal.read(amal.page.locator(".server-code svg"));
    await amal.openChart("C-0");
    await chen.page.goto(site.url);
    await chen.sees("Has this phone joined before?");
    await chen.page.goto(link);
    await chen.sees("Do not join again");
    await screenshot(chen.page, "router-camera-app");
    await chen.press("Open my app");
    await chen.enterPin();
    await chen.openChart("C-2");
    await allSaved();
    await operator.getByText("not connected since").waitFor({ state: "detached" });
  });

  await t.test("a phone that is left on New address shows no code of a server that has gone", async () => {
    /** Types the server's address on the screen that is open. @param {string} ip */
    async function typeIn(ip) {
      await bea.fill({ "The address on the server's screen": `${ip}:7443` });
      await bea.press("Look there");
      await bea.page.locator(".server-code").getByText(`https://${ip}:7443`).waitFor();
    }
    useRouter("10.0.1.57");
    await bea.press("More");
    await bea.press("The server has a new address");
    await typeIn("10.0.1.57");
    useRouter("10.0.2.57");
    await bea.page.locator(".server-code").waitFor({ state: "detached" });
    await typeIn("10.0.2.57");
  });
  assert.deepEqual(
    phones.flatMap(({ errors }) => errors),
    [],
  );
});
