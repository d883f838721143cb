// Several nodes as one: a request that fails at one goes to the next.

import type { ApiError } from "./api.js";
import { TrellisError, check } from "./error.js";

/** How long a read goes on trying, and how long one node may take over it. */
export const PATIENCE_MS = 10_000;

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

export function backOff(round: number): Promise<void> {
  return sleep(Math.min(50 * 2 ** round, 2_000));
}

export class Node {
  constructor(
    readonly url: string,
    private readonly token: string | undefined,
    private readonly closed: AbortSignal,
  ) {}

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
    const headers = {
      ...(this.token && { authorization: `Bearer ${this.token}` }),
      ...(body && { "content-type": "application/octet-stream" }),
    };
    const giveUp = new AbortController();
    const timer = setTimeout(() => giveUp.abort(), PATIENCE_MS + waitMs);
    try {
      const signal = AbortSignal.any([giveUp.signal, this.closed]);
      const reply = await fetch(this.url.replace(/\/$/, "") + path, {
        method: body ? "POST" : "GET",
        headers,
        body,
        signal,
      });
      if (reply.ok) return await read(reply);
      const error: Partial<ApiError> = await reply.json();
      throw error.code ? new Refusal(error as ApiError) : new Error(`HTTP ${reply.status}`);
    } finally {
      clearTimeout(timer);
    }
  }
}

export class Nodes {
  readonly #closing = new AbortController();
  #nodes: Node[];

  constructor(urls: string[], token?: string) {
    check(urls.length > 0, "malformed", "a wallet needs the URL of at least one node");
    this.#nodes = urls.map((url) => new Node(url, token, this.#closing.signal));
  }

  /** Every node, beginning with the one that last answered. */
  round(): Node[] {
    check(!this.#closing.signal.aborted, "unavailable", "the connection to the network was closed");
    return this.#nodes;
  }

  prefer(node: Node): void {
    const place = this.#nodes.indexOf(node);
    this.#nodes = [...this.#nodes.slice(place), ...this.#nodes.slice(0, place)];
  }

  /** The first good reply. It gives up after some seconds, or as soon as no node's error invites a retry. */
  async ask<T>(request: (node: Node) => Promise<T>): Promise<T> {
    const deadline = Date.now() + PATIENCE_MS;
    for (let round = 0; ; round++) {
      const errors = new Map<Node, unknown>();
      for (const node of this.round()) {
        try {
          const reply = await request(node);
          this.prefer(node);
          return reply;
        } catch (error) {
          errors.set(node, error);
        }
      }
      if (Date.now() >= deadline || [...errors.values()].every(isForGood)) throw unavailable(errors);
      await backOff(round);
    }
  }

  close(): void {
    this.#closing.abort();
  }
}

export function unavailable(errors: Map<Node, unknown>): TrellisError {
  const reasons = [...errors].map(([node, error]) => `${node.url}: ${error instanceof Error ? error.message : error}`);
  return new TrellisError("unavailable", `no node gave a usable reply (${reasons.join("; ")})`);
}
