// A machine starts again, and has lost what was in its memory. It may also have been put back from an image, and nothing on
// its disks can say which. The gateway must pay only once a twin, the ledger or an operator has spoken for the books.

import assert from "node:assert/strict";
import { readFile, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const BEACON = "trellis.beacon";

describe("after its machine has started again", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  async function open(folder, { hasBeacon, database = sqliteFile(site, folder), ...options } = {}) {
    const firm = new Firm(site, network, "north", database, { folder, ...options });
    await firm.setUp([]);
    await firm.addCustomer("shop");
    if (hasBeacon) await firm.addCustomer(BEACON, {}, { USD: "0.01" });
    return firm;
  }
  const filesIn = async (folder) => (await readdir(folder)).map((name) => join(folder, name));
  const forget = async (firm) => Promise.all((await filesIn(firm.memory)).map((file) => rm(file)));
  const verdict = (firm, gateway = 0) =>
    eventually("it has made up its mind", () => firm.send("GET", "/ready", undefined, { gateway }).then(({ status, body }) => (status === 200 ? "ready" : body.code === "paused" && "paused")));
  const pay = (firm) => firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "4", asset: "USD" }, { key: "once" });

  /** Makes an image of the machine, and returns the function that boots from it. A snapshot has its memory too. */
  async function imageOf(firm, { isSnapshot } = {}) {
    const [[gateway], { location }] = [firm.gateways, firm.database];
    await gateway.kill();
    await firm.database.execute("PRAGMA wal_checkpoint(TRUNCATE)");
    const files = [location, ...(await filesIn(firm.dir)), ...(isSnapshot ? await filesIn(firm.memory) : [])];
    const image = await Promise.all(files.map((file) => readFile(file)));
    gateway.start();
    await firm.ready();
    return async () => {
      await gateway.kill();
      for (const suffix of ["-wal", "-shm"]) await rm(location + suffix, { force: true });
      await forget(firm);
      await Promise.all(files.map((file, place) => writeFile(file, image[place])));
      gateway.start();
    };
  }

  const LOSSES = {
    "a new customer's payment": async (firm) => {
      await firm.addCustomer("ann", {}, { USD: "4" });
      assert.equal((await pay(firm)).status, "confirmed");
    },
    "a refusal": async (firm) => assert.equal((await pay(firm)).unpaid, true),
    "a block": (firm) => firm.call("PUT", "/v1/customers/shop/controls", { blocked: true }),
  };
  for (const [place, [loss, decide]] of Object.entries(LOSSES).entries()) {
    for (const hasBeacon of [true, false]) {
      test(`an image that lacks ${loss} pays nothing, ${hasBeacon ? "with" : "without"} a beacon`, async () => {
        const firm = await open(`lost-${place}-${hasBeacon}`, { hasBeacon, compliance: "# Blocks alone." });
        const boot = await imageOf(firm);
        await decide(firm);
        await boot();
        assert.equal(await verdict(firm), "paused");
      });
    }
  }

  for (const hasBeacon of [true, false]) {
    // Without a beacon nothing outside the machine differs.
    (hasBeacon ? test : knownBug(24, test))(`a snapshot with the machine's memory that lacks a refusal pays nothing, ${hasBeacon ? "with" : "without"} a beacon`, async () => {
      const firm = await open(`snapshot-${hasBeacon}`, { hasBeacon });
      const boot = await imageOf(firm, { isSnapshot: true });
      await LOSSES["a refusal"](firm);
      await boot();
      assert.equal(await verdict(firm), "paused");
    });
  }

  test("books that have lost nothing pay again by themselves, if they have a beacon", async () => {
    const firm = await open("beacon", { hasBeacon: true, database: await startPostgres(site, "beacon-postgres") });
    assert.equal((await pay(firm)).unpaid, true);
    await firm.changeSeed();
    await firm.addCustomer("ann");
    await firm.gateways[0].kill();
    await forget(firm);
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "ready");
    assert.deepEqual([(await pay(firm)).unpaid, await firm.balances(BEACON), (await firm.reconcile()).exitCode], [true, { USD: "0.01" }, 0]);
  });

  test("a twin that has kept running speaks for the books", async () => {
    const firm = await open("twins", { gateways: 2 });
    await firm.gateways[1].kill();
    await forget(firm);
    firm.gateways[1].start();
    assert.equal(await verdict(firm, 1), "ready");
  });

  test("an operator's word that nothing was lost keeps old keys good, but not against a sign of a loss", async () => {
    const firm = await open("word");
    await firm.gateways[0].kill();
    await forget(firm);
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "paused");
    await firm.resume("--nothing-lost");
    assert.equal((await pay(firm)).unpaid, true);
    await trellis("gateway", "restored", firm.config);
    await assert.rejects(firm.resume("--nothing-lost"), ({ stderr }) => /have lost something/.test(stderr));
  });

  test("with neither, an operator does", async () => {
    const firm = await open("alone");
    await firm.gateways[0].kill();
    await forget(firm);
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "paused");
    await firm.resume();
    await firm.gateways[0].kill();
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "ready");
  });
});
