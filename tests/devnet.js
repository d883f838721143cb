// A devnet of real processes.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const inRepository = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url));
export const TRELLIS = join(process.env.TRELLIS_BIN ?? inRepository("target/release"), "trellis");

export async function startDevnet() {
  const folder = await mkdtemp(join(tmpdir(), "trellis-"));
  const [dir, network] = [join(folder, "devnet"), inRepository("networks/small.toml")];
  const port = process.env.DEVNET_PORT ? ["--port", process.env.DEVNET_PORT] : [];
  const options = ["--dir", dir, "--network", network, "--for", "600", ...port];
  const child = spawn(TRELLIS, ["devnet", ...options], { stdio: ["ignore", "pipe", "pipe"] });
  // A devnet that had the runner's own pipe would keep the runner waiting after this file has timed out.
  child.stderr.pipe(process.stderr);
  const ended = once(child, "exit");
  await new Promise((confirmed, failed) => {
    createInterface(child.stdout).on("line", (line) => line.includes("confirmed") && confirmed());
    ended.then(() => failed(new Error("the devnet ended before it confirmed a payment")));
  });
  const { nodes } = JSON.parse(await readFile(join(dir, "devnet.json")));
  const env = { ...process.env, TRELLIS_HOME: join(dir, "wallet"), TRELLIS_NODE: nodes[0].api };
  const trellis = async (...words) => (await promisify(execFile)(TRELLIS, words, { env })).stdout;
  const wallet = async (...words) => JSON.parse(await trellis("wallet", "--json", ...words));
  const addresses = Object.fromEntries((await wallet("list")).map(({ name, address }) => [name, address]));
  const stop = async () => {
    child.kill("SIGINT");
    await ended;
    await rm(folder, { recursive: true });
  };
  return { folder, dir, nodes, url: nodes[0].api, addresses, trellis, wallet, stop };
}
