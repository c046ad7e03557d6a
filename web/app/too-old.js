// Says so if the browser is too old for the app, which then uses up no slip. main.js heeds its mark.
//
// Such a browser may not parse the app's modules at all. So this is a plain script, keeps to what Chrome 58 knows, which came
// with Android 8, and fetches its one sentence itself.
(function () {
  // The newest things that the app uses. Chrome 110, Safari 16 and Firefox 126 have them all.
  const recent =
    "toSorted" in Array.prototype &&
    "timeout" in AbortSignal &&
    "inert" in HTMLElement.prototype &&
    CSS.supports("selector(:has(a))") &&
    (!self.indexedDB || "databases" in indexedDB);
  if (recent) return;
  document.documentElement.classList.add("too-old");

  /** @param {string} name */
  const catalogue = (name) => fetch("/common/languages/" + name + ".json").then((response) => response.json());
  void catalogue("index")
    .then((names) => catalogue(navigator.languages.map((tag) => tag.slice(0, 2)).find((tag) => tag in names) || "en"))
    .then((messages) => {
      const notice = document.createElement("p");
      notice.id = "too-old";
      notice.dir = "auto";
      notice.textContent = messages["start.too_old"];
      document.body.prepend(notice);
    });
})();
