// Wrong clocks, and the certificate that a browser is shown.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openProfile } from "./browser.js";
import { Site } from "./site.js";

// Made on a clock that said 2100, so that to its site this machine's clock is decades behind.
const kit = `Lifeboat kit 1  # Ahead
GHC2 1EDT T2V0 EJXT GDPH RPQ8 Z79G
SBZJ QB9H MYZP PCZS DSJG ZPYQ MVAF
8WYD H7MK 3BT8 CNR0 CN0P GSB1 W4T8
CKV7 7ETJ NC00 0000 0000 0000 TB4W
`;

test("Chromium connects whatever the clocks say, and the console names them", async (t) => {
  const site = new Site();
  t.after(() => site.destroy());
  writeFileSync(site.kit, kit);
  await site.serve("--kit", site.kit);
  await site.saveAuthority();
  assert.match(site.log, /clock is earlier than the kit/);

  const browser = await openProfile(join(site.folder, "operator"), site.authority);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${site.url}/console/`);
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.locator("#clock").innerText(), "");

  await page.clock.setFixedTime(new Date("2019-03-04T12:00:00Z"));
  await page.reload();
  await page.getByText(/The server's clock says .* this device's says 4 March 2019/).waitFor();
});
