// deploy/compose.yaml, without an engine: Compose reads it, and each service's command then runs as a process, in the folder that it mounts.

import assert from "node:assert/strict";
import { cp, mkdir, readFile, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { load } from "js-yaml";

import { TRELLIS } from "./devnet.js";
import { Firm } from "./gateway/firms.js";
import { Process, Site, run, startNetwork, startPostgres } from "./gateway/processes.js";

const FILE = fileURLToPath(new URL("../deploy/compose.yaml", import.meta.url));
const resolve = async (variables) => load(await run("docker-compose", ["-f", FILE, "config"], { env: { PATH: process.env.PATH, ...variables } })).services;

/** Compose 1 writes a volume as text, and later versions as a table. */
function folderOf({ volumes: [volume], working_dir }) {
  const [source, target] = volume.source ? [volume.source, volume.target] : volume.split(":");
  assert.equal(target, working_dir);
  return source;
}

test("the Compose file has no default password", () => assert.rejects(resolve({ FIRM_DIR: "/srv/north" }), /choose a password/));

test("the Compose file's services make a firm whose gateways both pay", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const { postgres, ...services } = await resolve({ FIRM_DIR: join(site.folder, "firm"), DATABASE_PASSWORD: "only for this test" });
  const settings = postgres.command.filter((word) => word.includes("="));
  const [network, database] = await Promise.all([startNetwork(site), startPostgres(site, "postgres", settings), mkdir(join(site.folder, "firm"))]);
  const own = network.nodes.filter(({ firm }) => firm === "north");
  for (const node of own) {
    await node.kill();
    await symlink(join(network.dir, "nodes", node.name), folderOf(node.name === "north-1" ? services.validator : services.watcher));
  }
  const firm = new Firm(site, network, "north", database, { gateways: 2, nodes: own.map(({ api }) => api) });
  await firm.configure([]);
  for (const [place, { config }] of firm.gateways.entries()) {
    const folder = folderOf(services[`gateway-${place + 1}`]);
    await cp(firm.dir, folder, { recursive: true });
    await cp(config, join(folder, "gateway.toml"));
  }
  const [access, { POSTGRES_USER, POSTGRES_PASSWORD }] = [join(site.folder, "postgres/pg_hba.conf"), postgres.environment];
  await writeFile(access, (await readFile(access, "utf8")).replaceAll("trust", "scram-sha-256"));
  await database.execute(`ALTER USER ${POSTGRES_USER} PASSWORD '${POSTGRES_PASSWORD}'; SELECT pg_reload_conf()`);

  for (const [name, service] of Object.entries(services)) new Process(site, name, TRELLIS, service.command, { cwd: folderOf(service), env: { ...service.environment } }).start();
  await firm.ready();
  await Promise.all([firm.addCustomer("ann", {}, { USD: "2" }), firm.addCustomer("bea")]);
  for (const gateway of [0, 1]) assert.equal((await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" }, { gateway })).status, "confirmed");
});
