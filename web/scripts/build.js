// Builds dist/, which is committed so that `go build` needs no Node.js.
// With --check, writes nothing and fails if dist/ differs from a fresh build.
import fs from "node:fs";
import path from "node:path";
import process from "node:process";
import { Buffer } from "node:buffer";
import { createHash } from "node:crypto";
import { build } from "esbuild";

process.chdir(path.dirname(import.meta.dirname));

/** Returns the content of each file of the bundle by its path. */
async function buildBundle() {
  const files = await buildFiles({
    index: "src/index.html",
    "assets/icon": "src/icon.svg",
    "assets/app_icon": "src/app_icon.png",
    "assets/manifest": "src/manifest.json",
    "assets/main": "src/main.tsx",
    "assets/styles": "src/styles/index.css",
    "assets/worklet": "src/audio/worklet.ts",
    "assets/ticker": "src/core/base/ticker.ts",
    "assets/transform": "src/core/link/transform.ts",
  });
  const hash = createHash("sha256");
  files.forEach((content) => hash.update(content));
  const urlPaths = [...files.keys()].map((name) =>
    name.replaceAll(path.sep, "/").replace(/^dist|index.html$/g, ""),
  );
  const serviceWorker = await buildFiles(
    { service_worker: "src/service_worker.ts" },
    { BUNDLE_VERSION: JSON.stringify(hash.digest("hex")), BUNDLE_PATHS: JSON.stringify(urlPaths) },
  );
  return new Map([
    ...files,
    ...serviceWorker,
    [path.join("dist", "assets", "licenses.txt"), collectLicenses()],
  ]);
}

async function buildFiles(entryPoints, define = {}) {
  const { outputFiles } = await build({
    absWorkingDir: process.cwd(),
    entryPoints,
    define,
    loader: { ".html": "copy", ".svg": "copy", ".png": "copy", ".json": "copy", ".woff2": "file" },
    // libopus-wasm imports it only in Node.js.
    external: ["node:module"],
    assetNames: "assets/[name]",
    outdir: "dist",
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2022",
    legalComments: "none",
    write: false,
  });
  return new Map(outputFiles.map((file) => [path.relative(".", file.path), file.contents]));
}

function collectLicenses() {
  const names = Object.keys(JSON.parse(fs.readFileSync("package.json", "utf8")).dependencies);
  const texts = names.map((name) => {
    const file = fs.readdirSync(`node_modules/${name}`).find((candidate) => /^LICEN[CS]E/.test(candidate));
    return `${name}\n\n${fs.readFileSync(`node_modules/${name}/${file}`, "utf8")}`;
  });
  // libopus-wasm contains libopus, but not its license.
  texts.push(`libopus\n\n${fs.readFileSync("scripts/libopus_license.txt", "utf8")}`);
  return Buffer.from(texts.join("\n\n"));
}

function listStaleFiles(bundle) {
  const existingFiles = fs
    .readdirSync("dist", { recursive: true })
    .map((name) => path.join("dist", name))
    .filter((name) => fs.statSync(name).isFile());
  return [...new Set([...existingFiles, ...bundle.keys()])].filter(
    (name) => !bundle.has(name) || !fs.existsSync(name) || !fs.readFileSync(name).equals(bundle.get(name)),
  );
}

function writeBundle(bundle) {
  for (const [name, content] of bundle) {
    fs.mkdirSync(path.dirname(name), { recursive: true });
    fs.writeFileSync(name, content);
  }
  listStaleFiles(bundle).forEach((name) => fs.rmSync(name));
}

const bundle = await buildBundle();
if (process.argv.includes("--check")) {
  for (const name of listStaleFiles(bundle)) {
    process.stderr.write(`${name} is out of date: run "npm run build" and commit dist/\n`);
    process.exitCode = 1;
  }
} else {
  writeBundle(bundle);
}
