// A revoked server, or one of a replaced kit, comes at the site's address, with a changed app.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { distrustAll, trust } from "./browser.js";
import { Phone } from "./phone.js";
import { binary, eventually, Site } from "./site.js";

/** @typedef {[string, string]} Change Some text in the program, and what replaces it. */

/** @type {Change} */
const otherPage = ["<title>Lifeboat</title>", "<title id=x>-</title>"];
/** @type {Change} */
const otherWorker = ["const first = !(await pointer());", "const first = true;"];

/**
 * Copies the program, with changes to the app that is inside it.
 * @param {string} path
 * @param {Change[]} changes
 */
function changedProgram(path, changes) {
  const program = readFileSync(binary);
  for (const [text, other] of changes) {
    assert.ok(program.includes(text));
    for (let at; (at = program.indexOf(text)) >= 0;) program.write(other.padEnd(text.length), at);
  }
  writeFileSync(path, program, { mode: 0o700 });
  return path;
}

test("a revoked server", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  const [stolen, key] = [site.data, JSON.parse(site.run("status", "--json")).servers[0].key];
  const statement = () => phone.page.evaluate("fetch('/about.json').then((answer) => answer.text())");
  const signed = JSON.stringify({ signed: await statement() });
  await site.stop();
  site.data = join(site.folder, "replacement");
  await site.serve("--kit", site.kit);
  await eventually(() => site.run("revoke", "server", "--kit", site.kit, key));
  const check = `import("/app/engine.js").then(({ call }) => call("checkStatement", ${signed}))`;
  await eventually(() => assert.rejects(phone.page.evaluate(check), /revoked/));

  /** @param {...Change} changes */
  async function changesTheApp(...changes) {
    await site.stop();
    [site.data, site.binary] = [stolen, changedProgram(join(site.folder, `program-${changes.length}`), changes)];
    await site.serve();
    // It gives out no update while it waits for a phone.
    await eventually(() => site.run("write-off", "phone", "red"));
    await eventually(() => assert.notEqual(JSON.parse(site.run("status", "--json")).state, "rebuilding"));
    // The changed worker does not wait for its turn, and a page that opens while it takes over would have two.
    const settled = changes.includes(otherWorker) ? "!r.waiting && r.active.state === 'activated'" : "r.waiting";
    // A browser looks for a new worker by itself, whenever the app is opened. A look that began during the rebuild brings
    // nothing, and nor does one that is asked for before that has ended.
    const look = `navigator.serviceWorker.ready.then((r) => r.update()).then((r) => !r.installing && ${settled} && true)`;
    await eventually(async () => assert.ok(await phone.page.evaluate(look), "the server's worker is not in place"));
    await site.stop();
    await phone.reload();
    return (await phone.page.locator("title#x").count()) > 0;
  }

  await t.test("cannot have the app's own worker take its release", async () => {
    assert.ok(!(await changesTheApp(otherPage)));
  });

  // No app can stop this while the browser trusts that server's certificate. It is the control for the next test, which ends that trust.
  await t.test("can replace the worker until the kit is changed", async () => {
    assert.ok(await changesTheApp(otherPage, otherWorker));
  });
});

/**
 * Changes the kit with the agreement of the site's only phone, and gives the old one.
 * @param {Site} site
 * @param {Phone} phone
 */
async function changeKit(site, phone) {
  const old = site.kit;
  site.kit += "+";
  const command = spawn(binary, ["kit", "change", "--data", site.data, "--new-kit", site.kit]);
  process.on("exit", () => command.kill());
  let said = "";
  command.stdout.on("data", (text) => (said += text));
  await eventually(() => assert.match(said, /\n/));
  await phone.page.evaluate(
    `import("/app/engine.js").then(({ call }) => call("agreeToKit", "${said.split("\n")[0]}"))`,
  );
  await eventually(() => assert.match(said, /The kit is changed/));
  return old;
}

test("after each change of kit, a browser that has only the new certificate keeps its app", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  const untouched = await Phone.blank(site, "untouched");
  t.after(() => untouched.close());
  const [own, thiefs] = [site.data, changedProgram(join(site.folder, "program"), [otherPage, otherWorker])];

  for (const wristband of ["P-1", "P-2"]) {
    const stolen = await changeKit(site, phone);
    assert.ok((await untouched.page.goto(`${site.url}/console/`))?.ok(), "the first certificate still works");
    await site.saveAuthority();
    distrustAll(phone.home);
    trust(phone.home, site.authority);
    await phone.restart();

    await site.stop();
    [site.data, site.binary] = [`${stolen}.server`, thiefs];
    await site.serve("--kit", stolen);
    await assert.rejects(
      phone.page.evaluate("navigator.serviceWorker.ready.then((r) => r.update())"),
      /fetching the script/,
    );
    const tab = await phone.page.context().newPage();
    await assert.rejects(tab.goto(`${site.url}/console/`), /ERR_CERT_AUTHORITY_INVALID/);
    await tab.close();

    await site.stop();
    [site.data, site.binary] = [own, binary];
    await site.serve();
    await phone.reload();
    assert.equal(await phone.page.locator("title#x").count(), 0);
    await phone.press("Ward");
    await phone.record("Register", { Wristband: wristband, Name: `Patient ${wristband}` });
    await eventually(() => assert.ok(site.events().some(({ key }) => key === wristband)));
  }
});
