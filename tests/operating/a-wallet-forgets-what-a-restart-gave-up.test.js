// An unproved restart can give up ledgers from which a wallet has kept answers and trust maps.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { memoryJournal, order } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { backUp } from "./going_back.js";

test("after a restart that gave up ledgers", async (t) => {
  const it = await Firms.found(t, 31, allNeed(3, ["a", "b", "c", "d"]));
  const [key, journal] = [Key.generate(), memoryJournal()];
  const mapStore = { maps: [], load: async () => mapStore.maps, save: async (maps) => void (mapStore.maps = maps) };
  const own = (words) => `wallet --home own ${words}`;
  const connect = () => it.ok(own(`connect ${it.url("a-1")} --network ${it.network} --firm a`));
  async function openSdk(restarts) {
    const network = await Network.connect({ network: it.network, nodes: [it.url("a-1")], firm: "a", mapStore, restarts });
    t.after(() => network.close());
    return { network, wallet: await Wallet.open(network, key, journal) };
  }
  await connect();
  for (const payer of [(await it.ok(own("new ann"))).trim(), key.address]) await it.ok(`wallet issue mint ${payer} 100 USD`);
  const [shop, stall] = [Key.generate().address, Key.generate().address];
  const pay = async () => JSON.parse(await it.ok(own(`--json pay ann ${shop} 40 USD --idempotency-key rent`)));
  const held = async (address) => (await it.get("a-1", `/v1/addresses/${address}/balances`)).balances.map(({ amount }) => amount);

  const restart = await backUp(it);
  await it.propose("d", `--rotate-admin ${(await it.ok("key new d/next.key")).trim()} --key d/next.key`);
  const before = await openSdk();
  await before.network.receipt((await before.wallet.pay("rent", order(stall, 4_000n))).id);
  await it.ok(own(`receipt ${(await pay()).id}`));
  await it.ok(`recover install ${await restart()} own`);
  await eventually("the restart is in force", async () => (await it.get("a-1", "/v1/trust/map")).map?.firms.length === 2);
  await connect();
  const { network, wallet } = await openSdk([JSON.parse(it.read("restart.json")).signed.edit.change.restart]);

  await t.test("both wallets leave a trust map that was given up, and prove new payments", async () => {
    const { id } = JSON.parse(await it.ok("wallet --json issue mint treasury 1 USD"));
    await it.ok(own(`receipt ${id}`));
    assert.equal((await network.receipt(id)).id, id);
    assert.equal(mapStore.maps.at(-1).map.firms.length, 2);
  });

  await t.test("both wallets repeat `confirmed` only if the payee has the money", async () => {
    const [byCommand, bySdk] = [await it.run(own(`pay ann ${shop} 40 USD --idempotency-key rent`)), await wallet.pay("rent", order(stall, 4_000n))];
    assert.deepEqual(await held(shop), byCommand.code === 0 ? ["4000"] : []);
    assert.deepEqual(await held(stall), bySdk.status === "confirmed" ? ["4000"] : []);
  });
});

test("a wallet that has seen its plan become void takes no receipt from a later restart by the same survivors", async (t) => {
  const it = await Firms.found(t, 32, allNeed(3, ["a", "b", "c", "d"]));
  const connect = () => it.ok(`wallet --home own connect ${it.url("a-1")} --network ${it.network} --firm a`);
  await connect();
  await it.stop("c-1", "d-1");
  await it.ok(`recover install ${await it.planRestart("first.json", ["a", "b"], ["c", "d"])} own`);
  it.start("c-1", "d-1");
  await it.untilVoting("a-1", "b-1", "c-1", "d-1");
  await it.propose("a", "--charter ledger_ms=2000", { signers: ["a", "b", "c"] });
  await connect();
  await it.kill("c-1", "d-1");
  await it.restart("second.json", ["a", "b"], ["c", "d"]);
  await it.pay();
  await it.ok(`wallet receipt ${it.confirmed.at(-1).id}`);
  assert.match((await it.run("wallet --home own verify receipt.json")).all, /NOT valid/);
});
