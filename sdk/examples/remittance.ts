// Alice sends dollars, and her mother receives shillings. The exchange with the desk is one payment that both sign, so
// neither can take the other's money without handing over its own.

import assert from "node:assert/strict";
import { Key, formatAmount, parseAmount } from "@trellis/sdk";
import { onDevnet } from "./devnet.js";

await onDevnet(async (network, wallet) => {
  const [alice, desk, mother] = [await wallet("alice"), await wallet("desk"), Key.generate()];
  const quote = `quote-${Date.now()}`;
  const dollars = {
    asset: network.asset("USD"),
    payees: [{ address: desk.address, amount: parseAmount("200.00", 2) }],
    reference: quote,
  };
  const shillings = {
    asset: network.asset("KES"),
    payees: [{ address: mother.address, amount: parseAmount("25840.00", 2) }],
  };

  // In real life these two functions are requests to the desk's own server.
  const paid = await alice.exchange(quote, dollars, shillings, {
    offer: (draft) => desk.offer(quote, draft, shillings, dollars),
    countersign: (signed) => desk.countersign(quote, signed),
  });
  assert.equal(paid.status, "confirmed");

  // The mother's wallet sees the money arrive, and takes no node's word for it.
  const { value: arrival } = await network.incoming(mother.address).next();
  const { ledger, payment } = await network.receipt(arrival.payment!);
  const received = payment.outputs.find((output) => output.owner === mother.address)!;
  console.log(`200.00 USD became ${formatAmount(received.amount, 2)} KES in ledger ${ledger}, proved by a receipt`);
});
