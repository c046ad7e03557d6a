// An operator's sign-in, with the kit or a token.
import { fill, h } from "../../common/dom.js";
import { call, Refusal } from "../api.js";
import { headings } from "../headings.js";
import { card, field, form, kitInput } from "../ui.js";

/** @param {HTMLElement} page */
export function signIn(page) {
  const [kit, token] = [kitInput(), h("input", { type: "password", required: true, autocomplete: "current-password" })];
  /** @param {object} proof */
  const enter = (proof) => call("POST", "session", proof).then(() => location.reload());
  fill(
    page,
    h("h1", {}, "Sign in"),
    card(
      "With the site's kit",
      form("Sign in with the kit", async () => enter({ kit: await kit.read() }), kit.element),
    ),
    card(
      "With a token",
      h("p", {}, "Make one on the server: ", h("code", {}, "lifeboat token --data DIR --name NAME --role operator")),
      form("Sign in with the token", () => enter({ token: token.value.trim() }), field("Token", token)),
    ),
  );
}

export const unlockAdvice =
  "Its disk is encrypted. Open the app on any enrolled phone in reach, or start another of the site's servers. With neither, or if the router is new, give it the site's kit.";

const askEvery = 1000;

/** A server that does not answer counts as locked still. */
const stillLocked = () =>
  call("GET", "addresses").then(
    () => false,
    (error) => error instanceof Refusal && (error.status === 0 || error.detail.locked === true),
  );

/**
 * The sign-in on a locked server, where the kit also unlocks the disk.
 * @param {HTMLElement} page
 */
export async function unlock(page) {
  signIn(page);
  const notice = card(headings.locked, h("p", { role: "status" }, unlockAdvice));
  page.prepend(notice);
  do await new Promise((resolve) => setTimeout(resolve, askEvery));
  while (await stillLocked());
  // Someone who has yet to sign in may be typing the kit, which a reload would lose.
  await call("GET", "addresses").then(
    () => location.reload(),
    () => notice.remove(),
  );
}
