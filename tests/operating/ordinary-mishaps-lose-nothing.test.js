// A full disk, a proxy, a revoked token or an odd reference: none may cost an operator more than an error.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firms, allNeed, eventually } from "./firms.js";

test("in a network of four firms", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));

  await t.test("a signature that cannot be written leaves the earlier ones in the file", async () => {
    await it.ok("trust plan --firm a --charter max_firm_bytes=2097152 --out motion.json");
    await it.ok("trust sign motion.json --key a/admin.key");
    const signed = it.read("motion.json");
    const sign = [TRELLIS, "trust", "sign", "motion.json", "--key", "b/admin.key"];
    assert.notEqual(spawnSync("sh", ["-c", 'ulimit -f 0; exec "$@"', "sh", ...sign], { cwd: it.folder }).status, 0);
    assert.equal(it.read("motion.json"), signed);
  });

  await t.test("a statement shows no two references alike", async () => {
    const shop = (await it.ok("wallet new shop")).trim();
    for (const reference of ["#1041", "0x2331303431"]) await it.ok(`wallet pay treasury shop 1 USD --reference ${reference}`);
    const csv = await (await fetch(`${it.url("a-1")}/v1/addresses/${shop}/statement`)).text();
    assert.equal(csv.match(/0x2331303431/g)?.length, 1, csv);
  });

  await t.test("a node's URL with a path is refused, and not read as the root of its host", async () => {
    await it.ok(`status ${it.url("a-1")}/`);
    assert.match((await it.run(`status ${it.url("a-1")}/test`)).all, /with no path/);
  });

  await t.test("a stream of ledgers tells a proxy not to hold it back", async () => {
    const reply = await fetch(`${it.url("a-1")}/v1/ledgers/stream`);
    await reply.body.cancel();
    assert.equal(reply.headers.get("x-accel-buffering"), "no");
  });

  await t.test("a validator beyond loopback votes again after its last token was revoked", async () => {
    const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout api.key -out api.crt -subj /CN=d";
    execFileSync("openssl", request.split(" "), { cwd: it.path(it.nodes["d-1"].dir), stdio: "ignore" });
    // The node counts this form of 127.0.0.1 as beyond loopback, though no other machine can reach it.
    const listen = `"[::ffff:127.0.0.1]:${it.nodes["d-1"].api.split(":")[1]}"\ncertificate_file = "api.crt"\ncertificate_key_file = "api.key"`;
    const client = `\n[[api.clients]]\nname = "wallets"\ntoken_sha256 = "${"ab".repeat(32)}"\nrequests_per_s = 10\n`;
    await it.stop("c-1");
    for (const change of [(text) => text.replace(`"${it.nodes["d-1"].api}"`, listen) + client, (text) => text.replace(client, "")]) {
      await it.stop("d-1");
      it.configure("d-1", change);
      it.start("d-1");
      // With `c` away, no payment is confirmed without `d`.
      await eventually("a payment is confirmed", async () => (await it.run("wallet pay treasury mint 0.01 USD --timeout 20")).code === 0);
    }
  });
});
