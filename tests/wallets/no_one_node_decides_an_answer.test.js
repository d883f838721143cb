// Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { knownBug } from "../known_bugs.js";
import { kindsOfWallet, openWallet } from "./faces.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, memoryJournal, order } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const [node, second] = network.nodes;

const ANSWERS = [
  { status: "confirmed", ledger: 1, first_output: 1 },
  { status: "rejected", rejection: { reason: "wrong_owner", input: 1 }, message: "no" },
  { status: "expired" },
];

describe("a wallet whose first node lies", { concurrency: 4, timeout: 300_000 }, () => {
  after(() => site.close());

  for (const [kind, start] of kindsOfWallet(site, network)) {
    for (const answer of ANSWERS) {
      test(`gets past a false ${answer.status}, in ${kind}`, async () => {
        const { wallet, payee } = await start();
        assert.deepEqual([await wallet.pay("rent", undefined, { answer, honest: 1 }), await holdings(network, payee)], ["confirmed", "1.00 USD"]);
      });
    }

    knownBug(1102, test)(`does not believe a false rejection by its only node, in ${kind}`, async () => {
      assert.notEqual(await (await start()).wallet.pay("rent", undefined, { answer: ANSWERS[1] }), "rejected");
    });

    test(`does not believe a false confirmation behind a restart that its only node makes up, in ${kind}`, async () => {
      const { header } = (await (await fetch(`${node.api}/v1/rulebook?firm=north`)).json()).sealed;
      const restart = { map: header.trust_map, safety_margin: 1, survivors: ["north"], gone: ["east"], quorum_sets: [] };
      const edit = { network: network.hash, firm: "", serial: 1, expiry_ms: 1, change: { restart } };
      const lie = (path, reply) => void (path === "/v1/trust/changes" && isSent && reply.changes.push({ header, edit, seals: [] }));
      let isSent = false;
      const answer = () => ((isSent = true), ANSWERS[0]);
      assert.match(await (await start()).wallet.pay("rent", lie, { answer }).catch(String), /was restarted/);
    });

    test(`lets no ledger that the node makes up at a resume hide later payments, in ${kind}`, async () => {
      const { wallet, payee } = await start();
      await wallet.pay("january");
      const cleared = await wallet.cleared();
      await eventually("the history has it", async () => (await cleared.resume((path, reply) => void (path.endsWith("/history") && reply.entries.length > 1 && (reply.as_of += 1e9)))).length);
      const backup = await cleared.copy();
      assert.deepEqual([await cleared.pay("february"), await backup.pay("february"), await holdings(network, payee)], ["confirmed", "behind", "2.00 USD"]);
    });

    for (let [when, outages] of [["", 0], [", though its honest node is down when asked for the baton", 1]]) {
      test(`reports no failure of a key that a restored journal has paid${when}, in ${kind}`, async () => {
        const { wallet } = await start();
        await wallet.pay("january");
        const [backup, earlier] = [await wallet.copy(), new Map()];
        await wallet.pay("february", (path, reply) => void (path.startsWith("/v1/addresses/") && earlier.set(path, reply)));
        const lie = (path, reply) => void Object.assign(reply, earlier.get(path), { as_of: reply.as_of }, path.startsWith("/v1/outputs/") && { status: "not_yet" });
        // It speaks after the honest node, so that its reason is the one that counts.
        let tries = 0;
        const answer = () => ({ status: ++tries > 1 ? "expired" : "pending" });
        const areDown = outages > 0 && ((path) => tries > 1 && path.startsWith("/v1/outputs/") && outages-- > 0);
        assert.equal(await backup.pay("february", lie, { answer, honest: 1, areDown }), "behind");
      });
    }

    test(`is not stopped by a payment that the node makes up, in ${kind}`, async () => {
      const { wallet } = await start();
      const madeUp = { ledger: 2 ** 40, payment: "ab".repeat(32), movements: [{ asset: 0, spent: "5", received: "0" }] };
      const lie = (path, reply) => void (path.endsWith("/history") && reply.entries.unshift({ ...reply.entries[0], ...madeUp }));
      for (const invoice of ["january", "february"]) assert.equal(await wallet.pay(invoice, lie, { honest: 1 }), "confirmed");
    });

    test(`is not stopped by a spent output that the node offers as its baton, in ${kind}`, async () => {
      const [{ wallet }, stranger] = [await start(), await start()];
      const { number } = await eventually("it is listed", async () => (await (await fetch(`${node.api}/v1/addresses/${stranger.owner}/outputs`)).json()).outputs[0]);
      await stranger.wallet.pay("rent");
      const lie = (path, reply) => void (path.endsWith("/outputs") && (reply.outputs[0].number = number));
      // It is confirmed only if the honest node was the quicker with its listing.
      assert.match(await wallet.pay("january", lie, { honest: 1 }), /^(rejected|confirmed)$/);
      assert.equal(await wallet.pay("february"), "confirmed");
    });
  }

  test("does not say `confirmed` without a receipt, even if it has no other node", async () => {
    const wallet = await commandLineWallet(site, network, [await lyingNode(site, node, () => {}, { answer: ANSWERS[0] })]);
    assert.notEqual((await wallet("pay", "alice", "bob", "1", "USD", "--timeout", "3")).code, 0);
  });

  test("control: the SDK proves a payroll with fewer receipts than payments", async () => {
    let receipts = 0;
    const counting = await lyingNode(site, node, (path) => void (receipts += path.endsWith("/receipt")), { forSdk: true });
    const [wallet, payee] = [await openWallet(site, network, await fundedKey(network, "100"), memoryJournal(), [counting]), Key.generate().address];
    await Promise.all(Array.from({ length: 400 }, (_, row) => wallet.pay(`${row}`, order(payee, 1n))));
    assert.equal(await holdings(network, payee), "4.00 USD");
    assert.ok(receipts < 400, `${receipts} receipts`);
  });

  test("sends a draft past a false rejection", async () => {
    const wallet = await commandLineWallet(site, network, [await lyingNode(site, node, () => {}, { answer: ANSWERS[1] }), second.api]);
    await wallet("draft", "pay", "bob", "alice", "1", "USD", "--signers", "bob");
    await wallet("sign", "payment.json", "bob");
    assert.equal(JSON.parse((await wallet("send", "payment.json", "--json")).out).status, "confirmed");
  });
});
