// The campaign of faults.test.js, in which each firm's database also goes back in time, twice.
// Needs a calm disk: remittances last only 10 s here, and nine in ten must go through.

import assert from "node:assert/strict";
import { test } from "node:test";

import { runCampaign, setUp } from "./campaign.js";
import { check, summarize } from "./check.js";
import { gatherEvidence } from "./evidence.js";
import { Site } from "./processes.js";

const SIZES = { remittances: 1_100, perSecond: 25, customers: 100, seed: 1, sqlite: true, restores: 6, lifetimeMs: 10_000 };

test("restores among kills and lies change no answer, pay no key twice and report no credit twice, with no operator", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const world = await setUp(site, SIZES);
  const record = await runCampaign(world, SIZES);
  context.diagnostic(JSON.stringify(summarize(record)));
  assert.ok(record.setbacks.every(({ keys }) => keys > 0), "each restore forgot some keys");
  for (const outcome of ["request paid", "hold captured", "payment already_paid", "refund wrong_amount"]) assert.ok(summarize(record).sales[outcome], `some ${outcome}`);
  assert.ok(summarize(record).outcomes.payee_changed, "some tokens were stale");
  assert.deepEqual(check(await gatherEvidence(world, record)).slice(0, 20), []);
});
