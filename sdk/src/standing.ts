// What a journal keeps besides its payments: how far it is known to agree with the ledger.

import type { Journal } from "./journal.js";
import type { Crossing } from "./maps.js";

/** No record of a payment has a name without a slash. */
const NAME = "standing";
/** Survivors close a window or two of ledgers before one enacts their restart. This is four of the widest windows. */
const RESTART_LEDGERS = 64;

export interface Baton {
  coin?: { number: number; amount: string } | undefined;
  /** Release 0.2.0 signed followers after their leader. None of those that the journal may lack expires later than this. */
  followersExpireMs: number;
}

export class Standing {
  #last: Promise<void> = Promise.resolve();

  private constructor(
    private readonly journal: Journal,
    /** Up to this ledger, the key's payments are in the journal, or the user has accepted that they are not. */
    public checked: number,
    /** The same, by the word of all the nodes and not of one. */
    public witnessed: number,
    /** Since `witnessed`, a node had forgotten some of the history before the wallet could read it. */
    public hasGap: boolean,
    /** By asset. */
    readonly batons: Record<number, Baton>,
    /** The restarts after which these ledgers are counted, each a `Crossing` as text. */
    private readonly crossed: string[],
  ) {}

  static async load(journal: Journal): Promise<Standing> {
    const {
      checked = 0,
      witnessed = checked,
      hasGap = false,
      batons = {},
      crossed = [],
    } = JSON.parse((await journal.get(NAME))?.payment ?? "{}");
    return new Standing(journal, checked, witnessed, hasGap, batons, crossed);
  }

  /** A restart can give ledgers up, and use their numbers again. So all from each new one on must be read anew. */
  cross(crossings: Crossing[]): void {
    for (const [halted, enacted] of crossings) {
      const name = `${halted}/${enacted}`;
      if (this.crossed.includes(name)) continue;
      this.crossed.push(name);
      const shared = Math.max(1, enacted - RESTART_LEDGERS);
      this.checked = Math.min(this.checked, shared);
      this.witnessed = Math.min(this.witnessed, shared);
    }
  }

  /** It is written in the form of an answered payment's record, which any `Journal` can hold. Saves keep their order. */
  save(): Promise<void> {
    const put = () => {
      const { checked, witnessed, hasGap, batons, crossed } = this;
      const payment = JSON.stringify({ checked, witnessed, hasGap, batons, crossed });
      const blank = { request: NAME, asset: 0, coins: [], isHalfSigned: false };
      return this.journal.put(NAME, { ...blank, payment, outcome: { status: "expired" } });
    };
    return (this.#last = this.#last.then(put, put));
  }
}
