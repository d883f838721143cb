// When to send a request to a second node although the first has not failed.
//
// These are the hedged requests of Dean and Barroso's "The Tail at Scale": a request is late once it has taken longer
// than 95% of recent ones did. Hedges are paid from a token bucket that requests fill, so that a slow network does not
// get all of its load twice. The Rust wallet has the same rules.

/** How many of the latest answers' times are kept. */
const WINDOW = 128;
const LATE_QUANTILE = 0.95;
/** With fewer answers than this the quantile says little, and a request is late after `FIRST_DELAY_MS`. */
const FEW_ANSWERS = 8;
const FIRST_DELAY_MS = 1_000;
/** No request is late sooner than this. A late one that may not hedge asks again this often. */
export const RECHECK_MS = 100;
/** In tokens, of which each request earns one. */
const HEDGE_COST = 10;
const MAX_TOKENS = 10 * HEDGE_COST;

/** For one kind of request, since reads and payments take different times. */
export class Hedging {
  readonly #answerTimesMs: number[] = [];
  #tokens = MAX_TOKENS;
  /** When each node last gave a good answer, by its URL. */
  readonly #lastAnswersMs = new Map<string, number>();

  /** Notes a new request, and says how long a node may take over it before it is late. */
  begin(): number {
    this.#tokens = Math.min(MAX_TOKENS, this.#tokens + 1);
    if (this.#answerTimesMs.length < FEW_ANSWERS) return FIRST_DELAY_MS;
    const times = [...this.#answerTimesMs].sort((a, b) => a - b);
    return Math.max(RECHECK_MS, times[Math.floor(times.length * LATE_QUANTILE)]!);
  }

  noteAnswer(url: string, beganMs: number): void {
    if (this.#answerTimesMs.push(performance.now() - beganMs) > WINDOW) this.#answerTimesMs.shift();
    this.#lastAnswersMs.set(url, performance.now());
  }

  /** Pays for a hedge, if the budget allows one. */
  trySpend(): boolean {
    if (this.#tokens < HEDGE_COST) return false;
    this.#tokens -= HEDGE_COST;
    return true;
  }

  /**
   * Whether the node has answered nothing since `sinceMs`, while another has. Then the trouble is with that node and not
   * with the network, and all that wait for it may go elsewhere, whatever the budget.
   */
  isOvertaken(url: string, sinceMs: number): boolean {
    const answering = [...this.#lastAnswersMs].filter(([, atMs]) => atMs > sinceMs);
    return answering.length > 0 && answering.every(([other]) => other !== url);
  }
}
