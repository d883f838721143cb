//! How the audit log's actions are put in words, and so by which words they are found.

const CONTROLS: &str = "Asked to {blocked?block:allow payments by:change the controls of} {%}|, with the daily limits {daily_limits}";
const REVIEW: &str = "Asked to {allow?allow:refuse:decide} the review {%}|, with the note {note}";
const REFUND: &str = "Asked to refund| {amount} of| the payment {%}|, with the reason {reason}";
const CANCEL: &str = "Asked to cancel the payment request {%}";
const VOID: &str = "Asked to void the hold {%}";
const TREASURY: &str =
    "Asked for a treasury order|: a {kind}| of {amount} {asset}| for {customer}| at {issuer}";
const WITHDRAW: &str = "Asked to cancel the treasury order {%}";
const RECALL: &str = "Asked to recall| {amount} of| the payment {%}|, with the reason {reason}|, and the note {note}";
const REPLAY: &str = "Asked to replay webhooks";

/// Words of a phrase, each with another that people search for.
const SYNONYMS: [(&str, &str); 2] = [("allow payments by", "unblock"), ("thaw", "unfreeze")];

/// An action, in which `%` stands for any text, and its phrase. There, `{%}` is that text, `{name}` is a field of the entry,
/// and `{name?yes:no:absent}` chooses by one. A clause after `|` is left out if the entry lacks a field of it.
#[rustfmt::skip]
const PHRASES: &[(&str, &str)] = &[
    ("PUT /v1/customers/%/controls", CONTROLS),
    ("POST /office/customers/%/controls", CONTROLS),
    ("PUT /v1/reviews/%/decision", REVIEW),
    ("POST /office/reviews/%", REVIEW),
    ("POST /v1/remittances/%/refund", REFUND),
    ("POST /v1/incoming/%/refund", REFUND),
    ("POST /office/customers/%/entries/%", "Asked to refund| {amount} of| a payment to {%}|, with the reason {reason}"),
    ("POST /v1/payment-requests/%/cancel", CANCEL),
    ("POST /office/payment-requests/%/cancel", CANCEL),
    ("POST /v1/holds/%/void", VOID),
    ("POST /office/holds/%/void", VOID),
    ("POST /v1/webhooks/replay", REPLAY),
    ("POST /office/webhooks/replay", REPLAY),
    ("PUT /v1/customers/%", "Asked to save the customer {%}|, name {name}|, phone {phone}"),
    ("POST /v1/customers/%/erasure", "Asked to erase {%}"),
    ("POST /v1/payments", "Asked to pay| {amount} {asset}| from {from}| to {to}"),
    ("POST /v1/remittances", "Asked to remit| {amount} {asset}| from {from}| to {to}| at {firm}"),
    ("POST /v1/quotes", "Asked for a quote| from {asset} into {payee_asset}"),
    ("PUT /v1/rates/%/%", "Asked to set a rate for {%}| to {rate}"),
    ("POST /v1/freezes", "Asked to {frozen?freeze:thaw:freeze or thaw}| the {asset} of {owner}"),
    ("POST /v1/payment-requests", "Asked for a payment request| of {amount} {asset}| to {to}"),
    ("POST /v1/payment-requests/pay", "Asked to pay a payment request| with {amount} {asset}| from {from}"),
    ("POST /v1/holds", "Asked to hold| {amount} {asset}| of {from}| for {to}"),
    ("POST /v1/holds/%/capture", "Asked to capture| {amount} of| the hold {%}"),
    ("POST /v1/payouts", "Asked for a payout"),
    ("POST /v1/payouts/%/approve", "Asked to approve the payout {%}"),
    ("POST /v1/payouts/%/reject", "Asked to reject the payout {%}"),
    ("POST /v1/payouts/%/pause", "Asked to pause the payout {%}"),
    ("POST /v1/payouts/%/resume", "Asked to resume the payout {%}"),
    ("POST /v1/payouts/%/cancel", "Asked to cancel the payout {%}"),
    ("POST /v1/payouts/%/retry", "Asked to retry the payout {%}"),
    ("POST /office/payouts/%", "Asked to change the payout {%}|: {action}"),
    ("POST /v1/treasury/orders", TREASURY),
    ("POST /office/treasury/orders", TREASURY),
    ("POST /v1/treasury/orders/%/cancel", WITHDRAW),
    ("POST /office/treasury/orders/%/cancel", WITHDRAW),
    ("POST /v1/treasury/orders/%/complete", "Asked to complete the treasury order {%}|, with the note {note}"),
    ("POST /v1/treasury/orders/%/reject", "Asked to reject the treasury order {%}|, with the note {note}"),
    ("POST /office/treasury/orders/%", "Asked to decide the treasury order {%}|: {decision}|, with the note {note}"),
    ("PUT /v1/treasury/thresholds/%/%", "Asked to set a threshold for {%}| to {below}"),
    ("POST /office/treasury/thresholds", "Asked to set a threshold| for {customer}| to {below} {asset}"),
    ("POST /v1/payments/%/recalls", RECALL),
    ("POST /office/payments/%/recalls", RECALL),
    ("POST /v1/recalls/%/withdraw", "Asked to withdraw the recall {%}"),
    ("POST /v1/recalls/%/lock", "Asked to lock the money of the recall {%}"),
    ("POST /v1/recalls/%/extend", "Asked to extend the recall {%}"),
    ("POST /v1/recalls/%/return", "Asked to return| {amount} for| the recall {%}"),
    ("POST /v1/recalls/%/refuse", "Asked to refuse the recall {%}|, with the code {code}"),
    ("POST /office/recalls/%", "Asked to decide the recall {%}|: {decision}| {amount}|, with the code {code}"),
    ("gave a form its key", "Sent a form under the key {idempotency_key}"),
    ("ordered a payout", "Ordered a payout| of {amount} {asset}| from {from}"),
    ("looked up a payee", "Looked up the payee| {payee}"),
    ("looked up a payment request", "Looked up a payment request| of {customer}"),
    ("announced a refund", "Announced a refund"),
    ("fetched the details of remittances", "Fetched the details of remittances|: {count}"),
    ("ran a command", "Ran the command| {command}"),
    ("imported customers", "Imported customers"),
    ("started", "Started"),
    ("reloaded", "Reloaded its settings"),
];

/// Its phrase, and what the first `%` stood for.
pub fn phrase_of(action: &str) -> Option<(&'static str, &str)> {
    let path = action.split('?').next()?;
    PHRASES.iter().find_map(|(pattern, phrase)| {
        let pairs = || pattern.split('/').zip(path.split('/'));
        let fits = pattern.split('/').count() == path.split('/').count()
            && pairs().all(|(wanted, part)| wanted == "%" || wanted == part);
        let name = pairs().find(|(wanted, _)| *wanted == "%");
        fits.then_some((*phrase, name.map_or("", |it| it.1)))
    })
}

/// An action whose phrase has some word.
pub(super) struct Called {
    /// As a pattern for `LIKE`.
    pub action: &'static str,
    /// If only one choice of the phrase has the word, the field and the value that choose its opposite.
    pub unless: Option<(&'static str, bool)>,
}

/// `blocks` and `Blocked` count as `block`.
pub(super) fn actions_called(word: &str) -> impl Iterator<Item = Called> {
    let word = word.to_lowercase();
    let is_meant = move |own: &str| {
        let ending = word.strip_prefix(&own.to_lowercase());
        !own.is_empty() && matches!(ending, Some("" | "s" | "d" | "ed"))
    };
    let has_it = move |text: &str| {
        let mut synonyms = SYNONYMS.iter().filter(|(own, _)| text.contains(own));
        text.split(|it: char| !it.is_alphabetic()).any(&is_meant)
            || synonyms.any(|(_, it)| is_meant(it))
    };
    PHRASES.iter().filter_map(move |(action, phrase)| {
        let choice = phrase.split(['{', '}']).find_map(|it| it.split_once('?'));
        let unless = choice.and_then(|(field, texts)| {
            match Vec::from_iter(texts.split(':').map(&has_it))[..] {
                [true, false, ..] => Some((field, false)),
                [false, true, ..] => Some((field, true)),
                _ => None,
            }
        });
        has_it(phrase).then_some(Called { action, unless })
    })
}
