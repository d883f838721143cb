// A currency that the firms add while a gateway runs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http2";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

test("a running gateway takes deposits and makes payments in a new asset, and keeps to its least amount", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const network = await startNetwork(site);
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"), {});
  await firm.setUp([]);
  const [ann] = [await firm.addCustomer("ann"), await firm.addCustomer("bea")];

  await network.addAsset("EUR", 3);
  await network.issueAdded(ann, "5", "EUR");

  await eventually("ann is credited", async () => (await firm.balances("ann")).EUR);
  await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1.5", asset: "EUR" });
  assert.deepEqual([await firm.balances("ann"), await firm.balances("bea")], [{ EUR: "3.500" }, { EUR: "1.500" }]);

  await network.amend("--junk", "EUR=1000");
  await network.issueAdded(ann, "2.001", "EUR");
  await eventually("ann has the gift", async () => (await firm.balances("ann")).EUR === "5.501");
  const [{ address }] = await network.wallet("list");
  const pay = (amount) => firm.settle("/v1/payments", { from: "ann", to: address, amount, asset: "EUR" });
  assert.deepEqual([(await pay("0.5")).code, (await pay("2")).status], ["below_least_amount", "confirmed"]);
});

test("a twin that has not seen an asset added gives the same answers as the gateway that has", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const network = await startNetwork(site);
  const firm = new Firm(site, network, "south", sqliteFile(site, "south"), { gateways: 2 });
  await firm.setUp([]);
  const [ann, [, twin]] = [await firm.addCustomer("ann"), firm.gateways];
  await firm.addCustomer("bea");
  await twin.kill();
  // A read needs a node that names its last ledger. This one tells nothing else, so no asset.
  const [port, tellsLittle] = [site.ports(1), createServer(async ({ url }, reply) => {
    const isLatest = url.split("?")[0] === "/v1/ledgers/latest";
    const body = isLatest && (await fetch(network.nodes[0].api + url).then((it) => it.text()).catch(() => ""));
    if (body && !reply.stream.destroyed) reply.writeHead(200, { "content-type": "application/json" }).end(body);
    else reply.destroy();
  })];
  await once(tellsLittle.listen(port, "127.0.0.1").unref(), "listening");
  await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace(/^nodes = .*/m, `nodes = ["http://127.0.0.1:${port}"]`));
  twin.start();
  await firm.ready();
  await network.addAsset("EUR", 2);
  await network.issueAdded(ann, "100", "EUR");
  await eventually("ann is credited", async () => (await firm.balances("ann")).EUR);
  const request = { from: "ann", to: "bea", amount: "100", asset: "EUR" };
  const paid = await firm.settle("/v1/payments", request, { key: "once" });
  assert.deepEqual(await firm.call("GET", `/v1/payments/${paid.id}`, undefined, { gateway: 1 }), paid);
  assert.deepEqual(await firm.call("POST", "/v1/payments", request, { key: "once", gateway: 1 }), paid);
});
