// Proof of whose an output is, and of what it holds. A signature covers an input's number, and neither its owner nor its
// amount. So whoever signs together with others needs this to know what the signature spends.

import { type Hex, decode, hash } from "./codec.js";
import { check } from "./error.js";
import type { Genesis } from "./genesis.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import { type Output, output } from "./payment.js";
import type { Proved, Receipt } from "./receipt.js";

const CHUNK_OUTPUTS = 16_384;
const OUTPUT_BYTES = 42;
const PAGE = 1_000;
/** More payments than fit in any ledger. */
const MAX_PAYMENTS = 1 << 20;
const MAX_REMEMBERED = 65_536;

interface Maker {
  id: Hex;
  ledger: number;
}

export class Origins {
  /** By the output's number, oldest first. What an output holds never changes. */
  readonly #proved = new Map<number, Output>();
  /** Where to look first, on a node's word. */
  readonly #hints = new Map<number, Maker>();

  constructor(
    private readonly genesis: Genesis,
    private readonly nodes: Nodes,
    private readonly receiptAt: (node: Node, id: Hex, ledger: number) => Promise<Proved & { receipt: Receipt }>,
  ) {}

  /** Saves the search for an output's payment. A false hint costs only time. */
  hint(number: number, maker: Maker): void {
    remember(this.#hints, number, maker);
  }

  async prove(number: number): Promise<Output> {
    return this.#proved.get(number) ?? this.nodes.ask((node) => this.#proveAt(node, number));
  }

  async #proveAt(node: Node, number: number): Promise<Output> {
    if (number < this.genesis.output_count) {
      const [chunk, start] = [Math.floor(number / CHUNK_OUTPUTS), (number % CHUNK_OUTPUTS) * OUTPUT_BYTES];
      const bytes = new Uint8Array(await node.request(`/v1/genesis/chunks/${chunk}`, (reply) => reply.arrayBuffer()));
      check(
        hash("outputs", bytes) === this.genesis.chunks[chunk],
        "unproved",
        "its first outputs are not the genesis'",
      );
      remember(this.#proved, number, decode(output, bytes.subarray(start, start + OUTPUT_BYTES)));
    } else {
      const hint = this.#hints.get(number);
      this.#hints.delete(number);
      const { id, ledger } = hint ?? (await makerOf(node, number));
      const { payment, receipt } = await this.receiptAt(node, id, ledger);
      payment.outputs.forEach((made, place) => remember(this.#proved, receipt.first_output + place, made));
    }
    const proved = this.#proved.get(number);
    check(proved, "unproved", `what it gave does not prove output ${number}`);
    return proved;
  }
}

function remember<T>(memory: Map<number, T>, number: number, value: T): void {
  memory.set(number, value);
  if (memory.size > MAX_REMEMBERED) memory.delete(memory.keys().next().value!);
}

async function makerOf(node: Node, number: number): Promise<Maker> {
  const ledger = await ledgerThatMade(node, number);
  for (let from = 0; from < MAX_PAYMENTS; from += PAGE) {
    const page = await node.get<{ payments: { id: Hex; outputs: { number: number }[] }[]; next: number | null }>(
      `/v1/ledgers/${ledger}/payments?from=${from}&limit=${PAGE}`,
    );
    const maker = page.payments.find(({ outputs }) => outputs.some((made) => made.number === number));
    if (maker) return { id: maker.id, ledger };
    if (!page.next) break;
  }
  throw new Error(`it has no payment that made output ${number}`);
}

/** A binary search, by the count of outputs in each header. */
async function ledgerThatMade(node: Node, number: number): Promise<number> {
  type Info = { header: { sequence: number; output_count: number } };
  let [low, high] = [1, (await node.get<Info>("/v1/ledgers/latest")).header.sequence];
  check(Number.isSafeInteger(high), "unproved", "its latest ledger has no sequence");
  while (low < high) {
    const middle = low + Math.floor((high - low) / 2);
    // A node that lacks old ledgers may still have the one that is wanted.
    const info = await node
      .get<Info>(`/v1/ledgers/${middle}`)
      .catch((error) => (error instanceof Refusal ? undefined : Promise.reject(error)));
    if (info && info.header.output_count > number) high = middle;
    else low = middle + 1;
  }
  return low;
}
