// Firms join a running network, move and are shut out, and no other firm restarts anything.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { frontOf, outcome, speakAs } from "./partner_firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

const RELOADED = /reloaded gateway.toml/;
const TERMS = 'terms = { USD = { per_payment = "50" } }';

const read = (file) => readFile(file, "utf8");
const order = ({ name }, amount = "1", asset = "USD") => ({ from: "ann", firm: name, to: "ann", amount, asset });
const pay = (from, to, options) => from.settle("/v1/remittances", order(to), options).then(outcome);
const entryOf = async (firm, { name }) => (await firm.call("GET", "/v1/partners")).partners.find((it) => it.firm === name);
const added = ({ receiver }) => [...receiver.events.values()].filter(({ type }) => type === "partner.added").map(({ data }) => data);

/** Sets one line under [remittances], or with no `value` deletes it, at each of the firm's gateways. Each then says `line`. */
async function set(firm, name, value, line = RELOADED, gateways = firm.gateways) {
  for (const gateway of gateways) {
    const without = (await read(gateway.config)).replace(new RegExp(`^${name} = .*\n`, "m"), "");
    await writeFile(gateway.config, value ? without.replace("[remittances]\n", `$&${name} = ${value}\n`) : without);
    await reload(gateway, line);
  }
}

async function reload(gateway, line) {
  const { length } = await read(gateway.log);
  gateway.signal("SIGHUP");
  return eventually(`the log says ${line}`, async () => (await read(gateway.log)).slice(length).match(line));
}

/** Waits until a look-up at `to` fails with that message. */
const isRefused = (from, to, message) => eventually(`the error is ${message}`, async () => assert.match((await from.send("GET", `/v1/firms/${to.name}/payees/ann`)).body.message, message) ?? true);

/** `openDatabase` gives that of north, whose two gateways deal with all. */
export function testJoining(openDatabase) {
  let site, network, north, east, south, west, shop;

  /** One that publishes its URLs. */
  function create(name, dealWith, { database, ...options } = {}) {
    const firm = new Firm(site, network, name, database ?? sqliteFile(site, options.folder ?? name), options);
    const urls = JSON.stringify(firm.gateways.map(({ partnerUrl }) => partnerUrl));
    firm.options.remittances = `urls = ${urls}\ndeal_with = "${dealWith}"\nallow_private_urls = true\n${TERMS}\n${options.remittances ?? ""}`;
    return firm;
  }

  async function start(firm, partners = []) {
    await firm.setUp(partners);
    await firm.addCustomer("ann", { name: "Ann Lee" }, { USD: "1000", KES: "1000" });
    return firm;
  }

  before(async () => {
    await clearOfMidnight(300_000);
    site = await Site.open();
    network = await startNetwork(site);
    north = create("north", "all", { gateways: 2, database: await openDatabase(site), remittances: 'phone_prefixes = ["+1"]' });
    // It reaches only north's second gateway, and other firms go to the first.
    [east] = await Promise.all([start(create("east", "members"), [{ name: "north", gateways: north.gateways.slice(1) }]), start(north)]);
  });
  after(() => site?.close());

  test("a firm joins, and is paid and pays at once", async () => {
    assert.equal(await pay(north, { name: "west" }), "unknown_firm");
    [west, shop] = await Promise.all([start(create("west", "members", { remittances: 'phone_prefixes = ["+254"]' })), start(create("shop.west", "members"))]);
    const pairs = [[north, west], [west, north], [east, west], [north, shop], [shop, north], [east, shop], [north, { name: "no one" }]];
    assert.deepEqual(await Promise.all(pairs.map(([from, to]) => pay(from, to))), [...Array(5).fill("confirmed"), "unknown_firm", "unknown_firm"]);
    await isRefused(shop, east, /does not list shop.west/);

    const expected = await Promise.all([east, shop, west].map(async (it) => ({ firm: it.name, account: (await it.account()).address })));
    await eventually("the back end has heard of all", () => added(north).length >= 3);
    assert.deepEqual(added(north).toSorted((left, right) => left.firm.localeCompare(right.firm)), expected);
    const entry = await eventually("it has the terms", () => entryOf(north, west).then((it) => it.terms && it));
    assert.deepEqual(entry, { firm: "west", phone_prefixes: ["+254"], ignored_prefixes: [], terms: { USD: { per_payment: "50.00", per_day: null } } });
    assert.match((await north.send("POST", "/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "west" })).body.message, /as a desk and an issuer must be/);
  });

  test("it moves, and partners follow", async () => {
    const [first, second] = [await frontOf(site, west), await frontOf(site, west)];
    // A gateway that is asked for a firm which it does not know reads the cards again.
    for (const front of [first, second]) {
      const callers = new Set();
      front.handle = (envelope, passOn) => (callers.add(envelope.certificate.firm), passOn());
      await set(west, "urls", JSON.stringify([front.gateways[0].partnerUrl]));
      if (front === first) await pay(north, { name: "nobody" });
      else first.handle = () => Promise.reject(new Error("it has moved"));
      // Only at this gateway. Its twin may still know west's first URL, which still answers.
      const key = crypto.randomUUID();
      const ask = () => north.send("POST", "/v1/remittances", order(west), { key, gateway: 0 }).then(({ body }) => !body.retry && outcome(body));
      assert.equal(await eventually("it has an answer", ask), "confirmed");
      assert.ok(callers.has("north"));
    }
    await set(west, "urls", JSON.stringify([west.gateways[0].partnerUrl]));
  });

  test("one reload excepts it and the firms that it sponsors, at every twin", async () => {
    await set(north, "except", '["west"]', RELOADED, north.gateways.slice(0, 1));
    for (const firm of [west, shop]) {
      for (const gateway of [0, 1]) assert.equal(await pay(north, firm, { gateway }), "unknown_firm");
      await isRefused(firm, north, /does not list/);
      assert.equal(await entryOf(north, firm), undefined);
    }
    assert.equal(await pay(east, north), "confirmed");
    await set(north, "except", undefined);
    assert.deepEqual([await pay(north, west), await pay(shop, north), added(north).length], ["confirmed", "confirmed", 3]);
    for (const { log } of [...north.gateways, ...east.gateways]) assert.deepEqual((await read(log)).match(/the gateway is running|takes a restart/g), ["the gateway is running"]);
  });

  test("a restored file and database bring back no firm that was shut out", async () => {
    const [older, putBack] = [await Promise.all(north.gateways.map(({ config }) => read(config))), await north.database.dump()];
    await set(north, "except", '["east"]');
    await set(north, "deal_with", '"members"');
    const restoreFiles = () => Promise.all(north.gateways.map(({ config }, place) => writeFile(config, older[place])));
    await whileStopped(north, () => Promise.all([putBack(), restoreFiles()]));
    await north.ready();
    assert.deepEqual(await Promise.all([east, shop, west].map((it) => pay(north, it))), ["unknown_firm", "unknown_firm", "confirmed"]);
    for (const firm of [east, shop]) await isRefused(firm, north, /does not list/);
    for (const gateway of north.gateways) {
      await writeFile(gateway.config, (await read(gateway.config)).replace(/^revision = \d+/m, "revision = 100"));
      await reload(gateway, RELOADED);
    }
    assert.equal(await pay(east, north), "confirmed");
  });

  test("a file without the new settings publishes nothing, and admits nobody new", async () => {
    south = await start(new Firm(site, network, "south", sqliteFile(site, "south")), [north]);
    assert.deepEqual([(await south.account()).urls, await pay(south, west), await pay(north, south)], [[], "unknown_firm", "unknown_firm"]);
    await isRefused(south, north, /finds no card of that firm/);
    assert.match((await (await speakAs("west", south)).ask({ look_up: { payee: "ann" } })).Err.message, /does not list west/);
    assert.deepEqual([(await south.call("GET", "/v1/partners")).partners.map(({ firm }) => firm), added(south)], [["north"], []]);
  });

  test("bad settings are named, and so is the command for a certificate that lacks the admin's word", async () => {
    const [[gateway], good, url] = [south.gateways, await read(south.config), `["${south.gateways[0].partnerUrl}"]`];
    for (const [name, value, cause] of [
      ["deal_with", '"members"', "need .remittances.terms"],
      ["deal_with", '"everyone"', "unknown variant"],
      ["except", '["West"]', "no firm's name"],
      ["urls", '["https://user:secret@gw.south.example"]', "no login"],
      ["urls", '["http://gw.south.example"]', "must be https"],
      ["terms", "{ UDS = {} }", "UDS"],
      ["terms", '{ USD = { per_day = "ten" } }', "in the terms"],
    ]) {
      await set(south, name, value, new RegExp(`stay as they were: .*${cause}`));
      await writeFile(south.config, good);
    }
    const account = (await south.account()).address;
    await south.certify(south.gatewayKey.slice(0, 64));
    await set(south, "urls", url, /gateway certify/);
    const [, command] = await reload(gateway, /run: trellis (gateway certify .*)/);
    await trellis(...command.replace("admin.key", join(network.dir, "admin/south.key")).split(" "));
    await reload(gateway, RELOADED);
    assert.equal(await pay(north, south), "confirmed");
    assert.ok(command.includes(account));
  });

  test("a published URL that leads to a private address is not called, unless the operator allows that", async () => {
    const [front, callers] = [await frontOf(site, south), []];
    front.handle = (envelope, passOn) => (callers.push(envelope.certificate.firm), passOn());
    await set(north, "allow_private_urls", undefined);
    for (const host of ["127.0.0.1", "localhost"]) {
      await set(south, "urls", JSON.stringify([front.gateways[0].partnerUrl.replace("127.0.0.1", host)]));
      await pay(north, { name: "nobody" });
      await isRefused(north, south, /leads to a private address/);
    }
    assert.ok(!callers.includes("north"));
    await set(north, "allow_private_urls", "true");
    assert.equal(await pay(north, south), "confirmed");
    assert.ok(callers.includes("north"));
  });

  test("terms decline another asset and a large payment, and twins that race for a day's limit keep to it", async () => {
    const send = (from, amount, asset) => from.settle("/v1/remittances", order(north, amount, asset));
    for (const [reply, reason] of [[await send(west, "1", "KES"), /AM03/], [await send(west, "50.01"), /AM02/]]) {
      assert.deepEqual([reply.code, reason.test(reply.message)], ["declined", true]);
    }
    const paidOut = await north.settle("/v1/remittances", order(west, "50"));
    await set(north, "terms", '{ USD = { per_payment = "5" }, KES = { per_partner_per_day = "70", per_day = "100" } }');
    const replies = await Promise.all([east, west].map((from) => Promise.all(Array.from({ length: 20 }, () => send(from, "7", "KES")))));
    const counts = replies.map((some) => some.filter((it) => it.status === "confirmed").length);
    assert.deepEqual([counts[0] + counts[1], Math.max(...counts) <= 10], [14, true]);
    assert.equal(replies.flat().filter((it) => it.code === "declined" && /AM14/.test(it.message)).length, 26);
    await eventually("ann has it all", async () => (await north.balances("ann")).KES === "1098.00");

    const { reference } = await west.receiver.expect("remittance.received", (it) => it.ledger_payment === paidOut.ledger_payment);
    assert.equal(outcome(await west.settle(`/v1/remittances/${reference}/refund`, {})), "confirmed");
    assert.equal((await north.reconcile()).exitCode, 0);
  });

  test("the metrics and the list of partners name one that is down, and its card's country spares other look-ups", async () => {
    const down = async () => [...(await north.call("GET", "/metrics")).matchAll(/partner_down{firm="(.*)"} 1/g)].map(([, firm]) => firm).join();
    await eventually("all answer", async () => (await down()) === "");
    await west.gateways[0].kill();
    assert.equal((await north.send("GET", "/v1/firms/west/payees/ann")).body.code, "partner_unavailable");
    assert.equal(await down(), "west");
    assert.match((await entryOf(north, west)).down.error, /error sending request/);
    assert.match(await read(north.gateways[0].log), /a partner is down.*west/);

    await whileStopped(north, () => {});
    await north.ready();
    await eventually("only west is down", async () => (await down()) === "west");
    const find = async (phone) => (await north.send("GET", `/v1/payees/${phone}`)).body.code;
    assert.deepEqual([await find("+254700000001"), await find("+447700900001")], ["partner_unavailable", "unknown_payee"]);
    west.gateways[0].start();
    await eventually("it is back", async () => !(await entryOf(north, west)).down);
  });

  test("a sponsored firm that changes its seed puts the new key on its card", async () => {
    const { urls } = await shop.account();
    await shop.changeSeed();
    await whileStopped(shop, () => {});
    await shop.ready();
    assert.notDeepEqual((await shop.account()).urls, urls);
    assert.deepEqual([await pay(shop, north), await pay(north, shop)], ["confirmed", "confirmed"]);
  });

  test("a sponsor's impostor gets no name and no money, even from a partner that has lost its database", async () => {
    const lookUpAt = async (firm) => (await speakAs(shop.name, firm)).ask({ look_up: { payee: "ann" } });
    assert.match((await lookUpAt(north)).Err.message, /not on the firm's card/);

    const impostor = await start(create(shop.name, "members", { folder: "impostor" }));
    await whileStopped(north, () => Promise.all([north.database.empty(), loseSpare(north)]));
    await north.ready();
    await north.call("PUT", "/v1/customers/ann", { name: "Ann Lee" });
    await isRefused(impostor, north, /not on the firm's card/);
    assert.equal((await impostor.send("POST", "/v1/remittances", order(north), { key: "astray" })).body.code, "partner_unavailable");
    const before = Number((await shop.balances("ann")).USD);
    assert.equal(await pay(north, shop), "confirmed");
    await eventually("the real firm has it", async () => Number((await shop.balances("ann")).USD) === before + 1);
    assert.equal((await entryOf(north, shop)).contested, true);
    assert.match(await north.call("GET", "/metrics"), /partner_contested{firm="shop.west"} 1/);

    // A partner that has met neither deals with neither, even at a URL that it lists, and once the real claim's signer is replaced.
    const admin = join(network.dir, "admin/west.key");
    const next = join(site.folder, "next-admin.key");
    const key = (await trellis("key", "new", next)).trim();
    await trellis("trust", "propose", "--node", network.nodes[0].api, "--firm", "west", "--rotate-admin", key, "--key", admin, "--key", next);
    await writeFile(admin, await read(next));
    await impostor.certify(impostor.gatewayKey);
    await set(impostor, "urls", undefined);
    await set(impostor, "urls", JSON.stringify([impostor.gateways[0].partnerUrl]));
    await writeFile(south.config, (await read(south.config)).replace("[remittances.partners]\n", `$&"shop.west" = ["${impostor.gateways[0].partnerUrl}"]\n`));
    await reload(south.gateways[0], RELOADED);
    await isRefused(south, shop, /two accounts claim its name/);
    assert.equal((await south.send("POST", "/v1/remittances", order(shop), { key: "astray" })).body.code, "partner_unavailable");
    assert.match((await lookUpAt(south)).Err.message, /two accounts claim its name/);
    assert.equal((await impostor.balances("ann")).USD, "1000.00");
  });
}
