// An old gateway notes where its books are kept, and leaves a witness in its machine's memory. Saved releases come from elsewhere.

import { copyFile, readFile, realpath, stat } from "node:fs/promises";
import { join } from "node:path";

import { blake3 } from "@noble/hashes/blake3.js";

import { secretAt } from "../gateway/seeds.js";

/** The step to the secret behind a gateway's tags. */
const TAGS = 2;

function withLength(bytes) {
  const length = Buffer.alloc(4);
  length.writeUInt32LE(bytes.length);
  return Buffer.concat([length, bytes]);
}

async function witnessName({ dir, network }) {
  const subject = [Buffer.from(network.hash, "hex"), await readFile("/proc/sys/kernel/random/boot_id"), Buffer.from(await realpath(join(dir, "last-ledger")))];
  const message = Buffer.concat([Buffer.from(secretAt(dir, TAGS), "hex"), withLength(Buffer.from("witness")), withLength(Buffer.concat(subject))]);
  return `trellis-witness_${Buffer.from(blake3(message, { key: Buffer.from("trellis/gateway-tag".padEnd(32, "\0")) })).toString("hex", 0, 16)}`;
}

/** As if the firm's old gateway had just been stopped on this machine. Returns the path of its witness. */
export async function makeItTheirHome(firm) {
  const { database, dir, site } = firm;
  if (database.server) {
    await database.execute("UPDATE progress SET home = (SELECT system_identifier || ' ' || 'progress'::regclass::oid FROM pg_control_system())");
  } else {
    const { ino, birthtimeNs } = await stat(database.location, { bigint: true });
    await database.execute(`UPDATE progress SET home = '${ino} ${birthtimeNs}'`);
  }
  process.env.RUNTIME_DIRECTORY = site.folder;
  const witness = join(site.folder, await witnessName(firm));
  for (const ending of ["", ".decisions"]) await copyFile(join(dir, `last-ledger${ending}`), witness + ending);
  return witness;
}
