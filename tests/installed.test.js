// The program and the SDK do their main job once they are installed. scripts/steps/41-install.sh has put them in $INSTALLED.

import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { after, before, test } from "node:test";

import { http } from "./gateway/firms.js";
import { Site, eventually, run, startNetwork } from "./gateway/processes.js";

let site, network;

before(async () => {
  process.chdir(process.env.INSTALLED);
  await cp("trellis/sdk/dist/examples", "examples", { recursive: true });
  await rm("trellis", { recursive: true });
  site = await Site.open();
  network = await startNetwork(site, { options: ["--gateways"] });
});
after(() => site?.close());

test("the installed program runs a network whose gateways pay a remittance", async () => {
  const [sender, payee] = network.gateways;
  const body = { from: "maria", amount: "25", asset: "USD", firm: payee.firm, to: "+254700000001", payee_asset: "KES" };
  const send = () => http(`${sender.api}/v1/remittances`, { method: "POST", headers: { authorization: "Bearer devnet", "idempotency-key": "first" }, body });
  const answer = await eventually("it is decided", () => send().then(({ body }) => !body.retry && body.status !== "pending" && body));
  assert.equal(answer.status, "confirmed");
});

test("the installed SDK exchanges money, and checks the receipt", async () => {
  assert.match(await run(process.execPath, ["examples/remittance.js", network.dir]), /200.00 USD became 25840.00 KES/);
});
