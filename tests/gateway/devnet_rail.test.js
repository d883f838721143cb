// `trellis devnet --rail`, by the commands that it prints.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Site, eventually, run, startNetwork, trellis } from "./processes.js";

test("the devnet's commands pay an account of the example core by its number, and have it pay, and the core can be stopped", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const { printed, dir } = await startNetwork(site, { options: ["--rail"] });
  const commands = printed.join("\n").split("a core ledger of its own")[1].match(/^ {2}curl (.*\\\n)?.*$/gm);
  const [open, pay, spend, books] = commands.map((command) => async () => JSON.parse(await run("bash", ["-c", command])));
  await eventually("the account is open", open);
  await trellis("devnet", "--dir", dir, "stop", "west-core");
  await eventually("the payer hears that the core is down", async () => (await pay()).reason === "AB05");
  await trellis("devnet", "--dir", dir, "start", "west-core");
  await eventually("it is paid", async () => (await pay()).status === "confirmed");
  const ended = await eventually("its order has ended", () => spend().then((it) => it.state.endsWith("paid") && it));
  assert.deepEqual([ended.state, (await books()).balances], ["paid", [{ account: "a1", asset: "USD", amount: "6.00", available: "6.00" }]]);
});
