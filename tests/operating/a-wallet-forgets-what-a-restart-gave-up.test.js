// An unproved restart can give up ledgers from which a wallet has kept answers and trust maps.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { knownBug } from "../known_bugs.js";
import { memoryJournal, order } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { backUp } from "./going_back.js";

test("after a restart that gave up ledgers", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const [key, journal] = [Key.generate(), memoryJournal()];
  const mapStore = { maps: [], load: async () => mapStore.maps, save: async (maps) => void (mapStore.maps = maps) };
  const own = (words) => `wallet --home own ${words}`;
  const connect = () => it.ok(own(`connect ${it.url("a-1")} --network ${it.network} --firm a`));
  async function openSdk(restarts, nodes = [it.url("a-1")], records = journal, maps = mapStore) {
    const network = await Network.connect({ network: it.network, nodes, firm: "a", mapStore: maps, restarts });
    t.after(() => network.close());
    return { network, wallet: await Wallet.open(network, key, records) };
  }
  await connect();
  for (const payer of [(await it.ok(own("new ann"))).trim(), key.address]) await it.ok(`wallet issue mint ${payer} 100 USD`);
  const [shop, stall] = [Key.generate().address, Key.generate().address];
  const pay = async () => JSON.parse(await it.ok(own(`--json pay ann ${shop} 40 USD --idempotency-key rent`)));
  const held = async (address) => (await it.get("a-1", `/v1/addresses/${address}/balances`)).balances.map(({ amount }) => amount);

  const restart = await backUp(it);
  await it.propose("d", `--rotate-admin ${(await it.ok("key new d/next.key")).trim()} --key d/next.key`);
  const before = await openSdk();
  const lost = await before.wallet.pay("rent", order(stall, 4_000n));
  const [{ receipt }, lostJournal] = [await before.network.receipt(lost.id), journal.copy()];
  await it.ok(own(`receipt ${(await pay()).id}`));
  await it.ok(`recover install ${await restart()} own`);
  await eventually("the restart is in force", async () => (await it.get("a-1", "/v1/trust/map")).map?.firms.length === 2);
  await connect();
  const restarts = [JSON.parse(it.read("restart.json")).signed.edit.change.restart];
  const { network, wallet } = await openSdk(restarts);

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

  await t.test("one node's receipt from a ledger that was given up confirms nothing", async (t) => {
    const [liar, real] = [`${it.url("a-1")}/liar`, fetch];
    t.mock.method(globalThis, "fetch", async (url, options) => {
      if (url.startsWith(`${liar}/v1/submissions`)) return new Response(`${JSON.stringify({ index: 0, answer: { ...lost, as_of: 1 } })}\n`);
      if (url.startsWith(`${liar}/v1/trust/changes`)) return Response.json({ changes: [] });
      if (url.startsWith(`${liar}/v1/payments`)) return Response.json({ receipt });
      const refusal = Response.json({ code: "bad_request", retry: false, message: "not today" }, { status: 400 });
      return options?.method === "POST" ? refusal : real(url.replace("/liar", ""), options);
    });
    const misled = await openSdk(restarts, [liar, it.url("b-1")], lostJournal, null);
    assert.notEqual((await misled.wallet.pay("rent", order(stall, 4_000n)).catch((error) => error)).status, "confirmed");
    await knownBug(1361, t.test.bind(t))("nor is it taken for a receipt, if no survivor can be reached", async () => {
      const { network } = await openSdk(restarts, [liar], memoryJournal(), null);
      await assert.rejects(network.receipt(lost.id));
    });
    await t.test("nor does it confirm a payment that was still unanswered at the restart", async () => {
      delete lostJournal.records.get("order/rent").outcome;
      const { wallet } = await openSdk(restarts, [liar, it.url("b-1")], lostJournal, null);
      assert.notEqual((await wallet.pay("rent", order(stall, 4_000n)).catch((error) => error)).status, "confirmed");
    });
  });

  await t.test("a wallet that lacks the restart, and whose second node is gone, still pays", { timeout: 120_000 }, async (t) => {
    const payer = Key.generate();
    await it.ok(`wallet issue mint ${payer.address} 1 USD`);
    const unaware = await Network.connect({ network: it.network, nodes: [it.url("a-1"), it.url("c-1")], firm: "a" });
    t.after(() => unaware.close());
    assert.equal((await (await Wallet.open(unaware, payer, memoryJournal())).pay("tea", order(stall, 1n))).status, "confirmed");
  });

  await t.test("a wallet that was given another plan for the same map and survivors follows none", async () => {
    const other = { ...restarts[0], gone: ["c"] };
    const { network } = await openSdk([other], undefined, memoryJournal(), null);
    await assert.rejects(network.updateRulebook(), /was restarted/);
  });
});

test("a wallet that has seen its plan become void takes no receipt from a later restart by the same survivors", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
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
