// A devnet for the tests, and a way to stand between a wallet and a node.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { type IncomingMessage, type ServerResponse, createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const inRepository = (path: string) => fileURLToPath(new URL(`../../../${path}`, import.meta.url));
export const run = promisify(execFile);
export const trellis = `${process.env.TRELLIS_BIN ?? inRepository("target/release")}/trellis`;

export async function startDevnet(): Promise<{ dir: string; stop(): Promise<void> }> {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  const options = ["devnet", "--dir", dir, "--network", inRepository("networks/quick.toml"), "--for", "600"];
  const devnet = spawn(trellis, options, { stdio: ["ignore", "pipe", "pipe"] });
  // A devnet that had the runner's own pipe would keep the runner waiting after this file has timed out.
  devnet.stderr.pipe(process.stderr);
  const ended = once(devnet, "exit");
  await new Promise((resolve, reject) => {
    createInterface(devnet.stdout).on("line", (line) => line.includes("confirmed") && resolve(line));
    ended.then(() => reject(new Error("the devnet ended before its first payment")), reject);
  });
  const stop = async () => {
    devnet.kill();
    await ended;
    // A browser's helpers may go on writing there for a moment.
    await rm(dir, { recursive: true, maxRetries: 10 });
  };
  return { dir, stop };
}

/** Waits until every node has the newest ledger of any. A payment may be confirmed by one node, and the next read go to another. */
export async function untilInStep(urls: string[]): Promise<void> {
  const tipOf = async (url: string): Promise<number> => (await (await fetch(`${url}/v1/network`)).json()).as_of ?? 0;
  const newest = Math.max(...(await Promise.all(urls.map(tipOf))));
  for (const url of urls) while ((await tipOf(url)) < newest) await setTimeout(20);
}

export async function serve(
  handle: (incoming: IncomingMessage, reply: ServerResponse) => void,
): Promise<{ url: string; close(): void }> {
  const server = createServer(handle).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    close: () => server.close().closeAllConnections(),
  };
}

/** Passes a request on to `url`, and gives the node's reply. */
export async function forward(incoming: IncomingMessage, url: string): Promise<IncomingMessage> {
  const outgoing = incoming.pipe(request(url + incoming.url, { method: incoming.method, headers: incoming.headers }));
  return (await once(outgoing, "response"))[0];
}

export function relay(from: IncomingMessage, reply: ServerResponse): void {
  from.pipe(reply.writeHead(from.statusCode!, from.headers));
}
