// A currency that the firms add while a gateway runs.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

test("a running gateway takes deposits and makes payments in a new asset", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const network = await startNetwork(site);
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"), {});
  await firm.setUp([]);
  const [ann] = [await firm.addCustomer("ann"), await firm.addCustomer("bea")];

  const [dir, draft] = [join(site.folder, "devnet"), join(site.folder, "payment.json")];
  const issuer = (await network.wallet("list")).find(({ name }) => name === "mint").address;
  const keys = ["admin/north.key", "admin/east.key", "admin/south.key", "wallet/keys/mint.json"].flatMap((file) => ["--key", join(dir, file)]);
  await trellis("trust", "propose", "--node", network.nodes[0].api, "--firm", "north", "--add-asset", "EUR", "--decimals", 3, "--issuer", issuer, ...keys);
  await network.wallet("draft", "issue", ann, "5", "EUR", "--signers", "mint", "--out", draft);
  await network.wallet("sign", draft, "mint");
  await network.wallet("send", draft);

  await eventually("ann is credited", async () => (await firm.balances("ann")).EUR);
  await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1.5", asset: "EUR" });
  assert.deepEqual([await firm.balances("ann"), await firm.balances("bea")], [{ EUR: "3.500" }, { EUR: "1.500" }]);
});
