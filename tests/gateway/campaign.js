// Payments and remittances among three firms while gateways, nodes and databases are killed at random, a node and a partner lie,
// and books go back in time. It records all that clients send and hear, and check.js holds that record against the ledger.
//
//   node gateway/campaign.js --remittances 100000 --per-second 300 --customers 3000 --seed 1 --restores 3
//
// A restore loses the spare copy too, unless `--spare 1` keeps it.
// With `--holds 1`, in place of restores, some remittances are also held for review, and some are refunded.
// With `--freezes 1`, also in place of restores, an issuer freezes and thaws customers, and each firm changes its seed.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { gatherPayouts, runPayouts } from "./campaign_payouts.js";
import { addMerchants, runSales } from "./campaign_merchants.js";
import { gatherTokens, payByTokens } from "./campaign_tokens.js";
import { check, lapsedUnrefused, summarize } from "./check.js";
import { RATES, gatherEvidence, isFinal } from "./evidence.js";
import { startPair } from "./failover.js";
import { Firm } from "./firms.js";
import { injectFreezes, injectSeeds, prepareFreezes } from "./freezes.js";
import { drawHolds, spendWhileHeld, startStaff } from "./holds.js";
import { LIES, LyingNode } from "./lying_node.js";
import { CHEATS, LyingPartner } from "./lying_partner.js";
import { pay, send } from "./orders.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS, differsOnlyInDetails } from "./setbacks.js";

const DESK = "south";
/** Its account has version 1 of the records, as has each that an earlier release opened. */
const UPGRADED = "north";
/** Far more than all remittances together, so that only those meant to are refused for lack of funds. */
const FUNDS = { USD: 100_000, KES: 10_000_000 };

/** Mulberry32: the same seed gives the same remittances and the same order of faults. */
export function seeded(seed) {
  const random = () => {
    let bits = Math.imul((seed += 0x6d2b79f5) ^ (seed >>> 15), seed | 1);
    seed |= 0;
    bits ^= bits + Math.imul(bits ^ (bits >>> 7), bits | 61);
    return ((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32;
  };
  return Object.assign(random, { pick: (items) => items[Math.floor(random() * items.length)] });
}

const prefixOf = (name) => `+4${name.length}${name.charCodeAt(0)}`;
const phoneOf = (firm, number) => `${prefixOf(firm.name)}${String(number).padStart(7, "0")}`;

/** Three firms with two gateways each. With `sqlite`, one firm's share a file instead of a server. Each firm's first
 * node can be made to lie, and each deals with a fourth firm that always does. With `holds`, all but the desk's screen their payments. */
export async function setUp(site, { customers, sqlite, holds, freezes, keepsSpare, ledgerMs, lifetimeMs }) {
  const network = await startNetwork(site, { charter: { ledger_ms: ledgerMs, max_lifetime_ms: lifetimeMs } });
  const partner = new LyingPartner();
  await partner.setUp(site, network);
  const firm = async (name) => {
    const database = sqlite && name === "east" ? sqliteFile(site, name) : await startPair(site, `${name}-postgres`);
    const remittances = `default_desk = "${DESK}"\nphone_prefixes = ["${prefixOf(name)}"]\n${name === DESK ? 'desk_customer = "desk"' : ""}`;
    const ownFirst = network.nodes.toSorted((left, right) => (right.firm === name) - (left.firm === name));
    const liar = await LyingNode.before(site, ownFirst[0]);
    const nodes = [liar.url, ...ownFirst.map(({ api }) => api)];
    const options = { gateways: 2, remittances, nodes, keepsSpare, screens: holds && name !== DESK, recordsVersion: name === UPGRADED ? 1 : 2 };
    return Object.assign(new Firm(site, network, name, database, options), { liar, sentAgain: [] });
  };
  const firms = await Promise.all(["north", "east", DESK].map(firm));
  const world = { network, firms, partner, payments: [] };
  await Promise.all(firms.map((firm) => firm.setUp([...firms, partner]).then(() => addCustomers(world, firm, customers))));
  const desk = firms.at(-1);
  await desk.addCustomer("desk", {}, { USD: "1000000000", KES: "100000000000" });
  for (const [pair, rate] of Object.entries(RATES)) await desk.call("PUT", `/v1/rates/${pair}`, { rate });
  world.tokens = await gatherTokens(world);
  if (freezes) await prepareFreezes(firms);
  return world;
}

async function addCustomers(world, firm, count) {
  const numbers = Array.from({ length: count }, (_, number) => number);
  firm.people = numbers.map((number) => [`c${number}`, { phone: phoneOf(firm, number), name: `Customer ${number} of ${firm.name}` }]);
  await firm.importCustomers(firm.people.map(([id, { phone, name }]) => `${id},${phone},${name}`));
  await addMerchants(firm);
  await firm.addCustomer("closed", { accepts_remittances: false });
  await firm.addCustomer("treasury", {}, { USD: String(FUNDS.USD * count), KES: String(FUNDS.KES * count) });
  await firm.addCustomer("employer", {}, { USD: "1000000000" });
  const orders = numbers.flatMap((number) => Object.entries(FUNDS).map(([asset, amount]) => ({ from: "treasury", to: `c${number}`, amount: String(amount), asset })));
  const work = async () => {
    for (let order; (order = orders.pop()); ) assert.equal((await pay(world, firm, order)).status, "confirmed");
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
  let traps = 0;
  const trap = () => {
    const [planned, units] = [plan(0, firms, customers, random), ++traps];
    if (planned.mustFail || units >= 1_000) return;
    const request = { ...planned.request, amount: (units / 100).toFixed(2), asset: "USD", payee_asset: "KES", desk: partner.name };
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

/** The firms take turns, each once the one before pays again. Their back ends then send every order again that the books may
 * have lost, and their customers' details. `down` keeps other faults off a firm's machines meanwhile. */
async function injectSetbacks({ firms, payments }, count, random, { remittances, start, down, onBackup }) {
  const claim = (machine) => eventually(`${machine.name} is up`, () => !down.has(machine) && down.add(machine));
  const setbacks = [];
  for (let turn = 0; turn < count; turn++) {
    const firm = firms[turn % firms.length];
    const { name, database, gateways } = firm;
    const kinds = database.addStandby ? ["a standby that lags", "a backup under running gateways", "an empty database"] : [firm.options.keepsSpare ? "a backup" : "an image of the machine", "an empty database"];
    const kind = kinds[(Math.floor(turn / firms.length) + (turn % firms.length)) % kinds.length];
    await sleep(1_000 * random());
    await claim(database);
    const answered = new Set([...remittances, ...payments].filter(({ heard }) => heard.some(isFinal) && kind !== "an empty database"));
    const goBack = await SETBACKS[kind](firm);
    onBackup();
    for (const gateway of gateways) await claim(gateway);
    await firm.ready();
    // A gateway that was frozen while its database was down learns of that only now, and may say `try_later`.
    let reply;
    await eventually("it takes a newcomer", async () => {
      reply = await firm.send("PUT", `/v1/customers/newcomer-${turn}`, {}).catch((error) => ({ body: { message: error.message } }));
      return reply.body.code !== "try_later";
    });
    assert.equal(reply.status, 200, JSON.stringify(reply.body));
    await firm.addCustomer(`newcomer-${turn}`, {}, { KES: "1000" });
    // Seeds are kept apart from the machine, so only an image would lose one.
    await Promise.all([kind.includes("image") || firm.changeSeed(), sleep(1_000 + 2_000 * random())]);

    firm.receiver.mayDiffer = differsOnlyInDetails;
    await goBack();
    const lost = [...remittances, ...payments].filter((order) => !answered.has(order));
    for (const order of lost) {
      order.mayLoseDetails ||= order.request.firm === name;
      order.wasForgotten ||= order.sender === name;
    }
    const resent = lost.filter(({ sender }) => sender === name).map(start);
    await firm.ready();
    const [people, nameless] = [new Map(firm.people), await database.query("SELECT customer FROM lost_details")];
    const sendAgain = async ({ customer }) => {
      const fromMs = Date.now();
      await eventually(`${customer} is known again`, () => firm.addCustomer(customer, people.get(customer)));
      firm.sentAgain.push({ customer, fromMs, untilMs: Date.now() });
    };
    await Promise.all(nameless.map(sendAgain));
    for (const machine of [database, ...gateways]) down.delete(machine);
    setbacks.push({ firm: name, kind, keys: resent.length, nameless: nameless.length });
  }
  return setbacks;
}

/** Faults go on for as long as remittances are being started. */
export async function runCampaign(world, { remittances: count, perSecond, customers, seed, holds, freezes, restores: restoreCount = 0 }) {
  const [random, faults, lies, underWay, down] = [seeded(seed), {}, {}, new Set(), new Set()];
  const planned = Array.from({ length: count }, (_, number) => plan(number, world.firms, customers, random));
  if (holds) drawHolds(planned, world.firms, seeded(seed + 4));
  const staffIsDone = holds && startStaff(world, planned);
  let [isOver, began] = [false, Date.now()];
  const remittances = [];
  const track = (work) => {
    const done = work.then(() => underWay.delete(done));
    underWay.add(done);
  };
  const senderOf = (order) => world.firms.find(({ name }) => name === order.sender);
  const resend = (order) => track(send(senderOf(order), order));
  const start = (remittance) => (remittances.push(remittance), resend(remittance));
  const chaos = injectFaults(world, seeded(seed + 1), () => isOver, faults, down);
  const lying = injectLies(world, customers, seeded(seed + 2), () => isOver, start, lies);
  let backupsToCome = restoreCount;
  const restoring = injectSetbacks(world, restoreCount, seeded(seed + 3), { remittances, start: resend, down, onBackup: () => backupsToCome-- });
  restoring.catch(() => (backupsToCome = 0));
  const selling = runSales(world, seeded(seed + 9), () => isOver, restoring);
  const freezing = freezes ? injectFreezes(world, seeded(seed + 5), () => isOver) : [];
  const spending = holds && spendWhileHeld(world, () => isOver);
  const reseeding = freezes && injectSeeds(world.firms, seeded(seed + 6), (1_000 * count) / perSecond);
  const paying = runPayouts(world, seeded(seed + 8), () => isOver, 1_000 + count);
  paying.catch(() => {});
  const finding = payByTokens(world.tokens, seeded(seed + 10), () => isOver, start);
  for (const [number, remittance] of planned.entries()) {
    // Each restore must have keys to forget, however long those before it take. So two seconds' worth are kept back for each.
    while (count - number <= 2 * perSecond * backupsToCome) await sleep(5);
    // A back end has only so many workers.
    while (Date.now() < began + (1_000 * number) / perSecond || underWay.size >= 10 * perSecond) await sleep(5);
    start(remittance);
    const { request: { from, asset }, payee: to, copies, gateway } = remittance;
    if (number % 2) track(pay(world, senderOf(remittance), { from, to, amount: (number / 100).toFixed(2), asset, reference: `invoice ${number}` }, { copies, gateway }));
  }
  isOver = true;
  const [setbacks, tries] = await Promise.all([restoring, freezing, reseeding, chaos, lying, finding, spending]);
  await Promise.all(underWay);
  const payouts = await paying;
  const sales = await selling;
  if (holds) await staffIsDone();
  const seconds = (Date.now() - began) / 1_000;
  const latest = async () => (await (await fetch(`${world.network.nodes[0].api}/v1/ledgers/latest`)).json()).header;
  const header = await eventually("the first node is in sync", latest);
  for (const firm of world.firms) {
    const isIdle = ({ pending_payments, pending_webhooks }) => pending_payments + pending_webhooks === 0;
    const isDone = (status) => (isIdle(status) && status.ledger >= header.sequence) || assert.fail(JSON.stringify({ ...status, refused: [...new Set(firm.receiver.faults)] }));
    await eventually(`${firm.name} has nothing pending`, async () => isDone(await firm.call("GET", "/v1/status")), 300_000);
  }
  for (const { kind } of world.partner.thefts) lies[`partner: ${kind}`] = (lies[`partner: ${kind}`] ?? 0) + 1;
  for (const order of remittances.filter(lapsedUnrefused)) {
    const { status, code } = await senderOf(order).settle("/v1/remittances", order.request);
    order.inCalm = status ?? code;
  }
  await gatherPayouts(world, payouts, remittances);
  return { remittances, payouts, sales, tries, faults, lies, setbacks, seconds };
}

if (process.argv[1] === new URL(import.meta.url).pathname) {
  const defaults = { remittances: "100000", "per-second": "300", customers: "3000", seed: "1", restores: "0", spare: "0", holds: "0", freezes: "0", "ledger-ms": "0" };
  const { values } = parseArgs({ options: Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }])) });
  const sizes = { remittances: +values.remittances, perSecond: +values["per-second"], customers: +values.customers, seed: +values.seed, restores: +values.restores, keepsSpare: +values.spare > 0, holds: +values.holds > 0, freezes: +values.freezes > 0, ledgerMs: +values["ledger-ms"] };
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
