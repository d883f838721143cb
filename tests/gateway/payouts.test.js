// What docs/gateway/payouts.md promises. The campaign has payouts among kills and restores.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { request } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows as linesOf } from "./browser.js";
import { Firm, http } from "./firms.js";
import { read, rowsOf, sendCsv, steer, until, untilItIs } from "./payouts.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { SETBACKS, whileStopped } from "./setbacks.js";

const NONE = { waiting: 0, held: 0, pending: 0, paid: 0, failed: 0, cancelled: 0 };
const many = (count, row) => Array.from({ length: count }, (_, place) => row(place));

for (const kind of ["SQLite", "PostgreSQL"]) {
  describe(`payouts on ${kind}`, () => {
    let site, north, east, south;

    // North pays, and screens. East allows few stale numbers, and south is the desk.
    before(async () => {
      site = await Site.open();
      const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
      const open = (name) => (kind === "SQLite" ? sqliteFile(site, name) : startPostgres(site, `${name}-postgres`));
      const firm = async (name, options) => new Firm(site, network, name, await open(name), options);
      const firms = await Promise.all([
        firm("north", { gateways: 2, screens: true, remittances: 'default_desk = "south"', compliance: 'approval_above = { USD = "500" }' }),
        firm("east", { remittances: "limits = { unpaid_payees_per_day = 2, unpaid_payout_payees_per_day = 20 }" }),
        firm("south", { remittances: 'desk_customer = "desk"' }),
      ]);
      [north, east, south] = firms;
      await Promise.all(firms.map((firm) => firm.setUp(firms)));
      await Promise.all([south.addCustomer("desk", {}, { KES: "1000000" }), south.call("PUT", "/v1/rates/USD/KES", { rate: "100" })]);
      await Promise.all(firms.map((firm, place) => firm.addCustomer("bob", { phone: `+25470000000${place}`, name: "Bob Otieno" })));
    });
    after(() => site?.close());

    async function employer(funds = "1000") {
      const id = `acme-${randomUUID().slice(0, 8)}`;
      await north.addCustomer(id, {}, { USD: funds });
      return id;
    }
    const order = (from, rows, more, options) => north.settle("/v1/payouts", { from, asset: "USD", rows, ...more }, options);
    const post = ({ id }, action, token) => north.send("POST", `/v1/payouts/${id}/${action}`, undefined, { token });
    const outcomes = async (payout) => (await rowsOf(north, payout)).map(({ status, error }) => error ?? status);
    const balanceOf = async (id) => (await north.balances(id)).USD ?? "0.00";
    /** A payout takes several ledgers, in which one that had not really stopped would pay on. */
    const letTimePass = async () => untilItIs(north, await order(await employer(), many(200, () => ({ firm: "east", to: "bob", amount: "0.01" }))), "completed");

    test("a file pays customers of three firms once, and its failures are listed, reported and retried", async () => {
      const [from, key] = [await employer(), "January"];
      const csv = `\uFEFFTo;Amount;Firm;Payee asset;Name;Note;Reference
+254 700 000000;1;;;Otieno, Bob;;r1
+254700000001;2;east;KES;;"=cmd|' /C calc'!A0;@x";r2
newcomer;4;east;;;;
bob;8;south;;Eve Adams;;
nobody;16;south;;;;
`;
      const { body: payout } = await sendCsv(north, `from=${from}&asset=USD`, csv, { key });
      assert.deepEqual([payout.amount, payout.rows.total, payout.ordered_by], ["31.00", 5, "all"], JSON.stringify(payout));
      const ended = await north.call("GET", `/v1/payouts/${payout.id}?wait_ms=60000`);
      assert.deepEqual([ended.status, ended.paid_amount, ended.rows], ["completed", "3.00", { ...NONE, total: 5, paid: 2, failed: 3 }]);
      assert.deepEqual(await north.receiver.expect("payout.completed", ({ id }) => id === payout.id), ended);
      assert.equal((await east.receiver.expect("remittance.received", ({ details }) => details.reference === "r2")).amount, "200.00");
      const failed = await rowsOf(north, payout, "status=failed&limit=2");
      assert.deepEqual(failed.map(({ row, item, error }) => `${row} ${item.to} ${error}`), ["3 newcomer unknown_payee", "4 bob declined", "5 nobody unknown_payee"]);

      const report = (await north.call("GET", `/v1/payouts/${payout.id}/report.csv`)).split("\r\n");
      const { payment } = (await rowsOf(north, payout))[1];
      assert.equal(report[2], `2,paid,east,'+254700000001,,2.00,USD,200.00,KES,r2,'=cmd|' /C calc'!A0;'@x,${payment},1,,`);
      assert.equal(report.length, 7);
      assert.match(report[1], /^1,paid,north,bob,,1.00,/, "a row within the firm keeps no number or name");
      assert.equal((await north.call("GET", `/v1/payments/${payment}`)).idempotency_key, `${payout.id}·2·1`);

      assert.deepEqual((await sendCsv(north, `from=${from}&asset=USD`, csv, { key })).body, ended);
      assert.equal((await sendCsv(north, `from=${from}&asset=USD`, csv.replace(";4;", ";5;"), { key })).body.code, "key_reused");
      await east.addCustomer("newcomer");
      for (const copy of [1, 2]) assert.equal((await steer(north, payout, "retry", { version: 0 })).version, 1, `copy ${copy}`);
      await until(north, payout, ({ status, version }) => status === "completed" && version === 1);
      assert.deepEqual((await rowsOf(north, payout)).map(({ status, attempt }) => `${status} ${attempt}`), ["paid 1", "paid 1", "paid 2", "failed 2", "failed 2"]);
      assert.equal(await balanceOf(from), "993.00");
      assert.deepEqual((await north.call("GET", `/v1/payouts?customer=${from}&status=completed`)).payouts.map(({ id }) => id), [payout.id]);
      const audit = JSON.stringify(await north.database.query("SELECT action, detail FROM audit"));
      assert.ok(audit.includes("ordered a payout") && !audit.includes("Eve"), "the audit log has the payout, and none of its rows");
    });

    test("a bad row, file or request is named, and moves nothing", async () => {
      const [from, good] = [await employer("10"), { to: "bob", amount: "1" }];
      const csv = async (text, query = `from=${from}&asset=USD`, options = {}) => (await sendCsv(north, query, text, options)).body;
      const raw = (text) => csv(text, "", { type: "application/json" });
      const cases = [
        [() => order(from, [good, { to: "bob", amount: "1.001" }, good, { to: "b b", amount: "1" }]), /^row 2: amount: .*Also bad: row 4$/],
        [() => order(from, [good, { to: "bob", amount: 1 }]), /^row 2: invalid type/],
        [() => order(from, [{ ...good, memo: "x" }]), /^row 1: unknown field `memo`/],
        [() => order(from, [["bob", "1"]]), /^row 1: it must be an object/],
        [() => order(from, [{ ...good, amount: "0" }]), /^row 1: amount: /],
        [() => order(from, [{ ...good, note: "a\u0000b" }]), /^row 1: a note/],
        [() => order(from, [{ ...good, payee_asset: "EUR" }]), /^row 1: payee_asset: /],
        [() => order(from, many(2, () => ({ ...good, amount: "184467440737095516.15" }))), /^row 2: the total/],
        [() => order(from, [good, { ...good, firm: "west" }]), /^row 2: "west" is not among/],
        [() => order(from, []), /at least one row/],
        [() => order(from, {}), /rows must be an array/],
        [() => order(from, [good], { approve: true }), /unknown field `approve`/],
        [() => raw(`{"from":"${from}","from":"bob","asset":"USD","rows":[]}`), /duplicate field `from`/],
        [() => raw(`{"from":"${from}","asset":"USD","rows":[{"to":"bob","amount":"1"}`), /EOF/],
        [() => csv('to,amount\nbob,1\n\nbob,"1\nbob,1\n'), /^line 4: a quote is never closed/],
        [() => csv("to,amount\nbob,1,000\n"), /^line 2: "000" is in a column that has no name/],
        [() => csv("to,amount\n2.547E+11,1\n"), /^line 2: to: /],
        [() => csv("to,amount,salary\nbob,1,1\n"), /^line 1: "salary" is no column/],
        [() => csv(`to,amount\n${",".repeat(2 ** 21)}`), /^line 2: it is longer/],
        [() => csv(`to,amount\nbob,1\n${`${",".repeat(2 ** 19)}"\n"`.repeat(4)}`), /^line 3: it is longer/],
        [() => csv(`to,amount${",".repeat(2 ** 19)}\n${"bob,1\n".repeat(500_000)}bob,x`), /^line 500002: amount: /],
        [() => csv(""), /empty/],
        [() => csv("to,amount\nbob,1\n", "asset=USD"), /name the payer/],
        [() => csv("to,amount\nbob,1\n", undefined, { type: "text/plain" }), /Content-Type/],
        [() => csv(`to,amount\n${"bob,1\n".repeat(1_000_001)}`), /^line 1000002: a payout has at most 1,000,000 rows/],
        [() => order(from, [good, { to: "+254700000099", amount: "1" }]), /^row 2: this firm has no such customer/, "unknown_customer"],
        [() => order(from, [good, { ...good, name: "Eve" }]), /^row 2: the payee does not have that name/, "declined"],
        [() => order("nobody", [good]), /^from: this firm has no such customer/, "unknown_customer"],
        [() => order(from, many(11, () => good)), /less than that amount/, "insufficient_funds"],
      ];
      for (const [send, message, code = "bad_request"] of cases) {
        const error = await send();
        assert.match(error.message ?? "it was taken", message);
        assert.deepEqual([error.code, error.unpaid], [code, code !== "bad_request"]);
      }
      assert.deepEqual([await balanceOf(from), (await north.call("GET", `/v1/payouts?customer=${from}`)).payouts], ["10.00", []]);
    });

    test("a request beyond the stated size is refused before its body is sent", async () => {
      const headers = { authorization: `Bearer ${north.token}`, "idempotency-key": "huge", "content-type": "application/json", "content-length": 2 ** 28 + 1 };
      const sent = request(`${north.gateways[0].url}/v1/payouts`, { method: "POST", headers });
      sent.flushHeaders();
      assert.match((await json((await once(sent, "response"))[0])).message, /256 MiB/);
      sent.destroy();
    });

    test("small rows with a large total wait for another token, and no request can pass for one of them", async () => {
      const [from, reviewer] = [await employer("2000"), north.tokensWithout.pay];
      const [payout, other] = await Promise.all([order(from, many(6, () => ({ to: "bob", amount: "100" }))), order(from, [{ to: "bob", amount: "1" }], { needs_approval: true })]);
      await north.receiver.expect("payout.awaiting_approval", ({ id }) => id === payout.id);
      for (const token of [north.token, north.tokensWithout.review]) assert.equal((await post(payout, "approve", token)).status, 403);
      for (const action of ["resume", "retry"]) assert.equal((await steer(north, payout, action)).status, "awaiting_approval");
      assert.equal((await post(other, "reject", reviewer)).body.status, "cancelled");
      assert.equal((await post(other, "approve", reviewer)).body.code, "already_decided");
      assert.equal((await north.send("POST", "/v1/payments", { from, to: "bob", amount: "900", asset: "USD" }, { key: `${payout.id}·1·1` })).status, 400);
      assert.equal(await balanceOf(from), "2000.00");
      assert.equal((await post(payout, "approve", reviewer)).body.approved_by, "no-pay");
      await untilItIs(north, payout, "completed");
      assert.equal(await balanceOf(from), "1400.00");
    });

    test("no refund from the back office can pass for a row of an approved payout", async () => {
      const [from, shop] = [await employer("2000"), await employer()];
      const payout = await order(from, [{ to: shop, amount: "900" }, { firm: "south", to: "bob", amount: "1" }]);
      await south.gateways[0].kill();
      try {
        await post(payout, "approve", north.tokensWithout.pay);
        await until(north, payout, ({ rows, delays }) => rows.paid === 1 && delays);
        const [{ payment }] = await rowsOf(north, payout);
        const headers = { authorization: `Bearer ${north.token}`, "content-type": "application/x-www-form-urlencoded" };
        const body = String(new URLSearchParams({ payment, key: `${payout.id}·2·1`, amount: "900", reason: "none" }));
        const [{ cursor }] = (await north.call("GET", `/v1/customers/${shop}/history`)).entries;
        // While the row's own transfer is open, its key is in use.
        const { status } = await eventually("the key is not in use", async () => {
          const reply = await http(`${north.gateways[0].url}/office/customers/${shop}/entries/${cursor}`, { method: "POST", headers, body });
          return [303, 400].includes(reply.status) && reply;
        });
        assert.deepEqual([status, (await read(north, `/v1/payouts/${payout.id}`)).rows.paid, await balanceOf(shop)], [400, 1, "1900.00"]);
      } finally {
        south.gateways[0].start();
      }
      assert.equal((await untilItIs(north, payout, "completed")).paid_amount, "901.00");
    });

    test("each row is screened, and one that is allowed during a pause waits for the end of that", async (t) => {
      north.receiver.screen = ({ type, data }) => ({ verdict: (type === "payment.proposed" && { "0.02": "refuse", "0.03": "hold", "0.04": "hold" }[data.amount]) || "allow" });
      t.after(() => (north.receiver.screen = () => ({ verdict: "allow" })));
      await north.addCustomer("outlaw");
      await north.call("PUT", "/v1/customers/outlaw/controls", { blocked: true });
      const from = await employer();
      const payout = await order(from, [...many(4, (place) => ({ firm: "east", to: "bob", amount: `0.0${place + 1}` })), { to: "outlaw", amount: "1" }]);
      await until(north, payout, ({ rows }) => rows.held === 2 && rows.paid + rows.failed === 3);
      assert.equal((await steer(north, payout, "pause")).status, "paused");
      for (const { row, payment } of await rowsOf(north, payout, "status=held")) {
        await north.call("PUT", `/v1/reviews/${payment}/decision`, { allow: row === 3, note: "seen" }, { token: north.tokensWithout.pay });
      }
      await letTimePass();
      assert.deepEqual(await outcomes(payout), ["paid", "declined", "waiting", "waiting", "blocked"]);
      await steer(north, payout, "resume");
      await untilItIs(north, payout, "completed");
      assert.deepEqual([await outcomes(payout), await balanceOf(from)], [["paid", "declined", "paid", "declined", "blocked"], "999.96"]);
    });

    test("a payer's lack of money, limit or block pauses the payout, and fails no row", async () => {
      await clearOfMidnight();
      const from = await employer("10");
      const control = (controls) => north.call("PUT", `/v1/customers/${from}/controls`, { blocked: false, daily_limits: {}, ...controls });
      const move = (from, to) => north.settle("/v1/payments", { from, to, amount: "7", asset: "USD" });
      const payout = await order(from, many(10, (place) => ({ firm: place % 2 ? "east" : "north", to: "bob", amount: "1" })), { needs_approval: true });
      const stopsAt = async (cause, paid) => {
        const { rows } = await until(north, payout, ({ status, pause_cause }) => status === "paused" && pause_cause === cause);
        assert.deepEqual(rows, { ...NONE, total: 10, paid, waiting: 10 - paid });
      };
      await move(from, "bob");
      await post(payout, "approve", north.tokensWithout.pay);
      await stopsAt("insufficient_funds", 3);
      await north.receiver.expect("payout.paused", ({ id, pause_cause }) => id === payout.id && pause_cause === "insufficient_funds");
      await move("bob", from);
      for (const [controls, cause] of [[{ daily_limits: { USD: "12" } }, "over_limit"], [{ blocked: true }, "blocked"]]) {
        await control(controls);
        await steer(north, payout, "resume");
        await stopsAt(cause, 5);
        assert.equal((await order(from, [{ to: "bob", amount: "1" }])).code, cause);
      }
      await control({});
      await steer(north, payout, "resume");
      assert.equal((await untilItIs(north, payout, "completed")).paid_amount, "10.00");
    });

    test("a firm that is down holds up only its own rows", async () => {
      await south.gateways[0].kill();
      const payout = await order(await employer(), many(400, (place) => ({ firm: place < 200 ? "south" : "east", to: "bob", amount: "0.01" })));
      const { delays } = await until(north, payout, ({ rows, delays }) => rows.paid === 200 && delays).finally(() => south.gateways[0].start());
      assert.deepEqual(delays, [{ firm: "south", code: "partner_unavailable" }]);
      assert.equal((await untilItIs(north, payout, "completed")).rows.paid, 400);
    });

    test("stale numbers use up only their payer's share of the allowance for payouts", async () => {
      const [from, other] = [await employer(), await employer()];
      await Promise.all(["cy", "di"].map((id) => east.addCustomer(id)));
      const stale = await order(from, many(30, (place) => ({ firm: "east", to: `+2547999999${place}`, amount: "1" })));
      await until(north, stale, ({ rows, delays }) => rows.failed === 10 && delays?.[0].code === "too_many_look_ups");
      assert.equal((await north.call("POST", "/v1/remittances", { from, firm: "east", to: "cy", amount: "1", asset: "USD" }, { key: "cy" })).status, "confirmed");
      assert.equal((await untilItIs(north, await order(other, [{ firm: "east", to: "di", amount: "1" }]), "completed")).rows.paid, 1);
      assert.deepEqual((await steer(north, stale, "cancel")).rows, { ...NONE, total: 30, failed: 10, cancelled: 20 });
    });

    test("staff approve a payout in the back office, and see its failures", async (t) => {
      const browser = await launchBrowser(site);
      for (const [name, screen] of Object.entries(SCREENS)) {
        const rows = [{ to: "bob", amount: "1", note: "<b>bonus</b>" }, { firm: "south", to: "eve", amount: "2", name: "Eve" }];
        const payout = await order(await employer(), rows, { needs_approval: true }, { key: `for-the-${name}` });
        const page = await openOffice(t, browser, `${north.gateways[0].url}/office/payouts?status=awaiting_approval`, north.tokensWithout.pay, screen);
        for (const [payer, count] of [["nobody", 0], [`${payout.from} `, 1]]) {
          await page.getByLabel("Payer").fill(payer);
          await Promise.all([page.waitForEvent("load"), page.getByRole("button", { name: "Search" }).click()]);
          assert.deepEqual([(await linesOf(page)).length, await page.getByLabel("Payer").inputValue(), await page.getByLabel("Status").inputValue()], [count, payer, "awaiting_approval"]);
        }
        await isFitForAll(page, "payouts");
        await page.getByRole("link", { name: `for-the-${name}` }).click();
        await isFitForAll(page, "payout");
        await page.getByRole("button", { name: "Approve" }).click();
        await untilItIs(north, payout, "completed");
        await page.reload();
        assert.deepEqual(await linesOf(page), ["1 paid bob north <b>bonus</b> 1.00", "2 failed eve Eve south south: it has no customer eve 2.00"]);
        assert.equal(await page.getByRole("button").count(), 0, "a token that cannot pay is offered no retry");
        const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "Download as CSV" }).click()]);
        assert.equal(download.suggestedFilename(), `${payout.id}.csv`);
      }
    });

    test("a row stays with the customer who had its number, and none that is changed in the database is paid", async () => {
      const [from, phone] = [await employer(), "+254700000077"];
      await Promise.all([north.addCustomer("old", { phone }), north.addCustomer("new")]);
      const [honest, doctored] = await Promise.all(["1", "2"].map((amount) => order(from, [{ to: phone, amount }], { needs_approval: true })));
      await north.addCustomer("old", { phone: null });
      await north.addCustomer("new", { phone });
      await north.database.execute(`UPDATE personal_details SET details = replace(details, '"old","amount":"2', '"new","amount":"2') WHERE customer = '${from}'`);
      for (const payout of [doctored, honest]) await post(payout, "approve", north.tokensWithout.pay);
      await untilItIs(north, honest, "completed");
      await letTimePass();
      assert.deepEqual([(await steer(north, doctored, "cancel")).rows.paid, await balanceOf("old"), await balanceOf("new")], [0, "1.00", "0.00"]);
    });

    test("revoking a token stops the payouts that it ordered", async () => {
      const payout = await order(await employer(), [{ to: "bob", amount: "1" }], { needs_approval: true }, { token: north.tokensWithout.desk });
      const revoke = async ({ config }) => writeFile(config, (await readFile(config, "utf8")).replace(/\[\[token]]\nname = "no-desk"\n.*\n.*\n/, ""));
      await whileStopped(north, () => Promise.all(north.gateways.map(revoke)));
      await north.ready();
      await eventually("it is revoked", async () => (await north.send("GET", "/v1/payouts", undefined, { token: north.tokensWithout.desk })).status === 401);
      await steer(north, payout, "approve");
      const { pause_cause, rows } = await untilItIs(north, payout, "paused");
      assert.deepEqual([pause_cause, rows.waiting], ["token_revoked", 1]);
    });

    test("a pause and a cancellation hold through kills and empty books, which get the rows back from the same request", async () => {
      const [from, key, rows] = [await employer(), "long", many(20_000, (place) => ({ firm: place % 2 ? "east" : "north", to: "bob", amount: "0.01" }))];
      const staysAs = async (answered) => {
        await letTimePass();
        assert.deepEqual((await read(north, `/v1/payouts/${answered.id}`)).rows, answered.rows);
        assert.equal(await balanceOf(from), (1000 - answered.rows.paid / 100).toFixed(2));
      };
      const payout = await order(from, rows, {}, { key });
      await until(north, payout, ({ rows }) => rows.paid > 0);
      const paused = await steer(north, payout, "pause", { gateway: 1 });
      assert.deepEqual([paused.status, paused.rows.pending], ["paused", 0]);
      assert.equal((await steer(north, payout, "resume", { version: 0 })).code, "already_decided");
      await SETBACKS["an empty database"](north)();
      await north.ready();
      await staysAs(paused);
      assert.equal((await steer(north, payout, "resume")).details_lost, true);
      const [lost] = (await read(north, `/v1/payouts/${payout.id}/rows?status=paid`)).rows;
      assert.deepEqual([lost.item, lost.received_amount], [null, "0.01"]);
      await staysAs(paused);

      assert.equal((await order(from, rows, {}, { key })).details_lost, undefined);
      await until(north, payout, ({ rows }) => rows.paid > paused.rows.paid);
      const goBack = await SETBACKS["a backup"](north);
      const cancelled = await steer(north, payout, "cancel");
      assert.deepEqual([cancelled.status, cancelled.rows.paid + cancelled.rows.cancelled], ["cancelled", rows.length]);
      await goBack();
      await north.ready();
      await staysAs(cancelled);
      assert.equal((await steer(north, payout, "resume")).code, "already_decided");
    });
  });
}
