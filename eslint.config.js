import js from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  globalIgnores(["build/", "sdk/typescript/dist/"]),
  js.configs.recommended,
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
  { ignores: ["web/*/**"], languageOptions: { globals: globals.node } },
  // Browser tests pass functions to the page, so they use the globals of both environments.
  { files: ["web/*/**", "tests/web/**"], languageOptions: { globals: globals.browser } },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "max-lines-per-function": ["error", 70],
      "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
    },
  },
  {
    files: ["sdk/typescript/src/**/*.ts"],
    ignores: ["sdk/typescript/src/platform/**"],
    rules: {
      "no-restricted-imports": ["error", { patterns: [{ group: ["node:*"], message: 'Use "#platform".' }] }],
      "no-restricted-globals": ["error", "Buffer", "process", "setImmediate"],
    },
  },
);
