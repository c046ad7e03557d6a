// The roster, with each phone's ward, revocation and write-off.
import { h } from "../../common/dom.js";
import { call } from "../api.js";
import { roleSelect } from "../roles.js";
import { card, careful, table } from "../ui.js";
import { count, lastContact, moment } from "../words.js";
import { receiveCard } from "./receive.js";

/** @import { Phone, Screen } from "../types.js" */

/** @param {Phone} phone */
function state(phone) {
  if (phone.retired) return h("span", { class: "quiet" }, "Retired, and erased");
  if (phone.no_room && !phone.revoked) return h("span", { class: "bad" }, "Its storage is full: free some room on it");
  if (phone.retiring && !phone.written_off)
    return h("span", { class: "warn" }, phone.online ? "Retiring: handing over" : "Retiring: open the app on it");
  if (phone.revoked) return [h("span", { class: "bad" }, "Revoked"), " ", h("a", { href: "#review" }, "What it wrote")];
  if (phone.online && phone.written_off) return h("span", { class: "warn" }, "Connected, but written off: undo that");
  if (phone.online) return h("span", { class: "good" }, "Connected");
  if (phone.written_off) return h("span", { class: "quiet" }, "Written off");
  return phone.heard ? "Away" : h("span", { class: "warn" }, "Not heard from");
}

/** @param {Phone} phone */
const copiedLocked = ({ copied_locked: time }) => (time ? moment(time) : h("span", { class: "quiet" }, "Not seen"));

/**
 * @param {string} name
 * @param {string} ward
 */
function changeWard(name, ward) {
  const question = `Which ward does ${name} serve? Leave it empty for every ward.`;
  const onclick = async () => {
    const answer = prompt(question, ward);
    if (answer === null) return;
    await call("POST", "wards", { phone: name, ward: answer }).catch((/** @type {Error} */ error) =>
      alert(error.message),
    );
  };
  // The title ties the button to its row, so that a refresh never leaves it with another phone's listener.
  return h("button", { type: "button", title: `${name}: ${ward}`, onclick }, "Change ward");
}

/** @param {Phone} phone */
function changeRole({ name, role, revoked }) {
  async function onchange() {
    const wanted = select.value;
    try {
      if (confirm(`Make ${name} a ${wanted}'s phone?`))
        return await call("POST", "roles", { phone: name, role: wanted });
    } catch (error) {
      alert(/** @type {Error} */ (error).message);
    }
    return (select.value = role);
  }
  const select = roleSelect(role, { "aria-label": `Role of ${name}`, title: `${name}: ${role}`, onchange });
  return !revoked && select;
}

/** @param {Phone} phone */
function actions({ name, ward, revoked, retiring, written_off: undo }) {
  const writeOff = () => call("POST", "write-offs", { phone: name, undo });
  const revoke = () => call("POST", "revocations", { phone: name });
  const retire = () => call("POST", "retirements", { phone: name });
  return (
    !revoked && [
      changeWard(name, ward),
      !retiring &&
        careful("Retire", `Have ${name} hand over its records, then erase itself? This cannot be undone.`, retire),
      undo
        ? careful("Undo write-off", `Wait for ${name} again?`, writeOff)
        : careful("Write off", `Stop waiting for ${name}? This can be undone.`, writeOff),
      careful("Revoke", `Shut ${name} out for good? This cannot be undone.`, revoke),
    ]
  );
}

/** The names of the phones that are ticked, to be revoked together. @type {Set<string>} */
const ticked = new Set();

/** @param {Phone} phone */
function nameWithTick({ name, revoked }) {
  if (revoked) {
    ticked.delete(name);
    return name;
  }
  const onchange = () => (box.checked ? ticked.add(name) : ticked.delete(name));
  // The label ties the box to its row, as a title does a button.
  const box = h("input", { type: "checkbox", "aria-label": `Tick ${name}`, onchange });
  box.checked = ticked.has(name);
  return [box, " ", name];
}

async function revokeTicked() {
  const names = [...ticked];
  if (names.length === 0) return alert("Tick the phones to revoke first.");
  if (!confirm(`Shut ${count(names.length, "phone")} out for good? This cannot be undone.\n\n${names.join(", ")}`))
    return;
  await call("POST", "revocations", { phones: names }).then(
    () => ticked.clear(),
    (/** @type {Error} */ error) => alert(error.message),
  );
}

/** @param {string[]} names The unheard phones. */
function writeOffUnheard(names) {
  const question =
    `Stop waiting for ${count(names.length, "phone")}? If they could have had the only copies of a record, ` +
    `each chart that was in use gets a caution until a clinician has checked it.\n\n${names.join(", ")}`;
  return (
    names.length > 1 &&
    careful("Stop waiting for all the unheard", question, () => call("POST", "write-offs", { phones: names }))
  );
}

/** @returns {Screen} */
export const phones = () => ({
  live(status) {
    const sorted = status.phones.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
    const rows = sorted.map((p) => [
      nameWithTick(p),
      p.ward,
      state(p),
      p.online ? "Now" : lastContact(p),
      copiedLocked(p),
      changeRole(p),
      actions(p),
    ]);
    const advice = h(
      "p",
      { class: "quiet" },
      "Retire the phone of someone who is leaving. Write off one that is lost or broken. Revoke one that is in the wrong hands.",
    );
    return h(
      "div",
      {},
      card(
        count(rows.length, "phone"),
        advice,
        table(["Phone", "Ward", "State", "Last contact", "Copied while locked", "Role", ""], rows),
        h(
          "p",
          {},
          h("button", { type: "button", onclick: revokeTicked }, "Shut out the ticked phones"),
          " ",
          writeOffUnheard(sorted.filter((p) => !p.online && status.unheard.includes(p.name)).map((p) => p.name)),
        ),
      ),
    );
  },
  after: receiveCard(),
});
