// After a raid: make this machine the server, take in the survivors, revoke the rest, and say what was lost.
import { fill, h } from "../../common/dom.js";
import { call, longPatience, Refusal } from "../api.js";
import { card, careful, field, form, kitInput, qr, refresh, table } from "../ui.js";
import { count, moment, some, today, zoneNote } from "../words.js";

/** @import { Screen } from "../types.js" */

/** @typedef {{name: string, about: string, calling: boolean}} Device */
/**
 * @typedef {object} Loss
 * @property {"" | "choosing" | "gathering" | "done"} stage
 * @property {boolean} can_choose
 * @property {string} url
 * @property {string} [zone]
 * @property {string} [now]
 * @property {Device[]} phones
 * @property {Device[]} servers
 * @property {string[]} [consequences]
 * @property {string} [waiting]
 * @property {string[]} [absent]
 */
/**
 * @typedef {object} Report
 * @property {string} site
 * @property {string} seized
 * @property {string[]} done
 * @property {string[]} lost
 * @property {string[]} next
 * @property {{key: string, name: string, ward: string, bed?: string, why: string}[]} charts
 */

/** The kit, from when it is given until the last step. Only this page's memory has it. */
let kitText = "";

/**
 * @param {string} name
 * @param {object} [more]
 */
const step = async (name, more) =>
  /** @type {Loss} */ (await call("POST", "site-loss", { step: name, kit: kitText, ...more }, longPatience));

/**
 * A step that restarts the server may have its answer cut off.
 * @param {unknown} error
 */
function unlessCutOff(error) {
  if (!(error instanceof Refusal && error.status === 0)) throw error;
}

/** @param {Loss} loss */
function start(loss) {
  const kit = kitInput();
  async function begin() {
    const given = await kit.read();
    await step("begin", { kit: given }).catch(unlessCutOff);
    kitText = given;
  }
  const begun = loss.stage === "choosing" || loss.stage === "gathering";
  return card(
    begun ? "Give the kit to go on" : "Make this machine the server",
    !begun && [
      h("p", {}, "Use this if the site was overrun, and its phones or servers may be in other hands."),
      h("p", {}, "You will say when that was, and which devices are safe. Nothing is revoked until you confirm."),
    ],
    form(begun ? "Go on" : "Begin", begin, kit.element),
  );
}

/** A list to tick, which grows without losing its ticks. None is ticked at first, since a thief's device can call too. */
function ticks() {
  const element = h("div", { class: "ticks" });
  /** @type {Map<string, {box: HTMLInputElement, note: HTMLElement, row: HTMLElement}>} */
  const rows = new Map();
  /** @param {Device[]} devices */
  function show(devices) {
    for (const { name, about, calling } of devices) {
      let entry = rows.get(name);
      if (!entry) {
        const [box, note] = [h("input", { type: "checkbox", "aria-label": name }), h("em")];
        entry = { box, note, row: h("label", { class: "tick" }, box, h("bdi", {}, name), " ", note) };
        rows.set(name, entry);
        element.append(entry.row);
      }
      const text = [!name.startsWith(about) && about, calling && "calling"].filter(Boolean).join(", ");
      if (entry.note.textContent !== text) fill(entry.note, text);
      entry.row.classList.toggle("calling", calling);
    }
  }
  function tickCalling() {
    for (const { box, row } of rows.values()) box.checked ||= row.classList.contains("calling");
  }
  const ticked = () => [...rows].filter(([, { box }]) => box.checked).map(([name]) => name);
  return { element, show, tickCalling, ticked };
}

function choice() {
  const at = h("input", { type: "datetime-local", step: 1, required: true });
  const [phones, servers, clock, confirmation] = [ticks(), ticks(), h("p", { class: "quiet" }), h("div")];
  const chosen = () => ({ at: at.value, phones: phones.ticked(), servers: servers.ticked() });
  async function preview() {
    const asked = chosen();
    const { consequences = [] } = await step("preview", asked);
    const lines = consequences.map((line) => h("p", {}, line));
    const revoke = form("Revoke the rest for good", () => step("choose", asked));
    fill(confirmation, card("This cannot be undone", lines, revoke));
    confirmation.scrollIntoView();
  }
  const tickCalling = () => (phones.tickCalling(), fill(confirmation));
  const questions = form(
    "Check my answers",
    preview,
    field("The earliest time at which a device may have been taken", at),
    clock,
    h("h2", {}, "Phones that are safe"),
    h("p", {}, "Tick each one that your own people have, here or elsewhere. A thief's phone can be calling too."),
    h("p", {}, h("button", { type: "button", onclick: tickCalling }, "Tick the phones that are calling")),
    phones.element,
    h("h2", {}, "Other servers that are safe"),
    servers.element,
  );
  questions.addEventListener("input", () => fill(confirmation));
  /** @param {Loss} loss */
  function show(loss) {
    phones.show(loss.phones);
    servers.show(loss.servers);
    fill(clock, `It is now ${moment(loss.now ?? "")} in ${loss.zone}.`);
  }
  return { element: h("div", {}, card("Name the survivors", questions), confirmation), show };
}

/**
 * @param {string} title
 * @param {string[]} lines
 * @param {"ul" | "ol"} tag
 */
const section = (title, lines, tag) => [
  h("h2", {}, title),
  h(
    tag,
    {},
    lines.map((line) => h("li", {}, line)),
  ),
];

/** @param {Report} report */
const reportPage = (report) =>
  h(
    "section",
    { class: "card proof" },
    h("h1", {}, `The loss of ${report.site}`),
    h("p", {}, `It was lost on ${moment(report.seized)}. This page is of ${today()}. ${zoneNote()}`),
    h("p", {}, report.done.join(" ")),
    section("What is lost", report.lost, "ul"),
    section("What to do next", report.next, "ol"),
    h("h2", {}, `Charts to check: ${report.charts.length}`),
    report.charts.length > 0 &&
      table(
        ["Wristband", "Name", "Ward", "Bed", "Why", "Checked by"],
        report.charts.map((chart) => [h("bdi", {}, chart.key), chart.name, chart.ward, chart.bed, chart.why, ""]),
      ),
  );

/** @param {() => void} again */
async function result(again) {
  const report = /** @type {Report} */ (await call("GET", "site-loss-report", undefined, longPatience));
  const links = Object.entries({
    "#enrol": "Enrol new phones",
    "#review": "Held for review",
    "#kit": "Change the kit",
  });
  return h(
    "div",
    {},
    h(
      "p",
      { class: "screen-only buttons" },
      h("button", { class: "primary", onclick: () => print() }, "Print"),
      links.map(([href, label]) => h("a", { class: "button", href }, label)),
      h("button", { onclick: again }, "There was another raid"),
    ),
    reportPage(report),
  );
}

/**
 * @param {Loss} loss
 * @param {() => void} goOn
 */
const gathering = ({ waiting, absent = [] }, goOn) =>
  card(
    "Taking in the survivors",
    h("p", { role: "status" }, waiting),
    absent.length > 0 && [
      h("p", {}, `Waiting for ${count(absent.length, "device")}: ${some(absent, 20)}.`),
      h("p", { class: "quiet" }, "They can still come later, but some of what they bring may then need review."),
      h("button", { onclick: goOn }, "Go on without them"),
    ],
  );

/** A place that is drawn again only when its key changes, so that what has been typed there stays. */
const placeFor = () => {
  let key = "";
  const element = h("div");
  /**
   * @param {string} wanted
   * @param {() => HTMLElement | Promise<HTMLElement>} make
   */
  async function show(wanted, make) {
    if (wanted !== key) fill(element, await make());
    key = wanted;
  }
  return { element, show };
};

/**
 * @param {import("../types.js").Addresses} addresses
 * @returns {Screen}
 */
export function siteLost({ server }) {
  const [place, title, guide] = [placeFor(), h("h1", { class: "screen-only" }, "The site was lost"), h("div")];
  const questions = choice();
  let [goOn, anotherRaid] = [false, false];
  addEventListener("hashchange", () => (kitText = ""), { once: true });
  async function cancel() {
    await step("cancel").catch(unlessCutOff);
    location.hash = "#overview";
  }
  /** @param {Loss} loss */
  const callThem = (loss) =>
    card(
      "Open the app on every surviving phone",
      h(
        "div",
        { class: "beside" },
        h(
          "div",
          {},
          h("p", {}, "Put them on this machine's network. If one says No server, have it scan this code."),
          loss.stage === "choosing" &&
            h(
              "p",
              {},
              "Each is then marked as calling. It still says that no server answers, until you revoke the rest.",
            ),
          h("p", { class: "address" }, server.url),
          !loss.can_choose && h("p", { class: "warn" }, "This machine does not have the list of devices yet."),
          loss.stage === "choosing" &&
            careful("Cancel", "Make this machine what it was? Nothing has been revoked.", cancel),
        ),
        qr(server),
      ),
    );
  async function live() {
    let loss = /** @type {Loss} */ (await call("GET", "site-loss"));
    if (loss.stage === "gathering" && kitText) loss = await step("finish", { go_on: goOn });
    if (loss.stage === "gathering") anotherRaid = false;
    const over = loss.stage === "done" && !anotherRaid;
    if (over) kitText = "";
    refresh(guide, h("div", {}, !over && kitText !== "" && callThem(loss)));
    if (over) await place.show("result", () => result(() => (anotherRaid = true)));
    else if (!kitText) await place.show("kit", () => start(loss));
    else if (loss.stage === "gathering") {
      await place.show(JSON.stringify([loss.waiting, loss.absent]), () => gathering(loss, () => (goOn = true)));
    } else if (loss.can_choose) {
      questions.show(loss);
      await place.show("choice", () => questions.element);
    } else await place.show("nothing", () => h("div"));
    return h("div");
  }
  return { before: [title, guide, place.element], live, anyRole: true };
}
