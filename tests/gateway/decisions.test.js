// What docs/gateway/payments.md and docs/compliance.md say of stalls, of details that a restore loses, and of money that stays in the account.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { loseSpare } from "./setbacks.js";

// Needs a calm disk: payments last only 4 s here.

const LIFETIME_MS = 8_000;
const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const outcome = (body) => body.status ?? body.code;

describe("each kind of database", { concurrency: true }, () => {
  for (const kind of ["SQLite", "PostgreSQL"]) {
    describe(`on ${kind}`, { concurrency: false }, () => {
      let site, network, firm;
      const pay = (request, key) => firm.settle("/v1/payments", request, { key });
      const once = async (request, key) => (await firm.send("POST", "/v1/payments", request, { key })).body;

      before(async () => {
        site = await Site.open();
        network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: LIFETIME_MS } });
        const database = kind === "SQLite" ? sqliteFile(site, "north") : await startPostgres(site, "north-postgres");
        firm = new Firm(site, network, "north", database, { compliance: 'approval_above = { USD = "50" }' });
        await firm.setUp([]);
        await Promise.all([firm.addCustomer("ann", {}, { USD: "1000" }), firm.addCustomer("bob")]);
      });
      after(() => site?.close());

      test("money that is paid to the account itself can be given to its owner", async () => {
        const [{ address }] = (await http(`${network.nodes[0].api}/v1/accounts`)).body.accounts;
        await Promise.all([firm.deposit(address, "3", "USD"), firm.addCustomer("cal")]);
        await eventually("it is in suspense", async () => (await firm.database.query("SELECT 1 FROM balances WHERE customer = '_suspense'")).length);
        assert.deepEqual([outcome(await pay(usd("_suspense", "cal", "3"))), await firm.balances("cal")], ["confirmed", { USD: "3.00" }]);
        assert.deepEqual([outcome(await pay(usd("_suspense", "cal", "1"))), outcome(await pay(usd("cal", address, "1")))], ["insufficient_funds", "bad_request"]);
      });

      test("a payment to a customer's address stays in the firm, where no least amount applies", async () => {
        await network.amend("--junk", "USD=5");
        const [{ address: wallet }] = await network.wallet("list");
        const refusal = await eventually("the gateway knows the rule", async () => ((body) => body.code && body)(await pay(usd("ann", wallet, "0.04"))));
        assert.deepEqual([refusal.code, refusal.unpaid, outcome(await pay(usd("ann", wallet, "0.05")))], ["below_least_amount", true, "confirmed"]);
        const paid = await pay(usd("ann", firm.customers.get("bob"), "0.01"));
        assert.deepEqual([paid.status, paid.to, await firm.call("GET", `/v1/payments/${paid.id}`)], ["confirmed", firm.customers.get("bob"), paid]);
        assert.equal((await firm.call("GET", "/v1/customers/bob/history")).entries[0].kind, "transfer_received");
      });

      test("a name that is replaced leaves the customers' details", async () => {
        for (const name of ["Dee Former", "Dee Latter"]) await firm.addCustomer("dee", { name });
        const kept = await firm.database.query("SELECT details FROM personal_details WHERE customer = 'dee'");
        assert.deepEqual(kept.map(({ details }) => JSON.parse(details).name), ["Dee Latter"]);
      });

      test("of many customers that ask for one number at once, one gets it, and copies of one request all succeed", async () => {
        const put = async (id, phone) => (await firm.send("PUT", `/v1/customers/${id}`, { phone })).status;
        const eight = (send) => Promise.all(Array.from({ length: 8 }, (_, place) => send(place)));
        assert.deepEqual((await eight((place) => put(`rival-${place}`, "+15550009"))).sort(), [200, ...Array(7).fill(409)]);
        assert.deepEqual(await eight(() => put("same", "+15550008")), Array(8).fill(200));
      });

      test("restored books say which details they lost, repeat their answers, and take those details again", async () => {
        const [phone, putBack] = ["+15550001", await firm.database.dump()];
        await firm.addCustomer("eve", { phone, name: "Eve" });
        const [paid, large] = [await pay(usd("ann", phone, "1"), "by-phone"), usd("ann", "eve", "60")];
        assert.equal(outcome(await once(large, "large")), "held");
        await firm.gateways[0].kill();
        await Promise.all([putBack(), loseSpare(firm)]);
        firm.gateways[0].start();
        await firm.ready();

        assert.deepEqual(await firm.database.query("SELECT customer FROM lost_details"), [{ customer: "eve" }]);
        assert.equal((await firm.call("GET", "/v1/customers/eve")).details_lost, true);
        assert.deepEqual([await once(usd("ann", phone, "1"), "by-phone"), outcome(await once(usd("ann", phone, "2"), "new"))], [paid, "try_later"]);
        await firm.addCustomer("eve", { phone, name: "Eve" });
        assert.deepEqual([outcome(await pay(usd("ann", phone, "2"), "new")), outcome(await pay(usd("ann", "+15550002", "2")))], ["confirmed", "unknown_customer"]);

        const review = async () => (await firm.call("GET", "/v1/reviews")).reviews[0];
        assert.equal((await review()).proposal.subject, null);
        assert.equal(outcome(await once(large, "large")), "held");
        assert.deepEqual((await review()).proposal.subject, large);
        await firm.call("PUT", `/v1/reviews/${(await review()).id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
        await eventually("it is paid unasked", async () => (await firm.balances("eve")).USD === "63.00");
      });

      test("the gateway sends again only what a token has asked for", async () => {
        assert.equal(outcome(await once(usd("ann", "bob", "51"), "true-key")), "held");
        const [{ id }] = (await firm.call("GET", "/v1/reviews")).reviews;
        await firm.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
        await firm.receiver.expect("payment.confirmed", (payment) => payment.id === id);
        const isIdle = async () => (await firm.database.query("SELECT id FROM review_work")).length === 0;
        await eventually("the reviewer is idle", isIdle);

        const [{ body }] = await firm.database.query(`SELECT body FROM posted_reviews WHERE id = '${id}'`);
        const forged = btoa(atob(body).replace("true-key", "fake-key"));
        await firm.database.execute(`UPDATE posted_reviews SET body = '${forged}' WHERE id = '${id}'; INSERT INTO review_work VALUES ('${id}', 'allowed', 0)`);
        await eventually("the reviewer has looked at it", isIdle);
        assert.deepEqual([(await firm.call("GET", "/v1/reviews")).reviews, outcome(await pay(usd("ann", "bob", "1"), "fake-key"))], [[], "confirmed"]);
      });

      // The stall outlasts the append that had the block, so only the gateway's memory of it is left.
      test("a block that comes while no ledgers close holds, though it was never answered", async () => {
        await Promise.all(network.nodes.map((node) => node.signal("SIGSTOP")));
        const { body } = await firm.send("PUT", "/v1/customers/ann/controls", { blocked: true });
        const order = pay(usd("ann", "bob", "1"));
        await Promise.all(network.nodes.map((node) => node.signal("SIGCONT")));
        assert.deepEqual([body.code, outcome(await order)], ["try_later", "blocked"]);
      });
    });
  }
});
