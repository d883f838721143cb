// Several nodes as one: a request that fails at one, or is late there, goes to the next.

import type { ApiError } from "./api.js";
import { TrellisError, check } from "./error.js";
import { Hedging } from "./hedging.js";
import { Race } from "./race.js";

/** How long a read goes on trying, and how long one node may take over it. */
export const PATIENCE_MS = 10_000;

const MAX_REPLY_BYTES = 64 << 20;
/** How long a read looks for a node that is not stalled. */
const SECOND_OPINION_MS = 2_000;

/** How long a node that has said that it is overloaded gets no such payments. Refusing them would take all of its time. */
const PAUSE_MS = 100;

/** A node's refusal of a request. */
export class Refusal extends Error {
  readonly code: string;
  readonly retry: boolean;

  constructor(error: ApiError) {
    super(error.message);
    this.code = error.code;
    this.retry = error.retry;
  }
}

export function isForGood(error: unknown): boolean {
  return error instanceof Refusal && !error.retry;
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** What one node has said. It is only that node's word, so it is held against no other. */
interface Seen {
  /** The newest that it has shown. */
  ledger: number;
  /** When it last had no room for a first try, and when for any payment. */
  firstRefusedMs?: number;
  refusedMs?: number;
}

/** What all of a connection's requests share. */
interface Access {
  /** The hash of the genesis. A reply that names another counts as a failure of its node. */
  network?: string;
  token?: string | undefined;
}

export class Node {
  constructor(
    readonly url: string,
    private readonly access: Access = {},
    private readonly ended: AbortSignal[],
    readonly seen: Seen = { ledger: 0 },
  ) {}

  /** Later requests take no answer from before `ledger`, so a node that is put back from a snapshot says "try later". */
  noteLedger(ledger: number | null | undefined): void {
    if (Number.isSafeInteger(ledger)) this.seen.ledger = Math.max(this.seen.ledger, ledger!);
  }

  /** A node that has no room for retries may still have some for first tries, but not the other way round. */
  noteOverload(wasRetry: boolean): void {
    this.seen.refusedMs = performance.now();
    if (!wasRetry) this.seen.firstRefusedMs = this.seen.refusedMs;
  }

  /** Fails as the node would, for a moment after it has refused such a payment. */
  checkPause(isRetry: boolean): void {
    if (performance.now() < ((isRetry ? this.seen.refusedMs : this.seen.firstRefusedMs) ?? -Infinity) + PAUSE_MS) {
      throw new Refusal({ code: "try_later", retry: true, message: "this node is overloaded; try again shortly" });
    }
  }

  /** The same node, with requests that also end when `signal` aborts. */
  until(signal: AbortSignal): Node {
    return new Node(this.url, this.access, [...this.ended, signal], this.seen);
  }

  async get<T>(path: string): Promise<T> {
    return this.request(path, (reply) => reply.json());
  }

  /** A POST if there is a body. The time limit covers `read` too. */
  async request<T>(
    path: string,
    read: (reply: Response) => Promise<T>,
    body?: Uint8Array<ArrayBuffer>,
    waitMs = 0,
  ): Promise<T> {
    const { network, token } = this.access;
    const headers = {
      ...(token && { authorization: `Bearer ${token}` }),
      ...(this.seen.ledger > 0 && { "trellis-min-ledger": `${this.seen.ledger}` }),
      ...(body && { "content-type": "application/octet-stream" }),
    };
    const giveUp = new AbortController();
    const timer = setTimeout(() => giveUp.abort(), PATIENCE_MS + waitMs);
    try {
      const signal = AbortSignal.any([giveUp.signal, ...this.ended]);
      const url = this.url.replace(/\/$/, "") + path;
      const raw = await fetch(url, { method: body ? "POST" : "GET", headers, body, signal });
      if (network && (raw.headers.get("trellis-network") ?? network) !== network) {
        giveUp.abort();
        throw new Refusal({ code: "wrong_network", retry: false, message: "it belongs to another network" });
      }
      this.noteLedger(Number(raw.headers.get("trellis-tip")));
      const reply = bounded(raw);
      if (reply.ok) return await read(reply);
      const error: Partial<ApiError> = await reply.json();
      throw error.code ? new Refusal(error as ApiError) : new Error(`HTTP ${reply.status}`);
    } finally {
      clearTimeout(timer);
    }
  }
}

function bounded(reply: Response): Response {
  let bytes = 0;
  const counter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, next) {
      if ((bytes += chunk.length) > MAX_REPLY_BYTES) throw new Error(`its reply has over ${MAX_REPLY_BYTES} bytes`);
      next.enqueue(chunk);
    },
  });
  return new Response(reply.body?.pipeThrough(counter), { status: reply.status });
}

export class Nodes {
  readonly #closing = new AbortController();
  readonly #reads = new Hedging();
  #nodes: Node[];

  constructor(urls: string[], access: Access, lastLedgers: Record<string, number> = {}) {
    check(urls.length > 0, "malformed", "a wallet needs the URL of at least one node");
    this.#nodes = [...new Set(urls)].map((url) => new Node(url, access, [this.#closing.signal]));
    for (const node of this.#nodes) node.noteLedger(lastLedgers[node.url]);
  }

  /** The newest ledger that each node has shown, by its URL. */
  get lastLedgers(): Record<string, number> {
    return Object.fromEntries(this.#nodes.map(({ url, seen }) => [url, seen.ledger]));
  }

  /** Seals have proved that this ledger exists, so no node is to answer from before it. */
  noteProved(ledger: number): void {
    for (const node of this.#nodes) node.noteLedger(ledger);
  }

  /** Every node, beginning with the one that last answered. */
  round(): Node[] {
    this.#checkOpen();
    return this.#nodes;
  }

  prefer(url: string): void {
    const place = this.#nodes.findIndex((node) => node.url === url);
    this.#nodes = [...this.#nodes.slice(place), ...this.#nodes.slice(0, place)];
  }

  /** Has later requests begin at the node after the one at `url`. */
  movePast(url: string): void {
    const place = this.#nodes.findIndex((node) => node.url === url);
    this.prefer(this.#nodes[(place + 1) % this.#nodes.length]!.url);
  }

  /**
   * The replies of all the nodes, but for the one at `except`. It waits some seconds until `enough` have come, and then a moment
   * for the rest.
   */
  async askAll<T>(enough: number, request: (node: Node) => Promise<T>, except?: string): Promise<T[]> {
    const [replies, over]: [T[], AbortController] = [[], new AbortController()];
    const timers = [setTimeout(() => over.abort(), PATIENCE_MS / 2)];
    const consult = async (node: Node) => {
      const reply = await request(node.until(over.signal));
      if (replies.push(reply) === enough) timers.push(setTimeout(() => over.abort(), SECOND_OPINION_MS / 2));
    };
    await Promise.allSettled(
      this.round()
        .filter((node) => node.url !== except)
        .map(consult),
    );
    timers.forEach((timer) => clearTimeout(timer));
    return replies;
  }

  /**
   * The first good reply. `request` may run at several nodes at once. It gives up after some seconds, or as soon as no
   * node's error invites a retry.
   */
  ask<T>(request: (node: Node) => Promise<T>): Promise<T> {
    const deadline = Date.now() + PATIENCE_MS;
    return this.race(this.#reads, request, (errors) => Date.now() >= deadline || errors.every(isForGood));
  }

  /**
   * A node that is cut off answers promptly, with its last ledger, for ever. So if a reply seems `stalledSince` some time, all
   * the nodes are asked, and the one with the newest reply is preferred from then on.
   */
  async askTheNewest<T>(
    request: (node: Node) => Promise<T>,
    stalledSince: (reply: T) => number | undefined,
  ): Promise<T> {
    let newest = await this.ask(request);
    if (this.#nodes.length === 1 || stalledSince(newest) === undefined) return newest;
    const over = new AbortController();
    const timer = setTimeout(() => over.abort(), SECOND_OPINION_MS);
    const consult = async (node: Node) => {
      const reply = await request(node.until(over.signal));
      if (over.signal.aborted || (stalledSince(reply) ?? Infinity) <= (stalledSince(newest) ?? Infinity)) return;
      newest = reply;
      this.prefer(node.url);
      if (stalledSince(reply) === undefined) over.abort();
    };
    await Promise.allSettled(this.round().map(consult));
    clearTimeout(timer);
    return newest;
  }

  /** Tries `request` until it succeeds at some node, or until each has failed and their errors are `hopeless`. */
  async race<T>(
    hedging: Hedging,
    request: (node: Node, isRepeat: boolean) => Promise<T>,
    hopeless: (errors: unknown[]) => boolean,
  ): Promise<T> {
    const nodes = new Map(this.round().map((node) => [node.url, node]));
    const { url, reply } = await Race.run([...nodes.keys()], {
      hedging,
      attempt: async ({ url, isRepeat, over }) => request(nodes.get(url)!.until(over), isRepeat),
      checkErrors: (errors) => {
        this.#checkOpen();
        if (errors.size === nodes.size && hopeless([...errors.values()])) throw unavailable(errors);
      },
    });
    this.prefer(url);
    return reply;
  }

  #checkOpen(): void {
    check(!this.#closing.signal.aborted, "unavailable", "the connection to the network was closed");
  }

  close(): void {
    this.#closing.abort();
  }
}

export function unavailable(errors: Map<string, unknown>): TrellisError {
  const reasons = [...errors].map(([url, error]) => `${url}: ${error instanceof Error ? error.message : error}`);
  return new TrellisError("unavailable", `no node gave a usable reply (${reasons.join("; ")})`);
}
