// Payouts within a campaign, and the check of what their back ends heard.
//
// Each row that a gateway reports as paid joins the campaign's record as an order. So check.js holds it against the ledger, the books
// and the webhooks like any other, and finds a row that was paid twice, or paid and reported otherwise.

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { read, rowsOf, steer, until } from "./payouts.js";

/** More for each firm than a payout sends at first, so that a pause finds some rows under way and some waiting. */
const ROWS = 240;
const PLOTS = ["pause", "cancel", "approve", "retry"];
const PAUSE_MS = 3_000;
const PATIENCE_MS = 300_000;
const LEAST_PAID = 0.9;
/** How far a ledger's close time may be ahead of the clock. */
const CLOSE_TIME_LEAD_MS = 1_000;

/** Each firm runs one payout after another. No two rows have the same amount, and none has less than `units`. */
export async function runPayouts({ firms }, random, isOver, units) {
  const payouts = [];
  const plan = (sender) => {
    const firm = random.pick(firms);
    const [[payee, { phone }], amount, flaw] = [random.pick(firm.people), (units++ / 100).toFixed(2), random()];
    if (firm === sender) return { payee, item: { to: payee, amount, note: `invoice ${units}` } };
    const item = { firm: firm.name, to: flaw < 0.03 ? "nobody" : phone, amount, payee_asset: random.pick(["USD", "KES"]), note: `invoice ${units}` };
    return { payee, item };
  };
  const work = async (firm) => {
    do {
      const payout = { key: `payroll-${payouts.length}`, sender: firm.name, plot: PLOTS[payouts.length % PLOTS.length], planned: Array.from({ length: ROWS }, () => plan(firm)) };
      payouts.push(payout);
      await play(firm, payout);
      await sleep(PAUSE_MS);
    } while (!isOver() || payouts.length < PLOTS.length);
  };
  await Promise.all(firms.map(work));
  return payouts;
}

/** `stopped` is an answer after which no row may be paid, and `later` is the payout when that is about to end. */
async function play(firm, record) {
  const { key, plot, planned } = record;
  const order = (gateway) => firm.settle("/v1/payouts", { from: "employer", asset: "USD", needs_approval: plot === "approve", rows: planned.map(({ item }) => item) }, { key, gateway });
  const [payout] = await Promise.all([0, 1].map(order));
  const finish = async () => {
    while ((await until(firm, payout, ({ status, details_lost }) => status !== "running" || details_lost, PATIENCE_MS)).status === "running") await order(0);
  };
  if (plot === "retry") {
    await finish();
    await steer(firm, payout, "retry");
  } else {
    if (plot === "approve") await firm.send("POST", `/v1/payouts/${payout.id}/approve`).catch(() => {});
    record.stopped = plot === "approve" ? payout : await steer(firm, payout, plot);
    await sleep(PAUSE_MS);
    record.later = await until(firm, payout);
    await steer(firm, payout, plot === "approve" ? plot : "resume", { token: plot === "approve" ? firm.tokensWithout.pay : firm.token });
  }
  await finish();
  record.endedMs = Date.now();
}

/** Once all faults are over. It adds the rows that were paid to `remittances` and to the world's `payments`. */
export async function gatherPayouts({ firms, payments }, payouts, remittances) {
  for (const record of payouts) {
    const firm = firms.find(({ name }) => name === record.sender);
    record.end = (await read(firm, "/v1/payouts?limit=1000")).payouts.find(({ idempotency_key }) => idempotency_key === record.key);
    record.rows = await rowsOf(firm, record.end);
    // A number that was lost, and sent again after a payout with an approver was ordered, may have changed hands (bug 309).
    // A spare copy says whose it was, so a payee's firm that keeps one has no such excuse.
    const isMeanwhile = ({ fromMs, untilMs }) => untilMs + CLOSE_TIME_LEAD_MS > record.end.created_ms && fromMs < record.endedMs;
    for (const it of record.planned.filter(({ item }) => record.plot === "approve" && item.firm && item.to !== "nobody")) {
      const { options, sentAgain } = firms.find(({ name }) => name === it.item.firm);
      it.isInDoubt = !options.keepsSpare && sentAgain.some((sent) => sent.customer === it.payee && isMeanwhile(sent));
    }
    for (const { row, payment } of record.rows.filter(({ status }) => status === "paid")) {
      const [{ payee, item }, answer] = [record.planned[row - 1], await read(firm, `/v1/payments/${payment}`)];
      const request = { ...item, from: "employer", asset: "USD", details: {} };
      (item.firm ? remittances : payments).push({ key: answer.idempotency_key, sender: firm.name, payee, request, heard: [answer], isRow: true });
    }
  }
}

const isExcused = (planned, { row, error }) => error === "declined" && planned[row - 1].isInDoubt;

export function checkPayouts({ payouts, firms }, require) {
  for (const { key, sender, plot, planned, stopped, later, end, rows } of payouts) {
    const [paid, isCancelled] = [rows.filter(({ status }) => status === "paid"), plot === "cancel"];
    require(end.status === "completed" || (isCancelled && end.status === "cancelled"), "payout did not end", key);
    for (const since of stopped ? [later, ...(isCancelled ? [end] : [])] : []) {
      require(since.status === stopped.status && since.rows.paid === stopped.rows.paid, "payout paid while stopped", key);
    }
    require(end.approved_by === (plot === "approve" ? "no-pay" : null), "payout approved wrongly", key);
    const counts = Object.fromEntries(Object.keys(end.rows).map((name) => [name, rows.filter(({ status }) => name === status || name === "total").length]));
    const amount = paid.reduce((sum, { row }) => sum + Number(planned[row - 1].item.amount), 0).toFixed(2);
    require(isDeepStrictEqual([end.rows, end.paid_amount, rows.length], [counts, amount, planned.length]), "payout miscounted", key);
    const judged = rows.filter((row) => !isExcused(planned, row));
    for (const { row, status, error } of judged.filter(({ status, error }) => status !== "cancelled" && error !== "expired")) {
      require((error ?? status) === (planned[row - 1].item.to === "nobody" ? "unknown_payee" : "paid"), "row failed wrongly, or did not fail", `${key} ${row} ${error ?? status}`);
    }
    require(isCancelled || paid.length >= LEAST_PAID * judged.length, "too few rows went through", key);
    const isTold = firms[sender].events.some(({ type, data }) => type === `payout.${end.status}` && data.id === end.id && isDeepStrictEqual(data.rows, end.rows));
    require(isTold, "payout's webhook missing", key);
  }
}

export function summarizePayouts(payouts) {
  const paid = payouts.map(({ plot, stopped, end }) => `${plot} ${stopped?.rows.paid ?? "-"}/${end.rows.paid}`);
  const excused = payouts.flatMap(({ planned, rows }) => rows.filter((row) => isExcused(planned, row)));
  return `${paid.join(", ")}; declined rows excused: ${excused.length}`;
}
