// A node or an archive that may be behind, or on a chain that the network gives up, must not answer as if it were sure.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { knownBug } from "../known_bugs.js";
import { Firms, allNeed, comesTrue, eventually, withArchive } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

/** Longer than a node takes for a mere delay. */
const ABSENCE_MS = 3_500;

test("in a network of four firms that need three", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { ledgerMs: 100, settings: withArchive });
  const [quorum, all] = [["a-1", "b-1", "c-1"], Object.keys(it.nodes)];

  await t.test("a statement has a closing balance only for a period that the node has seen end", async () => {
    const address = (await it.ok("wallet new shop")).trim();
    await it.ok("wallet pay treasury shop 5 USD");
    const { close_time_ms } = (await it.info("a-1")).tip;
    const statement = async (end) => (await fetch(`${it.url("a-1")}/v1/addresses/${address}/statement?to_ms=${end}`)).text();
    await eventually("the period has ended", async () => /USD,closing,,,,,,5.00,/.test(await statement(close_time_ms + 1)));
    assert.match(await statement(close_time_ms + 3_600_000), /\nUSD,interim,20[^,]+Z,\d+,,,,5.00,\r\n$/);
  });

  await t.test("a node whose clock has jumped shows nothing until a quorum has shown it the present", async (t) => {
    const startQuorum = () => it.start(...quorum.filter((name) => it.nodes[name].process.killed));
    t.after(startQuorum);
    it.nodes["d-1"].process.kill("SIGSTOP");
    const { ledger } = await it.pay();
    await it.kill(...quorum);
    await sleep(ABSENCE_MS);
    const waiting = it.get("d-1", "/v1/ledgers/latest");
    it.nodes["d-1"].process.kill("SIGCONT");
    assert.equal((await waiting).code, "try_later");
    assert.equal((await it.get("d-1", "/ready")).code, "try_later");
    assert.ok(!(await it.info("d-1")).tip);
    startQuorum();
    let header;
    await eventually("it answers again", async () => ({ header } = await it.get("d-1", "/v1/ledgers/latest")).header);
    assert.ok(header.sequence >= ledger);
  });

  // Three machines are put back whole while the fourth is off, which is beyond every margin.
  const copy = (from, to) => {
    rmSync(it.path(to), { recursive: true, force: true });
    cpSync(it.path(from), it.path(to), { recursive: true });
  };
  const runUntil = async (names, ledger) => {
    it.start(...names);
    for (const name of names) await eventually(`${name} is at ledger ${ledger}`, async () => (await it.info(name)).tip?.sequence >= ledger);
  };
  /** Meanwhile it restarts any of `others` that ends, as their supervisors would. */
  const untilFork = (name, others) =>
    eventually(`${name} finds the fork`, () => {
      it.start(...others.filter((other) => it.nodes[other].process.exitCode ?? it.nodes[other].process.signalCode));
      return it.log(name).includes("the ledger has forked");
    });
  await it.untilVoting(...all);
  const shared = await it.pay();
  await it.stop(...all);
  quorum.forEach((name) => copy(it.nodes[name].dir, `image-${name}`));
  await runUntil(all, shared.ledger + 30);
  const givenUp = await it.pay();
  await eventually("all have sealed it", async () => (await it.info("d-1")).applied > givenUp.ledger + 15);
  await it.stop("d-1");
  await it.pay(3);
  const { applied } = await it.info("a-1");
  await it.kill(...quorum);
  quorum.forEach((name) => copy(it.nodes[name].dir, `unaware-${name}`));
  quorum.forEach((name) => copy(`image-${name}`, it.nodes[name].dir));
  await runUntil(quorum, applied + 30);
  const receipt = ({ id }) => it.run(`archive receipt archive-d-1 ${id} --network ${it.network} --firm d`);

  await knownBug(1202, t.test.bind(t))("the archive of a node that never met the other chain gives no receipt", async () => {
    assert.notEqual((await receipt(givenUp)).code, 0);
  });

  it.start("d-1");
  await untilFork("d-1", quorum);
  await it.kill(...all);

  await t.test("the archive of a node that has found a fork gives no receipt, and passes no audit", async () => {
    for (const { code, all } of [await receipt(givenUp), await it.run("audit archive-d-1")]) {
      assert.equal(code, 1, all);
      assert.match(all, /found a fork/);
    }
  });

  await t.test("a node that missed the proof of a fork gets it from one that has stopped", async () => {
    copy("unaware-a-1", it.nodes["a-1"].dir);
    it.start("a-1");
    await untilFork("a-1", ["d-1"]);
  });

  await t.test("a stalled node that meets no stopped one", { timeout: 600_000 }, async (t) => {
    const jumps = () => it.log("a-1").split("the clock has jumped").length;
    let showsItsChain, jumpsBefore;
    // If the machine stands still for 3 s, the node refuses reads for that reason. The stall is then staged again.
    do {
      await it.kill(...all);
      quorum.forEach((name) => copy(`unaware-${name}`, it.nodes[name].dir));
      jumpsBefore = jumps();
      await runUntil(quorum, applied);
      await it.kill("b-1", "c-1");
      await eventually("it has stalled", async () => (await it.info("a-1")).slot?.open_ms > 5_000);
      showsItsChain = await comesTrue(async () => (await it.get("a-1", "/v1/ledgers/latest")).header);
    } while (!showsItsChain && jumps() > jumpsBefore);
    await knownBug(545, t.test.bind(t))("shows nothing of its chain", () => assert.ok(!showsItsChain, "it shows its last ledger"));
  });
});

test("a node of a chain that a restart gave up does not stop the survivors", async (t) => {
  const settings = (text, _, it) => text.replace(/^seeds = .*/m, `seeds = ["${it.nodes["c-1"].address}"]`);
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { settings });
  const restart = await backUp(it);
  const { ledger } = await it.pay(20);
  await it.stop("c-1");
  await restart();
  await it.closeLedgers(ledger);
  it.start("c-1");
  const hasStopped = () => STAYING.some((name) => it.log(name).includes("the ledger has forked"));
  assert.ok(!(await comesTrue(hasStopped, 8_000)), "a survivor has stopped");
  await it.pay();
});

test("a firm that the others have left behind is told whom it waits for, and what to do", async (t) => {
  const it = await Firms.found(t, { ...allNeed(3, ["a", "b", "c", "d"]), e: "4 of a,b,c,d,f", f: "3 of a,b,c,d" }, { ledgerMs: 100 });
  await it.kill("d-1", "f-1");
  const advice = /waiting for .*d-1.*\ngone ahead +3: a-1, b-1, c-1\nwhat to do .*--rely-on/;
  await eventually("its status says so", async () => advice.test(await it.status("e-1")));
  await it.propose("e", '--rely-on "3 of (a, b, c, d)"');
  await it.untilVoting("e-1");
});
