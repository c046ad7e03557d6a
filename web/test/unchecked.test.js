// A server is lost with three of its phones. Writing those off is not hearing them.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("a chart has a caution from the write-off until it is checked, and its paper never gives an all-clear", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  const others = [];
  for (const name of ["lost-1", "lost-2", "lost-3", "kept-1", "kept-2", "kept-3"]) {
    const other = await commandLinePhone(site, name);
    t.after(() => other.kill());
    others.push(other);
  }
  const phone = await Phone.enrol(site, { name: "ward", carer: "Amina" });
  t.after(() => phone.close());
  for (const lost of others.slice(0, 3)) lost.kill("SIGKILL");
  await phone.record("Register", { Wristband: "P-1", Name: "Imani Okoro", Bed: "1" });
  await eventually(() => assert.deepEqual([status().events, status().unsafe], [1, 0]));
  await site.destroy();
  await site.serve("--kit", site.kit);
  await eventually(() => assert.deepEqual([status().state, status().unheard.length], ["caught-up", 3]));

  const page = await openConsole(site);
  t.after(() => page.context().close());
  page.on("dialog", (dialog) => void dialog.accept());
  await press(page, "Phones");
  await press(page, "Stop waiting for all the unheard");
  await eventually(() => assert.equal(status().state, "whole"));

  const caution = /^Records made up to .* may have been lost/;
  await phone.openChart("P-1");
  await phone.sees(caution);
  const chart = await site.api("charts/patient/P-1");
  assert.match(chart.lacks, caution);
  assert.equal(chart.partial, true);
  await phone.press("Summary");
  await phone.page.locator(".paper").getByText(caution).waitFor();

  await phone.openChart("P-1");
  await phone.press("I have checked this chart");
  await phone.sees("Nothing is missing from this chart.");
  await phone.press("Summary");
  await phone.page.locator(".paper").getByText("No allergy is recorded").waitFor();
  assert.doesNotMatch(await phone.page.locator(".paper").innerText(), /Nothing is missing|may have been lost/);
});
