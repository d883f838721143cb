// A restart of the network that gives up ledgers: the firms that stay come back with old disks.

import { cpSync, renameSync } from "node:fs";

import { eventually } from "./firms.js";

export const STAYING = ["a-1", "b-1"];

/** Returns the function that restarts the network from this moment. That returns what to give `recover install`.
 * Its `meanwhile` runs before the gateway gets the restart's file. */
export async function backUp(it) {
  const data = (name) => it.path(`${it.nodes[name].dir}/data`);
  await it.stop(...STAYING);
  for (const name of STAYING) cpSync(data(name), it.path(`backup-${name}`), { recursive: true });
  it.start(...STAYING);
  await it.untilVoting(...STAYING);
  cpSync(it.path("wallet"), it.path("backup-wallet"), { recursive: true });
  return async ({ meanwhile } = {}) => {
    await it.kill(...STAYING, "c-1", "d-1");
    for (const name of STAYING) {
      it.remove(name, "data");
      renameSync(it.path(`backup-${name}`), data(name));
    }
    renameSync(it.path("wallet"), it.path("lost-wallet"));
    renameSync(it.path("backup-wallet"), it.path("wallet"));
    it.start(...STAYING);
    const restart = await it.planRestart("restart.json", ["a", "b"], ["c", "d"]);
    await it.installRestart(restart, STAYING);
    for (const name of STAYING) {
      let slot;
      await eventually("it names the slot to vote from", async () => (slot = (await it.info(name)).slot?.override_amnesia_from));
      it.configure(name, (config) => `override_amnesia_from = ${slot}\n${config}`);
    }
    await it.stop(...STAYING);
    it.start(...STAYING);
    await it.untilVoting(...STAYING);
    if (!it.nodes.gateway) return restart;
    await meanwhile?.();
    await it.ok(`recover install ${restart} gw`);
    await it.stop("gateway");
    it.start("gateway");
    return restart;
  };
}
