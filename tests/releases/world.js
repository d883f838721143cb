// The network and the three firms that make.js saves, and that saved.test.js starts again on the same ports.

import { rm } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import { TRELLIS } from "../devnet.js";
import { Firm, http } from "../gateway/firms.js";
import { Site, run, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";
import { PortRange } from "../ports.js";

/** Each release's block of ports. A trust map names its nodes' ports, so a saved network needs the same ones again. */
const FIRST_PORTS = { "0.1.0": 18_700, "5c0b2fb9": 18_800, "5c0b2fb9-busy": 18_900, "0.2.0": 18_600, c65f484a: 18_500, "0.3.0": 18_400 };
/** Their gateways held money in outputs, so their books need an upgrade. */
export const BEFORE_ACCOUNTS = ["0.1.0", "5c0b2fb9"];
export const BEFORE_CHECKPOINTS = [...BEFORE_ACCOUNTS, "0.2.0", "c65f484a"];
export const RELEASES = [...BEFORE_CHECKPOINTS, "0.3.0"];
export const POSTGRES_DUMP = "north.sql";
/** In the folder of a firm whose release had them. */
export const CHECKPOINT = "checkpoint";
const RULES = `
approval_above = { USD = "100" }
customer_daily_limits = { USD = "500" }
token_daily_limits = { no-desk = { USD = "30" } }`;

export const savedFile = (release) => fileURLToPath(new URL(`${release}.tar.xz`, import.meta.url));

export async function openSite(release) {
  const ports = new PortRange({ first: FIRST_PORTS[release], blocks: 1, portsInABlock: 100 });
  return Object.assign(await Site.open(ports), { networkFile: BEFORE_ACCOUNTS.some((it) => release.startsWith(it)) ? "network.toml" : "network-0.2.0.toml" });
}

/** A devnet starts again only with the file that founded it. */
export const openNetwork = (site, charter) => startNetwork(site, { file: `../tests/releases/${site.networkFile}`, charter });

/** North keeps its books in PostgreSQL, and east in SQLite. South is the desk. */
export async function openFirms(site, network) {
  const options = { screens: true, compliance: RULES, remittances: 'default_desk = "south"\ntreasury_customers = ["ann"]' };
  return {
    north: new Firm(site, network, "north", await startPostgres(site, "north-postgres"), options),
    east: new Firm(site, network, "east", sqliteFile(site, "east"), options),
    south: new Firm(site, network, "south", sqliteFile(site, "south"), { remittances: 'desk_customer = "desk"\nreserve_customer = "reserve"' }),
  };
}

/** Puts a question to a node, a gateway, a gateway's database or the devnet's wallet. It is data, so that it can be saved. */
export async function ask({ network, firms }, { node, firm, wallet, sql, method = "GET", path, body, key }) {
  if (node) return (await http(network.nodes.find(({ name }) => name === node).api + path)).body;
  if (sql) return firms[firm].database.query(sql);
  if (firm) return (await firms[firm].send(method, path, body, { key })).body;
  return JSON.parse(await run(TRELLIS, ["wallet", "--json", "--home", "wallet", ...wallet], { cwd: network.dir }));
}

export const nodeFolder = (network, name) => join(network.dir, "nodes", name);

/** Ends the site, and saves its folder. */
export async function pack(site, north, release) {
  await run("pg_dump", ["-f", join(site.folder, POSTGRES_DUMP), north.database.location]);
  await packFolder(site, release);
}

/** The same for a site with no PostgreSQL. */
export async function packFolder(site, release) {
  process.env.KEEP = "1";
  await site.close();
  const leftOut = ["north-postgres", "*-memory", "*.log", "log"].map((name) => `--exclude=${name}`);
  await run("tar", ["--create", "--xz", "--sparse", "--owner=0", "--group=0", ...leftOut, "--file", savedFile(release), "--directory", site.folder, "."]);
  await rm(site.folder, { recursive: true });
}
