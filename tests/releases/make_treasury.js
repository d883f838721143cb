// Saves what release 0.2.0 took in and a later one does not: fundings with one bank reference in several spellings, and a fee to
// the reserve that nothing marks as such.
//
//   TRELLIS_BIN=FOLDER_OF_0.2.0 node releases/make_treasury.js

import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { SAVED, openFirmAndIssuer } from "./treasury_world.js";
import { openSite, packFolder } from "./world.js";

const site = await openSite("0.2.0");
const [firm, issuer] = await openFirmAndIssuer(site);
await Promise.all([firm.setUp([issuer]), issuer.setUp([firm])]);
await Promise.all([[firm, "ann"], [issuer, "reserve"]].map(([it, id]) => it.addCustomer(id, { name: id }, { USD: "1000" })));
const fundings = [];
for (const bank_reference of ["North-41", "NORTH-41", "north 41"]) {
  await firm.settle("/v1/treasury/orders", { kind: "funding", issuer: "east", customer: "ann", amount: "100", asset: "USD", bank_reference });
  fundings.push((await issuer.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === bank_reference)).id);
}
const fee = await firm.settle("/v1/remittances", { from: "ann", firm: "east", to: "reserve", amount: "60", asset: "USD", details: { bank_reference: "N-1" } });
await issuer.receiver.expect("remittance.received", () => true);
await writeFile(join(site.folder, "saved.json"), JSON.stringify({ folder: site.folder, tokens: [firm.token, issuer.token], fundings, fee }));
await packFolder(site, SAVED);
