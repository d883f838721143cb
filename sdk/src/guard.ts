// How the ledger itself stops a wallet whose journal is out of date.
//
// In each asset the journal names one of the wallet's outputs, the baton. The next payment, the leader, must spend it, and its
// first change is the next baton. A copy of the journal that lacks a leader names a baton that is spent, or about to be, so at
// most one of the two payments is ever applied. A journal without a baton takes the key's oldest unspent output, which is the
// same for every such journal, and which strangers cannot change.
//
// One leader a ledger would be slow. So a leader that finds others waiting asks for a lease: once it is confirmed, followers may
// go without the baton, if they expire by the lease's end. The journal holds that time before the leader is sent, so any copy
// that could lack followers either lacks their leader too, or knows how long to wait for them.

import { type Outcome, isUnspentAs } from "./api.js";
import { JournalBehind } from "./error.js";
import type { Also, Findings, History } from "./history.js";
import type { Network } from "./network.js";
import { sleep } from "./nodes.js";
import type { Coin, Purse } from "./purse.js";
import type { Baton, Standing } from "./standing.js";

const POLL_MS = 250;
/** A lease ends this part of a payment's lifetime after its leader expires. */
const LIFETIME_PARTS = 8;

/** How the next payment may go. It is `empty_handed` if no output is free to be the baton. */
export type Role = { kind: "leader"; baton: Coin } | { kind: "follower" | "waiting" | "empty_handed"; baton?: never };

/** One asset's. */
export class Guard {
  readonly #baton: Baton;
  /** The journal's `followersExpireMs` when it was opened, until a ledger has closed after that. */
  #inheritedMs: number;
  #lease = { askedMs: 0, endsMs: 0 };
  /** The baton as it went into an exchange. The other party can hold that up until its expiry, so nobody waits for it. */
  #lent: number | undefined;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    private readonly asset: number,
    private readonly purse: Purse,
    private readonly history: History,
    private readonly standing: Standing,
  ) {
    this.#baton = standing.batons[asset] ??= { followersExpireMs: 0 };
    this.#inheritedMs = this.#baton.followersExpireMs;
  }

  /** For the payer whose turn it is. Unless there is a lease, it makes sure that the history has nothing new. */
  async role(expiryMs: number): Promise<Role> {
    const before = this.#baton.coin;
    const isAway = before && this.purse.isTaken(before.number);
    if (isAway && expiryMs <= this.#lease.endsMs) return { kind: "follower" };
    if (isAway && before.number !== this.#lent) return { kind: "waiting" };
    const { oldest } = await this.#check({ oldestOf: before ? undefined : this.asset });
    const first = oldest.find(({ number }) => !this.purse.isTaken(number));
    if (first && !this.#baton.coin) {
      this.#baton.coin = { number: first.number, amount: `${BigInt(first.amount)}` };
      await this.standing.save();
    }
    const { coin } = this.#baton;
    if (!coin) return before ? this.role(expiryMs) : { kind: "empty_handed" };
    if (this.purse.isTaken(coin.number)) return { kind: coin.number === this.#lent ? "follower" : "waiting" };
    return { kind: "leader", baton: { number: coin.number, amount: BigInt(coin.amount) } };
  }

  /**
   * If the journal was left during a lease, it may be a copy that lacks followers. This waits until they can only be in the
   * history, and looks there.
   */
  async outwaitFollowers(): Promise<void> {
    if (this.#inheritedMs === 0) return;
    await this.#check();
    while ((await this.network.tip()).close_time_ms <= this.#inheritedMs) await sleep(POLL_MS);
    await this.#check({ closedAfterMs: this.#inheritedMs });
    this.#inheritedMs = 0;
  }

  /** A leader is about to be drafted. */
  async lead(expiryMs: number, isBusy: boolean): Promise<void> {
    const lengthMs = Math.floor(this.network.genesis.charter.max_lifetime_ms / LIFETIME_PARTS);
    [this.#lease.askedMs, this.#lent] = [isBusy ? expiryMs + lengthMs : 0, undefined];
    if (this.#lease.askedMs <= this.#baton.followersExpireMs) return;
    this.#baton.followersExpireMs = this.#lease.askedMs;
    await this.standing.save();
  }

  /** These are in an exchange. */
  lend(coins: Coin[]): void {
    if (this.isAmong(coins)) this.#lent = this.#baton.coin?.number;
  }

  /**
   * Call it before an outcome is recorded. A failure is no answer to give if the journal is out of date: the order may have
   * been carried out by one of the payments that it lacks.
   */
  async admit(coins: Coin[], change: Coin[], outcome: Outcome): Promise<void> {
    const isLeader = this.isAmong(coins);
    if (outcome.status !== "confirmed") {
      await this.#check();
      if (isLeader) await this.#takeBack(outcome);
    } else if (isLeader) {
      const next = change.find(({ number }) => !this.purse.isTaken(number));
      this.#baton.coin = next && { number: next.number, amount: `${next.amount}` };
      this.#lease = { askedMs: 0, endsMs: Math.max(this.#lease.endsMs, this.#lease.askedMs) };
      await this.standing.save();
    }
  }

  /** The payment that carried the baton has failed. */
  async #takeBack(outcome: Outcome): Promise<void> {
    this.#endLease();
    const { coin } = this.#baton;
    if (!coin) return;
    const rejection = outcome.status === "rejected" ? outcome.rejection : undefined;
    if (rejection?.reason === "spent_input" && rejection.input === coin.number) throw new JournalBehind([]);
    const reply = await this.network.output(coin.number);
    if (reply.status === "spent") throw new JournalBehind([]);
    if (!isUnspentAs(reply, this.owner, this.asset, coin.amount)) await this.disown([coin]);
  }

  /** A node has made up one of these. */
  async disown(coins: { number: number }[]): Promise<void> {
    if (!this.isAmong(coins)) return;
    this.#baton.coin = undefined;
    await this.standing.save();
  }

  /** Ends the lease of an account that has nothing to do, so that the journal can be opened again without a wait. */
  async rest(): Promise<void> {
    this.#endLease();
    if (this.#baton.followersExpireMs === this.#inheritedMs) return;
    this.#baton.followersExpireMs = this.#inheritedMs;
    await this.standing.save();
  }

  /** Whether the baton is one of these. */
  isAmong(coins: { number: number }[]): boolean {
    return coins.some(({ number }) => number === this.#baton.coin?.number);
  }

  #endLease(): void {
    this.#lease = { askedMs: 0, endsMs: 0 };
  }

  async #check(also?: Also): Promise<Findings> {
    const found = await this.history.examine(this.standing.checked, also);
    if (found.isBlind || found.unrecorded.length > 0) {
      this.#endLease();
      throw new JournalBehind(found.unrecorded);
    }
    // It may go down, so that a ledger which a node made up does not hide the history for ever.
    this.standing.checked = found.asOf;
    return found;
  }
}
