// The keys that follow from a gateway's seed, each as its secret in hex.

import { createHash, createHmac } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { blake3 } from "@noble/hashes/blake3.js";

const seedIn = (folder) => Buffer.from(readFileSync(join(folder, "seed.key"), "utf8").trim(), "hex");

/** By SLIP-10, at the path that the guide gives. */
export function customerSecret(folder, customer) {
  const digest = createHash("sha256").update(customer).digest();
  return secretAt(folder, 0, ...[0, 4, 8, 12].map((at) => digest.readUInt32BE(at)));
}

/** `path` follows the step that all of a gateway's paths begin with. */
export function secretAt(folder, ...path) {
  let key = createHmac("sha512", "ed25519 seed").update(seedIn(folder)).digest();
  for (const index of [5_526_092, ...path]) {
    const data = Buffer.concat([Buffer.alloc(1), key.subarray(0, 32), Buffer.alloc(4)]);
    data.writeInt32BE(index | 0x8000_0000, 33);
    key = createHmac("sha512", key.subarray(32)).update(data).digest();
  }
  return key.toString("hex", 0, 32);
}

/** It signs the account's appends. */
export function accountSecret(folder) {
  const subject = Buffer.concat([seedIn(folder), Buffer.from("\x07\0\0\0signing\x01\0")]);
  return Buffer.from(blake3(subject, { key: Buffer.from("trellis/books-from-seed".padEnd(32, "\0")) })).toString("hex");
}
