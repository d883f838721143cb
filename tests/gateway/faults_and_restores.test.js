// The campaign of faults.test.js, in which each firm's database is also put back from a backup.

import assert from "node:assert/strict";
import { test } from "node:test";

import { runCampaign, setUp } from "./campaign.js";
import { check, gatherEvidence, summarize } from "./check.js";
import { Site } from "./processes.js";

/** Each restore waits out the lifetime, so that is short. */
const SIZES = { remittances: 1_100, perSecond: 25, customers: 100, seed: 1, sqlite: true, restores: 3, lifetimeMs: 10_000 };

test("restores among kills and lies pay no key twice, report no credit twice, and leave the ledger's own outputs", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const world = await setUp(site, SIZES);
  const record = await runCampaign(world, SIZES);
  context.diagnostic(JSON.stringify(summarize(record)));
  assert.ok(record.restores.every(({ keys }) => keys > 0), "each restore forgot some keys");
  const evidence = await gatherEvidence(world, record);
  assert.deepEqual(check(evidence).slice(0, 20), []);
  assert.notDeepEqual(check({ ...evidence, restores: [] }), [], "without the restores' excuse, the check fails");
});
