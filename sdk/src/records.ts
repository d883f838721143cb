// What a wallet records besides the fields of a `PaymentRecord`. A journal may have a column for each field, and keep no others.
// So a record that has more holds it in `payment`, as JSON.

import type { Hex } from "./codec.js";
import type { Journal, PaymentRecord } from "./journal.js";

export interface FullRecord extends PaymentRecord {
  /** The restarts of the network that came before its outcome, by the maps that they halted. */
  crossed?: Hex[];
  /** The key of the payment that must be confirmed before anyone sees this one. */
  leader?: string;
  /** The records that have it as their leader, so that one write holds them all. */
  followers?: [string, FullRecord][];
}

export class Records {
  constructor(private readonly journal: Journal) {}

  async get(key: string): Promise<FullRecord | undefined> {
    const record = await this.journal.get(key);
    return record && unpacked(record);
  }

  put(key: string, { crossed, leader, followers, ...record }: FullRecord): Promise<void> {
    const isPlain = !crossed?.length && !leader && !followers;
    const { payment } = record;
    return this.journal.put(
      key,
      isPlain ? record : { ...record, payment: JSON.stringify({ payment, crossed, leader, followers }) },
    );
  }

  async unanswered(): Promise<[string, FullRecord][]> {
    return (await this.journal.unanswered()).map(([key, record]) => [key, unpacked(record)]);
  }

  async entries(): Promise<[string, FullRecord][]> {
    return ((await this.journal.entries?.()) ?? []).map(([key, record]) => [key, unpacked(record)]);
  }
}

function unpacked(record: PaymentRecord): FullRecord {
  return record.payment.startsWith("{") ? { ...record, ...JSON.parse(record.payment) } : record;
}
