// Where the site stands: during a rebuild, and on an ordinary day.
import { h } from "../../common/dom.js";
import { call, Refusal } from "../api.js";
import { headings } from "../headings.js";
import { sparingly } from "../sparingly.js";
import { card, careful } from "../ui.js";
import { count, moment, some } from "../words.js";
import { checkpointVerdict } from "./checkpoint.js";
import { gapCards, tooManyCard, unheardCard } from "./gaps.js";
import { addressCard, moveCard, moveVerdict, strandedByMove } from "./network.js";
import { readinessCards } from "./readiness.js";
import { rebuildCard } from "./rebuild.js";
import { rehearsalCard } from "./rehearsal.js";
import { newServerNotices } from "./servers.js";
import { zoneCard } from "./zone.js";

/** @import { Exposure, Gaps, Screen, Status } from "../types.js" */

/** Early in a rebuild nearly everything is missing, and listing it would only slow the server. */
const mostToList = 100_000;
/** With more than this, the page would stand still for seconds each time it asked for the list. */
const mostToListAfterwards = 2_000_000;

/** @returns {Screen} */
export function overview() {
  const rebuild = rebuildCard();
  const zone = zoneCard();
  const [gaps, exposure] = [sparingly("gaps?limit=10"), sparingly("exposure")];
  /** @param {Status} status */
  async function live(status) {
    zone.show(status);
    if (status.closed) return closed(status);
    const rebuilding = status.state === "rebuilding";
    const lacking = status.missing > 0 || status.unheard.length > 0;
    const listable = status.missing < (rebuilding ? mostToList : mostToListAfterwards);
    const listed = lacking && listable && /** @type {Gaps | undefined} */ (await gaps(status).catch(unlessWithheld));
    return h(
      "div",
      {},
      standing(status),
      moveCard(status),
      !status.phones.some((phone) => phone.online) && noPhones(status),
      (rebuilding || status.missing > 0) && status.pages.length > 0 && rebuild(status),
      h(
        "div",
        { class: "columns" },
        lacking && (listed ? gapCards(listed) : unheardCard(status)),
        !listable && !rebuilding && tooManyCard(status),
        !rebuilding && readinessCards(status, /** @type {Exposure} */ (await exposure(status))),
        !rebuilding && rehearsalCard(status),
        !status.role.moved && addressCard(status),
      ),
    );
  }
  return { live, after: zone.element };
}

/**
 * Until a phone has come, the server shows no record to an older sign-in. The rest of the page says how to bring one.
 * @param {unknown} error
 */
function unlessWithheld(error) {
  if (!(error instanceof Refusal && error.status === 503)) throw error;
}

/**
 * The phones no longer keep anything, so only what is amiss at the server is still worth saying.
 * @param {Status} status
 */
async function closed(status) {
  const { unarchived } = /** @type {{unarchived: number}} */ (await call("GET", "closing"));
  return h(
    "div",
    {},
    card(
      "The mission is closed",
      h("p", {}, "Its phones erase themselves. ", h("a", { href: "#close" }, "See which have")),
      unarchived > 0 &&
        h("p", { class: "problem" }, `In no archive: ${count(unarchived, "record")}. Save and check the files again.`),
      status.missing > 0 &&
        h("p", { class: "warn" }, h("a", { href: "#missing" }, `${count(status.missing, "record")} missing`), "."),
      exceptions(status),
      problems(status),
    ),
  );
}

/**
 * Asking for more phones helps only while records are awaited, and there is a phone left to ask.
 * @param {Status} status
 */
const waitsForPhones = ({ waiting_for_phones: waiting, state, phones }) =>
  waiting > 0 &&
  (state === "rebuilding" || state === "gaps") &&
  phones.some((phone) => !phone.online && !phone.revoked && !phone.written_off);

/**
 * Phones in pockets make a claim stale on an ordinary day. It is news only when too few are left to save a write.
 * @param {Status} status
 */
const outOfTouch = (status) => status.stale && status.phones.filter((phone) => phone.online).length < 3;

/**
 * @param {Status} status
 * @returns {[title: string, text: string]}
 */
export function verdict(status) {
  const unheard = `${count(status.unheard.length, "phone")} not heard from yet: ${some(status.unheard)}.`;
  if (waitsForPhones(status)) {
    return [
      `${headings.openTheApp} ${count(status.waiting_for_phones, "more phone")}`,
      "Any of the site's phones will do. Keep it open on those that are connected. Staff can read and write already.",
    ];
  }
  if (status.roll_call) {
    const { phones, among, until } = status.roll_call;
    const which =
      among.length > 0 ? `These were in use last: ${some(among, 12)}.` : "Any of the site's phones will do.";
    return [
      `${headings.openTheApp} ${count(phones, "more phone")}`,
      `They may have newer records. ${which} Without them, the server goes on at ${moment(until)}.`,
    ];
  }
  if (outOfTouch(status) && status.state !== "rebuilding" && status.state !== "gaps") {
    return [headings.outOfTouch, `This server can vouch only for what was written by ${moment(status.as_of)}.`];
  }
  switch (status.state) {
    case "rebuilding":
      return status.stamping
        ? [headings.rebuilding, "Staff can read and write already. Ask everyone to keep the app open."]
        : [headings.waiting, "The rebuild starts when a phone of this site connects."];
    case "gaps":
      return [headings.gaps, `${count(status.missing, "record")} that no phone within reach has.`];
    case "caught-up":
      return [
        headings.caughtUp,
        `Nothing is known to be missing, but there may be more. ${status.unheard.length ? unheard : ""}`,
      ];
    default:
      return [status.except.length > 0 ? headings.excepted : headings.whole, `As of ${moment(status.as_of)}.`];
  }
}

/**
 * After a raid most of the phones are exceptions, so many that are alike share a line.
 * @param {Status} status
 */
function exceptions(status) {
  const mostApart = 10;
  let lines = status.except;
  for (const fate of ["revoked", "written off"]) {
    const pattern = new RegExp(`^phone (.*), ${fate}$`);
    const names = lines.flatMap((line) => pattern.exec(line)?.[1] ?? []);
    if (names.length > mostApart) {
      lines = [
        `${count(names.length, "phone")}, ${fate}: ${some(names)}`,
        ...lines.filter((line) => !pattern.test(line)),
      ];
    }
  }
  return lines.map((exception) => h("p", { class: "warn" }, `Except: ${exception}.`));
}

/** @param {Status} status */
function problems(status) {
  const all = [
    ...newServerNotices(status),
    status.thin?.warning,
    ...(status.role.warnings ?? []),
    status.role.key_on_disk &&
      status.events > 0 &&
      (status.closed
        ? "A thief could read this server, because its key is on its disk: a closed mission has no phones to hold it."
        : "A thief could read this server, because its key stays on its disk until three phones have connected."),
    status.role.disk_error && `${headings.diskFailed}: ${status.role.disk_error}`,
    status.damage.length > 0 && `${headings.damage}, and is fetched again: ${some(status.damage, 2)}`,
    status.for_review > 0 && [
      `${headings.review}: ${count(status.for_review, "record")} from revoked phones or servers. `,
      h("a", { href: "#review" }, "Review them"),
    ],
    status.held_acts > 0 && [
      `${headings.review}: ${count(status.held_acts, "act")} that clashed, or that a revoked server made. `,
      h("a", { href: "#review" }, "Decide on them"),
    ],
  ];
  return all.map((problem) => (problem ? h("p", { class: "problem" }, problem) : null));
}

/**
 * Whether another server has led the site. If it died young, it left no checkpoint.
 * @param {Status} status
 */
const hasPredecessor = ({ servers }) => (servers ?? []).some((server) => !server.this && Boolean(server.last_term));

/**
 * Whether the verdict would ask staff to open the app, which does nothing for a phone that has lost the server's address.
 * @param {Status} status
 */
const awaitsPhones = (status) =>
  waitsForPhones(status) || Boolean(status.roll_call) || outOfTouch(status) || !status.stamping;

/** @param {Status} status */
function standing(status) {
  const [title, text] = awaitsPhones(status) && strandedByMove(status) ? moveVerdict(status) : verdict(status);
  const [tone, proved] = status.checkpoint ? checkpointVerdict(status.checkpoint) : [];
  const online = status.phones.filter((phone) => phone.online).length;
  return h(
    "section",
    { class: "standing", "data-state": outOfTouch(status) && status.state === "whole" ? "stale" : status.state },
    h("h1", { role: "status" }, title),
    h("p", {}, text),
    status.checkpoint && h("p", { class: tone }, proved),
    status.stamping && exceptions(status), // until a phone has come there is no claim to qualify, and nothing can be confirmed
    status.stamping &&
      status.except.some((exception) => exception.includes("confirm-roster")) &&
      careful(
        "The list of phones is complete",
        "Does Phones list every phone that was ever enrolled at this site?",
        () => call("POST", "roster-confirmations", {}),
      ),
    problems(status),
    status.role.site_lost && h("p", {}, h("a", { class: "button", href: "#lost" }, "The site was lost")),
    h("p", { class: "quiet" }, `${count(status.events, "record")} held. ${count(online, "phone")} connected.`),
    (status.checkpoint || hasPredecessor(status) || status.state !== "whole" || status.missing > 0) &&
      h("a", { class: "button", href: "#proof" }, "The rebuild's report"),
  );
}

/** @param {Status} status */
function noPhones(status) {
  const { url = location.origin, moved } = status.role;
  if (status.stamping && status.phones.length === 0) {
    return card("No phones yet", h("a", { class: "button primary", href: "#enrol" }, "Enrol the first phones"));
  }
  const loopback = /^(localhost|127\..*|\[::1\])$/.test(new URL(url).hostname);
  const address = h("strong", { class: "address" }, url);
  const causes = [
    loopback && [
      "Only this machine can reach the address. Connect it to the network, and start it with --listen :7443.",
    ],
    !moved && [
      "Is the address the one that the phones know? This server is at ",
      address,
      ". If the kit's page has another, give this machine that one, in the router or its network settings.",
      " Failing that, staff press “Scan new address” in the app, and scan the code below or on ",
      h("a", { href: "#network" }, "the poster"),
      ".",
    ],
    ["Is the app open? A phone only connects while it is on the screen."],
    [
      "Have Android phones left the Wi-Fi? They do when it has no internet. Join it again, choose to stay connected, and if need be turn mobile data off.",
    ],
    ["Is this machine's date right, and the phones'? iPhones refuse a server whose clock is over a year from theirs."],
    ["Are this machine and the phones on the same Wi-Fi, with no guest network or firewall between them?"],
    !status.stamping && [`Was it the right kit? Phones ignore a server that was made with another site's.`],
  ];
  return card(
    headings.noPhones,
    h(
      "ol",
      {},
      causes.map((cause) => cause && h("li", {}, cause)),
    ),
  );
}
