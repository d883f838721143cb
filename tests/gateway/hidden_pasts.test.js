// What keeps books from learning of their past: a stranger's dust, a restless issuer, and a twin that they never knew.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http2";
import { pipeline } from "node:stream/promises";
import { after, before, describe, test } from "node:test";

import { bech32m } from "@scure/base";

import { knownBug } from "../known_bugs.js";
import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const BEACON = "trellis.beacon";

describe("books whose past is hard to see", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  const create = (folder, options) => new Firm(site, network, "north", sqliteFile(site, folder), { folder, ...options });
  const state = (firm, gateway = 0) => firm.send("GET", "/ready", undefined, { gateway }).then(({ status, body }) => (status === 200 ? "ready" : body.code));
  const verdict = (firm, gateway) => eventually("it has made up its mind", () => state(firm, gateway).then((it) => it !== "try_later" && it));
  const pay = (firm) => firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "4", asset: "USD" }, { key: `${firm.keyPrefix}once` });

  test("a stranger's dust does not hide that the beacon has paid", async () => {
    const firm = create("dust");
    await firm.setUp([]);
    await firm.addCustomer(BEACON, {}, { USD: "0.01" });
    assert.equal((await pay(firm)).unpaid, true);
    await firm.gateways[0].kill();
    const next = create("dust-next", { seedOf: firm });
    await next.configure([]);
    const stranger = new DirectPayer(network.nodes[0].api, network.hash, randomBytes(32).toString("hex"), 19_000);
    await network.issue(stranger.address, "1.10", "USD");
    const { number } = await eventually("the stranger has money", async () => (await http(`${stranger.node}/v1/addresses/${stranger.address}/outputs`)).body.outputs[0]);
    const beacon = Buffer.from(bech32m.fromWords(bech32m.decode(firm.customers.get(BEACON), 90).words));
    const cents = await stranger.share(Number(number), Array(110).fill(stranger.owner), 1n);
    await Promise.all(cents.map((cent) => stranger.pay(cent, [[beacon, 1n]])));
    next.gateways[0].start();
    await eventually("it has looked the beacon up", async () => (await next.database.query("SELECT 1 FROM examined")).length);
    assert.equal(await verdict(next), "paused");
  });

  /** The backup does not list the later twin, whose witness alone has seen the refusal. */
  async function restoredFromBeforeTheTwin(folder) {
    const firm = create(folder, { gateways: 2 });
    await firm.configure([]);
    const [[first, twin], { location, execute }] = [firm.gateways, firm.database];
    await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace('"last-ledger"', '"twins-last-ledger"'));
    first.start();
    assert.equal(await verdict(firm), "ready");
    await first.kill();
    await execute(`.backup '${location}.dump'`);
    twin.start();
    assert.equal(await verdict(firm, 1), "paused");
    // The command must leave the first's files alone, as it would on another machine.
    await Object.assign(firm, { config: twin.config }).resume();
    assert.equal((await pay(firm)).unpaid, true);
    await twin.kill();
    await execute(`.restore '${location}.dump'`);
    first.start();
    return firm;
  }

  knownBug(24, test)("a gateway does not speak alone for a backup from before its twin joined", async () => {
    assert.equal(await verdict(await restoredFromBeforeTheTwin("joined")), "paused", "it speaks alone");
  });

  test("it decides no key that the twin has answered, and stops when it meets one", async () => {
    const firm = await restoredFromBeforeTheTwin("met");
    await verdict(firm);
    const { code, unpaid } = await pay(firm);
    assert.deepEqual([code, unpaid], ["stale_key", false]);
    await eventually("it is paused", async () => (await state(firm)) === "paused");
  });

  test("an issuer that keeps changing its list does not keep new books from learning it", async (t) => {
    const site = await Site.open();
    t.after(() => site.close());
    const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
    const [port, frozen, node] = [site.ports(1), [], network.nodes[0].api];
    const freezeAnother = async () => {
      const address = new DirectPayer(node, network.hash, randomBytes(32).toString("hex")).address;
      await network.wallet("freeze", "mint", address, "KES");
      frozen.push(address);
    };
    for (const _ of "abc") await freezeAnother();
    // Each list is read a freeze later than the header before it.
    const proxy = createServer(async (call, reply) => {
      try {
        if (call.url.includes("/frozen?")) await freezeAnother();
        const answer = await fetch(node + call.url);
        await pipeline(answer.body, reply.writeHead(answer.status, { "content-type": answer.headers.get("content-type") }));
      } catch {
        reply.stream.destroy();
      }
    });
    await once(proxy.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => proxy.close());
    const firm = new Firm(site, network, "north", sqliteFile(site, "restless"), { nodes: [`http://127.0.0.1:${port}`] });
    await firm.setUp([]);
    await eventually("it knows them all", async () => (await firm.database.query("SELECT 1 FROM frozen")).length === frozen.length);
  });
});
