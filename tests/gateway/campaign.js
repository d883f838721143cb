// Remittances among three firms while gateways, nodes and databases are killed at random, a node and a partner lie, and
// databases are restored from backups. It records all that clients send and hear, and check.js holds that record against the ledger.
//
//   node gateway/campaign.js --remittances 100000 --per-second 300 --customers 3000 --seed 1 --restores 3
//
// With `--holds 1`, in place of restores, some remittances are also held for review, and some are refunded.
// With `--freezes 1`, also in place of restores, an issuer freezes and thaws customers, and each firm changes its seed.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { RATES, check, gatherEvidence, summarize } from "./check.js";
import { Firm } from "./firms.js";
import { injectFreezes, injectSeeds, prepareFreezes } from "./freezes.js";
import { drawHolds, startStaff } from "./holds.js";
import { LIES, LyingNode } from "./lying_node.js";
import { CHEATS, LyingPartner } from "./lying_partner.js";
import { restore } from "./restore.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const DESK = "south";
/** Far more than all remittances together, so that only those meant to are refused for lack of funds. */
const FUNDS = { USD: 100_000, KES: 10_000_000 };

/** Mulberry32: the same seed gives the same remittances and the same order of faults. */
function seeded(seed) {
  const random = () => {
    let bits = Math.imul((seed += 0x6d2b79f5) ^ (seed >>> 15), seed | 1);
    seed |= 0;
    bits ^= bits + Math.imul(bits ^ (bits >>> 7), bits | 61);
    return ((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32;
  };
  return Object.assign(random, { pick: (items) => items[Math.floor(random() * items.length)] });
}

const phoneOf = (firm, number) => `+${firm.name.length}${firm.name.charCodeAt(0)}${String(number).padStart(7, "0")}`;

/** Three firms with two gateways each. With `sqlite`, one firm's share a file instead of a server. Each firm's first
 * node can be made to lie, and each deals with a fourth firm that always does. With `holds`, all but the desk's screen their payments. */
export async function setUp(site, { customers, sqlite, holds, freezes, ledgerMs, lifetimeMs }) {
  const network = await startNetwork(site, { charter: { ledger_ms: ledgerMs, max_lifetime_ms: lifetimeMs } });
  const partner = new LyingPartner();
  await partner.setUp(site, network);
  const firm = async (name) => {
    const database = sqlite && name === "east" ? sqliteFile(site, name) : await startPostgres(site, `${name}-postgres`);
    const remittances = `default_desk = "${DESK}"\n${name === DESK ? 'desk_customer = "desk"' : ""}`;
    const ownFirst = network.nodes.toSorted((left, right) => (right.firm === name) - (left.firm === name));
    const liar = await LyingNode.before(site, ownFirst[0]);
    const nodes = [liar.url, ...ownFirst.map(({ api }) => api)];
    return Object.assign(new Firm(site, network, name, database, { gateways: 2, remittances, nodes, screens: holds && name !== DESK }), { liar });
  };
  const firms = await Promise.all(["north", "east", DESK].map(firm));
  await Promise.all(firms.map((firm) => firm.setUp([...firms, partner]).then(() => openAccounts(firm, customers))));
  const desk = firms.at(-1);
  await desk.addCustomer("desk", {}, { USD: "1000000000", KES: "100000000000" });
  for (const [pair, rate] of Object.entries(RATES)) await desk.call("PUT", `/v1/rates/${pair}`, { rate });
  if (freezes) await prepareFreezes(firms);
  return { network, firms, partner };
}

async function openAccounts(firm, count) {
  const numbers = Array.from({ length: count }, (_, number) => number);
  await firm.importCustomers(numbers.map((number) => `c${number},${phoneOf(firm, number)},Customer ${number} of ${firm.name}`));
  await firm.addCustomer("closed", { accepts_remittances: false });
  await firm.addCustomer("treasury", {}, { USD: String(FUNDS.USD * count), KES: String(FUNDS.KES * count) });
  const orders = numbers.flatMap((number) => Object.entries(FUNDS).map(([asset, amount]) => ({ from: "treasury", to: `c${number}`, amount: String(amount), asset })));
  const work = async () => {
    for (let order; (order = orders.pop()); ) assert.equal((await firm.settle("/v1/payments", order)).status, "confirmed");
  };
  await Promise.all(Array.from({ length: 200 }, work));
}

/** No two have the same amount, so the ledger alone shows how often each was paid. */
function plan(number, firms, customers, random) {
  const [sender, customer] = [random.pick(firms), () => Math.floor(random() * customers)];
  const receiver = random.pick(firms.filter((firm) => firm !== sender));
  const [asset, payee_asset] = random.pick([["USD", "KES"], ["USD", "KES"], ["KES", "USD"], ["USD", "USD"]]);
  const [payee, units, flaw] = [customer(), 1_000 + number, random()];
  const request = {
    from: `c${customer()}`,
    firm: receiver.name,
    to: phoneOf(receiver, payee),
    amount: (units / 100).toFixed(2),
    asset,
    payee_asset,
    details: { purpose: `remittance ${number}` },
  };
  let mustFail;
  if (flaw < 0.01) [request.to, mustFail] = ["closed", "declined"];
  else if (flaw < 0.02) [request.to, mustFail] = ["nobody", "unknown_payee"];
  else if (flaw < 0.03) [request.amount, mustFail] = [(FUNDS[asset] * 9 + units / 100).toFixed(2), "insufficient_funds"];
  const copies = random() < 0.1 ? 2 : 1;
  return { key: `r${number}`, sender: sender.name, payee: `c${payee}`, request, mustFail, copies, gateway: random.pick([0, 1]), heard: [] };
}

/** Some are sent to both gateways at once, as by a client that timed out and did not know that its request lives on. */
function remit(firms, remittance) {
  const { key, request, copies, gateway, heard } = remittance;
  const firm = firms.find(({ name }) => name === remittance.sender);
  // One that was begun after the lost books had stopped has met nothing but paused ones, so it can take a new key.
  const isRenewed = (body) => body.code === "stale_key" && !remittance.isDoubtful;
  const options = { heard: (body) => isRenewed(body) || heard.push(body), isGivenUp: () => remittance.isGivenUp };
  const copy = async (_, place) => {
    while (isRenewed(await firm.settle("/v1/remittances", request, { ...options, key: remittance.key, gateway: gateway + place }))) {
      const { key_prefix } = await eventually(`${firm.name} gives its key prefix`, () => firm.call("GET", "/v1/status"));
      remittance.key = key_prefix + key;
    }
  };
  // One that never gets a final answer is for the check to report.
  return Promise.allSettled(Array.from({ length: copies }, copy));
}

/** Each kind of fault comes once in a round, in a random order, at a random victim that is not down already. */
async function injectFaults({ network, firms }, random, isOver, counts, down) {
  const crash = async (victim, downMs) => {
    await victim.kill();
    await sleep(downMs);
    await victim.start();
  };
  const freeze = async (gateway, downMs) => {
    gateway.signal("SIGSTOP");
    await sleep(3 * downMs);
    gateway.signal("SIGCONT");
  };
  const refuse = async (receiver, downMs) => {
    receiver.answer = () => 500;
    await sleep(downMs);
    receiver.answer = () => 204;
  };
  const gateways = firms.flatMap((firm) => firm.gateways);
  const kinds = [
    ["gateway killed", gateways, crash],
    ["gateway killed", gateways, crash],
    ["gateway frozen", gateways, freeze],
    ["node killed", network.nodes, crash],
    ["database killed", firms.map(({ database }) => database).filter(({ kill }) => kill), crash],
    ["webhooks refused", firms.map(({ receiver }) => receiver), refuse],
  ];
  const [all, round] = [[], []];
  while (!isOver()) {
    if (round.length === 0) round.push(...kinds);
    const [[kind, victims, fault]] = round.splice(Math.floor(random() * round.length), 1);
    const [victim, downMs] = [random.pick(victims.filter((victim) => !down.has(victim))), 200 + 2_800 * random()];
    if (victim) {
      down.add(victim);
      counts[kind] = (counts[kind] ?? 0) + 1;
      all.push(fault(victim, downMs).then(() => down.delete(victim)));
    }
    await sleep(500 + 2_000 * random());
  }
  await Promise.all(all);
}

/** Like `injectFaults`, for what a node or a partner can say. A remittance through the lying desk is a `trap`. */
async function injectLies({ firms, partner }, customers, random, isOver, start, counts) {
  const mislead = (lie) => async () => {
    const { liar } = random.pick(firms);
    const before = liar.lies;
    liar.lie = LIES[lie];
    await sleep(1_000 + 3_000 * random());
    liar.lie = {};
    if (liar.lies > before) counts[`node: ${lie}`] = (counts[`node: ${lie}`] ?? 0) + 1;
  };
  const desk = firms.at(-1);
  const cheat = (kind) => () => partner.cheat(kind, desk, random.pick(desk.gateways)).catch(() => {});
  const trap = () => {
    const [planned, units] = [plan(0, firms, customers, random), partner.senders.size + 1];
    if (planned.mustFail || units >= 1_000) return;
    const request = { ...planned.request, amount: (units / 100).toFixed(2), asset: "USD", payee_asset: "KES", desk: partner.name };
    partner.senders.set(units, () => firms.find(({ name }) => name === planned.sender).customers.get(request.from));
    start({ ...planned, key: `trap${units}`, request, isTrap: true });
  };
  const kinds = [...Object.keys(LIES).map(mislead), ...Object.keys(CHEATS).map(cheat), trap, trap];
  const [all, round] = [[], []];
  while (!isOver()) {
    if (round.length === 0) round.push(...kinds);
    all.push(round.splice(Math.floor(random() * round.length), 1)[0]());
    await sleep(400 * random());
  }
  await Promise.all(all);
}

/** The firms take turns in a random order, each once the one before pays again. */
async function injectRestores(world, count, random, campaign) {
  const [restores, round] = [[], []];
  while (restores.length < count) {
    if (round.length === 0) round.push(...world.firms);
    restores.push(await restore(round.splice(Math.floor(random() * round.length), 1)[0], random, campaign));
  }
  return restores;
}

/** Faults go on for as long as remittances are being started. */
export async function runCampaign(world, { remittances: count, perSecond, customers, seed, holds, freezes, restores: restoreCount = 0 }) {
  const [random, faults, lies, underWay, down] = [seeded(seed), {}, {}, new Set(), new Set()];
  const planned = Array.from({ length: count }, (_, number) => plan(number, world.firms, customers, random));
  if (holds) drawHolds(planned, world.firms, seeded(seed + 4));
  const staffIsDone = holds && startStaff(world, planned);
  let [isOver, began] = [false, Date.now()];
  const remittances = [];
  const send = (remittance) => {
    const done = remit(world.firms, remittance).then(() => underWay.delete(done));
    underWay.add(done);
    return done;
  };
  const start = (remittance) => (remittances.push(remittance), send(remittance));
  const chaos = injectFaults(world, seeded(seed + 1), () => isOver, faults, down);
  const lying = injectLies(world, customers, seeded(seed + 2), () => isOver, start, lies);
  let backupsToCome = restoreCount;
  const restoring = injectRestores(world, restoreCount, seeded(seed + 3), { remittances, send, down, onBackup: () => backupsToCome-- });
  restoring.catch(() => (backupsToCome = 0));
  const freezing = freezes ? injectFreezes(world.firms, seeded(seed + 5), () => isOver) : [];
  const reseeding = freezes && injectSeeds(world.firms, seeded(seed + 6), (1_000 * count) / perSecond);
  for (const [number, remittance] of planned.entries()) {
    // Each restore must have keys to forget, however long those before it take. So two seconds' worth are kept back for each.
    while (count - number <= 2 * perSecond * backupsToCome) await sleep(5);
    // A back end has only so many workers.
    while (Date.now() < began + (1_000 * number) / perSecond || underWay.size >= 10 * perSecond) await sleep(5);
    start(remittance);
  }
  isOver = true;
  const [restores, tries] = await Promise.all([restoring, freezing, reseeding, chaos, lying]);
  await Promise.all(underWay);
  if (holds) await staffIsDone();
  const seconds = (Date.now() - began) / 1_000;
  const unswept = "SELECT number FROM outputs WHERE seed < (SELECT MAX(seed) FROM seeds) AND review IS NULL";
  for (const { name, database } of world.firms) await eventually(`${name} has swept its old addresses`, async () => (await database.query(unswept)).length === 0);
  const latest = async () => (await (await fetch(`${world.network.nodes[0].api}/v1/ledgers/latest`)).json()).header;
  const header = await eventually("the first node is in sync", latest);
  for (const firm of world.firms) {
    const isIdle = ({ pending_payments, pending_webhooks }) => pending_payments + pending_webhooks === 0;
    const isDone = (status) => isIdle(status) && status.ledger >= header.sequence;
    await eventually(`${firm.name} has nothing pending`, async () => isDone(await firm.call("GET", "/v1/status")), 300_000);
  }
  for (const { kind } of world.partner.thefts) lies[`partner: ${kind}`] = (lies[`partner: ${kind}`] ?? 0) + 1;
  return { remittances, tries, faults, lies, restores, seconds };
}

if (process.argv[1] === new URL(import.meta.url).pathname) {
  const defaults = { remittances: "100000", "per-second": "300", customers: "3000", seed: "1", restores: "0", holds: "0", freezes: "0", "ledger-ms": "0" };
  const { values } = parseArgs({ options: Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }])) });
  const sizes = { remittances: +values.remittances, perSecond: +values["per-second"], customers: +values.customers, seed: +values.seed, restores: +values.restores, holds: +values.holds > 0, freezes: +values.freezes > 0, ledgerMs: +values["ledger-ms"] };
  const site = await Site.open();
  try {
    const world = await setUp(site, sizes);
    const record = await runCampaign(world, sizes);
    const violations = check(await gatherEvidence(world, record));
    console.log(JSON.stringify({ ...summarize(record), violations: violations.length, first: violations.slice(0, 20) }, null, 2));
    process.exitCode = violations.length ? 1 : 0;
  } finally {
    await site.close();
  }
}
