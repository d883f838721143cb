// The trials' client of the SDK. Its arguments are the SDK's folder, the network's hash, the nodes, a verb, and what the verb takes.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

const [folder, hash, urls, verb, ...rest] = process.argv.slice(2);
const { Key, Network, Wallet, decodePayment, encodePayment, verifyReceipt } = await import(`${folder}/dist/src/index.js`);
const { FileJournal, FileMapStore } = await import(`${folder}/dist/src/file-journal.js`);

const network = await Network.connect({ network: hash, nodes: urls.split(","), firm: "b", mapStore: new FileMapStore("maps.json") });
const open = async (seed) => Wallet.open(network, new Key(seed), await FileJournal.open(`${seed}.jsonl`));
const order = (asset, address, amount) => ({ asset, payees: [{ address, amount: BigInt(amount) }] });
const parsed = async (file) => JSON.parse(await readFile(file, "utf8"));

const verbs = {
  verify: async (file) => network.verify(await parsed(file)),

  "verify-offline": async (file) => verifyReceipt(await parsed(file), network.genesis, "b"),

  // Each order has an amount of its own, which is also its key.
  async pay(seed, payee, count) {
    const wallet = await open(seed);
    const pay = async (amount) => {
      const { status, id } = await wallet.pay(`order-${amount}`, order(0, payee, amount));
      console.log(amount, status, id);
    };
    await Promise.all(Array.from({ length: Number(count) }, (_, i) => pay(i + 1)));
  },

  // Each side changes what the other is asked to sign. `spare` lists outputs of the sender's.
  async exchange(senderSeed, deskSeed, thief, ...spare) {
    const [sender, desk] = [await open(senderSeed), await open(deskSeed)];
    const [gives, wants] = [order(0, desk.address, 100), order(1, sender.address, 200)];
    const changed = (bytes, change) => {
      const payment = decodePayment(bytes);
      change(payment);
      return encodePayment(payment);
    };
    const divert = (owner, amount) => (p) => (p.outputs.find((o) => o.owner === owner && o.amount === amount).owner = thief);
    const slipIn = (signer) => (p) => {
      const number = spare.map(Number).findLast((n) => !p.inputs.includes(n));
      p.inputs.push(number);
      p.outputs.push({ owner: thief, asset: 0, amount: 100_00n });
      p.spans[p.signers.indexOf(signer)].end = p.inputs.length;
    };
    const cheats = {
      "pays another": divert(sender.address, 200n),
      "takes the sender's change": (p) => (p.outputs.find((o) => o.owner === sender.address && o.asset === 0).owner = thief),
      "lists an output of the sender's as its own": slipIn(desk.address),
      "widens the sender's span": slipIn(sender.address),
    };
    for (const [cheat, change] of Object.entries(cheats)) {
      let [offered, signed] = [false, false];
      const outcome = await sender
        .exchange(cheat, gives, wants, {
          offer: async (draft) => {
            const offer = changed(await desk.offer(cheat, draft, wants, gives), change);
            offered = true;
            return offer;
          },
          countersign: async () => void (signed = true),
        })
        .catch((error) => error);
      assert(offered, `no offer was made: ${outcome}`);
      if (signed) console.log(`BROKEN: the sender signed an offer that ${cheat}`);
    }
    let tried = false;
    const paid = await sender.exchange("honest", gives, wants, {
      offer: (draft) => desk.offer("honest", draft, wants, gives),
      countersign: async (signed) => {
        const cheat = desk.countersign("honest", changed(signed, divert(desk.address, 100n)));
        await cheat.then(() => console.log("BROKEN: the desk signed what it had not offered"), () => (tried = true));
        return desk.countersign("honest", signed);
      },
    });
    console.log(tried && paid.status);
  },
};

await verbs[verb](...rest);
process.exit();
