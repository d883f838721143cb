// A charter from before the rollback margin has one of 0, which nobody chose. One restore and one liar could then fork the ledger.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firms, allNeed } from "./firms.js";

const OLD = { moreCharter: "protocol = 2" };

test("a map that has room for a restore keeps it, and the move to protocol 3 puts it in the charter", async (t) => {
  const signers = ["a", "b", "c", "d", "e"];
  const it = await Firms.found(t, allNeed(4, signers), OLD);
  const { code, all } = await it.run('trust propose --firm b --rely-on "3 of (a, b, c, d)" --key b/admin.key --unchecked');
  assert.notEqual(code, 0, all);
  assert.match(all, /takes away the map's room/);
  assert.match((await it.run('trust plan --firm b --rely-on "3 of (a, b, c, d, e)"')).all, /threshold that would be accepted is 4/);
  await it.propose("a", "--charter protocol=3", { signers });
  assert.equal((await it.get("a-1", "/v1/network")).charter.rollback_margin, 1);
});

test("firms whose map has no room move to protocol 3 only by accepting the risk in so many words", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), OLD);
  const { code, all } = await it.run("trust plan --firm a --charter protocol=3");
  assert.notEqual(code, 0, all);
  assert.match(all, /no room for one/);
  assert.match(await it.ok("trust plan --firm a --charter protocol=3,rollback_margin=0"), /can help to fork the ledger/);
});
