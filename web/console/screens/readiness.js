// An ordinary day: what a death of the server would cost now.
import { h } from "../../common/dom.js";
import { card, table } from "../ui.js";
import { count, day, duration, moment, number, some } from "../words.js";
import { carriedCard, hubsCard } from "./copies.js";

/** @import { Exposure, Status, UsbCopy } from "../types.js" */

/**
 * @param {Status} status
 * @param {Exposure} exposure
 */
export const readinessCards = (status, exposure) => [
  carriedCard(status),
  (exposure.phones_needed > 0 || exposure.warnings.length > 0) && promise(exposure),
  exposure.room && room(exposure.room, exposure.room_until),
  exposure.large_bodies && photos(exposure.large_bodies),
  couldLose(exposure),
  loss(exposure),
  hubsCard(exposure),
  replacement(status),
  exposure.ages.length > 0 && copies(exposure),
];

/**
 * @param {"good" | "warn" | "bad"} tone
 * @param {string} text
 */
const say = (tone, text) => h("span", { class: tone }, text);

/**
 * @param {number} records
 * @param {"warn" | "bad"} tone
 */
const lost = (records, tone = "bad") =>
  records === 0 ? say("good", "Nothing") : say(tone, `Up to ${count(records, "record")}`);

/** @param {Exposure} exposure */
const leftOut = ({ uncounted }) =>
  uncounted > 0 &&
  h("p", { class: "quiet" }, `Copies on ${count(uncounted, "phone")} not heard lately are not counted.`);

/** @param {Exposure} exposure */
function couldLose({ phones, can_lose, newest_can_lose, pictures_can_lose }) {
  /** @type {[string, number | undefined][]} */
  const kinds = [
    ["The older records", can_lose],
    [can_lose === undefined ? "The records" : "The newest records", newest_can_lose],
    ["Photos", pictures_can_lose],
  ];
  /** @param {number} most */
  const spare = (most) => (most > 0 ? `Any ${number(most)} of the ${count(phones, "phone")}` : "No phone to spare");
  const rows = kinds.flatMap(([kind, most]) => (most === undefined ? [] : [[kind, spare(most)]]));
  return (
    rows.length > 0 &&
    card(
      "How many phones the site could lose",
      table(["To keep all of", "It could lose, with the server"], rows),
      h(
        "p",
        { class: "quiet" },
        "A new record starts on three phones, and reaches the others at their next sync. So losing more than this usually costs the last few minutes.",
      ),
    )
  );
}

/** @param {Exposure} exposure */
const loss = (exposure) =>
  card(
    "If the server died now",
    table(
      ["Along with", "What would be lost"],
      [
        ["No phone", lost(exposure.server)],
        ["Any one phone", lost(exposure.one_phone)],
        ["Any two phones", lost(exposure.two_phones)],
        [exposure.worst_ward ? `A whole ward (${exposure.worst_ward})` : "A whole ward", lost(exposure.ward)],
        exposure.listening > 0 && ["Every hub", lost(exposure.with_hubs)],
        ["Every phone on this shift", lost(exposure.shift, "warn")],
        ["Every phone that is not connected now", lost(exposure.away, "warn")],
      ].filter((row) => row !== false),
    ),
    h(
      "p",
      { class: "quiet" },
      "This counts the phones alone, not a spare or a USB copy. This shift is the phones heard in the last four hours.",
    ),
    leftOut(exposure),
  );

/** @param {Exposure} exposure */
function promise(exposure) {
  const { phones_needed: needed, phones_needed_for_essentials: essentials, counted_phones, warnings } = exposure;
  const { never_freshest: neverFreshest, promised_until: until, synced_by: syncedBy } = exposure;
  const any = `Any ${number(needed)} of these ${count(counted_phones.length, "phone")}`;
  return card(
    "Phones for a rebuild",
    needed > 0 && [
      h(
        "p",
        {},
        say(warnings.length > 0 ? "warn" : "good", any),
        " can rebuild everything up to the last sync of the freshest among them.",
      ),
      h(
        "p",
        { class: "quiet" },
        "A newer saved record needs one of the three phones that keep it.",
        syncedBy && ` The one that synced longest ago did so at ${moment(syncedBy)}.`,
        neverFreshest.length > 0 && ` These lack the newest records, so one must be another: ${some(neverFreshest)}.`,
        until && ` Records from after ${moment(until)} may need more phones.`,
        essentials < needed && ` Any ${number(essentials)} bring back allergies, orders and blood.`,
      ),
      h("details", {}, h("summary", {}, "Which phones"), h("p", {}, counted_phones.join(", "))),
    ],
    warnings.map((warning) => h("p", { class: "problem" }, warning)),
  );
}

/**
 * @param {NonNullable<Exposure["room"]>} room
 * @param {string} [until] A date, such as 2027-03-01.
 */
function room({ history_bytes, capacity_bytes, warning, forecast }, until) {
  const percent = Math.floor((100 * history_bytes) / capacity_bytes);
  return card(
    "Room on phones",
    h("p", {}, say(warning ? "warn" : "good", `${percent}% used`), " of what they can keep safe."),
    forecast && until
      ? h(
          "p",
          {},
          `${count(forecast.days_left, "day")} of room left at today's rate. It will run short on ${day(until)}.`,
        )
      : null,
    forecast?.advice ? h("p", {}, forecast.advice) : null,
    warning ? h("p", { class: "problem" }, warning) : null,
  );
}

/** @param {number} bytes */
const megabytes = (bytes) => `${number(Math.round(bytes / 1e6))} MB`;

/** @param {NonNullable<Exposure["large_bodies"]>} large */
const photos = ({ kept_bytes, left_bytes, bytes_per_day, waiting, kept_elsewhere, add_bytes, until, advice }) =>
  card(
    "Room for photos",
    h(
      "p",
      {},
      waiting > 0
        ? say("bad", `No room for ${count(waiting, "photo")}`)
        : say(add_bytes > 0 ? "warn" : "good", `Room for ${megabytes(left_bytes)} more`),
      `. The phones keep ${megabytes(kept_bytes)}, and ${megabytes(bytes_per_day)} came in the last day.`,
    ),
    until ? h("p", {}, `At that rate the room will end on ${day(until)}.`) : null,
    kept_elsewhere > 0 ? h("p", {}, `A spare, a mirror or a USB copy has ${number(kept_elsewhere)} of those.`) : null,
    advice ? h("p", {}, advice) : null,
    h("p", { class: "quiet" }, "In a rebuild, photos and other large records come last, and need more phones."),
  );

/** @param {string} upTo A Go duration such as 4h0m0s, or nothing for the oldest. */
function age(upTo) {
  const [, hours = 0, minutes = 0] = /(?:(\d+)h)?(\d+)m/.exec(upTo) ?? [];
  return upTo ? `Up to ${duration(Number(hours) * 3600 + Number(minutes) * 60)}` : "Older";
}

/** @param {Exposure} exposure */
const copies = (exposure) =>
  card(
    "Copies on phones",
    table(
      ["Age", "Records", "Fewest copies"],
      exposure.ages.map((a) => [
        age(a.up_to),
        number(a.entries),
        say(a.min_copies < 3 ? "bad" : "good", number(a.min_copies)),
      ]),
    ),
    h("p", { class: "quiet" }, "The newest records may not be in this table yet."),
    leftOut(exposure),
  );

/** @param {Status["mirrors"]} copies */
function lag(copies) {
  const behind = Math.min(...copies.map((copy) => copy.behind));
  return behind === 0 ? "with everything" : `${count(behind, "record")} behind`;
}

/** @param {Status} status */
function spare({ role, mirrors }) {
  const spares = mirrors.filter((mirror) => mirror.spare);
  if (spares.length === 0) return say("warn", role.spares ? "Switched on, but not copying" : "None connected");
  return say("good", `Standing by, ${lag(spares)}`);
}

/** @param {Status} status */
function mirrorRows({ mirrors }) {
  const copying = mirrors.filter((mirror) => !mirror.own && !mirror.spare);
  const state = () => [say("good", `Copying, ${lag(copying)}`), h("div", { class: "quiet" }, "It never takes over.")];
  return copying.length > 0 ? [[h("a", { href: "#servers" }, "Mirror"), state()]] : [];
}

/** @param {UsbCopy | undefined} usb */
function usbCopy(usb) {
  if (!usb) return say("warn", "None");
  if (usb.state === "absent") return say("bad", "The stick is not plugged in");
  if (usb.state === "failing") return say("bad", `Failing: ${usb.error ?? ""}`);
  if (usb.same_disk) return say("bad", "On the server's own disk: is the stick plugged in?");
  return usb.state === "current"
    ? say("good", "Up to date")
    : say("warn", usb.as_of ? `As of ${moment(usb.as_of)}` : "Catching up");
}

/** @type {Record<string, string>} */
const standbyFaults = {
  pending: "Too few phones know it yet",
  untried: "Not tried lately: switch it on for a minute",
  unlocked: "Would work, but its key is on its disk: guard it, and switch it on again",
  full: "Its disk is too full, or failing: make room, and switch it on",
  outdated: "Will not work: give it this server's release, and switch it on",
};

/** @param {Status} status */
function standby({ standbys, role }) {
  const rows = standbys
    .filter(({ state }) => state !== "used" && state !== "revoked")
    .map(({ url, state, tried = "" }) => {
      const ready = role.standbys_on?.includes(url) ? "Ready, and switched on" : `Ready. Last tried ${moment(tried)}`;
      const verdict = state === "ready" ? say("good", ready) : say("bad", standbyFaults[state] ?? state);
      return h("div", {}, verdict, h("div", { class: "quiet" }, url));
    });
  const advice = "Start Lifeboat on a blank machine, and choose “Make this machine the standby”.";
  return rows.length > 0 ? rows : [say("warn", "None"), h("div", { class: "quiet" }, advice)];
}

/** @param {Status} status */
function replacement(status) {
  const kit = status.kit_checked
    ? say("good", `Last checked ${moment(status.kit_checked)}`)
    : say("warn", "Never checked on this server");
  return card(
    "Ready for a replacement",
    table(
      ["What", "State"],
      [
        ["Standby", standby(status)],
        [h("a", { href: "#servers" }, "Spare server"), spare(status)],
        ...mirrorRows(status),
        ["USB copy", usbCopy(status.role.usb)],
        [h("a", { href: "#files" }, "Kit"), kit],
      ],
    ),
  );
}
