// One request, tried at one node after another, and at several at once if it is late, until an attempt succeeds.

import { type Hedging, RECHECK_MS } from "./hedging.js";

const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2_000;

export interface Attempt {
  url: string;
  /**
   * A hedge, or a second round of the nodes. That one node is down is no reason to give way at the next, so moving on
   * within the first round is not a repeat.
   */
  isRepeat: boolean;
  /** Aborts once the race is over. */
  over: AbortSignal;
}

export interface Rules<T> {
  hedging: Hedging;
  attempt(attempt: Attempt): Promise<T>;
  /** Given each node's latest error so far. It throws to end the race. */
  checkErrors(errors: Map<string, unknown>): void;
}

export class Race<T> {
  /** The nodes without an open attempt, the one to try next first. */
  readonly #idle: string[];
  readonly #errors = new Map<string, unknown>();
  /** The newest attempt, while it is open. Any further one is then a hedge. */
  #waitingFor?: { url: string; sentMs: number; wasOvertaken: boolean };
  /** The backoff after each round in which every node that was tried has failed. */
  #pauseMs = FIRST_PAUSE_MS;
  #triesLeftInRound: number;
  #timer?: ReturnType<typeof setTimeout>;
  readonly #over = new AbortController();
  readonly #beganMs = performance.now();
  /** After this long an attempt is late. */
  readonly #delayMs: number;

  private constructor(
    urls: string[],
    private readonly rules: Rules<T>,
    private readonly resolve: (won: { url: string; reply: T }) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#idle = [...urls];
    this.#triesLeftInRound = urls.length;
    this.#delayMs = rules.hedging.begin();
  }

  /** The first good reply, and whose it is. The nodes are tried in the order of `urls`. */
  static run<T>(urls: string[], rules: Rules<T>): Promise<{ url: string; reply: T }> {
    return new Promise((resolve, reject) => new Race(urls, rules, resolve, reject).#tryNext());
  }

  #tryNext(): void {
    const url = this.#idle[0];
    if (url === undefined || !this.#maySend()) return this.#tryNextIn(RECHECK_MS);
    const isRepeat = this.#waitingFor !== undefined || this.#errors.has(url);
    this.#idle.shift();
    this.#triesLeftInRound--;
    this.#waitingFor = { url, sentMs: performance.now(), wasOvertaken: false };
    this.#tryNextIn(this.#delayMs);
    this.rules.attempt({ url, isRepeat, over: this.#over.signal }).then(
      (reply) => this.#succeed(url, reply),
      (error) => this.#fail(url, error),
    );
  }

  #tryNextIn(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#tryNext(), ms);
  }

  #maySend(): boolean {
    const sent = this.#waitingFor;
    if (!sent) return true;
    // Overtaken twice running, since one ledger's answers reach different nodes at slightly different times.
    const wasOvertaken = sent.wasOvertaken;
    sent.wasOvertaken = this.rules.hedging.isOvertaken(sent.url, sent.sentMs);
    return (wasOvertaken && sent.wasOvertaken) || this.rules.hedging.trySpend();
  }

  #succeed(url: string, reply: T): void {
    if (this.#over.signal.aborted) return;
    this.#end();
    this.rules.hedging.noteAnswer(url, this.#beganMs);
    this.resolve({ url, reply });
  }

  #fail(url: string, error: unknown): void {
    if (this.#over.signal.aborted) return;
    this.#errors.set(url, error);
    this.#idle.push(url);
    try {
      this.rules.checkErrors(this.#errors);
    } catch (verdict) {
      this.#end();
      return this.reject(verdict);
    }
    if (this.#waitingFor?.url !== url) return;
    this.#waitingFor = undefined;
    if (this.#triesLeftInRound > 0) return this.#tryNext();
    this.#triesLeftInRound = this.#idle.length;
    this.#tryNextIn(this.#pauseMs);
    this.#pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * this.#pauseMs);
  }

  #end(): void {
    clearTimeout(this.#timer);
    this.#over.abort();
  }
}
