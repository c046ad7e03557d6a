// After a raid, headquarters' mirror is put on the survivors' network, and used from a browser that trusts no authority.
import { useRouter } from "./lan.js";
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { press } from "./operator.js";
import { eventually, Site } from "./site.js";

test("a mirror that has moved keeps its certificate when it becomes the server", async (t) => {
  useRouter("192.168.1.10");
  const mirror = new Site();
  t.after(() => mirror.destroy());
  mirror.run("init", "--kit", mirror.kit, "--name", "Ridgeback");
  await mirror.destroy();
  await mirror.serve("--listen", ":7443", "--kit", mirror.kit, "--mirror");
  useRouter("10.0.0.57");
  const url = "https://10.0.0.57:7443";
  await eventually(() => assert.equal(JSON.parse(mirror.run("status", "--json")).role.url, url));

  const browser = await openProfile(join(mirror.folder, "operator"), undefined);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await assert.rejects(page.goto(`${url}/console/`), /ERR_CERT_AUTHORITY_INVALID/);
  await page.locator("#details-button").waitFor();
  await page.waitForLoadState();
  await page.locator("#details-button").click(); // going past the warning allows that one certificate
  await page.locator("#proceed-link").click();
  await page.getByLabel("Kit file").setInputFiles(mirror.kit);
  await press(page, "Sign in with the kit");
  await press(page, "The site was lost");
  await page.getByText("Make this machine the server").waitFor();
  await page.getByLabel("Kit file").setInputFiles(mirror.kit);
  await press(page, "Begin");
  await page.getByRole("link", { name: "Servers" }).waitFor(); // a mirror has no such tab
});
