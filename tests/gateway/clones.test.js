// A snapshot with the machine's memory is a second gateway that runs on a copy of the books, and has no reason to doubt them.
// Here its only node hides every ledger since, and passes on all that it is sent.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import { buffer } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf, withoutDetails } from "./setbacks.js";

const ORDER = { from: "ann", to: "shop", amount: "4", asset: "USD" };

describe("a clone of a running gateway", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  /** `hide(ledger)` makes that the last that it shows, until `show()`. `passed` counts what it has passed on meanwhile. */
  async function openLiar() {
    const [port, node] = [site.ports(1), network.nodes[0].api];
    let held, last;
    const liar = { url: `http://127.0.0.1:${port}`, passed: 0 };
    liar.hide = (ledger) => ([last, held] = [ledger, new Promise((resolve) => (liar.show = () => resolve((last = undefined))))]);
    const proxy = createServer(async (call, reply) => {
      try {
        const body = call.method === "POST" ? await buffer(call) : undefined;
        if (body && last) liar.passed++;
        const isLie = last && call.url === "/v1/ledgers/latest";
        const answer = await fetch(node + (isLie ? `/v1/ledgers/${last}` : call.url), { method: call.method, body, headers: body && { "content-type": call.headers["content-type"] } });
        reply.writeHead(answer.status, { "content-type": answer.headers.get("content-type") });
        for await (const chunk of answer.body) {
          if (!isLie) await held;
          if (reply.stream.destroyed) break;
          reply.write(chunk);
        }
        reply.end();
      } catch {
        reply.stream.destroy();
      }
    });
    await once(proxy.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => proxy.close());
    return liar;
  }

  async function open(folder, funds, nodes, compliance = "# Blocks alone.") {
    const firm = new Firm(site, network, "north", sqliteFile(site, folder), { folder, compliance });
    await firm.setUp([]);
    await Promise.all([firm.addCustomer("shop"), firm.addCustomer("ann", {}, { USD: funds })]);
    const clone = await cloneOf(firm, `${folder}-clone`, nodes);
    clone.gateways[0].start();
    // The clone has written last, so nothing that it knows of tells it to leave the writing to another.
    assert.equal((await clone.settle("/v1/payments", { ...ORDER, to: "ann" })).status, "confirmed");
    return { firm, clone };
  }

  /** The original decides a key while the clone sees no ledgers. The clone must say nothing final until it can say the same. */
  async function decidesNothingAgain(folder, decide) {
    const liar = await openLiar();
    const { firm, clone } = await open(folder, "4", [liar.url]);
    liar.hide((await clone.call("GET", "/v1/status")).ledger);
    const order = await decide(firm);
    const answer = await firm.settle("/v1/payments", order, { key: "once" });
    const { code, status } = (await clone.send("POST", "/v1/payments?wait_ms=2000", order, { key: "once" })).body;
    assert.deepEqual([code, status], ["try_later", undefined]);
    assert.ok(liar.passed > 0, "the clone's append reached the network");
    liar.show();
    assert.deepEqual(withoutDetails(await clone.settle("/v1/payments", order, { key: "once" })), withoutDetails(answer));
    return [answer.code ?? answer.status, await clone.balances("shop"), await firm.balances("shop")];
  }

  test("does not pay a key that was refused since", async () => {
    const block = (firm) => firm.call("PUT", "/v1/customers/ann/controls", { blocked: true }).then(() => ORDER);
    assert.deepEqual(await decidesNothingAgain("refused", block), ["blocked", {}, {}]);
  });

  test("does not call a key unpaid that has paid since", async () => {
    const topUp = async (firm) => {
      await firm.deposit(firm.customers.get("ann"), "4", "USD");
      await eventually("ann is credited", async () => (await firm.balances("ann")).USD === "8.00");
      return { ...ORDER, amount: "8" };
    };
    assert.deepEqual(await decidesNothingAgain("paid", topUp), ["confirmed", { USD: "8.00" }, { USD: "8.00" }]);
  });

  test("denies neither a customer nor a review that it has not heard of", async () => {
    const liar = await openLiar();
    const { firm, clone } = await open("denying", "9", [liar.url], 'approval_above = { USD = "5" }');
    liar.hide((await clone.call("GET", "/v1/status")).ledger);
    await firm.addCustomer("new");
    assert.equal((await firm.send("POST", "/v1/payments", { ...ORDER, amount: "6" }, { key: "large" })).body.code, "held");
    const [{ id }] = (await firm.call("GET", "/v1/reviews")).reviews;
    const ask = () => Promise.all([clone.send("PUT", "/v1/customers/new/controls", { blocked: true }), clone.send("PUT", `/v1/reviews/${id}/decision`, { allow: false })]);
    assert.deepEqual((await ask()).map(({ body }) => body.code), ["try_later", "try_later"]);
    liar.show();
    assert.deepEqual((await ask()).map(({ status }) => status), [200, 200]);
  });

  test("that gets the same keys at the same time gives the same answers, and overdraws nobody", async () => {
    const { firm, clone } = await open("racing", "100");
    const sendAll = (copy, keys) => Promise.all(keys.map((key) => copy.settle("/v1/payments", ORDER, { key })));
    const keys = Array.from({ length: 50 }, (_, number) => `key-${number}`);
    const [first, second] = await Promise.all([sendAll(firm, keys), sendAll(clone, keys.toReversed())]);
    assert.deepEqual(second.toReversed().map(withoutDetails), first.map(withoutDetails));
    assert.equal(first.filter(({ status }) => status === "confirmed").length, 25);
    for (const copy of [firm, clone]) assert.deepEqual([await copy.balances("shop"), (await copy.reconcile()).exitCode], [{ USD: "100.00" }, 0]);
  });
});
