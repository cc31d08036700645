const { createRequire } = require("module");

const requireTool = createRequire(`${__dirname}/.tools/node/`);
const globals = requireTool("globals");

module.exports = [
  { ignores: [".tools", "target"] },
  requireTool("@eslint/js").configs.recommended,
  { files: ["**/*.cjs"], languageOptions: { globals: globals.node } },
  { files: ["**/*.js"], languageOptions: { globals: globals.browser } },
];
