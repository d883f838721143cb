// Pays 300 people, each with a payment of their own. Kill it at any point and run it again: the idempotency keys see to
// it that everyone is paid once. The wallet starts with one output, and splits it as it goes.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { Key, formatAmount } from "@trellis/sdk";
import { onDevnet } from "./devnet.js";

const month = process.argv[3] ?? "2027-01";
const staff = Array.from({ length: 300 }, (_, number) => ({
  number,
  address: new Key(createHash("sha256").update(`employee ${number}`).digest()).address,
  salary: 1_000n + BigInt(number),
}));

await onDevnet(async (network, wallet) => {
  const [employer, asset] = [await wallet("desk"), network.asset("KES")];
  const [before, began] = [await network.balance(employer.address, asset), performance.now()];
  const pay = async ({ number, address, salary }: (typeof staff)[number]) => {
    const paid = await employer.pay(`salary/${month}/${number}`, {
      asset,
      payees: [{ address, amount: salary }],
      reference: `salary ${month}`,
    });
    assert.equal(paid.status, "confirmed");
  };
  await Promise.all(staff.map(pay));
  const seconds = ((performance.now() - began) / 1_000).toFixed(1);
  const spent = before - (await network.balance(employer.address, asset));
  console.log(
    `${staff.length} salaries for ${month} confirmed in ${seconds} s; this run spent ${formatAmount(spent, 2)} KES`,
  );
});
