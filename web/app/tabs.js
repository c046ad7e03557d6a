// The bar of main screens.
import { fill, h } from "../common/dom.js";
import { start } from "./navigation.js";
import { part } from "./parts.js";
import { bloodScreen } from "./screens/blood.js";
import { boardScreen } from "./screens/board.js";
import { findScreen } from "./screens/find.js";
import { inboxScreen } from "./screens/inbox.js";
import { moreScreen } from "./screens/more.js";
/** @import { Status } from "./types.js" */

const badge = h("span", { class: "badge" });

/**
 * Draws the bar, and opens the ward board.
 * @param {() => Status} status
 */
export function showTabs(status) {
  const screens = {
    Ward: () => boardScreen(status().ward),
    Find: () => findScreen(status().ward),
    Blood: bloodScreen,
    Inbox: inboxScreen,
    More: () => moreScreen(status),
  };
  const tabs = Object.entries(screens).map(([label, screen]) => {
    const tab = h("button", {}, label, label === "Inbox" && badge);
    tab.addEventListener("click", () => {
      for (const other of tabs) other.ariaCurrent = other === tab ? "page" : null;
      void start(screen());
    });
    return tab;
  });
  fill(part("tabs"), tabs);
  tabs[0]?.setAttribute("aria-current", "page");
  return start(screens.Ward());
}

/** @param {Status} status */
export function showBadge({ inbox }) {
  const text = inbox > 99 ? "99+" : String(inbox || "");
  if (badge.textContent !== text) fill(badge, text);
}
