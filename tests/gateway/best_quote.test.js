// A quote that names no desk. East and south are honest desks, and west does what each test tells it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { frontOf, relayTo, signerFor } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { KES, Rival, USD, bytes, hex, randomHex } from "./rival.js";

const TRADE = { amount: "10", asset: "USD", payee_asset: "KES" };
const NO = { Err: { code: "no_quote", retry: false, unpaid: false, message: "no" } };

let site, north, east, west;
/** The quotes that the honest desks have given for the comparison that is under way, by desk. */
const prepared = new Map();

/** A far better price than any other desk's. */
const bait = ({ price }, more) => ({ Ok: { nonce: randomHex(32), desk: "west", firm: "north", price, received: { asset: KES, units: 999_900 }, expires_ms: Date.now() + 60_000, tag: randomHex(32), ...more } });
const ask = async (trade) => (await north.send("POST", "/v1/quotes", trade)).body;
const remit = async ({ quote }, to = "bob", key = randomHex(8)) => (await north.send("POST", "/v1/remittances", { from: "ann", firm: "east", to, ...TRADE, quote }, { key })).body;
const desks = async () => (await north.call("GET", "/v1/desks")).desks;
const passedOver = async () => (await desks()).filter((it) => it.passed_over_until_ms).map((it) => it.firm);
const untilAllAreKnown = () => eventually("north has all prices", async () => (await desks()).filter(({ rates }) => rates.length).length === 3);

/** A desk may need a ledger before it quotes, and a slow disk stretches that beyond the time that a comparison gives it. So each
 * honest desk is first asked by name, which has no such limit, and its front hands that very quote in to the comparison. */
async function quote(trade = TRADE) {
  for (const desk of ["east", "south"]) {
    const given = await ask({ ...trade, desk });
    if (given.quote) prepared.set(desk, JSON.parse(Buffer.from(given.quote, "base64url")));
  }
  return ask(trade).finally(() => prepared.clear());
}

async function promptFrontOf(desk) {
  const [front, signer] = [await frontOf(site, desk), await signerFor(desk.name, desk)];
  front.handle = ({ message, signature }, passOn) => {
    const ready = JSON.parse(message).ask?.[0].quote && prepared.get(desk.name);
    return ready ? { status: 200, body: signer.seal(bytes([1], hex(signature)), { Ok: [{ Ok: ready }] }) } : passOn();
  };
  return front;
}

async function serveWest(network) {
  const [rival, port] = [await Rival.join(site, network, "0.01"), site.ports(1)];
  const answer = async ({ ask, prices }) => {
    if (ask) return Promise.all(ask.map((it) => (it.quote ? west.quote(it.quote) : west.offer())));
    const list = [KES, 999].map((sells) => ({ buys: USD, sells, tariff: { rate: 1e9, fee: 0 } }));
    return prices ? sleep(500, { changed: 1, prices: list }) : { key: randomHex(32), account: rival.tag, version: 1 };
  };
  const serve = async ({ message, signature }) => rival.seal(bytes([1], hex(signature)), { Ok: await answer(JSON.parse(message)) });
  const server = createServer((call, reply) => json(call).then(serve).then((sealed) => reply.end(JSON.stringify(sealed)), () => reply.destroy()));
  await once(server.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => server.close().closeAllConnections());
  return { name: "west", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }], quote: () => NO };
}

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const create = (name, remittances) => new Firm(site, network, name, sqliteFile(site, name), { remittances });
  const firms = [create("north", 'default_desk = "east"'), create("east", 'desk_customer = "desk"'), create("south", 'desk_customer = "desk"')];
  [[north, east], west] = [firms, await serveWest(network)];
  const fronts = await Promise.all(firms.slice(1).map(promptFrontOf));
  await Promise.all(firms.map((firm) => firm.setUp([north, ...fronts, west])));
  await Promise.all([north.addCustomer("ann", {}, { USD: "1000" }), east.addCustomer("bob")]);
  for (const [firm, price] of [[east, { rate: "100" }], [firms[2], { rate: "120", fee: "1" }]]) {
    await firm.addCustomer("desk", {}, { KES: "1000000" });
    await firm.call("PUT", "/v1/rates/USD/KES", price);
  }
  await untilAllAreKnown();
});
after(() => site?.close());

test("the best quote counts the fee, whichever side is fixed, and a tie goes to the default desk", async () => {
  const sides = [{ amount: "10" }, { amount: "2" }, { amount: "6" }, { received_amount: "1200" }, { received_amount: "120" }, { amount: "10", desk: "east" }];
  const quotes = [];
  for (const side of sides) quotes.push(await quote({ asset: "USD", payee_asset: "KES", ...side }));
  const expected = ["south 10.00 1080.00", "east 2.00 200.00", "east 6.00 600.00", "south 11.00 1200.00", "east 1.20 120.00", "east 10.00 1000.00"];
  assert.deepEqual(quotes.map((it) => `${it.desk} ${it.amount} ${it.received_amount}`), expected);
  assert.equal((await remit(quotes[0])).received_amount, "1080.00");
  assert.equal((await quote({ amount: "1", asset: "KES", payee_asset: "USD" })).code, "no_quote");
});

test("desks are listed with their prices, less those in assets that do not exist", async () => {
  const prices = (await desks()).map(({ firm, rates }) => [firm, ...rates.map((it) => Object.values(it).join(" "))]);
  assert.deepEqual(prices, [["east", "USD KES 100 0.00"], ["south", "USD KES 120 1.00"], ["west", "USD KES 1 0.00"]]);
});

test("a desk that never answers holds up no quote", async () => {
  west.quote = () => new Promise(() => {});
  assert.equal((await quote()).desk, "south");
});

test("a quote that cannot be used does not win", async () => {
  const flaws = [{ expires_ms: Date.now() + 1_000 }, { firm: "east" }, { desk: "south" }, { price: { asset: USD, units: 9_000 } }, { received: { asset: USD, units: 999_900 } }];
  for (const flaw of flaws) {
    west.quote = (wanted) => bait(wanted, flaw);
    assert.equal((await quote()).received_amount, "1080.00", JSON.stringify(flaw));
  }
});

test("a remittance that the payee's firm declines costs the desk nothing", async () => {
  assert.equal((await remit(await quote(), "nobody")).code, "unknown_payee");
  assert.deepEqual(await passedOver(), []);
});

for (const [how, answer, blamed] of [["declines the trade", NO, ["west"]], ["says yes and never authorizes", { Ok: { authorized: null } }, ["east", "west"]]]) {
  test(`a desk that wins and then ${how} does not win again`, async () => {
    await north.gateways[0].kill();
    await north.database.execute("DELETE FROM desk_penalties");
    north.gateways[0].start();
    await Promise.all([north.ready(), untilAllAreKnown()]);
    Object.assign(west, { quote: bait, offer: () => answer });
    const [before, first] = [await north.balances("ann"), await quote()];
    const reply = await eventually("a ledger has ended it", () => remit(first, "bob", `west-${blamed.length}`).then((it) => it.code !== "try_later" && it));
    assert.deepEqual([first.desk, reply.status, await north.balances("ann")], ["west", undefined, before]);
    assert.deepEqual([(await quote()).desk, await passedOver()], ["south", blamed]);
  });
}

test("a desk that was passed over is still passed over after a restart", async () => {
  await north.gateways[0].kill();
  north.gateways[0].start();
  await Promise.all([north.ready(), untilAllAreKnown()]);
  assert.ok((await passedOver()).includes("west"));
});

test("a desk that keeps to its quote is not blamed if the sender cannot hear what became of the trade (bug 1541)", { timeout: 300_000 }, async () => {
  const { network } = north;
  const link = await relayTo(site, network.nodes[0].api);
  const create = (name, options) => new Firm(site, network, name, sqliteFile(site, `${name}-unheard`), { folder: `${name}-unheard`, ...options });
  const [sender, desk] = [create("north", { nodes: [link.url] }), create("south", { remittances: 'desk_customer = "desk"' })];
  const front = await frontOf(site, desk);
  await Promise.all([sender.setUp([front]), desk.setUp([sender])]);
  await Promise.all([sender.addCustomer("ann", {}, { USD: "10" }), desk.addCustomer("bob"), desk.addCustomer("desk", {}, { KES: "10000" })]);
  await eventually("the desk has a price", () => desk.call("PUT", "/v1/rates/USD/KES", { rate: "100" }));
  const { quote } = await sender.settle("/v1/quotes", { ...TRADE, desk: "south" });
  let release;
  // The offer is the first message that is encrypted.
  front.handle = ({ message }, passOn) => (JSON.parse(message).private && (release ??= link.hold()), passOn());
  const { body } = await sender.send("POST", "/v1/remittances", { from: "ann", firm: "south", to: "bob", ...TRADE, quote }, { key: "unheard" }).finally(() => release?.());
  assert.deepEqual([body.retry, await sender.database.query("SELECT desk FROM desk_penalties")], [true, []]);
});
