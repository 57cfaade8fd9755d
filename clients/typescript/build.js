// Builds dist/. It needs a Rust toolchain with the target wasm32-unknown-unknown.
import { execFileSync } from "node:child_process";
import { copyFile, readFile, rm, writeFile } from "node:fs/promises";
import { build } from "esbuild";
import typesOf, { astToString } from "openapi-typescript";

const TARGET = "wasm32-unknown-unknown";
const BUILT = `target/${TARGET}/release`;

const run = (program, ...rest) => execFileSync(program, rest, { stdio: ["ignore", 2, 2] });

async function wireTypes() {
  const { instance } = await WebAssembly.instantiate(
    await readFile(`${BUILT}/examples/schemas.wasm`),
  );
  const start = instance.exports.schemas();
  const memory = Buffer.from(instance.exports.memory.buffer);
  const schemas = JSON.parse(memory.toString("utf8", start, memory.indexOf(0, start)));
  const description = { openapi: "3.1.0", info: {}, components: { schemas } };
  const options = { rootTypes: true, rootTypesNoSchemaPrefix: true, defaultNonNullable: false };
  const types = astToString(await typesOf(description, { ...options, immutable: true }));
  return `// Made by build.js, from the Rust types.\n${types}`;
}

process.chdir(import.meta.dirname);
await rm("dist", { recursive: true, force: true });
run(
  "cargo",
  "build",
  "--quiet",
  "--release",
  "--lib",
  "--examples",
  `--target=${TARGET}`,
  "--target-dir=target",
);
await writeFile("src/wire.ts", await wireTypes());
run("tsc");
await copyFile(`${BUILT}/quorate_wasm.wasm`, "dist/core.wasm");
await build({
  entryPoints: ["dist/page/main.js"],
  outfile: "dist/page.js",
  bundle: true,
  format: "esm",
});
await rm("dist/page", { recursive: true });
await copyFile("src/page/page.html", "dist/page.html");
await copyFile("src/page/page.css", "dist/page.css");
