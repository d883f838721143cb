// A wallet doubts a close time that is ahead of its machine's clock. Seals settle that, so a clock that is slow does no harm.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, run, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, order, program, sdkWallet } from "./users.js";

const DAY_S = 86_400;
const SLOW_CLOCK = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= ${DAY_S};
  return result;
}`;

const site = await Site.open();
const network = await startNetwork(site);
const honest = network.nodes.map(({ api }) => api);

describe("on a machine whose clock is a day slow", { timeout: 300_000 }, () => {
  after(() => site.close());

  test("`trellis wallet` pays", async () => {
    await writeFile(join(site.folder, "slow.c"), SLOW_CLOCK);
    await run("cc", ["-shared", "-fPIC", "-o", "slow.so", "slow.c", "-ldl"], { cwd: site.folder });
    const { home } = await commandLineWallet(site, network, honest);
    const { code, all } = await program(["wallet", "--home", home, "pay", "alice", "bob", "1", "USD"], { env: { LD_PRELOAD: join(site.folder, "slow.so") } });
    assert.equal(code, 0, all);
  });

  test("the SDK pays", async (context) => {
    const [key, now] = [await fundedKey(network, "10"), Date.now];
    context.mock.method(Date, "now", () => now() - DAY_S * 1_000);
    const { wallet } = await sdkWallet(site, network, key, honest);
    assert.equal((await wallet.pay("one", order(Key.generate().address, 100n))).status, "confirmed");
  });
});
