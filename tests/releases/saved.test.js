// What each released program stored opens whole in this one, gives the same answers, and goes on. make.js saved the folders.

import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { eventually, trellis } from "../gateway/processes.js";
import { assertAnswersOf, awaitUndelivered, moveToAccounts, openSavedFirms, prepareUpgrade, rebuild, start, unpack, upgrade } from "./upgrading.js";
import { BEFORE_ACCOUNTS, BEFORE_CHECKPOINTS, CHECKPOINT, RELEASES, ask, nodeFolder, openNetwork, openSite } from "./world.js";

for (const release of RELEASES) {
  describe(`what ${release} stored`, () => {
    let site, saved, network, firms;

    before(async () => {
      site = await openSite(release);
      saved = await unpack(release, site.folder);
    });
    after(() => site?.close());

    const assertSameAnswers = (isAsked) => assertAnswersOf(saved, { network, firms }, isAsked);

    test("each data folder and the archive pass an audit, and the archive gives a receipt", async () => {
      const dir = join(site.folder, "devnet");
      const { network: hash, nodes } = JSON.parse(await readFile(join(dir, "devnet.json")));
      const [archive, receipt] = [join(site.folder, "archive"), join(site.folder, "from-archive.json")];
      for (const source of [archive, ...nodes.map(({ name }) => join(nodeFolder({ dir }, name), "data"))]) {
        await trellis("audit", source, "--network", hash, "--scratch", site.folder);
      }
      await trellis("archive", "receipt", archive, saved.payment.id, "--network", hash, "--firm", "east", "--ledger", saved.payment.ledger, "--out", receipt);
      await trellis("wallet", "verify", receipt, "--genesis", join(dir, "genesis.json"), "--firm", "east");
    });

    test("the network goes on, every validator votes with its old journal, and nodes give the same answers", async () => {
      network = await openNetwork(site);
      for (const { name } of network.nodes.filter(({ name }) => name !== "north-w1")) {
        await eventually(`${name} votes`, async () => (await ask({ network }, { node: name, path: "/v1/node" })).stage === "voting");
        assert.doesNotMatch(await readFile(join(nodeFolder(network, name), "log"), "utf8"), /amnesia/i);
      }
      await assertSameAnswers(({ node }) => node);
    });

    test("a wallet keeps its keys, its history and its idempotency keys, and pays again", async () => {
      await assertSameAnswers(({ wallet }) => wallet);
      assert.equal((await network.wallet("pay", "saver", "shop", "1", "USD")).status, "confirmed");
    });

    test("the gateways open or upgrade their books, and every customer, payment, review and view reads the same", async () => {
      firms = await openSavedFirms(site, network, saved);
      if (BEFORE_ACCOUNTS.includes(release)) await moveToAccounts(network);
      for (const firm of Object.values(firms)) {
        if (BEFORE_ACCOUNTS.includes(release)) {
          await prepareUpgrade(firm);
          // Books that have been unpacked cannot tell that from a restore.
          await assert.rejects(trellis("gateway", firm.config), release === "0.1.0" ? /of version 0.1.0/ : /a copy, or a restored backup/);
          await upgrade(firm, "--newest-books");
        }
        await start(firm);
      }
      await assertSameAnswers(({ firm, key }) => firm && !key);
    });

    test("they deliver the webhooks that were left", () => Promise.all(Object.values(firms).map((firm) => awaitUndelivered(firm, saved))));

    test("every idempotency key gets its old answer", () => assertSameAnswers(({ key }) => key));

    if (!BEFORE_CHECKPOINTS.includes(release)) {
      test("also after a rebuild from that release's checkpoints", async () => {
        await Promise.all([firms.north, firms.east].map((firm) => rebuild(firm, "--from", join(firm.dir, CHECKPOINT))));
        await assertSameAnswers(({ firm }) => firm);
      });
    }

    test("also after a rebuild from the account's opening, and everything reads the same", async () => {
      await Promise.all(Object.values(firms).map((firm) => rebuild(firm)));
      await assertSameAnswers(({ firm }) => firm);
    });

    test("customers pay again, under their old blocks, limits, reviews and freezes", async () => {
      for (const [firm, partner] of [[firms.north, "east"], [firms.east, "north"]]) {
        const pay = async (from, amount, more) => {
          const { status, code } = await firm.settle(more?.firm ? "/v1/remittances" : "/v1/payments", { from, to: "dee", amount, asset: "USD", ...more });
          return status ?? code;
        };
        const outcomes = [await pay("ann", "1"), await pay("ann", "5", { firm: partner, payee_asset: "KES" }), await pay("cal", "1"), await pay("bob", "6")];
        assert.deepEqual([...outcomes, await pay("fay", "1", { asset: "KES" })], ["confirmed", "confirmed", "blocked", "over_limit", "frozen"]);
        await firm.call("PUT", "/v1/customers/cal/controls", { blocked: false });
        assert.deepEqual([await pay("cal", "51"), await pay("cal", "50")], ["insufficient_funds", "confirmed"]);
      }
      for (const firm of Object.values(firms)) {
        for (const day of [saved.day, undefined]) assert.equal((await firm.reconcile(day)).exitCode, 0);
      }
      for (const { config } of [firms.north, firms.east]) await trellis("gateway", "audit", config);
    });

    test("what was held before the upgrade can be allowed, and a remittance from before can be refunded once", async () => {
      for (const [firm, partner] of [[firms.north, firms.east], [firms.east, firms.north]]) {
        for (const { id } of (await firm.call("GET", "/v1/reviews?state=held")).reviews) {
          await firm.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
        }
        await firm.receiver.expect("payment.confirmed", ({ idempotency_key }) => idempotency_key === "waiting");
        const [{ amount, under_review }] = (await firm.call("GET", "/v1/customers/cal/balances")).balances;
        assert.deepEqual([amount, under_review], ["15.00", "7.00"]);

        await firm.call("PUT", "/v1/customers/bob/controls", { blocked: false, daily_limits: {} });
        const refund = async (customer) => {
          const { entries } = await firm.call("GET", `/v1/customers/${customer}/history`);
          const { status, code } = await firm.settle(`/v1/remittances/${entries.find(({ kind }) => kind === "remittance_received").reference}/refund`, {});
          return status ?? code;
        };
        assert.deepEqual([await refund("bob"), await refund("bob"), await refund("eve")], ["confirmed", "already_refunded", "already_refunded"]);
        await partner.receiver.expect("refund.received", ({ customer, amount }) => customer === "ann" && amount === "20.00");
      }
    });

    test("a node that has lost its data folder comes back from its old archive", async () => {
      const node = network.nodes.find(({ name }) => name === "east-1");
      await node.kill();
      await rm(join(nodeFolder(network, node.name), "data"), { recursive: true });
      await trellis("archive", "restore", join(nodeFolder(network, node.name), "node.toml"));
      await node.start();
      const { ledger } = await network.wallet("pay", "saver", "shop", "1", "USD");
      await eventually("it has caught up", () => ask({ network }, { node: node.name, path: "/v1/node" }).then((it) => it.serving && it.applied >= ledger));
      await trellis("audit", node.api, "--network", network.hash, "--scratch", site.folder);
    });
  });
}
