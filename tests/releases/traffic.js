// Orders of every common kind at a steady rate (open loop), and the check of what they were told.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { eventually } from "../gateway/processes.js";

const CUSTOMERS = Array.from({ length: 10 }, (_, number) => `c${number}`);
/** KES can be frozen, and USD cannot. */
const ASSETS = ["USD", "KES"];
const FUNDS = 1_000_000;
const RATE = 100;
const CHECKS_AT_ONCE = 64;

const pick = (list) => list[Math.floor(Math.random() * list.length)];
const outcome = ({ id, status, code, ledger, ledger_payment }) => ({ id, is: status ?? code, ledger, ledger_payment });

export class Traffic {
  #walletFailures = [];
  #phases = [];
  #orders = [];
  #walletPaid = 0;
  #isOver = false;
  #running;

  /** The last of `firms` is the desk. */
  constructor(firms, network) {
    Object.assign(this, { firms, network, desk: firms.at(-1) });
  }

  async start(ordersASecond) {
    const funds = Object.fromEntries(ASSETS.map((asset) => [asset, String(FUNDS)]));
    await Promise.all(this.firms.flatMap((firm) => CUSTOMERS.map((id) => firm.addCustomer(id, { name: `${id} of ${firm.name}` }, funds))));
    await this.desk.addCustomer("desk", {}, { KES: String(FUNDS * RATE) });
    await this.desk.call("PUT", "/v1/rates/USD/KES", { rate: String(RATE), fee: "0" });
    for (const name of ["payer", "payee"]) await this.network.wallet("new", name);
    await this.network.issue("payer", FUNDS, "KES");
    this.beginPhase("warming up");
    this.#running = Promise.all([this.#order(ordersASecond), this.#payFromAWallet()]);
  }

  beginPhase(name) {
    console.log(new Date().toISOString(), name);
    this.#phases.push({ name, waits: [], retries: {} });
  }

  async #order(ordersASecond) {
    for (const began = performance.now(); !this.#isOver; await sleep(5)) {
      for (let due; (due = began + (this.#orders.length * 1_000) / ordersASecond) <= performance.now(); ) this.#orders.push(this.#send(due));
    }
  }

  async #send(due) {
    const [firm, payee, key, phase] = [pick(this.firms), pick(this.firms), `order-${this.#orders.length}`, this.#phases.at(-1)];
    const body = { from: pick(CUSTOMERS), to: pick(CUSTOMERS), amount: Math.random() < 0.05 ? String(FUNDS * 9) : "1", asset: pick(ASSETS) };
    if (payee !== firm) body.firm = payee.name;
    if (body.firm && ![firm, payee].includes(this.desk) && body.asset === "USD" && body.amount === "1" && Math.random() < 0.5) body.payee_asset = "KES";
    const path = body.firm ? "/v1/remittances" : "/v1/payments";
    const heard = ({ retry, code }) => retry && (phase.retries[code] = (phase.retries[code] ?? 0) + 1);
    const answer = outcome(await firm.settle(path, body, { key, gateway: pick([0, 1]), heard }));
    phase.waits.push(performance.now() - due);
    return { firm, payee, key, path, body, answer, phase };
  }

  async #payFromAWallet() {
    while (!this.#isOver) {
      const paying = this.network.wallet("pay", "payer", "payee", "1", "KES", "--idempotency-key", `wallet-${this.#walletPaid}`);
      await paying.then(({ status }) => (this.#walletPaid += status === "confirmed"), (error) => sleep(200, this.#walletFailures.push(error)));
    }
  }

  async end() {
    this.#isOver = true;
    await this.#running;
    this.#orders = await Promise.all(this.#orders);
    for (const phase of this.#phases.filter(({ waits }) => waits.length)) {
      const waits = phase.waits.sort((left, right) => left - right);
      const [p50, p99, most] = [0.5, 0.99, 1].map((share) => (waits[Math.floor((waits.length - 1) * share)] / 1_000).toFixed(2));
      const ends = {};
      for (const { answer } of this.#orders.filter((it) => it.phase === phase)) ends[answer.is] = (ends[answer.is] ?? 0) + 1;
      console.log(`${phase.name}: ${waits.length} orders, p50 ${p50} s, p99 ${p99}, at most ${most}; ${JSON.stringify(ends)}; sent again after ${JSON.stringify(phase.retries)}`);
    }
    console.log(`The wallet paid ${this.#walletPaid} times, and failed ${this.#walletFailures.length} times.`, ...new Set(this.#walletFailures.map((it) => it.stderr)));
  }

  /** Each key keeps its answer, each payee's firm has had one webhook, and the balances are the sums of what was confirmed. */
  async check() {
    const unchecked = [...this.#orders];
    await Promise.all(Array.from({ length: CHECKS_AT_ONCE }, async () => {
      for (let it; (it = unchecked.pop()); ) assert.deepEqual(outcome(await it.firm.settle(it.path, it.body, { key: it.key })), it.answer);
    }));
    const paid = this.#orders.filter(({ answer }) => answer.is === "confirmed");
    for (const firm of this.firms) {
      const expected = Object.fromEntries(CUSTOMERS.map((id) => [id, { USD: FUNDS, KES: FUNDS }]));
      for (const { body } of paid.filter((it) => it.firm === firm)) expected[body.from][body.asset] -= Number(body.amount);
      for (const { body } of paid.filter((it) => it.payee === firm)) expected[body.to][body.payee_asset ?? body.asset] += body.payee_asset ? RATE : Number(body.amount);
      for (const [id, { USD, KES }] of Object.entries(expected)) assert.deepEqual(await firm.balances(id), { USD: USD.toFixed(2), KES: KES.toFixed(2) });

      const sent = paid.filter((it) => it.payee === firm && it.body.firm).map(({ answer }) => answer.ledger_payment);
      const told = () => [...firm.receiver.events.values()].filter(({ type }) => type === "remittance.received").map(({ data }) => data.ledger_payment);
      await eventually(`${firm.name} has its webhooks`, () => told().length >= sent.length);
      assert.deepEqual([told().sort(), firm.receiver.faults], [sent.sort(), []]);
    }
    assert.match(JSON.stringify(await this.network.wallet("balance", "payee")), new RegExp(`"${this.#walletPaid}.00"`));
  }
}
