import { readdirSync, readFileSync } from "node:fs";
import path from "node:path";
import typescript from "typescript";
import { expect, test } from "vitest";

/** The directories of src/. A module imports only from its own directory and from those listed before it. */
const LAYERS = [
  "core/base", // Clocks and storage.
  "core/protocol", // The messages between a page and a gateway.
  "audio", // Capture and playout.
  "core/link", // The WebSocket and the datagram path to one gateway.
  "core/connection", // The connections, and failover between gateways.
  "core/account", // The stored account, its key and its certificate.
  "core/group", // Memberships, the selection and the groups' floors.
  "core/alarm", // The page's own alarms, and a console's board.
  "core/recording", // Which bursts the page has missed.
  "core/reception", // Live audio, and the reports of what was played.
  "core/floor", // Presses, and the page's own bursts.
  "core/order", // The orders that the page has heard or given.
  "core/call", // The start of private calls, and their missed bursts.
  "core", // The session, which connects all of the above.
  "view", // The shown states and texts.
  "ui", // The handset's components.
  "console", // The dispatcher's components.
  ".", // Entry points.
];

/** Returns the modules that each module imports, types included. Names are relative to src/, without extension. */
function readImportGraph(): Map<string, string[]> {
  const fileNames = readdirSync(import.meta.dirname, { recursive: true, encoding: "utf8" });
  const sourceNames = fileNames.filter((name) => /(?<!\.test)\.tsx?$/.test(name));
  return new Map(
    sourceNames.map((name) => {
      const { importedFiles } = typescript.preProcessFile(
        readFileSync(path.join(import.meta.dirname, name), "utf8"),
      );
      const specifiers = importedFiles.map(({ fileName }) => fileName).filter((file) => file.startsWith("."));
      return [name.replace(/\.tsx?$/, ""), specifiers.map((file) => path.join(path.dirname(name), file))];
    }),
  );
}

function getLayerIndex(module: string): number {
  const index = LAYERS.indexOf(path.dirname(module));
  if (index < 0) throw new Error(`The directory of ${module} is not in LAYERS.`);
  return index;
}

const graph = readImportGraph();

test("no module imports from a later layer", () => {
  const upwardImports = [...graph].flatMap(([module, imports]) =>
    imports
      .filter((other) => getLayerIndex(other) > getLayerIndex(module))
      .map((other) => `${module} -> ${other}`),
  );
  expect(graph.get("core/session")).toContain("core/floor/transmitter");
  expect(upwardImports).toEqual([]);
});

test("no modules import each other in a cycle", () => {
  const finished = new Set<string>();
  const visitModule = (module: string, importers: string[]) => {
    expect(importers, `${module} imports itself`).not.toContain(module);
    if (finished.has(module)) return;
    for (const other of graph.get(module) ?? []) visitModule(other, [...importers, module]);
    finished.add(module);
  };
  for (const module of graph.keys()) visitModule(module, []);
});
