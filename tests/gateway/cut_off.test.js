// A gateway that the network has left behind says so.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { LIES, LyingNode } from "./lying_node.js";
import { relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const PATIENCE_MS = 120_000;

describe("after 30 s", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site);
  });
  after(() => site?.close());

  test("a twin that no node answers is not ready, though the other keeps the books recent", async () => {
    const link = await relayTo(site, network.nodes[0].api);
    const firm = new Firm(site, network, "north", sqliteFile(site, "north"), { gateways: 2 });
    await firm.configure([]);
    const { config } = firm.gateways[1];
    await writeFile(config, (await readFile(config, "utf8")).replace(/^nodes = \[[^\]]*]/m, `nodes = ["${link.url}"]`));
    for (const gateway of firm.gateways) gateway.start();
    await firm.ready();
    const release = link.hold();
    const readiness = async () => (await Promise.all(firm.gateways.map(({ url }) => http(`${url}/ready`)))).map(({ status }) => status).join();
    await eventually("only the first is ready", async () => (await readiness()) === "200,503", PATIENCE_MS).finally(release);
    await firm.ready();
  });

  test("books that cannot post the ledgers that a node shows give no balance, until they can", async () => {
    const node = await LyingNode.before(site, network.nodes[0]);
    const firm = new Firm(site, network, "east", sqliteFile(site, "east"), { nodes: [node.url] });
    await firm.setUp([]);
    await firm.addCustomer("ann", {}, { USD: "1" });
    node.lie = { seals: LIES["forged seals"].seals };
    await eventually("it refuses", async () => (await firm.send("GET", "/v1/customers/ann/balances")).body.code === "try_later", PATIENCE_MS);
    node.lie = {};
    assert.deepEqual(await eventually("it answers again", () => firm.balances("ann")), { USD: "1.00" });
  });
});
