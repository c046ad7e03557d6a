// Fills a site from a command-line phone, and compares an app's ward with the server's.
import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { launch } from "./programs.js";
import { binary, eventually } from "./site.js";
/** @import { Phone } from "./phone.js" */
/** @import { Site } from "./site.js" */

/**
 * Enrols and runs a command-line phone.
 * @param {Site} site
 * @param {string} name
 */
export async function commandLinePhone(site, name, budget = "1GB") {
  const data = ["--data", join(site.folder, name)];
  const [status] = await once(launch(binary, ["phone", "join", ...data, site.run("invite", "--name", name)]), "exit");
  assert.equal(status, 0, `${name} could not join`);
  return launch(binary, ["phone", "run", ...data, "--budget", budget, "--sync", "5s"]);
}

/**
 * Has a command-line phone write some lines, and resolves once the server has them.
 * @param {Site} site
 * @param {import("node:stream").Writable} writer
 * @param {string[]} lines
 */
export async function load(site, writer, lines) {
  const events = () => JSON.parse(site.run("status", "--json")).events;
  const wanted = events() + lines.length;
  const atOnce = 200_000; // a string has a limit
  for (let i = 0; i < lines.length; i += atOnce) {
    await new Promise((taken) => writer.write(`${lines.slice(i, i + atOnce).join("\n")}\n`, taken));
  }
  await eventually(() => assert.ok(events() >= wanted, "the history is not in yet"));
}

/**
 * What a board or a sheet shows of each patient.
 * @param {any[]} patients
 */
const shown = (patients) =>
  JSON.stringify(patients.map((p) => [p.key, p.name, p.blood_group, p.triage, p.place, p.allergies, p.due]));

/**
 * @param {Site} site
 * @param {string} ward
 */
export async function serversWard(site, ward) {
  const { patients } = await site.api(`board?ward=${ward}`);
  return { shown: shown(patients), count: patients.length };
}

/**
 * Reads the app's board or sheet as its screen does.
 * @param {Phone} phone
 * @param {"board" | "handover"} list
 */
export async function phonesWard(phone, list = "board") {
  /** @type {{ lacks?: string, patients: any[] }} */
  const { lacks = "", patients } = await phone.page.evaluate(`import("/app/engine.js").then(async ({ call }) =>
    ({ lacks: (await call("status")).lacks, patients: await call("${list}") }))`);
  return { shown: shown(patients), count: patients.length, lacks };
}

/**
 * Waits until an app has checked its charts against a list that the server made after this call, and lacks nothing.
 * A record on the screen does not show that: the app may have yet to fetch the rest of its chart.
 * @param {Phone} phone
 */
export async function checkedWithServer(phone) {
  const called = Date.now();
  await eventually(async () => {
    /** @type {{ as_of: number, lacks?: string }} */
    const status = await phone.page.evaluate(`import("/app/engine.js").then(({ call }) => call("status"))`);
    assert.ok(status.as_of > called && !status.lacks, JSON.stringify(status));
  });
}
