// Two equal orders that are made from one ledger's time and outputs would be one payment, and both be told "confirmed".

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { Key, decodePayment, draftJoint, jointAddress, keySetOf, paymentId, signJoint } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, order, sdkWallet } from "./users.js";

const site = await Site.open();
// The one ledger's time must do for all of a test.
const network = await startNetwork(site, { charter: { max_lifetime_ms: 600_000 } });
const [node] = network.nodes;

/** A node that is a moment behind: it gives the time and the listing of the one ledger at which it was first asked. */
async function laggingNode(owner, options) {
  const listing = `${node.api}/v1/addresses/${owner}/outputs/largest?asset=0`;
  const page = await eventually("it lists the money", async () => {
    const page = await (await fetch(listing)).json();
    return page.outputs?.length > 0 && page;
  });
  let tip;
  const lag = (path, reply) => {
    if (path === "/v1/network") Object.assign(reply, (tip ??= { ...reply, as_of: page.as_of }));
    if (path === "/v1/network") options?.onTip?.(tip);
    if (path.endsWith("/outputs/largest")) Object.assign(reply, page);
  };
  return lyingNode(site, node, lag, options);
}

describe("equal orders that are made from one ledger", { concurrency: true, timeout: 300_000 }, () => {
  after(() => site.close());

  test("are each paid by `trellis wallet`, under their own keys", async () => {
    const [wallet, payee] = [await commandLineWallet(site, network, [node.api]), Key.generate().address];
    const payer = (await wallet("new", "payer")).out.trim();
    await network.issue(payer, "10", "USD");
    await wallet.connect([await laggingNode(payer)]);
    for (const key of ["first", "second", "third"]) {
      const paid = await wallet("pay", "payer", payee, "1", "USD", "--idempotency-key", key, "--json");
      assert.equal(JSON.parse(paid.out).status, "confirmed");
    }
    assert.equal(await holdings(network, payee), "3.00 USD");
  });

  test("are each paid by an SDK's wallet that is opened again in between", async () => {
    const [payer, payee] = [await fundedKey(network, "10"), Key.generate().address];
    const urls = [await laggingNode(payer.address, { forSdk: true })];
    for (const key of ["first", "second", "third"]) {
      const { wallet, close } = await sdkWallet(site, network, payer, urls);
      assert.equal((await wallet.pay(key, order(payee, 100n))).status, "confirmed");
      await close();
    }
    assert.equal(await holdings(network, payee), "3.00 USD");
  });

  test("are not both confirmed as drafts of `trellis wallet`", async () => {
    const wallet = await commandLineWallet(site, network, [node.api]);
    const payer = (await wallet("new", "payer")).out.trim();
    await network.issue(payer, "10", "USD");
    await wallet.connect([await laggingNode(payer)]);
    const statuses = [];
    for (const file of ["first.json", "second.json"]) {
      await wallet("draft", "pay", "payer", "bob", "1", "USD", "--signers", "payer", "--out", file);
      await wallet("sign", file, "payer");
      statuses.push(JSON.parse((await wallet("send", file, "--json")).out).status);
    }
    assert.deepEqual(statuses, ["confirmed", "rejected"]);
  });

  test("are not both confirmed as drafts of the SDK", async () => {
    const signer = Key.generate();
    const keys = keySetOf(1, [signer.address, Key.generate().address]);
    await network.issue(jointAddress(keys), "10", "USD");
    const { connection } = await sdkWallet(site, network, signer, [node.api]);
    const draft = () => draftJoint(connection, keys, [signer.address], order(signer.address, 100n));
    const statuses = [];
    for (const it of [await eventually("it has the money", draft), await draft()]) {
      statuses.push((await connection.send(await signJoint(connection, it, signer, keys))).status);
    }
    assert.deepEqual(statuses, ["confirmed", "rejected"]);
  });

  /** No luck with the expiry is needed to tell them apart, and the payee sees the reference that was given. */
  function assertDistinct(drafts) {
    const [first, second] = drafts.map((draft) => paymentId(network.hash, { ...draft, expiryMs: 0 }));
    assert.notEqual(first, second);
    for (const { reference } of drafts) assert.equal(Buffer.from(reference).toString(), "rent");
  }

  test("differ as drafts of `trellis wallet` whatever their expiry, and wait out their whole delay", async () => {
    const wallet = await commandLineWallet(site, network, [node.api]);
    const payer = (await wallet("new", "payer")).out.trim();
    await network.issue(payer, "10", "USD");
    let closeTimeMs;
    await wallet.connect([await laggingNode(payer, { onTip: (tip) => (closeTimeMs = tip.close_time_ms) })]);
    const draft = async () => {
      const words = ["pay", "payer", "bob", "1", "USD", "--signers", "payer", "--reference", "rent", "--delay-minutes", 1];
      assert.doesNotMatch((await wallet("draft", ...words)).out, /joint address/);
      return decodePayment(Buffer.from(JSON.parse(await readFile(join(wallet.home, "payment.json"))).payment, "base64"));
    };
    const drafts = [await draft(), await draft()];
    assertDistinct(drafts);
    for (const { expiryMs } of drafts) assert.equal(expiryMs - network.lifetimeMs, closeTimeMs + 60_000);
  });

  test("differ as drafts of the SDK whatever their expiry", async () => {
    const signer = Key.generate();
    const keys = keySetOf(1, [signer.address, Key.generate().address]);
    await network.issue(jointAddress(keys), "10", "USD");
    const { connection } = await sdkWallet(site, network, signer, [node.api]);
    const draft = () => draftJoint(connection, keys, [signer.address], { ...order(signer.address, 100n), reference: "rent" });
    assertDistinct([await eventually("it has the money", draft), await draft()]);
  });
});
