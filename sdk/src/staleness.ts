// Telling a stalled node by this machine's clock.

/** Even an idle network closes a ledger every 8 s. A node whose last one is older than this may be stalled. */
export const STALE_MS = 10_000;

/** `leadMs` is how far this machine's clock is known to be ahead of the close times. */
export function seemsStalled({ close_time_ms }: { close_time_ms: number }, leadMs = 0): boolean {
  return Date.now() - close_time_ms > leadMs + STALE_MS;
}
