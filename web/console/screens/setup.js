// The first run of a blank server.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { card, download, field, form, kitInput } from "../ui.js";

/** @param {HTMLElement} page */
export function setup(page) {
  /**
   * @param {string} title
   * @param {string} text
   * @param {(page: HTMLElement) => void} next
   */
  const choice = (title, text, next) =>
    h("button", { class: "choice", onclick: () => next(page) }, h("strong", {}, title), h("span", {}, text));
  fill(
    page,
    h("h1", {}, "This server is blank"),
    choice("Replace a dead server", "The staff's phones have records. You need the site's kit.", replace),
    choice("The site was lost", "Its phones or servers may be in other hands. You need the site's kit.", lost),
    choice("Make this machine the standby", "The site's server is running. You need the site's kit.", standby),
    choice("Start a new site", "There are no records yet. This makes a new kit.", found),
  );
}

/** @param {HTMLElement} page */
const back = (page) => h("button", { onclick: () => setup(page) }, "Back");

const codeInput = () => h("input", { required: true, placeholder: "XXXX-XXXX-XXXX" });
const codeLabel = "Code on the server's screen";

/** @param {HTMLElement} page */
function replace(page) {
  const [code, kit] = [codeInput(), kitInput()];
  const start = async () => begin(page, { code: code.value, kit: await kit.read() });
  fill(
    page,
    card(
      "Replace a dead server",
      h("p", {}, "The kit lets the phones trust this server. It is used once, and is not kept here."),
      form("Start the rebuild", start, field(codeLabel, code), kit.element),
    ),
    back(page),
  );
}

/** @param {HTMLElement} page */
function lost(page) {
  const [code, kit] = [codeInput(), kitInput()];
  const start = async () => begin(page, { code: code.value, kit: await kit.read(), lost: true });
  fill(
    page,
    card(
      "The site was lost",
      h("p", {}, "This machine becomes the server. It lets no device in until you have said which are safe."),
      form("Begin", start, field(codeLabel, code), kit.element),
    ),
    back(page),
  );
}

/** @param {HTMLElement} page */
function standby(page) {
  const [code, kit] = [codeInput(), kitInput()];
  const server = h("input", { autocomplete: "off", placeholder: "192.168.1.10:7443" });
  const atBoot = h("input", { type: "checkbox", checked: true });
  const start = async () =>
    begin(page, { code: code.value, kit: await kit.read(), server: server.value, at_boot: atBoot.checked }, "standby");
  const fields = [
    field(codeLabel, code),
    kit.element,
    field("The main server's address (empty to look for it)", server),
    h("label", { class: "tick" }, atBoot, "Start Lifeboat whenever this machine starts."),
  ];
  fill(
    page,
    card(
      "Make this machine the standby",
      h("p", {}, "It keeps no records. If the server dies, someone only has to switch it on."),
      h("p", {}, "Phones learn the address that it has now, so set the router to give it that one always."),
      form("Prepare the standby", start, fields),
    ),
    back(page),
  );
}

/** @param {HTMLElement} page */
function found(page) {
  const code = codeInput();
  const name = h("input", { required: true });
  const practice = h("input", { type: "checkbox" });
  const [wifi, password] = [h("input"), h("input", { spellcheck: "false" })];
  async function draw() {
    const site = { name: name.value, practice: practice.checked, wifi: wifi.value, password: password.value };
    const made = await call("POST", "setup/kit", { code: code.value, ...site });
    keepKit(page, code.value, /** @type {{kit: string, printable: string}} */ (made));
  }
  const fields = [
    field(codeLabel, code),
    field("Name of the site", name),
    h("label", { class: "tick" }, practice, "This site is for practice. Every screen will say so."),
    h("p", {}, "If the router is ever lost, a new one needs these. They go on the kit's page, with this address."),
    field("Wi-Fi name (optional)", wifi),
    field("Wi-Fi password (optional)", password),
  ];
  fill(page, card("Start a new site", form("Make the kit", draw, fields)), back(page));
}

/**
 * @param {HTMLElement} page
 * @param {string} code
 * @param {{kit: string, printable: string}} made
 */
function keepKit(page, code, made) {
  const kit = kitInput();
  const paper = h("input", { required: true, pattern: ".*\\S.*" });
  const start = async () => begin(page, { code, kit: await kit.read(), paper: paper.value, new: true });
  fill(
    page,
    card(
      "Keep two copies of the kit",
      h("p", {}, "Without it, this server cannot be replaced. Whoever has it can read every record."),
      h(
        "ol",
        {},
        h("li", {}, download("Save the kit", "lifeboat.kit", made.kit), " to a USB stick."),
        h(
          "li",
          {},
          download("Save the page", "lifeboat-kit.txt", made.printable),
          " and print it. Then delete the file.",
        ),
        h(
          "li",
          {},
          "Choose the saved kit below, and type the site code from the top of the page, to prove that the two agree.",
        ),
        h("li", {}, "Lock them away in different places, far from the server."),
      ),
      form("Start the site", start, kit.element, field("Site code on the printed page", paper)),
    ),
  );
}

/**
 * @param {HTMLElement} page
 * @param {{code: string, kit: string, paper?: string, new?: boolean, lost?: boolean, server?: string, at_boot?: boolean}} request
 * @param {"server" | "standby"} what
 */
async function begin(page, request, what = "server") {
  const path = what === "server" ? "setup/start" : "setup/standby";
  const site = /** @type {{site: string, authority: string, warning: string}} */ (await call("POST", path, request));
  await new Promise((resolve) => setTimeout(resolve, 1500)); // the port is closed for a moment
  fill(
    page,
    card(
      `This is now the ${what} of ${site.site}`,
      site.warning !== "" && h("p", { class: "problem" }, site.warning),
      h("p", {}, "It uses the site's own certificate from here on. This browser will warn until you install that."),
      download("Save the site's certificate", "lifeboat.crt", site.authority),
      " ",
      h("a", { class: "button primary", href: request.lost ? "/console/?#lost" : "/console/" }, "Open the console"),
    ),
  );
}
