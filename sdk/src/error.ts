/** A payment that a ledger refuses is an outcome, not an error. */
export type ErrorKind =
  /** An address, amount, order or encoding is not of the right form. */
  | "malformed"
  /** The wallet holds too little. Nothing was sent. */
  | "insufficient"
  /** The idempotency key was used for a different order. */
  | "key_reused"
  /** The other party to an exchange or a draft asked for a signature on something that was not agreed. Nothing was signed. */
  | "unfair"
  /** A receipt does not prove what it should. */
  | "unproved"
  /** No node gave a usable reply. From `pay`, call again with the same idempotency key. */
  | "unavailable"
  /** The payment can no longer be applied, and no listed node remembers whether it was. List one that indexes all history. */
  | "forgotten"
  /** The journal is damaged, or in use by another wallet. */
  | "journal"
  /** The key has made payments that the journal lacks. See `Wallet.resume`. */
  | "journal_behind";

export class TrellisError extends Error {
  constructor(
    readonly kind: ErrorKind,
    message: string,
  ) {
    super(message);
  }
}

export class JournalBehind extends TrellisError {
  /** The ids of the newest payments that the journal lacks, if a node has shown any. */
  constructor(readonly unrecorded: string[]) {
    super(
      "journal_behind",
      `this key has made payments that the wallet's journal lacks${unrecorded[0] ? `, such as ${unrecorded[0]}` : ""}, ` +
        "so the order may have been paid already. The journal was restored or cleared, or the key also pays from " +
        "elsewhere, or no node remembers enough to rule that out. Look in the address's history for what was paid, and " +
        "then call the wallet's resume()",
    );
  }
}

/** The nodes show a restart of the network that the connection was not given. */
export class UnknownRestart extends TrellisError {
  constructor(ledger: number) {
    super("unproved", `the network was restarted in ledger ${ledger}; if you trust that, pass it in \`restarts\``);
  }
}

export function check(holds: unknown, kind: ErrorKind, message: string): asserts holds {
  if (!holds) throw new TrellisError(kind, message);
}
