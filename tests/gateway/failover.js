// PostgreSQL as firms run it: with a standby that takes over, or behind a pooler.

import { writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { once } from "node:events";
import { join } from "node:path";

import { Process, asPostgres, eventually, startPostgres } from "./processes.js";

/** Two hosts in one URL, of which one is the primary at a time. */
export async function startPair(site, name, settings = []) {
  let primary = await startPostgres(site, name, settings);
  let [spare, copies] = [site.ports(1), 0];
  const atPrimary = Object.fromEntries(["execute", "query", "dump", "empty", "start", "kill"].map((what) => [what, (...words) => primary[what](...words)]));

  /** Starts a standby. After `cut` it hears nothing more. `promote` kills the primary, puts the standby in its place, and returns the dead server. */
  async function addStandby() {
    const standby = await startPostgres(site, `${name}-${++copies}`, settings, { standbyOf: primary, port: spare });
    return {
      async cut() {
        await standby.execute("ALTER SYSTEM SET primary_conninfo = ''");
        await standby.execute("SELECT pg_reload_conf()");
        await eventually("the standby is cut off", async () => (await standby.query("SELECT 1 FROM pg_stat_wal_receiver")).length === 0);
      },
      async promote() {
        const former = primary;
        // Unlike a kill, this leaves no shared memory behind. It writes nothing more either.
        former.server.signal("SIGQUIT");
        await eventually("the primary has stopped", () => !former.server.isRunning);
        await standby.execute("SELECT pg_promote()");
        [primary, spare] = [standby, former.port];
        return former;
      },
    };
  }
  return { name, location: primary.location.replace("@", `@127.0.0.1:${spare},`), ...atPrimary, addStandby };
}

/** The same database, which the gateway reaches through PgBouncer in transaction mode. */
export async function behindPooler(site, database) {
  const [port, file] = [site.ports(1), join(site.folder, `${database.name}-pooler.ini`)];
  await writeFile(file, `[databases]
postgres = host=127.0.0.1 port=${database.port} user=trellis
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = ${port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
server_login_retry = 1
ignore_startup_parameters = extra_float_digits
`);
  new Process(site, `${database.name}-pooler`, process.env.PGBOUNCER ?? "/usr/sbin/pgbouncer", [file], asPostgres(site)).start();
  await eventually("the pooler listens", () => once(connect(port, "127.0.0.1").end(), "connect"));
  return { ...database, location: database.location.replace(`:${database.port}/`, `:${port}/`) };
}
