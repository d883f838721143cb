// Follows docs/operating/upgrades.md on a network that the release before has founded, while three firms and a wallet pay:
//
//   TRELLIS_BIN=FOLDER_OF_THE_EARLIER_PROGRAM node releases/follow_the_page.js NEW_PROGRAM [ORDERS_A_SECOND]
//
// It runs the page's `sh` blocks as they stand, and prints the waits of each step. With LATE=east, that firm upgrades its gateway last of all.

import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, symlink } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { TRELLIS as OLD } from "../devnet.js";
import { Firm, http } from "../gateway/firms.js";
import { Process, Site, eventually, run, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";
import { Traffic } from "./traffic.js";
import { nodeFolder } from "./world.js";

const [NEW, RATE] = [resolve(process.argv[2]), Number(process.argv[3] ?? 100)];
/** How long each state of the network lasts, so that it has waits of its own. */
const STEP_MS = 5_000;

const page = await readFile(new URL("../../docs/operating/upgrades.md", import.meta.url), "utf8");
const site = await Site.open();
const network = await startNetwork(site);
const north = new Firm(site, network, "north", await startPostgres(site, "north-postgres"), { gateways: 2, remittances: 'default_desk = "south"' });
const east = new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'default_desk = "south"' });
const south = new Firm(site, network, "south", await startPostgres(site, "south-postgres"), { remittances: 'desk_customer = "desk"' });
const firms = [north, east, south];
const isLate = ({ name }) => name === process.env.LATE;
const punctual = firms.filter((it) => !isLate(it));
const traffic = new Traffic(firms, network);

/** In that firm's folder, which has `admin.key` and `gw`. All firms share one `motion.json`. */
function shell(firm, script) {
  const env = { PATH: `${dirname(NEW)}:${process.env.PATH}`, TRELLIS_NODE: network.nodes.find((it) => it.firm === firm).api };
  return run("bash", ["-ec", script.replaceAll("motion.json", "../motion.json")], { cwd: join(site.folder, "desks", firm), env });
}

function blocksUnder(heading) {
  const section = page.split(/^## /m).find((it) => it.startsWith(heading));
  return [...section.matchAll(/^ *```sh ?(.*?)\n(.*?)^ *```$/gms)].map(([, who, script]) => ({ who: who.split(", "), script }));
}

async function step(name, work) {
  traffic.beginPhase(name);
  await work?.();
  await sleep(STEP_MS);
}

async function stop(program) {
  program.signal("SIGTERM");
  await eventually(`${program.name} has stopped`, () => !program.isRunning);
}

async function replaceNode(node, program) {
  const status = () => run(NEW, ["status", node.api]);
  await eventually("the network can take one more firm", async () => /can take .*1 more firm/.test(await status()));
  if (node.process) await stop(node.process);
  else await node.signal("SIGTERM").then(() => eventually("it has stopped", () => readFile(join(nodeFolder(network, node.name), "stopped")).then(() => true)));
  node.process = new Process(site, node.name, program, ["node", "--stop-with-stdin", join(nodeFolder(network, node.name), "node.toml")]);
  node.process.start();
  await eventually(`${node.name} is in sync`, async () => (await status()).includes(node.name.includes("-w") ? "in sync" : "in sync, voting"));
}

async function replaceGateways(firm) {
  for (const gateway of firm.gateways) {
    await stop(gateway);
    Object.assign(gateway, { program: NEW }).start();
    await eventually(`${gateway.name} is ready`, async () => (await http(`${gateway.url}/ready`)).status === 200);
  }
}

async function moveRecords(firm) {
  const [{ script }] = blocksUnder("Moving to version 2 of the records");
  const { stderr } = await shell(firm.name, script).then(assert.fail, (error) => error);
  await shell(firm.name, stderr.match(/trellis gateway certify.*/)[0]);
  assert.match(await shell(firm.name, script), /newest version of the records/);
}

try {
  await Promise.all(firms.map((firm) => firm.setUp(firms.filter((it) => it !== firm))));
  for (const name of ["north", "east", "south", "west"]) {
    const [desk, firm] = [join(site.folder, "desks", name), firms.find((it) => it.name === name)];
    await mkdir(desk, { recursive: true });
    await copyFile(join(network.dir, `admin/${name}.key`), join(desk, "admin.key"));
    if (firm) await symlink(firm.dir, join(desk, "gw"));
  }
  await traffic.start(RATE);
  await step("before");

  const [first, ...others] = network.nodes;
  await step("one node, and back", () => replaceNode(first, NEW).then(() => sleep(STEP_MS)).then(() => replaceNode(first, OLD)));
  await step("nodes", async () => {
    for (const node of [...others, first]) await replaceNode(node, NEW);
  });
  for (const firm of punctual) await step(`${firm.name}'s gateways`, () => replaceGateways(firm));
  await step("protocol 4", async () => {
    // The page's network has a firm `centre` where this has `west`.
    for (const { who, script } of blocksUnder("Moving to a new version of the protocol")) for (const firm of who) await shell(firm.replace("centre", "west"), script);
    for (const { api } of network.nodes) await eventually("it is in force", async () => (await http(`${api}/v1/network`)).body.charter.protocol === 4);
  });
  for (const firm of punctual) await step(`${firm.name}'s records`, () => moveRecords(firm));
  await step("after");
  for (const firm of firms.filter(isLate)) await step(`${firm.name}'s gateways, late`, () => replaceGateways(firm));

  await traffic.end();
  await traffic.check();
  for (const firm of firms) await run(NEW, ["gateway", "reconcile", firm.config]);
  for (const firm of firms) {
    await Promise.all(firm.gateways.map(stop));
    assert.equal(await run(NEW, ["gateway", "rebuild", firm.config]), "", "nothing is lost");
    firm.gateways.forEach((it) => it.start());
    await firm.ready();
  }
  await traffic.check();
  await run(NEW, ["audit", first.api, "--network", network.hash, "--scratch", site.folder]);
  console.log("Each key has paid once and has kept its answer, also after a rebuild.");
} finally {
  await site.close();
}
