// A node with a budget for its indexes forgets old history, which a wallet reads to see whether its journal is behind.

import assert from "node:assert/strict";
import { mkdtemp, readFile, readdir, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { knownBug } from "../known_bugs.js";
import { commandLineWallet, fundedKey, holdings, order, sdkWallet } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const [whole, forgetful] = network.nodes;
const payee = Key.generate().address;

/** Moves the files whose names begin so out of the folder, and gives the function that puts them back. */
async function takeAway(folder, start) {
  const [aside, names] = [await mkdtemp(join(site.folder, "aside-")), (await readdir(folder)).filter((name) => name.startsWith(start))];
  const move = (from, to) => Promise.all(names.map((name) => rename(join(from, name), join(to, name))));
  await move(folder, aside);
  return () => move(aside, folder);
}

/** Each gives a key with 100 USD. `pay` gives a status, or "behind". */
const KINDS = {
  async "the SDK"() {
    const key = await fundedKey(network, "100");
    const using = async (nodes, work) => {
      const { wallet, close } = await sdkWallet(site, network, key, nodes.map(({ api }) => api));
      return work(wallet).finally(close);
    };
    const behind = (error) => (error.kind === "journal_behind" ? "behind" : error.message);
    return {
      address: key.address,
      pay: (invoice, nodes = [forgetful], dollars = 1) => using(nodes, (it) => it.pay(invoice, order(payee, BigInt(dollars * 100))).then(({ status }) => status, behind)),
      resume: () => using([forgetful], (it) => it.resume()),
      clear: () => takeAway(site.folder, key.address),
    };
  },

  async "`trellis wallet`"() {
    const wallet = await commandLineWallet(site, network, [forgetful.api]);
    const address = (await wallet("new", "payer")).out.trim();
    await network.issue(address, "100", "USD");
    await holdings(network, address);
    return {
      address,
      async pay(invoice, nodes = [forgetful], dollars = 1) {
        await wallet.connect(nodes.map(({ api }) => api));
        const { out, all } = await wallet("pay", "payer", payee, dollars, "USD", "--idempotency-key", invoice, "--json");
        return /journal lacks/.test(all) ? "behind" : out ? JSON.parse(out).status : all;
      },
      resume: async () => assert.equal((await wallet("resume", "payer")).code, 0),
      clear: () => takeAway(wallet.home, "payments"),
    };
  },
};

/** Gives one node a budget of 1 MB, and pays strangers until it has forgotten all that these keys did. */
async function forget(addresses) {
  const file = join(network.dir, "nodes", forgetful.name, "node.toml");
  await forgetful.kill();
  await writeFile(file, (await readFile(file, "utf8")).replace(/^#? *index_budget_mb = .*$/m, "index_budget_mb = 1"));
  await forgetful.start();
  const { wallet } = await sdkWallet(site, network, await fundedKey(network, "100000"), [whole.api]);
  const payees = Array.from({ length: 200 }, () => ({ address: Key.generate().address, amount: 1n }));
  const isForgotten = async (address) => (await (await fetch(`${forgetful.api}/v1/addresses/${address}/history`)).json()).code === "no_index";
  for (let round = 0; (await Promise.all(addresses.map(isForgotten))).includes(false); round++) {
    await Promise.all(Array.from({ length: 20 }, (_, place) => wallet.pay(`${round} ${place}`, { asset: 0, payees })));
  }
  await eventually("it serves", () => fetch(`${forgetful.api}/v1/addresses/${payee}/balances`).then(({ ok }) => ok));
}

const old = {};
for (const [kind, start] of Object.entries(KINDS)) {
  old[kind] = { idle: await start(), cleared: await start(), unused: await start(), unusedToo: await start(), sweeper: await start(), emptied: await start(), twin: await start() };
  for (const wallet of [old[kind].idle, old[kind].cleared]) assert.equal(await wallet.pay("january", [whole]), "confirmed");
  for (const wallet of [old[kind].emptied, old[kind].sweeper]) assert.equal(await wallet.pay("january", [whole], 100), "confirmed");
  // This journal has been checked and has no baton, when a second one for its key pays.
  await old[kind].twin.resume();
  const putBack = await old[kind].twin.clear();
  assert.equal(await old[kind].twin.pay("january", [whole]), "confirmed");
  await old[kind].twin.clear();
  await putBack();
}
await forget(Object.values(old).flatMap((wallets) => Object.values(wallets).map(({ address }) => address)));

describe("through a node that has forgotten old history", { concurrency: 4, timeout: 300_000 }, () => {
  after(() => site.close());

  for (const [kind, start] of Object.entries(KINDS)) {
    test(`a new key pays, and is stopped if its journal is then cleared, in ${kind}`, async () => {
      const wallet = await start();
      assert.equal(await wallet.pay("january"), "confirmed");
      await wallet.clear();
      assert.equal(await wallet.pay("january"), "behind");
    });

    test(`a wallet that has long been idle pays, in ${kind}`, async () => {
      assert.equal(await old[kind].idle.pay("february"), "confirmed");
    });

    test(`a cleared journal whose payments are all forgotten pays only once it is told to, in ${kind}`, async () => {
      const { cleared } = old[kind];
      await cleared.clear();
      assert.equal(await cleared.pay("january"), "behind");
      await cleared.resume();
      assert.equal(await cleared.pay("february"), "confirmed");
    });

    test(`a cleared journal is stopped though its key had paid away all that it had, in ${kind}`, async () => {
      const { emptied } = old[kind];
      await emptied.clear();
      await network.issue(emptied.address, "100", "USD");
      await holdings(network, emptied.address);
      assert.equal(await emptied.pay("january", [forgetful], 100), "behind");
    });

    test(`a journal without a baton is stopped if its key may have paid in the time that is forgotten, in ${kind}`, async () => {
      assert.equal(await old[kind].twin.pay("january"), "behind");
    });

    knownBug(1522, test)(`a whole journal pays on after a payment that left no change, in ${kind}`, async () => {
      const { sweeper } = old[kind];
      await network.issue(sweeper.address, "100", "USD");
      await holdings(network, sweeper.address);
      assert.equal(await sweeper.pay("february"), "confirmed");
    });

    knownBug(614, test)(`a new journal for old money that never paid needs no telling, in ${kind}`, async () => {
      assert.equal(await old[kind].unusedToo.pay("january"), "confirmed");
    });

    test(`a new journal for old money needs no telling if another node has the history, in ${kind}`, async () => {
      assert.equal(await old[kind].unused.pay("january", [forgetful, whole]), "confirmed");
    });
  }
});
