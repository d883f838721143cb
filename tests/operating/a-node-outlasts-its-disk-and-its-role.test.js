// A node's disk is damaged or lost, its role changes, or its partners go. It must still obey its operator and answer truly.

import assert from "node:assert/strict";
import { readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";

const withoutIndexesAtE = (text, name) => (name === "e-1" ? text.replace(/^indexes = true$/m, "") : text);
const moreTerms = async (it) => `[[funds]]\nowner = "${(await it.ok("wallet new heir")).trim()}"\nasset = "USD"\namount = "7.00"`;

test("in a network of five firms that need four", async (t) => {
  const it = await Firms.found(t, allNeed(4, ["a", "b", "c", "d", "e"]), { settings: withoutIndexesAtE, moreTerms });
  const serves = (name) => eventually(`${name} serves`, async () => (await it.info(name)).serving);
  const put = async (name, role, through) => {
    const { dir, address } = it.nodes[name];
    await it.ok(`trust node-entry ${name} --firm e --address ${address} --key ${dir}/node.key --out ${name}${role}.json ${role}`);
    await it.propose("e", `--put-node ${name}${role}.json`, { through });
  };

  await t.test("an asset that a node does not know may yet be added", async () => {
    const { code, retry } = await it.get("a-1", "/v1/assets/1/frozen");
    assert.deepEqual({ code, retry }, { code: "not_yet", retry: true });
  });

  await t.test("a SIGTERM stops a node that is reopening its store", async (t) => {
    const node = it.nodes["d-1"];
    t.after(async () => {
      await it.kill("d-1");
      it.start("d-1");
      await it.untilVoting("d-1");
    });
    await it.stop("d-1");
    const store = it.path(`${node.dir}/data/store`);
    const file = `${store}/${readdirSync(store).find((name) => name.startsWith("genesis-outputs-"))}`;
    const damaged = readFileSync(file).map((byte) => ~byte);
    // Its name may be a link to the file that all nodes were founded from.
    rmSync(file);
    writeFileSync(file, damaged);
    it.start("d-1");
    await eventually("it finds the damage", async () => {
      await Promise.all([0, 1].map((number) => it.get("d-1", `/v1/outputs/${number}`)));
      return it.log("d-1").includes("reopening the store");
    });
    node.process.kill("SIGTERM");
    await eventually("it has stopped", () => node.process.exitCode === 0);
  });

  it.place("e-2", "e/e-2");
  await it.join("e-2", "a-1");
  await put("e-2", "--watcher");
  it.start("e-2");
  await serves("e-2");

  await t.test("a firm whose only validator has died replaces it through its own watcher", async (t) => {
    t.after(() => it.start("e-1"));
    await it.kill("e-1");
    await eventually("all have a link with the watcher", async () => (await it.info("e-2")).linked?.join() === "a-1,b-1,c-1,d-1");
    await put("e-2", "", "e-2");
  });

  await t.test("a validator that becomes a watcher keeps indexes without a restart", async () => {
    await it.untilVoting("e-1", "e-2");
    const balances = `/v1/addresses/${(await it.ok("wallet new shop")).trim()}/balances`;
    assert.equal((await it.get("e-1", balances)).code, "no_index");
    await put("e-1", "--watcher");
    await eventually("it gives balances", async () => (await it.get("e-1", balances)).balances);
  });

  await t.test("a stalled watcher names the validators that are down, and no others", async (t) => {
    t.after(() => it.start("c-1", "d-1"));
    await it.kill("c-1", "d-1");
    await eventually("it names them", async () => (await it.info("e-1")).slot?.waiting_for.join() === "c-1,d-1");
  });

  await t.test("an API whose last token was revoked stays closed after its disk is lost", async () => {
    const client = `\n[[api.clients]]\nname = "wallets"\ntoken_sha256 = "${"ab".repeat(32)}"\nrequests_per_s = 10\n`;
    const steps = [
      () => it.configure("e-1", (text) => text + client),
      () => it.configure("e-1", (text) => text.replace(client, "")),
      () => ["data", "data-mark"].forEach((part) => it.remove("e-1", part)),
    ];
    for (const step of steps) {
      await it.stop("e-1");
      step();
      it.start("e-1");
      await eventually("it refuses a caller with no token", async () => (await it.get("e-1", "/v1/outputs/0")).code === "unauthorized");
    }
  });

  await t.test("it stays closed on a new machine whose configuration shows no proxy, also at its second start (bug 422)", async () => {
    await it.stop("e-1");
    ["data", "data-mark", "node.tokens"].forEach((part) => it.remove("e-1", part));
    for (let starts = 0; starts < 2; starts++) {
      if (starts) await it.stop("e-1");
      it.start("e-1");
      let reply;
      await eventually("it answers", async () => Object.keys((reply = await it.info("e-1"))).length);
      assert.equal(reply.code, "unauthorized");
    }
  });

  await t.test("a node that is open refuses what a proxy says that it has forwarded", async () => {
    assert.equal((await fetch(`${it.url("a-1")}/v1/node`)).status, 200);
    for (const name of ["forwarded", "via", "x-forwarded-for", "x-real-ip"]) {
      assert.equal((await fetch(`${it.url("a-1")}/v1/node`, { headers: { [name]: "proxy" } })).status, 401, name);
    }
  });

  await t.test("behind a proxy that its configuration names, it is closed even if it never had a token", async () => {
    await it.stop("e-1");
    ["data", "data-mark", "node.tokens"].forEach((part) => it.remove("e-1", part));
    // Otherwise the new machine alone would close it.
    writeFileSync(it.path(`${it.nodes["e-1"].dir}/node.open`), "");
    it.configure("e-1", (text) => text.replace("[api]\n", '[api]\nallow_hosts = ["ledger.example"]\n'));
    it.start("e-1");
    await eventually("it refuses a caller with no token", async () => (await it.get("e-1", "/v1/outputs/0")).code === "unauthorized");
  });

  await t.test("one that never had a token opens again by its configuration alone (bug 1747)", async () => {
    await it.stop("e-1");
    it.configure("e-1", (text) => text.replace("[api]\n", "[api]\nrequire_tokens = false\n"));
    it.start("e-1");
    let reply;
    await eventually("it answers", async () => Object.keys((reply = await it.info("e-1"))).length);
    assert.notEqual(reply.code, "unauthorized");
  });

  await t.test("a payment that waited through a halt gets a receipt after the restart", async () => {
    await it.untilVoting("a-1", "b-1", "c-1", "d-1");
    await it.kill("d-1", "e-1", "e-2");
    const paying = it.run("wallet --json pay treasury mint 0.01 USD --timeout 150");
    await it.restart("restart.json", ["a", "b", "c"], ["d", "e"]);
    const { id, ledger } = JSON.parse((await paying).out);
    await eventually("it has a receipt", async () => (await it.get("a-1", `/v1/payments/${id}/receipt?ledger=${ledger}`)).receipt);
  });
});
