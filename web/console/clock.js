// Compares the server's clock with this device's. A wrong one makes Apple's devices refuse the site's certificate.
import { fill, h } from "../common/dom.js";

const toleranceMs = 3_600_000;

/** Says so while the two clocks disagree, and is empty otherwise. */
export const clockWarning = h("p", { id: "clock", role: "alert" });

/** @param {number} time */
const inFull = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "long", timeStyle: "short" });

/** @param {Response} response Any answer from the server. */
export function compareClocks(response) {
  const server = Date.parse(response.headers.get("Date") ?? "");
  const text =
    Math.abs(server - Date.now()) > toleranceMs
      ? `The server's clock says ${inFull(server)}, and this device's says ${inFull(Date.now())}. Set the one that is wrong. ` +
        "iPhones and iPads refuse a server whose clock is far from theirs."
      : "";
  if (text !== clockWarning.textContent) fill(clockWarning, text !== "" && text);
}
