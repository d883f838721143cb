// What is left after nodes stop or lose their disks must be enough to go on, or must say what is missing.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { createServer } from "node:net";
import { test } from "node:test";

import { Firms, allNeed, eventually, withArchive } from "./firms.js";

test("in a network that rests between payments", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { settings: withArchive });
  const all = Object.keys(it.nodes);
  const receipt = (id, ledger) => it.run(`archive receipt archive-a-1 ${id} --network ${it.network} --firm a --ledger ${ledger}`);
  const { id, ledger } = await it.pay();

  await t.test("the archive of a node that was stopped proves its last ledger", async (t) => {
    t.after(() => it.start("a-1"));
    await eventually("a quorum has sealed it", async () => (await it.get("a-1", `/v1/ledgers/${ledger}/seals`)).seals?.length >= 3);
    await it.stop("a-1");
    const { code, all } = await receipt(id, ledger);
    assert.equal(code, 0, all);
  });

  await t.test("a search of the wrong ledger says nothing of the others", async () => {
    assert.match((await receipt(id, ledger - 1)).all, /did not apply this payment. Another may have/);
  });

  await t.test("a node without its disk needs no port that it has moved from, but does need its present one", async (t) => {
    const node = it.nodes["d-1"];
    const startWithoutDisk = () => {
      it.remove("d-1", "data");
      it.start("d-1");
    };
    await it.untilVoting("a-1");
    await it.kill("d-1");
    const otherProgram = createServer((socket) => socket.unref().on("error", () => {})).listen(node.address.split(":")[1], "127.0.0.1");
    t.after(() => void otherProgram.close());
    await once(otherProgram, "listening");
    startWithoutDisk();
    await eventually("it exits", () => node.process.exitCode);
    assert.match(it.log("d-1"), /cannot listen on/);
    await it.propose("d", `--move-node d-1=127.0.0.1:${it.ports(1)}`);
    startWithoutDisk();
    await eventually("it serves or exits", async () => node.process.exitCode || (await it.info("d-1")).serving);
    assert.equal(node.process.exitCode, null, it.log("d-1"));
  });

  await t.test("a node that is rebuilt from an archive which ends too early says that ledgers are missing", async () => {
    await it.stop("a-1");
    it.configure("a-1", (text) => text.replace(/^location = .*/m, ""));
    it.start("a-1");
    await it.pay(30);
    await it.kill(...all);
    for (const name of readdirSync(it.path("a/a-1/data/store"))) if (!name.startsWith("votes-")) it.remove("a-1", `data/store/${name}`);
    it.remove("a-1", "data/index");
    assert.match(await it.ok("archive restore a/a-1/node.toml --from archive-a-1"), /vote journal shows that it had closed the ledgers up to/);
    it.start("a-1");
    await eventually("its status says so", async () => /LEDGERS MISSING/.test(await it.status("a-1")));
  });
});
