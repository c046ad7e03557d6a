// The records of revoked phones and servers, which stay out of the history until the operator accepts them.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { headings } from "../headings.js";
import { card, careful, form, table } from "../ui.js";
import { count, moment, number } from "../words.js";

/** @import { Held, HeldAct, Screen } from "../types.js" */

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

/** @param {HeldAct} held */
const actRow = ({ id, act, shut_out: shutOut }) => [
  act,
  shutOut ? `${shutOut} is shut out` : "Not in force",
  [
    shutOut && careful("Revoke", `Revoke ${shutOut} for good?`, () => call("POST", "revocations", { phone: shutOut })),
    careful("Dismiss", `Dismiss ${act}?`, () => call("POST", "dismissals", { ids: [id] })),
  ],
];

/** @param {HeldAct[]} acts */
const actsCard = (acts) =>
  card(
    "Acts of a revoked server",
    h("p", {}, "These may be the site's own, or a thief's. Make again those that you want, and dismiss the others."),
    table(["Act", "Meanwhile", ""], acts.map(actRow)),
  );

/** @returns {Screen} */
export function reviewScreen() {
  // The list is drawn again only when its length changes, so that ticks stay where they are.
  const list = h("div");
  const outcome = h("p", { class: "good", role: "status" });
  const heldActs = h("div");
  let drawnFor = "";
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
    const { events, total, acts } = /** @type {{events: Held[], total: number, acts: HeldAct[]}} */ (
      await call("GET", "reviews")
    );
    fill(heldActs, acts.length > 0 && actsCard(acts));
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
    before: h("div", {}, card(headings.review, h("p", {}, advice), outcome, list), heldActs),
    async live({ for_review: records, held_acts: acts }) {
      const waiting = `${records} ${acts}`;
      if (waiting !== drawnFor) await draw();
      drawnFor = waiting;
      return h("div");
    },
  };
}
