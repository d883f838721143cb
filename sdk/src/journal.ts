import type { Outcome } from "./api.js";

/** Plain JSON. */
export interface PaymentRecord {
  /** A hash of what was asked, to notice an idempotency key that is used for something else. */
  request: string;
  /** The bytes that were signed, in base64. */
  payment: string;
  /** The wallet's own inputs, to take back if the payment fails. */
  asset: number;
  coins: { number: number; amount: string }[];
  /** Another party has yet to sign, so this wallet cannot send it, and only watches for it. */
  isHalfSigned: boolean;
  outcome?: Outcome;
}

/**
 * Where one wallet keeps every payment that it has signed, by idempotency key. It can be a table in your own database.
 * Only one wallet may use it at a time. A confirmed payment gets a second record, without its bytes, under its id.
 * Some records, such as `standing`, have JSON in place of a payment's bytes.
 */
export interface Journal {
  get(key: string): Promise<PaymentRecord | undefined>;
  /** Must not resolve until the record would outlast a power cut. */
  put(key: string, record: PaymentRecord): Promise<void>;
  /** The records that have no outcome. */
  unanswered(): Promise<[string, PaymentRecord][]>;
  /** All records. Only a journal that version 0.1.0 wrote to needs it, to know its own payments in the ledger. */
  entries?(): Promise<[string, PaymentRecord][]>;
}
