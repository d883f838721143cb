// A restore loses the details of many remittances, and each round trip to the other firm is slow (bug 240).

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS, differsOnlyInDetails } from "./setbacks.js";

test("lost details are asked for in several messages at once", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const network = await startNetwork(site);
  const [north, east] = ["north", "east"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  north.receiver.mayDiffer = differsOnlyInDetails;

  const [port, held] = [site.ports(1), new Set()];
  let gate;
  const link = createServer((near) => {
    const far = connect(east.gateways[0].port + 1, "127.0.0.1");
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => (held.delete(near), other.destroy()));
    far.pipe(near.on("data", (bytes) => {
      if (gate && bytes.includes("private")) held.add(near);
      if (held.has(near)) gate.then(() => far.write(bytes));
      else far.write(bytes);
    }));
  });
  await once(link.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => link.close());
  await Promise.all([north.setUp([{ name: "east", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]), east.setUp([north])]);
  await Promise.all([east.addCustomer("eve", { name: "Eve" }, { USD: "200" }), north.addCustomer("bea", { name: "Bea" })]);

  const goBack = await SETBACKS["a backup"](north);
  await Promise.all(Array.from({ length: 200 }, () => east.settle("/v1/remittances", { from: "eve", firm: "north", to: "bea", amount: "1", asset: "USD" })));
  let open;
  gate = new Promise((resolve) => (open = resolve));
  await goBack();
  await eventually("three messages are unanswered", () => held.size >= 3);
  open();
  const isWhole = ({ entries }) => entries.length > 0 && entries.every(({ ivms101 }) => ivms101);
  await eventually("the details are back", () => north.call("GET", "/v1/customers/bea/history").then(isWhole));
  assert.equal((await north.balances("bea")).USD, "200.00");
});
