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

test("a wallet that has been given a restart", { timeout: 900_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const issuer = (await it.ok("key show wallet/keys/mint.json")).trim();
  const addAsset = (code, signers) => it.propose("a", `--add-asset ${code} --decimals 2 --issuer ${issuer} --key wallet/keys/mint.json --restarts-in wallet`, { signers });
  const wallets = [];
  for (const [kind, make] of KINDS) wallets.push({ kind, wallet: await make(t, it, STAYING) });

  const goBack = await backUp(it);
  await addAsset("GOLD", ["a", "b", "c"]);
  await it.ok(`wallet --home signer connect ${it.url("a-1")} --network ${it.network} --firm a`);
  await it.closeLedgers(100);
  for (const each of wallets) each.backup = (await each.wallet.resume(), each.wallet.copy());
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

  for (const { kind, wallet, backup } of wallets) {
    await t.test(`pays nothing twice from a backup that was made in ledgers which were given up, in ${kind}`, async () => {
      await wallet.connect(STAYING.map(it.url), restart);
      assert.equal(await wallet.pay("rent"), "confirmed");
      await backup.connect(STAYING.map(it.url), restart);
      assert.match(await backup.pay("rent"), /journal lacks/);
    });

    await t.test(`counts no node as a witness that has not gone through the restart, in ${kind}`, async () => {
      let hides = false;
      const hideRestart = (path, reply) => void (hides && path === "/v1/trust/changes" && (reply.changes = []));
      const leftOut = () => lyingNode({ ports: it.ports }, { api: it.url("a-1") }, hideRestart, { forSdk: wallet.isSdk, answer: REJECTED });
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

  await knownBug(1347, t.test.bind(t))("misses no incoming payment, though its cursor is from a ledger that was given up", async () => {
    const restarts = [JSON.parse(it.read("restart.json")).signed.edit.change.restart];
    while ((await payTill()).ledger <= givenUp.ledger);
    assert.equal((await nextAtTill(givenUp.cursor, restarts)).payment, early.id);
  });
});
