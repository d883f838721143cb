// The SDK against real nodes.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { json, text } from "node:stream/consumers";
import { type TestContext, after, describe, test } from "node:test";
import { build } from "esbuild";
import { keyOf, optionsOf } from "../examples/devnet.js";
import { FileJournal, FileMapStore } from "../src/file-journal.js";
import { Key, Network, type Order, Wallet, addressOf, decodePayment, encodePayment } from "../src/index.js";
import {
  type Counterparty,
  draftJoint,
  jointAddress,
  keySetOf,
  paymentId,
  signJoint,
  signPayment,
} from "../src/index.js";
import { PATIENCE_MS } from "../src/nodes.js";
import { Holder } from "./holder.js";
import { forward, inRepository, relay, run, serve, startDevnet, trellis, untilInStep } from "./live.js";

const { dir, stop } = await startDevnet();
const options = optionsOf(dir);
const network = await Network.connect(options);
const [USD, KES] = [network.asset("USD"), network.asset("KES")];
const to = ({ address }: { address: string }, amount: bigint, asset = USD): Order => ({
  asset,
  payees: [{ address, amount }],
});

const inStep = () => untilInStep(options.nodes);
/** After all the payments that have been confirmed so far. */
const balance = (address: string, asset: number) => inStep().then(() => network.balance(address, asset));

/** A new key with one output. Issuing goes through the `trellis` program, which takes one payer at a time. */
let issuing: Promise<unknown> = Promise.resolve();
async function funded(amount: string, asset = "USD"): Promise<Key> {
  const key = Key.generate();
  await (issuing = issuing.then(() =>
    run(trellis, ["wallet", "--home", `${dir}/wallet`, "issue", "mint", key.address, amount, asset]),
  ));
  await inStep();
  return key;
}

async function open(context: TestContext, key: Key, nodes = options.nodes) {
  const [own, journal] = [
    await Network.connect({ ...options, nodes }),
    await FileJournal.open(`${dir}/${key.address}`),
  ];
  let closing: Promise<void> | undefined;
  const close = () => (own.close(), (closing ??= journal.close()));
  context.after(close);
  return { wallet: await Wallet.open(own, key, journal), close };
}

/** A node that passes everything on, but hangs up on a submission once the real node has answered it. */
async function swallowingAnswers(context: TestContext, onSwallowed = () => {}): Promise<string> {
  const proxy = await serve(async (incoming, reply) => {
    const answer = await forward(incoming, options.nodes[0]!);
    if (incoming.method === "GET") return relay(answer, reply);
    await text(answer);
    onSwallowed();
    reply.destroy();
  });
  context.after(proxy.close);
  return proxy.url;
}

describe("against a devnet", { concurrency: true, timeout: 300_000 }, () => {
  after(() => (network.close(), stop()));

  test("an order is paid once however often it is given, and both verifiers accept its receipt", async (context) => {
    const [{ wallet }, payee] = [await open(context, await funded("10")), Key.generate()];
    const [first, second] = await Promise.all([
      wallet.pay("once", to(payee, 250n)),
      wallet.pay("once", to(payee, 250n)),
    ]);
    assert.equal(first.status, "confirmed");
    assert.deepEqual([second, await wallet.pay("once", to(payee, 250n))], [first, first]);
    await assert.rejects(wallet.pay("once", to(payee, 251n)), { kind: "key_reused" });
    await assert.rejects(wallet.pay("more", to(payee, 751n)), { kind: "insufficient" });
    assert.equal((await network.incoming(payee.address).next()).value.payment, first.id);
    assert.equal(await balance(payee.address, USD), 250n);
    await writeFile(`${dir}/receipt.json`, JSON.stringify((await network.receipt(first.id)).receipt));
    await run(trellis, [
      "wallet",
      "verify",
      `${dir}/receipt.json`,
      "--genesis",
      `${dir}/genesis.json`,
      "--firm",
      options.firm,
    ]);
  });

  test("a connection follows the trust map before it checks a receipt, and keeps that map", async (context) => {
    const { wallet } = await open(context, await funded("10"));
    const { receipt, id } = await network.receipt((await wallet.pay("before", to(Key.generate(), 1n))).id);
    const next = (await run(trellis, ["key", "new", `${dir}/next.key`])).stdout.trim();
    const keys = ["--key", `${dir}/admin/west.key`, "--key", `${dir}/next.key`];
    await run(trellis, [
      "trust",
      "propose",
      "--node",
      options.nodes[0]!,
      "--firm",
      "west",
      "--rotate-admin",
      next,
      ...keys,
    ]);

    const mapStore = new FileMapStore(`${dir}/maps.json`);
    const keeping = await Network.connect({ ...options, nodes: options.nodes.slice(0, 1), mapStore });
    context.after(() => keeping.close());
    assert.equal((await keeping.verify(receipt)).id, id);
    const [newest, ...older] = (await mapStore.load()).reverse();
    assert.deepEqual([newest?.map.firms.find(({ name }) => name === "west")?.admin, older], [next, []]);
    assert.deepEqual((await network.receipt(id)).receipt.maps, []);
  });

  test("an asset that is added while a wallet is open can be paid in, and no node can misname it", async (context) => {
    const [key, payee] = [await funded("1"), Key.generate()];
    const { wallet } = await open(context, key);
    const issuer = (await run(trellis, ["key", "new", `${dir}/euro.key`])).stdout.trim();
    const keys = ["admin/north", "admin/east", "admin/south", "euro"].flatMap((name) => [
      "--key",
      `${dir}/${name}.key`,
    ]);
    const motion = ["--firm", "north", "--add-asset", "EUR", "--decimals", "2", "--freezable", "--issuer", issuer];
    await run(trellis, ["trust", "propose", "--node", options.nodes[0]!, ...motion, ...keys]);
    await inStep();
    const cli = (...words: string[]) => run(trellis, ["wallet", "--home", `${dir}/wallet`, ...words], { cwd: dir });
    await wallet.pay("seed", to({ address: addressOf(issuer) }, 1n));
    await inStep();
    await cli("draft", "issue", key.address, "5", "EUR", "--signers", issuer);
    await cli("sign", "payment.json", "euro.key");
    await cli("send", "payment.json");
    await inStep();

    await network.updateRulebook();
    assert.equal((await wallet.pay("euros", to(payee, 200n, network.asset("EUR")))).status, "confirmed");

    const minter = new Key((await readFile(`${dir}/euro.key`, "utf8")).trim());
    const [{ wallet: mint }, euro] = [await open(context, minter), network.asset("EUR")];
    await wallet.pay("to the issuer", to(minter, 1n, euro));
    await inStep();
    const order = { asset: euro, owner: key.address, frozen: true };
    await assert.rejects(wallet.freeze("not ours", order), /only the issuer/);
    // The key has signed a draft that this journal lacks.
    await assert.rejects(mint.freeze("freeze", order), { kind: "journal_behind" });
    await mint.resume();
    assert.equal((await mint.freeze("freeze", order)).status, "confirmed");
    while (!(await network.isFrozen(key.address, euro)));
    const waiting = wallet.pay("frozen euros", to(payee, 1n, euro));
    const [thaw, paid] = await Promise.all([mint.freeze("thaw", { ...order, frozen: false }), waiting]);
    assert.ok(thaw.status === "confirmed" && paid.status === "confirmed" && paid.first_output > thaw.first_output);

    const liar = await serve(async (incoming, reply) => {
      const answer = await forward(incoming, options.nodes[0]!);
      if (!incoming.url!.startsWith("/v1/rulebook")) return relay(answer, reply);
      reply.end((await text(answer)).replace('"EUR"', '"GBP"'));
    });
    const misled = await Network.connect({ ...options, nodes: [liar.url] });
    context.after(() => (misled.close(), liar.close()));
    await assert.rejects(misled.updateRulebook(), /its seals do not prove its rulebook/);
  });

  test("two of three keys spend from a joint address, and no exchange can borrow a signature for it", async (context) => {
    const [first, second, third] = [await funded("10"), Key.generate(), Key.generate()];
    const [{ wallet }, keys] = [
      await open(context, first),
      keySetOf(2, [first.address, second.address, third.address]),
    ];
    await wallet.pay("fund", to({ address: jointAddress(keys) }, 500n));
    await inStep();
    const draft = await draftJoint(network, keys, [first.address, third.address], to(second, 200n));
    const borrowing = encodePayment({ ...draft, signers: [third.address], spans: [] });
    await assert.rejects(wallet.offer("trap", borrowing, to(third, 1n), to(second, 200n)), { kind: "unfair" });

    const signed = [first, third].reduce((payment, key) => signPayment(network.id, payment, key, draft.inputs), draft);
    assert.equal((await network.send(signed)).status, "confirmed");
    const listed = [keys, draft.keySets![1]];
    assert.deepEqual((await network.receipt(paymentId(network.id, signed))).payment.keySets, listed);
    assert.equal(await balance(jointAddress(keys), USD), 300n);
  });

  test("a lost answer sends the same bytes to the next node", async (context) => {
    const nodes = ["http://127.0.0.1:1", await swallowingAnswers(context), options.nodes[1]!];
    const [{ wallet }, payee] = [await open(context, await funded("10"), nodes), Key.generate()];
    assert.equal((await wallet.pay("lost", to(payee, 100n))).status, "confirmed");
    await network.incoming(payee.address).next();
    assert.equal(await balance(wallet.address, USD), 900n);
  });

  test("a wallet that dies before it hears of its payment does not pay again", async (context) => {
    const [key, payee, events] = [await funded("10"), Key.generate(), new EventTarget()];
    const doomed = await open(context, key, [
      await swallowingAnswers(context, () => events.dispatchEvent(new Event("applied"))),
    ]);
    const unanswered = assert.rejects(doomed.wallet.pay("crash", to(payee, 100n)));
    await once(events, "applied");
    await Promise.all([doomed.close(), unanswered]);
    const { wallet } = await open(context, key);
    assert.equal(
      (await wallet.pay("crash", to(payee, 100n))).id,
      (await network.incoming(payee.address).next()).value.payment,
    );
    assert.equal(await balance(key.address, USD), 900n);
  });

  test("more outputs than a payment can spend are merged first", async (context) => {
    const [{ wallet: payer }, hoarder, payee] = [
      await open(context, await funded("10")),
      Key.generate(),
      Key.generate(),
    ];
    const payees = Array(150).fill({ address: hoarder.address, amount: 1n });
    await Promise.all(["one", "two"].map((key) => payer.pay(key, { asset: USD, payees })));
    const arrivals = network.incoming(hoarder.address);
    await Promise.all([arrivals.next(), arrivals.next()]);
    await inStep();
    assert.equal((await (await open(context, hoarder)).wallet.pay("all", to(payee, 300n))).status, "confirmed");
  });

  test("dust costs a wallet no further page, hides none of its money, and can be spent", async (context) => {
    const [{ wallet: stranger }, key, payee] = [
      await open(context, await funded("99")),
      Key.generate(),
      Key.generate(),
    ];
    const payees = Array(250).fill({ address: key.address, amount: 1n });
    for (let round = 0; round < 12; round++) await stranger.pay(`dust ${round}`, { asset: USD, payees });
    await stranger.pay("money", to(key, 5_000n));
    await inStep();
    while ((await network.balance(key.address, USD)) < 8_000n);
    const pages = new Set<string>();
    const counting = await serve(async (incoming, reply) => {
      if (incoming.url!.includes("/outputs")) pages.add(incoming.url!);
      relay(await forward(incoming, options.nodes[0]!), reply);
    });
    context.after(counting.close);
    const { wallet } = await open(context, key, [counting.url]);
    assert.equal((await wallet.pay("some", to(payee, 4_000n))).status, "confirmed");
    await assert.rejects(wallet.pay("too much", to(payee, 4_001n)), { kind: "insufficient", message: /has 4000$/ });
    // One page of the largest outputs, and one of the oldest, among which a new journal finds its baton.
    const routes = [...pages].map((url) => url.split("?")[0]!.split("/").at(-1));
    assert.deepEqual(routes, ["largest", "outputs"]);
    assert.equal((await wallet.pay("all", to(payee, 4_000n))).status, "confirmed");
  });

  const at = (desk: Wallet, key: string, gives: Order, wants: Order): Counterparty => ({
    offer: (draft) => desk.offer(key, draft, gives, wants),
    countersign: (signed) => desk.countersign(key, signed),
  });

  test("neither side of an exchange signs what was not agreed", async (context) => {
    const [{ wallet: sender }, { wallet: desk }] = [
      await open(context, await funded("10")),
      await open(context, await funded("99", "KES")),
    ];
    const [dollars, shillings] = [to(desk, 1_000n), to(sender, 9_000n, KES)];
    const unfair = { kind: "unfair" };
    const asking = (key: string, gives = shillings) => at(desk, key, gives, dollars);
    await assert.rejects(sender.exchange("a", to(desk, 999n), shillings, asking("a")), unfair);

    const { outputs } = await network.nodes.ask((node) =>
      node.get<{ outputs: { number: number }[] }>(`/v1/addresses/${desk.address}/outputs`),
    );
    const altered = (bytes: Uint8Array, change: object) => encodePayment({ ...decodePayment(bytes), ...change });
    const thief = (draft: Uint8Array) => asking("b").offer(altered(draft, { inputs: [outputs[0]!.number] }));
    await assert.rejects(sender.exchange("b", dollars, shillings, { ...asking("b"), offer: thief }), unfair);
    const widening = async (draft: Uint8Array) =>
      altered(await asking("d").offer(draft), { spans: Array(2).fill({ start: 0, end: 2 }) });
    await assert.rejects(sender.exchange("d", dollars, shillings, { ...asking("d"), offer: widening }), unfair);
    const emptying = async (draft: Uint8Array) => altered(draft, { outputs: [] });
    await assert.rejects(sender.exchange("c", dollars, shillings, { ...asking("c"), offer: emptying }), unfair);
    await assert.rejects(sender.exchange("d", dollars, shillings, asking("d", to(sender, 8_999n, KES))), unfair);

    // The desk signs only what it offered, and only once the sender has.
    const countersign = async (signed: Uint8Array) => {
      await assert.rejects(desk.countersign("d", altered(signed, { signatures: [] })), unfair);
      await assert.rejects(desk.countersign("d", altered(signed, { expiryMs: 1 })), unfair);
      await assert.rejects(desk.countersign("never offered", signed), unfair);
      return desk.countersign("d", signed);
    };
    assert.equal((await sender.exchange("d", dollars, shillings, { ...asking("d"), countersign })).status, "confirmed");
  });

  test("both wallets prove and spend what a transfer paid them, beside outputs that went to an account", async (context) => {
    const [holder, payee] = [new Holder(network, options.firm), Key.generate()];
    assert.equal((await network.receipt(await holder.open(dir))).kind, "action");
    // The change comes after an output that is born spent, and pays the second time.
    const { wallet: payer } = await open(context, await funded("10"));
    for (const key of ["first", "second"]) assert.equal((await payer.pay(key, to(holder, 400n))).status, "confirmed");
    assert.equal(await balance(payer.address, USD), 200n);

    const cli = async (...words: string[]) =>
      (await run(trellis, ["wallet", "--home", `${dir}/wallet`, ...words])).stdout;
    await cli("new", "cosigner");
    const paidByCli = (await cli("joint", "paid-out", "1 of (cosigner)")).match(/trl1\w+/)![0];
    const move = (address: string, amount: bigint) => ({ from: holder.address, to: { address }, asset: USD, amount });
    const moves = [move(holder.address, 100n), move(payee.address, 300n), move(paidByCli, 200n)];
    const ids = await holder.payOut(moves);
    await inStep();
    const settled = await network.receipt(ids.transfer);
    assert(settled.kind === "transfer");
    assert.deepEqual(settled.transfer, { append: ids.append, place: 0, initiator: holder.address, moves });
    assert.equal((await network.incoming(payee.address).next()).value.payment, ids.transfer);

    // An exchange proves each input by its receipt, and so does a draft for a joint address.
    const [{ wallet }, { wallet: desk }] = [await open(context, payee), await open(context, await funded("9", "KES"))];
    const [dollars, shillings] = [to(desk, 300n), to(payee, 900n, KES)];
    const traded = await wallet.exchange("spend", dollars, shillings, at(desk, "spend", shillings, dollars));
    assert.equal(traded.status, "confirmed");
    const [file, first] = [`${dir}/paid-out.json`, settled.receipt.first_output];
    await cli("draft", "pay", "paid-out", desk.address, "2", "USD", "--signers", "cosigner", "--out", file);
    assert.match(
      await cli("sign", file, "cosigner"),
      RegExp(`takes 2.00 USD from ${paidByCli}, which is output ${first + 2}`),
    );
    await cli("send", file);
    assert.equal(await balance(desk.address, USD), 500n);
    assert.deepEqual(await network.origins.prove(first), { owner: holder.address, asset: USD, amount: 100n });
    assert.notEqual((await network.output(first)).status, "unspent");
  });

  test("no way of signing together lends an account's key to a stranger's append", async (context) => {
    const [key, thief] = [await funded("10"), Key.generate()];
    const [{ wallet }, holder] = [await open(context, key), new Holder(network, options.firm)];
    const theft = await holder.draftPayout([
      { from: holder.address, to: { address: thief.address }, asset: USD, amount: 1n },
    ]);
    const refused = { kind: "unfair", message: /settlement account/ };
    const keys = keySetOf(1, [key.address]);
    await assert.rejects(signJoint(network, { ...theft, signers: [key.address] }, key, keys), refused);
    const bait = encodePayment({ ...theft, outputs: [{ owner: key.address, asset: KES, amount: 5n }] });
    await assert.rejects(wallet.offer("bait", bait, to(thief, 1n), to(key, 5n, KES)), refused);
    const offer = async (draft: Uint8Array) => {
      const { keySets: _, ...leg } = decodePayment(draft);
      const spans = [
        { start: 0, end: leg.inputs.length },
        { start: 0, end: 0 },
      ];
      const outputs = [...leg.outputs, ...decodePayment(bait).outputs];
      return encodePayment({
        ...leg,
        outputs,
        spans,
        signers: [key.address, thief.address],
        accountAction: theft.accountAction!,
      });
    };
    const countersign = () => assert.fail("it was signed");
    await assert.rejects(wallet.exchange("bait", to(thief, 1n), to(key, 5n, KES), { offer, countersign }), refused);
  });

  test("a sender that dies holds up a desk's only output briefly, and can go on later with the same key", async (context) => {
    const { wallet: desk } = await open(context, await funded("99", "KES"));
    const { wallet: first } = await open(context, await funded("10"));
    const { wallet: second } = await open(context, await funded("10"));
    const trade = (sender: Wallet, key: string, change: Partial<Counterparty> = {}) => {
      const [dollars, shillings] = [to(desk, 100n), to(sender, 900n, KES)];
      return sender.exchange(key, dollars, shillings, { ...at(desk, key, shillings, dollars), ...change });
    };
    const dies = () => Promise.reject(new Error("died"));
    const offering = (key: string) => at(desk, key, to(first, 900n, KES), to(desk, 100n)).offer;

    // Had the desk signed, the next customer would wait for the expiry, and expire too.
    await assert.rejects(trade(first, "a", { offer: (draft) => offering("a")(draft).then(dies) }), /died/);
    assert.equal((await trade(second, "b")).status, "confirmed");
    assert.equal((await trade(first, "a")).status, "confirmed");

    // This time it has signed, and comes back after the lease has lapsed.
    await assert.rejects(trade(first, "c", { countersign: dies }), /died/);
    await new Promise((resume) => setTimeout(resume, 5_500));
    const paid = await trade(first, "c");
    assert.equal(paid.status, "confirmed");
    assert.deepEqual(await trade(first, "c", { offer: dies, countersign: dies }), paid);
    assert.equal(await balance(first.address, KES), 1_800n);
  });

  test("the examples run, and a payroll that is killed and run again pays everyone once", async () => {
    const example = (name: string) => [inRepository(`sdk/dist/examples/${name}.js`), dir];
    assert.match((await run("node", example("remittance"))).stdout, /became 25840.00 KES/);
    const employer = keyOf(dir, "desk").address;
    const before = await balance(employer, KES);
    const killed = spawn("node", example("payroll"));
    const ended = once(killed, "exit");
    while (killed.exitCode === null && (await network.balance(employer, KES)) === before);
    killed.kill("SIGKILL");
    await ended;
    await run("node", example("payroll"));
    assert.equal(before - (await balance(employer, KES)), 300n * 1_000n + (299n * 300n) / 2n);
  });

  test("it runs in a browser, whose journal outlasts the wallet", async (context) => {
    const [key, payee, events] = [await funded("10"), Key.generate(), new EventTarget()];
    const bundle = await build({
      entryPoints: [inRepository("sdk/dist/test/browser-page.js")],
      bundle: true,
      format: "esm",
      write: false,
    });
    const site = await serve(async (incoming, reply) => {
      if (incoming.url?.startsWith("/v1/")) return relay(await forward(incoming, options.nodes[0]!), reply);
      if (incoming.url === "/report") events.dispatchEvent(new CustomEvent("report", { detail: await json(incoming) }));
      const settings = { options: { ...options, nodes: [site.url] }, seed: key.exportSeed(), payee: payee.address };
      if (incoming.url === "/settings") reply.end(JSON.stringify(settings));
      else
        reply
          .setHeader("content-type", "text/html")
          .end(`<script type="module">${bundle.outputFiles[0]!.text}</script>`);
    });
    context.after(site.close);
    const quiet = [
      "--disable-gpu",
      "--disable-quic",
      "--no-first-run",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ];
    const asRoot = process.getuid?.() === 0 ? ["--no-sandbox"] : [];
    const flags = [
      "--headless",
      ...quiet,
      ...asRoot,
      `--user-data-dir=${dir}/browser`,
      "--remote-debugging-port=0",
      site.url,
    ];
    const browser = spawn(process.env.CHROMIUM ?? "chromium", flags, { stdio: "ignore" });
    const ended = once(browser, "exit");
    context.after(() => (browser.kill(), ended));
    const [{ detail: report }] = await once(events, "report");
    assert.equal(report.error, undefined);
    assert.deepEqual([report.answers[1], report.provedIn], [report.answers[0], report.answers[0].ledger]);
    assert.equal(await balance(payee.address, USD), 7n);
  });
});

// It has a devnet of its own, since the other tests need their nodes.
test("a frozen node delays neither reads nor payments until their timeout, and each is paid once", async (context) => {
  const devnet = await startDevnet();
  const options = optionsOf(devnet.dir);
  const pid = Number(await readFile(`${devnet.dir}/nodes/north-1/pid`, "utf8"));
  const [network, journal] = [await Network.connect(options), await FileJournal.open(`${devnet.dir}/journal`)];
  context.after(() => (process.kill(pid, "SIGCONT"), network.close(), journal.close().then(devnet.stop)));
  const [wallet, payee] = [await Wallet.open(network, keyOf(devnet.dir, "alice"), journal), Key.generate()];
  const payMany = (round: string) =>
    Promise.all(Array.from({ length: 50 }, (_, number) => wallet.pay(`${round} ${number}`, to(payee, 1n))));
  await payMany("before");
  // A slow answer may have made another node the favourite.
  network.nodes.prefer(options.nodes[0]!);

  process.kill(pid, "SIGSTOP");
  const began = performance.now();
  assert.ok((await payMany("frozen")).every((paid) => paid.status === "confirmed"));
  const newcomer = await Network.connect(options);
  context.after(() => newcomer.close());
  assert.equal(await newcomer.balance(payee.address, USD), 100n);
  assert.ok(performance.now() - began < PATIENCE_MS, `it took ${performance.now() - began} ms`);
});
