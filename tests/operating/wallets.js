// The SDK's wallet and `trellis wallet` behind one face, on a network of `Firms`.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { memoryJournal, order } from "../wallets/users.js";
import { eventually } from "./firms.js";

export const shop = Key.generate().address;

function sdk(t, it, key = Key.generate(), journal = memoryJournal()) {
  let wallet;
  return {
    address: key.address,
    isSdk: true,
    async connect(nodes, ...given) {
      const restarts = given.map((words) => JSON.parse(it.read(words.split(" ")[0])).signed.edit.change.restart);
      const network = await Network.connect({ network: it.network, nodes, firm: "a", restarts });
      t.after(() => network.close());
      wallet = await Wallet.open(network, key, journal);
    },
    pay: (invoice) => wallet.pay(invoice, order(shop, 100n)).then(({ status }) => status, String),
    resume: () => wallet.resume(),
    copy: () => sdk(t, it, key, journal.copy()),
  };
}

async function commandLine(_, it) {
  const first = crypto.randomUUID();
  const address = (await it.ok(`wallet --home ${first} new ann`)).trim();
  const face = (home) => ({
    address,
    home,
    async connect(nodes, ...given) {
      for (const restart of given) await it.ok(`recover install ${restart} ${home}`);
      const { code, all } = await it.run(`wallet --home ${home} connect ${nodes.join(" ")} --network ${it.network} --firm a`);
      // Without a restart that the network has gone through, it saves the nodes but can prove no rulebook.
      assert.ok(code === 0 || (given.length === 0 && /was restarted|has just changed/.test(all)), all);
    },
    async pay(invoice) {
      const { code, all } = await it.run(`wallet --home ${home} pay ann ${shop} 1 USD --idempotency-key ${invoice} --timeout 300`, 300_000);
      return code === 0 ? "confirmed" : all;
    },
    resume: () => it.ok(`wallet --home ${home} resume ann`),
    copy: () => (cpSync(it.path(home), it.path(`${home}-copy`), { recursive: true }), face(`${home}-copy`)),
  });
  return face(first);
}

/**
 * Each makes a wallet with 10 USD, whose `pay` sends a dollar to the shop and gives "confirmed" or what went wrong.
 * `connect` also installs restarts, each given as to `recover install`.
 */
export const KINDS = Object.entries({ "the SDK": sdk, "`trellis wallet`": commandLine }).map(([kind, make]) => [
  kind,
  async (t, it, names) => {
    const wallet = await make(t, it);
    const { ledger } = JSON.parse(await it.ok(`wallet --json issue mint ${wallet.address} 10 USD`));
    for (const name of names) {
      await eventually("the money is listed", async () => (await it.get(name, `/v1/addresses/${wallet.address}/balances`)).as_of >= ledger);
    }
    await wallet.connect(names.map(it.url));
    return wallet;
  },
]);
