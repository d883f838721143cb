// Which of the nodes' answers to believe.
//
// Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays. A receipt
// proves a confirmation. Nothing proves a failure, so that takes witnesses: more nodes than firms may lie.

import type { Outcome } from "./api.js";
import type { Hex } from "./codec.js";
import { UnknownRestart, check } from "./error.js";
import { type Genesis, networkOf } from "./genesis.js";
import { updateMap } from "./maps.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import type { Payment } from "./payment.js";
import { type Receipt, type Verifier, headerHash, paymentIn } from "./receipt.js";

/** By URL, what the nodes have said of one payment. */
export type Tally = Map<string, Outcome>;

export class Notary {
  readonly witnesses: number;
  readonly network: Hex;
  /** Whether a node has been asked for changes of the trust map, since anything last hinted at one. */
  #isCurrent = false;
  /** The last header whose seals held. The payments of one ledger share that check. */
  #sealed: Hex | undefined;

  /** `verifier` should rely on no firm in particular, so that a wallet can pay while its own firm is stalled. */
  constructor(
    genesis: Genesis,
    nodes: Nodes,
    private readonly verifier: Verifier,
  ) {
    this.network = networkOf(genesis);
    this.witnesses = Math.min(Math.max(1, genesis.charter.safety_margin) + 1, nodes.round().length);
  }

  /** Takes a node's word for the fate of payment `id`. Throws unless a receipt or enough nodes bear it out. */
  async weigh(tally: Tally, node: Node, id: Hex, word: Outcome): Promise<Outcome> {
    tally.set(node.url, word);
    const agreeing = () => [...tally.values()].filter((other) => areAlike(word, other)).length;
    if (word.status !== "confirmed") {
      if (agreeing() >= this.witnesses) return word;
      throw new Refusal({
        code: "unwitnessed",
        retry: false,
        message: `too few other nodes bear out its answer "${word.status}"`,
      });
    }
    try {
      const { receipt } = await this.receipt(node, id, word.ledger);
      return { status: "confirmed", ledger: receipt.header.sequence, first_output: receipt.first_output };
    } catch (doubt) {
      // An only node is its own witness just where no honest node could give a proof that this wallet can check.
      if (agreeing() >= Math.max(this.witnesses, doubt instanceof UnknownRestart ? 1 : 2)) return word;
      throw doubt;
    }
  }

  /** The node's proof that `ledger` has applied the payment `id`. */
  async receipt(node: Node, id: Hex, ledger: number): Promise<{ receipt: Receipt; payment: Payment }> {
    try {
      if (!this.#isCurrent) await updateMap(node, this.verifier);
      const path = `/v1/payments/${id}/receipt?ledger=${ledger}&map_after=${this.verifier.sequence}`;
      const { receipt } = await node.get<{ receipt: Receipt }>(path);
      const [proved, header] = [paymentIn(this.network, receipt), headerHash(receipt.header)];
      check(proved.id === id, "unproved", "its receipt is for another payment");
      if (header !== this.#sealed) {
        check(this.verifier.isConvincedBy(receipt), "unproved", "its receipt has too few seals");
        [this.#sealed, this.#isCurrent] = [header, this.verifier.hasMapOf(receipt.header)];
      }
      return { receipt, payment: proved.payment };
    } catch (error) {
      this.#isCurrent = false;
      throw error;
    }
  }
}

/** Honest nodes can differ on why a payment has failed. */
function areAlike(one: Outcome, other: Outcome): boolean {
  if (one.status !== "confirmed") return other.status !== "confirmed";
  return other.status === "confirmed" && one.ledger === other.ledger && one.first_output === other.first_output;
}
