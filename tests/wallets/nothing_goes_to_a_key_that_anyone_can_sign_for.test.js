// Anyone can sign for a curve point of small order. Ledgers take such keys, so the programs must refuse to give them anything.

import assert from "node:assert/strict";
import { access } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { Key, addressOf, draftJoint, keySetOf } from "../../sdk/dist/src/index.js";
import { verifies } from "../../sdk/dist/src/keys.js";
import { Site, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, holdings, order, program, sdkWallet } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const honest = network.nodes.map(({ api }) => api);
const wallet = await commandLineWallet(site, network, honest);
const ZEROS = "00".repeat(32);
const anybodys = addressOf(ZEROS);

function assertRefused({ code, all }) {
  assert.ok(code === 2 && all.includes("anyone can sign for"), all);
}

describe("a key that anyone can sign for", { timeout: 300_000 }, () => {
  after(() => site.close());

  test("is neither paid nor put in a joint address by `trellis wallet`, which still reads its balance", async () => {
    assertRefused(await wallet("pay", "alice", anybodys, "1", "USD"));
    assertRefused(await wallet("issue", "mint", anybodys, "1", "USD"));
    assertRefused(await wallet("draft", "pay", "alice", ZEROS, "1", "USD", "--signers", "alice"));
    assertRefused(await wallet("draft", "issue", anybodys, "1", "USD", "--signers", "mint"));
    assertRefused(await wallet("joint", "reserve", `2 of (alice, bob, ${anybodys})`));
    assert.equal(await holdings(network, anybodys), "nothing");
  });

  test("is made neither an admin nor an issuer", async () => {
    const plan = (...words) => program(["trust", "plan", "--node", honest[0], "--firm", "north", ...words]);
    assertRefused(await plan("--rotate-admin", ZEROS));
    assertRefused(await plan("--add-asset", "EUR", "--decimals", 2, "--issuer", anybodys));
    const dir = join(site.folder, "firm");
    assertRefused(await program(["firm", "inland", "--dir", dir, "--trust", "north", "--need", 1, "--validator", "localhost:1", "--admin", ZEROS]));
    await assert.rejects(access(join(dir, "inland.firm.json")));
  });

  test("is neither paid nor put in a joint address by the SDK, in any of its 14 encodings", async () => {
    const key = await fundedKey(network, "10");
    const { wallet, connection } = await sdkWallet(site, network, key, honest);
    const ys = [ZEROS, `01${"00".repeat(31)}`, ...["ec", "ed", "ee"].map((first) => `${first}${"ff".repeat(30)}7f`)];
    ys.push("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a");
    const negated = (y) => y.slice(0, 62) + (parseInt(y.slice(62), 16) | 0x80).toString(16);
    for (const point of [...ys, ...ys.map(negated)]) {
      assert.ok(verifies(point, "07".repeat(32), "00".repeat(64)));
      const [address, refusal] = [addressOf(point), /anyone can sign for/];
      await assert.rejects(wallet.pay(point, order(address, 1n)), refusal);
      assert.throws(() => keySetOf(2, [key.address, Key.generate().address, address]), refusal);
      await assert.rejects(draftJoint(connection, keySetOf(1, [key.address]), [key.address], order(address, 1n)), refusal);
    }
  });
});
