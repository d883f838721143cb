// A proxy before a node, which a test can point at another node, or have hold payments back or forget them.

import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import { buffer } from "node:stream/consumers";

/**
 * While it `holds`, it keeps each submission in `held` and gives no reply. It calls those that it has held `unknown` while it
 * `forgets`, as a node does that no longer remembers their time. The `trellis` program speaks HTTP/2 to it, and the SDK HTTP/1.1.
 */
export async function switchableFront(site, node, { forSdk = false } = {}) {
  const port = site.ports(1);
  const front = { node, url: `http://127.0.0.1:${port}`, holds: false, forgets: false, held: [] };
  const relay = async (request, reply) => {
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const payment = request.headers["content-type"]?.includes("json") ? Buffer.from(JSON.parse(body).payment, "base64") : body;
    if (body && front.holds) return void front.held.push(payment);
    if (body && front.forgets && front.held.some((it) => it.equals(payment))) {
      const answer = { id: "00".repeat(32), as_of: 1, status: "unknown", watchers: [] };
      return reply.end(`${JSON.stringify(request.url.startsWith("/v1/submissions") ? { index: 0, answer } : answer)}\n`);
    }
    const real = await fetch(front.node.api + request.url, { method: request.method, body, headers: body && { "content-type": request.headers["content-type"] } });
    const headers = [...real.headers].filter(([name]) => name === "content-type" || name === "trellis-network");
    reply.writeHead(real.status, Object.fromEntries(headers)).end(Buffer.from(await real.arrayBuffer()));
  };
  const server = (forSdk ? http : http2).createServer((request, reply) => relay(request, reply).catch(() => reply.destroy()));
  await once(server.listen(port, "127.0.0.1").unref(), "listening");
  return front;
}
