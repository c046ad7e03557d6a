// What a phone's camera app opens from a server's code. A browser keeps an app's records under the address that it was
// installed from, so the app at this address would be empty. This page leads back to the one that has them.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { loadLanguage } from "./language.js";
import { languagePicker } from "./screens/language.js";
import { settings } from "./settings.js";

// An iPhone's home-screen app has storage of its own, which no link can open.
const onIPhone = "standalone" in navigator && navigator.maxTouchPoints > 0;
const [, earlier] = /^#([\w.:[\]-]+)$/.exec(location.hash) ?? [];

function draw() {
  const openOwnApp = () => location.assign(`https://${earlier}/#server=${location.host}`);
  fill(
    /** @type {HTMLElement} */ (document.getElementById("cover")),
    h("img", { src: "/app/icon.svg", alt: "" }),
    h("h1", {}, t("moved.title")),
    h("p", {}, t("moved.use_app", { scan: t("moved.scan") })),
    earlier && !onIPhone && h("button", { class: "primary", onclick: openOwnApp }, t("moved.open")),
    earlier && !onIPhone && h("p", {}, t("moved.open_fails")),
    languagePicker(draw),
  );
}

const installedFromHere = Object.values(settings().sites).some(({ key }) => key);
if (installedFromHere) location.replace("/");
else void loadLanguage().then(draw);
