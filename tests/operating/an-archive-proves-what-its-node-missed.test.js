// docs/operating/archive.md: an archive is enough to make a receipt, and a restore follows only the restarts that are installed.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { Firms, allNeed, withArchive } from "./firms.js";

const found = (t) => Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { settings: withArchive });

describe("an archive", { concurrency: true }, () => {
  test("gives a receipt for a payment in a ledger that its node fetched without seals", async (t) => {
    const it = await found(t);
    await it.stop("d-1");
    // A node that comes back may still get the seals on the few ledgers after its own last.
    await it.closeLedgers(100);
    const { id, ledger } = await it.pay();
    await it.closeLedgers(100);
    it.start("d-1");
    await it.untilVoting("d-1");
    await it.pay(3);
    await it.stop("d-1");
    await it.ok(`archive receipt archive-d-1 ${id} --network ${it.network} --firm d --ledger ${ledger}`);
    assert.ok(JSON.parse(it.read("receipt.json")).later.length > 0);
    await it.ok("wallet verify receipt.json --genesis genesis.json --firm d");
  });

  test("is not restored in silence up to a restart that is not installed", async (t) => {
    const it = await found(t);
    await it.kill("c-1", "d-1");
    await it.ok(`recover install ${await it.restart("restart.json", ["a", "b"], ["c", "d"])} .`);
    await it.pay(3);
    await it.stop("a-1", "b-1");
    ["data", "restarts"].forEach((part) => it.remove("a-1", part));
    await assert.rejects(it.ok(`archive restore ${it.nodes["a-1"].dir}/node.toml`), /which is not installed/);
  });
});
