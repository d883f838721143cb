// Books that are restored, copied or moved, and a twin that is behind. None may pay a key twice, or say that it did not pay.

import assert from "node:assert/strict";
import { copyFile, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const edit = async (file, pattern, text) => writeFile(file, (await readFile(file, "utf8")).replace(pattern, text));

describe("out-of-date books", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  });
  after(() => site?.close());

  test("restored under a running gateway, they stop paying, and a rescan finds a lost customer's money", async () => {
    const firm = new Firm(site, network, "north", await startPostgres(site, "north-postgres"));
    await firm.setUp([]);
    await firm.addCustomer("old", {}, { USD: "10" });
    const restore = await firm.database.dump();
    await firm.addCustomer("new");
    const pay = () => firm.send("POST", "/v1/payments", usd("old", "new", "4"), { key: "once" });
    const { ledger_payment } = (await pay()).body;
    await firm.receiver.expect("transfer.received", ({ customer }) => customer === "new");

    await restore();
    assert.equal((await pay()).body.retry, true);
    await firm.receiver.expect("spend.unknown", () => true);
    assert.deepEqual([(await pay()).body.code, (await firm.send("GET", "/ready")).status], ["paused", 503]);

    const ids = join(firm.dir, "ids.csv");
    await writeFile(ids, "id\nold\nnew\n");
    const { differences, alarms } = await firm.reconcile(undefined, "--customers", ids);
    assert.deepEqual([differences[0].customer, differences[0].books, differences[0].ledger], ["new", "0.00", "4.00"]);
    assert.ok(alarms.some((alarm) => alarm.includes(ledger_payment)));

    await firm.importCustomers(["new,,"]);
    assert.match(await trellis("gateway", "rescan", firm.config), /^new: 4.00 USD/);
    await assert.rejects(trellis("gateway", "resume", firm.config, "--seen", "unseen"));
    await firm.resume();
    assert.equal((await firm.settle("/v1/payments", usd("new", "old", "4"))).status, "confirmed");
    assert.equal((await firm.reconcile(undefined, "--customers", ids)).exitCode, 0);

    await eventually("all webhooks are delivered", async () => (await firm.call("GET", "/v1/status")).pending_webhooks === 0);
    const credits = [...firm.receiver.events.values()].filter(({ type, data }) => type.endsWith(".received") && data.customer === "new");
    assert.deepEqual([credits.length, firm.receiver.faults], [1, []]);
  });

  test("they do not resume without the newest seed, nor then without a rescan", async () => {
    const firm = new Firm(site, network, "south", await startPostgres(site, "seedless-postgres"), { folder: "seedless" });
    await firm.setUp([]);
    await firm.addCustomer("ann", {}, { USD: "10" });
    const [[gateway], restore, seed] = [firm.gateways, await firm.database.dump(), join(firm.dir, "seed.key.1")];
    await firm.changeSeed();
    const { ledger } = await firm.settle("/v1/payments", usd("ann", "ann", "4"));
    await gateway.kill();
    await Promise.all([restore(), rename(seed, `${seed}.safe`)]);
    gateway.start();
    await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
    await assert.rejects(firm.resume(), ({ stderr }) => /no seed of these books gives/.test(stderr));
    await rename(`${seed}.safe`, seed);
    await trellis("gateway", "rotate", firm.config);
    await assert.rejects(firm.resume(), ({ stderr }) => /rescan --after/.test(stderr));
    // It reads from the backup's ledger, although the operator names a later one.
    await trellis("gateway", "rescan", firm.config, "--after", ledger - 1);
    await firm.resume();
    assert.deepEqual([await firm.balances("ann"), (await firm.reconcile()).exitCode], [{ USD: "10.00" }, 0]);
  });

  test("restored while no gateway runs, they stop paying even if the ledger shows no spend", async () => {
    const firm = new Firm(site, network, "west", await startPostgres(site, "west-postgres"));
    await firm.setUp([]);
    await firm.gateways[0].kill();
    await (await firm.database.dump())();
    firm.gateways[0].start();
    await eventually("it is paused", async () => (await firm.send("GET", "/ready")).body.code === "paused");
  });

  test("they stop paying on the operator's word, for a restore that leaves no sign", async () => {
    const firm = new Firm(site, network, "west", await startPostgres(site, "told-postgres"), { folder: "told" });
    await firm.setUp([]);
    await firm.gateways[0].kill();
    await trellis("gateway", "restored", firm.config);
    firm.gateways[0].start();
    await eventually("it is paused", async () => (await firm.send("GET", "/ready")).body.code === "paused");
    await firm.resume();
    await firm.ready();
  });

  test("an empty database in the place of the books does not say that a paid key is unpaid", async () => {
    const firm = new Firm(site, network, "north", sqliteFile(site, "lost"), { folder: "lost" });
    await firm.setUp([]);
    await firm.addCustomer("ann", {}, { USD: "10" });
    const pay = async () => (await firm.send("POST", "/v1/payments", usd("ann", "ann", "4"), { key: "once" })).body;
    assert.equal((await pay()).status, "confirmed");
    await firm.gateways[0].kill();
    await edit(firm.config, /lost\.sqlite/, "empty.sqlite");
    firm.gateways[0].start();
    const { code, unpaid } = await eventually("it has decided", () => pay().then((body) => body.code !== "try_later" && body));
    assert.deepEqual([code, unpaid], ["paused", false]);
  });

  test("a backup that is copied over the file while no gateway runs does not pay a key that was refused", async () => {
    const firm = new Firm(site, network, "north", sqliteFile(site, "overwritten"), { folder: "overwritten" });
    await firm.setUp([]);
    const { location, execute } = firm.database;
    await Promise.all([firm.addCustomer("ann"), firm.addCustomer("bea")]);
    await execute(`.backup '${location}.dump'`);
    const pay = async () => (await firm.send("POST", "/v1/payments", usd("ann", "bea", "4"), { key: "once" })).body;
    assert.equal((await pay()).unpaid, true);
    await firm.addCustomer("ann", {}, { USD: "10" });
    await firm.gateways[0].kill();
    for (const suffix of ["-wal", "-shm"]) await rm(location + suffix, { force: true });
    await copyFile(`${location}.dump`, location);
    firm.gateways[0].start();
    const { code, status } = await eventually("it has decided", () => pay().then((body) => body.code !== "try_later" && body));
    assert.equal(code ?? status, "paused");
  });

  test("restored books give partners neither a phone number's former holder nor a former rate", async () => {
    const sender = new Firm(site, network, "north", sqliteFile(site, "asks"), { folder: "asks" });
    const firm = new Firm(site, network, "east", sqliteFile(site, "stale"), { folder: "stale", remittances: 'desk_customer = "desk"' });
    await Promise.all([sender.setUp([firm]), firm.setUp([sender])]);
    const phone = "+254700000001";
    await Promise.all([sender.addCustomer("ann", {}, { USD: "1" }), firm.addCustomer("former", { phone }), firm.call("PUT", "/v1/rates/USD/KES", { rate: "200" })]);
    const restore = await firm.database.dump();
    await firm.addCustomer("former", { phone: null });
    await firm.addCustomer("present", { phone });
    await firm.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
    await firm.gateways[0].kill();
    await restore();
    firm.gateways[0].start();
    await eventually("it is paused", async () => (await firm.send("GET", "/ready")).body.code === "paused");
    const remitted = await sender.send("POST", "/v1/remittances", { ...usd("ann", phone, "1"), firm: "east" }, { key: "once" });
    const quoted = await sender.send("POST", "/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "east" });
    assert.deepEqual([remitted, quoted].map(({ body }) => body.code ?? body), ["partner_unavailable", "partner_unavailable"]);
  });

  test("restored books get a remittance's terms back from its sender, and say so if they cannot", async () => {
    const sender = new Firm(site, network, "north", sqliteFile(site, "recalls"), { folder: "recalls" });
    const firm = new Firm(site, network, "east", await startPostgres(site, "forgets-postgres"), { folder: "forgets" });
    await Promise.all([sender.setUp([firm]), firm.setUp([sender])]);
    await Promise.all([sender.addCustomer("ann", { name: "Ann" }, { USD: "3" }), firm.addCustomer("bea", { name: "Bea" })]);
    const restore = await firm.database.dump();
    // Together they do not fit in one reply.
    const details = Object.fromEntries(Array.from({ length: 15 }, (_, place) => [`d${place}`, '"'.repeat(200)]));
    for (const _ of "abc") await sender.settle("/v1/remittances", { ...usd("ann", "bea", "1"), firm: "east", details });
    const history = () => eventually("bea has all three", () => firm.call("GET", "/v1/customers/bea/history").then(({ entries }) => entries.length === 3 && entries));
    const historyOnceRestored = async () => {
      await firm.gateways[0].kill();
      await restore();
      firm.gateways[0].start();
      return history();
    };
    const first = await history();
    assert.deepEqual([first[0].kind, await historyOnceRestored()], ["remittance_received", first]);
    await eventually("all webhooks are delivered", async () => (await firm.call("GET", "/v1/status")).pending_webhooks === 0);
    assert.deepEqual(firm.receiver.faults, []);
    await sender.gateways[0].kill();
    assert.deepEqual((await historyOnceRestored()).map(({ kind, may_be_remittance }) => [kind, may_be_remittance]), Array(3).fill(["deposit", true]));
  });

  // Restored books recall only a payment from beyond its receipt's ledger, and the posting that is under way has read its announcements.
  test("a receipt that is given during a posting counts for no payment of that posting", async () => {
    // The other tests have used up the first site's ports.
    const annex = await Site.open();
    site.onClose(() => annex.close());
    const sender = new Firm(annex, network, "north", sqliteFile(annex, "north"));
    const firm = new Firm(annex, network, "east", await startPostgres(annex, "east-postgres"));
    await Promise.all([sender.setUp([firm]), firm.setUp([sender])]);
    const [address] = await Promise.all([firm.addCustomer("bea"), sender.addCustomer("ann", {}, { USD: "1" })]);
    const lock = (isGranted) => `FROM pg_locks WHERE relation = 'ledger_days'::regclass AND granted = ${isGranted} AND mode LIKE '%Exclusive%'`;
    const hasLock = async (isGranted) => (await firm.database.query(`SELECT pid ${lock(isGranted)}`)).length > 0;
    const blocker = firm.database.execute("LOCK ledger_days IN EXCLUSIVE MODE; SELECT pg_sleep(600)").catch(() => {});
    await eventually("no credit can be committed", () => hasLock(true));
    await firm.deposit(address, "2", "USD");
    await eventually("the posting is about to end", () => hasLock(false));
    const sent = await sender.settle("/v1/remittances", { ...usd("ann", "bea", "1"), firm: "east" });
    await firm.database.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'LOCK ledger_days%'");
    await blocker;

    const posted = await firm.receiver.expect("deposit.received", () => true);
    const [{ particulars }] = await sender.database.query("SELECT particulars FROM payments");
    const acceptedAt = Number(Buffer.from(JSON.parse(particulars).announced.receipt, "hex").readBigUInt64LE());
    assert.ok(posted.ledger <= acceptedAt && acceptedAt < sent.ledger, `ledger ${posted.ledger} was being posted, and ${sent.ledger} paid a receipt of ${acceptedAt}`);
    await firm.receiver.expect("remittance.received", () => true);
  });

  test("the back office's form for a refund works under a key prefix", async () => {
    const sender = new Firm(site, network, "north", sqliteFile(site, "refunded"), { folder: "refunded" });
    const firm = new Firm(site, network, "east", sqliteFile(site, "clerks"), { folder: "clerks" });
    await Promise.all([sender.setUp([firm]), firm.setUp([sender])]);
    await Promise.all([sender.addCustomer("ann", {}, { USD: "1" }), firm.addCustomer("bea")]);
    await sender.settle("/v1/remittances", { ...usd("ann", "bea", "1"), firm: "east" });
    await firm.receiver.expect("remittance.received", () => true);
    await trellis("gateway", "restored", firm.config);
    await firm.resume();
    await firm.ready();
    const page = (await firm.send("GET", "/office/customers?customer=bea")).body;
    const [, action, key] = page.match(/action="([^"]+\/refund)".*?name="key" value="([^"]+)"/);
    const headers = { authorization: `Bearer ${firm.token}`, "content-type": "application/x-www-form-urlencoded" };
    const press = () => http(firm.gateways[0].url + action, { method: "POST", headers, body: `key=${key}&reason=mistake` });
    assert.equal(await eventually("it has an answer", () => press().then(({ status }) => status < 500 && status)), 303);
    await sender.receiver.expect("refund.received", () => true);
  });

  test("books that move to PostgreSQL keep their keys and their history, and the file stops paying", async () => {
    const [firm, target] = [new Firm(site, network, "east", sqliteFile(site, "east")), await startPostgres(site, "east-postgres")];
    await firm.setUp([]);
    const [gateway] = firm.gateways;
    await firm.addCustomer("ann", { phone: "+12025550101" }, { USD: "10" });
    await firm.importCustomers(Array.from({ length: 2_500 }, (_, number) => `c${number},,`));
    const record = async () => [
      await firm.settle("/v1/payments", usd("ann", "c2499", "1"), { key: "paid" }),
      await firm.settle("/v1/payments", usd("c0", "ann", "1"), { key: "refused" }),
      await firm.call("GET", "/v1/customers/+12025550101/history"),
    ];
    const earlier = await record();
    await trellis("gateway", "move", firm.config, target.location);
    assert.equal((await firm.send("POST", "/v1/payments", usd("ann", "c0", "1"), { key: "new" })).body.code, "paused");
    await assert.rejects(trellis("gateway", "move", firm.config, target.location), /holds books already/);
    await target.execute("CREATE DATABASE second");
    await assert.rejects(trellis("gateway", "move", firm.config, target.location.replace(/postgres$/, "second")), /have alarms/);

    await gateway.kill();
    await edit(firm.config, /^database = .*/m, `database = "${target.location}"`);
    gateway.start();
    await firm.ready();
    assert.deepEqual(await record(), earlier);
    assert.equal((await firm.settle("/v1/payments", usd("ann", "c0", "9"), { key: "new" })).status, "confirmed");
    const { exitCode, customers_checked } = await firm.reconcile();
    assert.deepEqual([exitCode, customers_checked], [0, 2_501]);
  });

  test("a backup that was made right after a move does not pay a key that was refused since", async () => {
    const [firm, target] = [new Firm(site, network, "north", sqliteFile(site, "moved"), { folder: "moved" }), await startPostgres(site, "moved-postgres")];
    await firm.setUp([]);
    const [gateway] = firm.gateways;
    await Promise.all([firm.addCustomer("ann"), firm.addCustomer("bea")]);
    await gateway.kill();
    await trellis("gateway", "move", firm.config, target.location);
    const restore = await target.dump();
    await edit(firm.config, /^database = .*/m, `database = "${target.location}"`);
    gateway.start();
    await firm.ready();
    const pay = async () => (await firm.send("POST", "/v1/payments", usd("ann", "bea", "4"), { key: "once" })).body;
    assert.equal((await pay()).unpaid, true);
    await firm.addCustomer("ann", {}, { USD: "10" });
    await gateway.kill();
    await restore();
    gateway.start();
    const { code, status } = await eventually("it has decided", () => pay().then((body) => body.code !== "try_later" && body));
    assert.equal(code ?? status, "paused");
  });

  test("a twin that has not seen an asset added gives the same answers as the gateway that has", async () => {
    const firm = new Firm(site, network, "south", sqliteFile(site, "south"), { gateways: 2 });
    await firm.setUp([]);
    const [ann, [, twin]] = [await firm.addCustomer("ann"), firm.gateways];
    await firm.addCustomer("bea");
    await twin.kill();
    await edit(twin.config, /^nodes = .*/m, `nodes = ["http://127.0.0.1:${site.ports(1)}"]`);
    twin.start();
    await firm.ready();
    await network.addAsset("EUR", 2);
    await network.issueAdded(ann, "100", "EUR");
    await eventually("ann is credited", async () => (await firm.balances("ann")).EUR);
    const request = { from: "ann", to: "bea", amount: "100", asset: "EUR" };
    const paid = await firm.settle("/v1/payments", request, { key: "once" });
    assert.deepEqual(await firm.call("GET", `/v1/payments/${paid.id}`, undefined, { gateway: 1 }), paid);
    assert.deepEqual(await firm.call("POST", "/v1/payments", request, { key: "once", gateway: 1 }), paid);
  });
});
