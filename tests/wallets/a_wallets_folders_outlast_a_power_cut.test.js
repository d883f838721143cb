// A synced file is lost all the same if the folder that names it was never synced, or any folder above that.

import assert from "node:assert/strict";
import { readFile, realpath, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { Site, run, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, program } from "./users.js";

/** Loaded into the program, it notes the path of all that is synced. */
const SPY = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int fsync(int fd) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  FILE *log = fopen(getenv("SYNCED"), "a");
  fprintf(log, "%.*s\\n", (int)readlink(link, path, sizeof path), path);
  fclose(log);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}`;

const site = await Site.open();
const network = await startNetwork(site);
const folder = await realpath(site.folder);
await writeFile(join(folder, "spy.c"), SPY);
await run("cc", ["-shared", "-fPIC", "-o", "spy.so", "spy.c", "-ldl"], { cwd: folder });

async function assertSyncs(home, words, paths) {
  const log = join(folder, "synced");
  await writeFile(log, "");
  const { code, all } = await program(["wallet", "--home", home, ...words], { env: { LD_PRELOAD: join(folder, "spy.so"), SYNCED: log } });
  assert.equal(code, 0, all);
  const synced = (await readFile(log, "utf8")).split("\n");
  assert.deepEqual(paths.filter((path) => !synced.includes(path)), [], "these were not synced");
}

describe("`trellis wallet` syncs", { timeout: 300_000 }, () => {
  after(() => site.close());

  test("each folder on the way to a new key", async () => {
    const home = join(folder, "new/home");
    await assertSyncs(home, ["new", "alice"], [folder, join(folder, "new"), home, join(home, "keys")]);
  });

  test("the keys of a joint address", async () => {
    const home = await realpath((await commandLineWallet(site, network, [network.nodes[0].api])).home);
    await assertSyncs(home, ["joint", "reserve", "2 of (alice, bob)"], [join(home, "keys/reserve.new"), join(home, "keys")]);
  });

  test("each folder on the way to its record of payments", async () => {
    const home = await realpath((await commandLineWallet(site, network, [network.nodes[0].api])).home);
    await assertSyncs(home, ["pay", "alice", "bob", "1", "USD"], [home, join(home, "payments"), join(home, "payments", network.hash)]);
  });
});
