// Another system's client, typed from the description that a real server gives out, reads, writes and follows the feed.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { request } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import generate, { astToString } from "openapi-typescript";
import { Site, binary, eventually, root } from "./site.js";
import { commandLinePhone, load } from "./ward.js";

const outside = join(root, "web", "test", "outside");

/**
 * A fetch that trusts the site's authority.
 * @param {Site} site
 */
const fetchFrom = (site) => async (/** @type {Request} */ asked) => {
  const options = {
    method: asked.method,
    headers: Object.fromEntries(asked.headers),
    ca: readFileSync(site.authority),
  };
  const [answer] = await once(request(asked.url, options).end(await asked.text()), "response");
  return new Response(await buffer(answer), { status: answer.statusCode, headers: answer.headers });
};

/**
 * @param {string} key
 * @param {string} substance
 */
const allergy = (key, substance) => ({ type: "patient", key, kind: "allergy", body: { substance } });

await test("a generated client reads, writes, and misses nothing of the feed across a rebuild", async (t) => {
  const site = await Site.found();
  const phones = await Promise.all(["a", "b", "c"].map((name) => commandLinePhone(site, name)));
  const away = await commandLinePhone(site, "d");
  t.after(() => {
    for (const phone of [...phones, away]) phone.kill("SIGKILL");
    return site.stop();
  });

  const description = await (await fetchFrom(site)(new Request(`${site.url}/api/v1/openapi.yaml`))).text();
  writeFileSync(join(outside, "schema.d.ts"), astToString(await generate(description)));
  execFileSync("npx", ["tsc", "-p", outside], { cwd: outside, stdio: "inherit" });
  const { connect } = await import(join(outside, "client.js"));
  const lab = connect(site.url, site.run("token", "--name", "lab"), fetchFrom(site));
  const fed = async () => (await lab.follow()).map((/** @type {any} */ event) => event.body.substance);

  await lab.write(allergy("P-1", "latex"));
  assert.deepEqual(await eventually(() => lab.allergies("P-1")), ["latex"]);
  assert.deepEqual(await fed(), ["latex"]);

  // The client has not read these when the server is destroyed. They come back only after it has read a newer one.
  away.kill("SIGKILL");
  const unread = ["iodine", "egg", "morphine"];
  await load(
    site,
    phones[0]?.stdin ?? assert.fail(),
    unread.map((substance) => JSON.stringify(allergy("P-2", substance))),
  );
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).unsafe, 0));
  for (const phone of phones) phone.kill("SIGSTOP");
  await site.destroy();
  await site.serve("--kit", site.kit);
  const back = spawn(binary, ["phone", "run", "--data", join(site.folder, "d")], {
    stdio: ["pipe", "ignore", "ignore"],
  });
  t.after(() => back.kill("SIGKILL"));
  lab.useToken(site.run("token", "--name", "lab again"));
  await eventually(() => lab.write(allergy("P-3", "peanut")));
  assert.deepEqual(await fed(), ["latex", "peanut"]);

  for (const phone of phones) phone.kill("SIGCONT");
  await eventually(async () => assert.deepEqual(await fed(), ["latex", "peanut", ...unread]));
});
