// The tests' own blocks of ports.

import assert from "node:assert/strict";
import { test } from "node:test";

import { PortRange } from "../ports.js";
import { Site } from "./processes.js";

test("a site gets no port outside its range, and its block is free again once it has closed", { timeout: 300_000 }, async (t) => {
  const outer = await Site.open();
  t.after(() => outer.close());
  const first = outer.ports(20);
  const range = new PortRange({ first, blocks: 2, portsInABlock: 10 });
  const sites = [await Site.open(range), await Site.open(range)];
  assert.deepEqual(sites.map((site) => site.ports(9)), [first + 1, first + 11]);
  assert.throws(() => sites[0].ports(1), /used up/);
  await assert.rejects(range.claim(0), new RegExp(`no block of ports from ${first} to ${first + 19} is free`));
  const waiting = range.claim();
  await sites[1].close();
  assert.equal((await waiting).take(1), first + 11);
  await sites[0].close();
});
