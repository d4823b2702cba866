import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

export default defineConfig(
  { ignores: ["dist", "build", "tests/prisma"] },
  typescript.configs.recommended,
  {
    files: ["**/*.{ts,mts}"],
    languageOptions: { parserOptions: { project: ["tsconfig.json", "tests/tsconfig.json"] } },
    rules: {
      // A promise that nobody awaits is how work escapes its transaction.
      "@typescript-eslint/no-floating-promises": ["error", { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] }],
      "@typescript-eslint/no-unused-vars": ["error", { argsIgnorePattern: "^_" }],
    },
  },
);
