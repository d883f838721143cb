// The trials of slow_partners.test.js with the default settings, by which a payee is named only once it is paid.
// Needs a calm disk: replies are told apart by a few seconds, and a gateway takes 3 s without a ledger for a stall.

await import("./slow_partners.test.js?by-default");
