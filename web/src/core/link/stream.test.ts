import { readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import { expect, test } from "vitest";
import { parseDatagram, type Message } from "./format";
import { SlotQueue } from "./slot_queue";
import { Stream } from "./stream";

/** vectors_test.go in that package describes the format. */
const VECTOR_URL = new URL(
  "../../../../internal/network/pagelink/testdata/page_vectors.txt.gz",
  import.meta.url,
);

test("the page's end of a link has the outputs of the Go implementation", () => {
  const expectedLines = gunzipSync(readFileSync(VECTOR_URL)).toString().split("\n").slice(0, -1);
  const lines: string[] = [];
  let now = 0;
  const record = (operation: string, content: Message = "") =>
    lines.push(
      `${now} ${operation} ${Number(typeof content !== "string")} ${Buffer.from(content).toString("base64")}`,
    );
  const slots = new SlotQueue();
  const stream = new Stream({
    writeSocket: (message) => record("write", message),
    deliver: (message) => record("deliver", message),
    sendDatagram: (datagram) => {
      record("send", datagram);
      slots.add(datagram);
    },
  });
  for (const line of expectedLines) {
    const [time, operation = "", binaryFlag, encoded = ""] = line.split(" ");
    const bytes = new Uint8Array(Buffer.from(encoded, "base64"));
    const message = binaryFlag === "1" ? bytes : new TextDecoder().decode(bytes);
    const applyInput = {
      open: () => stream.openPath(now),
      queue: () => stream.queue(message),
      expedite: () => stream.expedite(),
      flush: () => stream.flush(now),
      advance: () => stream.advance(now),
      fallBack: () => stream.fallBack(now),
      socket: () => stream.receiveSocketMessage(message),
      datagram: () => stream.receiveDatagram(now, bytes),
      take: () => record("slot", slots.take()),
    }[operation];
    if (!applyInput) continue;
    now = Number(time);
    lines.push(line);
    applyInput();
  }
  expect(expectedLines.length).toBeGreaterThan(5000);
  expect(lines).toEqual(expectedLines);
});

test.each([[[]], [[0]], [[0, 0, 0, 0, 0, 0, 0]], [[0, 0, 0, 0, 0, 0, 0, 0, 6, 1]], [Array(80).fill(255)]])(
  "the malformed datagram %j is ignored",
  (bytes: number[]) => expect(parseDatagram(new Uint8Array(bytes))).toBeUndefined(),
);
