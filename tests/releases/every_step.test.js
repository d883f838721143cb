// Each step of docs/operating/upgrades.md, on what c65f484a stored, keeps every answer, whatever is killed meanwhile.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { TRELLIS } from "../devnet.js";
import { Process, eventually, run, trellis } from "../gateway/processes.js";
import { assertAnswersOf, awaitUndelivered, moveToProtocol, openSavedFirms, rebuild, start, unpack } from "./upgrading.js";
import { openNetwork, openSite } from "./world.js";

const DELAYS_MS = [10, 20, 40, 80, 160, 320, 640];
/** The last one of c65f484a. */
const OLD_MIGRATION = 1150;

let site, saved, network, firms, north, east;

before(async () => {
  site = await openSite("c65f484a");
  saved = await unpack("c65f484a", site.folder);
  network = await openNetwork(site);
  ({ north, east } = firms = await openSavedFirms(site, network, saved));
});
after(() => site?.close());

const forEachFirm = (work) => Promise.all(Object.values(firms).map(work));
const assertSameAnswers = (isAsked = () => true) => assertAnswersOf(saved, { network, firms }, (question) => question.firm && isAsked(question));
const migration = async ({ database }) => (await database.query("SELECT MAX(version) AS version FROM _sqlx_migrations"))[0].version;

/** Starts `trellis gateway WORDS… CONFIG` again and again, and kills it later each time. */
async function killAtEachStage(firm, ...words) {
  const program = new Process(site, `${firm.name}-killed`, TRELLIS, ["gateway", ...words, firm.config]);
  for (const delayMs of DELAYS_MS) {
    program.start();
    await sleep(delayMs);
    await program.kill();
  }
}

test("a migration that is cut off halfway, with its database, leaves the books as they were", async () => {
  const { database, gateways: [gateway] } = north;
  await database.execute(`
    CREATE FUNCTION hang() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END';
    CREATE EVENT TRIGGER hang ON ddl_command_end WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION hang()`);
  gateway.start();
  await eventually("it hangs", async () => (await run("psql", [database.location, "-XAtc", "SELECT wait_event FROM pg_stat_activity"])).includes("PgSleep"));
  await Promise.all([gateway.kill(), database.kill()]);
  await database.start();
  await database.execute("SET client_min_messages = warning; DROP FUNCTION hang CASCADE");
  assert.deepEqual([await migration(north), await database.query("SELECT * FROM flights")], [OLD_MIGRATION, []]);
});

test("a gateway migrates the books beside an older twin that is always at work", async (t) => {
  // That twin has marked the books as whole. Each of its transactions looks for the mark, and later asks for a lock.
  await north.database.execute(`DELETE FROM admission;
    INSERT INTO admission SELECT name, pg_relation_filenode(tgrelid), made.xmin, pg_current_xact_id()::xid
    FROM (SELECT name FROM tallies UNION SELECT 'tallies') AS tables JOIN pg_trigger AS made ON tgrelid = to_regclass(name) AND tgname = 'tally_insert'`);
  const transaction = "BEGIN; SELECT books_must_be_admitted(), pg_sleep(0.05); SELECT ledger FROM posted_head FOR UPDATE; COMMIT";
  let isOver = false;
  const working = Promise.all(Array.from({ length: 4 }, async () => {
    while (!isOver) await run("psql", [north.database.location, "-Xq", ...Array(10).fill(["-c", transaction]).flat()]);
  }));
  t.after(() => ((isOver = true), working));
  await start(north);
  assert.ok((await migration(north)) > OLD_MIGRATION);
  await north.gateways[0].kill();
});

test("gateways that are killed during their first starts answer as before", async () => {
  await forEachFirm((firm) => killAtEachStage(firm).then(() => start(firm)));
  await assertSameAnswers();
  await forEachFirm((firm) => awaitUndelivered(firm, saved));
});

test("so they do under protocol 4, and in version 2 of the records, though the move is killed", async () => {
  await moveToProtocol(network, 4);
  await forEachFirm(async (firm) => {
    const { serial } = await firm.account();
    const { stderr } = await trellis("gateway", "rotate", firm.config).then(assert.fail, (error) => error);
    await firm.certify(stderr.match(/--gateway-key (\w+)/)[1]);
    await firm.gateways[0].kill();
    await killAtEachStage(firm, "rotate");
    await start(firm);
    await eventually("the account has moved", async () => (await firm.account()).serial === serial + 1);
  });
  await assertSameAnswers();
});

test("new keys and old ones keep their answers through a rebuild that is killed", async () => {
  const orders = [north, east].flatMap((firm) => [
    [firm, "/v1/remittances", { from: "ann", firm: firm === north ? "east" : "north", to: "dee", amount: "1", asset: "USD", payee_asset: "KES" }],
    [firm, "/v1/payments", { from: "dee", to: "ann", amount: "1", asset: "KES" }],
    [firm, "/v1/payments", { from: "gus", to: "ann", amount: "9", asset: "USD" }],
  ]);
  const send = () => Promise.all(orders.map(([firm, path, body], place) => firm.settle(path, body, { key: `new-${place}` })));
  const answers = await send();
  assert.deepEqual(answers.map((it) => it.status ?? it.code), [north, east].flatMap(() => ["confirmed", "confirmed", "insufficient_funds"]));
  assert.match(await trellis("gateway", "records", north.config), /"shortfall"/);

  await forEachFirm(async (firm) => {
    await firm.gateways[0].kill();
    await killAtEachStage(firm, "rebuild");
    await rebuild(firm);
  });
  assert.deepEqual(await send(), answers);
  await assertSameAnswers(({ key, path }) => key || /bob|cal|eve|fay|hal/.test(path));
  await forEachFirm(async (firm) => assert.equal((await firm.reconcile()).exitCode, 0));
});
