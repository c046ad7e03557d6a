// The records of revoked phones and servers, which stay out of the history until the operator accepts them.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { headings } from "../headings.js";
import { card, careful, table } from "../ui.js";
import { count, moment, number } from "../words.js";
import { theftCard } from "./theft.js";

/** @import { Held, HeldAct, Screen, Status } from "../types.js" */

/** @typedef {{events: Held[], total: number, rejected?: Held[], acts: HeldAct[]}} Reviews */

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
const cells = (held) => [
  held.author,
  moment(held.time),
  [held, ...(held.also ?? [])].map((entity) => entity.key).join(", "),
  held.kind.replaceAll("_", " "),
  [content(held), held.in_history && h("p", { class: "warn" }, "It is in the chart already, and flagged there.")],
];

/** @param {HeldAct} held */
const actRow = ({ id, act, shut_out: shutOut, counted, instead }) => [
  act,
  shutOut
    ? `${shutOut} is shut out`
    : counted
      ? "Its gaps are listed"
      : instead
        ? `Not in force. It clashed with ${instead}.`
        : "Not in force",
  [
    shutOut && careful("Revoke", `Revoke ${shutOut} for good?`, () => call("POST", "revocations", { phone: shutOut })),
    careful("Dismiss", `Dismiss ${act}?`, () => call("POST", "dismissals", { ids: [id] })),
  ],
];

/** @param {HeldAct[]} acts */
const actsCard = (acts) =>
  card(
    acts.some((act) => act.instead) ? "Acts to decide on" : "Acts of a revoked server",
    acts.some((act) => !act.instead) && h("p", {}, "A revoked server's acts may be the site's own, or a thief's."),
    acts.some((act) => act.instead) &&
      h("p", {}, "Acts clash when each is made on a server that has not heard of the other."),
    h("p", {}, "Make again those that you want, and dismiss the others."),
    table(["Act", "Meanwhile", ""], acts.map(actRow)),
  );

/** What can be done with ticked records. */
const verdicts = {
  accept: {
    label: "Accept the ticked records",
    question: (/** @type {string} */ records) => `Put ${records} into the charts? This cannot be undone.`,
    path: "acceptances",
    done: "accepted",
  },
  reject: {
    label: "Reject the ticked records",
    question: (/** @type {string} */ records) =>
      `Set ${records} aside as false? Nothing is deleted, and you can still accept them.`,
    path: "rejections",
    done: "rejected",
  },
};

/** @typedef {typeof verdicts.accept} Verdict */

/**
 * Makes the drawing function of a table of records to tick. Ticks are kept by id, so they stay when the table changes.
 * @param {Verdict[]} choices
 * @param {HTMLElement} outcome Where to say what has been done.
 */
function tickList(choices, outcome) {
  /** @type {Map<string, HTMLInputElement>} */
  let boxes = new Map();

  /** @param {Verdict} verdict */
  async function decide({ question, path, done }) {
    fill(outcome);
    const ids = [...boxes].filter(([, box]) => box.checked).map(([id]) => id);
    if (ids.length === 0) throw new Error("Tick the records that someone who answers for them has checked.");
    if (!confirm(question(count(ids.length, "record")))) return;
    await call("POST", path, { ids });
    fill(outcome, `${count(ids.length, "record")} ${done}.`);
  }

  const problem = h("p", { class: "problem", role: "alert" });
  const buttons = choices.map((verdict) => {
    const onclick = () =>
      decide(verdict).then(
        () => fill(problem),
        (/** @type {Error} */ error) => fill(problem, error.message),
      );
    return [" ", h("button", { onclick }, verdict.label)];
  });
  const tickAll = h("button", { onclick: () => boxes.forEach((box) => (box.checked = true)) }, "Tick all");

  return (/** @type {Held[]} */ events, /** @type {number} */ total) => {
    const boxOf = (/** @type {Held} */ held) =>
      boxes.get(held.id) ?? h("input", { type: "checkbox", "aria-label": `Tick ${held.kind} of ${held.key}` });
    boxes = new Map(events.map((held) => [held.id, boxOf(held)]));
    const rows = events.map((held) => [boxes.get(held.id), ...cells(held)]);
    return (
      events.length > 0 && [
        table(["", "Phone", "Its time", "Chart", "Kind", "What it says"], rows),
        total > events.length &&
          h(
            "p",
            {},
            `These are the first ${number(events.length)} of ${number(total)}. "lifeboat review list" gives all.`,
          ),
        problem,
        h("p", {}, tickAll, buttons),
      ]
    );
  };
}

/** @returns {Screen} */
export function reviewScreen() {
  const [waiting, others] = [h("div"), h("div")];
  const outcome = h("p", { class: "good", role: "status" });
  const waitingList = tickList([verdicts.accept, verdicts.reject], outcome);
  const rejectedList = tickList([{ ...verdicts.accept, label: "Accept them after all" }], outcome);
  const theft = theftCard();
  let drawnFor = "";

  /** @param {Status} status */
  async function draw(status) {
    const { events, total, rejected = [], acts } = /** @type {Reviews} */ (await call("GET", "reviews"));
    const rejectedTable = rejectedList(rejected, status.rejected);
    fill(waiting, waitingList(events, total) || h("p", {}, "No record is waiting."));
    fill(
      others,
      acts.length > 0 && actsCard(acts),
      rejectedTable && card("Rejected", h("p", {}, "These are kept, and stay out of the charts."), rejectedTable),
    );
  }

  const advice =
    "These came from a revoked phone or server, or from a phone that may not write, so they may be false. They stay out of the charts unless you accept them.";
  return {
    before: h("div", {}, card(headings.review, h("p", {}, advice), outcome, waiting), others, theft.element),
    async live(status) {
      theft.show(status);
      // One record may come as another is decided, and then only the count of acts shows it.
      const counts = `${status.for_review} ${status.rejected} ${status.held_acts} ${status.acts}`;
      if (counts !== drawnFor) await draw(status);
      drawnFor = counts;
      return h("div");
    },
  };
}
