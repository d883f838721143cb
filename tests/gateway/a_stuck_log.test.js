// Whatever collects a gateway's log may stop reading it (bug 1833).

import assert from "node:assert/strict";
import { closeSync, constants, openSync, writeSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, run, sqliteFile, startNetwork } from "./processes.js";

test("a gateway whose log is a full pipe starts, and confirms payments", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"));
  const pipe = join(site.folder, "pipe");
  await run("mkfifo", [pipe]);
  const neverRead = openSync(pipe, constants.O_RDWR | constants.O_NONBLOCK);
  const log = openSync(pipe, "w");
  t.after(() => [neverRead, log].forEach((it) => closeSync(it)));
  assert.throws(() => {
    for (;;) writeSync(neverRead, "\n");
  }, { code: "EAGAIN" });
  firm.gateways[0].options.stdio = ["pipe", log, log];
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1" }), firm.addCustomer("bob")]);
  assert.equal((await firm.settle("/v1/payments", { from: "ann", to: "bob", amount: "1", asset: "USD" })).status, "confirmed");
});
