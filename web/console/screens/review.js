// The records of revoked phones and servers, which stay out of the history until the operator accepts them.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { headings } from "../headings.js";
import { card, form, table } from "../ui.js";
import { count, moment, number } from "../words.js";

/** @import { Held, Screen } from "../types.js" */

/** @param {unknown} value */
const text = (value) => (typeof value === "string" ? value : JSON.stringify(value));

/** @param {Held} held */
function content({ body }) {
  if (typeof body !== "object" || body === null) return text(body);
  return Object.entries(body)
    .map(([name, value]) => `${name.replaceAll("_", " ")}: ${text(value)}`)
    .join("; ");
}

/** @param {Held} held */
const row = (held) => [
  h("input", { type: "checkbox", value: held.id, "aria-label": `Accept ${held.kind} of ${held.key}` }),
  held.author,
  moment(held.time),
  [held, ...(held.also ?? [])].map((entity) => entity.key).join(", "),
  held.kind.replaceAll("_", " "),
  [content(held), held.in_history && h("p", { class: "warn" }, "It is in the chart already, and flagged there.")],
];

/** @returns {Screen} */
export function reviewScreen() {
  // The list is drawn again only when its length changes, so that ticks stay where they are.
  const list = h("div");
  const outcome = h("p", { class: "good", role: "status" });
  let drawnFor = -1;
  const boxes = () => [...list.querySelectorAll("input")];

  async function accept() {
    const ids = boxes()
      .filter((box) => box.checked)
      .map((box) => box.value);
    if (ids.length === 0) throw new Error("Tick the records that someone who answers for them has checked.");
    if (!confirm(`Put ${count(ids.length, "record")} into the charts? This cannot be undone.`)) return;
    await call("POST", "acceptances", { ids });
    fill(outcome, `${count(ids.length, "record")} accepted.`);
  }

  async function draw() {
    const { events, total } = /** @type {{events: Held[], total: number}} */ (await call("GET", "reviews"));
    if (total === 0) return fill(list, h("p", {}, "No record is waiting."));
    const tickAll = () => boxes().forEach((box) => (box.checked = true));
    fill(
      list,
      form(
        "Accept the ticked records",
        accept,
        table(["", "Phone", "Its time", "Chart", "Kind", "What it says"], events.map(row)),
        total > events.length &&
          h(
            "p",
            {},
            `These are the first ${number(events.length)} of ${number(total)}. "lifeboat review list" gives all.`,
          ),
        h("p", {}, h("button", { type: "button", onclick: tickAll }, "Tick all")),
      ),
    );
  }

  const advice =
    "These came from a revoked phone or server, so a thief may have written them. Any that you leave stay here, and out of the charts.";
  return {
    before: card(headings.review, h("p", {}, advice), outcome, list),
    async live({ for_review: waiting }) {
      if (waiting !== drawnFor) await draw();
      drawnFor = waiting;
      return h("div");
    },
  };
}
