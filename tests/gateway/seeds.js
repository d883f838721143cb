// The keys that follow from a gateway's seed, each as its secret in hex.

import { createHash, createHmac, createPrivateKey, createPublicKey } from "node:crypto";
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

const hashOf = (domain, ...parts) => Buffer.from(blake3(Buffer.concat(parts), { key: Buffer.from(`trellis/${domain}`.padEnd(32, "\0")) }));

/** It signs the account's appends, in that version of the records. */
export const accountSecret = (folder, version = 2) => hashOf("books-from-seed", seedIn(folder), Buffer.from("\x07\0\0\0signing"), Buffer.from([version, 0])).toString("hex");

/** The word after `--gateway-key` that a release with only version 1 of the records printed in the place of this one. */
export function asOfVersion1(word, folder) {
  const secret = createPrivateKey({ key: Buffer.from(`302e020100300506032b657004220420${accountSecret(folder, 1)}`, "hex"), format: "der", type: "pkcs8" });
  const key = createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32);
  // The gateway's key, the beginning and 12 bytes of the tag stay. Then come the rest of the tag, the serial and the account's key.
  return word.slice(0, 2 * 45) + Buffer.concat([hashOf("account-tag", key).subarray(12), Buffer.alloc(4), key]).toString("hex");
}
