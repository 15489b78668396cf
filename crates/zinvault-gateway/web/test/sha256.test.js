/** @file Compares the page's SHA-256 with that of Node.js. Needs no browser. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { computeSha256 } from "../static/sha256.js";

test("SHA-256 is right on both sides of every block, padding and slice boundary", async () => {
  const sizes = Array.from({ length: 140 }, (_, index) => [index, (1 << 20) - 70 + index]).flat();
  const bytes = createHash("shake128", { outputLength: 3 << 20 }).digest();
  for (const size of [...sizes, bytes.length]) {
    const content = bytes.subarray(0, size);
    const expectedHash = createHash("sha256").update(content).digest("hex");
    assert.equal(await computeSha256(new Blob([content])), expectedHash, `size ${size}`);
  }
});
