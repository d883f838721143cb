// A new folder gets the seed of a gateway from before accounts, and not its books.

import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { LyingNode } from "./lying_node.js";
import { outcome } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { randomHex } from "./rival.js";
import { customerSecret } from "./seeds.js";
import { whileStopped } from "./setbacks.js";

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

test("a gateway asks for an empty account's certificate only for the seed that `init` made", async () => {
  const firm = new Firm(site, network, "east", sqliteFile(site, "east"));
  await firm.configure([]);
  await rm(join(firm.dir, "certificate.json"));
  const complaint = () => trellis("gateway", firm.config).catch(({ stderr }) => stderr);
  assert.match(await complaint(), /--gateway-key/);
  await writeFile(join(firm.dir, "seed.key"), randomHex(32));
  const said = await complaint();
  assert.doesNotMatch(said, /--gateway-key/);
  assert.match(said, /If an earlier gateway has used the seed/);
});

test("a folder that release 0.2.0 made, and nobody has certified", { timeout: 600_000 }, async (t) => {
  const firm = new Firm(site, network, "east", sqliteFile(site, "unnoted"), { folder: "unnoted" });
  await firm.configure([]);
  for (const file of ["certificate.json", "made-by-init"]) await rm(join(firm.dir, file));
  const said = await trellis("gateway", firm.config).catch(({ stderr }) => stderr);
  assert.match(said, /run the `certify` command that `init` printed/);
  await knownBug(1744, t.test.bind(t))("prints its command", () => assert.match(said, /--gateway-key/));
  await firm.certify(firm.gatewayKey);
  await firm.importCustomers(["ann,,"]);
});

/** Before its books begin, two customers' addresses get money, and one pays the other. */
async function firmWithAPast(name, options) {
  const firm = new Firm(site, network, name, sqliteFile(site, options?.folder ?? name), options);
  await firm.configure([]);
  await rm(join(firm.dir, "made-by-init"));
  const [saver, spender] = ["saver", "spender"].map((id) => new DirectPayer(network.nodes[0].api, network.hash, customerSecret(firm.dir, id)));
  for (const { address } of [saver, spender]) await network.issue(address, "1", "USD");
  const watcher = network.nodes.find(({ name }) => name === "north-w1");
  const { number } = await eventually("the money is there", async () => (await http(`${watcher.api}/v1/addresses/${spender.address}/outputs`)).body.outputs[0]);
  await spender.pay(number, [[saver.owner, 30n], [spender.owner, 70n]]);
  firm.gateways[0].start();
  await firm.ready();
  const pay = (key) => firm.settle("/v1/payments", { from: "spender", to: saver.address, amount: "0.30", asset: "USD" }, { key }).then(outcome);
  return { firm, pay };
}

test("a customer who has paid before the books began gets its money back only together with a key prefix", async () => {
  const { firm, pay } = await firmWithAPast("north");
  async function prefixAfterImporting(id) {
    const file = join(firm.dir, "customers.csv");
    await writeFile(file, `id\n${id}\n`);
    await trellis("gateway", "import", firm.config, file, "--sweep");
    return (await firm.call("GET", "/v1/status")).key_prefix;
  }
  assert.equal(await prefixAfterImporting("saver"), "");
  const prefix = await prefixAfterImporting("spender");
  assert.deepEqual([await pay("old"), await pay(`${prefix}new`)], ["stale_key", "confirmed"]);
});

test("nor does its old key pay from new money (bug 330)", async () => {
  const { firm, pay } = await firmWithAPast("south");
  await firm.addCustomer("spender", {}, { USD: "1" });
  assert.equal(await pay("old"), "stale_key");
});

test("nor after an import that sweeps nothing", async () => {
  const { firm, pay } = await firmWithAPast("north", { folder: "importing" });
  await firm.importCustomers(["spender,,"]);
  await eventually("the gateway shows the prefix", async () => (await firm.call("GET", "/v1/status")).key_prefix);
  assert.equal(await pay("old"), "stale_key");
});

test("one who is created while no node gives its history is checked once a node does", async (t) => {
  const node = await LyingNode.before(site, network.nodes[0]);
  node.lie = { history: () => "nothing" };
  const { firm, pay } = await firmWithAPast("west", { nodes: [node.url] });
  const prefix = async () => (await firm.call("GET", "/v1/status")).key_prefix;
  await firm.addCustomer("spender", {}, { USD: "1" });
  await knownBug(330, t.test.bind(t))("no old key pays meanwhile", async () => assert.equal(await pay("older"), "stale_key"));
  await whileStopped(firm, () => (node.lie = {}));
  await eventually("the books have a prefix", prefix);
  assert.equal(await pay("old"), "stale_key");
});

/** The gateway lists a node that has forgotten its old history, and the `others`. */
async function firmWithAForgetfulNode(folder, others = []) {
  const node = await LyingNode.before(site, network.nodes.find(({ name }) => name === "north-w1"));
  const { firm } = await firmWithAPast("south", { nodes: [node.url, ...others], folder });
  const { address: account } = await firm.account();
  assert.ok(account);
  // Such a node answers as before for an account, which has no history.
  const forgotten = { status: 404, body: { code: "no_index", message: "It is forgotten.", retry: true } };
  node.lie = { unasked: { history: (path) => !path.includes(account) && forgotten } };
  await writeFile(join(firm.dir, "saver.csv"), "id\nsaver\n");
  const sweep = () => trellis("gateway", "import", firm.config, join(firm.dir, "saver.csv"), "--sweep");
  const untilCredited = () => eventually("it is credited", async () => (await firm.balances("saver")).USD === "1.30");
  return { sweep, untilCredited };
}

test("an import sweeps although every node has forgotten its old history (bug 1521)", { timeout: 600_000 }, async () => {
  const { sweep, untilCredited } = await firmWithAForgetfulNode("forgetful");
  await sweep();
  await untilCredited();
});

test("a gateway lists such a node, and one that is down", { timeout: 600_000 }, async (t) => {
  const { sweep, untilCredited } = await firmWithAForgetfulNode("half-down", [`http://127.0.0.1:${site.ports(1)}`]);
  await knownBug(1643, t.test.bind(t))("an import sweeps", async () => {
    await assert.doesNotReject(sweep, /all were imported, and it is safe to run this again/);
    await untilCredited();
  });
});

test("an import asks for at most 1,000 histories a second, which leaves the gateway its share of a token's rate (bug 1523)", { timeout: 600_000 }, async () => {
  const [COUNT, watcher] = [6_000, network.nodes.find(({ name }) => name === "north-w1")];
  const node = await LyingNode.before(site, watcher);
  const { firm } = await firmWithAPast("west", { nodes: [node.url], folder: "large" });
  await firm.gateways[0].kill();
  const unused = new DirectPayer(watcher.api, network.hash, randomHex(32)).address;
  const empty = await eventually("the node gives a history", () => http(`${watcher.api}/v1/addresses/${unused}/history`).then((it) => it.status === 200 && it));
  let [asked, most] = [0, 0];
  const began = performance.now();
  node.lie = { unasked: { history: () => ((most = Math.max(most, ++asked / (performance.now() - began))), empty) } };
  await firm.importCustomers(Array.from({ length: COUNT }, (_, number) => `c${number},,`));
  assert.ok(asked > 0 && most < 1.1, `it asked for ${most} a millisecond`);
});
