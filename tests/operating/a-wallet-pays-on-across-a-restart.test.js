// docs/operating/restart.md promises that a wallet which lacks a restart can still pay.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { slowClock } from "../slow_clock.js";
import { program } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { KINDS, shop } from "./wallets.js";

/** Longer than a wallet tries any read. */
const LEAST_HALT_MS = 11_000;

test("a wallet that was not given a restart", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { moreCharter: "max_lifetime_ms = 600000" });
  const wallets = [];
  for (const nodes of [["a-1", "b-1"], ["a-1", "c-1"], ["a-1"]]) {
    for (const [kind, make] of KINDS) wallets.push({ ...(await make(t, it, nodes)), name: `in ${kind}, with the nodes ${nodes.join(" and ")}` });
  }
  for (const { pay } of wallets) assert.equal(await pay("before"), "confirmed");

  await it.kill("c-1", "d-1");
  const waiting = wallets.map(({ pay }) => pay("during"));
  const pendingAt = async (name) => (await it.info(name)).pending_payments;
  await eventually("the payments have been sent", async () => (await pendingAt("a-1")) >= wallets.length);
  await sleep(LEAST_HALT_MS);
  await it.restart("restart.json", ["a", "b"], ["c", "d"]);

  for (const [place, { name, pay }] of wallets.entries()) {
    await t.test(`confirms a payment that waited through the halt, and the next, ${name}`, async () => {
      assert.deepEqual([await waiting[place], await pay("after")], ["confirmed", "confirmed"]);
    });
  }

  await t.test("`trellis wallet` pays with a slow clock, whether or not it has the restart", async () => {
    const env = await slowClock(it, 86_400);
    for (const [home, payer] of Object.entries({ wallet: "treasury", [wallets.at(-1).home]: "ann" })) {
      const { code, all } = await program(["wallet", "--home", it.path(home), "pay", payer, shop, "1", "USD"], { env });
      assert.equal(code, 0, all);
    }
  });
});
