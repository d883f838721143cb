// A wallet doubts a close time that is ahead of its machine's clock. Seals settle that, so a clock that is slow does no harm.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, order, program, sdkWallet, slowClock } from "./users.js";

const DAY_S = 86_400;

const site = await Site.open();
const network = await startNetwork(site);
const honest = network.nodes.map(({ api }) => api);

describe("on a machine whose clock is a day slow", { timeout: 300_000 }, () => {
  after(() => site.close());

  test("`trellis wallet` pays", async () => {
    const { home } = await commandLineWallet(site, network, honest);
    const { code, all } = await program(["wallet", "--home", home, "pay", "alice", "bob", "1", "USD"], { env: await slowClock(site, DAY_S) });
    assert.equal(code, 0, all);
  });

  test("the SDK pays", async (context) => {
    const [key, now] = [await fundedKey(network, "10"), Date.now];
    context.mock.method(Date, "now", () => now() - DAY_S * 1_000);
    const { wallet } = await sdkWallet(site, network, key, honest);
    assert.equal((await wallet.pay("one", order(Key.generate().address, 100n))).status, "confirmed");
  });
});
