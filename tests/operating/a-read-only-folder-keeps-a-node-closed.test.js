// The node may not write beside its node.toml, as under deploy/trellis.service, and `join` has left node.open there (bug 422).

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, mkdirSync, openSync, rmSync } from "node:fs";
import { test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firms, allNeed, eventually } from "./firms.js";

const NOBODY = 65_534;

const AS_ROOT = { skip: process.getuid() !== 0 };

test("a node that cannot write beside its configuration", AS_ROOT, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const node = it.place("d-2", "etc");
  await it.join("d-2", "a-1");
  await it.ok(`trust node-entry d-2 --firm d --address ${node.address} --key etc/node.key --out d-2.json --watcher`);
  await it.propose("d", "--put-node d-2.json");
  it.configure("d-2", (text) => text.replace(/^data = .*/m, `data = "${it.path("disk/data")}"`));
  const newDisk = () => {
    rmSync(it.path("disk"), { recursive: true, force: true });
    mkdirSync(it.path("disk"));
    execFileSync("chown", [String(NOBODY), it.path("disk"), it.path("etc/node.key")]);
  };
  chmodSync(it.folder, 0o755);
  chmodSync(it.path("etc"), 0o755);

  /** What it tells a caller with no token, once it has been started again. */
  async function replyAfter(step) {
    await it.stop("d-2");
    step();
    const log = openSync(it.path("etc/log"), "a");
    node.process = spawn(TRELLIS, ["node", it.path("etc/node.toml"), "--stop-with-stdin"], { cwd: it.folder, uid: NOBODY, gid: NOBODY, stdio: ["pipe", log, log] });
    node.ended = once(node.process, "exit");
    let reply;
    await eventually("it answers", async () => (assert.equal(node.process.exitCode, null, it.log("d-2")), Object.keys((reply = await it.info("d-2"))).length));
    return reply;
  }

  await t.test("is open if it is installed as deploy/README.md says, and has never had a token", async () => {
    const install = () => (newDisk(), execFileSync("sh", ["-c", `mv etc/data* disk/ && chown -R ${NOBODY} disk`], { cwd: it.folder }));
    for (const step of [install, () => {}]) assert.equal((await replyAfter(step)).code, undefined);
  });

  await t.test("stays closed after its last token is revoked and its data disk is lost", async () => {
    const client = `\n[[api.clients]]\nname = "wallets"\ntoken_sha256 = "${"ab".repeat(32)}"\nrequests_per_s = 10\n`;
    const steps = {
      "with a token": () => it.configure("d-2", (text) => text + client),
      "once that is revoked": () => it.configure("d-2", (text) => text.replace(client, "")),
      "on a new disk": newDisk,
    };
    for (const [when, step] of Object.entries(steps)) assert.equal((await replyAfter(step)).code, "unauthorized", when);
  });
});
