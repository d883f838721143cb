// What the examples share: a running devnet, and the keys of its funded wallets.

import { existsSync, readFileSync } from "node:fs";
import { mkdir } from "node:fs/promises";
import { Key, Network, type NetworkOptions, Wallet } from "@trellis/sdk";
import { FileJournal } from "@trellis/sdk/node";

export function optionsOf(dir: string): NetworkOptions {
  const { network, nodes } = JSON.parse(readFileSync(`${dir}/devnet.json`, "utf8"));
  return { network, nodes: nodes.map((node: { api: string }) => node.api), firm: nodes[0].firm };
}

export function keyOf(dir: string, name: string): Key {
  return new Key(JSON.parse(readFileSync(`${dir}/wallet/keys/${name}.json`, "utf8")).seed);
}

/** Runs `story` against the devnet whose folder is the program's first argument. */
export async function onDevnet(
  story: (network: Network, wallet: (name: string) => Promise<Wallet>) => Promise<void>,
): Promise<void> {
  const dir = process.argv[2] ?? "../devnet";
  const [network, journals] = [await Network.connect(optionsOf(dir)), [] as FileJournal[]];
  await mkdir(`${dir}/examples`, { recursive: true });
  try {
    await story(network, async (name) => {
      const path = `${dir}/examples/${name}.jsonl`;
      const [isFirstRun, journal] = [!existsSync(path), await FileJournal.open(path)];
      journals.push(journal);
      const wallet = await Wallet.open(network, keyOf(dir, name), journal);
      // `trellis wallet` may have paid with the devnet's keys. Never do this with real money: a lost journal looks new too.
      if (isFirstRun) await wallet.resume();
      return wallet;
    });
  } finally {
    network.close();
    await Promise.all(journals.map((journal) => journal.close()));
  }
}
