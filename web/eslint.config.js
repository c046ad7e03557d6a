import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import ts from "typescript-eslint";

const markup = "People's text must stay text: build elements with common/dom.js.";

const bare = "Text that staff read belongs in web/languages: use t() from common/messages.js.";
/** A capitalised word, or three words in a row. Keys, class names and selectors are neither. */
const wording = "/(^|\\s)[A-Z][a-z]+([\\s.,:?…]|$)|[a-z]{2,} [a-z]+ [a-z]{2,}/";
const word = "/[A-Za-z]{2}/";
const bareText = [
  `Literal[value=${wording}]:not([value=/^(Enter|Backspace|Escape)$/], Property[key.name="class"] > *)`,
  `TemplateElement[value.raw=${wording}]`,
  `CallExpression[callee.name="h"] > Literal:not(:first-child)[value=${word}]`,
  `CallExpression[callee.name=/^(button|section|empty|cover)$/] > Literal:first-child[value=${word}]`,
  `CallExpression[callee.name=/^(fill|dotted)$/] > Literal[value=${word}]`,
].map((selector) => ({ selector, message: bare }));

export default defineConfig(
  { ignores: ["app/built", "common/vendor", "test/outside", "eslint.config.js"] },
  js.configs.recommended,
  ts.configs.recommended,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "no-undef": "off", // tsc checks names, against the right globals for each folder
      eqeqeq: ["error", "smart"],
      "prefer-const": "error",
      "@typescript-eslint/await-thenable": "error",
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] },
      ],
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({ property, message: markup })),
      ],
    },
  },
  {
    files: ["app/**/*.js"],
    // What the workers and the link to a hub throw is never shown to staff.
    ignores: ["app/worker/*", "app/hub-link.js"],
    rules: { "no-restricted-syntax": ["error", ...bareText] },
  },
);
