// A member firm whose account has one cent, and that tries to take more than it trades.

import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

import { CENT, KES, Rival, authorization, bytes, hex, initiation, movesOf, randomHex } from "./rival.js";

const LOOT = { asset: KES, units: 1_000_000 };

/** Ways to cheat a desk. The desk gets `offer`, and the ledger gets `moves`. Both are fair until one of these has changed them. */
export const CHEATS = {
  "initiates other moves than it offers"({ moves }) {
    moves[1][2] = LOOT;
  },
  "changes its quote"({ offer, moves }) {
    moves[1][2] = offer.path.received = offer.quote.received = LOOT;
  },
  "names its own price"({ offer, moves }) {
    moves[1][2] = offer.path.received = LOOT;
    delete offer.quote;
  },
  "keeps the price"({ moves }) {
    moves.shift();
  },
};

export class LyingPartner {
  name = "west";
  /** Each theft that it has tried: its kind, and the id of the transfer that would commit it. */
  thefts = [];

  async setUp(site, network) {
    const [rival, port] = [await Rival.join(site, network, "0.01"), site.ports(1)];
    Object.assign(this, { rival, address: rival.address, gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] });
    const server = createServer((call, reply) => this.#serve(call).then((sealed) => reply.end(JSON.stringify(sealed)), () => reply.destroy()));
    await once(server.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => server.close().closeAllConnections());
  }

  /** Buys a cent's worth of shillings from the desk, and cheats. Returns the desk's answer, or throws if a fault gets in its way. */
  async cheat(kind, firm, gateway, change = CHEATS[kind]) {
    const { rival } = this;
    const desk = rival.linkTo(firm.name, gateway.partnerUrl, 8_000);
    const quote = (await desk.ask({ quote: { price: CENT, payee_asset: KES } })).Ok;
    const offer = rival.offer({ price: CENT, via: await desk.account(), received: quote.received, to: rival.account }, { quote });
    offer.expires_ms = Math.min(offer.expires_ms, quote.expires_ms);
    const moves = movesOf(rival.account, offer.path);
    change({ offer, moves });
    const append = await rival.append([initiation(moves, offer.expires_ms)]);
    offer.append = append.id;
    this.thefts.push({ kind, id: rival.transferId(offer, rival.account, moves) });
    const [answer] = await Promise.all([desk.ask({ offer }), rival.submit(append)]);
    return answer;
  }

  async #serve(call) {
    const { message, signature, certificate } = await json(call);
    const { ask } = JSON.parse(message);
    const answers = ask?.map(async (question) => ({ Ok: await this.#answer(certificate.firm, question) }));
    const reply = answers ? await Promise.all(answers) : { key: randomHex(32), account: this.rival.tag, version: 1 };
    return this.rival.seal(bytes([1], hex(signature)), { Ok: reply });
  }

  /** As a desk it has no shillings. It authorizes the trade all the same, and also one in which it only takes the price. */
  async #answer(firm, { quote, offer }) {
    const { rival } = this;
    if (quote) {
      const terms = { price: quote.price, received: { asset: KES, units: 1 }, expires_ms: Date.now() + 60_000 };
      return { nonce: randomHex(32), desk: this.name, firm, ...terms, tag: randomHex(32) };
    }
    const sender = rival.accountOf(firm, offer.initiator);
    const moves = movesOf(sender, offer.path);
    const ids = [moves.slice(0, 1), moves].map((some) => rival.transferId(offer, sender, some, firm));
    this.thefts.push(...ids.map((id) => ({ kind: "takes the price and pays nothing", id })));
    await rival.submit(await rival.append(ids.map((id) => authorization(id, sender))));
    return { authorized: null };
  }
}
