// The console of a server that no phone has reached, and of one that holds a revoked server's acts.
import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openConsole, press, replaceAtConsole } from "./operator.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("after a restart with no phone in reach, the overview still says how to bring them", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await commandLinePhone(site, "ward-1");
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByRole("link", { name: "Enrol" }).first().waitFor();
  phone.kill();
  await site.stop();
  await site.serve();
  await page.reload();
  await page.getByText("Is the address the one that the phones know?").waitFor();
  await press(page, "Exports and kit");
  await press(page, "CSV, for a spreadsheet");
  await page.getByText("The file was not saved. No phone has reached this server").waitFor();
  await site.stop();
  await press(page, "FHIR R4");
  await page.getByText(/The file was not saved. The server/).waitFor();
});

test("a server that dies before its first checkpoint still has a report of its rebuild", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  for (const name of ["a", "b", "c"]) {
    const phone = await commandLinePhone(site, name);
    t.after(() => phone.kill());
  }
  const status = () => JSON.parse(site.run("status", "--json"));
  await eventually(() => assert.equal(status().state, "whole"));
  await site.destroy();
  await site.serve("--kit", site.kit);
  await eventually(() => assert.deepEqual([status().stamping, status().unheard], [true, []]));
  site.run("confirm-roster");
  await eventually(() => assert.deepEqual([status().state, status().checkpoint], ["whole", null]));
  const page = await openConsole(site);
  t.after(() => page.context().close());
  await press(page, "The rebuild's report");
  await page.getByText("nothing to compare").waitFor();
});

test("the sign-in of a replacement's first run is not taken for an old one", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  (await commandLinePhone(site, "ward-1")).kill();
  const stick = join(site.folder, "stick");
  mkdirSync(stick);
  await site.stop();
  await site.serve("--copy", stick); // which gives the replacement a roster, and so phones to wait for
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).role.usb.state, "current"));
  await site.destroy();
  const page = await replaceAtConsole(site, "--copy", stick);
  t.after(() => page.context().close());
  await page.getByText("Is the address the one that the phones know?").waitFor();
  assert.equal(await page.evaluate(async () => (await fetch("/api/v1/reviews")).status), 200);
});

test("a held act is listed, and can be dismissed", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  const acts = [{ id: "1.c66939bd:7", act: "the revocation of phone amal", shut_out: "amal" }];
  await page.route("**/api/v1/reviews", (route) => route.fulfill({ json: { events: [], total: 0, acts } }));
  await page.route("**/api/v1/status", async (route) => {
    const json = await page.evaluate(async () => (await fetch("/api/v1/status?unrouted")).json());
    await route.fulfill({ json: { ...json, held_acts: 1 } });
  });
  await press(page, "Decide on them");
  await page.getByRole("row", { name: "the revocation of phone amal amal is shut out" }).waitFor();
  const confirmed = page.waitForEvent("dialog").then((dialog) => dialog.accept()); // or the browser may close before it answers
  const [request] = await Promise.all([page.waitForRequest("**/dismissals"), press(page, "Dismiss"), confirmed]);
  assert.deepEqual(request.postDataJSON(), { ids: [acts[0]?.id] });
  await page.unrouteAll({ behavior: "wait" }); // or the next status would be asked of a server that has gone
});

test("the review screen follows a record that comes as another leaves, and keeps no success above a failure", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  let acts = 0;
  await page.route("**/api/v1/reviews", (route) => {
    const held = { id: `id-${acts}`, author: "amal", time: "2027-01-01T00:00:00Z", key: `P-${acts}`, kind: "note" };
    return route.fulfill({ json: { events: [{ ...held, body: {} }], total: 1, acts: [] } });
  });
  await page.route("**/api/v1/acceptances", (route) => {
    acts++;
    return route.fulfill({ status: 204 });
  });
  await page.route("**/api/v1/status", async (route) => {
    const json = await page.evaluate(async () => (await fetch("/api/v1/status?unrouted")).json());
    await route.fulfill({ json: { ...json, for_review: 1, acts } });
  });
  await press(page, "Review them");
  await page.getByRole("checkbox", { name: "Tick note of P-0" }).check();
  const confirmed = page.waitForEvent("dialog").then((dialog) => dialog.accept());
  await Promise.all([press(page, "Accept the ticked records"), confirmed]);
  await page.getByText("1 record accepted").waitFor();
  await page.getByRole("checkbox", { name: "Tick note of P-1" }).waitFor();
  await press(page, "Accept the ticked records");
  await page.getByText("Tick the records that someone").waitFor();
  assert.equal(await page.getByText("1 record accepted").count(), 0);
  await page.unrouteAll({ behavior: "wait" }); // or the next status would be asked of a server that has gone
});

test("the report marks a ward that is a guess, and names those who may be in care", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const page = await openConsole(site);
  t.after(() => page.context().close());
  const charts = [
    { key: "P-1", name: "Ada", ward: "A", bed: "4", missing: 1, in_care: true, place_unsure: true },
    { key: "P-2", name: "Bo", ward: "A", bed: "5", missing: 1, in_care: true },
    { key: "P-3", name: "Cy", missing: 1, care_unknown: true },
    { key: "P-4", name: "Di", missing: 1, in_care: true, place_unsure: true },
  ];
  const standing = { state: "gaps", missing: 4, unheard: [], except: [] };
  const json = { standing, charts, phones: [], named: [], uncounted: 0, unproved: 0 };
  await page.route("**/api/v1/missing", (route) => route.fulfill({ json }));
  await page.getByRole("link", { name: "Enrol" }).first().waitFor();
  await page.goto(`${site.url}/console/#proof`);
  await page.getByRole("row", { name: "P-1 Ada A? 4?" }).waitFor();
  await page.getByRole("row", { name: "P-2 Bo A 5 1" }).waitFor();
  await page.getByRole("row", { name: "P-4 Di ? 1" }).waitFor();
  await page.getByText(/not known; at least 1\. .*whether they are in care: P-3/).waitFor();
});
