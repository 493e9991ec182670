import { expect, test } from "vitest";
import { formatMessage, parseMessage } from "./protocol";

/** Above 2^53, where a JavaScript number would round it. */
const TOKEN = String(2n ** 62n + 1n);

test("the admin API's tokens keep every digit in both directions, and names that resemble them stay text", () => {
  const name = '"token":1 "token":"2"';
  const body = `{"token":${TOKEN},"name":${JSON.stringify(name)}}`;
  expect(parseMessage(`{"type":"reply","body":${body}}`)).toEqual({
    type: "reply",
    body: { token: TOKEN, name },
  });
  expect(
    formatMessage({ type: "call", id: 1, method: "POST", path: "/", body: { token: TOKEN, name } }),
  ).toContain(body);
});
