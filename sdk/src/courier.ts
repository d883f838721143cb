// Getting payments to a final answer. A request stays open until then, and `fetch` takes a connection for each, so
// payments that are ready together travel together.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Answer, type ApiError, type Outcome, outcomeOf } from "./api.js";
import { Hedging } from "./hedging.js";
import { fateByInputs, forgotten } from "./lapse.js";
import { type Node, type Nodes, Refusal, isForGood, sleep, unavailable } from "./nodes.js";
import { type Notary, type Tally, newTally } from "./notary.js";
import { decodePayment, paymentId } from "./payment.js";

/** How long a node holds its reply while a payment is pending. */
const WAIT_MS = 10_000;
const GAP_MS = 100;
/** Even the largest payments then fit in a request's body. */
const MAX_BATCH = 128;
/** At each node. It allows one address only so many connections. */
const RECEIPTS_AT_ONCE = 16;

interface Parcel {
  bytes: Uint8Array;
  resolve(outcome: Outcome): void;
  reject(error: unknown): void;
  /** By URL, the nodes that refuse even to look at it, or have no more to say. */
  refusals: Map<string, unknown>;
  /** The URLs of the nodes that have called it `unknown`. */
  unknownAt: Set<string>;
  tally: Tally;
}

export class Courier {
  readonly #queue: Parcel[] = [];
  readonly #hedging = new Hedging();
  /** By URL, the ends of the queues in which answers wait to be weighed. */
  readonly #weighing = new Map<string, Promise<unknown>[]>();
  #isSending = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly notary: Notary,
  ) {}

  /** Sends the same bytes to one node after another until the notary believes a final answer, however long that takes. */
  deliver(bytes: Uint8Array, mayBeGivenUp = false): Promise<Outcome> {
    return new Promise((resolve, reject) => {
      this.#queue.push({
        bytes,
        resolve,
        reject,
        refusals: new Map(),
        unknownAt: new Set(),
        tally: newTally(mayBeGivenUp),
      });
      if (!this.#isSending) void this.#drain();
    });
  }

  async #drain(): Promise<void> {
    this.#isSending = true;
    while (this.#queue.length > 0) {
      while (this.#queue.length > 0) this.#dispatch(this.#queue.splice(0, MAX_BATCH));
      await sleep(GAP_MS);
    }
    this.#isSending = false;
  }

  #dispatch(parcels: Parcel[]): void {
    const open = new Set(parcels);
    this.nodes
      .race(
        this.#hedging,
        (node, isRetry) => this.#attempt(node, open, isRetry),
        () => false,
      )
      .catch((error) => open.forEach((parcel) => parcel.reject(error)));
  }

  /** Offers the node all that are still open, and fails unless that leaves none. */
  async #attempt(node: Node, open: Set<Parcel>, isRetry: boolean): Promise<void> {
    if (open.size === 0) return;
    const error = await this.#offer(node, open, isRetry).catch((error: unknown) => error);
    if (error instanceof Refusal && ["too_large", "malformed_payment"].includes(error.code) && open.size > 1) {
      // A token may allow fewer payments at once, and one malformed payment must not fail those beside it.
      const half = [...open].slice(open.size / 2);
      half.forEach((parcel) => open.delete(parcel));
      this.#dispatch(half);
    } else if (isForGood(error)) {
      open.forEach((parcel) => parcel.refusals.set(node.url, error));
    }
    const nodeCount = this.nodes.round().length;
    for (const parcel of open) {
      const { bytes, refusals, unknownAt } = parcel;
      if (!refusals.has(node.url) && !unknownAt.has(node.url)) continue;
      const fate = await fateByInputs(node, decodePayment(bytes)).catch(() => "open");
      if (fate === "expired") await this.#weigh(node, open, parcel, { status: fate });
      if (fate === "all_spent" && unknownAt.has(node.url)) refusals.set(node.url, forgotten());
      if (refusals.size === nodeCount && open.delete(parcel)) {
        parcel.reject(unknownAt.size > 0 ? forgotten() : unavailable(refusals));
      }
    }
    if (open.size > 0) throw error ?? new Error("no final answer yet");
  }

  async #offer(node: Node, open: Set<Parcel>, isRetry: boolean): Promise<void> {
    node.checkPause(isRetry);
    const [parcels, weighed] = [[...open], new Map<Parcel, Promise<void>>()];
    const read = async (reply: Response) => {
      for await (const line of lines(reply)) {
        const { index, answer, error }: { index: number; answer?: Answer; error?: ApiError } = JSON.parse(line);
        node.noteLedger(answer?.as_of);
        const [parcel, outcome] = [parcels[index], answer && outcomeOf(answer)];
        if (parcel && outcome) {
          if (!weighed.has(parcel)) weighed.set(parcel, this.#weigh(node, open, parcel, outcome));
        } else if (error && !error.retry) {
          parcel?.refusals.set(node.url, new Refusal(error));
        } else if (answer?.status === "unknown") {
          parcel?.unknownAt.add(node.url);
        } else if (answer?.status === "try_later" && answer.reason === "overloaded") {
          node.noteOverload(isRetry);
        }
      }
    };
    const body = new Uint8Array(concatBytes(...parcels.map((parcel) => parcel.bytes)));
    // An overloaded node then lets new payments go first.
    const retried = isRetry ? `&retried=${parcels.length}` : "";
    await node
      .request(`/v1/submissions?wait_ms=${WAIT_MS}${retried}`, read, body, WAIT_MS)
      .finally(() => Promise.all(weighed.values()));
  }

  /** Ends the parcel, if the node's word can be believed. */
  #weigh(node: Node, open: Set<Parcel>, parcel: Parcel, word: Outcome): Promise<void> {
    const weigh = async () => {
      if (!open.has(parcel)) return;
      const id = paymentId(this.notary.network, decodePayment(parcel.bytes));
      parcel.resolve(await this.notary.weigh(parcel.tally, node, id, word));
      if (open.delete(parcel)) this.nodes.prefer(node.url);
    };
    const queues = this.#weighing.get(node.url) ?? Array(RECEIPTS_AT_ONCE).fill(Promise.resolve());
    const weighed = queues[0].then(weigh).catch((doubt: unknown) => {
      if (isForGood(doubt)) parcel.refusals.set(node.url, doubt);
    });
    this.#weighing.set(node.url, [...queues.slice(1), weighed]);
    return weighed;
  }
}

async function* lines(reply: Response): AsyncGenerator<string> {
  const reader = reply.body!.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const pieces = (rest + chunk.value).split("\n");
    rest = pieces.pop()!;
    yield* pieces.filter((line) => line !== "");
  }
}
