// What a gateway has answered outlasts a restore of its database, since its folder has a spare copy.

import assert from "node:assert/strict";
import { cp, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { startPair } from "./failover.js";
import { beneficiaryOf, person } from "./partner_firms.js";
import { eventually, run, sqliteFile, startPostgres, trellis } from "./processes.js";
import { SETBACKS, cloneOf, imageOf, loseSpare, whileStopped } from "./setbacks.js";
import { PHONE, open, usd } from "./spare_copy.js";

const recordsOf = async ({ config }) => (await trellis("gateway", "records", config)).trim().split("\n").map((line) => JSON.parse(line).record);

describe("with a spare copy", { concurrency: 3 }, () => {
  const CASES = [["a backup", sqliteFile], ["an empty database", sqliteFile], ["a backup under running gateways", startPostgres], ["a standby that lags", startPair]];
  for (const [setback, startDatabase] of CASES) {
    test(`names, notes, held requests, payouts' rows and the audit log outlast ${setback}`, async (t) => {
      const { north, east, backUp, get } = await open(t, startDatabase);
      const [restore, approver] = [await backUp(setback), { token: north.tokensWithout.pay }];
      await north.importCustomers(["bob,+254700000002,Bob Brown"]);
      await north.addCustomer("ann", { name: "Ann Lee", phone: PHONE });
      await north.settle("/v1/remittances", usd("shop", "eve", "1", { firm: "east", details: { purpose: "rent" } }));
      await east.settle("/v1/remittances", usd("eve", PHONE, "2", { firm: "north", details: { purpose: "fees" } }));
      await north.receiver.expect("remittance.received", () => true);
      for (const key of ["refused", "held"]) await north.send("POST", "/v1/payments", usd("shop", "ann", "60"), { key });
      const [refused, held] = await Promise.all(["refused", "held"].map((key) => north.receiver.expect("review.held", (it) => it.idempotency_key === key)));
      await north.call("PUT", `/v1/reviews/${refused.id}/decision`, { allow: false, note: "Not today" }, approver);
      const payout = await north.settle("/v1/payouts", { from: "shop", asset: "USD", needs_approval: true, rows: [{ to: PHONE, amount: "3" }] });
      await north.addCustomer("ann", { phone: "+254700000003" });
      const paths = ["customers/ann", "customers/bob", "customers/ann/history", "payments", `reviews/${refused.id}`, `reviews/${held.id}`, `payouts/${payout.id}/rows`];
      const shown = async () => JSON.stringify(await Promise.all(paths.map((path) => get(`/v1/${path}`))), (field, value) => (field === "as_of" ? undefined : value));
      const [before, { entries }] = [await shown(), await get("/v1/audit")];
      await east.gateways[0].kill();
      await restore();

      assert.equal(await shown(), before);
      assert.deepEqual([(await get("/v1/audit")).entries.slice(-entries.length), (await get("/v1/audit/check")).problems], [entries, []]);
      await eventually("it is allowed", () => north.call("PUT", `/v1/reviews/${held.id}/decision`, { allow: true }, approver));
      await north.settle(`/v1/payouts/${payout.id}/approve`, {}, approver);
      await eventually("both are paid unasked", async () => (await north.balances("ann")).USD === "65.00");
      assert.deepEqual(north.receiver.faults, []);
    });
  }

  test("an entry that a kill kept from the copy leaves no gap in the restored audit log (bug 1068)", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp();
    let forgetInFolder;
    await whileStopped(north, async () => (forgetInFolder = await imageOf(north.dir)));
    await north.ready();
    await whileStopped(north, forgetInFolder);
    const { entries } = await get("/v1/audit");
    await restore();
    assert.deepEqual([(await get("/v1/audit")).entries.slice(-entries.length), (await get("/v1/audit/check")).problems], [entries, []]);
  });

  test("a gateway is not ready while it cannot write its copy (bug 1066)", async (t) => {
    const { north } = await open(t);
    const obstacle = join(north.dir, "spare");
    await eventually("a file is in the folder's place", () => loseSpare(north).then(() => writeFile(obstacle, "")).then(() => true));
    assert.equal((await north.send("PUT", "/v1/customers/ann", {})).body.code, "try_later");
    assert.match((await north.send("GET", "/ready")).body.message, /spare copy/);
    await rm(obstacle);
    await north.ready();
    await north.addCustomer("ann");
  });

  test("names that are imported before the gateway has made its copy outlast a restore (bug 1065)", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp();
    await whileStopped(north, () => loseSpare(north).then(() => north.importCustomers(["ann,,Ann Lee"])));
    await restore();
    assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
  });

  for (const runs of [false, true]) {
    test(`so do those from a folder with no copy, while the gateway ${runs ? "runs" : "is stopped"}, and that folder keeps nothing`, async (t) => {
      const { north, backUp, get } = await open(t, startPostgres);
      const [restore, dir] = [await backUp(), `${north.dir}-admin`];
      await cp(north.dir, dir, { recursive: true, filter: (path) => !path.endsWith("/spare") });
      await writeFile(join(dir, "ann.csv"), "id,name\nann,Ann Lee\n");
      const importAnn = () => trellis("gateway", "import", join(dir, "gateway.toml"), join(dir, "ann.csv"));
      await (runs ? importAnn() : whileStopped(north, () => assert.rejects(importAnn(), /a restore would lose them/)).then(() => north.ready()));
      await eventually("the gateway has adopted them", async () => (await north.database.query("SELECT 1 FROM unspared").catch(() => [])).length === 0);
      await restore();
      assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
      assert.equal((await get("/v1/audit")).entries.filter(({ action }) => action === "imported customers").length, 1);
      assert.ok(!(await readdir(dir)).includes("spare"));
    });
  }

  test("a webhook waits for the details that only a paused twin has (bug 1067)", async (t) => {
    const { north } = await open(t, startPair, 2);
    await north.addCustomer("ann", { phone: PHONE });
    const [failOver, { receiver }] = [await SETBACKS["a standby that lags"](north), north];
    receiver.answer = ({ type }) => (type === "payment.confirmed" ? 503 : 204);
    const { id } = await north.call("POST", "/v1/payments", usd("shop", PHONE, "1"), { gateway: 1, key: "late" });
    north.gateways[1].signal("SIGSTOP");
    await failOver();
    receiver.answer = () => 204;
    await north.deposit(north.customers.get("ann"), "7", "USD");
    await receiver.expect("deposit.received", ({ customer }) => customer === "ann");
    north.gateways[1].signal("SIGCONT");
    assert.equal((await receiver.expect("payment.confirmed", (it) => it.id === id)).to, PHONE);
  });

  test("a number that a late twin gives a second owner pays nobody until the firm takes it from one (bugs 1701 and 1781)", { timeout: 600_000 }, async (t) => {
    const { north, east, get } = await open(t, startPostgres, 2);
    const [restore, [first, late]] = [await north.database.dump(), north.gateways];
    const put = (id, details, gateway = 0) => eventually(`${id} is put`, () => north.call("PUT", `/v1/customers/${id}`, details, { gateway }));
    await put("ann", { name: "Ann", phone: PHONE }, 1);
    await Promise.all([first.kill(), late.kill()]);
    await restore();
    first.start();
    await put("bob", { name: "Bob", phone: PHONE });
    await eventually("the number is Bob's", async () => (await get(`/v1/customers/${PHONE}`)).id === "bob");
    late.start();
    await eventually("Ann's details are back", async () => (await get("/v1/customers/ann")).phone === PHONE);
    await put("bob", { name: "Bob Brown" });

    const orders = [[north, "/v1/payments", usd("shop", PHONE, "1")], [east, "/v1/remittances", usd("eve", PHONE, "2", { firm: "north" })]];
    for (const [firm, ...order] of orders) {
      for (const gateway of firm.gateways.keys()) {
        const { body } = await eventually("it answers", () => firm.send("POST", ...order, { key: "contested", gateway }));
        assert.equal(body.retry, true, JSON.stringify(body));
      }
    }
    // The gateway remembers for 2 s who claims a number, so each new name comes between two tries.
    for (const id of ["ann", "bob"]) {
      const retry = () => eventually("it answers", () => north.send("POST", "/v1/payments", usd("shop", PHONE, "1"), { key: "contested", gateway: 0 }));
      assert.equal((await retry()).body.retry, true);
      await put(id, { name: `${id} renamed` });
      assert.equal((await retry()).body.retry, true, `after ${id}'s new name`);
    }
    const third = await eventually("a third is answered", () => north.send("PUT", "/v1/customers/cy", { phone: PHONE }).then(({ body }) => !body.retry && body));
    assert.equal(third.code, "phone_taken");

    await put("ann", { phone: null });
    for (const [firm, ...order] of orders) assert.equal((await firm.settle(...order, { key: "contested" })).status, "confirmed");
    await eventually("Bob has both", async () => (await north.balances("bob")).USD === "3.00");
  });

  test("a name or a number that only a stopped twin has comes back, though the other was changed meanwhile (bug 2403)", async (t) => {
    const { north, get } = await open(t, startPair, 2);
    const [failOver, twin] = [await SETBACKS["a standby that lags"](north), north.gateways[1]];
    const put = (id, details, gateway) => eventually(`${id} is changed`, () => north.call("PUT", `/v1/customers/${id}`, details, { gateway }));
    const [OLD, NEW, GIVEN_AWAY] = ["+254700000011", "+254700000012", "+254700000013"];
    for (const [id, phone] of [["ann", OLD], ["bob", PHONE], ["cy", GIVEN_AWAY]]) await put(id, { name: `${id} senior`, phone }, 1);
    await twin.kill().then(failOver);
    for (const [id, details] of [["cy", { name: "cy junior" }], ["di", { phone: GIVEN_AWAY }], ["ann", { phone: NEW }], ["bob", { name: "bob junior" }]]) await put(id, details, 0);
    assert.equal((await get("/v1/customers/ann")).details_lost, true);
    twin.start();
    const whole = (id) => eventually(`${id} has lost nothing`, () => get(`/v1/customers/${id}`).then(({ details_lost, name, phone }) => !details_lost && [name, phone]));
    assert.deepEqual([await whole("ann"), await whole("bob")], [["ann senior", NEW], ["bob junior", PHONE]]);
    const holders = [NEW, PHONE, GIVEN_AWAY].map(async (phone) => (await get(`/v1/customers/${phone}`)).id);
    assert.deepEqual([await Promise.all(holders), (await get("/v1/customers/cy")).phone], [["ann", "bob", "di"], null]);
  });

  knownBug(1067, test)("a name that only a paused twin has is not called lost", async (t) => {
    const { north, get } = await open(t, startPair, 2);
    const failOver = await SETBACKS["a standby that lags"](north);
    await north.call("PUT", "/v1/customers/ann", { name: "Ann Lee" }, { gateway: 1 });
    north.gateways[1].signal("SIGSTOP");
    await failOver();
    assert.equal((await get("/v1/customers/ann")).details_lost, undefined);
  });

  knownBug(1120, test)("a name outlasts an image of the machine, which has the copy too", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp("an image of the machine");
    await north.addCustomer("ann", { name: "Ann Lee" });
    await restore();
    assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
  });

  test("a replay that was answered still comes after a restore, with the same words (bug 723)", async (t) => {
    const { north, east, backUp } = await open(t);
    const restore = await backUp();
    await north.send("POST", "/v1/payments", usd("shop", east.customers.get("eve"), "60"), { key: "held" });
    await north.receiver.expect("review.held", () => true);
    const [{ ledger }] = await north.database.query("SELECT MAX(ledger) AS ledger FROM posted_events");
    await eventually("the log says that all were taken", async () => (await recordsOf(north)).some((it) => it?.setting?.delivered?.before.ledger > ledger));
    north.receiver.answer = () => 503;
    const [{ count }, again] = [await north.call("POST", "/v1/webhooks/replay", { since_ms: 1 }), new Set()];
    await restore();
    north.receiver.answer = (event) => (again.add(JSON.stringify(event)), 204);
    await eventually("all have come again", () => again.size === count);
    assert.deepEqual([count > 1, north.receiver.faults], [true, []]);
  });

  test("a replay that was answered still comes after a rebuild (bug 1325)", async (t) => {
    const { north } = await open(t);
    await eventually("the log says that the deposit was taken", async () => {
      const [{ ledger }] = await north.database.query("SELECT MAX(ledger) AS ledger FROM posted_events");
      return (await recordsOf(north)).some((it) => it?.setting?.delivered?.before.ledger > ledger && it.setting.delivered.but.length === 0);
    });
    north.receiver.answer = () => 503;
    const [{ count }, again] = [await north.call("POST", "/v1/webhooks/replay", { since_ms: 1 }), new Set()];
    await whileStopped(north, () => trellis("gateway", "rebuild", north.config));
    north.receiver.answer = (event) => (again.add(event.type), 204);
    await eventually("it has come again", () => again.size);
    assert.deepEqual([count, ...again], [1, "deposit.received"]);
  });

  test("a rebuild of half a database takes the missing details from the copy (bug 1324)", async (t) => {
    const { north, get } = await open(t, startPostgres);
    await get("/v1/customers/shop/history");
    await whileStopped(north, () => run("psql", ["-Xqc", "TRUNCATE personal_details", north.database.location]).then(() => trellis("gateway", "rebuild", north.config)));
    assert.deepEqual([(await get("/v1/customers/shop")).name, (await get("/v1/audit/check")).problems], ["Corner", []]);
  });

  test("a payee's firm cannot name another beneficiary after the sender's restore (bug 419)", async (t) => {
    const { north, east, backUp, get } = await open(t);
    await east.addCustomer("nameless");
    const restore = await backUp();
    const { id } = await north.settle("/v1/remittances", usd("shop", "nameless", "1", { firm: "east" }));
    await east.database.execute(`UPDATE personal_details SET beneficiary = '${JSON.stringify(person("Someone Else"))}' WHERE customer = 'nameless'`);
    await restore();
    assert.equal(beneficiaryOf(await eventually("it has its details", () => get(`/v1/payments/${id}`).then((it) => it.ivms101 && it))), undefined);
  });

  // Ann has the number when the order is held, and it then goes to Bob. Cy and Di keep theirs. Di's is in the backup. Once Cy's is lost,
  // nothing tells her case from Bob's in the last plot (bug 309).
  const PLOTS = [
    [true, "back up, add ann, add others, hold, move, restore"],
    [false, "back up, add ann, add others, hold, move, restore"],
    [false, "add ann, back up, add others, restore, hold"],
    [false, "back up, add ann, add others, restore, hold"],
    [false, "back up, add ann, add others, give bob another, restore, hold"],
  ];
  for (const [keepsSpare, plot] of PLOTS) {
    test(`a held remittance pays no new holder of its number${keepsSpare ? "" : ", even if the copy is lost"}: ${plot}, move`, async (t) => {
      const { north, east, backUp } = await open(t);
      north.options.keepsSpare = keepsSpare;
      const [KEPT, BACKED_UP, put] = ["+254700000009", "+254700000007", (id, phone) => north.addCustomer(id, { phone, name: id })];
      const orders = [PHONE, KEPT, BACKED_UP].map((to) => ["/v1/remittances", usd("eve", to, "60", { firm: "north" }), { key: to }]);
      const steps = {
        "back up": async () => (steps.restore = await backUp()),
        "add ann": () => put("ann", PHONE),
        "add others": () => Promise.all([put("bob", null), put("cy", KEPT)]),
        "give bob another": () => put("bob", "+254700000008"),
        hold: () => Promise.all(orders.map((order) => east.send("POST", ...order))),
        move: () => put("ann", null).then(() => Promise.all([put("bob", PHONE), put("cy", KEPT), put("di", BACKED_UP)])),
      };
      await put("di", BACKED_UP);
      for (const step of [...plot.split(", "), "move"]) await steps[step]();
      for (const { id } of (await east.call("GET", "/v1/reviews?state=held")).reviews) await east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay });
      const answers = await Promise.all(orders.map((order) => east.settle(...order)));
      assert.deepEqual(answers.map((it) => it.code ?? it.status), ["declined", keepsSpare ? "confirmed" : "declined", "confirmed"]);
    });
  }

  knownBug(1303, test)("the same details, sent again to a copy and then to the original, decline no held remittance", async (t) => {
    const { north, east } = await open(t);
    const [copy, details] = [await cloneOf(north, "copy"), { name: "Ann Lee", phone: PHONE }];
    await north.addCustomer("ann", details);
    const order = ["/v1/remittances", usd("eve", PHONE, "60", { firm: "north" }), { key: "held" }];
    await eventually("it is held", async () => (await east.send("POST", ...order)).body.code === "held");
    copy.gateways[0].start();
    for (const firm of [copy, north]) {
      await eventually("it has noted the loss", async () => (await firm.database.query("SELECT 1 FROM lost_details")).length);
      await eventually("it has the details again", () => firm.addCustomer("ann", details));
    }
    const { id } = await east.receiver.expect("review.held", () => true);
    await eventually("it is allowed", () => east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay }));
    assert.equal((await east.settle(...order)).status, "confirmed");
  });
});
