// Takes in the file of a phone that cannot come.
import { fill, h } from "../../common/dom.js";
import { call, longPatience } from "../api.js";
import { card, field, form } from "../ui.js";

export function receiveCard() {
  const file = h("input", { type: "file" });
  const outcome = h("div", { role: "status" });
  async function takeIn() {
    fill(outcome);
    const chosen = file.files?.[0];
    if (!chosen) throw new Error("Choose the file that the phone saved.");
    const { summary } = /** @type {{summary: string[]}} */ (await call("POST", "handovers", chosen, longPatience));
    fill(
      outcome,
      summary.map((sentence) => h("p", {}, sentence)),
    );
  }
  return card(
    "A phone that cannot come",
    h("p", {}, "On that phone, press More, then “Send records as a file”. Have the file sent here by any means."),
    form("Take it in", takeIn, field("The phone's file", file)),
    outcome,
  );
}
