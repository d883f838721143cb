// What each released program stored opens whole in this one, gives the same answers, and goes on. make.js saved the folders.

import assert from "node:assert/strict";
import { readFile, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { eventually, run, trellis } from "../gateway/processes.js";
import { FIRST_PORTS, POSTGRES_DUMP, ask, nodeFolder, openFirms, openNetwork, openSite, savedFile } from "./world.js";

/** `answer` without the fields that `old` lacks, since an API may gain some. `as_of` names the newest ledger, which moves on. */
function likeOld(answer, old) {
  if (Array.isArray(answer) && Array.isArray(old)) return answer.map((item, place) => likeOld(item, old[place]));
  if (!answer || !old || typeof answer !== "object" || typeof old !== "object") return answer;
  return Object.fromEntries(Object.keys(old).map((name) => [name, name === "as_of" ? old[name] : likeOld(answer[name], old[name])]));
}

/** Unpacks a release into the site's folder, and points its configurations there. */
async function unpack(release, folder) {
  await run("tar", ["--extract", "--no-same-owner", "--file", savedFile(release), "--directory", folder]);
  const saved = JSON.parse(await readFile(join(folder, "saved.json")));
  for (const name of (await readdir(folder, { recursive: true })).filter((name) => name.endsWith(".toml"))) {
    await writeFile(join(folder, name), (await readFile(join(folder, name), "utf8")).replaceAll(saved.folder, folder));
  }
  return saved;
}

for (const release of Object.keys(FIRST_PORTS)) {
  describe(`what ${release} stored`, () => {
    let site, saved, network, firms;

    before(async () => {
      site = await openSite(release);
      saved = await unpack(release, site.folder);
    });
    after(() => site?.close());

    async function assertSameAnswers(isAsked) {
      const answers = saved.answers.filter(({ question }) => isAsked(question));
      assert.ok(answers.length > 0);
      for (const { question, answer } of answers) {
        assert.deepEqual({ question, answer: likeOld(await ask({ network, firms }, question), answer) }, { question, answer });
      }
    }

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

    test("the gateways open their books, and every customer, payment, review and view reads the same", async () => {
      firms = await openFirms(site, network);
      await run("psql", [firms.north.database.location, "-Xq", "-v", "ON_ERROR_STOP=1", "-f", join(site.folder, POSTGRES_DUMP)]);
      for (const firm of Object.values(firms)) {
        const { token, tokensWithout, secret } = saved.firms[firm.name];
        Object.assign(firm, { token, tokensWithout }).receiver.secret = secret;
        await firm.receiver.listen(site);
        firm.gateways[0].start();
        await eventually(`${firm.name} answers`, () => firm.call("GET", "/v1/status"));
      }
      await assertSameAnswers(({ firm, key }) => firm && !key);
    });

    test("they go on, and deliver the webhooks that were left", async () => {
      const goOn = async (firm) => {
        // Books that have been moved cannot tell that from a restore.
        await eventually(`${firm.name} has resumed`, () => firm.resume("--controls-set", "--nothing-lost").then(() => true));
        await firm.ready();
        for (const event of saved.firms[firm.name].undelivered) {
          const isIt = ({ type, timestamp, data }) => type === event.type && timestamp === event.timestamp && JSON.stringify(data) === JSON.stringify(event.data);
          await eventually(`${event.type} arrives`, () => [...firm.receiver.events.values()].some(isIt));
        }
      };
      await Promise.all(Object.values(firms).map(goOn));
    });

    test("every idempotency key gets its old answer", () => assertSameAnswers(({ key }) => key));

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

    test("a node that has lost its data folder comes back from its old archive", async () => {
      const node = network.nodes.find(({ name }) => name === "east-1");
      await node.kill();
      await rm(join(nodeFolder(network, node.name), "data"), { recursive: true });
      await trellis("archive", "restore", join(nodeFolder(network, node.name), "node.toml"));
      await node.start();
      const { ledger } = await network.wallet("pay", "saver", "shop", "1", "USD");
      await eventually("it has caught up", async () => (await ask({ network }, { node: node.name, path: "/v1/node" })).applied >= ledger);
      await trellis("audit", node.api, "--network", network.hash, "--scratch", site.folder);
    });
  });
}
