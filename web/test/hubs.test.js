// The console's word on copies between phones, before an outage and after it.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole } from "./operator.js";
import { binary, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("the console says whether there are hubs, and what holders have brought", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  let page = await openConsole(site);
  t.after(() => page.context().close());
  await page.getByText("No connected phone listens for others").waitFor();

  const enrolled = await commandLinePhone(site, "amal");
  enrolled.kill("SIGKILL");
  await once(enrolled, "exit");
  const author = spawn(binary, ["phone", "run", "--data", join(site.folder, "amal")]);
  t.after(() => author.kill());
  for (const name of ["bea", "chen", "dara"]) {
    const holder = await commandLinePhone(site, name);
    t.after(() => holder.kill());
  }
  await page.getByText("4 hubs can pass copies between phones").waitFor();

  await page.context().close();
  await site.stop();
  author.stdin.write(`${JSON.stringify({ type: "patient", key: "P-1", kind: "note", body: { text: "Awake" } })}\n`);
  for await (const line of createInterface(author.stdout)) if (JSON.parse(line).state === "copied") break;
  author.kill("SIGKILL");
  await site.serve();
  page = await openConsole(site);
  await page.getByText("1 record came from phones that held copies for others").waitFor();
  await page.locator("table", { hasText: "Known up to" }).getByRole("row", { name: "amal" }).waitFor();
  await screenshot(page, "brought-by-holders");
});
