// A gateway's only node is away while the network goes on under load. It fails unless the gateway then catches up by
// itself, still under load, and credits each deposit once.
//
//   node gateway/absence.js --ledgers 1200 --payments 2000000

import assert from "node:assert/strict";
import { randomBytes, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import { blake3 } from "@noble/hashes/blake3.js";
import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const STREAMS = 4;
/** A stream sends this many at once. The first of them is also a deposit of one cent. */
const PAYMENTS_IN_A_ROUND = 1_000;
const CENTS_IN_AN_OUTPUT = 100_000n;
const PATIENCE_MS = 1_200_000;
const PAYMENT_DOMAIN = Buffer.from("trellis/payment".padEnd(32, "\0"));

const u64 = (number) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer);

/** Spends `coin` back to the payer, less a cent for `payee` if there is one. */
function signed({ network, owner, key }, { number, cents }, payee) {
  const outputs = payee ? [[owner, cents - 1n], [payee, 1n]] : [[owner, cents]];
  const made = outputs.flatMap(([to, amount]) => [to, Buffer.alloc(2), u64(amount)]);
  const body = Buffer.concat([Buffer.from([1, 1, outputs.length, 0, 1, 0]), u64(Date.now() + 140_000), u64(number), ...made, owner]);
  return Buffer.concat([body, sign(null, blake3(Buffer.concat([Buffer.from(network, "hex"), body]), { key: PAYMENT_DOMAIN }), key)]);
}

/** Spends each of `coins` once, and returns the id of the deposit. */
async function payRound(payer, coins, payee) {
  const [payments, answers] = [coins.map((coin, place) => signed(payer, coin, place === 0 && payee)), []];
  for (let open = [...coins.keys()]; open.length; open = open.filter((place) => answers[place]?.status !== "confirmed")) {
    const request = { method: "POST", headers: { "content-type": "application/octet-stream" }, body: Buffer.concat(open.map((place) => payments[place])) };
    const reply = await (await fetch(`${payer.node}/v1/submissions?wait_ms=15000`, request)).text();
    for (const { index, answer } of reply.trim().split("\n").map((line) => JSON.parse(line))) {
      assert.ok(!answer || ["confirmed", "pending", "try_later"].includes(answer.status), JSON.stringify(answer));
      if (answer) answers[open[index]] = answer;
    }
  }
  coins.forEach((coin, place) => (coin.number = answers[place].first_output));
  coins[0].cents -= 1n;
  return answers[0].id;
}

const { values } = parseArgs({ options: { ledgers: { type: "string", default: "1200" }, payments: { type: "string", default: "2000000" } } });
const site = await Site.open();
try {
  const network = await startNetwork(site, { charter: { ledger_ms: 100, max_lifetime_ms: 150_000 } });
  const [watcher, other] = [network.nodes.filter(({ firm }) => firm === "north").at(-1), network.nodes.at(-1)];
  const tipAt = async ({ api }) => (await http(`${api}/v1/ledgers/latest`)).body.header.sequence;
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [watcher.api] });
  await firm.setUp([]);
  const [ann, posted] = [bech32m.decodeToBytes(await firm.addCustomer("ann")).bytes, async () => (await firm.call("GET", "/v1/status")).ledger];

  const [payer, count] = [new DirectPayer(other.api, network.hash, randomBytes(32).toString("hex")), STREAMS * PAYMENTS_IN_A_ROUND];
  await network.issue(payer.address, `${(BigInt(count) * CENTS_IN_AN_OUTPUT) / 100n}`, "USD");
  const funds = await eventually("the payer has its money", async () => (await http(`${watcher.api}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
  const numbers = await payer.share(funds.number, Array(count).fill(payer.owner), CENTS_IN_AN_OUTPUT);
  let isOver = false;
  const deposits = [];
  const stream = async () => {
    const coins = numbers.splice(0, PAYMENTS_IN_A_ROUND).map((number) => ({ number, cents: CENTS_IN_AN_OUTPUT }));
    while (!isOver) deposits.push(await payRound(payer, coins, ann));
  };
  const load = Promise.all(Array.from({ length: STREAMS }, stream));
  await eventually("deposits are being credited", async () => (await firm.balances("ann")).USD);

  await watcher.kill();
  const [left, before] = [await tipAt(other), deposits.length + STREAMS];
  const missed = async () => ({ ledgers: (await tipAt(other)) - left, payments: (deposits.length - before) * PAYMENTS_IN_A_ROUND });
  const isEnough = (it) => it.ledgers >= values.ledgers && it.payments >= values.payments && it;
  const away = await eventually("it has missed enough", () => missed().then(isEnough), PATIENCE_MS);
  console.log(`${watcher.name} has missed ${JSON.stringify(away)}`);

  const startedMs = Date.now();
  await watcher.start();
  const tip = await eventually("the node has caught up", () => tipAt(watcher).then((tip) => tip >= left + away.ledgers && tip), PATIENCE_MS);
  const servedMs = Date.now();
  await eventually("the gateway has caught up", async () => (await posted()) >= tip, PATIENCE_MS);
  const seconds = { node: (servedMs - startedMs) / 1_000, gateway: (Date.now() - servedMs) / 1_000 };
  isOver = true;
  await load;
  const last = await tipAt(other);
  await eventually("the gateway has the last deposit", async () => (await posted()) >= last);

  const credited = await firm.database.query("SELECT ledger_payment FROM history");
  assert.deepEqual(credited.map(({ ledger_payment }) => ledger_payment).sort(), deposits.toSorted());
  assert.equal((await firm.balances("ann")).USD, (deposits.length / 100).toFixed(2));
  await eventually("each deposit has been reported", () => firm.receiver.events.size >= deposits.length);
  assert.deepEqual([firm.receiver.events.size, firm.receiver.faults], [deposits.length, []]);
  const peakMegabytes = Math.round(readFileSync(`/proc/${firm.gateways[0].pid}/status`, "utf8").match(/VmHWM:\s+(\d+)/)[1] / 1024);
  console.log(JSON.stringify({ away, seconds, deposits: deposits.length, peakMegabytes }));
} finally {
  await site.close();
}
