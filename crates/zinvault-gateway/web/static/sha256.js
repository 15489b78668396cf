/**
 * @file SHA-256 (FIPS 180-4) of a file, in constant memory.
 *
 * `crypto.subtle` needs the whole file in memory, and is absent when the gateway is reached over plain HTTP.
 */

const BLOCK_LENGTH = 64;
/** A multiple of `BLOCK_LENGTH` that is hashed without a noticeable pause of the page. */
const SLICE_LENGTH = 1 << 20;

const PRIMES = Array.from({ length: 310 }, (_, index) => index + 2).filter(
  (number, _, numbers) => !numbers.some((divisor) => divisor < number && number % divisor === 0),
);
/** @param {number} root */
const getFractionBits = (root) => (root % 1) * 2 ** 32;
const ROUND_CONSTANTS = Int32Array.from(PRIMES, (prime) => getFractionBits(Math.cbrt(prime)));
const INITIAL_STATE = Int32Array.from(PRIMES.slice(0, 8), (prime) => getFractionBits(Math.sqrt(prime)));

/** @type {(word: number, bitCount: number) => number} */
const rotateRight = (word, bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

/**
 * @param {Int32Array} state
 * @param {DataView} blocks
 */
function compressBlocks(state, blocks) {
  const words = new Int32Array(64);
  for (let offset = 0; offset < blocks.byteLength; offset += BLOCK_LENGTH) {
    for (let index = 0; index < 16; index += 1) words[index] = blocks.getInt32(offset + 4 * index);
    for (let index = 16; index < 64; index += 1) {
      const early = words[index - 15];
      const late = words[index - 2];
      const sigma0 = rotateRight(early, 7) ^ rotateRight(early, 18) ^ (early >>> 3);
      const sigma1 = rotateRight(late, 17) ^ rotateRight(late, 19) ^ (late >>> 10);
      words[index] = words[index - 16] + sigma0 + words[index - 7] + sigma1;
    }
    let { 0: a, 1: b, 2: c, 3: d, 4: e, 5: f, 6: g, 7: h } = state;
    for (let index = 0; index < 64; index += 1) {
      const sum0 = rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22);
      const sum1 = rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25);
      const term1 = (h + sum1 + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[index] + words[index]) | 0;
      const term2 = (sum0 + ((a & b) ^ (a & c) ^ (b & c))) | 0;
      h = g;
      g = f;
      f = e;
      e = (d + term1) | 0;
      d = c;
      c = b;
      b = a;
      a = (term1 + term2) | 0;
    }
    const results = [a, b, c, d, e, f, g, h];
    for (let index = 0; index < 8; index += 1) state[index] += results[index];
  }
}

/**
 * Returns the hash in lower-case hexadecimal.
 * @param {Blob} content
 * @param {AbortSignal} [signal]
 */
export async function computeSha256(content, signal) {
  const state = INITIAL_STATE.slice();
  const padding = new DataView(new ArrayBuffer(8 + BLOCK_LENGTH - ((content.size + 8) % BLOCK_LENGTH)));
  padding.setUint8(0, 0x80);
  padding.setBigUint64(padding.byteLength - 8, 8n * BigInt(content.size));
  const message = new Blob([content, padding]);
  for (let offset = 0; offset < message.size; offset += SLICE_LENGTH) {
    signal?.throwIfAborted();
    compressBlocks(state, new DataView(await message.slice(offset, offset + SLICE_LENGTH).arrayBuffer()));
  }
  return Array.from(state, (word) => (word >>> 0).toString(16).padStart(8, "0")).join("");
}
