// What docs/compliance.md says of a block that gets try_later.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { describe, test } from "node:test";

import { Firm } from "./firms.js";
import { outcome } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

describe("a block that waits for a ledger", { concurrency: true }, () => {
  for (const kind of ["SQLite", "PostgreSQL", "books that move"]) {
    test(`outlasts an earlier change of limits and a restart of its gateway, and can then be lifted, on ${kind}`, async (t) => {
      const site = await Site.open();
      t.after(() => site.close());
      const network = await startNetwork(site);
      const database = kind !== "PostgreSQL" ? sqliteFile(site, "north") : await startPostgres(site, "north-postgres");
      const firm = new Firm(site, network, "north", database, { compliance: "approval_above = {}" });
      await firm.setUp([]);
      await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), firm.addCustomer("bob")]);
      const control = async (controls) => (await firm.send("PUT", "/v1/customers/ann/controls", controls)).body;
      const pay = async () => outcome(await firm.settle("/v1/payments", { from: "ann", to: "bob", amount: "1", asset: "USD" }));

      await Promise.all(network.nodes.map((node) => node.signal("SIGSTOP")));
      const replies = [await control({ blocked: false, daily_limits: { USD: "5" } }), await control({ blocked: true })];
      await firm.gateways[0].kill();
      if (kind === "books that move") {
        const { location } = await startPostgres(site, "north-postgres");
        await trellis("gateway", "move", firm.config, location);
        await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(/^database = .*/m, `database = "${location}"`));
      }
      await Promise.all(network.nodes.map((node) => node.signal("SIGCONT")));
      firm.gateways[0].start();
      assert.deepEqual([...replies.map(outcome), await pay()], ["try_later", "try_later", "blocked"]);

      await eventually("the block is lifted", async () => (await control({ blocked: false })).blocked === false);
      await firm.gateways[0].kill();
      firm.gateways[0].start();
      assert.equal(await pay(), "confirmed");
    });
  }
});
