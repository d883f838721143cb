import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { FileJournal } from "../src/file-journal.js";

test("a file journal drops a torn line, refuses other damage, and has one user at a time", async (context) => {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  context.after(() => rm(dir, { recursive: true }));
  const [path, record] = [`${dir}/journal`, { request: "r", payment: "p", asset: 0, coins: [], isHalfSigned: false }];
  let journal = await FileJournal.open(path);
  await assert.rejects(FileJournal.open(path), { kind: "journal" });
  await Promise.all([journal.put("a", record), journal.put("b", record)]);
  await journal.close();

  await appendFile(path, '["c",{"requ');
  journal = await FileJournal.open(path);
  await journal.put("a", { ...record, outcome: { status: "expired" } });
  await journal.close();
  journal = await FileJournal.open(path);
  assert.deepEqual(await journal.unanswered(), [["b", record]]);
  await journal.close();

  await appendFile(path, "damage\n");
  await assert.rejects(FileJournal.open(path), { kind: "journal" });
});

test("a file journal reopens after a crash, also if the new process has the id of the dead one", async (context) => {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  context.after(() => rm(dir, { recursive: true }));
  const path = `${await mkdir(`${dir}/${"deep".repeat(40)}`, { recursive: true })}/journal`;
  const script = `
    Object.defineProperty(process, "pid", { value: ${process.pid} });
    const { FileJournal } = await import("${new URL("../src/file-journal.js", import.meta.url)}");
    globalThis.journal = await FileJournal.open("${path}");
    console.log("open");
    setInterval(() => {}, 1000);`;
  const holder = spawn(process.execPath, ["--input-type=module", "-e", script], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => holder.kill());
  await once(holder.stdout, "data");
  await assert.rejects(FileJournal.open(path), { kind: "journal" });
  holder.kill("SIGKILL");
  await once(holder, "exit");
  await (await FileJournal.open(path)).close();

  // As earlier versions left it.
  await writeFile(`${path}.lock`, `${process.pid}`);
  await (await FileJournal.open(path)).close();
});

test("no flipped bit and no lost end makes a file journal forget a key that was added to it", async (context) => {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  context.after(() => rm(dir, { recursive: true }));
  const [path, record] = [`${dir}/journal`, { request: "r", payment: "p", asset: 0, coins: [], isHalfSigned: false }];
  const old = `${JSON.stringify(["old", record])}\n`;
  await writeFile(path, old);
  const journal = await FileJournal.open(path);
  assert.deepEqual(await journal.get("old"), record);
  for (const key of ["a", "b"]) await journal.put(key, record);
  await journal.close();

  const bytes = await readFile(path);
  for (let place = old.length; place < bytes.length; place++) {
    const flipped = bytes.map((byte, other) => (other === place ? byte ^ 1 : byte));
    for (const damaged of [flipped, bytes.subarray(0, place)]) {
      await writeFile(path, damaged);
      await assert.rejects(
        FileJournal.open(path).then((opened) => opened.close()),
        { kind: "journal" },
      );
    }
  }
  await writeFile(path, bytes);
  await (await FileJournal.open(path)).close();
});

test("of many that open a file journal at once, exactly one gets it", async (context) => {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  context.after(() => rm(dir, { recursive: true }));
  for (let round = 0; round < 20; round++) {
    await writeFile(`${dir}/journal.lock`, "as a crash of an earlier version left it");
    const tries = await Promise.allSettled(Array.from({ length: 8 }, () => FileJournal.open(`${dir}/journal`)));
    const opened = tries.flatMap((tried) => (tried.status === "fulfilled" ? [tried.value] : []));
    await Promise.all(opened.map((journal) => journal.close()));
    assert.equal(opened.length, 1);
  }
});

test("a file journal has one user at a time, also if its path is a link to a file that is yet to be made", async (context) => {
  const dir = await mkdtemp(`${tmpdir()}/trellis-`);
  context.after(() => rm(dir, { recursive: true }));
  await symlink(`${dir}/on-a-volume`, `${dir}/journal`);
  const journal = await FileJournal.open(`${dir}/journal`);
  const second = FileJournal.open(`${dir}/journal`).then((opened) => opened.close());
  await assert.rejects(second, { kind: "journal" }).finally(() => journal.close());
});
