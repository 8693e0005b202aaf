import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

const only = (/** @type {string} */ files, /** @type {object[]} */ configs) => configs.map((it) => ({ ...it, files: [files] }));

export default [
  { ignores: ["**/vendor/"] },
  js.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  { files: ["**/example.js", "**/server.js"], languageOptions: { globals: globals.node } },
  { files: ["**/service-worker.js"], languageOptions: { globals: globals.serviceworker } },
  // The tests' types are checked when they run, against the package as it is installed.
  ...only("**/*.ts", typescript.configs.strict),
  ...only("**/sdk/src/*.ts", [
    ...typescript.configs.strictTypeChecked,
    { languageOptions: { parserOptions: { projectService: true } } },
  ]),
];
