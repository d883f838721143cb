// Freezing by an issuer, as docs/compliance.md describes it.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm, http } from "../gateway/firms.js";
import { Site, eventually, startNetwork, startPostgres, trellis } from "../gateway/processes.js";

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

test("a gateway freezes as an issuer, and the owner's gateway shows it, refuses to pay, and still matches the ledger", async () => {
  const firms = await Promise.all(["north", "east"].map(async (name) => new Firm(site, network, name, await startPostgres(site, `${name}-postgres`))));
  const [north, east] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all([north.addCustomer("issuer", {}, { KES: "1" }), north.addCustomer("ann", {}, { KES: "10" }), east.addCustomer("bea", {}, { KES: "10", USD: "10" })]);
  const bea = east.customers.get("bea");
  const order = (owner, frozen, asset = "KES") => north.settle("/v1/freezes", { asset, owner, frozen });
  const remit = (asset) => east.settle("/v1/remittances", { from: "bea", firm: "north", to: "ann", amount: "1", asset });
  assert.equal((await order(bea, true)).code, "not_issuer");
  await north.makeIssuer("issuer", "KES");
  assert.equal((await order(bea, true, "USD")).code, "not_issuer");
  assert.equal((await order("issuer", true)).code, "bad_request");

  const { status, kind, ledger_payment } = await order(bea, true);
  assert.deepEqual([status, kind], ["confirmed", "freeze"]);
  assert.equal((await east.receiver.expect("address.frozen", ({ customer }) => customer === "bea")).ledger_payment, ledger_payment);
  const { balances } = await east.call("GET", "/v1/customers/bea/balances");
  assert.deepEqual(balances.map(({ asset, frozen }) => [asset, frozen]), [["KES", true], ["USD", undefined]]);
  const { code, unpaid } = await remit("KES");
  assert.deepEqual([code, unpaid, (await remit("USD")).status], ["frozen", true, "confirmed"]);

  // The issuer's key stays under the old seed, and an order about a customer covers all of its addresses.
  await north.changeSeed();
  assert.equal((await order("ann", true)).status, "confirmed");
  await eventually("a node lists them", async () => (await network.wallet("frozen", "KES")).owners.length === 3);
  assert.equal((await north.settle("/v1/payments", { from: "ann", to: bea, amount: "1", asset: "KES" })).code, "frozen");

  await order(bea, false);
  await east.receiver.expect("address.thawed", ({ customer }) => customer === "bea");
  assert.equal((await remit("KES")).status, "confirmed");
  for (const firm of firms) assert.equal((await firm.reconcile()).exitCode, 0);
});
