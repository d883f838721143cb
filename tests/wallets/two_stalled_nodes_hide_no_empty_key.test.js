// A firm's two nodes are cut off together, and both list an output that has since been spent (bug 1724).

import assert from "node:assert/strict";
import { test } from "node:test";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork, trellis } from "../gateway/processes.js";
import { openWallet } from "./faces.js";
import { fundedKey, lyingNode, memoryJournal, order } from "./users.js";

const oldestAt = async (url, { address }) => (await (await fetch(`${url}/v1/addresses/${address}/outputs`)).json()).outputs;

test("the SDK says that a key is empty, though two stalled nodes list an output of it", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site, { file: "../tests/wallets/one_firm_apart.toml" });
  const [stalled, ...running] = ["apart-1", "north-1", "east-1", "south-1"].map((node) => network.nodes.find(({ name }) => name === node).api);
  const [key, journal] = [await fundedKey(network, "1"), memoryJournal()];
  await eventually("the node lists the output", async () => (await oldestAt(stalled, key)).length);
  await trellis("devnet", "--dir", network.dir, "stop", "west");
  await eventually("it is stalled", async () => Date.now() - (await (await fetch(`${stalled}/v1/network`)).json()).close_time_ms > 15_000);
  const earlier = await openWallet(site, network, key, journal, running);
  assert.equal((await earlier.pay("all", order(Key.generate().address, 100n))).status, "confirmed");
  for (const url of running) await eventually("it is spent", async () => (await oldestAt(url, key)).length === 0);
  earlier.close();

  // It changes nothing, and stands for that firm's watcher.
  const twin = await lyingNode(site, { api: stalled }, () => {}, { forSdk: true });
  const connection = await Network.connect({ network: network.hash, nodes: [stalled, twin, ...running], firm: "north" });
  site.onClose(() => connection.close());
  const { nodes } = connection;
  const [wallet, ask] = [await Wallet.open(connection, key, journal), nodes.ask.bind(nodes)];
  nodes.ask = (request) => (nodes.prefer(stalled), ask(request));
  assert.match(await wallet.pay("new", order(Key.generate().address, 100n)).then(({ status }) => status, ({ message }) => message), /but has 0/);
});
