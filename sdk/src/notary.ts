// Which of the nodes' answers to believe.
//
// Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays. A receipt
// proves a confirmation. Nothing proves a failure, so that takes witnesses: more nodes than firms may lie.

import type { Outcome, Tip } from "./api.js";
import type { Hex } from "./codec.js";
import { confirmationsIn } from "./confirmations.js";
import { UnknownRestart, check } from "./error.js";
import { type Genesis, networkOf } from "./genesis.js";
import { onSurvivorsWord, updateMap } from "./maps.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import type { Payment } from "./payment.js";
import { PresentChain } from "./present-chain.js";
import { type Header, type Receipt, type SealedRulebook, type Verifier, headerHash, paymentIn } from "./receipt.js";
import { seemsStalled } from "./staleness.js";
import { mapHash } from "./trust.js";

/** What the nodes have said of one payment. */
export interface Tally {
  /** By URL. */
  words: Map<string, Outcome>;
  /** A restart may have given it up. Its old receipt would still hold, so that takes witnesses too. */
  mayBeGivenUp: boolean;
  /** By URL, the ledger at which each node first seemed stalled. */
  stalledAt: Map<string, number>;
}

export function newTally(mayBeGivenUp: boolean): Tally {
  return { words: new Map(), mayBeGivenUp, stalledAt: new Map() };
}

/** A receipt costs about as much as this many payments in a ledger's list. */
const LISTED_PER_RECEIPT = 50;
const FEW_RECEIPTS = 4;
const LEDGERS_KEPT = 16;

/** A ledger whose seals have held. Its payments share that check. */
interface Sealed {
  header: Header;
  hash: Hex;
  receipts: number;
  /** All its payments, once they are cheaper than more receipts. They are asked of the node at `url`. */
  all?: { url: string; firstOutputs: Promise<Map<Hex, number> | undefined> };
}

interface Shown {
  receipt: Receipt;
  payment: Payment;
}

export class Notary {
  readonly witnesses: number;
  readonly network: Hex;
  readonly chain: PresentChain;
  /** So many firms include an honest one. */
  readonly #enoughFirms: number;
  /** Whether a node has been asked for changes of the trust map, since anything last hinted at one. */
  #isCurrent = false;
  /** By sequence, oldest first. */
  readonly #sealed = new Map<number, Sealed>();

  /** `verifier` should rely on no firm in particular, so that a wallet can pay while its own firm is stalled. */
  constructor(
    genesis: Genesis,
    nodes: Nodes,
    private readonly verifier: Verifier,
  ) {
    this.network = networkOf(genesis);
    this.#enoughFirms = Math.max(1, genesis.charter.safety_margin) + 1;
    this.chain = new PresentChain(nodes, verifier, this.#enoughFirms);
    this.witnesses = Math.min(this.#enoughFirms, nodes.round().length);
  }

  /**
   * The restarts that it has seen take effect, by the maps that they halted. If the network has returned to one of those maps,
   * another restart of it may be yet to come.
   */
  get crossed(): Hex[] {
    return [...this.verifier.crossed()].filter((map) => map !== mapHash(this.verifier.map));
  }

  hasRestartsBeyond(crossed: Hex[]): boolean {
    return this.verifier.restarts.some(({ map }) => !crossed.includes(map));
  }

  /** Takes a node's word for the fate of payment `id`. Throws unless a receipt or enough nodes bear it out. */
  async weigh({ words, mayBeGivenUp, stalledAt }: Tally, node: Node, id: Hex, word: Outcome): Promise<Outcome> {
    await this.chain.admit(node);
    // If it has said so before, the other nodes have had their turns in between.
    const insists = words.has(node.url) && areAlike(word, words.get(node.url)!);
    words.set(node.url, word);
    const agreeing = () => [...words.values()].filter((other) => areAlike(word, other)).length;
    const isWitnessed = agreeing() >= this.witnesses;
    const isInDoubt = mayBeGivenUp && this.chain.awaitsARestart;
    if (isWitnessed && (isInDoubt || word.status !== "confirmed")) await checkLive(stalledAt, node);
    // An only node is its own witness just where no honest node could give a proof.
    if (isWitnessed && (word.status !== "confirmed" || agreeing() > 1)) return word;
    if (word.status !== "confirmed") throw unwitnessed(word);
    const { header, first_output } = await this.#prove(node, id, word.ledger).catch(async (doubt) => {
      // The other nodes may be those that the restart left out.
      const isUnopposed = isWitnessed || (insists && agreeing() === words.size);
      if (!(doubt instanceof UnknownRestart && isUnopposed)) throw doubt;
      return (await this.#survivorsReceipt(node, id, word.ledger)).receipt;
    });
    if (mayBeGivenUp && !isWitnessed && !(await this.chain.hasKept(node, header))) throw unwitnessed(word);
    return { status: "confirmed", ledger: header.sequence, first_output };
  }

  /** The newest close time that the node can prove, by the seals of a quorum or else of a restart's survivors. */
  async provedTimeMs(node: Node): Promise<number> {
    const reader = await updateMap(node, this.verifier).then(
      () => this.verifier,
      (doubt) =>
        doubt instanceof UnknownRestart
          ? onSurvivorsWord(node, this.verifier, this.#enoughFirms, false)
          : Promise.reject(doubt),
    );
    const { sealed } = await node.get<{ sealed: SealedRulebook }>("/v1/rulebook");
    reader.verifyRulebook(sealed);
    return sealed.header.close_time_ms;
  }

  /** One for the payment `id` that a quorum has sealed, or else a restart's survivors. */
  anyReceipt(node: Node, id: Hex, ledger: number): Promise<Shown> {
    return this.#receipt(node, id, ledger).catch((doubt) =>
      doubt instanceof UnknownRestart ? this.#survivorsReceipt(node, id, ledger) : Promise.reject(doubt),
    );
  }

  async #prove(node: Node, id: Hex, ledger: number): Promise<Pick<Receipt, "header" | "first_output">> {
    const sealed = this.#sealed.get(ledger);
    if (sealed && sealed.receipts >= Math.max(FEW_RECEIPTS, sealed.header.confirmed_count / LISTED_PER_RECEIPT)) {
      sealed.all ??= { url: node.url, firstOutputs: confirmationsIn(node, sealed.header).catch(() => undefined) };
      // No node waits for a list that another is slow to give.
      const first_output = sealed.all.url === node.url ? (await sealed.all.firstOutputs)?.get(id) : undefined;
      if (first_output !== undefined) return { header: sealed.header, first_output };
    }
    return (await this.#receipt(node, id, ledger)).receipt;
  }

  /** The node's proof that `ledger` has applied the payment `id`. */
  async #receipt(node: Node, id: Hex, ledger: number): Promise<Shown> {
    try {
      if (!this.#isCurrent) await updateMap(node, this.verifier);
      const { receipt, payment } = await this.#fetch(node, id, ledger, this.verifier);
      const header = headerHash(receipt.header);
      let sealed = this.#sealed.get(receipt.header.sequence);
      if (sealed?.hash !== header) {
        check(this.verifier.isConvincedBy(receipt), "unproved", "its receipt has too few seals");
        this.#sealed.set(receipt.header.sequence, (sealed = { header: receipt.header, hash: header, receipts: 0 }));
        if (this.#sealed.size > LEDGERS_KEPT) this.#sealed.delete(this.#sealed.keys().next().value!);
        this.#isCurrent = this.verifier.hasMapOf(receipt.header);
      }
      sealed.receipts++;
      this.#isCurrent ||= this.verifier.hasMapOf(receipt.header);
      return { receipt, payment };
    } catch (error) {
      this.#isCurrent = false;
      throw error;
    }
  }

  /** The same, from beyond a restart that the wallet was not given. Its survivors' seals stand in for witnesses. */
  async #survivorsReceipt(node: Node, id: Hex, ledger: number): Promise<Shown> {
    const reader = await onSurvivorsWord(node, this.verifier, this.#enoughFirms, this.witnesses > 1).catch((doubt) => {
      throw doubt instanceof UnknownRestart
        ? new Refusal({ code: "unwitnessed", retry: false, message: doubt.message })
        : doubt;
    });
    const shown = await this.#fetch(node, id, ledger, reader);
    check(reader.isConvincedBy(shown.receipt), "unproved", "its receipt has too few seals");
    return shown;
  }

  /** Asks for the seals that `reader` needs, and checks all but those. */
  async #fetch(node: Node, id: Hex, ledger: number, reader: Verifier): Promise<Shown> {
    const path = `/v1/payments/${id}/receipt?ledger=${ledger}&map_after=${reader.sequence}`;
    const { receipt } = await node.get<{ receipt: Receipt }>(path);
    const proved = paymentIn(this.network, receipt);
    check(proved.id === id, "unproved", "its receipt is for another payment");
    return { receipt, payment: proved.payment };
  }
}

/**
 * Stalled nodes may be those that a restart has left out, so the last witness must be one that closes ledgers. If this
 * machine's clock is fast, its next ledger shows that.
 */
async function checkLive(stalledAt: Tally["stalledAt"], node: Node): Promise<void> {
  const tip = await node.get<Tip>("/v1/network");
  if (!stalledAt.has(node.url)) stalledAt.set(node.url, tip.as_of);
  check(!seemsStalled(tip) || tip.as_of > stalledAt.get(node.url)!, "unavailable", "it is stalled");
}

function unwitnessed({ status }: Outcome): Refusal {
  const message = `too few other nodes bear out its answer "${status}"`;
  return new Refusal({ code: "unwitnessed", retry: false, message });
}

/** Honest nodes can differ on why a payment has failed. */
function areAlike(one: Outcome, other: Outcome): boolean {
  if (one.status !== "confirmed") return other.status !== "confirmed";
  return other.status === "confirmed" && one.ledger === other.ledger && one.first_output === other.first_output;
}
