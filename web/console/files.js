// Links to files that the server makes.
import { fill, h } from "../common/dom.js";
import { sentence } from "./api.js";
import { headings } from "./headings.js";

/** @param {HTMLIFrameElement} frame */
function refusalIn(frame) {
  const text = frame.contentDocument?.querySelector("pre")?.textContent;
  const isJSON = frame.contentDocument?.contentType === "application/json";
  return text && isJSON ? sentence(JSON.parse(text).error) : `${headings.silent}.`;
}

/** Says why the last file was not saved, and is empty otherwise. */
export const fileProblem = h("p", { id: "file-problem", role: "alert" });

/**
 * Makes a link that saves a file from the API.
 *
 * A file can be too large for the page's memory, so the browser must fetch it. But a browser shows nothing of a refused
 * download. So the link loads in a hidden frame: a file is saved without ever loading there, and a refusal loads and can be read.
 * @param {string} label
 * @param {string} path Under /api/v1/.
 */
export function serverFile(label, path) {
  /** @param {Event} event */
  function onclick(event) {
    event.preventDefault();
    fill(fileProblem);
    const frame = h("iframe", { hidden: true, src: link.href });
    frame.addEventListener("load", () => {
      fill(fileProblem, `The file was not saved. ${refusalIn(frame)}`);
      frame.remove();
    });
    document.documentElement.append(frame); // outside the body, which each screen replaces
  }
  const link = h("a", { class: "button", href: `/api/v1/${path}`, onclick }, label);
  return link;
}
