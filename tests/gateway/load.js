// Measures one gateway on PostgreSQL: payments between random customers at fixed rates, each with its webhooks.
//
//   node gateway/load.js --customers 1000000 --rates 1400,2800,5600 --seconds 60
//
// With --exchange they are remittances to a second firm, through the desk of a third. With --batch-size 0 each webhook has its own call.
//
// Load is open-loop, and a wait counts from when its payment was due. Beside it, payments that are signed here go
// straight to the same node. The difference between the two is what the gateway adds.

import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, cpuSeconds, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const FUNDS = 1_000_000n;
const DIRECT_PER_SECOND = 100;
const RATE_OF_A_THREAD = 1_000;
const WARM_UP_SECONDS = 5;

/** Calls `act` at the given rate, and returns the wait of each call after the warm-up; Infinity if it failed. */
async function paced({ startMs, seconds, rate }, act) {
  const [waits, calls, now] = [[], [], () => performance.timeOrigin + performance.now()];
  for (let number = 0; number < (WARM_UP_SECONDS + seconds) * rate; number++) {
    const due = startMs + (1_000 * number) / rate;
    if (now() < due) await sleep(due - now());
    const record = (wait) => number >= WARM_UP_SECONDS * rate && waits.push(wait);
    calls.push(act().then(() => record(now() - due), () => record(Infinity)));
  }
  await Promise.all(calls);
  return waits;
}

/** Each runs on a thread of its own. */
const ROLES = {
  async throughGateway({ url, token, customers, exchange, ...pace }) {
    return paced(pace, async () => {
      const headers = { authorization: `Bearer ${token}`, "idempotency-key": randomBytes(16).toString("hex") };
      const request = { from: `c${randomInt(customers)}`, to: `+1${2e9 + randomInt(customers)}`, amount: "1.25", asset: "USD" };
      const [route, more] = exchange ? ["remittances", { firm: "east", payee_asset: "KES" }] : ["payments"];
      const { body } = await http(`${url}/v1/${route}?wait_ms=30000`, { method: "POST", headers, body: { ...request, ...more } });
      if (body.status !== "confirmed") throw new Error(JSON.stringify(body));
    });
  },
  async direct({ node, network, seed, outputs, ...pace }) {
    const payer = new DirectPayer(node, network, seed);
    const waits = await paced(pace, async () => outputs.push(await payer.pay(outputs.shift(), [[payer.owner, FUNDS]])));
    return { waits, outputs };
  },
  async receiver({ port }) {
    const take = (call, reply) => call.resume().on("end", () => reply.writeHead(204).end());
    await once(createServer({ keepAliveTimeout: 60_000 }, take).listen(port, "127.0.0.1"), "listening");
  },
};

async function onThread(role, data) {
  const worker = new Worker(new URL(import.meta.url), { workerData: { role, data } });
  const [result] = await once(worker, "message");
  worker.unref();
  return result;
}

function percentiles(waits) {
  const sorted = Float64Array.from(waits).sort();
  const at = (share) => Math.round(sorted[Math.ceil(share * sorted.length) - 1]);
  return { p50: at(0.5), p99: at(0.99), max: at(1), failed: waits.filter((wait) => wait === Infinity).length };
}

async function measure(site, options) {
  const [customers, seconds] = [+options.customers, +options.seconds];
  const network = await startNetwork(site, { charter: { ledger_ms: +options["ledger-ms"] } });
  const open = (name) => options.sqlite ? sqliteFile(site, name) : startPostgres(site, `${name}-postgres`, ["shared_buffers=4GB", "max_wal_size=2GB"]);
  const port = site.ports(1);
  await onThread("receiver", { port });
  const webhook = { url: `http://127.0.0.1:${port}`, secret: `whsec_${btoa("a secret for a test of load")}` };
  const create = async (name) => new Firm(site, network, name, await open(name), { webhook, batchSize: +options["batch-size"], remittances: 'default_desk = "south"\ndesk_customer = "desk"' });
  const firms = await Promise.all((options.exchange ? ["north", "east", "south"] : ["north"]).map(create));
  await Promise.all(firms.map((one) => one.setUp(firms)));
  const [firm, , desk] = firms;
  await desk?.addCustomer("desk", {}, { KES: "100000000000" });
  await desk?.call("PUT", "/v1/rates/USD/KES", { rate: "129.25" });
  const timed = async (what, work) => {
    const began = Date.now();
    await work();
    console.log(`${what}: ${(Date.now() - began) / 1_000} s`);
  };
  const lines = Array.from({ length: customers }, (_, number) => `c${number},+1${2e9 + number},Customer ${number}`);
  for (const one of firms.slice(0, 2)) await timed(`importing ${customers} customers`, () => one.importCustomers(lines));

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
  direct.outputs = await fund(Array(30 * DIRECT_PER_SECOND).fill(payer.owner));

  const [gateway] = firm.gateways;
  const programs = firms.flatMap((one) => [one.gateways[0], one.database.server]);
  const transactions = async () => {
    const text = await firm.call("GET", "/metrics");
    const read = (name) => Number(text.match(new RegExp(`^trellis_gateway_${name} (.*)`, "m"))[1]);
    return ["order_batch", "posting"].map((name) => ({ seconds: read(`${name}_seconds_sum`), count: read(`${name}_seconds_count`) }));
  };
  for (const rate of options.rates.split(",").map(Number)) {
    const [pace, threads] = [{ startMs: Date.now() + 2_000, seconds }, Math.ceil(rate / RATE_OF_A_THREAD)];
    const [before, earlier] = [programs.map(cpuSeconds), await transactions()];
    const load = () => onThread("throughGateway", { ...pace, rate: rate / threads, url: gateway.url, token: firm.token, customers, exchange: options.exchange });
    const [probes, ...waits] = await Promise.all([onThread("direct", { ...pace, ...direct, rate: DIRECT_PER_SECOND }), ...Array.from({ length: threads }, load)]);
    direct.outputs = probes.outputs;
    const cores = programs.map((program, place) => +((cpuSeconds(program) - before[place]) / (WARM_UP_SECONDS + seconds)).toFixed(2));
    const [gateway_cores, database_cores] = [0, 1].map((kind) => cores.filter((_, place) => place % 2 === kind));
    const [through, straight] = [percentiles(waits.flat()), percentiles(probes.waits)];
    const { pending_webhooks } = await firm.call("GET", "/v1/status");
    const mean = ({ seconds, count }, place) => Math.round((1_000 * (seconds - earlier[place].seconds)) / (count - earlier[place].count));
    const [mean_signing_ms, mean_posting_ms] = (await transactions()).map(mean);
    const result = { rate, gateway_ms: through, direct_ms: straight, added_p99_ms: through.p99 - straight.p99, pending_webhooks };
    console.log(JSON.stringify({ ...result, mean_signing_ms, mean_posting_ms, gateway_cores, database_cores, machine_load: loadavg()[0] }));
    await eventually("the gateway has caught up", async () => (await sleep(500), isCaughtUp()), 600_000);
  }
  if (options.reconcile) await timed("reconciling", async () => console.log(JSON.stringify(await firm.reconcile())));
}

if (isMainThread) {
  const text = (fallback) => ({ type: "string", default: fallback });
  const flags = { exchange: { type: "boolean" }, sqlite: { type: "boolean" }, reconcile: { type: "boolean" } };
  const { values } = parseArgs({ options: { customers: text("1000000"), rates: text("1400"), seconds: text("60"), "ledger-ms": text("0"), "batch-size": text("500"), ...flags } });
  const site = await Site.open();
  await measure(site, values).finally(() => site.close());
} else {
  parentPort.postMessage(await ROLES[workerData.role](workerData.data));
}
