// A gateway's secrets, worked out from its first seed as docs/gateway/running.md describes.

import { createHmac } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";

const PURPOSE = 5_526_092;
const hmac = (key, ...parts) => createHmac("sha512", key).update(Buffer.concat(parts)).digest();
const hardened = (step) => Buffer.from(((step | (1 << 31)) >>> 0).toString(16), "hex");

/** `path` is the SLIP-10 path after its first step. */
export async function secretAt({ dir }, ...path) {
  let key = hmac("ed25519 seed", Buffer.from((await readFile(join(dir, "seed.key"), "utf8")).trim(), "hex"));
  for (const step of [PURPOSE, ...path]) key = hmac(key.subarray(32), Buffer.alloc(1), key.subarray(0, 32), hardened(step));
  return key.subarray(0, 32);
}
