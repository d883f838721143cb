// Storage that freezes often freezes the whole machine for a moment. The node must still say that the fault is its disk's.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { rmSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firms, allNeed, comesTrue, eventually } from "./firms.js";

/** Longer than a node takes for a mere delay. */
const ABSENCE_MS = 3_500;

/** Loaded into a node, it holds up each sync for as long as there is a file `hangs` in the working folder. */
const BRAKE = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static int later(const char *name, int fd) {
  while (access("hangs", F_OK) == 0) usleep(10000);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return later("fsync", fd); }
int fdatasync(int fd) { return later("fdatasync", fd); }`;

test("a node whose disk hangs says so also after it was paused", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]), { ledgerMs: 100 });
  it.write("brake.c", BRAKE);
  execFileSync("cc", ["-shared", "-fPIC", "-o", "brake.so", "brake.c", "-ldl"], { cwd: it.folder });
  await it.stop("d-1");
  process.env.LD_PRELOAD = it.path("brake.so");
  it.start("d-1");
  delete process.env.LD_PRELOAD;
  await it.untilVoting("d-1");

  const blamesDisk = async (route) => /disk is slow or has hung/.test((await it.get("d-1", route)).message);
  const jumps = () => it.log("d-1").split("the clock has jumped").length;
  it.write("hangs", "");
  await eventually("it says so", () => blamesDisk("/ready"));
  const jumpsBefore = jumps();
  it.nodes["d-1"].process.kill("SIGSTOP");
  await sleep(ABSENCE_MS);
  it.nodes["d-1"].process.kill("SIGCONT");
  await eventually("it has noticed the pause", () => jumps() > jumpsBefore);
  for (const route of ["/ready", "/v1/outputs/0"]) assert.ok(await comesTrue(() => blamesDisk(route)), `${route} does not name the disk`);

  rmSync(it.path("hangs"));
  await it.untilVoting("d-1");
});
