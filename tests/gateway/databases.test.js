// PostgreSQL changes its primary under a gateway that is paying (bug 152), or is behind a pooler.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { behindPooler } from "./failover.js";
import { Firm } from "./firms.js";
import { Site, eventually, startNetwork, startPostgres, trellis } from "./processes.js";
import { whileStopped } from "./setbacks.js";
import { keepPaying } from "./steady_load.js";

// Needs a calm disk: a failover is timed, and no payment may wait so long that it is turned away.

/** As docs/gateway/running.md promises. */
const FAILOVER_MS = 5_000;
const PAYERS = 32;

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

async function underLoad(t, folder, database, gateways, act) {
  const firm = new Firm(site, network, "north", database, { folder, gateways });
  t.after(() => Promise.all(firm.gateways.map((gateway) => gateway.kill())));
  await firm.setUp([]);
  const load = await keepPaying(firm, Array.from({ length: PAYERS }, (_, payer) => payer % gateways));
  // More than were under way, so at least one was decided afterwards.
  const paysOn = (before = load.paid[0]) => eventually("it pays", () => load.paid[0] > before + PAYERS);
  await paysOn().then(() => act(paysOn, firm)).finally(load.end);
  return load;
}

const FATES = {
  async "has come back as a standby"(primary) {
    primary.server.signal("SIGINT");
    await eventually("the primary has stopped", () => !primary.server.isRunning);
    await writeFile(join(site.folder, primary.name, "standby.signal"), "");
    await primary.start();
    // So that the gateway has tried it as a standby.
    await sleep(2_000);
  },
  "answers no more, and closes no connection"({ server }, t) {
    server.signal("SIGSTOP");
    const all = [server.pid, ...server.children()];
    all.forEach((pid) => process.kill(pid, "SIGSTOP"));
    t.after(() => all.toReversed().forEach((pid) => process.kill(pid, "SIGCONT")));
  },
};

for (const [number, [fate, befall]] of Object.entries(FATES).entries()) {
  test(`it pays within 5 s of a promotion, when the former primary ${fate}`, async (t) => {
    const primary = await startPostgres(site, `primary-${number}`);
    const standby = await startPostgres(site, `standby-${number}`, [], { standbyOf: primary });
    const location = `postgres://trellis@127.0.0.1:${primary.port},127.0.0.1:${standby.port}/postgres?target_session_attrs=read-write`;
    await underLoad(t, `failover-${number}`, { location }, 1, async (paysOn) => {
      await befall(primary, t);
      await standby.execute("SELECT pg_promote()");
      const promoted = Date.now();
      await paysOn();
      const waitedMs = Date.now() - promoted;
      t.diagnostic(`it paid again after ${waitedMs} ms`);
      assert.ok(waitedMs < FAILOVER_MS, `it paid again only after ${waitedMs} ms`);
    });
  });
}

test("twins pay through PgBouncer in transaction mode with no request turned away, and start again behind it", async (t) => {
  const database = await behindPooler(site, await startPostgres(site, "pooled-books"));
  let twin;
  const { retries } = await underLoad(t, "pooled", database, 2, async (paysOn, firm) => {
    for (let round = 0; round < 20; round++) await paysOn();
    twin = firm;
  });
  assert.deepEqual(retries, []);
  await twin.gateways[1].kill();
  twin.gateways[1].start();
  await twin.ready();
});

test("it rebuilds a database that is emptied while it runs", async (t) => {
  const database = await startPostgres(site, "emptied-books");
  // Beside a gateway that is paying, PostgreSQL may end a deadlock by undoing that.
  await underLoad(t, "emptied", database, 1, (paysOn) => eventually("it is emptied", () => database.empty().then(() => true)).then(() => paysOn()));
});

test("books that are rebuilt on the same chain lose no answer and no name", async (t) => {
  await underLoad(t, "rebuilt", await startPostgres(site, "rebuilt-books"), 1, async (paysOn, firm) => {
    await firm.addCustomer("bea", { name: "Bea Okoye" });
    await whileStopped(firm, async () => assert.equal(await trellis("gateway", "rebuild", firm.config), ""));
    await paysOn();
    assert.equal((await firm.call("GET", "/v1/customers/bea")).name, "Bea Okoye");
    await eventually("all webhooks are delivered", async () => (await firm.call("GET", "/v1/status")).pending_webhooks === 0);
    assert.deepEqual(firm.receiver.faults, []);
  });
});

test("a gateway that freezes while it reads keeps none of a pooler's connections (bug 1050)", async (t) => {
  const database = await startPostgres(site, "frozen-books");
  const firm = new Firm(site, network, "north", database, { folder: "frozen" });
  await firm.setUp([]);
  t.after(() => firm.gateways[0].kill());
  const sessions = (condition) => database.query(`SELECT pid FROM pg_stat_activity WHERE ${condition}`);
  const locking = database.execute("LOCK posted_payouts; SELECT pg_sleep(600)").catch(() => {});
  const { pid } = await eventually("the table is locked", async () => (await sessions("wait_event = 'PgSleep'"))[0]);
  firm.send("GET", "/v1/payouts").catch(() => {});
  await eventually("a read waits", async () => (await sessions("wait_event = 'relation'")).length > 0);
  firm.gateways[0].signal("SIGSTOP");
  await Promise.all([database.execute(`SELECT pg_cancel_backend(${pid})`), locking]);
  await eventually("its transactions have ended", async () => (await sessions("xact_start IS NOT NULL AND backend_type = 'client backend' AND pid <> pg_backend_pid()")).length === 0);
});
