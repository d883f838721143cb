// docs/operating/restart.md promises that a wallet which lacks a restart can still pay.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { slowClock } from "../slow_clock.js";
import { lyingNode, program } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { KINDS, shop } from "./wallets.js";

/** Longer than a wallet tries any read. */
const LEAST_HALT_MS = 11_000;

const untilInForce = (it) => eventually("the restart is in force", async () => (await it.get("a-1", "/v1/trust/changes")).changes?.length);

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
  const restart = await it.planRestart("restart.json", ["a", "b"], ["c", "d"]);
  await it.installRestart(restart, ["a-1", "b-1"]);
  await untilInForce(it);

  for (const [place, { name, pay }] of wallets.entries()) {
    await t.test(`confirms a payment that waited through the halt, and the next, ${name}`, async () => {
      assert.deepEqual([await waiting[place], await pay("after")], ["confirmed", "confirmed"]);
    });
  }

  for (const { name, pay, connect } of wallets.slice(2, 4)) {
    await t.test(`once it is given the restart, needs no second node for a payment that was kept, ${name}`, async () => {
      await connect(["a-1", "c-1"].map(it.url), restart);
      assert.equal(await pay("before"), "confirmed");
    });
  }

  await t.test("the SDK pays with a slow clock, though it lacks the restart", async (t) => {
    const [{ connect, pay }, { now }] = [wallets[0], Date];
    t.mock.method(Date, "now", () => now() - 86_400_000);
    await connect([it.url("a-1")]);
    assert.equal(await pay("slowly"), "confirmed");
  });

  await t.test("`trellis wallet` pays with a slow clock, whether or not it has the restart", async () => {
    const env = await slowClock(it, 86_400);
    for (const [home, payer] of Object.entries({ wallet: "treasury", [wallets.at(-1).home]: "ann" })) {
      const { code, all } = await program(["wallet", "--home", it.path(home), "pay", payer, shop, "1", "USD"], { env });
      assert.equal(code, 0, all);
    }
  });
});

test("survivors that the other firms could do without are no witnesses for a wallet that lacks their restart", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(5, [..."abcdefg"]));
  const [wallets, gone] = [[], [..."cdefg"]];
  for (const [, make] of KINDS) wallets.push(await make(t, it, ["a-1"]));
  const refusal = { code: "bad_request", retry: false, message: "not today" };
  for (const { connect, isSdk } of wallets) {
    await connect([it.url("a-1"), await lyingNode(it, { api: it.url("a-1") }, () => {}, { forSdk: isSdk, refusal })]);
  }
  await it.kill(...gone.map((firm) => `${firm}-1`));
  await it.restart("restart.json", ["a", "b"], gone);
  await untilInForce(it);
  for (const { pay } of wallets) assert.match(await pay("rent"), /not today/);
});
