/** @file Writes an uncompressed ZIP archive, the one format that every desktop opens without further software. */

const CRC_TABLE = Uint32Array.from({ length: 256 }, (_, value) => {
  for (let bit = 0; bit < 8; bit += 1) value = (value >>> 1) ^ (value & 1 ? 0xedb88320 : 0);
  return value;
});
const FORMAT_VERSION = 20;
const UTF8_NAME_FLAG = 0x800;

/** @param {Uint8Array} bytes */
function computeCrc32(bytes) {
  return ~bytes.reduce((crc, byte) => (crc >>> 8) ^ CRC_TABLE[(crc ^ byte) & 0xff], ~0);
}

/** @param {number[]} values */
function encodeUint16(...values) {
  return values.flatMap((value) => [value & 0xff, (value >>> 8) & 0xff]);
}

/** @param {number[]} values */
function encodeUint32(...values) {
  return values.flatMap((value) => encodeUint16(value, value >>> 16));
}

/** @param {Date} time */
function encodeDosTime(time) {
  return encodeUint16(
    (time.getHours() << 11) | (time.getMinutes() << 5) | (time.getSeconds() >> 1),
    ((time.getFullYear() - 1980) << 9) | ((time.getMonth() + 1) << 5) | time.getDate(),
  );
}

/** @param {[path: string, text: string][]} entries Fewer than 65,535, with less than 4 GiB in all. */
export function createZip(entries) {
  const [encoder, time] = [new TextEncoder(), encodeDosTime(new Date())];
  const [fileParts, directoryParts] = /** @type {Uint8Array<ArrayBuffer>[][]} */ ([[], []]);
  let offset = 0;
  for (const [path, text] of entries) {
    // Some programs take a backslash for a separator.
    const [name, content] = [encoder.encode(path.replaceAll("\\", "_")), encoder.encode(text)];
    const commonFields = [
      encodeUint16(FORMAT_VERSION, UTF8_NAME_FLAG, 0),
      time,
      encodeUint32(computeCrc32(content), content.length, content.length),
      encodeUint16(name.length, 0),
    ].flat();
    const header = Uint8Array.from([...encodeUint32(0x04034b50), ...commonFields, ...name]);
    const directoryFields = [
      encodeUint16(FORMAT_VERSION),
      commonFields,
      encodeUint16(0, 0, 0),
      encodeUint32(0, offset),
    ];
    directoryParts.push(Uint8Array.from([...encodeUint32(0x02014b50), ...directoryFields.flat(), ...name]));
    fileParts.push(header, content);
    offset += header.length + content.length;
  }
  const directory = new Blob(directoryParts);
  const counts = encodeUint16(0, 0, entries.length, entries.length);
  const trailer = [encodeUint32(0x06054b50), counts, encodeUint32(directory.size, offset), encodeUint16(0)];
  return new Blob([...fileParts, directory, Uint8Array.from(trailer.flat())]);
}
