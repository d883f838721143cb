// Personal details are only in the firm's database, so a restore loses those from after its backup.

import assert from "node:assert/strict";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

knownBug("K8", test)("a name that was answered outlasts a restore from before it", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const goBack = await SETBACKS["a backup"](firm);
  await firm.addCustomer("ann", { name: "Ann Lee" });
  await goBack();
  await firm.ready();
  assert.equal((await firm.call("GET", "/v1/customers/ann")).name, "Ann Lee");
});
