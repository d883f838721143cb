// Runs a gateway of the commit c65f484a beside one of this build, and then upgrades it:
//
//   node releases/beside_old.js EARLIER_PROGRAM

import assert from "node:assert/strict";

import { TRELLIS } from "../devnet.js";
import { Firm } from "../gateway/firms.js";
import { Process, Site, eventually, sqliteFile, startNetwork, trellis } from "../gateway/processes.js";
import { SETBACKS, differsOnlyInDetails } from "../gateway/setbacks.js";

const site = await Site.open();
const network = await startNetwork(site);
const old = new Firm(site, network, "north", sqliteFile(site, "north"), { recordsVersion: 1, program: process.argv[2] });
const young = new Firm(site, network, "east", sqliteFile(site, "east"));
const firms = [old, young];
const answers = new Map();

/** The same keys get the same answers, whenever they come. */
async function payBothWays(time) {
  for (const [firm, other] of [firms, firms.toReversed()]) {
    for (const [amount, outcome] of [["1", "confirmed"], ["500", "insufficient_funds"]]) {
      const key = `${firm.name}-${time}-${amount}`;
      const answer = await firm.settle("/v1/remittances", { from: "ann", firm: other.name, to: "ann", amount, asset: "KES", details: { note: key } }, { key });
      assert.equal(answer.status ?? answer.code, outcome, JSON.stringify(answer));
      const told = [answer.id, answer.ledger_payment, answer.details];
      assert.deepEqual(told, answers.get(key) ?? told);
      answers.set(key, told);
    }
  }
  console.log(`paid and refused both ways: ${time}`);
}

try {
  await Promise.all([old.setUp([young]), young.setUp([old])]);
  for (const firm of firms) {
    firm.receiver.mayDiffer = differsOnlyInDetails;
    await firm.addCustomer("ann", { name: `Ann of ${firm.name}` }, { KES: "100" });
  }
  for (const firm of firms) {
    const goBack = await SETBACKS["a backup"](firm);
    await payBothWays(`before ${firm.name} lost its details`);
    await goBack();
    const isWhole = ({ entries }) => entries.every(({ kind, ivms101 }) => kind !== "remittance_received" || ivms101);
    await eventually("the other firm has given them back", () => firm.call("GET", "/v1/customers/ann/history").then(isWhole));
    await eventually("so it has those of what was sent", () => payBothWays(`before ${firm.name} lost its details`).then(() => true));
  }
  await payBothWays("old");

  const [gateway] = old.gateways;
  await gateway.kill();
  new Process(site, "north-upgraded", TRELLIS, ["gateway", "--stop-with-stdin", old.config], { detached: true }).start();
  await old.ready();
  for (const time of ["old", "upgraded"]) await payBothWays(time);

  const refusal = await trellis("gateway", "rotate", old.config).then(assert.fail, ({ stderr }) => stderr);
  await old.certify(refusal.match(/--gateway-key (\w+)/)[1]);
  await trellis("gateway", "rotate", old.config);
  for (const time of ["old", "upgraded", "moved"]) await payBothWays(time);
  for (const firm of firms) assert.deepEqual([await firm.balances("ann"), (await firm.reconcile()).exitCode], [{ KES: "100.00" }, 0]);
} finally {
  await site.close();
}
