// The bar of main screens.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { start } from "./navigation.js";
import { part } from "./parts.js";
import { mayRead } from "./role.js";
import { bloodScreen } from "./screens/blood.js";
import { boardScreen } from "./screens/board.js";
import { dueScreen } from "./screens/due.js";
import { findScreen } from "./screens/find.js";
import { inboxScreen } from "./screens/inbox.js";
import { moreScreen } from "./screens/more.js";
/** @import { Status } from "./types.js" */

const badge = h("span", { class: "badge", dir: "ltr" });

const holderScreen = () => ({ title: t("roles.holder"), draw: () => h("p", {}, t("roles.holder_does")) });

/**
 * Draws the bar, and opens one of its screens.
 * @param {() => Status} status
 * @param {"ward" | "more"} [first]
 */
export function showTabs(status, first = "ward") {
  const more = () => moreScreen(status, () => void showTabs(status, "more"));
  const readersScreens = {
    ward: () => boardScreen(status().ward),
    due: () => dueScreen(status().ward),
    find: () => findScreen(status().ward),
    blood: bloodScreen,
    inbox: inboxScreen,
    more,
  };
  const screens = mayRead() ? readersScreens : { ward: holderScreen, inbox: inboxScreen, more };
  /** @param {string} name */
  const label = (name) => (name === "ward" && !mayRead() ? t("roles.holder") : t(`tabs.${name}`));
  const tabs = Object.entries(screens).map(([name, screen]) => {
    const tab = h("button", { "aria-current": name === first && "page" }, label(name), name === "inbox" && badge);
    tab.addEventListener("click", () => {
      for (const other of tabs) other.ariaCurrent = other === tab ? "page" : null;
      void start(screen());
    });
    return tab;
  });
  fill(part("tabs"), tabs);
  part("tabs").ariaLabel = t("tabs.label");
  return start(screens[first]());
}

/** @param {Status} status */
export function showBadge({ inbox }) {
  const text = inbox > 99 ? "99+" : String(inbox || "");
  if (badge.textContent !== text) fill(badge, text);
}
