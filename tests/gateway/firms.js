// Firms, each set up with the commands that docs/gateway.md gives, and the back end that talks to its gateways.

import { randomBytes } from "node:crypto";
import { appendFile, readFile, rename, writeFile } from "node:fs/promises";
import { Agent, request } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { Webhook } from "standardwebhooks";

import { TRELLIS } from "../devnet.js";
import { listenApart } from "./listener.js";
import { Process, eventually, trellis } from "./processes.js";
import { asOfVersion1 } from "./seeds.js";

export const SCOPES = ["read", "customers", "pay", "desk", "office", "review", "issuer", "metrics", "erase", "treasury"];
// A node closes a connection that has been idle for 10 s, and a request that is sent just then is lost.
const agent = new Agent({ keepAlive: true, maxFreeSockets: 10_000, timeout: 5_000 });

/** One HTTP request. It rejects only if no reply comes. */
export function http(url, { method = "GET", headers = {}, body, timeoutMs = 70_000 } = {}) {
  return new Promise((resolve, reject) => {
    const isJson = body !== undefined && typeof body !== "string";
    const options = { method, agent, headers: { ...(body !== undefined && { "content-type": "application/json" }), ...headers } };
    const sent = request(url, options, (reply) => {
      const parse = (body) => (reply.headers["content-type"]?.includes("json") ? JSON.parse(body) : body);
      text(reply).then(parse).then((body) => resolve({ status: reply.statusCode, headers: reply.headers, body }), reject);
    });
    const timer = setTimeout(() => sent.destroy(new Error(`${url} did not answer`)), timeoutMs);
    sent.on("error", reject).on("close", () => clearTimeout(timer));
    sent.end(isJson ? JSON.stringify(body) : body);
  });
}

/** Takes webhooks whose signatures hold. `answer` gives the status for each, and only 2xx counts as taken. */
export class Receiver {
  secret = `whsec_${randomBytes(24).toString("base64")}`;
  /** Each event that was taken, by its id. */
  events = new Map();
  /** Deliveries with a bad signature, or that differ from an earlier one with the same id. */
  faults = [];
  /** The ids in each batch that came. It gets the worst of its events' statuses. */
  batches = [];
  answer = () => 204;
  /** The screening service: gives the body of its reply to each question, or a status to fail with. */
  screen = () => ({ verdict: "allow" });
  /** Whether an event may come again in other words. The first is kept, as by a back end that goes by the id. */
  mayDiffer = () => false;

  async listen(site) {
    const [port, verifier] = [site.ports(1), new Webhook(this.secret)];
    await listenApart(site, port, async ({ url, headers, body }) => {
      try {
        const [event, id] = [verifier.verify(body, headers), headers["webhook-id"]];
        if (url === "/screen") {
          const answer = await this.screen(event);
          return { status: typeof answer === "number" ? answer : 200, body: JSON.stringify(answer) };
        }
        const told = event.type === "batch" ? event.data.map(({ id, ...one }) => [id, one]) : [[id, event]];
        if (event.type === "batch") this.batches.push(told.map(([id]) => id));
        for (const [id, event] of told) {
          const first = this.events.get(id) ?? event;
          if (JSON.stringify(first) !== JSON.stringify(event) && !this.mayDiffer(first, event)) throw new Error(`${id} has changed from ${JSON.stringify(first)} to ${JSON.stringify(event)}`);
        }
        const status = Math.max(...told.map(([, event]) => this.answer(event)));
        if (status < 300 && url === "/events") for (const [id, event] of told) this.events.set(id, this.events.get(id) ?? event);
        return { status };
      } catch (error) {
        this.faults.push(error.message);
        return { status: 400 };
      }
    });
    this.url = `http://127.0.0.1:${port}`;
  }

  /** Waits for an event of that type whose data passes the test. */
  expect(type, test) {
    return eventually(`${type} arrives`, () => [...this.events.values()].find((event) => event.type === type && test(event.data))?.data);
  }
}

export class Firm {
  receiver = new Receiver();
  /** Addresses by customer id. */
  customers = new Map();
  #seed = 0;

  /** Options: `gateways` (how many share the database), `nodes` (URLs), `remittances` and `compliance` (more lines of TOML), `screens`,
   * `webhook` (another receiver), `batchSize`, `certifiedBy` (a firm), `seedOf` (another `Firm`), `folder`, `recordsVersion` and `program`. */
  constructor(site, network, name, database, options = {}) {
    const folder = options.folder ?? name;
    Object.assign(this, { site, network, name, database, options, dir: join(site.folder, folder) });
    this.gateways = Array.from({ length: options.gateways ?? 1 }, (_, place) => {
      const [port, config] = [site.ports(2), join(this.dir, place ? `gateway-${place}.toml` : "gateway.toml")];
      const gateway = new Process(site, `${folder}-gateway-${place}`, options.program ?? TRELLIS, ["gateway", "--stop-with-stdin", config], { detached: true });
      return Object.assign(gateway, { config, port, url: `http://127.0.0.1:${port}`, partnerUrl: `http://127.0.0.1:${port + 1}` });
    });
    this.config = this.gateways[0].config;
  }

  async setUp(partners) {
    await this.configure(partners);
    for (const gateway of this.gateways) gateway.start();
    await this.ready();
  }

  async configure(partners) {
    const { network, name, options, receiver } = this;
    const [first] = this.gateways;
    const ownFirst = network.nodes.toSorted((left, right) => (right.firm === name) - (left.firm === name));
    const nodes = (options.nodes ?? ownFirst.map(({ api }) => api)).flatMap((url) => ["--node", url]);
    const whose = ["--network", network.hash, "--firm", name];
    const printed = await trellis("gateway", "init", this.dir, ...whose, ...nodes, "--database", this.database.location, "--listen", `127.0.0.1:${first.port}`);
    this.gatewayKey = options.seedOf?.gatewayKey ?? printed.match(/--gateway-key (\w+)/)[1];
    if (options.recordsVersion === 1) this.gatewayKey = asOfVersion1(this.gatewayKey, this.dir);
    if (options.seedOf) await writeFile(join(this.dir, "seed.key"), await readFile(join(options.seedOf.dir, "seed.key")));
    const { account } = await this.certify(this.gatewayKey);
    // Such a firm has an account like any other, but shows its partners a false certificate.
    if (options.certifiedBy) await writeFile(join(this.dir, "certificate.json"), JSON.stringify({ ...(await this.certify(this.gatewayKey, options.certifiedBy)), account }));
    if (!options.webhook) await receiver.listen(this.site);
    const webhook = options.webhook ?? receiver;
    await appendFile(this.config, `
[webhook]
url = "${webhook.url}/events"
secret = "${webhook.secret}"
${options.batchSize ? `batch_size = ${options.batchSize}` : ""}
[remittances]
listen = "127.0.0.1:${first.port + 1}"
certificate_file = "certificate.json"
${options.remittances ?? ""}

[remittances.partners]
${partners.map((firm) => `${firm.name.includes(".") ? JSON.stringify(firm.name) : firm.name} = ${JSON.stringify(firm.gateways.map(({ partnerUrl }) => partnerUrl))}`).join("\n")}
`);
    const token = async (name, scopes) => (await trellis("gateway", "token", this.config, name, ...scopes)).trim();
    this.token = await token("all", SCOPES);
    this.tokensWithout = {};
    for (const scope of SCOPES) this.tokensWithout[scope] = await token(`no-${scope}`, SCOPES.filter((other) => other !== scope));
    const screening = options.screens ? `screening_url = "${webhook.url}/screen"` : "";
    if (screening || options.compliance) await appendFile(this.config, `\n[compliance]\n${screening}\n${options.compliance ?? ""}\n`);
    const settings = await readFile(this.config, "utf8");
    for (const { config, port } of this.gateways.slice(1)) {
      await writeFile(config, settings.replace(`listen = "127.0.0.1:${first.port}"`, `listen = "127.0.0.1:${port}"`).replace(`listen = "127.0.0.1:${first.port + 1}"`, `listen = "127.0.0.1:${port + 1}"`));
    }
  }

  /** Writes the gateways' certificate, and returns it. */
  async certify(gatewayKey, by = this.name.split(".").at(-1)) {
    const [admin, file] = [join(this.network.dir, `admin/${by}.key`), join(this.dir, "certificate.json")];
    await trellis("gateway", "certify", "--network", this.network.hash, "--firm", this.name, "--gateway-key", gatewayKey, "--key", admin, "--out", file);
    return JSON.parse(await readFile(file));
  }

  /** The firm's account, as the network's first node shows it. */
  async account() {
    const { tag } = JSON.parse(await readFile(join(this.dir, "certificate.json"))).account.origin;
    const { accounts } = (await http(`${this.network.nodes[0].api}/v1/accounts?sponsor=${this.name.split(".").at(-1)}`)).body;
    return accounts.find((account) => account.tag === tag);
  }

  async ready() {
    // The certificate is the last thing that `/ready` checks, so a gateway with a false one is as ready as it can be once it names that.
    const isReady = ({ status, body }) => (this.options.certifiedBy ? /not signed by the admin key/.test(body.message) : status === 200);
    for (const { url, name, log } of this.gateways) {
      await eventually(`${name} is ready`, async () => isReady(await http(`${url}/ready`))).catch(async (error) => {
        throw new Error(`${error.message}. Its log ends: ${(await readFile(log, "utf8").catch(() => "")).slice(-1000)}`, { cause: error });
      });
    }
  }

  /** One request to one gateway. */
  send(method, path, body, { key, gateway = 0, token = this.token, timeoutMs } = {}) {
    const headers = { ...(token && { authorization: `Bearer ${token}` }), ...(key && { "idempotency-key": key }) };
    return http(this.gateways[gateway].url + path, { method, headers, body, timeoutMs });
  }

  /** The body of a reply that must be a success. */
  async call(method, path, body, options) {
    const reply = await this.send(method, path, body, options);
    if (reply.status !== 200) throw new Error(`${method} ${path}: ${JSON.stringify(reply.body)}`);
    return reply.body;
  }

  /** As a careful back end does: the same request and key, to one gateway after another, until the answer is final. */
  async settle(path, body, { key = randomBytes(12).toString("hex"), gateway = 0, token, heard = () => {}, isGivenUp = () => false } = {}) {
    for (const deadline = Date.now() + 300_000; Date.now() < deadline && !isGivenUp(); gateway++) {
      const options = { key, token, gateway: gateway % this.gateways.length, timeoutMs: 30_000 };
      const reply = await this.send("POST", path, body, options).catch(() => undefined);
      if (reply) heard(reply.body);
      if (reply && !reply.body.retry && reply.body.status !== "pending") return reply.body;
      await sleep(200);
    }
    throw new Error(`no final answer for ${key}`);
  }

  async addCustomer(id, details = {}, funds = {}) {
    const { address } = await this.call("PUT", `/v1/customers/${id}`, details);
    this.customers.set(id, address);
    for (const [asset, amount] of Object.entries(funds)) {
      await this.deposit(address, amount, asset);
      await eventually(`${id} is credited`, async () => (await this.balances(id))[asset]);
    }
    return address;
  }

  deposit(address, amount, asset, ...options) {
    return this.network.issue(address, amount, asset, ...options);
  }

  /** Lines of CSV: id, phone and name. */
  async importCustomers(lines) {
    const file = join(this.dir, "customers.csv");
    await writeFile(file, ["id,phone,name", ...lines].join("\n"));
    for (const line of (await trellis("gateway", "import", this.config, file)).trim().split("\n").slice(1)) this.customers.set(...line.split(","));
  }

  async balances(id) {
    const { balances } = await this.call("GET", `/v1/customers/${id}/balances`);
    return Object.fromEntries(balances.map(({ asset, amount }) => [asset, amount]));
  }

  /** Moves all customers to a new seed, whatever is killed meanwhile, and returns what `rotate` prints. */
  async changeSeed(...options) {
    const [made, file] = [join(this.dir, "next.key"), join(this.dir, `seed.key.${++this.#seed}`)];
    await trellis("key", "new", made, ...options);
    await rename(made, file);
    const certify = async (error) => {
      const asked = error.stderr.match(/--gateway-key (\w+)/);
      if (asked) await this.certify(asked[1]);
      throw error;
    };
    const printed = await eventually(`${this.name} has changed its seed`, () => trellis("gateway", "rotate", this.config).catch(certify));
    const rows = await eventually(`${this.name} shows its addresses`, () => this.database.query(`SELECT id, address FROM addresses WHERE seed = ${this.#seed}`));
    for (const { id, address } of rows) this.customers.set(id, address);
    return printed;
  }

  /** Lets the customer freeze the asset, beside the devnet's mint. */
  async makeIssuer(customer, code) {
    const { dir, nodes, wallet } = this.network;
    const [motion, mint] = [join(this.dir, "motion.json"), (await wallet("list")).find(({ name }) => name === "mint").address];
    const asked = ["--set-issuer", code, "--issuer", `1 of (${mint}, ${this.customers.get(customer)})`];
    await trellis("trust", "plan", "--node", nodes[0].api, "--firm", "north", ...asked, "--out", motion);
    await trellis("gateway", "sign-motion", this.config, customer, motion, ...asked);
    for (const key of ["admin/north.key", "wallet/keys/mint.json"]) await trellis("trust", "sign", motion, "--key", join(dir, key));
    await trellis("trust", "propose", "--node", nodes[0].api, "--edit", motion);
    const { as_of } = (await http(`${nodes[0].api}/v1/network`)).body;
    await eventually(`${this.name} knows the issuer`, async () => (await this.call("GET", "/v1/status")).ledger >= as_of);
  }

  /** What `trellis gateway reconcile` reports, with its exit code. */
  reconcile(day, ...options) {
    return trellis("gateway", "reconcile", this.config, "--json", ...(day ? ["--day", day] : []), ...options).then(
      (printed) => ({ ...JSON.parse(printed), exitCode: 0 }),
      (error) => (error.stdout ? { ...JSON.parse(error.stdout), exitCode: error.code } : Promise.reject(error)),
    );
  }
}
