// A credit whose details a restore has lost is screened once they are back, at whatever moment they come.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

let site, north, east;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  east = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { screens: true });
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann" }, { USD: "10" }), east.addCustomer("bea", { name: "Bea" })]);
});
after(() => site?.close());

/** Holds up the reading of a review, and gives the details back meanwhile. A review is looked at every second. */
const GIVE_BACK_SLOWLY = `BEGIN; LOCK TABLE posted_entries; SELECT pg_sleep(2.5);
  INSERT INTO personal_details SELECT * FROM before_the_restore ON CONFLICT DO NOTHING; COMMIT`;

test("a credit is not held for details that come back while its review is being looked at", async (t) => {
  const goBack = await SETBACKS["a backup"](east);
  const screening = t.mock.method(east.receiver, "screen", ({ type }) => (type === "credit.proposed" ? 500 : { verdict: "allow" }));
  await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD" });
  const { id } = await eventually("it waits for screening", async () => (await east.call("GET", "/v1/reviews?state=screening")).reviews[0]);
  await east.database.execute("CREATE TABLE before_the_restore AS SELECT * FROM personal_details");
  await north.gateways[0].kill();
  await goBack();
  screening.mock.restore();
  await eventually("its details are awaited", async () => (await east.database.query("SELECT 1 FROM recalls")).length);
  await east.database.execute(GIVE_BACK_SLOWLY);
  const { state, reason } = await eventually("it has moved on", () => east.call("GET", `/v1/reviews/${id}`).then((it) => it.state !== "screening" && it));
  assert.equal(state, "allowed", reason);
});
