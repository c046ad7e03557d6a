import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import ts from "typescript-eslint";

const markup = "People's text must stay text: build elements with common/dom.js.";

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
);
