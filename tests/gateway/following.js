// Measures how far one gateway falls behind while wallets that are none of its customers pay each other at rising rates.
//
//   node gateway/following.js --rate 1 --wallets 0.1
//
// The lab runs `workloads/capacity.toml` on `networks/four.toml`, and gets these options. A line is printed for each of its phases.

import { mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import { blake3 } from "@noble/hashes/blake3.js";

import { TRELLIS } from "../devnet.js";
import { Firm, http } from "./firms.js";
import { Process, Site, cpuSeconds, eventually, startPostgres } from "./processes.js";

const [PHASES, PHASE_SECONDS] = [6, 6];

const inRepository = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));

async function measure(site) {
  const port = site.ports(8);
  const files = ["--network", inRepository("networks/four.toml"), "--workload", inRepository("workloads/capacity.toml"), "--out", join(site.folder, "lab")];
  const lab = new Process(site, "lab", `${TRELLIS}-lab`, ["run", ...files, "--base-port", port, ...process.argv.slice(2)]);
  const [database, api] = [await startPostgres(site, "postgres"), `http://127.0.0.1:${port + 1}`];
  lab.start();
  const hash = await eventually("a node is up", async () => (await http(`${api}/v1/network`)).body.network);
  await mkdir(join(site.folder, "admin"));
  const adminKey = blake3(Buffer.from("north"), { key: Buffer.from("trellis-lab/key".padEnd(32, "\0")) });
  await writeFile(join(site.folder, "admin/north.key"), Buffer.from(adminKey).toString("hex"), { mode: 0o600 });
  const firm = new Firm(site, { dir: site.folder, hash, nodes: [{ firm: "north", api }] }, "north", database);
  await firm.setUp([]);

  const sample = async () => {
    const { ledger } = await firm.call("GET", "/v1/status");
    return { seconds: Date.now() / 1_000, ledger, cpu: [firm.gateways[0], database.server].map(cpuSeconds) };
  };
  const ownWait = async (id) => {
    const began = Date.now();
    await firm.addCustomer(id);
    return Date.now() - began;
  };
  await eventually("the load has begun", async () => /running for/.test(await readFile(lab.log, "utf8")));
  for (let phase = 0, before = await sample(); phase < PHASES; phase++) {
    const waits = [];
    while (Date.now() / 1_000 < before.seconds + PHASE_SECONDS) waits.push(await ownWait(`c${phase}-${waits.length}`));
    const after = await sample();
    const { headers } = (await http(`${api}/v1/ledgers?from=${before.ledger + 1}&limit=${after.ledger - before.ledger}`)).body;
    const each = (change) => change / (after.seconds - before.seconds);
    const [gateway_cores, database_cores] = after.cpu.map((seconds, place) => +each(seconds - before.cpu[place]).toFixed(2));
    console.log(JSON.stringify({ followed: Math.round(each(headers.reduce((sum, it) => sum + it.confirmed_count, 0))), longest_own_wait_ms: Math.max(...waits), gateway_cores, database_cores }));
    before = after;
  }
}

const site = await Site.open();
await measure(site).finally(() => site.close());
