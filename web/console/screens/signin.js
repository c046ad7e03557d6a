// An operator's sign-in, with the kit or a token.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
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
