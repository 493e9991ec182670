import fs from "node:fs";
import path from "node:path";
import type { Cluster } from "./cluster";

export const formatGroupName = (index: number) =>
  `Northern transmission and distribution crew ${String(index).padStart(4, "0")}`;
export const formatHandsetName = (index: number) => `Truck ${String(index).padStart(5, "0")}`;

/** Imports handsets with two groups and one tag each. dispatcher is a member of the first tileCount groups. */
export async function importRoster(
  cluster: Cluster,
  size: { handsetCount: number; groupCount: number; tileCount: number },
  dispatcher: string,
): Promise<void> {
  const rows = Array.from({ length: size.handsetCount }, (_, index) => {
    // Group 0 has a twentieth of all handsets.
    const groups = new Set([index % size.groupCount, index % 20 === 0 ? 0 : (index * 7) % size.groupCount]);
    return `${formatHandsetName(index)},${[...groups].map(formatGroupName).join(";")},depot-${index % 100}`;
  });
  const tiles = Array.from({ length: size.tileCount }, (_, index) => formatGroupName(index));
  const file = path.join(cluster.directory, "roster.csv");
  fs.writeFileSync(file, ["name,groups,tags", ...rows, `${dispatcher},${tiles.join(";")},`].join("\n"));
  await cluster.runCommand("roster", "import", file);
}
