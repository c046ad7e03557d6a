// The live map of the history filling in.
import { h } from "../../common/dom.js";
import { card } from "../ui.js";
import { duration, number, some } from "../words.js";

/** @import { Page, Status } from "../types.js" */

const fills = { held: "All here", essential: "Allergies, orders and blood", begun: "Begun", absent: "Not yet" };

/** @param {Page} page */
function fill(page) {
  if (page.held === page.length) return "held";
  if (page.essential === page.length) return "essential";
  return page.known > 0 ? "begun" : "absent";
}

/** Estimates the time left from the pace of the last few readings. */
function estimator() {
  /** @type {{at: number, held: number}[]} */
  let readings = [];
  return (/** @type {number} */ held, /** @type {number} */ left) => {
    const now = { at: performance.now() / 1000, held };
    readings = [...readings.slice(-8), now];
    const [first = now] = readings;
    return held > first.held ? (left * (now.at - first.at)) / (held - first.held) : undefined;
  };
}

/** Makes the card's drawing function, which remembers the pace. */
export function rebuildCard() {
  const estimate = estimator();
  return (/** @type {Status} */ status) => {
    const all = status.pages.reduce((sum, page) => sum + page.length, 0);
    const held = all - status.missing;
    const seconds = estimate(held, status.missing);
    const senders = status.phones
      .filter((phone) => phone.sending)
      .map((phone) => phone.name + (phone.slow ? " (slow)" : ""));
    const moving = status.state === "rebuilding" && status.missing > 0 && senders.length > 0 && seconds !== undefined;
    return card(
      "The history, oldest first",
      h("progress", { max: all, value: held, "aria-label": "Records held" }),
      h(
        "p",
        {},
        `${number(held)} of ${number(all)} records. `,
        h("strong", {}, moving && `About ${duration(seconds)} left.`),
      ),
      h(
        "div",
        { class: "map" },
        status.pages.map((page) =>
          h("span", { class: `cell ${fill(page)}`, title: `${number(page.held)} of ${number(page.length)}` }),
        ),
      ),
      h(
        "p",
        { class: "legend quiet" },
        Object.entries(fills).map(([name, text]) => h("span", {}, h("span", { class: `cell ${name}` }), ` ${text}`)),
      ),
      h("p", {}, senders.length > 0 ? `Sending now: ${some(senders)}.` : "No phone is sending now."),
    );
  };
}
