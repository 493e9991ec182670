import { expect, test } from "vitest";
import { extractCode } from "./enrollment";

test.each([
  "00AB-CDEF-GH12-3456-789Z",
  " 00ab cdef gh12 3456 789z\r\n",
  "00ABCDEFGH123456789Z",
  "00AB–CDEF—GH12‑3456−789Z",
  "\ufeff00AB-\u200bCDEF-GH12-\u00ad3456-789Z",
  "００ＡＢ－ＣＤＥＦ-GH12-3456-789Z",
  "https://talk.example.org:7400/#code=00AB%2DCDEF-GH12-3456-789Z",
  "Open <https://talk.example.org/#code=00AB-CDEF-GH12-3456-789Z>.",
  "Truck #12, here your code “00AB-CDEF-GH12-3456-789Z”",
  "Your code 00AB - CDEF - GH12 - 3456 - 789Z",
])("the code is found in %j", (text) => {
  expect(extractCode(text)).toBe("00ABCDEFGH123456789Z");
});

test.each([
  "",
  "not a code",
  "00AB-CDEF-GH12-3456-789",
  "00AB-CDEF-GH12-3456-789ZZ",
  "https://example.org/#code=",
])("%j has no code", (text) => expect(extractCode(text)).toBeUndefined());
