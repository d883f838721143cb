// A read at a copy on a database of its own shows all that the original has confirmed, or says to ask again.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { LyingNode } from "./lying_node.js";
import { outcome, relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

let site, network, firm;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1000" }), firm.addCustomer("bea")]);
});
after(() => site?.close());

const pay = async () => assert.equal(outcome(await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" })), "confirmed");
const UNSEALED = { seals: (bytes) => JSON.stringify({ ...JSON.parse(bytes), seals: [], early_seals: [] }) };
const claiming = (change) => ({ latest: (bytes) => JSON.stringify(JSON.parse(bytes, (name, value) => (name === "close_time_ms" ? change(value) : value))) });

async function startCopy(t, folder, nodes) {
  const copy = await cloneOf(firm, folder, nodes);
  copy.gateways[0].start();
  t.after(() => copy.gateways[0].kill());
  await copy.ready();
  return copy;
}

test("a copy that hears only a node which lags shows no old balance, and denies no new customer", async (t) => {
  const [link, laggard] = [await relayTo(site, network.nodes[0].api), await LyingNode.before(site, network.nodes[1])];
  const old = await (await fetch(`${network.nodes[1].api}/v1/ledgers/1`)).text();
  laggard.lie = { latest: () => old };
  const copy = await startCopy(t, "deaf", [link.url, laggard.url]);
  const release = link.hold();
  await Promise.all([pay(), firm.addCustomer("cy")]);
  const paths = ["/office/customers?customer=ann", "/v1/customers/ann/balances", "/v1/customers/ann/history", "/v1/customers/cy"];
  const [page, ...replies] = await Promise.all(paths.map((path) => copy.send("GET", path))).finally(release);
  assert.deepEqual(replies.map(({ body }) => body.code), Array(3).fill("try_later"));
  assert.match(page.body, /may be out of date/);
  assert.deepEqual(await eventually("it answers again", () => copy.balances("ann")), await firm.balances("ann"));
});

test("a node that claims a later ledger than there is keeps no read from being answered", async (t) => {
  const liar = await LyingNode.before(site, network.nodes[1]);
  const copy = await startCopy(t, "lied-to", [liar.url, network.nodes[0].api]);
  liar.lie = claiming((time) => time + 60_000);
  await pay();
  assert.deepEqual(await copy.balances("ann"), await firm.balances("ann"));
});

test("reads go on in a stall that has left the last ledgers without their seals", async (t) => {
  const node = await LyingNode.before(site, network.nodes[0]);
  const copy = await startCopy(t, "unsealed", [node.url]);
  const before = await copy.balances("ann");
  node.lie = UNSEALED;
  await network.issue("alice", "1", "USD");
  assert.deepEqual(await copy.balances("ann"), before);
});

knownBug(537, test)("a copy whose only node feigns such a stall shows no old balance", async (t) => {
  const node = await LyingNode.before(site, network.nodes[0]);
  const copy = await startCopy(t, "fooled", [node.url]);
  node.lie = UNSEALED;
  await pay();
  assert.equal((await copy.send("GET", "/v1/customers/ann/balances")).body.code, "try_later");
});
