// A firm and its issuer, which make_treasury.js saves, and treasury.test.js starts again on the same ports.

import { Firm } from "../gateway/firms.js";
import { sqliteFile } from "../gateway/processes.js";
import { openNetwork } from "./world.js";

export const SAVED = "0.2.0-treasury";

export async function openFirmAndIssuer(site) {
  const network = await openNetwork(site);
  return [
    new Firm(site, network, "north", sqliteFile(site, "north"), { remittances: 'treasury_customers = ["ann"]' }),
    new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'reserve_customer = "reserve"' }),
  ];
}
