/** @file Compares the page's hashes with those of other implementations. Needs no browser. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { computeFileId } from "../static/file-id.js";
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

test("a file's id is its BLAKE3 hash on both sides of the block, chunk and slice boundaries", async () => {
  const expectedIdsBySize = {
    0: "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
    64: "4eed7141ea4a5cd4b788606bd23f46e212af9cacebacdc7d1f4c6dc7f2511b98",
    65: "de1e5fa0be70df6d2be8fffd0e99ceaa8eb6e8c93a63f2d8d1c30ecb6b263dee",
    1024: "42214739f095a406f3fc83deb889744ac00df831c10daa55189b5d121c855af7",
    1025: "d00278ae47eb27b34faecf67b4fe263f82d5412916c1ffd97c8cb7fb814b8444",
    3073: "7124b49501012f81cc7f11ca069ec9226cecb8a2c850cfe644e327d22d3e1cd3",
    102400: "bc3e3d41a1146b069abffad3c0d44860cf664390afce4d9661f7902e7943e085",
    2098177: "88bec89365ce58ae2f748165a3771408eaf532fffea84de38e01dffc8963134f",
  };
  for (const [size, expectedId] of Object.entries(expectedIdsBySize)) {
    const content = Uint8Array.from({ length: Number(size) }, (_, index) => index % 251);
    assert.equal(await computeFileId(new Blob([content])), expectedId, `size ${size}`);
  }
});
