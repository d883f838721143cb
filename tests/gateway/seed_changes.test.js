// Each deposit reaches its customer, and each new address is under the seed in force, whichever seeds' files a gateway has.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { ed25519 } from "@noble/curves/ed25519.js";
import { bech32m } from "@scure/base";

import { Firm } from "./firms.js";
import { secretAt } from "./key_paths.js";
import { Site, sqliteFile, startNetwork, trellis } from "./processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

async function firstAddress(firm, id) {
  const digest = createHash("sha256").update(id).digest();
  const secret = await secretAt(firm, 0, ...[0, 4, 8, 12].map((at) => digest.readUInt32BE(at)));
  return bech32m.encode("trl", bech32m.toWords(ed25519.getPublicKey(secret)));
}

test("an import credits what waits under an earlier seed, and what comes there later, and shows only the new address", async () => {
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const [earlier, file] = [await firstAddress(firm, "gus"), join(firm.dir, "gus.csv")];
  await firm.deposit(earlier, "21", "USD");
  await firm.changeSeed();
  await writeFile(file, "id\ngus\n");
  await trellis("gateway", "import", firm.config, file, "--sweep");
  assert.deepEqual(await firm.balances("gus"), { USD: "21.00" });
  assert.notEqual((await firm.call("GET", "/v1/customers/gus")).address, earlier);
  await firm.deposit(earlier, "4", "USD");
  await firm.receiver.expect("deposit.received", ({ customer, amount }) => customer === "gus" && amount === "4.00");
});
