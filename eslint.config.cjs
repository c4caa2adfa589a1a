// scripts/lint.sh runs this with the eslint of scripts/toolchains/lint-web.txt.
const { createRequire } = require("node:module");

module.exports = [
  createRequire(require.main.filename)("@eslint/js").configs.recommended,
  {
    rules: {
      curly: "error",
      eqeqeq: "error",
      "no-eval": "error",
      // Names from robots and people must stay text.
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({ property })),
      ],
      "no-undef": "off", // tsc knows the globals.
      "no-var": "error",
      "prefer-const": "error",
    },
  },
];
