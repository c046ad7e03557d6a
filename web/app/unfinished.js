// Tells of a form that was lost with the app. A phone that is short of memory ends an app that is out of sight, such as
// behind the camera. Only the form's title is kept, since settings are not encrypted as records are.
import { h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { button, part } from "./parts.js";
import { change, settings } from "./settings.js";
import { siteNow } from "./time.js";
import { when } from "./words.js";
/** @import { Settings } from "./settings.js" */

let noted = false;

/** @param {Settings["unfinished"]} unfinished */
function store(unfinished) {
  try {
    change({ unfinished });
    noted = unfinished !== undefined;
  } catch {
    // A phone with no room must still change screens.
  }
}

/**
 * Notes which form would be lost if the app were ended now.
 * @param {string} [title] None, if no form would be.
 */
export function noteUnfinished(title) {
  if (title) store({ title, at: siteNow() });
  else if (noted) store(undefined);
}

/** Shows the note that the last start left, until it is closed. */
export function showUnfinished() {
  const { unfinished } = settings();
  if (!unfinished) return;
  const close = () => {
    store(undefined);
    notice.remove();
  };
  const text = t("start.unfinished", { title: unfinished.title, time: when(unfinished.at) });
  const notice = h("p", { class: "problem", role: "alert" }, text, " ", button(t("roles.close"), close));
  part("banners").after(notice);
}
