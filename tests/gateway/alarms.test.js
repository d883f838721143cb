// Someone else has the firm's seed, and spends a deposit before the gateway can sweep it.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice } from "./browser.js";
import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { customerSecret } from "./seeds.js";
import { whileStopped } from "./setbacks.js";

let site, network, firm, restore;

const keyOf = (customer) => new DirectPayer(network.nodes[0].api, network.hash, customerSecret(firm.dir, customer));
const alarms = async () => (await firm.call("GET", "/v1/status")).alarms;
const failure = (...command) => trellis(...command).then(assert.fail, (error) => error);

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  await firm.addCustomer("ann");
  await whileStopped(firm, async () => {
    restore = await firm.database.dump();
    const thief = keyOf("ann");
    await firm.deposit(thief.address, "7", "USD");
    const { number } = await eventually("it is indexed", async () => (await http(`${thief.node}/v1/addresses/${thief.address}/outputs`)).body.outputs[0]);
    await thief.pay(number, [[keyOf("never-created").owner, 700]]);
  });
  await firm.ready();
});
after(() => site?.close());

test("the back end, the status, the page, its download and an audit all tell of it", async (t) => {
  const { customer, amount, close_time_ms } = await firm.receiver.expect("spend.unknown", () => true);
  assert.deepEqual([customer, amount, await firm.balances("ann"), await alarms()], ["ann", "-7.00", {}, 1]);
  const page = await openOffice(t, await launchBrowser(site), firm.gateways[0].url, firm.token, SCREENS.phone);
  assert.match(await page.locator("main").innerText(), /do not match[^]*a deposit of ann was spent/);
  await isFitForAll(page, "office-alarm");
  const csv = await firm.call("GET", `/v1/days/${new Date(close_time_ms).toISOString().slice(0, 10)}/reconciliation.csv`);
  assert.match(csv, /differences,alarms,complete,balanced\r\n(.*,0,1,true,false\r\n)+$/);
  const file = join(site.folder, "view.json");
  await trellis("gateway", "view-key", firm.config, "--out", file);
  const { code, stdout } = await failure("audit", network.nodes[0].api, "--view-key", file);
  assert.deepEqual([code, /ALARM .* a deposit of ann/.test(stdout)], [1, true]);
});

test("reconciliation finds the money of a customer whom the books never had", async () => {
  const file = join(site.folder, "ids.csv");
  await writeFile(file, "id\nann\nnever-created\n");
  const { customers_checked, differences } = await firm.reconcile(undefined, "--customers", file);
  assert.deepEqual([customers_checked, differences], [2, [{ what: "unswept deposits", customer: "never-created", asset: "USD", books: "0.00", ledger: "7.00" }]]);
});

test("no command gives the all-clear from a backup that is older than the alarm", async () => {
  await whileStopped(firm, async () => {
    for (const command of ["alarms", "reconcile"]) {
      await restore();
      restore = await firm.database.dump();
      assert.match((await failure("gateway", command, firm.config)).stdout, /a deposit of ann was spent/);
    }
  });
  await firm.ready();
});

test("an alarm that an operator has seen does not come back with rebuilt books, and none can be seen in advance", async () => {
  const { code, stdout } = await failure("gateway", "alarms", firm.config);
  assert.equal(code, 1);
  assert.match((await failure("gateway", "alarms", firm.config, "--seen", "99999999")).stderr, /the newest ledger is/);
  assert.match(await trellis("gateway", "alarms", firm.config, "--seen", stdout.match(/--seen (\d+)/)[1]), /no alarms/);
  await whileStopped(firm, firm.database.empty);
  await firm.ready();
  assert.deepEqual([await alarms(), (await firm.reconcile()).exitCode], [0, 0]);
});
