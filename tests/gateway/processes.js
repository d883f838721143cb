// The real programs that the gateway's tests run: nodes, PostgreSQL servers and gateways. Each can be killed and started again.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { openSync, readFileSync, readdirSync } from "node:fs";
import { chmod, chown, mkdir, mkdtemp, readFile, rename, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { TRELLIS } from "../devnet.js";
import { PortRange } from "../ports.js";

const PATIENCE_MS = 120_000;
const DAY_MS = 86_400_000;
const PORTS = new PortRange({ first: Number(process.env.FIRST_PORT ?? 19_000), blocks: 40, portsInABlock: 100 });
/** The wallet's commands whose first argument is the key that pays. */
const PAYING_COMMANDS = ["pay", "issue", "redeem", "freeze", "thaw"];

export const run = async (program, words, options) =>
  (await promisify(execFile)(program, words.map(String), { maxBuffer: 1 << 30, ...options })).stdout;
export const trellis = (...words) => run(TRELLIS, words);

/** Resolves to the first truthy result of `attempt`, which may throw meanwhile. */
export async function eventually(what, attempt, patienceMs = PATIENCE_MS) {
  for (const deadline = Date.now() + patienceMs; ; await sleep(50)) {
    let failure;
    const result = await (async () => attempt())().catch((error) => void (failure = error));
    if (result) return result;
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}${failure ? `; the last try said: ${failure.message}` : ""}`, { cause: failure });
  }
}

/** For a test that counts on one day's books or limits: waits for the next day (UTC) if this one has too little time left. */
export async function clearOfMidnight(neededMs = PATIENCE_MS) {
  const leftMs = DAY_MS - (Date.now() % DAY_MS);
  if (leftMs < neededMs) await sleep(leftMs);
}

/** A folder and a block of ports, and whatever has been started in them. */
export class Site {
  #cleanups = [];
  #block;

  static async open(ports = PORTS) {
    const site = new Site();
    site.#block = await ports.claim();
    site.folder = await mkdtemp(join(tmpdir(), "trellis-gateway-"));
    // PostgreSQL will not run as root, so another user has to get through.
    await chmod(site.folder, 0o755);
    return site;
  }

  /** Gateways of earlier releases would otherwise leave files in /dev/shm. */
  get environment() {
    return { ...process.env, RUNTIME_DIRECTORY: this.folder };
  }

  ports(count) {
    return this.#block.take(count);
  }

  onClose(cleanup) {
    this.#cleanups.unshift(cleanup);
  }

  /** With KEEP set, the folder stays for a look at the logs. */
  async close() {
    for (const cleanup of this.#cleanups) await cleanup();
    this.#block.release();
    if (process.env.KEEP) console.log(`kept ${this.folder}`);
    else await rm(this.folder, { recursive: true, maxRetries: 3 });
  }
}

/** `networks/quick.toml`, or another, as a devnet. `charter` replaces some of its numbers. */
export async function startNetwork(site, { file = "quick.toml", charter = {}, options = [] } = {}) {
  const edit = (text) => text.replace(/^(\w+) = \d+/gm, (line, name) => (charter[name] === undefined ? line : `${name} = ${charter[name]}`));
  const [dir, description] = [join(site.folder, "devnet"), join(site.folder, "network.toml")];
  await writeFile(description, edit(await readFile(new URL(`../../networks/${file}`, import.meta.url), "utf8")));
  const words = ["devnet", "--dir", dir, "--network", description, "--port", site.ports(40), "--for", 3600, ...options];
  const child = spawn(TRELLIS, words.map(String), { stdio: ["ignore", "pipe", "pipe"], env: site.environment });
  // A devnet that had the runner's own pipe would keep the runner waiting after this file has timed out.
  child.stderr.pipe(process.stderr);
  const [ended, printed] = [once(child, "exit"), []];
  site.onClose(() => (child.kill("SIGINT"), ended));
  process.on("exit", () => child.kill("SIGINT"));
  await new Promise((started, failed) => {
    createInterface(child.stdout).on("line", (line) => (printed.push(line), line.includes("Ctrl-C") && started()));
    ended.then(() => failed(new Error("the devnet ended before it had started")));
  });
  const { network, nodes, gateways } = JSON.parse(await readFile(join(dir, "devnet.json")));
  const runWallet = async (...words) =>
    JSON.parse(await run(TRELLIS, ["wallet", "--json", ...words], { env: { ...process.env, TRELLIS_HOME: join(dir, "wallet") } }));
  // Only one program at a time may pay from a key, and tests that share a network run side by side.
  const turns = new Map();
  function inTurn(payer, work) {
    const done = (turns.get(payer) ?? Promise.resolve()).then(work);
    turns.set(payer, done.catch(() => {}));
    return done;
  }
  const wallet = (...words) => (PAYING_COMMANDS.includes(words[0]) ? inTurn(words[1], () => runWallet(...words)) : runWallet(...words));
  const control = (node) => ({
    ...node,
    async kill() {
      process.kill(Number(await readFile(join(dir, "nodes", node.name, "pid"), "utf8")), "SIGKILL");
      await eventually(`${node.name} is seen to be dead`, () => !readdirSync(join(dir, "nodes", node.name)).includes("pid"));
    },
    signal: async (name) => process.kill(Number(await readFile(join(dir, "nodes", node.name, "pid"), "utf8")), name),
    start: () => trellis("devnet", "--dir", dir, "start", node.name),
  });
  const keys = ["north", "east", "south"].flatMap((firm) => ["--key", join(dir, `admin/${firm}.key`)]);
  const amend = (...words) => trellis("trust", "propose", "--node", nodes[0].api, "--firm", "north", ...words, ...keys);
  const addAsset = async (code, decimals) =>
    amend("--add-asset", code, "--decimals", decimals, "--issuer", (await wallet("list")).find(({ name }) => name === "mint").address, "--key", join(dir, "wallet/keys/mint.json"));
  const issue = (...words) => wallet("issue", "mint", ...words);
  /** Issues an asset that was added after the genesis. */
  const issueAdded = (address, amount, code) =>
    inTurn("mint", async () => {
      const draft = join(await mkdtemp(join(site.folder, "draft-")), "payment.json");
      await wallet("draft", "issue", address, amount, code, "--signers", "mint", "--out", draft);
      await wallet("sign", draft, "mint");
      await wallet("send", draft);
    });
  const lifetimeMs = Number((await readFile(description, "utf8")).match(/^max_lifetime_ms = (\d+)/m)?.[1]);
  return { dir, hash: network, lifetimeMs, nodes: nodes.map(control), gateways, wallet, printed, amend, addAsset, issue, issueAdded };
}

/** One process, with its output in a file. */
export class Process {
  #child;
  #ended;

  constructor(site, name, program, words, options = {}) {
    Object.assign(this, { name, program, words, options, log: join(site.folder, `${name}.log`) });
    site.onClose(() => this.kill());
    // If the test itself crashes. A PostgreSQL server takes this signal to mean: stop at once, with all your processes.
    process.setMaxListeners(0).on("exit", () => this.isRunning && (this.signal("SIGCONT"), this.signal("SIGQUIT")));
  }

  get isRunning() {
    return this.#child !== undefined && this.#child.exitCode === null && this.#child.signalCode === null;
  }

  get pid() {
    return this.#child.pid;
  }

  start() {
    const log = openSync(this.log, "a");
    this.#child = spawn(this.program, this.words.map(String), { stdio: ["pipe", log, log], ...this.options });
    this.#ended = once(this.#child, "exit");
  }

  signal(name) {
    this.#child.kill(name);
  }

  /** SIGKILL, for it and its children at once. */
  async kill() {
    if (!this.isRunning) return;
    this.signal("SIGSTOP");
    for (const child of this.children()) {
      try {
        process.kill(child, "SIGKILL");
      } catch {
        // It has just ended by itself.
      }
    }
    this.signal("SIGKILL");
    await this.#ended;
  }

  children() {
    const parent = (pid) => {
      try {
        return Number(readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ")[1]);
      } catch {
        return 0;
      }
    };
    return readdirSync("/proc").map(Number).filter((pid) => pid && parent(pid) === this.pid);
  }
}

/** Of a `Process` and its children. */
export function cpuSeconds(program) {
  const ticks = (pid) => readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ").slice(11, 15).reduce((sum, part) => sum + +part, 0);
  return program ? [program.pid, ...program.children()].reduce((sum, pid) => sum + ticks(pid), 0) / 100 : 0;
}

/** For programs that will not run as root. */
export function asPostgres(site) {
  const id = (flag) => Number(execFileSync("id", [flag, "postgres"]));
  return { cwd: site.folder, ...(process.getuid() === 0 && { uid: id("-u"), gid: id("-g") }) };
}

const UNSAVED = "SELECT 1 FROM posted_head JOIN promise ON promise.ledger > posted_head.ledger";

/** A gateway answers a moment before it saves. Gives an `execute` that first waits for that, unless the gateway has died meanwhile. */
function onceSaved(execute, findUnsaved) {
  return async (sql) => {
    await eventually("the books are saved", async () => !(await findUnsaved().catch(() => "")), 5_000).catch(() => {});
    return execute(sql);
  };
}

/** A PostgreSQL server of its own, with its default durability. With `standbyOf`, it is a copy of that server, and follows it. */
export async function startPostgres(site, name, settings = [], { standbyOf, port = site.ports(1) } = {}) {
  const versions = "/usr/lib/postgresql";
  const bin = process.env.POSTGRES_BIN ?? join(versions, String(Math.max(...readdirSync(versions).map(Number))), "bin");
  const [data, user] = [join(site.folder, name), asPostgres(site)];
  await mkdir(data, { mode: 0o700 });
  if (user.uid) await chown(data, user.uid, user.gid);
  if (standbyOf) await run(join(bin, "pg_basebackup"), ["-D", data, "-d", standbyOf.location, "-R", "-c", "fast", "--no-sync"], user);
  else await run(join(bin, "initdb"), ["-D", data, "-U", "trellis", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"], user);
  const options = ["listen_addresses=127.0.0.1", "unix_socket_directories=", ...settings].flatMap((setting) => ["-c", setting]);
  const server = new Process(site, name, join(bin, "postgres"), ["-D", data, "-p", port, ...options], user);
  const location = `postgres://trellis@127.0.0.1:${port}/postgres`;
  const psql = (sql) => run(join(bin, "psql"), [location, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", sql]);
  const execute = onceSaved(psql, () => psql(`SET lock_timeout = 50; ${UNSAVED}`));
  // After a kill it refuses to start until the last of its old processes has gone.
  const start = () => eventually(`${name} is up`, () => (server.isRunning || server.start(), psql("SELECT 1")));
  // A server that is killed leaves its shared memory behind, and a machine has room for only 4,096 such segments.
  site.onClose(async () => {
    if (!server.isRunning) return;
    for (const signal of ["SIGCONT", "SIGQUIT"]) server.signal(signal);
    await eventually(`${name} has stopped`, () => !server.isRunning);
  });
  await start();
  const query = async (sql) => JSON.parse(await execute(`SELECT COALESCE(json_agg(found), '[]') FROM (${sql}) AS found`));
  /** Makes a backup, and returns the function that restores it. */
  const dump = async () => {
    await run(join(bin, "pg_dump"), ["-Fc", "-f", `${data}.dump`, location]);
    return async () => {
      let isOver = false;
      const patient = { env: { ...process.env, PGOPTIONS: "-c deadlock_timeout=60s" } };
      const restoring = run(join(bin, "pg_restore"), ["--clean", "--single-transaction", "-d", location, `${data}.dump`], patient).finally(() => (isOver = true));
      // Busy gateways deadlock with it, and PostgreSQL would undo the restore. So whatever blocks it is ended.
      const clearTheWay = async () => {
        for (; !isOver; await sleep(200)) await psql("SELECT pg_terminate_backend(unnest(pg_blocking_pids(pid))) FROM pg_stat_activity WHERE application_name = 'pg_restore'");
      };
      await Promise.all([restoring, clearTheWay()]);
    };
  };
  const empty = () => execute("SET client_min_messages = warning; DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  return { name, location, port, execute, query, dump, empty, start, kill: () => server.kill(), server };
}

export function sqliteFile(site, name) {
  const location = join(site.folder, `${name}.sqlite`);
  const sqlite = (sql, ...options) => run("sqlite3", ["-json", "-bail", ...options, location, sql]);
  const execute = onceSaved((sql) => sqlite(sql, "-cmd", ".timeout 30000"), () => sqlite(`ATTACH '${location}-promise' AS promise; ${UNSAVED}`, "-readonly"));
  /** Makes a backup, and returns the function that restores it. No gateway may run during that. */
  const dump = async () => {
    await execute(`.backup '${location}.dump'`);
    return async () => {
      for (const suffix of ["-wal", "-shm"]) await rm(location + suffix, { force: true });
      await rename(`${location}.dump`, location);
    };
  };
  const empty = () => Promise.all(["", "-wal", "-shm"].map((suffix) => rm(location + suffix, { force: true })));
  return { name, location, execute, dump, empty, query: async (sql) => JSON.parse((await execute(sql)) || "[]") };
}
