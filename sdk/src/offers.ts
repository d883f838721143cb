// A wallet's side of the exchanges that it has offered, and not yet signed.
//
// The outputs of an offer are leased: set aside while the other party signs, and free again soon after. Nothing has been
// signed for them, so that is always safe, and a party that dies holds up nobody for long. One that is only late is still
// served, if the outputs have not been used meanwhile.

import type { Account } from "./account.js";
import type { Payment } from "./payment.js";
import type { Reservation } from "./purse.js";

const LEASE_MS = 5_000;

/** An unsigned payment, and the wallet's outputs that it spends. */
export interface Draft {
  payment: Payment;
  account: Account;
  reservation: Reservation;
  /** Nobody may see it signed until a leader has taken it, and is confirmed. */
  follows: boolean;
}

interface Offer {
  draft: Draft;
  forgetAtMs: number;
  /** Set while the outputs are leased. */
  timer?: ReturnType<typeof setTimeout> | undefined;
}

export class Offers {
  /** By idempotency key, oldest first. */
  readonly #offers = new Map<string, Offer>();

  /** The draft's outputs must have been reserved. It is remembered for `lifetimeMs`. */
  add(key: string, draft: Draft, lifetimeMs: number): void {
    this.withdraw(key);
    for (const [oldest, { forgetAtMs }] of this.#offers) {
      if (forgetAtMs > performance.now()) break;
      this.withdraw(oldest);
    }
    const offer: Offer = { draft, forgetAtMs: performance.now() + lifetimeMs };
    offer.timer = setTimeout(() => endLease(offer), LEASE_MS);
    this.#offers.set(key, offer);
  }

  get(key: string): Draft | undefined {
    return this.#offers.get(key)?.draft;
  }

  withdraw(key: string): void {
    const offer = this.#offers.get(key);
    if (offer) endLease(offer);
    this.#offers.delete(key);
  }

  /** Ends the offer with its outputs reserved for good, so that it can be signed. False if they are no longer free. */
  take(key: string): boolean {
    const offer = this.#offers.get(key);
    if (!offer) return false;
    const { account, reservation } = offer.draft;
    if (offer.timer === undefined) {
      if (!account.purse.areFree(reservation.coins)) return false;
      account.purse.reserve(reservation);
    }
    clearTimeout(offer.timer);
    return this.#offers.delete(key);
  }
}

function endLease(offer: Offer): void {
  if (offer.timer === undefined) return;
  clearTimeout(offer.timer);
  offer.timer = undefined;
  offer.draft.account.release(offer.draft.reservation);
}
