// What a journal keeps besides its payments: how far it is known to agree with the ledger.

import type { Journal } from "./journal.js";

/** No record of a payment has a name without a slash. */
const NAME = "standing";

export interface Baton {
  coin?: { number: number; amount: string } | undefined;
  /** No follower that the journal may lack expires later. It is 0 if there can be none. */
  followersExpireMs: number;
}

export class Standing {
  #last: Promise<void> = Promise.resolve();

  private constructor(
    private readonly journal: Journal,
    /** Up to this ledger, the key's payments are in the journal, or the user has accepted that they are not. */
    public checked: number,
    /** By asset. */
    readonly batons: Record<number, Baton>,
  ) {}

  static async load(journal: Journal): Promise<Standing> {
    const { checked = 0, batons = {} } = JSON.parse((await journal.get(NAME))?.payment ?? "{}");
    return new Standing(journal, checked, batons);
  }

  /** It is written in the form of an answered payment's record, which any `Journal` can hold. Saves keep their order. */
  save(): Promise<void> {
    const put = () => {
      const payment = JSON.stringify({ checked: this.checked, batons: this.batons });
      const blank = { request: NAME, asset: 0, coins: [], isHalfSigned: false };
      return this.journal.put(NAME, { ...blank, payment, outcome: { status: "expired" } });
    };
    return (this.#last = this.#last.then(put, put));
  }
}
