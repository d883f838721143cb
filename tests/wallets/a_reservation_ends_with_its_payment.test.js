// Some payments never get a node's final answer. The outputs that were set aside for them must be free by their expiry.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { Key, decodePayment, encodePayment, keySetOf, signPayment } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { switchableFront } from "./switchable_front.js";
import { commandLineWallet, fundedKey, holdings, order, sdkWallet, statusWithin } from "./users.js";

const [KES, PATIENCE_MS] = [1, 60_000];
const site = await Site.open();
const network = await startNetwork(site, { charter: { max_lifetime_ms: 30_000 } });
const [node] = network.nodes;
const someone = () => Key.generate().address;
const open = async (amount, asset) => sdkWallet(site, network, await fundedKey(network, amount, asset), [node.api]);
const assertPays = async (wallet, asset) => assert.equal(await statusWithin(PATIENCE_MS, wallet.pay("next", order(someone(), 100n, asset))), "confirmed");

async function outlive({ expiryMs }) {
  await eventually("the payment has expired", async () => (await (await fetch(`${node.api}/v1/network`)).json()).close_time_ms > expiryMs);
}

/** Both kinds of wallet behind one face. `lose` signs the key "lost", and gives up while `front` holds its payment. */
const KINDS = {
  async "the SDK"() {
    const [front, key, invoice] = [await switchableFront(site, node, { forSdk: true }), await fundedKey(network, "100"), order(someone(), 100n)];
    const using = async (work) => {
      const { wallet, close } = await sdkWallet(site, network, key, [front.url]);
      return work(wallet).finally(close);
    };
    return {
      front,
      lose: () => using((wallet) => (wallet.pay("lost", invoice).catch(() => {}), eventually("it is on its way", () => front.held.length > 0))),
      pay: (name) => using((wallet) => statusWithin(PATIENCE_MS, wallet.pay(name, invoice)).catch((error) => error.kind)),
      resume: () => using((wallet) => wallet.resume()),
    };
  },

  async "`trellis wallet`"() {
    const [front, payee] = [await switchableFront(site, node), someone()];
    const wallet = await commandLineWallet(site, network, [front.url]);
    const owner = (await wallet("new", "payer")).out.trim();
    await network.issue(owner, "100", "USD");
    await holdings(network, owner);
    const pay = (name, seconds) => wallet("pay", "payer", payee, "1", "USD", "--idempotency-key", name, "--timeout", seconds, "--json");
    const verdict = ({ all, out }) => (/journal lacks/.test(all) ? "journal_behind" : /remembers whether/.test(all) ? "forgotten" : JSON.parse(out).status);
    return {
      front,
      lose: () => eventually("it is on its way", () => pay("lost", 2).then(() => front.held.length > 0)),
      pay: (name) => pay(name, PATIENCE_MS / 1_000).then(verdict),
      resume: () => wallet("resume", "payer"),
    };
  },
};

describe("a wallet can pay again", { concurrency: true, timeout: 300_000 }, () => {
  after(() => site.close());

  for (const [kind, start] of Object.entries(KINDS)) {
    test(`after a dropped payment that its node no longer remembers, in ${kind}`, async () => {
      const { front, lose, pay } = await start();
      front.holds = true;
      await lose();
      Object.assign(front, { holds: false, forgets: true });
      await outlive(decodePayment(front.held[0]));
      assert.deepEqual([await pay("next"), await pay("lost")], ["confirmed", "expired"]);
    });

    test(`after a confirmed payment that its node no longer remembers, and never calls that one expired, in ${kind}`, async () => {
      const { front, lose, pay, resume } = await start();
      const { connection } = await sdkWallet(site, network, Key.generate(), [node.api]);
      front.holds = true;
      const losing = lose();
      const payment = decodePayment(await eventually("it is on its way", () => front.held[0]));
      assert.equal((await connection.send(payment)).status, "confirmed");
      await losing;
      Object.assign(front, { holds: false, forgets: true });
      await outlive(payment);
      assert.deepEqual([await pay("lost"), await pay("next")], ["forgotten", "journal_behind"]);
      await resume();
      assert.deepEqual([await pay("next"), await pay("lost")], ["confirmed", "forgotten"]);
    });
  }

  test("after a customer has padded its draft until no node would read the exchange", async () => {
    const [{ wallet: desk, connection }, customer] = await Promise.all([open("1000", "KES"), fundedKey(network, "1")]);
    const [coin] = (await (await fetch(`${node.api}/v1/addresses/${customer.address}/outputs`)).json()).outputs;
    const draft = {
      ...{ expiryMs: await connection.expiryMs(), inputs: [coin.number], outputs: [{ owner: desk.address, asset: 0, amount: 100n }] },
      ...{ supplyChanges: [], signers: [customer.address], spans: [], reference: new Uint8Array(), signatures: [] },
      keySets: Array.from({ length: 48 }, () => keySetOf(1, [someone()])),
    };
    await assert.rejects(desk.offer("trade", encodePayment(draft), order(customer.address, 12_900n, KES), order(desk.address, 100n)), { kind: "malformed" });
    await assertPays(desk, KES);
  });

  test("after it has cancelled an exchange by spending one of its inputs", async () => {
    const [key, { wallet: desk }] = await Promise.all([fundedKey(network, "1"), open("100000", "KES")]);
    await network.issue(key.address, "1000", "USD");
    await holdings(network, key.address);
    const { wallet, connection } = await sdkWallet(site, network, key, [node.api]);
    // It takes both of the outputs.
    const [dollars, shillings] = [order(desk.address, 100_050n), order(someone(), 129_000n, KES)];
    async function countersign(bytes) {
      const signed = decodePayment(bytes);
      const [inputs, outputs] = [signed.inputs.slice(0, 1), [{ owner: key.address, asset: 0, amount: 100n }]];
      await connection.send(signPayment(connection.id, { ...signed, inputs, outputs, signers: [key.address], spans: [], signatures: [] }, key, inputs));
      assert.equal((await wallet.resume()).length, 1);
    }
    const exchanging = wallet.exchange("send", dollars, shillings, { offer: (draft) => desk.offer("send", draft, shillings, dollars), countersign });
    assert.equal(await statusWithin(PATIENCE_MS, exchanging), "expired");
    await assertPays(wallet);
  });

  test("after it has recorded a payment with a bad signature", async () => {
    const key = await fundedKey(network, "100");
    const faulty = await sdkWallet(site, network, { address: key.address, sign: (digest) => Key.generate().sign(digest) }, [node.api]);
    await assert.rejects(faulty.wallet.pay("first", order(someone(), 100n)), /signature/);
    const expiryMs = await faulty.connection.expiryMs();
    await faulty.close();
    await outlive({ expiryMs });
    await assertPays((await sdkWallet(site, network, key, [node.api])).wallet);
  });

  test("after an order whose asset is text", async () => {
    const { wallet } = await open("100");
    await assert.rejects(wallet.pay("bad", order(someone(), 100n, "0")), { kind: "malformed" });
    await assertPays(wallet);
  });

  test("after a desk has taken its draft and never replied", async () => {
    const { wallet } = await open("100");
    const silent = { offer: () => new Promise(() => {}), countersign: async () => {} };
    await assert.rejects(statusWithin(PATIENCE_MS, wallet.exchange("send", order(someone(), 100n), order(someone(), 100n, KES), silent)), { kind: "unavailable" });
    await assertPays(wallet);
  });

  test("after it has refused a draft with another reference than its own order's", async () => {
    const [{ wallet }, { wallet: desk }] = await Promise.all([open("100"), open("1000", "KES")]);
    const [dollars, shillings] = [order(desk.address, 100n), order(someone(), 12_900n, KES)];
    const counterparty = { offer: (it) => desk.offer("1", it, { ...shillings, reference: "trade-1" }, dollars), countersign: (it) => desk.countersign("1", it) };
    await assert.rejects(wallet.exchange("send", { ...dollars, reference: "trade-2" }, shillings, counterparty), { kind: "unfair" });
    await assertPays(desk, KES);
  });
});
