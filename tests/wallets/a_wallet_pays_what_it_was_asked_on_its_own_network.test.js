// A wallet checks a thing once and uses it later: a caller's order or buffer, a node's network, its own baton.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { cp, readFile, rm } from "node:fs/promises";
import { after, describe, test } from "node:test";

import { Key, Network, Wallet, decodePayment, draftJoint, encodePayment, jointAddress, keySetOf } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, holdings, memoryJournal, order, program, sdkWallet } from "./users.js";
import { switchableFront } from "./switchable_front.js";

const [site, otherSite] = [await Site.open(), await Site.open()];
const [network, other] = await Promise.all([startNetwork(site, { charter: { max_lifetime_ms: 150_000 } }), startNetwork(otherSite)]);
const [node] = network.nodes;
const someone = () => Key.generate().address;

async function fundedCommandLineWallet(urls, funds) {
  const wallet = await commandLineWallet(site, network, urls);
  const owner = (await wallet("new", "payer")).out.trim();
  for (const money of funds) await network.issue(owner, ...money.split(" "));
  await holdings(network, owner);
  return { wallet, owner };
}

/** Lets a payment that a front has held reach a node, and waits for its answer. */
async function release(front) {
  const headers = { "content-type": "application/octet-stream" };
  await (await fetch(`${node.api}/v1/submissions?wait_ms=30000`, { method: "POST", headers, body: front.held[0] })).text();
}

describe("a wallet", { concurrency: 4, timeout: 300_000 }, () => {
  after(() => Promise.all([site.close(), otherSite.close()]));

  test("pays each order as it stood at the call, though the caller reuses the object", async () => {
    const { wallet } = await sdkWallet(site, network, await fundedKey(network, "100"), [node.api]);
    const [staff, reused] = [[someone(), someone(), someone()], order(someone(), 1n)];
    await Promise.all(staff.map((address, at) => (Object.assign(reused.payees[0], { address, amount: 1000n * BigInt(at + 1) }), wallet.pay(address, reused))));
    assert.deepEqual(await Promise.all(staff.map((it) => holdings(network, it))), ["10.00 USD", "20.00 USD", "30.00 USD"]);
  });

  test("gives an exchange the reference of what it wants, and refuses two references", async () => {
    const open = async (...funds) => sdkWallet(site, network, await fundedKey(network, ...funds), [node.api]);
    const [{ wallet, connection }, { wallet: desk }] = [await open("100"), await open("1000", "KES")];
    const [dollars, shillings] = [order(desk.address, 100n), order(someone(), 12_900n, connection.asset("KES"))];
    const counterparty = { offer: (it) => desk.offer("1", it, shillings, dollars), countersign: (it) => desk.countersign("1", it) };
    const send = (key, gives) => wallet.exchange(key, gives, { ...shillings, reference: "invoice 7" }, counterparty);
    const { payment } = await connection.receipt((await send("one", dollars)).id);
    assert.equal(new TextDecoder().decode(payment.reference), "invoice 7");
    await assert.rejects(send("two", { ...dollars, reference: "trade 2" }), { kind: "malformed" });
  });

  test("drafts a joint payment as it stood at the call, and shares no memory with a caller's buffer", async () => {
    const seed = randomBytes(32);
    const [written, key] = [seed.toString("hex"), new Key(seed)];
    seed.fill(0);
    assert.equal(key.exportSeed(), written);

    const [set, invoice] = [keySetOf(1, [key.address, someone()]), { ...order(someone(), 100n), reference: "first" }];
    await network.issue(jointAddress(set), "10", "USD");
    await holdings(network, jointAddress(set));
    const drafting = draftJoint((await sdkWallet(site, network, key, [node.api])).connection, set, [key.address], invoice);
    invoice.reference = "second";
    const bytes = Buffer.from(encodePayment(await drafting));
    const { reference } = decodePayment(bytes);
    bytes.fill(0);
    assert.equal(Buffer.from(reference).toString(), "first");
  });

  test("of the SDK takes no answer from another network's node, even at a URL that was right before", async () => {
    const [front, owner] = [await switchableFront(site, node, { forSdk: true }), someone()];
    await other.issue(owner, "777", "USD");
    const connection = await Network.connect({ network: network.hash, nodes: [front.url], firm: "north" });
    site.onClose(() => connection.close());
    front.node = other.nodes[0];
    await assert.rejects(connection.balance(owner, 0), /another network/);
    await assert.rejects(connection.incoming(owner).next(), /another network/);
  });

  test("on the command line takes no answer from another network's node", async () => {
    const front = await switchableFront(site, node);
    const { wallet, owner } = await fundedCommandLineWallet([front.url, node.api], ["5 USD"]);
    await other.issue(owner, "777", "USD");
    await holdings(other, owner);
    front.node = other.nodes[0];
    for (const command of ["balance", "history"]) assert.match((await wallet(command, "payer")).all, /\b5\.00 USD/);
  });

  for (const cause of ["a draft in another asset", "a needless resume"]) {
    test(`that is restored while its payment is on the way pays that key once, despite ${cause}`, async () => {
      const [front, payee] = [await switchableFront(site, node), someone()];
      const { wallet } = await fundedCommandLineWallet([front.url], ["500 USD", "500 USD", "500 KES"]);
      const invoice = ["pay", "payer", payee, "100", "USD", "--idempotency-key", "invoice"];
      const [journal, backup] = [`${wallet.home}/payments`, `${wallet.home}/backup`];
      await wallet("pay", "payer", someone(), "1", "USD");
      await wallet("draft", "pay", "payer", someone(), "10", "KES", "--signers", "payer");
      await wallet("sign", "payment.json", "payer");
      await cp(journal, backup, { recursive: true });
      if (cause === "a needless resume") assert.equal((await wallet("resume", "payer")).code, 0);
      front.holds = true;
      await eventually("the payment is on its way", () => wallet(...invoice, "--timeout", 2).then(() => front.held.length > 0));
      front.holds = false;
      await rm(journal, { recursive: true });
      await cp(backup, journal, { recursive: true });
      if (cause !== "a needless resume") assert.equal((await wallet("send", "payment.json")).code, 0);
      assert.equal((await wallet(...invoice)).code, 0);
      await release(front);
      assert.equal(await holdings(network, payee), "100.00 USD");
    });
  }

  test("of the SDK that is restored while its payment is on the way pays that key once, despite a needless resume", async () => {
    const [front, key, payee] = [await switchableFront(site, node, { forSdk: true }), await fundedKey(network, "500"), someone()];
    await network.issue(key.address, "500", "USD");
    const records = memoryJournal();
    const open = async (journal, url) => {
      const connection = await Network.connect({ network: network.hash, nodes: [url], firm: "north" });
      site.onClose(() => connection.close());
      return Wallet.open(connection, key, journal);
    };
    const lost = await open(records, front.url);
    await lost.pay("earlier", order(someone(), 100n));
    const backup = records.copy();
    await lost.resume();
    front.holds = true;
    lost.pay("invoice", order(payee, 10_000n)).catch(() => {});
    await eventually("the payment is on its way", () => front.held.length > 0);
    await (await open(backup, node.api)).pay("invoice", order(payee, 10_000n));
    await release(front);
    assert.equal(await holdings(network, payee), "100.00 USD");
  });

  test("`trellis wallet` pays nothing while TRELLIS_NODE names another network, or a path", async () => {
    const { wallet, owner } = await fundedCommandLineWallet([node.api], ["10 USD"]);
    const payWith = (TRELLIS_NODE) => program(["wallet", "--home", wallet.home, "pay", "payer", "bob", "1", "USD"], { env: { ...process.env, TRELLIS_NODE } });
    for (const url of [other.nodes[0].api, `${node.api}/test`]) assert.match((await payWith(url)).all, /unset TRELLIS_NODE/);
    assert.equal((await payWith(network.nodes[1].api)).code, 0);
    assert.equal(await holdings(network, owner), "9.00 USD");
  });

  test("`trellis devnet` starts while TRELLIS_NODE names another network (bug 1722)", async (t) => {
    const own = await Site.open();
    t.after(() => own.close());
    Object.defineProperty(own, "environment", { value: { ...own.environment, TRELLIS_NODE: node.api } });
    await startNetwork(own);
  });

  test("`trellis wallet connect` refuses a firm that the network lacks, and keeps its settings", async () => {
    const wallet = await commandLineWallet(site, network, [node.api]);
    const { code, all } = await wallet("connect", node.api, "--network", network.hash, "--firm", "West");
    assert.deepEqual([code > 0, /no firm called "West"/.test(all)], [true, true]);
    assert.match(await readFile(`${wallet.home}/wallet.toml`, "utf8"), /firm = "north"/);
  });
});
