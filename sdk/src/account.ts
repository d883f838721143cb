// One asset of a wallet: payers queue here for outputs, and the purse is kept in step with the nodes.

import type { LargestOutputs, Outcome } from "./api.js";
import { TrellisError, check } from "./error.js";
import { Guard, type Role } from "./guard.js";
import type { History } from "./history.js";
import { addressOf } from "./keys.js";
import type { Network } from "./network.js";
import { PATIENCE_MS } from "./nodes.js";
import type { Output } from "./payment.js";
import { type Choice, type Coin, NONE_UNLISTED, Purse, type Reservation, totalOf } from "./purse.js";
import type { FullRecord } from "./records.js";
import type { Standing } from "./standing.js";

/** Money that others paid in is noticed this often, and whenever the wallet is short. */
const LISTING_LIFE_MS = 30_000;
const PROOFS_AT_ONCE = 8;

export interface Want {
  spend: bigint;
  maxInputs: number;
  maxChange: number;
  isExchange: boolean;
}

export interface Reserved {
  reservation: Reservation;
  expiryMs: number;
  /** Its payment must `follow`. */
  follows: boolean;
}

/** A payment that is signed and reserved, and that nobody has seen or recorded. */
interface Follower {
  name: string;
  record: FullRecord;
  onLed(leader?: string): void;
}

/** What an account needs of its wallet. */
interface Sender {
  /** Signs and sends a payment whose outputs are all change. */
  payItself(reservation: Reservation, expiryMs: number): void;
  /** Sees through the payments that an error left without an answer. Says whether there were any. */
  resumeAbandoned(): Promise<boolean>;
}

export class Account {
  readonly purse = new Purse();
  readonly guard: Guard;
  /** The next leader takes them all. */
  readonly followers = new Set<Follower>();
  /** The last payer read the history and became a follower, and the next was waiting already. */
  #hasLooked = false;
  /** Payers are served in order, so that small payments cannot starve a large one. */
  #queue: Promise<unknown> = Promise.resolve();
  #waiting = 0;
  #wakes = 0;
  #onWake = () => {};
  #listAgainAtMs = 0;
  #listings = 0;
  /** The URL of the node that gave the listing. */
  #lister = "";
  /** Where the listing goes on. */
  #cursor: string | null = null;
  #lastListed: Coin | undefined;
  /** Something showed that the purse holds what the ledger does not. */
  #isDoubted = false;
  /** The latest ledger known to have confirmed one of its payments. */
  #confirmedIn = 0;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    readonly asset: number,
    history: History,
    standing: Standing,
    private readonly sender: Sender,
  ) {
    this.guard = new Guard(network, owner, asset, this.purse, history, standing);
  }

  /** Sets outputs aside for an order. Where that would take too many, it has some merged first. */
  reserve(want: Want): Promise<Reserved> {
    this.#waiting++;
    return this.#inTurn(() => this.#reserve(want).finally(() => this.#waiting--));
  }

  /**
   * Leaves a signed payment to the next leader, and gives that one's name, or none if its own input has become the baton. After
   * an error, no leader has it or will.
   */
  async follow(name: string, record: FullRecord): Promise<string | undefined> {
    let follower!: Follower;
    const led = new Promise<string | undefined>((onLed) => this.followers.add((follower = { name, record, onLed })));
    this.#wake();
    // By this turn the orders that were waiting have had theirs. If none has led, the baton goes alone.
    const escort = async () => {
      while (this.followers.has(follower)) {
        const { expiryMs, role, wakes } = await this.#look();
        if (role.baton) this.#escort(role.baton, expiryMs);
        else if (this.followers.has(follower)) await this.#awaitChange(role, wakes);
      }
      return led;
    };
    return Promise.race([led, this.#inTurn(escort)]).catch((error) =>
      this.followers.delete(follower) ? Promise.reject(error) : led,
    );
  }

  /** The network's least amount of an output. */
  get least(): bigint {
    return BigInt(this.network.rulebook.junk.min_amounts[this.asset] || 1);
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const turn = this.#queue.then(work);
    this.#queue = turn.catch(() => {});
    return turn;
  }

  async #reserve({ isExchange, ...want }: Want): Promise<Reserved> {
    // Issuing spends an output too, so an issuer that spent its last could never issue again.
    const { issuer } = this.network.rulebook.assets[this.asset]!;
    const keep = issuer.need === 1 && issuer.keys.map(addressOf).includes(this.owner) ? 1n : 0n;
    await this.guard.outwaitFollowers();
    for (let listings = this.#listings, hasDoubted = false; ;) {
      const { expiryMs, role, wakes } = await this.#look();
      const [{ kind, baton }, nowMs] = [role, performance.now()];
      // A listing without the baton is stale or false, so the next node gets one try.
      if (!hasDoubted && baton && this.purse.misses(baton)) {
        hasDoubted = true;
        this.doubt();
        continue;
      }
      const need = { ...want, keep, least: this.least, waiting: this.#waiting };
      // An order follows if another waits behind it to lead. An exchange always tries to, since the other party can hold it up.
      const mayFollow = baton
        ? baton.amount >= need.least && (isExchange || this.#waiting > 1)
        : isExchange && kind === "waiting";
      const following = mayFollow ? this.purse.spendSparing(baton, need, nowMs) : undefined;
      let choice: Choice = following ?? (baton ? this.purse.choose({ ...need, baton }, nowMs) : { kind: "wait" });
      if (kind === "empty_handed" && this.purse.inFlight === 0) choice = { kind: "short", available: 0n };
      if (choice.kind === "spend") {
        this.purse.reserve(choice);
        this.#hasLooked = Boolean(following && baton) && this.#waiting > 1;
        return { reservation: choice, expiryMs, follows: Boolean(following) };
      } else if (choice.kind === "merge") {
        this.purse.reserve(choice);
        this.sender.payItself(choice, expiryMs);
      } else if (choice.kind === "wait") {
        // It may be their change that it waits for.
        if (baton) this.#escort(baton, expiryMs);
        await this.#awaitChange(role, wakes);
      } else if (choice.kind === "list_more") {
        await this.#listMore();
      } else {
        // If it has the amount itself, what it lacks is enough for change.
        const needed = choice.available < need.spend ? need.spend + keep : totalOf(need);
        const message = `the wallet needs ${needed} units of asset ${this.asset} but has ${choice.available}`;
        if (this.#listings > listings) throw new TrellisError("insufficient", message);
        this.#listAgainAtMs = 0;
      }
    }
  }

  /** What the payer whose turn it is goes by. */
  async #look(): Promise<{ expiryMs: number; role: Role; wakes: number }> {
    const expiryMs = await this.network.expiryMs();
    if (this.#isDoubted || performance.now() >= this.#listAgainAtMs) await this.#list();
    const [wakes, hasLooked] = [this.#wakes, this.#hasLooked];
    this.#hasLooked = false;
    const awaitsALeader = (output: number) =>
      [...this.followers].some(({ record }) => record.coins.some(({ number }) => number === output));
    const role = await this.guard.role(this.least, hasLooked, awaitsALeader);
    for (const follower of role.baton ? [] : this.followers) {
      if (this.guard.isAmong(follower.record.coins) && this.followers.delete(follower)) follower.onLed();
    }
    return { expiryMs, wakes, role };
  }

  async #awaitChange({ kind }: Role, wakes: number): Promise<void> {
    if (kind === "waiting" && (await this.sender.resumeAbandoned())) return;
    check(
      kind !== "empty_handed" || this.purse.inFlight > this.followers.size,
      "unavailable",
      "no output is free to be the baton",
    );
    if (wakes === this.#wakes) await new Promise<void>((resolve) => (this.#onWake = resolve));
  }

  /** Gives any followers a leader that only passes the baton on. */
  #escort(baton: Coin, expiryMs: number): void {
    if (this.followers.size === 0) return;
    const reservation = { coins: [baton], change: [baton.amount] };
    this.purse.reserve(reservation);
    this.sender.payItself(reservation, expiryMs);
  }

  /**
   * Throws unless `coins` hold what a node said. A false amount only unbalances a payment that this wallet makes alone, but
   * in an exchange the other party could take the difference.
   */
  async prove(coins: Coin[]): Promise<void> {
    const proveOne = async ({ number, amount }: Coin) => {
      const output = await this.network.origins.prove(number);
      const isTrue = this.isOwn(output) && output.amount === amount;
      if (!isTrue) this.doubt();
      if (!isTrue) await this.guard.disown([{ number }]);
      check(isTrue, "unproved", `a node has lied about this wallet's output ${number}; strike it from the list`);
    };
    for (let done = 0; done < coins.length; done += PROOFS_AT_ONCE) {
      await Promise.all(coins.slice(done, done + PROOFS_AT_ONCE).map(proveOne));
    }
  }

  /** Has the next payer ask for a new listing. */
  doubt(): void {
    this.#isDoubted = true;
  }

  #wake(): void {
    this.#wakes++;
    this.#onWake();
  }

  /** Gives back outputs for which nothing was signed. */
  release(reservation: Reservation): void {
    this.purse.settle(reservation);
    this.#wake();
  }

  settle(reservation: Reservation, outputs: Output[], outcome: Outcome): void {
    if (outcome.status === "rejected") this.doubt();
    if (outcome.status !== "confirmed") return this.release(reservation);
    this.#confirmedIn = Math.max(this.#confirmedIn, outcome.ledger);
    this.purse.settle(reservation, this.changeOf(outputs, outcome));
    this.#wake();
  }

  /** A payment's fate cannot be learned. Its outputs stay reserved, but nobody is to wait for its change. */
  abandon(reservation: Reservation): void {
    this.purse.settle({ coins: [], change: reservation.change });
    this.#wake();
  }

  /** What a payment with these outputs gave the account. */
  changeOf(outputs: Output[], outcome: Outcome): Coin[] {
    if (outcome.status !== "confirmed") return [];
    const numbered = outputs.map((output, place) => ({ ...output, number: outcome.first_output + place }));
    return numbered.filter((output) => this.isOwn(output));
  }

  isOwn(output: Output): boolean {
    return output.owner === this.owner && output.asset === this.asset;
  }

  /** Replaces the free outputs by the largest that a node lists. */
  async #list(): Promise<void> {
    this.purse.forgetFree();
    // The node that gave a false listing would only give it again.
    if (this.#isDoubted) this.network.nodes.movePast(this.#lister);
    [this.#cursor, this.#lastListed, this.#isDoubted, this.#listAgainAtMs] = [null, undefined, false, 0];
    await this.#listMore((await this.network.tip()).as_of);
    this.#listAgainAtMs = performance.now() + LISTING_LIFE_MS;
    this.#listings++;
  }

  /** Adds the listing's next page to the free outputs. It should reflect at least `ledger`. */
  async #listMore(ledger = 0): Promise<void> {
    const [began, wanted] = [performance.now(), Math.max(ledger, this.#confirmedIn)];
    const cursor = this.#cursor ? `&cursor=${this.#cursor}` : "";
    const path = `/v1/addresses/${this.owner}/outputs/largest?asset=${this.asset}${cursor}&limit=1000`;
    const page = await this.network.nodes.ask(async (node) => {
      const page = await node.get<LargestOutputs>(path);
      // An old listing can cost a refusal but no money, so it will do in the end.
      check(page.as_of >= wanted || performance.now() > began + PATIENCE_MS / 2, "unavailable", "its indexes lag");
      const coins = page.outputs.map(({ number, amount }) => ({ number, amount: BigInt(amount) }));
      const [last, before] = [coins.at(-1), this.#lastListed];
      const goesOn =
        !last ||
        !before ||
        last.amount < before.amount ||
        (last.amount === before.amount && last.number > before.number);
      // The earlier pages are then not to be believed either, so the listing starts again at the node that answers.
      if (!goesOn) this.#listAgainAtMs = 0;
      check(goesOn, "unavailable", "its list of outputs goes round in a circle");
      return { ...page, coins, url: node.url };
    });
    const { coins } = page;
    [this.#lastListed, this.#lister] = [coins.at(-1), page.url];
    this.purse.add(coins);
    const last = page.next && coins.at(-1);
    this.purse.unlisted = last ? { total: BigInt(page.remaining), largest: last.amount } : NONE_UNLISTED;
    this.#cursor = page.next;
  }
}
