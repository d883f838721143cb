// A command on an administrator's machine has no spare copy, and needs a gateway to put its rows in one.

import assert from "node:assert/strict";
import { cp } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, startNetwork, startPostgres, trellis } from "./processes.js";
import { whileStopped } from "./setbacks.js";

knownBug(1065, test)("the audit entry of a command that ran while no gateway did outlasts a restore", { timeout: 600_000 }, async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const firm = new Firm(site, await startNetwork(site), "north", await startPostgres(site, "books"), { compliance: " " });
  await firm.setUp([]);
  const [putBack, dir] = [await firm.database.dump(), `${firm.dir}-admin`];
  const entries = () => firm.database.query("SELECT action FROM audit WHERE actor LIKE 'operator %'");
  let logged;
  await whileStopped(firm, async () => {
    await cp(firm.dir, dir, { recursive: true, filter: (path) => !path.endsWith("/spare") });
    await trellis("gateway", "reconcile", join(dir, "gateway.toml"));
    logged = await entries();
    await putBack();
  });
  await firm.ready();
  assert.deepEqual(await entries(), logged);
});
