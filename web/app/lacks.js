// A list of the ward's patients, blood or alerts is shown together with what it may lack.
import { h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { empty } from "./parts.js";

/**
 * Asks how the ward's lists stand. Call it before asking for one, so that the list is no older than the answer.
 * `notice` says what the list may lack, and `nothing` stands in for a list that is empty.
 */
export async function listStanding() {
  const { lacks, online } = await call("status");
  const unsure = online ? t("list.nothing_yet") : t("list.nothing_here");
  return {
    notice: lacks !== "" && h("p", { class: "lacks caution", role: "status" }, lacks),
    nothing: (/** @type {string} */ ifSure) => empty(lacks === "" ? ifSure : unsure),
  };
}
