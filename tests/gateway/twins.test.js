// Two gateways of one firm on one database, as behind a load balancer.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { cloneOf } from "./setbacks.js";
import { keepPaying } from "./steady_load.js";

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

async function open(t, folder, database, gateways = 2) {
  const firm = new Firm(site, network, "north", await database(site, `${folder}-books`), { folder, gateways });
  t.after(() => Promise.all(firm.gateways.map((gateway) => gateway.kill())));
  await firm.setUp([]);
  return firm;
}

for (const [name, database] of Object.entries({ PostgreSQL: startPostgres, SQLite: sqliteFile })) {
  test(`a busy twin does not starve a quiet one, and neither loses an append to the other, on ${name}`, async (t) => {
    const firm = await open(t, name, database);
    const { paid, retries, end } = await keepPaying(firm, [...Array(64).fill(0), 1]);
    await eventually("the quiet one has paid often", () => paid[1] >= 100).finally(end);
    t.diagnostic(`a back end of the busy one paid ${paid[0] / 64} times, and that of the quiet one ${paid[1]} times`);
    assert.deepEqual(retries, []);
    for (const gateway of [0, 1]) assert.match(await firm.call("GET", "/metrics", undefined, { gateway }), /appends_given_up_total 0$/m);
  });
}

test("either twin goes on under load while the other is killed or stands still", async (t) => {
  const firm = await open(t, "faults", startPostgres);
  const { paid, end } = await keepPaying(firm, Array.from({ length: 64 }, (_, payer) => payer % 2));
  const paysOn = (place, before = paid[place]) => eventually(`twin ${place} pays`, () => paid[place] > before + 200);
  try {
    for (const [place, gateway] of firm.gateways.entries()) {
      await paysOn(place);
      await gateway.kill();
      await paysOn(1 - place);
      gateway.start();
      await firm.ready();
      gateway.signal("SIGSTOP");
      await paysOn(1 - place).finally(() => gateway.signal("SIGCONT"));
    }
  } finally {
    await end();
  }
});

test("a copy on another database either pays beside a busy gateway, or fails /ready", async (t) => {
  const firm = await open(t, "busy", sqliteFile, 1);
  const { end } = await keepPaying(firm, Array(64).fill(0));
  const clone = await cloneOf(firm, "clone");
  t.after(() => clone.gateways[0].kill());
  clone.gateways[0].start();
  let answer;
  const paid = clone.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" }).then((it) => (answer = it));
  await eventually("it has paid, or says why not", async () => answer || /another database/.test((await clone.send("GET", "/ready")).body.message)).finally(end);
  assert.equal((await paid).status, "confirmed");
});
