// A newcomer's gateway beside those of a devnet, whose files nobody edits.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { Firm, http } from "./firms.js";
import { outcome } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { options: ["--gateways"] });
});
after(() => site?.close());

const settingsOf = ({ gateways: [{ partnerUrl }] }) => `urls = ["${partnerUrl}"]\ndeal_with = "members"\nallow_private_urls = true\nterms = { USD = {} }\n`;
const maria = () => ({ from: "ann", firm: network.gateways[0].firm, to: "maria", amount: "2", asset: "USD" });

test("a new firm pays a devnet's customer, and is paid by phone number", async () => {
  const firm = new Firm(site, network, "shop.west", sqliteFile(site, "shop"));
  firm.options.remittances = `${settingsOf(firm)}phone_prefixes = ["+44"]`;
  await firm.setUp([]);
  await firm.addCustomer("ann", { name: "Ann Lee", phone: "+447700900001" }, { USD: "5" });
  assert.equal(outcome(await firm.settle("/v1/remittances", maria())), "confirmed");

  const ask = (path, options) => http(network.gateways[0].api + path, { ...options, headers: { authorization: "Bearer devnet", "idempotency-key": "back" } }).then(({ body }) => body);
  const [found] = await eventually("it is found", async () => (await ask("/v1/payees/+447700900001")).payees);
  const body = { from: "maria", firm: found.firm, to: "+447700900001", payee_token: found.payee_token, amount: "1", asset: "USD" };
  assert.deepEqual([found.firm, outcome(await ask("/v1/remittances", { method: "POST", body }))], ["shop.west", "confirmed"]);
});

test("an account with version 1 of the records refuses the settings, and still reaches a listed partner by its card", async () => {
  const firm = new Firm(site, network, "west", sqliteFile(site, "west"), { recordsVersion: 1, remittances: "allow_private_urls = true" });
  const [gateway] = firm.gateways;
  await firm.setUp([{ name: maria().firm, gateways: [] }]);
  await eventually("it has heard that partner's refusal", async () => /finds no card of that firm/.test((await firm.call("GET", "/v1/partners")).partners[0].down.error));

  await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace("allow_private_urls = true", settingsOf(firm)));
  gateway.signal("SIGHUP");
  await eventually("the reload is refused", async () => /stay as they were: .*need version 2 of the records/.test(await readFile(gateway.log, "utf8")));
  await gateway.kill();
  await assert.rejects(trellis("gateway", firm.config), ({ stderr }) => /need version 2 of the records/.test(stderr));
  assert.deepEqual((await firm.account()).urls, []);
});
