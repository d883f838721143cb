// The first node on a wallet's list describes its outputs falsely. Whatever it says, `pay` must come to an end.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, order, sdkWallet, statusWithin } from "./users.js";

const PATIENCE_S = 30;

const site = await Site.open();
const network = await startNetwork(site);
const honest = network.nodes.map(({ api }) => api);

const listing = (change) => (path, reply) => void (path.endsWith("/outputs/largest") && change(reply));
const LIES = {
  "a page that leads back to itself": listing((reply) => {
    Object.assign(reply, { outputs: [{ number: 0, owner: Key.generate().address, asset: 0, amount: "1" }], remaining: "1000", next: "1-0" });
  }),
  "cents that are not the wallet's to merge": listing((reply) => {
    reply.outputs = Array.from({ length: 300 }, (_, number) => ({ ...reply.outputs[0], number, amount: "1" }));
  }),
};

describe("a wallet", { timeout: 300_000 }, () => {
  after(() => site.close());

  // The outputs that the node lists must exist, so that a ledger can reject their merge for good.
  before(async () => {
    const { wallet } = await sdkWallet(site, network, await fundedKey(network, "10"), honest);
    const payees = Array(200).fill({ address: Key.generate().address, amount: 1n });
    for (const key of ["one", "two"]) await wallet.pay(key, { asset: 0, payees });
  });

  for (const [name, lie] of Object.entries(LIES)) {
    test(`of \`trellis wallet\` moves on from a node that lists ${name}`, async () => {
      const wallet = await commandLineWallet(site, network, [await lyingNode(site, network.nodes[0], lie), ...honest]);
      // Alice has paid from other folders.
      await wallet("resume", "alice");
      assert.equal(JSON.parse((await wallet("pay", "alice", "bob", "2.90", "USD", "--timeout", PATIENCE_S, "--json")).out).status, "confirmed");
    });

    test(`of the SDK moves on from a node that lists ${name}`, async () => {
      const urls = [await lyingNode(site, network.nodes[0], lie, { forSdk: true }), ...honest];
      const { wallet } = await sdkWallet(site, network, await fundedKey(network, "10"), urls);
      assert.equal(await statusWithin(PATIENCE_S * 1_000, wallet.pay("one", order(Key.generate().address, 290n))), "confirmed");
    });
  }

  /** The key's oldest output, and so its baton, is one cent. The liar lists that among its false cents, so the wallet merges them. */
  async function payPastARejectedMerge(address, pay, options) {
    await network.issue(address, "0.01", "USD");
    await network.issue(address, "10", "USD");
    await holdings(network, address);
    let hasFailed = false;
    // A wallet asks some node after its baton once the payment that carried it has failed.
    const watch = (path) => void (hasFailed ||= path.startsWith("/v1/outputs/"));
    const watched = await Promise.all(honest.map((api) => lyingNode(site, { api }, watch, options)));
    const lie = (path, reply) => {
      watch(path);
      if (!path.endsWith("/outputs/largest")) return;
      const cent = reply.outputs.at(-1);
      LIES["cents that are not the wallet's to merge"](path, reply);
      reply.outputs.push(cent);
    };
    assert.equal(await pay([await lyingNode(site, network.nodes[0], lie, options), ...watched]), "confirmed");
    assert.ok(hasFailed, "no merge was rejected");
  }

  test("of `trellis wallet` moves on once a ledger has rejected its merge of such cents", async () => {
    const wallet = await commandLineWallet(site, network, honest);
    await payPastARejectedMerge((await wallet("new", "payer")).out.trim(), async (urls) => {
      await wallet.connect(urls);
      return JSON.parse((await wallet("pay", "payer", "bob", "2.90", "USD", "--timeout", PATIENCE_S, "--json")).out).status;
    });
  });

  test("of the SDK moves on once a ledger has rejected its merge of such cents", async () => {
    const key = Key.generate();
    const pay = async (urls) => statusWithin(PATIENCE_S * 1_000, (await sdkWallet(site, network, key, urls)).wallet.pay("one", order(Key.generate().address, 290n)));
    await payPastARejectedMerge(key.address, pay, { forSdk: true });
  });

  test("of `trellis wallet` gives an error if no node will look at the merge that it waits for", async () => {
    const refusal = { code: "bad_request", retry: false, message: "this node takes no payments" };
    // Its oldest outputs are such cents too, or the first of those would pay without a merge.
    const lie = (path, reply) => LIES["cents that are not the wallet's to merge"](path.replace(/outputs$/, "outputs/largest"), reply);
    const url = await lyingNode(site, network.nodes[0], lie, { refusal });
    const wallet = await commandLineWallet(site, network, [url]);
    await wallet("resume", "alice");
    assert.match((await wallet("pay", "alice", "bob", "2.90", "USD", "--timeout", PATIENCE_S)).all, /no node will look at payment/);
  });
});
