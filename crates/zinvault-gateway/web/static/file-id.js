/** @file A file's id, which is the BLAKE3 hash of its content, in constant memory. */

const [BLOCK_LENGTH, CHUNK_LENGTH] = [64, 1024];
/** A multiple of `CHUNK_LENGTH` that is hashed without a noticeable pause of the page. */
const SLICE_LENGTH = 1 << 20;
const [CHUNK_START, CHUNK_END, PARENT, ROOT] = [1, 2, 4, 8];
const INITIAL_VALUE = Int32Array.from([2, 3, 5, 7, 11, 13, 17, 19], (prime) => (Math.sqrt(prime) % 1) * 2 ** 32);
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
/** For each of the seven rounds, the order of the message words. */
const SCHEDULE = [PERMUTATION.map((_, index) => index)];
while (SCHEDULE.length < 7) SCHEDULE.push(PERMUTATION.map((index) => SCHEDULE[SCHEDULE.length - 1][index]));

const [state, message] = [new Int32Array(16), new Int32Array(16)];

/** @type {(word: number, bitCount: number) => number} */
const rotateRight = (word, bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

/** @type {(a: number, b: number, c: number, d: number, firstIndex: number, secondIndex: number) => void} */
function mixWords(a, b, c, d, firstIndex, secondIndex) {
  state[a] += state[b] + message[firstIndex];
  state[d] = rotateRight(state[d] ^ state[a], 16);
  state[c] += state[d];
  state[b] = rotateRight(state[b] ^ state[c], 12);
  state[a] += state[b] + message[secondIndex];
  state[d] = rotateRight(state[d] ^ state[a], 8);
  state[c] += state[d];
  state[b] = rotateRight(state[b] ^ state[c], 7);
}

/**
 * Compresses `message` into `value`.
 * @type {(value: Int32Array, chunkIndex: number, length: number, flags: number) => Int32Array}
 */
function compressMessage(value, chunkIndex, length, flags) {
  state.set(value);
  for (let index = 0; index < 4; index += 1) state[8 + index] = INITIAL_VALUE[index];
  [state[12], state[13], state[14], state[15]] = [chunkIndex, 0, length, flags];
  for (const order of SCHEDULE) {
    for (let a = 0; a < 4; a += 1) mixWords(a, 4 + a, 8 + a, 12 + a, order[2 * a], order[2 * a + 1]);
    for (let a = 0; a < 4; a += 1) {
      mixWords(a, 4 + ((a + 1) & 3), 8 + ((a + 2) & 3), 12 + ((a + 3) & 3), order[8 + 2 * a], order[9 + 2 * a]);
    }
  }
  for (let index = 0; index < 8; index += 1) value[index] = state[index] ^ state[index + 8];
  return value;
}

/** @type {(bytes: Uint8Array, chunkIndex: number, rootFlag: number) => Int32Array} */
function hashChunk(bytes, chunkIndex, rootFlag) {
  const value = INITIAL_VALUE.slice();
  for (let offset = 0; offset === 0 || offset < bytes.length; offset += BLOCK_LENGTH) {
    const length = Math.min(BLOCK_LENGTH, bytes.length - offset);
    message.fill(0);
    for (let index = 0; index < length; index += 1) message[index >> 2] |= bytes[offset + index] << (8 * (index & 3));
    const endFlags = offset + length === bytes.length ? CHUNK_END | rootFlag : 0;
    compressMessage(value, chunkIndex, length, (offset === 0 ? CHUNK_START : 0) | endFlags);
  }
  return value;
}

/**
 * Replaces the last two subtrees by their parent.
 * @type {(subtrees: Int32Array[], rootFlag: number) => void}
 */
function mergeSubtrees(subtrees, rootFlag) {
  subtrees.splice(-2).forEach((value, index) => message.set(value, 8 * index));
  subtrees.push(compressMessage(INITIAL_VALUE.slice(), 0, BLOCK_LENGTH, PARENT | rootFlag));
}

/**
 * @param {Blob} content
 * @param {AbortSignal} [signal]
 */
export async function computeFileId(content, signal) {
  /** @type {Int32Array[]} */
  const subtrees = [];
  const chunkCount = Math.max(1, Math.ceil(content.size / CHUNK_LENGTH));
  let slice = new Uint8Array();
  for (let index = 0; index < chunkCount; index += 1) {
    const [offset, sliceOffset] = [index * CHUNK_LENGTH, (index * CHUNK_LENGTH) % SLICE_LENGTH];
    if (sliceOffset === 0) slice = new Uint8Array(await content.slice(offset, offset + SLICE_LENGTH).arrayBuffer());
    signal?.throwIfAborted();
    for (let count = index; count > 0 && count % 2 === 0; count /= 2) mergeSubtrees(subtrees, 0);
    const chunk = slice.subarray(sliceOffset, sliceOffset + CHUNK_LENGTH);
    subtrees.push(hashChunk(chunk, index, chunkCount === 1 ? ROOT : 0));
  }
  while (subtrees.length > 1) mergeSubtrees(subtrees, subtrees.length === 2 ? ROOT : 0);
  const getByte = (/** @type {number} */ index) => (subtrees[0][index >> 2] >>> (8 * (index & 3))) & 0xff;
  return Array.from({ length: 32 }, (_, index) => getByte(index).toString(16).padStart(2, "0")).join("");
}
