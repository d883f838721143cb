// Runs in a browser: pays, opens the wallet again, repeats the order, and reports to the page's server.

import { BrowserJournal, Key, Network, Wallet } from "../src/index.js";

async function story(): Promise<unknown> {
  const { options, seed, payee } = await (await fetch("/settings")).json();
  const network = await Network.connect(options);
  const order = { asset: network.asset("USD"), payees: [{ address: payee, amount: 7n }] };
  const answers = [];
  for (const _ of ["first visit", "second visit"]) {
    const journal = await BrowserJournal.open("test");
    answers.push(await (await Wallet.open(network, new Key(seed), journal)).pay("from a browser", order));
    journal.close();
    // The browser lets go of the lock a moment later.
    await navigator.locks.request("trellis/test", () => {});
  }
  return { answers, provedIn: (await network.receipt(answers[0]!.id)).ledger };
}

const report = await story().catch((error) => ({ error: `${error}` }));
await fetch("/report", { method: "POST", body: JSON.stringify(report) });
