// Two firms whose gateways keep spare copies, on one network for all tests of the file that imports this.

import { readFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

export const PHONE = "+254700000001";
export const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });

// A sponsor may have 32 accounts, and each call of `open` takes one of north's and one of east's. So a file has room for 32 tests.
let site;
export let network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** North has the shop, and east has Eve. Both have money. A twin of north's has a spare copy of its own. */
export async function open(t, startDatabase = sqliteFile, gateways = 1) {
  const annex = await Site.open();
  t.after(() => annex.close());
  const options = { keepsSpare: true, compliance: 'approval_above = { USD = "50" }' };
  const north = new Firm(annex, network, "north", await startDatabase(annex, "books"), { ...options, gateways });
  const east = new Firm(annex, network, "east", sqliteFile(annex, "east"), options);
  await Promise.all([north.configure([east, north]), east.setUp([north])]);
  for (const { config } of north.gateways.slice(1)) await writeFile(config, (await readFile(config, "utf8")).replace(/^audit_mark_file = .*/m, 'audit_mark_file = "twin/audit"'));
  for (const gateway of north.gateways) gateway.start();
  await north.ready();
  await Promise.all([north.addCustomer("shop", { name: "Corner" }, { USD: "500" }), east.addCustomer("eve", { name: "Eve" }, { USD: "500" })]);
  const backUp = async (setback = "a backup") => {
    const goBack = await SETBACKS[setback](north);
    return () => goBack().then(() => north.ready());
  };
  const get = (path) => eventually(`${path} is answered`, () => north.call("GET", path));
  const erase = (id) => eventually(`${id} is erased`, () => north.call("POST", `/v1/customers/${id}/erasure`, {}));
  const inFolder = async (folder) => {
    const names = await readdir(join(north.dir, folder));
    return (await Promise.all(names.map((name) => readFile(join(north.dir, folder, name), "latin1")))).join();
  };
  const inDatabase = async () => JSON.stringify(await north.database.query("SELECT details FROM personal_details UNION ALL SELECT rest FROM erased_details UNION ALL SELECT detail FROM audit"));
  return { north, east, backUp, get, erase, inFolder, inDatabase };
}
