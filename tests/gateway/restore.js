// One restore from a backup, in the middle of a campaign. The operator is careless at first: it starts the gateways again at
// once, and the back end sends its keys again. Only then does it follow "After a restore" in docs/gateway.md.

import { setTimeout as sleep } from "node:timers/promises";

import { isFinal } from "./check.js";
import { eventually, trellis } from "./processes.js";

/** If no partner can recall a forgotten announcement, the same credit is reported under the same id as a deposit that may be a remittance. */
function isRetoldAsDeposit(first, again) {
  const isSame = (field) => first.data[field] === again.data[field];
  return first.type === "remittance.received" && again.type === "deposit.received" && again.data.may_be_remittance && ["customer", "asset", "amount", "ledger", "ledger_payment"].every(isSame);
}

/** Returns the ledgers whose payments the firm's books may have forgotten. `down` keeps other faults off its machines. */
export async function restore(firm, random, { remittances, send, down, onBackup }) {
  const { name, network, database, gateways } = firm;
  const newest = async ({ api }) => (await (await fetch(`${api}/v1/ledgers/latest`)).json()).header;
  const tip = () => eventually("a node answers", () => Promise.any(network.nodes.map(newest)));
  const unsettled = () => remittances.filter(({ sender, heard }) => sender === name && !heard.some(isFinal));
  const claim = (machine) => eventually(`${machine.name} is up`, () => !down.has(machine) && down.add(machine));

  await sleep(1_000 * random());
  await claim(database);
  const [after, startedBefore, open] = [(await tip()).sequence, remittances.length, unsettled()];
  onBackup();
  const putBack = await database.dump();
  for (const gateway of gateways) await claim(gateway);
  // One that has just been started again may not be listening yet.
  await eventually(`${name} answers`, () => firm.call("GET", "/v1/status"));
  const newcomer = `after-${after}`;
  await firm.addCustomer(newcomer, {}, { KES: "1000" });
  // The backup knows neither the new seed nor the sweeps.
  await Promise.all([firm.changeSeed(), sleep(1_000 + 2_000 * random())]);

  await Promise.all(gateways.map((gateway) => gateway.kill()));
  const [restoredMs, doubtful] = [Date.now(), [...open, ...remittances.slice(startedBefore).filter(({ sender }) => sender === name)]];
  for (const remittance of doubtful) remittance.isDoubtful = true;
  // Only a credit that the lost books had posted can be told a second time.
  const lastPosted = (await database.query("SELECT ledger FROM progress"))[0].ledger;
  firm.receiver.mayDiffer = (first, again) => after < first.data.ledger && first.data.ledger <= lastPosted && isRetoldAsDeposit(first, again);
  await putBack();
  for (const gateway of gateways) gateway.start();
  const resent = doubtful.map(send);

  await eventually("all that was signed has expired", async () => (await tip()).close_time_ms > restoredMs + network.lifetimeMs);
  const until = (await tip()).sequence;
  for (const remittance of doubtful) remittance.isGivenUp = true;
  await Promise.all(resent);
  await eventually(`${name} has caught up`, async () => (await firm.call("GET", "/v1/status")).ledger >= until);
  await firm.importCustomers([`${newcomer},,`]);
  await eventually(`${name} has read the ledgers again`, () => trellis("gateway", "rescan", firm.config, "--after", after));
  await eventually(`${name} has cleared its alarms`, () => firm.resume().then(() => true));
  await firm.ready();
  for (const machine of [database, ...gateways]) down.delete(machine);
  return { firm: name, after, until, keys: doubtful.length };
}
