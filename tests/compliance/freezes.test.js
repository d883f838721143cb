// Freezing by an issuer, as docs/compliance.md describes it.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { http } from "../gateway/firms.js";
import { Site, eventually, startNetwork, trellis } from "../gateway/processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
});
after(() => site?.close());

/** What the wallet says of a payment that is not confirmed. */
const failure = (...words) => network.wallet(...words).then(assert.fail, ({ stdout }) => JSON.parse(stdout));

test("a frozen owner's payment waits, also at a node that has restarted, and the same bytes are confirmed after a thaw", async () => {
  const { wallet, nodes } = network;
  const { assets } = (await http(`${nodes[0].api}/v1/network`)).body;
  assert.deepEqual(assets.map(({ code, freezable }) => [code, freezable]), [["USD", false], ["KES", true]]);
  const { address } = await wallet("new", "suspect");
  for (const asset of ["USD", "KES"]) await network.issue(address, "10", asset);
  assert.equal((await failure("freeze", "mint", address, "USD")).rejection.reason, "not_freezable");
  await assert.rejects(wallet("freeze", "alice", address, "KES"), /only an asset's issuer/);

  const file = join(site.folder, "payment.json");
  await wallet("draft", "pay", "suspect", "alice", "1", "KES", "--signers", "suspect", "--out", file);
  await wallet("sign", file, "suspect");
  const { payment } = JSON.parse(await readFile(file));
  const send = async (node) => (await http(`${node.api}/v1/payments?wait_ms=10000`, { method: "POST", body: { payment } })).body;

  const { id } = await wallet("freeze", "mint", address, "KES");
  await wallet("receipt", id, "--out", join(site.folder, "receipt.json"));
  await nodes[1].kill();
  await nodes[1].start();
  for (const node of nodes) {
    await eventually(`${node.name} shows the freeze`, async () => (await http(`${node.api}/v1/assets/1/frozen`)).body.owners[0] === address);
    const { status, reason } = await send(node);
    assert.deepEqual([status, reason], ["try_later", "frozen"]);
  }
  assert.deepEqual((await wallet("frozen", "KES")).owners, [address]);
  assert.deepEqual((await wallet("balance", "suspect")).frozen, [{ amount: "10.00", asset: "KES" }]);
  assert.equal((await failure("pay", "suspect", "alice", "1", "KES")).status, "frozen");
  assert.equal((await wallet("pay", "suspect", "alice", "1", "USD")).status, "confirmed");

  const thaw = join(site.folder, "thaw.json");
  await wallet("draft", "thaw", address, "KES", "--signers", "mint", "--out", thaw);
  await wallet("sign", thaw, "mint");
  await wallet("send", thaw);
  await eventually("the payment is confirmed", async () => (await send(nodes[1])).status === "confirmed");
  await trellis("audit", nodes[0].api, "--network", network.hash, "--scratch", site.folder);
});
