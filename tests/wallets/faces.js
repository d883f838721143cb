// The SDK's wallet and `trellis wallet` behind one face, for tests that copy journals and choose nodes.

import assert from "node:assert/strict";
import { cp, readdir } from "node:fs/promises";
import { join } from "node:path";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, memoryJournal, order } from "./users.js";

export async function openWallet(site, network, key, journal, nodes) {
  const connection = await Network.connect({ network: network.hash, nodes, firm: "north" });
  site.onClose(() => connection.close());
  return Object.assign(await Wallet.open(connection, key, journal), { close: () => connection.close() });
}

/**
 * Each gives a wallet with 100 USD. Its `pay` sends a dollar, and gives a status or "behind". It asks the first node, which
 * tells `lie` and gives `answer` as a `lyingNode` does, and then as many `honest` ones as it is told. Those drop each
 * GET for whose path they `areDown`.
 */
export function kindsOfWallet(site, network) {
  const [node, ...others] = network.nodes;
  async function urlsFor(forSdk, lie, { answer, honest = 0, areDown } = {}) {
    const first = lie || answer ? await lyingNode(site, node, lie ?? (() => {}), { forSdk, answer }) : node.api;
    const urlOf = (other) => (areDown ? lyingNode(site, other, (path) => assert.ok(!areDown(path)), { forSdk }) : other.api);
    return [first, ...(await Promise.all(others.slice(0, honest).map(urlOf)))];
  }

  async function sdk() {
    const [key, payee] = [await fundedKey(network, "100"), Key.generate().address];
    const behind = (error) => (error.kind === "journal_behind" ? "behind" : Promise.reject(error));
    const face = (journal) => ({
      copy: async () => face(journal.copy()),
      cleared: async () => face(memoryJournal()),
      resume: async (...how) => (await openWallet(site, network, key, journal, await urlsFor(true, ...how))).resume(),
      async pay(invoice, ...how) {
        const wallet = await openWallet(site, network, key, journal, await urlsFor(true, ...how));
        return wallet.pay(invoice, order(payee, 100n)).then(({ status }) => status, behind);
      },
    });
    return { wallet: face(memoryJournal()), owner: key.address, payee };
  }

  async function commandLine() {
    const [first, payee] = [await commandLineWallet(site, network, [node.api]), Key.generate().address];
    const owner = (await first("new", "payer")).out.trim();
    await network.issue(owner, "100", "USD");
    await holdings(network, owner);
    const face = (wallet) => {
      const copy = async (folders) => {
        const other = await commandLineWallet(site, network, [node.api]);
        for (const name of (await readdir(wallet.home)).filter((name) => folders.includes(name))) {
          await cp(join(wallet.home, name), join(other.home, name), { recursive: true });
        }
        return face(other);
      };
      return {
        copy: () => copy(["keys", "payments"]),
        cleared: () => copy(["keys"]),
        resume: async (...how) => (await wallet.connect(await urlsFor(false, ...how)), JSON.parse((await wallet("resume", "payer", "--json")).out).unrecorded),
        async pay(invoice, ...how) {
          await wallet.connect(await urlsFor(false, ...how));
          const { out, all } = await wallet("pay", "payer", payee, "1", "USD", "--idempotency-key", invoice, "--json");
          return /journal lacks/.test(all) ? "behind" : out ? JSON.parse(out).status : all;
        },
      };
    };
    return { wallet: face(first), owner, payee };
  }

  return Object.entries({ "the SDK": sdk, "`trellis wallet`": commandLine });
}
