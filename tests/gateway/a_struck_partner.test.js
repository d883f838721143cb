// A gateway begins on a partner's message at once, and only meanwhile makes sure that no twin has just struck that partner.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const edit = async (file, old, replacement) => writeFile(file, (await readFile(file, "utf8")).replace(old, replacement));

test("a twin that has yet to hear that a partner is struck tells it nothing", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [south, east] = [["south", 2], ["east", 1]].map(([name, gateways]) => new Firm(site, network, name, sqliteFile(site, name), { gateways }));
  const [[gateway, twin], link] = [south.gateways, await relayTo(site, network.nodes[0].api)];
  await south.configure([east]);
  await edit(twin.config, /^nodes = .*/m, `nodes = ["${link.url}"]`);
  for (const it of south.gateways) it.start();
  await Promise.all([south.ready(), east.setUp([{ name: south.name, gateways: [twin] }])]);
  await south.addCustomer("ann", { name: "Ann" });
  const lookUp = async () => (await east.send("GET", "/v1/firms/south/payees/ann")).body;
  assert.ok((await lookUp()).masked_name);
  const release = link.hold();
  await edit(gateway.config, /^east = .*\n/m, "");
  await gateway.signal("SIGHUP");
  await eventually("it is struck", async () => /reloaded gateway.toml/.test(await readFile(gateway.log, "utf8")));
  assert.equal((await lookUp().finally(release)).code, "partner_unavailable");
});
