// Adding and removing carers, and giving them their PINs.
import { fill, h } from "../../common/dom.js";
import { call, longPatience } from "../api.js";
import { card, careful, field, form, table } from "../ui.js";
import { count, some } from "../words.js";

/** @typedef {{name: string, pin?: string}} Carer */

/**
 * @param {Carer[]} carers
 * @param {string} [noPin] What to show for a carer who has none yet.
 */
const pinTable = (carers, noPin) =>
  table(
    ["Carer", "PIN"],
    carers.map(({ name, pin }) => [h("bdi", {}, name), pin || noPin]),
  );

/**
 * Adds carers or replaces their PINs, and gives the card that shows those.
 * @param {Carer[]} carers
 * @param {boolean} newPins
 */
async function givePins(carers, newPins) {
  const answer = await call("POST", "carers", { carers, new_pins: newPins }, longPatience);
  const { carers: given, unchanged } = /** @type {{carers: Carer[], unchanged: string[]}} */ (answer);
  return card(
    count(given.length, "new PIN"),
    unchanged.length > 0 && h("p", {}, `These were carers already, and keep their PINs: ${some(unchanged)}.`),
    given.length > 0 && [
      h("p", { class: "warn" }, "Give each carer their own PIN now. The server cannot show them again."),
      pinTable(given),
      h("button", { class: "screen-only", onclick: () => print() }, "Print the PINs"),
    ],
  );
}

/**
 * Takes a list, and shows what was understood before anybody is added.
 * @param {(carers: Carer[]) => Promise<void>} add
 */
function addCard(add) {
  const understood = h("div");
  const typed = h("textarea", { rows: 4 });
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt", onchange: () => fill(understood) });
  typed.addEventListener("input", () => {
    file.value = ""; // whichever was used last counts
    fill(understood);
  });
  async function preview() {
    fill(understood);
    const list = await call("POST", "carer-lists", file.files?.[0] ?? new Blob([typed.value]));
    const { carers, notes = [] } = /** @type {{carers: Carer[], notes?: string[]}} */ (list);
    async function accept() {
      await add(carers);
      typed.value = "";
      fill(understood);
    }
    fill(
      understood,
      h("h2", {}, "Is this right?"),
      notes.map((note) => h("p", { class: "warn" }, note)),
      pinTable(carers, "To be drawn"),
      form(`Add ${count(carers.length, "carer")}`, accept),
    );
  }
  return card(
    "Add carers",
    h(
      "p",
      {},
      "Once there is a carer, phones ask who is using them, and for that person's PIN. Somebody who has none can still give care, and their records say so.",
    ),
    form(
      "Read the list",
      preview,
      field("One name to a line, or paste from a spreadsheet. To choose a PIN, put it after a comma.", typed),
      field("Or choose a CSV file", file),
    ),
    understood,
  );
}

/**
 * @param {string[]} names
 * @param {(name: string) => Promise<void>} renew
 * @param {(names: string[]) => Promise<void>} remove
 */
function listCard(names, renew, remove) {
  const ticks = names.map((name) => h("input", { type: "checkbox", value: name, "aria-label": name }));
  const rows = names.map((name, i) => [
    ticks[i],
    h("bdi", {}, name),
    careful("New PIN", `Give ${name} a new PIN? The old one stops working.`, () => renew(name)),
  ]);
  async function removeTicked() {
    const ticked = ticks.filter((tick) => tick.checked).map((tick) => tick.value);
    if (ticked.length === 0) throw new Error("Tick the carers who have left.");
    if (confirm(`Remove ${some(ticked)}? Their records stay.`)) await remove(ticked);
  }
  return card(
    count(names.length, "carer"),
    names.length > 0 && form("Remove the ticked carers", removeTicked, table(["", "Carer", ""], rows)),
  );
}

export function carerCards() {
  const [pins, list] = [h("div"), h("div", { class: "screen-only" })];
  async function drawList() {
    const { names } = /** @type {{names: string[]}} */ (await call("GET", "carers"));
    fill(
      list,
      listCard(names, (name) => give([{ name }], true), remove),
    );
  }
  /**
   * @param {Carer[]} carers
   * @param {boolean} newPins
   */
  async function give(carers, newPins) {
    fill(pins, await givePins(carers, newPins));
    pins.scrollIntoView();
    await drawList();
  }
  /** @param {string[]} names */
  async function remove(names) {
    await call("POST", "carer-removals", { names });
    await drawList();
  }
  drawList().catch((/** @type {Error} */ error) => fill(list, h("p", { class: "problem" }, error.message)));
  return [
    h(
      "div",
      { class: "screen-only" },
      addCard((carers) => give(carers, false)),
    ),
    pins,
    list,
  ];
}
