export type { Action, Meaning, Move, Transfer } from "./action.js";
export { formatAmount, parseAmount } from "./amount.js";
export type { HistoryEntry, Outcome } from "./api.js";
export { BrowserJournal } from "./browser-journal.js";
export { JournalBehind, TrellisError, type ErrorKind } from "./error.js";
export type { Counterparty } from "./exchange.js";
export type { Journal, PaymentRecord } from "./journal.js";
export { Key, addressOf, keyOf } from "./keys.js";
export { Network, type NetworkOptions } from "./network.js";
export type { Order } from "./order.js";
export {
  decodePayment,
  encodePayment,
  paymentId,
  signPayment,
  type Freeze,
  type Output,
  type Payment,
  type Span,
} from "./payment.js";
export { Verifier, verifyReceipt, type MapStore, type Proved, type Receipt, type SealedMap } from "./receipt.js";
export { decodeGenesis, networkOf, type Genesis } from "./genesis.js";
export { draftJoint, jointAddress, keySetOf, signJoint } from "./joint.js";
export type { KeySet, Rulebook } from "./rulebook.js";
export type { Restart } from "./trust.js";
export { Wallet, type Paid } from "./wallet.js";
