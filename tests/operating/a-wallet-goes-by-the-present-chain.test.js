// After an unproved restart, the numbers of ledgers, outputs and assets that it gave up stand for other things.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Key, Network } from "../../sdk/dist/src/index.js";
import { knownBug } from "../known_bugs.js";
import { lyingNode } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";
import { KINDS } from "./wallets.js";

const REJECTED = { status: "rejected", rejection: { reason: "wrong_owner", input: 1 }, message: "no" };

test("after a restart that gave up ledgers, a wallet", { timeout: 900_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const issuer = (await it.ok("key show wallet/keys/mint.json")).trim();
  const addAsset = (code, signers) => it.propose("a", `--add-asset ${code} --decimals 2 --issuer ${issuer} --key wallet/keys/mint.json --restarts-in wallet`, { signers });
  const wallets = [];
  for (const [kind, make] of KINDS) {
    const [wallet, unaware, keeper] = [await make(t, it, STAYING), await make(t, it, STAYING), await make(t, it, STAYING)];
    assert.equal(await keeper.pay("kept"), "confirmed");
    wallets.push({ kind, wallet, unaware, keeper });
  }
  const sdkWithOldPayment = wallets[0].keeper.copy();

  const goBack = await backUp(it);
  await addAsset("GOLD", ["a", "b", "c"]);
  await it.ok(`wallet --home signer connect ${it.url("a-1")} --network ${it.network} --firm a`);
  await it.closeLedgers(100);
  const backUpNow = async (wallet) => (await wallet.resume(), wallet.copy());
  for (const each of wallets) Object.assign(each, { backup: await backUpNow(each.wallet), unawareBackup: await backUpNow(each.unaware) });
  const sdkBackup = wallets[0].unaware.copy();
  const till = Key.generate().address;
  const payTill = async () => JSON.parse(await it.ok(`wallet --json pay treasury ${till} 1 USD`));
  async function nextAtTill(cursor, restarts) {
    const network = await Network.connect({ network: it.network, nodes: [it.url("a-1")], firm: "a", restarts });
    t.after(() => network.close());
    return (await network.incoming(till, cursor).next()).value;
  }
  const givenUp = await payTill().then(() => nextAtTill());
  const restart = await goBack();
  for (const name of STAYING) await eventually("the restart is in force", async () => (await it.get(name, "/v1/trust/changes")).changes?.length);
  const early = await payTill();

  const front = (lie, options) => lyingNode(it, { api: it.url("a-1") }, lie, options);
  /** Two nodes that give this answer to every payment. They are from before the restart, as shows once they `areStalled`. */
  async function twoNodes(forSdk, answer, areStalled) {
    const lie = (path, reply) => {
      if (path === "/v1/trust/changes") reply.changes = [];
      if (areStalled() && path === "/v1/network") Object.assign(reply, { as_of: early.ledger, close_time_ms: 1 });
    };
    return [await front(lie, { forSdk, answer }), await front(lie, { forSdk, answer })];
  }

  for (const { kind, unaware, unawareBackup, keeper } of wallets) {
    await t.test(`that lacks the restart takes no failure from stalled nodes alone, in ${kind}`, async () => {
      // A wallet would not begin at a node that it knew to be stalled.
      let wasAsked = false;
      const leftOut = await twoNodes(unaware.isSdk, () => ((wasAsked = true), REJECTED), () => wasAsked);
      await unaware.connect([...leftOut, ...STAYING.map(it.url)]);
      assert.equal(await unaware.pay("tea"), "confirmed");
    });

    await t.test(`that lacks the restart pays nothing twice from a backup that was made in those ledgers, in ${kind}`, async () => {
      await Promise.all([unaware, unawareBackup].map(({ connect }) => connect(STAYING.map(it.url))));
      assert.equal(await unaware.pay("rent"), "confirmed");
      assert.match(await unawareBackup.pay("rent"), /journal lacks/);
    });

    await t.test(`that has the restart repeats no \`confirmed\` until a survivor is within reach, in ${kind}`, async () => {
      let answers = 0;
      const isBack = () => answers > 4;
      const leftOut = await twoNodes(keeper.isSdk, () => (answers++, { status: "confirmed", ledger: 1, first_output: 1 }), () => true);
      const survivor = await front(() => assert.ok(isBack()), { forSdk: keeper.isSdk });
      await keeper.connect([...leftOut, survivor], restart);
      assert.deepEqual([await keeper.pay("kept"), isBack()], ["confirmed", true]);
    });
  }

  for (const { kind, wallet, backup } of wallets) {
    await t.test(`that has the restart pays nothing twice from a backup that was made in those ledgers, in ${kind}`, async () => {
      await wallet.connect(STAYING.map(it.url), restart);
      assert.equal(await wallet.pay("rent"), "confirmed");
      await backup.connect(STAYING.map(it.url), restart);
      assert.match(await backup.pay("rent"), /journal lacks/);
    });

    await t.test(`that has the restart counts no node as a witness that has not gone through it, in ${kind}`, async () => {
      let hides = false;
      const hideRestart = (path, reply) => void (hides && path === "/v1/trust/changes" && (reply.changes = []));
      const leftOut = () => front(hideRestart, { forSdk: wallet.isSdk, answer: REJECTED });
      await wallet.connect([await leftOut(), await leftOut(), it.url("a-1")], restart);
      hides = true;
      assert.equal(await wallet.pay("tea"), "confirmed");
    });
  }

  await t.test("shows a signer no asset that was given up", async () => {
    await addAsset("UGX", ["a", "b"]);
    await it.ok("wallet draft issue treasury 50 UGX --signers mint");
    await it.ok(`recover install ${restart} signer`);
    const shown = await it.ok("wallet --home signer sign payment.json");
    assert.match(shown, /5000 units of asset 1/);
  });

  await knownBug(1365, t.test.bind(t))("that lacks the restart takes no failure from a stalled node and a liar", async () => {
    const [{ unaware }, [stalled]] = [wallets[0], await twoNodes(true, REJECTED, () => true)];
    const refusing = await front(() => {}, { forSdk: true, refusal: { code: "bad_request", retry: false, message: "not today" } });
    await unaware.connect([stalled, await front(() => {}, { forSdk: true, answer: REJECTED }), refusing]);
    assert.notEqual(await unaware.pay("cake"), "rejected");
  });

  await knownBug(1364, t.test.bind(t))("that lacks a restart by one survivor pays nothing twice from a backup", async () => {
    const oneSurvivor = (path, reply) => reply.changes?.forEach(({ edit }) => edit.change.restart?.survivors.splice(1));
    await sdkBackup.connect([await front(oneSurvivor, { forSdk: true }), await front(oneSurvivor, { forSdk: true })]);
    assert.match(await sdkBackup.pay("rent"), /journal lacks/);
  });

  await knownBug(1349, t.test.bind(t))("repeats `confirmed` for a kept payment that only one of its nodes remembers", async () => {
    // A node that gives no headers stands in for a payment from further back than a wallet reads them.
    const remembering = await front((path, reply) => void (path === "/v1/ledgers" && (reply.headers = [])), { forSdk: true });
    let wasAsked = false;
    const muchLater = (path, reply) => void (wasAsked && path === "/v1/network" && (reply.close_time_ms += 86_400_000));
    const forgetful = await front(muchLater, { forSdk: true, answer: () => ((wasAsked = true), { status: "unknown" }) });
    await sdkWithOldPayment.connect([remembering, forgetful], restart);
    assert.equal(await sdkWithOldPayment.pay("kept"), "confirmed");
  });

  await t.test("misses no incoming payment, though its cursor is from a ledger that was given up (bug 1347)", async () => {
    const restarts = [JSON.parse(it.read("restart.json")).signed.edit.change.restart];
    while ((await payTill()).ledger <= givenUp.ledger);
    const first = await nextAtTill(givenUp.cursor, restarts);
    assert.equal(first.payment, early.id);
    assert.equal((await nextAtTill(givenUp.cursor)).payment, early.id);
    assert.ok((await nextAtTill(first.cursor, restarts)).ledger > first.ledger);
  });
});
