// docs/operating/archive.md: an operator deletes the last other copy of the history on the word of `audit` or `restore`.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { test } from "node:test";

import { Firms, allNeed, withArchive } from "./firms.js";

test("the tools of an archive", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { settings: withArchive });
  await it.closeLedgers(600);
  // A start ends a segment of the log.
  await it.stop("a-1");
  it.start("a-1");
  await it.untilVoting("a-1");
  await it.closeLedgers(600);
  await it.stop("a-1", "b-1");
  const restore = (name, options) => it.run(`archive restore ${it.nodes[name].dir}/node.toml ${options}`);

  for (const folder of ["ledgers", "genesis-outputs"]) {
    await t.test(`do not call it sound if it has lost its folder ${folder}`, async () => {
      cpSync(it.path("archive-a-1"), it.path("copy"), { recursive: true });
      await it.ok("audit copy");
      rmSync(it.path(`copy/${folder}`), { recursive: true });
      const { code, all } = await it.run("audit copy");
      assert.ok(code === 1 && all.includes("NOT SOUND"), all);
    });
  }

  await t.test("say that a folder has all history only if it has", async () => {
    it.remove("a-1", "data/store/log-00000001");
    const { code, all } = await restore("a-1", "--all-history");
    assert.ok(code !== 0 && all.includes("lacks ledger 1"), all);
    it.remove("a-1", "data");
    assert.equal((await restore("a-1", "--all-history")).code, 0);
    await it.ok(`audit ${it.nodes["a-1"].dir}/data`);
  });

  await t.test("restore a firm that has lost both its disk and its archive from another's", async () => {
    it.remove("b-1", "data");
    rmSync(it.path("archive-b-1"), { recursive: true });
    const { code, all } = await restore("b-1", "--from archive-a-1");
    assert.equal(code, 0, all);
    await it.ok(`audit ${it.nodes["b-1"].dir}/data`);
  });
});
