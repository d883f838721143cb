// A journal that was restored or cleared, or a second one for the same key, lacks idempotency keys that have paid.

import assert from "node:assert/strict";
import { once } from "node:events";
import { rm } from "node:fs/promises";
import http from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, describe, test } from "node:test";

import { Key, decodePayment, encodePayment, signPayment } from "../../sdk/dist/src/index.js";
import { Records } from "../../sdk/dist/src/records.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { knownBug } from "../known_bugs.js";
import * as faces from "./faces.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, memoryJournal, order, statusWithin } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site, { charter: { max_lifetime_ms: 40_000 } });
const [node] = network.nodes;

const openWallet = (key, journal, url = node.api) => faces.openWallet(site, network, key, journal, [url]);

const hideHistory = (path, reply) => void (path.endsWith("/history") && Object.assign(reply, { entries: [], more: false }));
const hideAll = (path, reply) => (path.endsWith("/balances") ? void (reply.balances = []) : hideHistory(path, reply));

/** The lie of a node that stays at this ledger, as far as `owner` can see. */
async function lagOf(owner) {
  const read = async (route) => [route.split("?")[0], await (await fetch(`${node.api}/v1/addresses/${owner}/${route}`)).json()];
  const pages = await Promise.all(["history", "outputs?asset=0", "outputs/largest?asset=0"].map(read));
  return (path, reply) => pages.forEach(([route, page]) => path.endsWith(route) && Object.assign(reply, page));
}

describe("a journal that lacks payments of its key", { concurrency: 4, timeout: 300_000 }, () => {
  after(() => site.close());

  for (const [kind, start] of faces.kindsOfWallet(site, network)) {
    test(`answers the keys that it knows, and no other until it is told to, in ${kind}`, async () => {
      const { wallet, payee } = await start();
      await wallet.pay("january");
      const [restored, cleared] = [await wallet.copy(), await wallet.cleared()];
      await wallet.pay("february");
      assert.equal(await restored.pay("january"), "confirmed");
      for (const stale of [restored, cleared]) {
        for (const invoice of ["february", "march", "february"]) assert.equal(await stale.pay(invoice), "behind");
      }
      assert.equal((await restored.resume()).length, 1);
      for (const invoice of ["march", "april"]) assert.equal(await restored.pay(invoice), "confirmed");
      assert.equal(await wallet.pay("march"), "behind");
      assert.equal(await holdings(network, payee), "4.00 USD");
    });

    test(`is stopped by the ledger if its node hides the history, and new money has come, in ${kind}`, async () => {
      const { wallet, owner, payee } = await start();
      await wallet.pay("january");
      const restored = await wallet.copy();
      await wallet.pay("february");
      await network.issue(owner, "500", "USD");
      for (const invoice of ["february", "february", "march"]) assert.equal(await restored.pay(invoice, hideHistory), "behind");
      assert.equal(await holdings(network, payee), "2.00 USD");
      await restored.resume();
      assert.equal(await restored.pay("april"), "confirmed");
    });

    test(`is stopped if it was cleared, and its only node hides the history, in ${kind}`, async () => {
      const { wallet } = await start();
      await wallet.pay("january");
      assert.equal(await (await wallet.cleared()).pay("january", hideHistory), "behind");
    });

    test(`is stopped by its second node if it was cleared, and its first makes up a history that fits, in ${kind}`, async () => {
      const { wallet } = await start();
      await wallet.pay("january");
      assert.equal(await (await wallet.cleared()).pay("january", hideAll, { honest: 1 }), "behind");
    });

    knownBug(1101, test)(`is stopped if it was cleared, and its only node makes up a history that fits, in ${kind}`, async () => {
      const { wallet } = await start();
      await wallet.pay("january");
      assert.equal(await (await wallet.cleared()).pay("january", hideAll), "behind");
    });

    test(`does not take another journal's equal payment for its own, through a node that lags, in ${kind}`, async () => {
      const { wallet, owner, payee } = await start();
      const [second, lag] = [await wallet.cleared(), await lagOf(owner)];
      let closeTimeMs;
      const lie = (path, reply) => (path === "/v1/network" ? void (reply.close_time_ms = closeTimeMs ??= reply.close_time_ms) : lag(path, reply));
      assert.deepEqual([await wallet.pay("rent of flat 1", lie), await second.pay("rent of flat 2", lie)], ["confirmed", "behind"]);
      assert.equal(await holdings(network, payee), "1.00 USD");
    });

    test(`control: a rejection for a false listing is final for its key, and the wallet recovers, in ${kind}`, async () => {
      const { wallet, payee } = await start();
      const inflate = (path, reply) => void (path.endsWith("/outputs") && (reply.outputs[0].amount = "20000"));
      assert.deepEqual([await wallet.pay("january", inflate), await wallet.pay("january")], ["rejected", "rejected"]);
      assert.equal(await wallet.pay("february"), "confirmed");
      assert.equal(await holdings(network, payee), "1.00 USD");
    });

    test(`finds them behind a stranger's dust, which alone stops nothing, in ${kind}`, async () => {
      const { wallet, owner } = await start();
      const stranger = await openWallet(await fundedKey(network, "100"), memoryJournal());
      const dust = (round) => Promise.all(Array.from({ length: 40 }, (_, place) => stranger.pay(`${round} ${place}`, order(owner, 1n))));
      await dust(1);
      assert.equal(await wallet.pay("january"), "confirmed");
      await dust(2);
      assert.equal(await (await wallet.cleared()).pay("january"), "behind");
      assert.equal(await wallet.pay("february"), "confirmed");
    });
  }

  /** A front that keeps the payments which it is sent while `isHolding`, and never answers for them. */
  async function holdingNode() {
    const front = { isHolding: false, held: [], url: `http://127.0.0.1:${site.ports(1)}` };
    const relay = async (request, reply) => {
      const body = request.method === "POST" ? await buffer(request) : undefined;
      if (body && front.isHolding) return front.held.push(body);
      const headers = body && { "content-type": request.headers["content-type"] };
      const real = await fetch(node.api + request.url, { method: request.method, body, headers });
      reply.writeHead(real.status).end(Buffer.from(await real.arrayBuffer()));
    };
    const server = http.createServer((request, reply) => relay(request, reply).catch(() => reply.destroy()));
    await once(server.listen(new URL(front.url).port, "127.0.0.1").unref(), "listening");
    return front;
  }

  const submit = async (body) =>
    (await fetch(`${node.api}/v1/submissions?wait_ms=20000`, { method: "POST", body, headers: { "content-type": "application/octet-stream" } })).text();

  test("voids a lost payment that is still in flight, though larger outputs have come", async () => {
    const [key, payee, journal, front] = [await fundedKey(network, "100"), Key.generate().address, memoryJournal(), await holdingNode()];
    const wallet = await openWallet(key, journal, front.url);
    await wallet.pay("january", order(payee, 100n));
    const backup = journal.copy();
    front.isHolding = true;
    wallet.pay("february", order(payee, 100n)).catch(() => {});
    await eventually("it is sent", async () => front.held.length > 0);
    wallet.close();
    await network.issue(key.address, "500", "USD");
    assert.equal((await (await openWallet(key, backup)).pay("february", order(payee, 100n))).status, "confirmed");
    assert.match(await submit(front.held[0]), /"rejected"/);
    assert.equal(await holdings(network, payee), "2.00 USD");
  });

  const statusOf = (paying) => paying.then(({ status }) => status, ({ kind }) => kind);

  /** Its key has several outputs, so that orders which wait together can go without the baton. */
  async function busyWallet(journal, url) {
    const key = await fundedKey(network, "10");
    for (let more = 0; more < 4; more++) await network.issue(key.address, "10", "USD");
    await holdings(network, key.address);
    return { key, wallet: await openWallet(key, journal, url), payee: Key.generate().address };
  }

  test("pays nothing twice through a node that hides the history, at whichever write of a rush it was copied", async () => {
    const [journal, backups, invoices] = [memoryJournal(), [], ["1", "2", "3"]];
    const { key, wallet, payee } = await busyWallet(journal);
    await wallet.pay("0", order(payee, 100n));
    const put = journal.put;
    journal.put = (name, record) => put(name, record).then(() => void backups.push(journal.copy()));
    await Promise.all(invoices.map((invoice) => wallet.pay(invoice, order(payee, 100n))));
    await network.issue(key.address, "500", "USD");
    await holdings(network, key.address);
    const hiding = await lyingNode(site, node, hideHistory, { forSdk: true });
    for (const backup of backups) {
      const restored = await openWallet(key, backup, hiding);
      const ends = await Promise.all(invoices.map((invoice) => statusOf(restored.pay(invoice, order(payee, 100n)))));
      for (const end of ends) assert.match(end, /confirmed|journal_behind/);
      assert.equal(await holdings(network, payee), "4.00 USD");
    }
  });

  test("lets no payment of a rush leave before one that was signed after it has spent the baton", async () => {
    // So a copy of the wallet's memory, which signs other payments, gets none out.
    const [journal, front] = [memoryJournal(), await holdingNode()];
    const { wallet, payee } = await busyWallet(journal, front.url);
    const put = journal.put;
    journal.put = (name, record) => ((front.isHolding ||= name.startsWith("confirmed/")), put(name, record));
    for (const invoice of ["1", "2", "3"]) wallet.pay(invoice, order(payee, 100n)).catch(() => {});
    await eventually("the first is confirmed, and others are on their way", () => front.held.length > 0);
    for (const invoice of ["late", "later"]) wallet.pay(invoice, order(payee, 100n)).catch(() => {});
    const bytesOf = async (name) => Buffer.from((await eventually("it is signed", () => new Records(journal).get(`order/${name}`))).payment, "base64");
    const [late, later] = [await bytesOf("late"), await bytesOf("later")];
    await eventually("the last is sent", () => front.held.some((body) => body.includes(later)));
    assert.ok(decodePayment(later).inputs.includes(JSON.parse(journal.records.get("standing").payment).batons[0].coin.number));
    assert.ok(!front.held.some((body) => body.includes(late)));
    wallet.close();
  });

  test("voids a lost payment that was signed while an exchange was open", async () => {
    const [journal, front] = [memoryJournal(), await holdingNode()];
    const { key, wallet, payee } = await busyWallet(journal, front.url);
    await wallet.pay("january", order(payee, 100n));
    const backup = journal.copy();
    await new Promise((asked) => {
      const silent = { offer: () => (asked(), new Promise(() => {})) };
      wallet.exchange("trade", order(payee, 100n), order(key.address, 100n, 1), silent).catch(() => {});
    });
    front.isHolding = true;
    wallet.pay("february", order(payee, 100n)).catch(() => {});
    await eventually("it is sent", async () => front.held.length > 0);
    wallet.close();
    assert.equal((await (await openWallet(key, backup)).pay("february", order(payee, 100n))).status, "confirmed");
    assert.match(await submit(front.held[0]), /"rejected"/);
  });

  test("takes no baton but the oldest output, though an exchange has reserved that", async () => {
    const journal = memoryJournal();
    const { key, wallet, payee } = await busyWallet(journal);
    const [draft, giveUp] = await new Promise((asked) => {
      const slow = { offer: (draft) => new Promise((_, fail) => asked([draft, fail])) };
      wallet.exchange("trade", order(payee, 100n), order(key.address, 100n, 1), slow).catch(() => {});
    });
    await wallet.pay("no change", order(payee, 1_000n));
    const next = wallet.pay("next", order(payee, 100n));
    // Three ledgers are time enough for a wallet that does not wait.
    for (let ledger = 0; ledger < 3; ledger++) await network.issue(Key.generate().address, "1", "USD");
    giveUp(new Error("no offer"));
    await next;
    assert.deepEqual(journal.records.get("order/next").coins.map(({ number }) => number), decodePayment(draft).inputs);
  });

  test("waits for a lost payment that went without the baton, if release 0.2.0 left it in a rush", async () => {
    const journal = memoryJournal();
    const { key, wallet, payee } = await busyWallet(journal);
    await wallet.pay("1", order(payee, 100n));
    await holdings(network, key.address);
    const [leader, record] = [decodePayment(Buffer.from(journal.records.get("order/1").payment, "base64")), journal.records.get("standing")];
    record.payment = record.payment.replace('"followersExpireMs":0', `"followersExpireMs":${leader.expiryMs}`);
    const { outputs } = await (await fetch(`${node.api}/v1/addresses/${key.address}/outputs`)).json();
    const inputs = [outputs.findLast(({ amount }) => amount === "1000").number];
    const lost = signPayment(network.hash, { ...leader, inputs, outputs: [{ owner: payee, asset: 0, amount: 1_000n }], signatures: [] }, key, inputs);
    const again = statusOf((await openWallet(key, journal.copy())).pay("2", order(payee, 1_000n)));
    await network.issue(Key.generate().address, "1", "USD");
    assert.match(await submit(encodePayment(lost)), /"confirmed"/);
    assert.equal(await again, "journal_behind");
  });

  test("control: orders that follow are paid though the one that was to lead them fails", async () => {
    const { wallet, payee } = await busyWallet(memoryJournal());
    const ends = await Promise.all([100n, 100n, 100_000n].map((amount, place) => statusOf(wallet.pay(`${place}`, order(payee, amount)))));
    assert.deepEqual(ends, ["confirmed", "confirmed", "insufficient"]);
  });

  test("control: a rush whose last order fails leaves nothing to wait for", async () => {
    const [key, payee, journal] = [await fundedKey(network, "3"), Key.generate().address, memoryJournal()];
    const wallet = await openWallet(key, journal);
    const paying = [100n, 300n].map((amount, place) => wallet.pay(`${place}`, order(payee, amount)));
    const ends = await Promise.all(paying.map((it) => it.then(({ status }) => status, ({ kind }) => kind)));
    assert.deepEqual(ends, ["confirmed", "insufficient"]);
    assert.equal(await statusWithin(15_000, (await openWallet(key, journal)).pay("next", order(payee, 100n))), "confirmed");
  });

  test("control: a journal of the SDK in the form of 0.1.0 knows its own payments", async () => {
    const [key, payee, journal] = [await fundedKey(network, "100"), Key.generate().address, memoryJournal()];
    await (await openWallet(key, journal)).pay("january", order(payee, 100n));
    const old = memoryJournal(new Map([...journal.records].filter(([name]) => name.startsWith("order/"))));
    assert.equal((await (await openWallet(key, old)).pay("february", order(payee, 100n))).status, "confirmed");
  });

  test("control: a draft that `trellis wallet` made is no lost payment, unless the note of it is lost too", async () => {
    const wallet = await commandLineWallet(site, network, [node.api]);
    await network.issue((await wallet("new", "payer")).out.trim(), "100", "USD");
    const pay = () => wallet("pay", "payer", "bob", "1", "USD");
    const draft = async () => {
      await wallet("draft", "pay", "payer", "bob", "1", "USD", "--signers", "payer");
      await wallet("sign", "payment.json", "payer");
      return wallet("send", "payment.json");
    };
    for (const step of [pay, draft, pay, pay, draft]) assert.equal((await step()).code, 0);
    await rm(join(wallet.home, "drafts"), { recursive: true });
    assert.match((await pay()).all, /journal lacks/);
  });
});
