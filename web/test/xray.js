// Makes a PNG file that stands for an X-ray.
import { deflateSync } from "node:zlib";

const crcTable = Uint32Array.from({ length: 256 }, (_, n) => {
  for (let bit = 0; bit < 8; bit++) n = n & 1 ? 0xedb88320 ^ (n >>> 1) : n >>> 1;
  return n;
});

/**
 * @param {string} type
 * @param {Buffer} data
 */
function chunk(type, data) {
  const whole = Buffer.concat([Buffer.alloc(4), Buffer.from(type), data, Buffer.alloc(4)]);
  const crc = whole.subarray(4, -4).reduce((crc, byte) => (crcTable[(crc ^ byte) & 255] ?? 0) ^ (crc >>> 8), ~0);
  whole.writeUInt32BE(data.length);
  whole.writeUInt32BE(~crc >>> 0, whole.length - 4);
  return whole;
}

/**
 * A grey square with ribs. At its middle is a patch of lines one pixel wide, which any shrinking would blur to grey.
 * @param {number} side In pixels.
 * @param {string} label A comment in the file has it many times.
 * @param {number} [bytes] The size of the file, which the comment makes up.
 */
export function xray(side, label, bytes) {
  const rows = Buffer.alloc((side + 1) * side);
  for (let y = 0; y < side; y++) {
    for (let x = 0; x < side; x++) {
      const [across, down] = [x / side - 0.5, y / side - 0.5];
      const inPatch = Math.max(Math.abs(across), Math.abs(down)) < 0.05;
      const rib = Math.abs(across) < 0.4 ? 110 + 70 * Math.sin(50 * down - 90 * across * across) : 15;
      rows[y * (side + 1) + 1 + x] = inPatch ? 255 * (x % 2) : rib + ((x * y) % 7);
    }
  }
  const header = Buffer.from([0, 0, side >> 8, side & 255, 0, 0, side >> 8, side & 255, 8, 0, 0, 0, 0]);
  const image = [chunk("IHDR", header), chunk("IDAT", deflateSync(rows, { level: 0 }))];
  const [signature, end] = [Buffer.from("\x89PNG\r\n\x1a\n", "latin1"), chunk("IEND", Buffer.alloc(0))];
  const room = bytes ? bytes - Buffer.concat([signature, ...image, end]).length - 12 : 1000;
  const comment = Buffer.alloc(room, label).fill("Comment\0", 0, 8);
  return Buffer.concat([signature, ...image, chunk("tEXt", comment), end]);
}
