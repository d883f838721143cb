// One asset of a wallet: payers queue here for outputs, and the purse is kept in step with the nodes.

import type { LargestOutputs, Outcome } from "./api.js";
import { TrellisError, check } from "./error.js";
import { Guard } from "./guard.js";
import type { History } from "./history.js";
import { addressOf } from "./keys.js";
import type { Network } from "./network.js";
import { PATIENCE_MS } from "./nodes.js";
import type { Output } from "./payment.js";
import { type Choice, type Coin, NONE_UNLISTED, Purse, type Reservation, totalOf } from "./purse.js";
import type { Standing } from "./standing.js";

/** Money that others paid in is noticed this often, and whenever the wallet is short. */
const LISTING_LIFE_MS = 30_000;
const PROOFS_AT_ONCE = 8;

export class Account {
  readonly purse = new Purse();
  readonly guard: Guard;
  /** Payers are served in order, so that small payments cannot starve a large one. */
  #queue: Promise<unknown> = Promise.resolve();
  #waiting = 0;
  #wakes = 0;
  #onWake = () => {};
  #listAgainAtMs = 0;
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
    /** Sees through the payments that an error left without an answer. Says whether there were any. */
    private readonly resumeAbandoned: () => Promise<boolean>,
  ) {
    this.guard = new Guard(network, owner, asset, this.purse, history, standing);
  }

  /** Sets outputs aside. Where that would take too many, it hands some to `merge` first. */
  reserve(
    need: { spend: bigint; least: bigint; maxInputs: number; maxChange: number },
    merge: (reservation: Reservation, expiryMs: number) => void,
  ): Promise<{ reservation: Reservation; expiryMs: number }> {
    // Issuing spends an output too, so an issuer that spent its last could never issue again.
    const { issuer } = this.network.rulebook.assets[this.asset]!;
    const keep = issuer.need === 1 && issuer.keys.map(addressOf).includes(this.owner) ? 1n : 0n;
    const takeTurn = async () => {
      await this.guard.outwaitFollowers();
      for (let hasListed = false, hasDoubted = false; ;) {
        const expiryMs = await this.network.expiryMs();
        if (this.#isDoubted || performance.now() >= this.#listAgainAtMs) {
          await this.#list();
          hasListed = true;
        }
        const wakes = this.#wakes;
        const { kind, baton } = await this.guard.role(expiryMs);
        // A listing without the baton is stale or false, so the next node gets one try.
        if (!hasDoubted && baton && this.purse.misses(baton)) {
          hasDoubted = true;
          this.doubt();
          continue;
        }
        const whole = { ...need, keep, baton, waiting: this.#waiting };
        let choice: Choice = { kind: "wait" };
        if (kind === "leader" || kind === "follower") choice = this.purse.choose(whole, performance.now());
        else if (kind === "empty_handed" && this.purse.inFlight === 0) choice = { kind: "short", available: 0n };
        if (choice.kind === "wait") {
          if (kind === "waiting" && (await this.resumeAbandoned())) continue;
          if (wakes === this.#wakes) await new Promise<void>((resolve) => (this.#onWake = resolve));
        } else if (choice.kind === "list_more") {
          await this.#listMore();
        } else if (choice.kind === "short") {
          // If it has the amount itself, what it lacks is enough for change.
          const needed = choice.available < need.spend ? need.spend + keep : totalOf(whole);
          const message = `the wallet needs ${needed} units of asset ${this.asset} but has ${choice.available}`;
          if (hasListed) throw new TrellisError("insufficient", message);
          this.#listAgainAtMs = 0;
        } else {
          const isBusy = this.#waiting > 1 || this.purse.inFlight > 0;
          const reservation = choice;
          this.purse.reserve(reservation);
          if (baton) {
            await this.guard
              .lead(expiryMs, isBusy)
              .catch((error) => (this.release(reservation), Promise.reject(error)));
          }
          if (choice.kind === "spend") return { reservation: choice, expiryMs };
          merge(choice, expiryMs);
        }
      }
    };
    this.#waiting++;
    const turn = this.#queue.then(takeTurn).finally(() => this.#waiting--);
    this.#queue = turn.catch(() => {});
    return turn.catch(async (error) => {
      // It may have been the last of a rush.
      await this.restIfIdle();
      throw error;
    });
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

  /** These are in an exchange, so nobody is to wait for the baton if it is among them. */
  lend(coins: Coin[]): void {
    this.guard.lend(coins);
    this.#wake();
  }

  async restIfIdle(): Promise<void> {
    if (this.#waiting === 0 && this.purse.inFlight === 0) await this.guard.rest();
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
    if (this.#isDoubted) this.network.nodes.moveOn();
    [this.#cursor, this.#lastListed, this.#isDoubted, this.#listAgainAtMs] = [null, undefined, false, 0];
    await this.#listMore((await this.network.tip()).as_of);
    this.#listAgainAtMs = performance.now() + LISTING_LIFE_MS;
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
      return { ...page, coins };
    });
    const { coins } = page;
    this.#lastListed = coins.at(-1);
    this.purse.add(coins);
    const last = page.next && coins.at(-1);
    this.purse.unlisted = last ? { total: BigInt(page.remaining), largest: last.amount } : NONE_UNLISTED;
    this.#cursor = page.next;
  }
}
