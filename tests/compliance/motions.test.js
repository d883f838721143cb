// A motion's file may come from anyone, so a gateway signs it only if it does what the operator asked for.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Firm } from "../gateway/firms.js";
import { Site, sqliteFile, startNetwork, trellis } from "../gateway/processes.js";

test("a motion that is passed off as another cannot add a stranger's key to a customer's asset", async (context) => {
  const site = await Site.open();
  context.after(() => site.close());
  const network = await startNetwork(site);
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const [own, stranger] = [await firm.addCustomer("issuer"), await firm.addCustomer("stranger")];
  await firm.makeIssuer("issuer", "KES");
  const [motion, both] = [join(firm.dir, "false.json"), `1 of (${own}, ${stranger})`];
  await trellis("trust", "plan", "--node", network.nodes[0].api, "--firm", "north", "--set-issuer", "KES", "--issuer", both, "--out", motion);
  const [unsigned, sign] = [await readFile(motion, "utf8"), (...asked) => trellis("gateway", "sign-motion", firm.config, "issuer", motion, ...asked)];

  await assert.rejects(sign(), "it signs without being told what");
  for (const asked of [["--add-asset", "NEW", "--decimals", "2", "--issuer", both], ["--set-issuer", "KES", "--issuer", own], ["--set-issuer", "USD", "--issuer", both]]) {
    await assert.rejects(sign(...asked), ({ stderr }) => /not what you asked for; it would have KES issued by/.test(stderr));
  }
  assert.equal(await readFile(motion, "utf8"), unsigned);
  assert.match(await sign("--set-issuer", "KES", "--issuer", both), /has signed the motion to have KES issued by/);
});
