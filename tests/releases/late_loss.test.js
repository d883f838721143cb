// The first sign that old books have lost something may come only while the upgrade sweeps.

import assert from "node:assert/strict";
import { appendFile } from "node:fs/promises";
import { test } from "node:test";

import { moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { openNetwork, openSite } from "./world.js";

test("a credit that the upgrade had passed before it knew of a loss waits for a person", async (t) => {
  const site = await openSite("5c0b2fb9");
  t.after(() => site.close());
  const saved = await unpack("5c0b2fb9", site.folder);
  const network = await openNetwork(site);
  const { south } = await openSavedFirms(site, network, saved);
  await moveToAccounts(network);
  await prepareUpgrade(south);
  const [{ address }] = await south.database.query("SELECT address FROM customers");
  await network.issue(address, "19", "USD");
  await appendFile(south.config, "\n[compliance]\n");
  // The upgrade notes its operator's consent before the sweep, and again after it. The loss shows at the second time.
  await south.database.execute(`
    CREATE TABLE consents (given INTEGER);
    CREATE TRIGGER late_loss AFTER UPDATE OF has_consent ON progress BEGIN
      UPDATE progress SET has_lost = EXISTS (SELECT 1 FROM consents);
      INSERT INTO consents VALUES (1);
    END`);
  await upgrade(south, "--newest-books");
  await start(south);
  const { reviews } = await south.call("GET", "/v1/reviews?state=held");
  assert.deepEqual(reviews.map(({ proposal, found_again }) => [proposal.amount, found_again]), [["19.00", true]]);
});
