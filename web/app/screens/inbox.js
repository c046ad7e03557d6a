// Conflicts, late arrivals and refused writes, each of which stays until someone acknowledges it, or decides a hazard.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { isUnchecked } from "../forms/checked.js";
import { acknowledgeButton, decideButton } from "../forms/decision.js";
import { listStanding } from "../lacks.js";
import { open, refresh } from "../navigation.js";
import { button, empty } from "../parts.js";
import { steady } from "../steady.js";
import { alertText, isToSort, reason, when } from "../words.js";
import { unitScreen } from "./blood.js";
import { chartScreen } from "./chart.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Notice } from "../types.js" */

const shown = 40;

/** @param {Notice} notice Of a write of this phone's. */
async function dismiss({ refused }) {
  try {
    if (refused) await call("dismiss", refused).then(steady);
    await refresh();
  } catch (error) {
    window.alert(reason(error));
  }
}

/** @param {Notice} notice */
function card(notice) {
  const { entity, about, text, time, alert } = notice;
  const screen = entity.type === "patient" ? chartScreen : unitScreen;
  return h(
    "article",
    { class: alert?.kind === "late" ? "card late" : "card conflict" },
    h("div", { class: "split" }, h("strong", {}, about), h("small", {}, when(time))),
    h("p", {}, alert ? alertText(alert) : text),
    h(
      "div",
      { class: "grid" },
      button(t("inbox.open"), () => open(screen(entity.key))),
      alert?.hazard
        ? decideButton(alert)
        : !notice.held &&
            !(alert && (isToSort(alert) || isUnchecked(alert))) &&
            (alert ? acknowledgeButton(alert) : button(t("inbox.acknowledge"), () => dismiss(notice))),
    ),
  );
}

/** @returns {Screen} */
export function inboxScreen() {
  const draw = async () => {
    const { notice: caveat, nothing } = await listStanding();
    const notices = await call("inbox");
    return [
      caveat,
      ...notices.slice(0, shown).map(card),
      notices.length > shown && empty(t("inbox.more", { n: notices.length - shown })),
      notices.length === 0 && nothing(t("inbox.nothing")),
    ];
  };
  return { title: t("tabs.inbox"), live: true, draw };
}
