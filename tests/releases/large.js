// Times the upgrade of large books that an earlier program has made, and checks that the earlier one then refuses them:
//
//   node releases/large.js EARLIER_PROGRAM sqlite|postgres CUSTOMERS OUTPUTS [kill]
//
// With `kill`, the first attempt dies while it writes its base, and two more then run at once.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { bech32m } from "@scure/base";

import { DirectPayer } from "../gateway/direct_payer.js";
import { Firm, http } from "../gateway/firms.js";
import { Process, Site, eventually, run, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";
import { moveToAccounts, prepareUpgrade, upgrade } from "./upgrading.js";

const [program, kind, customers, outputs, isKilled] = process.argv.slice(2);
const site = await Site.open();
const network = await startNetwork(site, { charter: { max_lifetime_ms: "40000\nprotocol = 1" } });
const [node, watcher] = network.nodes.filter(({ firm }) => firm === "north");
const firm = new Firm(site, network, "north", kind === "sqlite" ? sqliteFile(site, "books") : await startPostgres(site, "books"));
await run(program, ["gateway", "init", firm.dir, "--network", network.hash, "--firm", "north", "--node", node.api, "--node", watcher.api, "--database", firm.database.location, "--listen", `127.0.0.1:${site.ports(1)}`]);
const list = join(site.folder, "customers.csv");
await writeFile(list, ["id,name,phone", ...Array.from({ length: customers }, (_, number) => `c${number},Name ${number},+1${2_000_000_000 + number}`)].join("\n"));
const addresses = (await run(program, ["gateway", "import", firm.config, list])).match(/trl1\w+/g).map((address) => bech32m.decodeToBytes(address).bytes);

const earlier = new Process(site, "earlier", program, ["gateway", firm.config], { env: { ...process.env, RUNTIME_DIRECTORY: site.folder } });
const payer = new DirectPayer(node.api, network.hash, randomBytes(32).toString("hex"));
earlier.start();
await network.issue(payer.address, (outputs / 100).toFixed(2), "USD");
const funds = await eventually("the payer has its money", async () => (await http(`${watcher.api}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
await payer.share(funds.number, Array.from({ length: outputs }, (_, number) => addresses[number % customers]), 1n);
await earlier.kill();
await moveToAccounts(network);
await prepareUpgrade(firm);

if (isKilled) {
  firm.gateways[0].start();
  await eventually("a part of the base is written", async () => (await firm.account()).basis.count > 0);
  await firm.gateways[0].kill();
  console.log(`killed after ${(await firm.account()).basis.count} appends`);
}
const began = new Date();
const attempts = Array.from({ length: isKilled ? 2 : 1 }, (_, number) => new Process(site, `upgrade-${number}`, firm.gateways[0].program, ["gateway", "upgrade", firm.config]));
for (const attempt of attempts) attempt.start();
let peak;
await eventually("it has ended", async () => {
  peak = (await readFile(`/proc/${attempts[0].pid}/status`, "utf8").catch(() => "")).match(/VmHWM:\s*(.*)/)?.[1] ?? peak;
  return attempts.every(({ isRunning }) => !isRunning);
}, 3_600_000);
console.log(`from ${began.toISOString()} it took ${(Date.now() - began) / 1_000} s and ${peak}, and the account has ${(await firm.account()).basis.count} appends`);
for (const { log } of attempts) console.log(await readFile(log, "utf8"));

assert.match(await upgrade(firm), /nothing was changed/);
const [{ total, count }] = await firm.database.query("SELECT SUM(amount) AS total, COUNT(*) AS count FROM balances");
assert.deepEqual([total, count, Number((await firm.account()).balances[0].amount)], [Number(outputs), Math.min(customers, outputs), Number(outputs)]);
await assert.rejects(run(program, ["gateway", await earlierConfig()]), /migration 1000/);
await site.close();
process.exit();

async function earlierConfig() {
  const file = join(firm.dir, "earlier.toml");
  await writeFile(file, (await readFile(firm.config, "utf8")).replace(/^audit_mark_file = .*/m, 'last_ledger_file = "last-ledger"'));
  return file;
}
