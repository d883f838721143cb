// Measures what a stranger, or a hostile partner or customer, costs everyone else: the p99 of honest payments, and the gateways' memory.
//
//   node gateway/abuse.js [--seconds 15] [--dust 20000] [--sqlite] [ATTACK...]
//
// South is a desk and has customers of its own, north sends honest remittances through it, and west is hostile. Each attack is
// compared with a quiet spell just before it. The exit code is 1 if a p99 more than doubles, or memory grows by 200 MB.

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect as connectHttp2 } from "node:http2";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { CENT, KES, Rival, USD, bytes, initiation, keyOf, movesOf, randomHex, u64 } from "./rival.js";

/** Of each kind. Each pays again after a short pause. */
const HONEST_PAYERS = 8;
const NAMES = 10_000;
const TRADES_IN_A_MESSAGE = 30;

const range = (length) => Array.from({ length }, (_, place) => place);

/** It deals with south's desk, and has a wallet. */
class Attacker extends Rival {
  desk = this.linkTo("south", this.deskUrl);

  /** Up to `count` offers to trade a cent, each with a quote of its own. */
  async trades(count) {
    const quotes = (await this.desk.askAll(Array(count).fill({ quote: { price: CENT, payee_asset: KES } }))).flatMap(({ Ok }) => Ok ?? []);
    return quotes.map((quote) => this.offer({ price: CENT, via: this.deskAccount, received: quote.received, to: this.account }, { quote }));
  }

  /** One that must wait, because an earlier one that it never initiates has its quote. */
  async stuckTrade() {
    const [offer] = await this.trades(1);
    await this.desk.ask({ offer });
    return { ...offer, place: 1, expires_ms: offer.quote.expires_ms };
  }

  /** Cents, 254 in a payment. `payee` gives the address for each. */
  async shower(payee, { coins = 250, rounds = 8 } = {}) {
    const keys = range(NAMES).map((place) => keyOf(payee(place)));
    let outputs = 0;
    const dust = () => range(254).map(() => [keys[outputs++ % NAMES], USD, 1]);
    await Promise.all((await this.coins(coins, 254 * rounds + 1)).map(async (coin) => {
      for (let left = 254 * (rounds - 1) + 1; left > 0; left -= 254) coin = await this.pay(coin, [[this.key, USD, left], ...dust()]);
    }));
    return { outputs };
  }

  payment(inputs, outputs) {
    const made = outputs.flatMap(([owner, asset, amount]) => [owner, [asset, 0], u64(amount)]);
    const body = bytes([1, inputs.length, outputs.length, 0, 1, 0], u64(Date.now() + 8_000), ...inputs.map(u64), ...made, this.key);
    return bytes(body, this.sign("payment", body)).toString("base64");
  }

  /** Returns the number of the first output. */
  async pay(input, outputs) {
    const body = { payment: this.payment([input], outputs) };
    const ask = async () => (await http(`${this.nodes.at(-1)}/v1/payments?wait_ms=10000`, { method: "POST", body })).body.first_output;
    return eventually("the rival's payment is confirmed", ask, 20_000);
  }

  /** Cuts its largest output of dollars into `count` of `amount`, and the rest. Returns the numbers of the first kind. */
  async coins(count, amount) {
    const [largest] = (await http(`${this.nodes.at(-1)}/v1/addresses/${this.address}/outputs/largest?asset=${USD}`)).body.outputs;
    const rest = [this.key, USD, Number(largest.amount) - count * amount];
    const first = await this.pay(largest.number, [...Array(count).fill([this.key, USD, amount]), rest]);
    return range(count).map((place) => first + place);
  }
}

/** Strangers at the back end's port, on 400 connections with 60 requests each. They ask again whenever a reply has ended. */
async function strangersAsk(url, path, settings, goesOn) {
  let replies = 0;
  const ask = (session) => session.destroyed || session.closed || session.request({ ":path": path }).on("error", () => {}).on("end", () => (replies++, ask(session))).resume();
  const connect = () => {
    const session = connectHttp2(url, { settings }).on("error", () => {}).on("close", () => goesOn() && connect());
    for (const _ of range(60)) ask(session);
  };
  for (const _ of range(400)) {
    connect();
    await sleep(5);
  }
  while (goesOn()) await sleep(100);
  return { replies };
}

/** Each goes on while `goesOn()`, and returns what it achieved. */
const ATTACKS = {
  /** The largest reply that needs no token, which they never read. */
  documents: (rival, goesOn) => strangersAsk(rival.backEndPort, "/openapi.json", { initialWindowSize: 0 }, goesOn),
  /** The one route without a token that asks the database. */
  probes: (rival, goesOn) => strangersAsk(rival.backEndPort, "/ready", {}, goesOn),
  /** Fair trades of one cent, as many as it can. */
  async crumbs(rival, goesOn) {
    let authorized = 0;
    const trade = async () => {
      const offers = await rival.trades(TRADES_IN_A_MESSAGE);
      const append = await rival.append(offers.map(({ path, expires_ms }) => initiation(movesOf(rival.account, path), expires_ms)));
      const [answers] = await Promise.all([rival.desk.askAll(offers.map((offer, place) => ({ offer: { ...offer, append: append.id, place } }))), rival.submit(append)]);
      authorized += answers.filter(({ Ok }) => Ok).length;
    };
    await Promise.all(range(10).map(async () => { while (goesOn()) await trade(); }));
    return { authorized };
  },
  /** One offer sent again and again, and as many others as it can get authorized. It initiates none. */
  async authorizations(rival, goesOn) {
    let authorized = 0;
    const once = rival.desk.seal({ ask: [{ offer: (await rival.trades(1))[0] }] });
    const replay = () => rival.desk.send(once);
    const offer = async () => {
      const answers = await rival.desk.askAll((await rival.trades(TRADES_IN_A_MESSAGE)).map((offer) => ({ offer })));
      authorized += answers.filter(({ Ok }) => Ok).length;
    };
    await Promise.all(range(200).map(async (place) => { while (goesOn()) await (place % 4 ? offer : replay)(); }));
    return { authorized };
  },
  /** A customer of the honest firm, with one cent at a time, sends a hundred remittances at once. */
  async cent(rival, goesOn) {
    const request = { from: "pest", firm: "north", to: "sink", amount: "0.01", asset: "USD", payee_asset: "KES" };
    const send = () => {
      const headers = { authorization: `Bearer ${rival.north.token}`, "idempotency-key": randomHex(12) };
      return http(`${rival.north.url}/v1/remittances`, { method: "POST", headers, body: request });
    };
    let cents = 0;
    for (; goesOn(); cents++) {
      await rival.pay((await rival.coins(1, 1))[0], [[keyOf(rival.north.pest), USD, 1]]);
      await sleep(200);
      await Promise.all(range(100).map(send));
    }
    return { cents };
  },
  /** 5,000 copies at a time of one trade that must wait. */
  async intake(rival, goesOn) {
    const once = rival.desk.seal({ ask: [{ offer: await rival.stuckTrade() }] });
    let sent = 0;
    const flood = async () => { for (; goesOn(); sent++) await rival.desk.send(once).catch(() => {}); };
    await Promise.all(range(5_000).map(flood));
    return { sent };
  },
  /** The same on 2,000 connections, with the longest message that is read. */
  async padding(rival, goesOn) {
    const once = rival.desk.seal({ ask: Array(TRADES_IN_A_MESSAGE).fill({ offer: await rival.stuckTrade() }) });
    let sent = 0;
    const flood = async () => { for (; goesOn(); sent++) await rival.desk.send(once).catch(() => {}); };
    // A connection is read slowly until a short message has shown whose it is.
    const short = rival.desk.seal("hello");
    await Promise.all(range(2_000).map(() => rival.desk.send(short)));
    await Promise.all(range(2_000).map(flood));
    return { sent };
  },
  /** Remittances that it announces with the longest details, and never pays. */
  async announcements(rival, goesOn) {
    const details = Object.fromEntries(range(16).map(() => [randomHex(128), randomHex(128)]));
    const path = { price: CENT, via: rival.account, received: CENT, to: rival.deskAccount };
    let accepted = 0;
    const announce = async () => (await rival.desk.ask({ offer: rival.offer(path, { announcement: { salt: randomHex(32), id: randomHex(16), payee: "pest", details } }) })).Ok;
    await Promise.all(range(100).map(async () => { while (goesOn()) if (await announce()) accepted++; }));
    return { accepted };
  },
  async harvest(rival, goesOn) {
    const [names, tried] = [new Set(), { count: 0 }];
    const questions = () => range(64).map(() => ({ look_up: { payee: `c${tried.count++ % NAMES}` } }));
    const ask = async () => (await rival.desk.askAll(questions())).forEach(({ Ok }) => names.add(Ok?.name));
    await Promise.all(range(32).map(async () => { while (goesOn()) await ask(); }));
    return { asked: tried.count, names: names.size - names.has(undefined) };
  },
  /** Up to `--dust` outputs of one cent a second, to one of south's customers. */
  async dust(rival, goesOn) {
    let [outputs, worth] = [0, 254 * 10_000];
    const [dust, coins] = [Array(254).fill([keyOf(rival.victim), USD, 1]), await rival.coins(Math.ceil(rival.dust / 254), worth)];
    await Promise.all(coins.map(async (coin, place) => {
      await sleep((1_000 * place) / coins.length);
      for (let left = worth - 254; goesOn(); left -= 254, outputs += 254) [coin] = await Promise.all([rival.pay(coin, [[rival.key, USD, left], ...dust]), sleep(1_000)]);
    }));
    return { outputs };
  },
  /** 508,000 such outputs, as fast as the network takes them. */
  async burst(rival) {
    return rival.shower(() => rival.victim);
  },
  /** As many, to 10,000 customers in turn. */
  async spray(rival) {
    return rival.shower((place) => rival.staff[place % NAMES]);
  },
  /** A wallet pays each of 10,000 customers once. */
  async payroll(rival) {
    return rival.shower((place) => rival.staff[place % NAMES], { coins: Math.ceil(NAMES / 254), rounds: 1 });
  },
};

/** The p99 in milliseconds of south's own payments, and of north's remittances through south's desk. */
async function honestWaits({ north, south }, seconds) {
  const measure = async (firm, path, request) => {
    const [waits, end] = [[], Date.now() + 1_000 * seconds];
    await Promise.all(range(HONEST_PAYERS).map(async (payer) => {
      for (await sleep(Math.random() * 500); Date.now() < end; await sleep(Math.random() * 500)) {
        const began = Date.now();
        const { status } = await firm.settle(path, { from: `payer${payer}`, to: "sink", amount: "25", asset: "USD", ...request });
        waits.push(status === "confirmed" ? Date.now() - began : Infinity);
      }
    }));
    return Float64Array.from(waits).sort()[Math.ceil(0.99 * waits.length) - 1];
  };
  const [payments, remittances] = await Promise.all([measure(south, "/v1/payments"), measure(north, "/v1/remittances", { firm: "north", payee_asset: "KES" })]);
  return { payments, remittances };
}

async function setUp(site, options) {
  const network = await startNetwork(site);
  const open = (name) => (options.sqlite ? sqliteFile(site, name) : startPostgres(site, `${name}-postgres`));
  const north = new Firm(site, network, "north", await open("north"), { remittances: 'default_desk = "south"' });
  const south = new Firm(site, network, "south", await open("south"), { remittances: 'desk_customer = "desk"' });
  for (const firm of [north, south]) {
    await firm.setUp([north, south, { name: "west", gateways: [] }]);
    await Promise.all(["sink", "pest"].map((id) => firm.addCustomer(id)));
    await Promise.all(range(HONEST_PAYERS).map((payer) => firm.addCustomer(`payer${payer}`, {}, { USD: "1000000" })));
  }
  await south.importCustomers(range(NAMES).map((number) => `c${number},,Name ${number}`));
  for (const _ of range(10)) await south.addCustomer("desk", {}, { KES: "10000000" });
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "129.25" });

  const [rival, [{ url, partnerUrl }]] = [await Rival.join(site, network, "1000000"), south.gateways];
  const setting = { ...rival.setting, deskUrl: partnerUrl, deskAccount: await rival.linkTo("south", partnerUrl).account(), backEndPort: url };
  await network.wallet("issue", "mint", rival.address, "100000000", "USD");
  setting.north = { url: north.gateways[0].url, token: north.token, pest: north.customers.get("pest") };
  Object.assign(setting, { victim: south.customers.get("pest"), staff: range(NAMES).map((number) => south.customers.get(`c${number}`)), dust: +options.dust });
  return { firms: { north, south }, setting };
}

async function measure(site, options, attacks) {
  const [{ firms, setting }, seconds] = [await setUp(site, options), +options.seconds];
  const pids = Object.values(firms).map(({ gateways }) => gateways[0].pid);
  const megabytes = (field) => pids.map((pid) => readFileSync(`/proc/${pid}/status`, "utf8").match(`${field}:\\s+(\\d+)`)[1] / 1024);
  for (const attack of attacks) {
    const quiet = await honestWaits(firms, seconds);
    // This sets the peak back to what is in use now.
    for (const pid of pids) writeFileSync(`/proc/${pid}/clear_refs`, "5");
    const before = megabytes("VmRSS");
    const attacker = new Worker(new URL(import.meta.url), { workerData: { attack, setting, endMs: Date.now() + 1_000 * seconds } });
    const [attacked, [achieved]] = await Promise.all([honestWaits(firms, seconds), once(attacker, "message")]);
    await attacker.terminate();
    const growth_mb = Math.round(Math.max(...megabytes("VmHWM").map((peak, place) => peak - before[place])));
    const holds = growth_mb < 200 && Object.keys(quiet).every((kind) => attacked[kind] <= 2 * quiet[kind]);
    console.log(JSON.stringify({ attack, holds, quiet_p99_ms: quiet, attacked_p99_ms: attacked, growth_mb, achieved, machine_load: loadavg()[0] }));
    if (!holds) process.exitCode = 1;
  }
}

if (isMainThread) {
  const flags = { seconds: { type: "string", default: "15" }, dust: { type: "string", default: "20000" }, sqlite: { type: "boolean" } };
  const { values, positionals } = parseArgs({ options: flags, allowPositionals: true });
  const site = await Site.open();
  await measure(site, values, positionals.length ? positionals : Object.keys(ATTACKS)).finally(() => site.close());
} else {
  parentPort.postMessage(await ATTACKS[workerData.attack](new Attacker(workerData.setting), () => Date.now() < workerData.endMs));
}
