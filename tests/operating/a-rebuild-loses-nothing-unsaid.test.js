// docs/gateway/running.md: `rebuild` empties no books that it cannot fill again, lists all that a restart of the network gave up,
// and lets no gateway pay what had been called off.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

/** Gives the gateway rules, and returns a function that asks it as an officer until the answer is final. */
async function addOfficer(it, more = "") {
  const token = (await it.ok("gateway token gw/gateway.toml officer read pay review")).trim();
  it.write("gw/gateway.toml", `${it.read("gw/gateway.toml")}\n[compliance]\napproval_above = { USD = "5" }\n${more}`);
  await it.stop("gateway");
  it.start("gateway");
  return async (method, route, body, bearer = token) => {
    const headers = { authorization: `Bearer ${bearer}`, "content-type": "application/json", "idempotency-key": route };
    let reply;
    await eventually(`${route} is answered`, async () => {
      reply = await it.get("gateway", route, { method, headers, body: JSON.stringify(body) });
      return Object.keys(reply).length > 0 && !reply.retry;
    });
    return reply;
  };
}

async function changeSeed(it) {
  await it.ok("key new gw/seed.key.1");
  const [key] = (await it.run("gateway rotate gw/gateway.toml")).all.match(/--gateway-key \w+/);
  await it.ok(`gateway certify --network ${it.network} --firm a ${key} --key a/admin.key --out gw/certificate.json`);
  await it.ok("gateway rotate gw/gateway.toml");
}

/** A second firm's books, with one customer. */
async function openLateBooks(it) {
  const whose = `--network ${it.network} --firm b`;
  const key = await it.initGateway("late", `${whose} --node ${it.url("b-1")}`);
  await it.ok(`gateway certify ${whose} ${key} --key b/admin.key --out late/certificate.json`);
  await it.ok("gateway import late/gateway.toml gus.csv");
}

const rebuild = async (it, folder) => {
  const { code, out, all } = await it.run(`gateway rebuild ${folder}/gateway.toml`);
  assert.equal(code, 0, all);
  return out.split("\n").filter(Boolean).map((line) => JSON.parse(line));
};

test("after a restart of the network that gave up ledgers", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  const ask = await addOfficer(it);
  const balance = async (id) => (await ask("GET", `/v1/customers/${id}/balances`)).balances[0]?.amount;
  await Promise.all([gateway.addCustomer("shop"), gateway.addCustomer("cal"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  const payout = await ask("POST", "/v1/payouts", { from: "maria", asset: "USD", rows: [{ to: "shop", amount: "7" }] });
  await gateway.addCustomer("maria", { phone: "+12025550101" });
  it.write("gus.csv", "id\ngus\n");

  const restart = await backUp(it);
  assert.equal((await ask("POST", `/v1/payouts/${payout.id}/cancel`, {})).status, "cancelled");
  await ask("PUT", "/v1/customers/cal/controls", { blocked: true });
  await gateway.addCustomer("maria", { name: "Maria Lopez" });
  await gateway.addCustomer("dee");
  await ask("PUT", "/v1/customers/dee/controls", { blocked: true });
  await gateway.addCustomer("eve");
  await ask("PUT", "/v1/customers/eve/controls", { blocked: false, daily_limits: { USD: "3" } });
  await gateway.addCustomer("cal", { accepts_remittances: false });
  await gateway.deposit(500);
  const { address: underFirstSeed } = await gateway.addCustomer("gus");
  await changeSeed(it);
  const { address: underSecondSeed } = await gateway.addCustomer("shop");
  await gateway.addCustomer("fay");
  await ask("PUT", "/v1/customers/fay/controls", { blocked: true });
  await openLateBooks(it);
  const restartFile = await restart();
  await it.ok(`wallet pay treasury ${underSecondSeed} 25 USD`);
  await it.ok(`wallet pay treasury ${underFirstSeed} 21 USD`);
  await it.stop("gateway");
  cpSync(it.path("gw"), it.path("copy"), { recursive: true });
  const listed = await rebuild(it, "gw");
  it.start("gateway");

  await t.test("a lost deposit and a lost cancellation are listed", () => {
    assert.deepEqual(listed.filter(({ entry }) => entry).map(({ entry }) => [entry.customer, entry.amount]), [["maria", "50000"]]);
    assert.ok(listed.some((line) => line.payout === payout.id && line.is_cancelled));
  });

  await t.test("a cancelled payout stays cancelled, and a blocked customer stays blocked", async () => {
    const [{ status }, { blocked }] = [await ask("GET", `/v1/payouts/${payout.id}`), await ask("GET", "/v1/customers/cal/controls")];
    assert.deepEqual([status, blocked], ["cancelled", true]);
  });

  await t.test("a customer whose creation and block were both given up comes back blocked", async () => {
    // The second was created under a seed that was given up too.
    for (const id of ["dee", "fay"]) {
      await gateway.addCustomer(id);
      assert.equal((await ask("GET", `/v1/customers/${id}/controls`)).blocked, true, id);
    }
  });

  await t.test("a lost limit holds again, and a customer who was closed to remittances stays closed", async () => {
    await gateway.addCustomer("eve");
    const [{ daily_limits }, { accepts_remittances }] = [await ask("GET", "/v1/customers/eve/controls"), await ask("GET", "/v1/customers/cal")];
    assert.deepEqual([daily_limits, accepts_remittances], [{ USD: "3" }, false]);
  });

  await t.test("a customer whose name was corrected keeps that name and her phone number", async () => {
    const { name, phone } = await ask("GET", "/v1/customers/maria");
    assert.deepEqual([name, phone], ["Maria Lopez", "+12025550101"]);
  });

  await t.test("a deposit to an address that was given up is credited once its customer is back", async () => {
    await eventually("the shop has its deposit", async () => (await balance("shop")) === "25.00");
    await gateway.addCustomer("gus");
    await eventually("gus has his", async () => (await balance("gus")) === "21.00");
  });

  await t.test("a later rebuild of another database undoes no limit and no number that was set since the restart", async () => {
    await ask("PUT", "/v1/customers/eve/controls", { blocked: false, daily_limits: { USD: "2" } });
    await ask("PUT", "/v1/customers/maria/controls", { blocked: false, daily_limits: { USD: "2" } });
    await gateway.addCustomer("maria", { phone: "+12025550102" });
    assert.ok((await rebuild(it, "copy")).some(({ customer }) => customer?.id === "eve"));
    for (const id of ["eve", "maria"]) assert.deepEqual((await ask("GET", `/v1/customers/${id}/controls`)).daily_limits, { USD: "2" }, id);
    assert.equal((await ask("GET", "/v1/customers/maria")).phone, "+12025550102");
  });

  await t.test("books that cannot be filled again stay as they are", async () => {
    assert.match((await it.run("gateway rebuild late/gateway.toml")).all, /the books are as they were/);
    assert.equal(execFileSync("sqlite3", [it.path("late/books.sqlite"), "SELECT id FROM posted_customers"]).toString(), "gus\n");
  });

  await t.test("an account whose opening was given up is opened again", async () => {
    await it.ok(`recover install ${restartFile} late`);
    assert.ok((await rebuild(it, "late")).some(({ customer }) => customer?.id === "gus"));
    await it.ok("gateway import late/gateway.toml gus.csv");
  });
});

test("after a restart whose new chain accepts a lost append again", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { moreCharter: "max_lifetime_ms = 3600000" });
  const gateway = await it.openGateway("a", STAYING);
  const eraser = (await it.ok("gateway token gw/gateway.toml eraser erase")).trim();
  await it.ok("gateway token gw/gateway.toml stolen read");
  const ask = await addOfficer(it);
  await ask("PUT", "/v1/customers/maria/controls", { blocked: false, daily_limits: { USD: "99" } });
  await gateway.addCustomer("eli", { name: "Eli Erased" });
  await gateway.addCustomer("ida", { name: "Ida Former" });
  const inBooks = (sql) => execFileSync("sqlite3", ["-cmd", ".timeout 30000", it.path("gw/books.sqlite"), sql]).toString();
  inBooks(`VACUUM INTO '${it.path("backup.sqlite")}'`);

  const restart = await backUp(it);
  for (const USD of ["9", "4"]) await ask("PUT", "/v1/customers/maria/controls", { blocked: false, daily_limits: { USD } });
  await gateway.addCustomer("gone", { name: "Gus Gone" });
  for (const id of ["eli", "ida"]) await ask("POST", `/v1/customers/${id}/erasure`, {}, eraser);
  await gateway.addCustomer("ida", { name: "Ida Anew" });
  it.write("gw/gateway.toml", it.read("gw/gateway.toml").replace(/\[\[token\]\]\nname = "stolen"\n.*\n.*\n/, ""));
  await it.stop("gateway");
  it.start("gateway");
  const log = async () => (await it.ok("gateway records gw/gateway.toml")).trim().split("\n").map((line) => JSON.parse(line));
  const honoursStolen = async () => "stolen" in (await log()).findLast(({ record }) => record?.setting?.policy).record.setting.policy.tokens;
  await eventually("the token is revoked", async () => !(await honoursStolen()));
  await ask("GET", "/v1/customers/gone/history");
  let payment;
  await eventually("a node gives the first change's append", async () => {
    const first = (await log()).find(({ record }) => record?.controls?.written[0] === "9");
    return (payment = first && (await it.get("a-1", `/v1/payments/${first.append}/receipt?firm=a`)).receipt?.payment);
  });
  const sendAgain = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify({ payment }) };
  await it.stop("gateway");
  await restart({ meanwhile: () => eventually("the append is accepted again", async () => (await it.get("a-1", "/v1/payments", sendAgain)).status === "confirmed") });
  await it.stop("gateway");
  cpSync(it.path("gw/spare"), it.path("spare"), { recursive: true });
  await rebuild(it, "gw");

  await t.test("a revoked token stays revoked, before any gateway has started (bug 1328)", async () => assert.equal(await honoursStolen(), false));

  await t.test("a rebuild records the later of two lost limits (bug 1060)", async () => {
    it.start("gateway");
    assert.deepEqual((await ask("GET", "/v1/customers/maria/controls")).daily_limits, { USD: "4" });
  });

  await t.test("it records a lost erasure too, so that no restore undoes that (bug 1321)", () =>
    eventually("the log has it", async () => (await log()).some(({ record }) => record?.erasure?.customer === "eli")));

  const kept = () => inBooks("SELECT details FROM personal_details UNION SELECT detail FROM audit");
  await knownBug(1321, t.test.bind(t))("no restore undoes that of a customer who has new details either", { timeout: 600_000 }, async () => {
    await it.stop("gateway");
    for (const name of ["books.sqlite-wal", "books.sqlite-shm"]) rmSync(it.path(`gw/${name}`), { force: true });
    cpSync(it.path("backup.sqlite"), it.path("gw/books.sqlite"));
    it.start("gateway");
    await ask("GET", "/v1/customers/ida/history");
    await eventually("all erasures are finished again", () => inBooks("SELECT 1 FROM finished_erasures WHERE NOT EXISTS (SELECT 1 FROM erasures)"));
    assert.doesNotMatch(kept(), /Ida Former/);
  });

  await t.test("books that were emptied in place of that can erase a customer of the lost ledgers (bug 1071)", async () => {
    await it.stop("gateway");
    for (const name of ["books.sqlite", "books.sqlite-wal", "books.sqlite-shm", "spare"]) rmSync(it.path(`gw/${name}`), { force: true, recursive: true });
    cpSync(it.path("spare"), it.path("gw/spare"), { recursive: true });
    it.start("gateway");
    assert.equal((await ask("GET", "/v1/customers/gone")).code, "not_found");
    assert.match(kept(), /Gus Gone/);
    assert.equal((await ask("POST", "/v1/customers/gone/erasure", {}, eraser)).code, undefined);
    assert.doesNotMatch(kept(), /Gus Gone/);
  });
});

test("a payment that was refused after its screening does not pay by itself after a rebuild (bug 1332)", async (t) => {
  let status = 503;
  const service = createServer((call, reply) => call.resume().on("end", () => reply.writeHead(status).end('{"verdict":"allow"}')));
  await once(service.listen(0, "127.0.0.1"), "listening");
  t.after(() => service.close().closeAllConnections());
  const url = `http://127.0.0.1:${service.address().port}`;
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  await Promise.all([gateway.addCustomer("shop"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  const ask = await addOfficer(it, `screening_url = "${url}"\n[webhook]\nurl = "${url}"\nsecret = "whsec_${btoa("x".repeat(24))}"\n`);
  await eventually("it waits for the service", async () => (await gateway.order("k", "maria", "shop", "1")).code === "held");

  const restart = await backUp(it);
  await ask("PUT", "/v1/customers/maria/controls", { blocked: true });
  status = 200;
  assert.equal((await gateway.pay("k", "maria", "shop", "1")).unpaid, true);
  await ask("PUT", "/v1/customers/maria/controls", { blocked: false });
  await ask("GET", "/v1/customers/maria/history");
  await restart();
  await it.stop("gateway");
  await rebuild(it, "gw");
  it.start("gateway");
  assert.deepEqual((await ask("GET", "/v1/reviews?state=held")).reviews.map((review) => review.idempotency_key), ["k"]);
});
