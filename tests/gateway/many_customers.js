// Times an import of many customers into one gateway on PostgreSQL, a deposit to each, and their reconciliation.
//
//   node gateway/many_customers.js --customers 1000000

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, startNetwork, startPostgres } from "./processes.js";

const FUNDS = 1_000_000n;

async function measure(site, customers) {
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const database = await startPostgres(site, "postgres", ["shared_buffers=4GB", "max_wal_size=2GB"]);
  const port = site.ports(1);
  const receiver = createServer({ keepAliveTimeout: 60_000 }, (request, reply) => request.resume().on("end", () => reply.end()));
  await once(receiver.listen(port, "127.0.0.1").unref(), "listening");
  const webhook = { url: `http://127.0.0.1:${port}`, secret: `whsec_${btoa("a secret for a test of load")}` };
  const firm = new Firm(site, network, "north", database, { webhook, batchSize: 500 });
  await firm.setUp([]);
  const timed = async (what, work) => {
    const began = Date.now();
    await work();
    console.log(`${what}: ${(Date.now() - began) / 1_000} s`);
  };
  const lines = Array.from({ length: customers }, (_, number) => `c${number},+1${2e9 + number},Customer ${number}`);
  await timed(`importing ${customers} customers`, () => firm.importCustomers(lines));

  const direct = { node: network.nodes[0].api, network: network.hash, seed: randomBytes(32).toString("hex") };
  const payer = new DirectPayer(direct.node, direct.network, direct.seed);
  const fund = async (owners) => {
    await firm.deposit(payer.address, String((FUNDS * BigInt(owners.length)) / 100n), "USD");
    const [{ number }] = (await http(`${direct.node}/v1/addresses/${payer.address}/outputs`)).body.outputs;
    return payer.share(number, owners, FUNDS);
  };
  const isCaughtUp = async () => {
    const [{ body }, status] = [await http(`${direct.node}/v1/ledgers/latest`), await firm.call("GET", "/v1/status")];
    return status.ledger + 1 >= body.header.sequence && status.pending_payments + status.pending_deposits + status.pending_webhooks === 0;
  };
  await timed("a deposit for each, with its webhook", async () => {
    await fund([...firm.customers.values()].slice(0, customers).map((address) => bech32m.fromWords(bech32m.decode(address, 90).words)));
    await eventually("the gateway has caught up", async () => (await sleep(500), isCaughtUp()), 1_200_000);
  });
  await timed("reconciling", async () => console.log(JSON.stringify(await firm.reconcile())));
}

const { values } = parseArgs({ options: { customers: { type: "string", default: "1000000" } } });
const site = await Site.open();
await measure(site, +values.customers).finally(() => site.close());
