import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

/** Builds ringtalk once for all test files, unless RINGTALK_BINARY names one. Returns the function that removes it. */
export default function buildBinary(): () => void {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "ringtalk-binary-"));
  if (!process.env.RINGTALK_BINARY) {
    process.env.RINGTALK_BINARY = path.join(directory, "ringtalk");
    execFileSync("go", ["build", "-o", process.env.RINGTALK_BINARY, "../cmd/ringtalk"], { stdio: "inherit" });
  }
  return () => fs.rmSync(directory, { recursive: true });
}
