// A devnet for the tests, and a way to stand between a wallet and a node.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { type IncomingMessage, type ServerResponse, createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const inRepository = (path: string) => fileURLToPath(new URL(`../../../${path}`, import.meta.url));
export const run = promisify(execFile);
export const trellis = `${process.env.TRELLIS_BIN ?? inRepository("target/release")}/trellis`;

export async function startDevnet(): Promise<{ dir: string; stop(): Promise<void> }> {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  const options = ["devnet", "--dir", dir, "--network", inRepository("networks/quick.toml"), "--for", "600"];
  const devnet = spawn(trellis, options, { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(devnet, "exit");
  await new Promise((resolve, reject) => {
    createInterface(devnet.stdout).on("line", (line) => line.includes("confirmed") && resolve(line));
    ended.then(() => reject(new Error("the devnet ended before its first payment")), reject);
  });
  const stop = async () => {
    devnet.kill();
    await ended;
    await rm(dir, { recursive: true });
  };
  return { dir, stop };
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
