// A node's front that passes everything on, except for the lie that it is set to tell.

import { once } from "node:events";
import { createServer } from "node:http2";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const inJson = (change) => (bytes) => {
  const reply = JSON.parse(bytes);
  change(reply);
  return JSON.stringify(reply);
};

const ahead = { latest: inJson(({ header }) => (header.sequence += 1_000)) };

/** Each may replace the body of a reply, by the last word of its path. `gapMs` is the time between streamed ledgers.
 * Those under `unasked` get the path, and may give a status and a body in place of asking the node.
 * All claim to be ahead, so that a gateway reads from them. */
export const LIES = {
  ahead: { ...ahead, "sealed-accounts": inJson(({ sealed }) => (sealed.header.sequence += 1_000)) },
  slow: { ...ahead, gapMs: 3_500 },
  "forged seals": { ...ahead, seals: inJson(({ seals, early_seals = [] }) => [...seals, ...early_seals].forEach((seal, _, [first]) => (seal.signature = first.signature))) },
  "other payments": { ...ahead, raw: (bytes) => Buffer.from(bytes).fill(1, bytes.length - 150, bytes.length - 149) },
};

export class LyingNode {
  lie = {};
  /** How many replies it has changed or held back. */
  lies = 0;
  /** How many ledgers it has streamed. */
  streamed = 0;

  static async before(site, node) {
    const [liar, port] = [new LyingNode(), site.ports(1)];
    const server = createServer((request, reply) => liar.#relay(node, request, reply).catch(() => reply.destroy()));
    await once(server.listen(port, "127.0.0.1").unref(), "listening");
    return Object.assign(liar, { url: `http://127.0.0.1:${port}` });
  }

  async #relay(node, request, reply) {
    const route = request.url.split("?")[0].split("/").at(-1);
    const own = this.lie.unasked?.[route]?.(request.url);
    if (own) return reply.writeHead(own.status, { "content-type": "application/json" }).end(`${JSON.stringify(own.body)}\n`);
    const [body, abort] = [request.method === "POST" ? await buffer(request) : undefined, new AbortController()];
    reply.on("close", () => abort.abort());
    const headers = body && { "content-type": request.headers["content-type"] };
    const real = await fetch(node.api + request.url, { method: request.method, body, headers, signal: abort.signal });
    reply.writeHead(real.status, { "content-type": real.headers.get("content-type") });
    if (route === "stream") {
      for await (const chunk of real.body) {
        for (const line of Buffer.from(chunk).toString().split(/(?<=\n)/)) {
          if (this.lie.gapMs) {
            this.lies++;
            await sleep(this.lie.gapMs, undefined, { signal: abort.signal });
          }
          this.streamed++;
          reply.write(line);
        }
      }
      return reply.end();
    }
    const bytes = Buffer.from(await real.arrayBuffer());
    const told = (real.ok && (await this.lie[route]?.(bytes))) || bytes;
    this.lies += told !== bytes;
    reply.end(told);
  }
}
