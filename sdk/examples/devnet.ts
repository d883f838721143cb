// What the examples share: a running devnet, and the keys of its funded wallets.

import { readFileSync } from "node:fs";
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
      const journal = await FileJournal.open(`${dir}/examples/${name}.jsonl`);
      journals.push(journal);
      return Wallet.open(network, keyOf(dir, name), journal);
    });
  } finally {
    network.close();
    await Promise.all(journals.map((journal) => journal.close()));
  }
}
