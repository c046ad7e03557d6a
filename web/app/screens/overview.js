// The whole site at a glance: who is waiting and for how long, which beds are free, and who is next for theatre.
import { h } from "../../common/dom.js";
import { say, t } from "../../common/messages.js";
import { call } from "../engine.js";
import { listStanding } from "../lacks.js";
import { open, refresh } from "../navigation.js";
import { bedOf, button, triageTag } from "../parts.js";
import { siteNow, span, when } from "../time.js";
import { dotted, nameOf, wardName } from "../words.js";
import { chartScreen } from "./chart.js";
import { flagLine } from "./flag.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Overview, Queued } from "../types.js" */

const rowsAtATime = 10;
const bedsNamed = 12;

/** @param {number} since */
const waited = (since) => span(Math.max(siteNow() - since, 0));

/** @param {Queued} patient */
function row(patient) {
  const { key, since, text } = patient;
  const planned = since > siteNow() + 60_000;
  const timing = planned ? t("surge.planned", { time: when(since) }) : t("surge.waited", { span: waited(since) });
  const lines = [
    h("strong", {}, nameOf(patient)),
    h("small", {}, dotted(key, bedOf(patient, ""), text)),
    h("small", { class: !planned && "caution" }, timing),
    flagLine(patient),
  ];
  return button([triageTag(patient), h("span", {}, lines)], () => open(chartScreen(key)), "row");
}

/** @param {Overview["categories"][number]} waiting */
const tally = ({ category, patients, since }) =>
  h(
    "div",
    { class: "tally" },
    triageTag({ triage: { category } }),
    h("span", {}, dotted(t("board.patients", { n: patients }), t("surge.longest", { span: waited(since) }))),
  );

/** @param {Overview["wards"][number]} ward */
const bedsCard = ({ ward, free, of, unplaced }) =>
  h(
    "p",
    { class: "card" },
    h("strong", {}, t("surge.free", { ward: wardName(ward), free: free.length, all: of })),
    h("small", {}, say([...free.slice(0, bedsNamed), free.length > bedsNamed && "…"])),
    unplaced > 0 && h("small", { class: "caution" }, t("surge.unplaced", { n: unplaced })),
  );

/** @returns {Screen} */
export function overviewScreen() {
  let rows = rowsAtATime;
  /** @param {number} n How many are left out. */
  const more = (n) => {
    const showMore = () => {
      rows += 3 * rowsAtATime;
      return refresh(true);
    };
    return n > 0 && button(t("board.show_more", { n }), showMore, "wide");
  };
  const draw = async () => {
    const [{ notice }, { online }, site] = await Promise.all([listStanding(), call("status"), call("overview", rows)]);
    const { waiting, theatre, wards, all_waiting, all_theatre, uncounted } = site;
    return [
      online ? notice : h("p", { class: "lacks caution" }, t("surge.no_server")),
      uncounted > 0 && h("p", { class: "lacks caution" }, t("surge.uncounted", { n: uncounted })),
      h(
        "section",
        { class: "beds" },
        h("h2", {}, t("surge.beds")),
        wards.map(bedsCard),
        wards.length === 0 && h("small", {}, t("surge.no_beds")),
      ),
      h(
        "section",
        { class: "theatre" },
        h("h2", {}, t("surge.theatre", { n: all_theatre })),
        theatre.map(row),
        more(all_theatre - theatre.length),
      ),
      h(
        "section",
        { class: "waiting" },
        h("h2", {}, t("surge.waiting", { n: all_waiting })),
        site.categories.map(tally),
        waiting.map(row),
        more(all_waiting - waiting.length),
      ),
    ];
  };
  return { title: t("surge.overview"), live: true, restMs: 1_000, draw };
}
