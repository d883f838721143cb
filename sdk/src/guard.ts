// How the ledger itself stops a wallet whose journal, or memory, is out of date.
//
// In each asset the journal names one of the wallet's outputs, the baton. The next payment, the leader, must spend it, and its
// first change is the next baton. A copy of the journal that lacks a leader names a baton that is spent, or about to be, so at
// most one of the two payments is ever applied. A journal without a baton takes the key's oldest unspent output, which is the
// same for every such journal, and which strangers cannot change.
//
// One leader a ledger would be slow. So orders that wait together become followers, which spend other outputs. They are signed
// before their leader and recorded with it, and nobody sees them until it is confirmed. So a copy that lacks a follower lacks
// its leader too.

import { type Outcome, type OutputReply, isUnspentAs } from "./api.js";
import { JournalBehind } from "./error.js";
import type { Also, Findings, History } from "./history.js";
import type { Network } from "./network.js";
import { type Node, sleep } from "./nodes.js";
import type { Coin, Purse } from "./purse.js";
import type { Baton, Standing } from "./standing.js";

const POLL_MS = 250;

/** The next payment must spend the baton, or follow one that does. It is `empty_handed` if no output is free to be the baton. */
export type Role = { kind: "with"; baton: Coin } | { kind: "waiting" | "empty_handed"; baton?: never };

/** One asset's. */
export class Guard {
  readonly #baton: Baton;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    private readonly asset: number,
    private readonly purse: Purse,
    private readonly history: History,
    private readonly standing: Standing,
  ) {
    this.#baton = standing.batons[asset] ??= { followersExpireMs: 0 };
  }

  /** For the payer whose turn it is. Unless the payer before `hasLooked`, it makes sure that the history has nothing new. */
  async role(least: bigint, hasLooked: boolean, awaitsALeader: (output: number) => boolean): Promise<Role> {
    const before = this.#baton.coin;
    if (before && this.purse.isTaken(before.number)) return { kind: "waiting" };
    const also = { isThorough: !before || BigInt(before.amount) < least, oldestOf: before ? undefined : this.asset };
    const oldest = before && hasLooked ? [] : (await this.#check(also)).oldest;
    const first = oldest.find(({ number }) => !this.purse.isLatelySpent(number));
    // A copy of the journal would take that output, whoever has reserved it here.
    if (first && this.purse.isTaken(first.number) && !awaitsALeader(first.number)) return { kind: "waiting" };
    if (first && !this.#baton.coin) {
      this.#baton.coin = { number: first.number, amount: `${BigInt(first.amount)}` };
      await this.standing.save();
    }
    const { coin } = this.#baton;
    if (!coin) return before ? this.role(least, false, awaitsALeader) : { kind: "empty_handed" };
    if (this.purse.isTaken(coin.number)) return { kind: "waiting" };
    return { kind: "with", baton: { number: coin.number, amount: BigInt(coin.amount) } };
  }

  /**
   * If release 0.2.0 left the journal in a rush, it may be a copy that lacks followers. This waits until they can only be in
   * the history, and looks there.
   */
  async outwaitFollowers(): Promise<void> {
    const closedAfterMs = this.#baton.followersExpireMs;
    if (closedAfterMs === 0) return;
    while ((await this.network.tip()).close_time_ms <= closedAfterMs) await sleep(POLL_MS);
    await this.#check({ isThorough: true, closedAfterMs });
    this.#baton.followersExpireMs = 0;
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
      await this.standing.save();
    }
  }

  /** The payment that carried the baton has failed. */
  async #takeBack(outcome: Outcome): Promise<void> {
    const { coin } = this.#baton;
    if (!coin) return;
    const rejection = outcome.status === "rejected" ? outcome.rejection : undefined;
    const wasSpent = rejection?.reason === "spent_input" && rejection.input === coin.number;
    const replies = wasSpent ? [] : await this.#askOf(coin.number);
    const isSpent = wasSpent || replies.some(({ status }) => status === "spent");
    if (!isSpent && replies.some((it) => isUnspentAs(it, this.owner, this.asset, coin.amount))) return;
    // If it is not spent, a node made it up or a restart gave it up. Either way it has guarded nothing.
    const { isUnanimous } = await this.#check({ isThorough: true });
    if (isSpent && !isUnanimous) throw new JournalBehind([]);
    await this.disown([coin]);
  }

  /** What several nodes say of an output. A failure is recorded on the strength of it, so it waits for as many witnesses. */
  async #askOf(number: number): Promise<OutputReply[]> {
    const { nodes, notary } = this.network;
    const read = (node: Node) =>
      notary.chain.admitQuickly(node).then(() => node.get<OutputReply>(`/v1/outputs/${number}`));
    for (; ; await sleep(POLL_MS)) {
      const replies = await nodes.askAll(notary.witnesses, read);
      if (replies.length >= notary.witnesses || replies.some(({ status }) => status === "spent")) return replies;
    }
  }

  /** A node has made up one of these, or offered one that was spent already. */
  async disown(coins: { number: number }[]): Promise<void> {
    if (!this.isAmong(coins)) return;
    this.#baton.coin = undefined;
    await this.standing.save();
  }

  /** Whether the baton is one of these. */
  isAmong(coins: { number: number }[]): boolean {
    return coins.some(({ number }) => number === this.#baton.coin?.number);
  }

  async #check(also: Also = {}): Promise<Findings> {
    const found = await this.history.examine(also);
    if ((found.isPartial && also.isThorough) || found.unrecorded.length > 0) throw new JournalBehind(found.unrecorded);
    this.history.note(found, also);
    return found;
  }
}
