// An HTTP server that takes its connections in a thread of its own.
//
// Node accepts one connection in each turn of its event loop. If a campaign's turns take 100 ms, the last of two gateways' 128 calls
// waits 13 s. A gateway gives up after 10 s and connects anew, so that queue never ends. Messages from a thread all come in one turn.

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Worker, parentPort, workerData } from "node:worker_threads";

/** `answer` runs in the caller's thread. It gets a call's `url`, `headers` and `body`, and gives a `status` and any `body`. */
export async function listenApart(site, port, answer) {
  const thread = new Worker(new URL(import.meta.url), { workerData: { listensAt: port }, execArgv: [] });
  site.onClose(() => thread.terminate());
  await once(thread, "message");
  thread.on("message", async ({ number, ...call }) => thread.postMessage({ number, ...(await answer(call)) }));
}

if (workerData?.listensAt) {
  const replies = new Map();
  let calls = 0;
  parentPort.on("message", ({ number, status, body }) => {
    replies.get(number).writeHead(status).end(body);
    replies.delete(number);
  });
  const passOn = async (call, reply) => {
    const body = await text(call).catch(() => undefined);
    if (body === undefined) return;
    replies.set(++calls, reply);
    parentPort.postMessage({ number: calls, url: call.url, headers: call.headers, body });
  };
  createServer({ keepAliveTimeout: 60_000 }, passOn).listen(workerData.listensAt, "127.0.0.1", () => parentPort.postMessage("listening"));
}
