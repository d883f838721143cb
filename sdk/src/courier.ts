// Getting payments to a final answer. A request stays open until then, and `fetch` takes a connection for each, so
// payments that are ready together travel together.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Answer, type ApiError, type Outcome, outcomeOf } from "./api.js";
import { Hedging } from "./hedging.js";
import { fateByInputs, forgotten } from "./lapse.js";
import { type Node, type Nodes, Refusal, isForGood, sleep, unavailable } from "./nodes.js";
import { decodePayment } from "./payment.js";

/** How long a node holds its reply while a payment is pending. */
const WAIT_MS = 10_000;
const GAP_MS = 100;
/** Even the largest payments then fit in a request's body. */
const MAX_BATCH = 128;

interface Parcel {
  bytes: Uint8Array;
  resolve(outcome: Outcome): void;
  reject(error: unknown): void;
  /** By URL, the nodes that refuse even to look at it. */
  refusals: Map<string, unknown>;
  /** The URLs of the nodes that have called it `unknown`. */
  unknownAt: Set<string>;
}

export class Courier {
  readonly #queue: Parcel[] = [];
  readonly #hedging = new Hedging();
  #isSending = false;

  constructor(private readonly nodes: Nodes) {}

  /** Sends the same bytes to one node after another until one gives a final answer, however long that takes. */
  deliver(bytes: Uint8Array): Promise<Outcome> {
    return new Promise((resolve, reject) => {
      this.#queue.push({ bytes, resolve, reject, refusals: new Map(), unknownAt: new Set() });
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
      if (fate === "expired" && open.delete(parcel)) parcel.resolve({ status: "expired" });
      if (fate === "all_spent" && unknownAt.has(node.url)) refusals.set(node.url, forgotten());
      if (refusals.size === nodeCount && open.delete(parcel)) {
        parcel.reject(unknownAt.size > 0 ? forgotten() : unavailable(refusals));
      }
    }
    if (open.size > 0) throw error ?? new Error("no final answer yet");
  }

  async #offer(node: Node, open: Set<Parcel>, isRetry: boolean): Promise<void> {
    const parcels = [...open];
    const read = async (reply: Response) => {
      for await (const line of lines(reply)) {
        const { index, answer, error }: { index: number; answer?: Answer; error?: ApiError } = JSON.parse(line);
        node.noteLedger(answer?.as_of);
        const [parcel, outcome] = [parcels[index], answer && outcomeOf(answer)];
        if (parcel && outcome && open.delete(parcel)) {
          this.nodes.prefer(node.url);
          parcel.resolve(outcome);
        } else if (error && !error.retry) {
          parcel?.refusals.set(node.url, new Refusal(error));
        } else if (answer?.status === "unknown") {
          parcel?.unknownAt.add(node.url);
        }
      }
    };
    const body = new Uint8Array(concatBytes(...parcels.map((parcel) => parcel.bytes)));
    // An overloaded node then lets new payments go first.
    const retried = isRetry ? `&retried=${parcels.length}` : "";
    await node.request(`/v1/submissions?wait_ms=${WAIT_MS}${retried}`, read, body, WAIT_MS);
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
