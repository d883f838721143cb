import assert from "node:assert/strict";
import { test } from "node:test";
import { Courier } from "../src/courier.js";
import { Node, Nodes, sleep } from "../src/nodes.js";
import type { Notary } from "../src/notary.js";

test("a node that says that it is overloaded is spared first tries too", async (t) => {
  t.mock.method(performance, "now", () => 0);
  const line = JSON.stringify({ index: 0, answer: { status: "try_later", reason: "overloaded" } });
  const sent = t.mock.method(globalThis, "fetch", async () => new Response(`${line}\n`));
  const nodes = new Nodes(["http://node.invalid"], {});
  const courier = new Courier(nodes, {} as Notary);
  const [node, paused] = [nodes.round()[0]!, t.mock.method(Node.prototype, "checkPause")];
  t.after(() => nodes.close());
  courier.deliver(new Uint8Array(1)).catch(() => {});
  while (node.seen.refusedMs === undefined) await sleep(10);
  courier.deliver(new Uint8Array(2)).catch(() => {});
  while (paused.mock.calls.filter((it) => !it.arguments[0]).length < 2) await sleep(10);
  assert.equal(sent.mock.callCount(), 1);
});
