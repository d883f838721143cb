// A wrong clock for the programs that a test starts.

import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { run } from "./gateway/processes.js";

/** The environment in which a program's clock is that many seconds slow, once there is that file. */
export async function slowClock(site, seconds, { onceThereIs = "/" } = {}) {
  const source = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
  if (clock == CLOCK_REALTIME && !access("${onceThereIs}", F_OK)) time->tv_sec -= ${seconds};
  return result;
}`;
  await writeFile(join(site.folder, "slow.c"), source);
  await run("cc", ["-shared", "-fPIC", "-o", "slow.so", "slow.c", "-ldl"], { cwd: site.folder });
  return { LD_PRELOAD: join(site.folder, "slow.so") };
}
