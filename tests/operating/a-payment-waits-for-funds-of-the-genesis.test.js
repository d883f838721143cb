// docs/gateway/running.md: a payment that needs a customer's outputs in the genesis waits until they are credited.

import assert from "node:assert/strict";
import { test } from "node:test";

import { DirectPayer } from "../gateway/direct_payer.js";
import { customerSecret } from "../gateway/seeds.js";
import { Firms, allNeed } from "./firms.js";

test("a new customer spends its funds of the genesis at once, and is refused more though a node is down", async (t) => {
  const noNetwork = "0".repeat(64);
  let key;
  const moreTerms = async (it) => {
    key = await it.initGateway("early", `--network ${noNetwork} --firm a --node ${it.url("a-1")}`);
    const { address } = new DirectPayer(it.url("a-1"), noNetwork, customerSecret(it.path("early"), "heir"));
    return `[[funds]]\nowner = "${address}"\nasset = "USD"\namount = "7.00"`;
  };
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { ledgerMs: 500, moreTerms });
  await it.kill("d-1");
  const gateway = await it.openGateway("a", ["d-1", "a-1"], { key, file: "early/seed.key" });
  const pay = (amount) => gateway.pay(`pay-${amount}`, "heir", "maria", amount).then(({ code, status }) => code ?? status);

  await gateway.addCustomer("heir");
  assert.deepEqual([await pay("5"), await pay("3")], ["confirmed", "insufficient_funds"]);
  await it.stop("gateway");
  it.start("gateway");
  assert.deepEqual([await pay("4"), await pay("2"), await gateway.balance()], ["insufficient_funds", "confirmed", "7.00"]);
});
