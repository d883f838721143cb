// Each deposit reaches its customer, and each new address is under the seed in force, whichever seeds' files a gateway has.

import assert from "node:assert/strict";
import { copyFile, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { DirectPayer } from "./direct_payer.js";
import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { customerSecret } from "./seeds.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

const firstAddress = (firm, id) => new DirectPayer(network.nodes[0].api, network.hash, customerSecret(firm.dir, id)).address;

test("an import credits what waits under an earlier seed, and what comes there later, and shows only the new address", async () => {
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const [earlier, file] = [firstAddress(firm, "gus"), join(firm.dir, "gus.csv")];
  await firm.deposit(earlier, "21", "USD");
  await firm.changeSeed();
  await writeFile(file, "id\ngus\n");
  await trellis("gateway", "import", firm.config, file, "--sweep");
  assert.deepEqual(await firm.balances("gus"), { USD: "21.00" });
  assert.notEqual((await firm.call("GET", "/v1/customers/gus")).address, earlier);
  await firm.deposit(earlier, "4", "USD");
  await firm.receiver.expect("deposit.received", ({ customer, amount }) => customer === "gus" && amount === "4.00");
});

/** A firm whose second gateway keeps its seeds apart, as `twin.key` and so on. */
async function withTwin(name) {
  const firm = new Firm(site, network, name, sqliteFile(site, name), { gateways: 2 });
  const [twin, path] = [firm.gateways[1], (file) => join(firm.dir, file)];
  await firm.configure([]);
  await copyFile(path("seed.key"), path("twin.key"));
  await copyFile(path("certificate.json"), path("twin.json"));
  await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace("seed.key", "twin.key").replace("certificate.json", "twin.json"));
  const give = (from, to) => copyFile(path(from), path("part")).then(() => rename(path("part"), path(to)));
  await trellis("key", "new", path("wrong.key"));
  return { firm, twin, give };
}

test("a twin that lacks the seed in force is never ready, and takes the right file after a wrong one", async () => {
  const { firm, twin, give } = await withTwin("east");
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  await firm.addCustomer("ann", {}, { USD: "100" });
  await firm.changeSeed();
  let isPaying = true;
  const paying = (async () => {
    for (let left = 30; left > 0; left--) await firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" });
    await give("wrong.key", "twin.key.1");
    await eventually("the twin has read it", async () => {
      await firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" });
      return /twin.key.2|is not the seed/.test(await readFile(twin.log, "utf8"));
    });
  })().finally(() => (isPaying = false));
  const statuses = new Set();
  while (isPaying) statuses.add((await firm.send("GET", "/ready", undefined, { gateway: 1 })).status);
  await paying;
  assert.deepEqual([...statuses], [503]);
  await give("seed.key.1", "twin.key.1");
  await firm.ready();
});

test("the customers of a gateway whose seeds were misnumbered spend their deposits, and move to the next seed", async () => {
  const { firm, twin, give } = await withTwin("south");
  firm.gateways[0].start();
  await eventually("ann is added", () => firm.addCustomer("ann"));
  await firm.changeSeed();
  await give("wrong.key", "twin.key.1");
  await give("seed.key.1", "twin.key.2");
  await writeFile(join(firm.dir, "bob.csv"), "id\nbob\n");
  await trellis("gateway", "import", twin.config, join(firm.dir, "bob.csv"));
  const address = await firm.addCustomer("bob", {}, { USD: "50" });
  await eventually("his deposit is swept", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
  await firm.changeSeed();
  assert.notEqual((await firm.call("GET", "/v1/customers/bob")).address, address);
});
