// A wallet: one key, the outputs that it owns, and a record of what it has signed.
//
// An idempotency key stands for one payment's bytes for ever. The wallet records them before anyone sees them, and never
// signs a second under the same key, so neither a crash nor a lying node can make it pay twice. If its journal lacks payments
// of its key, as after a restore, it decides no new idempotency key until `resume`.

import { base64 } from "@scure/base";
import { Account } from "./account.js";
import { sum } from "./amount.js";
import type { Outcome } from "./api.js";
import { type Hex, hash } from "./codec.js";
import { JournalBehind, TrellisError, check } from "./error.js";
import {
  type Counterparty,
  askForOffer,
  checkLeg,
  checkReference,
  checkSignedByOthers,
  firstLegOf,
  joinLegs,
  otherLeg,
} from "./exchange.js";
import { History } from "./history.js";
import { uniqueKeySet } from "./joint.js";
import type { Journal } from "./journal.js";
import { type Key, addressOf, checkNeedsSecret, keyOf } from "./keys.js";
import { forgotten } from "./lapse.js";
import type { Network } from "./network.js";
import { type Draft, Offers } from "./offers.js";
import { type Order, type Terms, checkAsset, fingerprint, termsOf } from "./order.js";
import {
  MAX_PARTS,
  type Freeze,
  type Payment,
  decodePayment,
  encodePayment,
  paymentId,
  signPayment,
} from "./payment.js";
import type { Coin, Reservation } from "./purse.js";
import { type FullRecord, Records } from "./records.js";
import { Standing } from "./standing.js";

export type Paid = { id: Hex } & Outcome;

/** What each side of an exchange may fill of its payment. */
const HALF = Math.floor(MAX_PARTS / 2);

const nothingOf = (asset: number): Terms => ({ asset, outputs: [], reference: new Uint8Array() });

/** The name of an order's record, and the hash of what was asked. */
interface Asked {
  name: string;
  request: Hex;
}

interface Signed {
  record: FullRecord;
  reservation: Reservation;
}

interface Sending {
  request: Hex;
  /** Resolves once the record is in the journal, and others may see its payment. Without a record, they never may. */
  released: Promise<FullRecord | undefined>;
  paid: Promise<Paid>;
}

export class Wallet {
  readonly address: string;
  /** By asset. Each is opened when it is first used. */
  readonly #accounts: Account[] = [];
  /** By idempotency key, while they have no outcome. */
  readonly #sending = new Map<string, Sending>();
  /** Likewise, those that an error has left without an outcome. Their outputs are still reserved. */
  readonly #abandoned = new Map<string, FullRecord>();
  readonly #offers = new Offers();
  readonly #history: History;

  private constructor(
    private readonly network: Network,
    private readonly key: Key,
    private readonly journal: Records,
    private readonly standing: Standing,
  ) {
    this.address = key.address;
    this.#history = new History(network, key.address, journal, standing, key.madeMs);
  }

  /** Payments that the journal shows to be unanswered are sent again at once. */
  static async open(network: Network, key: Key, journal: Journal): Promise<Wallet> {
    const wallet = new Wallet(network, key, new Records(journal), await Standing.load(journal));
    for (const [, record] of await wallet.journal.unanswered()) await wallet.#recordFollowers(record);
    for (const [name, record] of await wallet.journal.unanswered()) {
      // Its inputs are better left free: spending them is the only way to make it void.
      if (await network.isPostdated(decodePayment(base64.decode(record.payment)).expiryMs)) continue;
      wallet.#abandoned.set(name, record);
    }
    for (const [name, record] of wallet.#abandoned) wallet.#resume(name, record);
    return wallet;
  }

  /**
   * Carries out `order` at most once under `idempotencyKey`, and gives the final answer, now and on every later call
   * with that key. It waits out a stalled network. Ask for many at once, and they go into the same ledgers.
   */
  async pay(idempotencyKey: string, order: Order): Promise<Paid> {
    const terms = termsOf(order);
    return this.#once(idempotencyKey, "pay", [terms], async (asked) =>
      this.#signAlone(asked, await this.#draft(terms, MAX_PARTS, async (leg) => leg)),
    ).paid;
  }

  /**
   * Goes on after the error `journal_behind`, and gives the ids of the newest payments that the journal lacks. Their idempotency
   * keys stay unknown, and would be paid again. So first find out from the address's history which orders they were.
   */
  async resume(): Promise<Hex[]> {
    await this.network.tip();
    const also = { isThorough: true, batons: this.standing.batons };
    const found = await this.#history.examine(also);
    this.#history.note(found, also);
    // An unspent baton stays: a payment that the journal lacks may be on its way with it.
    for (const baton of Object.values(also.batons)) if (found.goneBatons.includes(baton.coin)) baton.coin = undefined;
    this.#accounts.forEach((account) => account.doubt());
    await this.standing.save();
    return found.unrecorded;
  }

  /**
   * As the issuer of a freezable asset, freezes an owner's outputs of it or thaws them. The order travels in a payment that
   * spends some of this wallet's own outputs of the asset and gives them back. Its key works as in `pay`.
   */
  async freeze(idempotencyKey: string, { asset, owner, frozen }: Freeze): Promise<Paid> {
    checkAsset(asset);
    const freezes = [{ asset, owner: addressOf(keyOf(owner)), frozen }];
    return this.#once(idempotencyKey, JSON.stringify(freezes), [], async (asked) => {
      const { assets } = await this.network.updateRulebook();
      const [rules, own] = [assets[asset], keyOf(this.address)];
      const isIssuer = rules?.freezable && rules.issuer.need === 1 && rules.issuer.keys.includes(own);
      check(isIssuer, "malformed", "only the issuer of a freezable asset can freeze it");
      check(keyOf(owner) !== own, "malformed", "an issuer that froze itself would have no output to spend on the thaw");
      const draft = await this.#draft(nothingOf(asset), MAX_PARTS, async (leg) => ({ ...leg, freezes }));
      return this.#signAlone(asked, draft);
    }).paid;
  }

  /**
   * Pays `gives` only if, in the same payment, the other party pays `wants`. This side signs first, so its outputs stay
   * reserved until the payment's expiry if the other never signs. After an error, call it again with the same key.
   */
  async exchange(idempotencyKey: string, gives: Order, wants: Order, counterparty: Counterparty): Promise<Paid> {
    return this.#exchange(idempotencyKey, termsOf(gives), termsOf(wants), counterparty);
  }

  async #exchange(idempotencyKey: string, gives: Terms, wants: Terms, counterparty: Counterparty): Promise<Paid> {
    const complete = async (leg: Payment, coins: Coin[]) => {
      await this.#account(gives.asset).prove(coins);
      const whole = await askForOffer(counterparty, leg, this.network);
      await checkLeg(this.network, this.address, this.#accounts, otherLeg(whole, leg), wants);
      return whole;
    };
    const { released, paid } = this.#once(idempotencyKey, "exchange", [gives, wants], async (asked) =>
      this.#sign(asked, await this.#draft(firstLegOf(gives, wants), HALF, complete), true),
    );
    // If it was not released, `paid` says why.
    const record = await released.catch(() => undefined);
    if (record && !record.outcome) await Promise.race([paid, counterparty.countersign(base64.decode(record.payment))]);
    return paid;
  }

  /**
   * The other side's first step in an `exchange`: if `draft` pays `wants`, adds `gives`. It signs nothing, and sets its
   * outputs aside for only a few seconds. A later offer under the same key replaces this one.
   */
  async offer(idempotencyKey: string, draft: Uint8Array, gives: Order, wants: Order): Promise<Uint8Array> {
    return this.#offer(idempotencyKey, decodePayment(draft), termsOf(gives), termsOf(wants));
  }

  async #offer(idempotencyKey: string, theirs: Payment, gives: Terms, wants: Terms): Promise<Uint8Array> {
    for (const terms of [gives, wants]) checkReference(theirs, terms);
    await checkLeg(this.network, this.address, this.#accounts, theirs, wants);
    this.#offers.withdraw(idempotencyKey);
    const offered = await this.#draft(gives, HALF, async (leg, coins) => {
      await this.#account(gives.asset).prove(coins);
      return joinLegs(theirs, leg, this.network);
    });
    this.#offers.add(idempotencyKey, offered, this.network.rulebook.charter.max_lifetime_ms);
    return encodePayment(offered.payment);
  }

  /** The other side's last step: if `signed` is what it offered under that key, signs it too and sends it. */
  async countersign(idempotencyKey: string, signed: Uint8Array): Promise<Paid> {
    const payment = decodePayment(signed);
    const id = paymentId(this.network.id, payment);
    return this.#once(idempotencyKey, `countersign ${id}`, [], async (asked) => {
      const offered = this.#offers.get(idempotencyKey);
      const isOffered = offered && paymentId(this.network.id, offered.payment) === id;
      check(isOffered, "unfair", "that is not the payment which this wallet last offered under that key");
      checkSignedByOthers(id, payment, this.address);
      check(this.#offers.take(idempotencyKey), "unavailable", "the offer lapsed, and its outputs have been used");
      return this.#sign(asked, { ...offered, payment }, false);
    }).paid;
  }

  #account(asset: number): Account {
    return (this.#accounts[asset] ??= new Account(this.network, this.address, asset, this.#history, this.standing, {
      payItself: (reservation, expiryMs) => this.#payItself(asset, reservation, expiryMs),
      resumeAbandoned: () => this.#resumeAll(asset),
    }));
  }

  #reserveAgain(record: FullRecord): Signed {
    const account = this.#account(record.asset);
    const own = decodePayment(base64.decode(record.payment)).outputs.filter((output) => account.isOwn(output));
    const coins = record.coins.map(({ number, amount }) => ({ number, amount: BigInt(amount) }));
    const reservation = { coins, change: own.map((output) => output.amount) };
    account.purse.reserve(reservation);
    return { record, reservation };
  }

  #resume(name: string, record: FullRecord): Sending {
    this.#abandoned.delete(name);
    return this.#start(name, record.request, async () => ({ ...this.#reserveAgain(record), isOld: true }));
  }

  /** Sees the abandoned payments in `asset` through, since they tie up outputs. Says whether there were any. */
  async #resumeAll(asset: number): Promise<boolean> {
    const abandoned = [...this.#abandoned].filter(([name, it]) => it.asset === asset && !this.#sending.has(name));
    const hasEnded = async ([name, record]: [string, FullRecord]) => {
      try {
        return Boolean(await this.#resume(name, record).paid);
      } catch (error) {
        if (!(error instanceof TrellisError && error.kind === "forgotten")) throw error;
        // Its inputs are spent, so it ties up nothing. But a payment that the journal lacks may be what spent the baton.
        if (this.#account(asset).guard.isAmong(record.coins)) throw new JournalBehind([]);
        return false;
      }
    };
    return (await Promise.all(abandoned.map(hasEnded))).includes(true);
  }

  #once(idempotencyKey: string, verb: string, orders: Terms[], sign: (asked: Asked) => Promise<Signed>): Sending {
    check(idempotencyKey.length > 0, "malformed", "the idempotency key is empty");
    const [name, request] = [`order/${idempotencyKey}`, fingerprint([this.network.id, this.address, verb], orders)];
    const checkSame = (earlier: Hex) =>
      check(
        earlier === request,
        "key_reused",
        `"${idempotencyKey}" was used for a different order; give each a key of its own`,
      );
    const sending = this.#sending.get(name);
    const abandoned = this.#abandoned.get(name);
    if (sending) checkSame(sending.request);
    if (abandoned) checkSame(abandoned.request);
    return (
      sending ??
      (abandoned && this.#resume(name, abandoned)) ??
      this.#start(name, request, async () => {
        const record = await this.journal.get(name);
        if (record) checkSame(record.request);
        return record ? { record, isOld: true } : sign({ name, request });
      })
    );
  }

  /** Records what `prepare` gives, and sees it through. After an error its outputs stay reserved: it may yet be applied. */
  #start(
    name: string,
    request: Hex,
    prepare: () => Promise<{ record: FullRecord; reservation?: Reservation; isOld?: boolean }>,
  ): Sending {
    const prepared = prepare();
    const released = prepared.then(({ record }) => (record.outcome ? record : this.#release(name, record)));
    const finish = async (): Promise<Paid> => {
      const { record, reservation, isOld = false } = await prepared;
      const [bytes, account] = [base64.decode(record.payment), this.#account(record.asset)];
      const payment = decodePayment(bytes);
      const id = paymentId(this.network.id, payment);
      const { notary, courier } = this.network;
      // A restart since then may have given up a ledger that had it.
      const isInDoubt = isOld && notary.hasRestartsBeyond(record.crossed ?? []);
      if (record.outcome && !(isInDoubt && record.outcome.status === "confirmed")) return { id, ...record.outcome };
      try {
        const deliver = async (it?: FullRecord): Promise<Outcome> => {
          if (!it) return { status: "expired" };
          return it.isHalfSigned ? this.network.watch(id, payment, isInDoubt) : courier.deliver(bytes, isInDoubt);
        };
        // If nodes have forgotten its leader, it must not be sent, but it may have been.
        const outcome = await released.then(deliver, (error) =>
          error?.kind === "forgotten" ? this.network.watch(id, payment, isInDoubt) : Promise.reject(error),
        );
        const { followers: _, leader: __, ...answered } = { ...record, outcome, crossed: notary.crossed };
        await Promise.all([
          outcome.status === "confirmed" &&
            this.journal.put(`confirmed/${id}`, { ...answered, payment: "", coins: [] }),
          reservation && account.guard.admit(reservation.coins, account.changeOf(payment.outputs, outcome), outcome),
        ]);
        await this.journal.put(name, answered);
        // It may have expired because a motion has raised a least amount.
        if (outcome.status === "expired") await this.network.updateRulebook().catch(() => {});
        if (outcome.status === "confirmed") {
          const { ledger, first_output } = outcome;
          for (const [place, { owner }] of payment.outputs.entries()) {
            if (owner === this.address) this.network.origins.hint(first_output + place, { id, ledger });
          }
        }
        if (reservation) account.settle(reservation, payment.outputs, outcome);
        return { id, ...outcome };
      } catch (error) {
        if (reservation) {
          this.#sending.delete(name);
          this.#abandoned.set(name, record);
          account.abandon(reservation);
        }
        throw error;
      }
    };
    const sending: Sending = {
      request,
      released,
      paid: finish().finally(() => this.#sending.get(name) === sending && this.#sending.delete(name)),
    };
    // Nobody need be waiting, as for a payment that was taken up again after a crash.
    for (const step of [sending.released, sending.paid]) step.catch(() => {});
    this.#sending.set(name, sending);
    return sending;
  }

  /** Gives the record once it is in the journal, and its leader is confirmed. It gives nothing if that leader has failed. */
  async #release(name: string, record: FullRecord): Promise<FullRecord | undefined> {
    if (record.leader === undefined) {
      await this.journal.put(name, record);
      await this.#recordFollowers(record);
      return record;
    }
    const abandoned = this.#abandoned.get(record.leader);
    const sending = this.#sending.get(record.leader) ?? (abandoned && this.#resume(record.leader, abandoned));
    const outcome = sending ? await sending.paid : (await this.journal.get(record.leader))?.outcome;
    if (!outcome) throw forgotten();
    return outcome.status === "confirmed" ? record : undefined;
  }

  async #recordFollowers({ followers = [] }: FullRecord): Promise<void> {
    await Promise.all(
      followers.map(async ([name, record]) => (await this.journal.get(name)) ?? this.journal.put(name, record)),
    );
  }

  /** For a payment that no other party signs. If it has the baton, it takes all the account's followers. */
  async #signAlone(asked: Asked, draft: Draft): Promise<Signed> {
    const { account, reservation } = draft;
    if (draft.follows || account.followers.size === 0 || !account.guard.isAmong(reservation.coins))
      return this.#sign(asked, draft, false);
    const followers = [...account.followers].map(({ name, record }): [string, FullRecord] => [
      name,
      { ...record, leader: asked.name },
    ]);
    // Leaders of other followers must be other payments, though two copies of one memory draw the same random bytes.
    const nonce = hash("wallet-nonce", new TextEncoder().encode(JSON.stringify([draft.payment.keySets, followers])));
    const record = this.#recordOf(
      asked,
      { ...draft, payment: { ...draft.payment, keySets: [{ need: 1, keys: [nonce] }] } },
      false,
    );
    for (const { onLed } of account.followers) onLed(asked.name);
    account.followers.clear();
    return { record: { ...record, followers }, reservation };
  }

  async #sign(asked: Asked, draft: Draft, isHalfSigned: boolean): Promise<Signed> {
    const [{ account, reservation }, record] = [draft, this.#recordOf(asked, draft, isHalfSigned)];
    // An output of an offer that had lapsed may have become the baton since.
    if (!draft.follows || account.guard.isAmong(reservation.coins)) return { record, reservation };
    const leader = await account
      .follow(asked.name, record)
      .catch((error) => (account.release(reservation), Promise.reject(error)));
    return { record: leader ? { ...record, leader } : record, reservation };
  }

  #recordOf({ request }: Asked, { payment, account, reservation }: Draft, isHalfSigned: boolean): FullRecord {
    const inputs = reservation.coins.map(({ number }) => number);
    const coins = reservation.coins.map(({ number, amount }) => ({ number, amount: `${amount}` }));
    try {
      const bytes = base64.encode(encodePayment(signPayment(this.network.id, payment, this.key, inputs)));
      return { request, payment: bytes, asset: account.asset, coins, isHalfSigned };
    } catch (error) {
      account.release(reservation);
      throw error;
    }
  }

  #payItself(asset: number, reservation: Reservation, expiryMs: number): void {
    const payment = this.#leg(nothingOf(asset), reservation, expiryMs);
    const request = paymentId(this.network.id, payment);
    const [name, draft] = [`merge/${request}`, { payment, account: this.#account(asset), reservation, follows: false }];
    this.#start(name, request, () => this.#signAlone({ name, request }, draft));
  }

  #leg({ asset, outputs, reference }: Terms, { coins, change }: Reservation, expiryMs: number): Payment {
    return {
      expiryMs,
      inputs: coins.map((coin) => coin.number),
      outputs: [...outputs, ...change.map((amount) => ({ owner: this.address, asset, amount }))],
      supplyChanges: [],
      signers: [this.address],
      spans: [],
      reference,
      keySets: [uniqueKeySet()],
      signatures: [],
    };
  }

  /** Reserves outputs for an order, and lets `complete` make a whole payment of that leg. */
  async #draft(
    terms: Terms,
    maxParts: number,
    complete: (leg: Payment, coins: Coin[]) => Promise<Payment>,
  ): Promise<Draft> {
    const { asset, outputs } = terms;
    for (const { owner } of outputs) checkNeedsSecret(owner);
    if (!this.network.rulebook.assets[asset]) {
      const { assets } = await this.network.updateRulebook();
      check(assets[asset], "malformed", `the network has no asset ${asset}`);
    }
    const account = this.#account(asset);
    check(outputs.length < maxParts, "malformed", `this order can have at most ${maxParts - 1} payees`);
    const { least } = account;
    const isAllowed = outputs.every(({ amount }) => amount >= least);
    check(isAllowed, "malformed", `the network allows no output of less than ${least} units of asset ${asset}`);
    const want = {
      spend: sum(outputs),
      maxInputs: maxParts,
      maxChange: maxParts - outputs.length,
      isExchange: maxParts === HALF,
    };
    const { reservation, expiryMs, follows } = await account.reserve(want).catch(async (error) => {
      if (error.kind !== "insufficient" || !(await this.#resumeAll(asset))) throw error;
      return account.reserve(want);
    });
    try {
      const payment = await complete(this.#leg(terms, reservation, expiryMs), reservation.coins);
      return { payment, account, reservation, follows };
    } catch (error) {
      account.release(reservation);
      throw error;
    }
  }
}
