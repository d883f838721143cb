// A snapshot skips ledgers, but no change of the trust map: each is proved, and a restart needs the operator's consent.

import assert from "node:assert/strict";
import { existsSync, readdirSync } from "node:fs";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firms, allNeed, eventually, withArchive } from "./firms.js";

const settings = (...given) =>
  withArchive(...given)
    .replace(/^every_s = .*/m, "every_s = 1")
    .replace(/^(# )?every_ledgers = .*/m, "every_ledgers = 20");

test("in a network that makes a snapshot every 20 ledgers", async (t) => {
  const it = await Firms.found(t, allNeed(4, ["a", "b", "c", "d", "e"]), { ledgerMs: 60, settings });

  await t.test("a node that starts from one can prove changes that led back to its own map", async () => {
    const map = async () => (await it.info("a-1")).tip.trust_map;
    const first = await map();
    for (const firms of ["e, d, c, b, a", "a, b, c, d, e"]) await it.propose("b", `--rely-on "4 of (${firms})"`);
    assert.equal(await map(), first);
    const { ledger } = await it.pay();
    it.configure("e-1", (text) => text.replace(/^location = .*/m, ""));
    await eventually("later snapshots are made", async () => (await it.info("a-1")).applied > ledger + 80);
    // A node is free to replay instead, if no snapshot is proved within 2 s.
    for (let tries = 0; !it.log("e-1").includes("installing a snapshot"); tries++) {
      assert.ok(tries < 3, "it has replayed three times in a row");
      await it.kill("e-1");
      it.remove("e-1", "data");
      it.start("e-1");
      await it.untilVoting("e-1");
    }
    await it.kill("a-1", "b-1", "c-1", "d-1");
    const reply = await it.get("e-1", "/v1/trust/changes");
    it.start("a-1", "b-1", "c-1", "d-1");
    assert.equal(reply.changes?.length, 2, JSON.stringify(reply));
  });

  await t.test("a restore stops at a restart that it was not given, though the archive has a later snapshot", async () => {
    await it.untilVoting("a-1", "b-1", "c-1");
    await it.kill("d-1", "e-1");
    const restart = await it.restart("restart.json", ["a", "b", "c"], ["d", "e"]);
    const [{ applied }, points] = [await it.info("c-1"), it.path("archive-c-1/restore-points")];
    const isLater = (name) => Number(name.split("/")[1]) > applied;
    await eventually("a later snapshot is archived", () => existsSync(points) && readdirSync(points, { recursive: true }).some(isLater));
    await it.stop("c-1");
    ["data", "restarts"].forEach((part) => it.remove("c-1", part));
    const { code, all } = await it.run("archive restore c/c-1/node.toml");
    assert.notEqual(code, 0, all);
    assert.match(all, /goes on with the restart \w+, which is not installed/);
    await it.ok(`recover install ${restart} c/c-1`);
    assert.ok((await it.ok("archive restore c/c-1/node.toml")).match(/ledgers up to (\d+)/)[1] > applied);
  });
});

test("a new node gets the seals of retired keys from a peer that has pruned them", async (t) => {
  const pruning = (text, name, it) => (name === "a-1" ? settings(text, name, it).replace(/^(# )?budget_mb = .*/m, "budget_mb = 1") : text);
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { ledgerMs: 40 });
  const { id, ledger } = await it.pay();
  const receiptAt = (name) => it.get(name, `/v1/payments/${id}/receipt?ledger=${ledger}`);
  let first, again;
  await eventually("a-1 has the seals", async () => (first = await receiptAt("a-1")).receipt);
  // Without these two, the keys that are still in use are no quorum of that ledger's map.
  for (const firm of ["c", "d"]) await it.replaceKey(firm, `${firm}-1`, `${firm}-1`, `${firm}-new`, "a-1");

  // A start ends a segment of the log, which can be pruned two checkpoints later.
  await it.stop("a-1");
  it.configure("a-1", pruning);
  it.start("a-1");
  await it.untilVoting("a-1");
  const { applied } = await it.info("a-1");
  for (let more = 0; existsSync(it.path("a/a-1/data/store/log-00000001")); more += 20) {
    assert.ok(more < 5_000, "a-1 prunes nothing");
    await eventually("ledgers close", async () => (await it.info("a-1")).applied > applied + more);
  }
  await it.kill("b-1");
  await eventually("a new node has a receipt", async () => (again = await receiptAt("d-new")).receipt);
  assert.equal(again.trust_map, first.trust_map);
});

test("once all nodes that held the seals of retired keys are gone", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { ledgerMs: 100 });
  // A node that catches up gets the seals on the few ledgers by which it proves the rest, and any one may be among those.
  for (let left = 6; left > 0; left--) {
    const { ledger } = await it.pay();
    await eventually("ledgers close", async () => (await it.info("a-1")).applied > ledger + 16);
  }
  const { trust_map } = (await it.info("a-1")).tip;
  for (const firm of ["b", "c", "d"]) await it.replaceKey(firm, `${firm}-1`, `${firm}-1`, `${firm}-new`, "a-1");
  await it.kill("a-1");
  const replies = await Promise.all(
    it.confirmed.map(async ({ id, ledger }) => {
      let reply;
      const ask = async () => (reply = await it.get("d-new", `/v1/payments/${id}/receipt?ledger=${ledger}`));
      await eventually("it has looked for the seals", async () => (await ask()).receipt ?? /too few seals/.test(reply.message));
      return reply;
    }),
  );

  await t.test("a node gives no receipt under a map that the client did not ask for", () => {
    for (const reply of replies) assert.equal(reply.trust_map ?? reply.code, reply.receipt ? trust_map : "try_later");
  });

  await knownBug(1025, t.test.bind(t))("a node still gives every receipt", () => {
    for (const reply of replies) assert.ok(reply.receipt, reply.message);
  });
});
