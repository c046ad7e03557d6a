// Every server that the site has had, and the revocation of a stolen one.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { headings } from "../headings.js";
import { card, form, kitInput, table } from "../ui.js";
import { count, moment } from "../words.js";
import { callsCard } from "./mirror.js";

/** @import { KnownServer, Screen, Status } from "../types.js" */

/** @param {KnownServer} server */
const nameOf = ({ key, name, machine, kind }) =>
  `${name || (machine ? `${kind} on ${machine}` : kind)} (${key.slice(0, 8)})`;

/**
 * @param {KnownServer} server
 * @param {string} label
 */
function nameButton({ key, name = "" }, label) {
  const onclick = async () => {
    const answer = prompt("Name this server, if you know that it is the site's own.", name);
    if (answer === null) return;
    await call("POST", "server-names", { key, name: answer }).catch((/** @type {Error} */ error) =>
      alert(error.message),
    );
  };
  return h("button", { type: "button", title: `${key} ${name}`, onclick }, label);
}

/**
 * What the overview says of each server that is new.
 * @param {Status} status
 */
export const newServerNotices = (status) =>
  (status.servers ?? [])
    .filter((server) => server.new)
    .map((server) => [
      `${headings.newServer}: ${nameOf(server)}, at ${moment(server.since ?? "")}. `,
      nameButton(server, "It is ours"),
      " If nobody here started it, ",
      h("a", { href: "#servers" }, "revoke it"),
      ".",
    ]);

/**
 * @param {KnownServer} server
 * @param {Status} status
 */
function state(server, status) {
  if (server.revoked)
    return [h("span", { class: "bad" }, "Revoked"), " ", h("a", { href: "#review" }, "What it wrote")];
  if (server.this) return h("span", { class: "good" }, "This server");
  if (server.copying) return "Copying every record now";
  const standby = status.standbys.find(({ key, state }) => key === server.key && state !== "used");
  if (standby) return `Standby, at ${standby.url}`;
  return `Has been ${server.last_term ? "the main server" : `a ${server.kind}`}. Not connected`;
}

/**
 * @param {KnownServer} server
 * @param {HTMLElement} place
 */
function askForKit(server, place) {
  const kit = kitInput();
  const name = nameOf(server);
  async function revoke() {
    await call("POST", "server-revocations", { key: server.key, kit: await kit.read() });
    fill(place);
  }
  const warning =
    "Phones and servers will refuse it from now on. It keeps what it has already copied. This cannot be undone.";
  const cancel = h("p", {}, h("button", { type: "button", onclick: () => fill(place) }, "Cancel"));
  fill(place, card(`Revoke server ${name}`, h("p", {}, warning), form("Revoke for good", revoke, kit.element), cancel));
  place.scrollIntoView();
}

/** @returns {Screen} */
export function servers() {
  const [revoking, calls] = [h("div"), callsCard()];
  /** @param {Status} status */
  function live(status) {
    calls.show(status);
    const rows = (status.servers ?? []).toReversed().map((server) => [
      [nameOf(server), server.new && h("span", { class: "warn" }, " New")],
      state(server, status),
      server.since ? moment(server.since) : "Not known",
      // The title ties the button to its row, so that a refresh never leaves it with another server's listener.
      !server.revoked && [
        nameButton(server, "Name"),
        !server.this &&
          h("button", { type: "button", title: server.key, onclick: () => askForKit(server, revoking) }, "Revoke"),
      ],
    ]);
    const advice =
      "Whoever has the kit, or a photo of it, can make a server and copy every record. Revoke one that was stolen, or that nobody here started.";
    return h(
      "div",
      {},
      card(
        count(rows.length, "server"),
        h("p", { class: "quiet" }, advice),
        h("p", {}, h("a", { href: "#kit" }, "Change the kit"), " if it may be in the wrong hands."),
        h("p", {}, h("a", { href: "#lost" }, "The site was lost"), " leads you through a raid's aftermath."),
        table(["Server", "State", "First seen", ""], rows),
      ),
    );
  }
  return { live, after: [revoking, calls.element] };
}
