import assert from "node:assert/strict";
import { appendFile, mkdtemp, rm } from "node:fs/promises";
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
