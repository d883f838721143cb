// docs/gateway/rail.md: a core that has posted lines from ledgers which the network then gives up must not go on as if they held.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

const CORE = `
[core]
url = "http://127.0.0.1:1/never-asked"
secret = "whsec_bm8gc2VjcmV0OiBpdCBpcyB0aGUgZGV2bmV0J3M="
pool = "maria"
`;

test("a cursor from a ledger that was given up gets 409, even once the same payment has been made again, and an older one goes on", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  await it.stop("gateway");
  it.write("gw/gateway.toml", it.read("gw/gateway.toml") + CORE);
  it.start("gateway");
  async function pageAfter(cursor) {
    let page;
    await eventually("the statement is answered", async () => {
      page = await gateway.call(`/v1/statement${cursor ? `?after=${cursor}` : ""}`);
      return page.lines ?? page.retry === false;
    });
    return page;
  }
  await Promise.all([gateway.addCustomer("shop"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  await gateway.pay("kept", "maria", "shop", "1");
  const kept = await pageAfter();
  const restart = await backUp(it);
  await gateway.pay("lost", "maria", "shop", "2");
  const lost = await pageAfter(kept.next);
  assert.deepEqual([kept.balances, lost.balances], [{ USD: "9.00" }, { USD: "7.00" }]);

  await restart({ meanwhile: () => it.pay() });
  await eventually("the gateway is paused", async () => (await gateway.call("/ready")).code === "paused");
  await it.stop("gateway");
  await it.ok("gateway rebuild gw/gateway.toml");
  it.start("gateway");
  assert.equal((await pageAfter(lost.next)).code, "stale_cursor");
  await gateway.pay("lost", "maria", "shop", "2");
  assert.equal((await pageAfter(lost.next)).code, "stale_cursor");
  assert.deepEqual((await pageAfter(kept.next)).lines.map(({ amount, balance }) => [amount, balance]), [["-2.00", "7.00"]]);
});
