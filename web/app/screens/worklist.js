// What every ward has asked of the laboratory, or of X-ray.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { askedFor, resultForm } from "../forms/requests.js";
import { listStanding } from "../lacks.js";
import { openWhenMade } from "../navigation.js";
import { bedOf, triageTag } from "../parts.js";
import { dotted, nameOf, when } from "../words.js";
/** @import { Screen } from "../navigation.js" */
/** @import { DueRow } from "../types.js" */

/** @param {DueRow} request */
function row(request) {
  const { patient, since = 0 } = request;
  const onclick = () =>
    openWhenMade(async () => resultForm(await call("chart", { key: patient.key, lines: 0 }), request));
  return h(
    "button",
    { class: "row task", onclick },
    triageTag(patient),
    h(
      "span",
      {},
      h("div", {}, dotted(nameOf(patient), bedOf(patient, ""), patient.key)),
      h("strong", {}, askedFor(request)),
      h("small", {}, t("task.since", { time: when(since) })),
    ),
  );
}

/**
 * @param {"lab" | "xray"} department
 * @returns {Screen}
 */
export function worklistScreen(department) {
  const draw = async () => {
    const { notice, nothing } = await listStanding();
    const { rows, uncounted } = await call("worklist", department);
    return [
      notice,
      uncounted > 0 && h("p", { class: "lacks caution" }, t("requests.unread", { n: uncounted })),
      ...rows.map(row),
      rows.length + uncounted === 0 && nothing(t("requests.nothing")),
    ];
  };
  return { title: t(`requests.list_${department}`), live: true, draw };
}
