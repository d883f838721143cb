//! One method for each route.

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{AssetId, Genesis, Hash, Ledger, Payment, PublicKey};

use super::lines::Lines;
use super::{Answers, Client, ClientError, LedgerStream};
use crate::api::{
    AccountPage, AccountReply, Address, Answer, Balances, EffectPage, EvidenceList, FrozenOwners,
    HeaderPage, HistoryPage, Holders, HoldersQuery, LargestOutputs, LedgerInfo, Network,
    NodeStatus, OutputPage, OutputReply, PaymentPage, PaymentReply, ProgressQuery, ProgressReply,
    ReceiptReply, RulebookReply, SealedAccountsReply, SealedHeader, SubmitOne,
};

type Reply<T> = Result<T, ClientError>;

const NO_WAIT: Duration = Duration::ZERO;

/// Accounts. An action is submitted, and a settled transfer looked up, as any payment is.
impl Client {
    /// How far the node has seen these appends come, whichever node was given them.
    pub async fn progress(&self, ids: &[Hash]) -> Reply<ProgressReply> {
        let query = ProgressQuery { ids: ids.into() };
        self.post("/v1/appends/progress", &query).await
    }

    /// Those whose addresses are at least `from`, of one sponsor or of all.
    pub async fn accounts(
        &self,
        sponsor: Option<&str>,
        from: Option<Address>,
        limit: u32,
    ) -> Reply<AccountPage> {
        let query = pair("sponsor", sponsor) + &pair("from", from);
        self.get(&format!("/v1/accounts?{query}limit={limit}"))
            .await
    }

    /// It fails with `not_yet` if there is none.
    pub async fn account(&self, address: &PublicKey) -> Reply<AccountReply> {
        self.get(&format!("/v1/accounts/{}", address.address()))
            .await
    }

    /// Unchecked. Its seals should convince a reader who relies on `firm`, by default the node's own.
    pub async fn sealed_accounts(&self, firm: Option<&str>) -> Reply<SealedAccountsReply> {
        self.get(&format!("/v1/sealed-accounts?{}", pair("firm", firm)))
            .await
    }

    /// What a ledger did to one account, or to all, from the place `from` on.
    pub async fn ledger_effects(
        &self,
        sequence: u64,
        account: Option<Address>,
        from: u32,
        limit: u32,
    ) -> Reply<EffectPage> {
        let account = pair("account", account);
        self.get(&format!(
            "/v1/ledgers/{sequence}/effects?{account}from={from}&limit={limit}"
        ))
        .await
    }
}

/// Payments. With a `wait`, the node holds its reply for up to that long while a payment is pending.
impl Client {
    /// Sends a payment to the node. It is safe to send the same one again, to any node.
    pub async fn submit(&self, payment: &Payment, wait: Duration) -> Reply<Answer> {
        self.post_waiting(
            &format!("/v1/payments?wait_ms={}", wait.as_millis()),
            &SubmitOne::from(payment),
            wait,
        )
        .await
    }

    /// For a payment that was sent before, to any node. An overloaded node lets new payments go first.
    pub async fn submit_again(&self, payment: &Payment, wait: Duration) -> Reply<Answer> {
        let path = format!("/v1/payments?wait_ms={}&retried=1", wait.as_millis());
        self.post_waiting(&path, &SubmitOne::from(payment), wait)
            .await
    }

    /// The cheapest way to submit, also for a single payment.
    pub async fn submit_many(&self, payments: &[Payment], wait: Duration) -> Reply<Answers> {
        let bytes = match payments {
            [only] => only.bytes().clone(),
            _ => payments
                .iter()
                .map(|payment| &payment.bytes()[..])
                .collect::<Vec<_>>()
                .concat()
                .into(),
        };
        self.submit_bytes(bytes, payments.len(), 0, wait).await
    }

    /// Submits `count` payments laid end to end, of which the first `retried` were sent before. If the bytes do not
    /// divide into payments, all are refused.
    pub async fn submit_bytes(
        &self,
        bytes: Bytes,
        count: usize,
        retried: usize,
        wait: Duration,
    ) -> Reply<Answers> {
        let retried = pair("retried", Some(retried).filter(|retried| *retried > 0));
        let (path, deadline) = (
            format!("/v1/submissions?{retried}wait_ms={}", wait.as_millis()),
            self.deadline(wait),
        );
        let body = self
            .send(&path, Some(("application/octet-stream", bytes)), deadline)
            .await?;
        Ok(Answers::new(Lines::new(self, body), count, deadline))
    }

    /// What the node knows of a payment, by its id alone.
    pub async fn status(&self, id: &Hash, wait: Duration) -> Reply<Answer> {
        self.parse(
            &self
                .get_bytes(
                    &format!("/v1/payments/{id}?wait_ms={}", wait.as_millis()),
                    wait,
                )
                .await?,
        )
    }

    /// A confirmed payment, decoded.
    pub async fn payment(&self, id: &Hash) -> Reply<PaymentReply> {
        self.get(&format!("/v1/payments/{id}/details")).await
    }

    /// A receipt whose seals are a quorum for `firm`, by default the node's own, under the trust map that ledger
    /// `map_after` left, by default the ledger before the payment's. Given the payment's `ledger`, a node needs no index.
    pub async fn receipt(
        &self,
        id: &Hash,
        ledger: Option<u64>,
        firm: Option<&str>,
        map_after: Option<u64>,
    ) -> Reply<ReceiptReply> {
        self.get(&format!(
            "/v1/payments/{id}/receipt?{}{}{}",
            pair("ledger", ledger),
            pair("firm", firm),
            pair("map_after", map_after)
        ))
        .await
    }
}

/// Ledgers. One that the node does not hold yet is the error `NotYet`.
impl Client {
    /// The header of the newest ledger that the node serves.
    pub async fn latest_ledger(&self) -> Reply<LedgerInfo> {
        self.get("/v1/ledgers/latest").await
    }

    /// The header of one ledger.
    pub async fn ledger_info(&self, sequence: u64) -> Reply<LedgerInfo> {
        self.get(&format!("/v1/ledgers/{sequence}")).await
    }

    /// The whole ledger, whose body is checked against its header. Ledger 0 has no body.
    pub async fn ledger(&self, sequence: u64) -> Reply<Ledger> {
        let ledger: Ledger = self.decode(&self.ledger_bytes(sequence).await?)?;
        ledger.check_body().map_err(|error| self.garbled(error))?;
        Ok(ledger)
    }

    /// The ledger's canonical bytes, unchecked.
    pub async fn ledger_bytes(&self, sequence: u64) -> Reply<Bytes> {
        self.get_bytes(&format!("/v1/ledgers/{sequence}/raw"), NO_WAIT)
            .await
    }

    /// The same, or `None` if there are more than `most`. For a caller that downloads many at once.
    pub async fn ledger_bytes_within(&self, sequence: u64, most: usize) -> Reply<Option<Vec<u8>>> {
        self.get_within(&format!("/v1/ledgers/{sequence}/raw"), most)
            .await
    }

    /// Up to `limit` of the payments that a ledger applied, starting with the one at place `from`.
    pub async fn ledger_payments(
        &self,
        sequence: u64,
        from: u32,
        limit: u32,
    ) -> Reply<PaymentPage> {
        self.get(&format!(
            "/v1/ledgers/{sequence}/payments?from={from}&limit={limit}"
        ))
        .await
    }

    /// Empty if `from` is past the node's tip.
    pub async fn headers(&self, from: u64, limit: u32) -> Reply<HeaderPage> {
        self.get(&format!("/v1/ledgers?from={from}&limit={limit}"))
            .await
    }

    /// The header of one ledger, with the seals that the node holds on it.
    pub async fn seals(&self, sequence: u64) -> Reply<SealedHeader> {
        self.get(&format!("/v1/ledgers/{sequence}/seals")).await
    }

    /// The same with early seals. The node waits up to `wait` for the ledger, and for signers that would convince `firm`.
    pub async fn proof(&self, sequence: u64, firm: &str, wait: Duration) -> Reply<SealedHeader> {
        let wait_ms = wait.as_millis();
        let path = format!("/v1/ledgers/{sequence}/seals?firm={firm}&wait_ms={wait_ms}");
        self.parse(&self.get_bytes(&path, wait).await?)
    }

    /// Like [`Client::seals`], and the node asks its peers for theirs, which a later request may find.
    pub async fn gather_seals(&self, sequence: u64) -> Reply<SealedHeader> {
        self.get(&format!("/v1/ledgers/{sequence}/seals?gather=true"))
            .await
    }

    /// The trust map that the ledger left, under which the next was agreed. Its header commits to the map's hash.
    pub async fn trust_map_after(&self, sequence: u64) -> Reply<TrustMap> {
        self.get(&format!("/v1/ledgers/{sequence}/trust-map")).await
    }

    /// Starts at `from`, or else at the node's tip.
    pub async fn stream_ledgers(&self, from: Option<u64>) -> Reply<LedgerStream> {
        let path = format!("/v1/ledgers/stream?{}", pair("from", from));
        Ok(LedgerStream(Lines::new(
            self,
            self.send(&path, None, self.deadline(NO_WAIT)).await?,
        )))
    }
}

/// Outputs and addresses. Only a node that keeps indexes knows about addresses.
impl Client {
    /// Whether the output with this number is unspent, spent or still to come.
    pub async fn output(&self, number: u64) -> Reply<OutputReply> {
        self.get(&format!("/v1/outputs/{number}")).await
    }

    /// The total of the address's unspent outputs, for each asset.
    pub async fn balances(&self, owner: &PublicKey) -> Reply<Balances> {
        self.get(&format!("/v1/addresses/{}/balances", owner.address()))
            .await
    }

    /// Those of up to 1,000 `owners` that have unspent outputs.
    pub async fn holders(&self, owners: &[PublicKey]) -> Reply<Holders> {
        let addresses = owners.iter().copied().map(Address).collect();
        self.post("/v1/holders", &HoldersQuery { addresses }).await
    }

    /// The owners whom the asset's issuer has frozen, in the order of their keys, starting at `from`.
    pub async fn frozen_owners(
        &self,
        asset: AssetId,
        from: Option<Address>,
        limit: u32,
    ) -> Reply<FrozenOwners> {
        let from = pair("from", from);
        self.get(&format!("/v1/assets/{asset}/frozen?{from}limit={limit}"))
            .await
    }

    /// Unspent outputs whose numbers are at least `from`.
    pub async fn outputs(
        &self,
        owner: &PublicKey,
        asset: Option<AssetId>,
        from: u64,
        limit: u32,
    ) -> Reply<OutputPage> {
        let (address, asset) = (owner.address(), pair("asset", asset));
        self.get(&format!(
            "/v1/addresses/{address}/outputs?{asset}from={from}&limit={limit}"
        ))
        .await
    }

    /// Unspent outputs from the largest down, starting after the `cursor`.
    pub async fn largest_outputs(
        &self,
        owner: &PublicKey,
        asset: AssetId,
        cursor: Option<&str>,
        limit: u32,
    ) -> Reply<LargestOutputs> {
        let (address, cursor) = (owner.address(), pair("cursor", cursor));
        self.get(&format!(
            "/v1/addresses/{address}/outputs/largest?asset={asset}&{cursor}limit={limit}"
        ))
        .await
    }

    /// Newest first, starting with the entry before the `cursor`.
    pub async fn history(
        &self,
        owner: &PublicKey,
        cursor: Option<&str>,
        limit: u32,
    ) -> Reply<HistoryPage> {
        self.get(&format!(
            "/v1/addresses/{}/history?{}limit={limit}",
            owner.address(),
            pair("cursor", cursor)
        ))
        .await
    }

    /// Oldest first, starting with the entry after the `cursor`: the way to follow an address.
    pub async fn history_after(
        &self,
        owner: &PublicKey,
        cursor: Option<&str>,
        limit: u32,
    ) -> Reply<HistoryPage> {
        let (address, cursor) = (owner.address(), pair("cursor", cursor));
        self.get(&format!(
            "/v1/addresses/{address}/history?order=oldest&{cursor}limit={limit}"
        ))
        .await
    }

    /// CSV, for the ledgers that closed from `from_ms` up to but not including `to_ms`.
    pub async fn statement(
        &self,
        owner: &PublicKey,
        from_ms: Option<u64>,
        to_ms: Option<u64>,
    ) -> Reply<String> {
        let (address, from, to) = (
            owner.address(),
            pair("from_ms", from_ms),
            pair("to_ms", to_ms),
        );
        let bytes = self
            .get_bytes(
                &format!("/v1/addresses/{address}/statement?{from}{to}"),
                NO_WAIT,
            )
            .await?;
        String::from_utf8(bytes.into()).map_err(|error| self.garbled(error))
    }
}

/// The network and the node.
impl Client {
    /// The network's hash, rules and assets, on the node's word.
    pub async fn network(&self) -> Reply<Network> {
        self.get("/v1/network").await
    }

    /// With seals that are a quorum for `firm`. Check them before relying on it.
    pub async fn rulebook(&self, firm: &str) -> Reply<RulebookReply> {
        self.get(&format!("/v1/rulebook?firm={firm}")).await
    }

    /// The same for the node's own firm, whose seals it has while it closes ledgers.
    pub(crate) async fn own_rulebook(&self) -> Reply<RulebookReply> {
        self.get("/v1/rulebook").await
    }

    /// Compare its hash with the one that you know before relying on it.
    pub async fn genesis(&self) -> Reply<Genesis> {
        self.decode(&self.get_bytes("/v1/genesis", NO_WAIT).await?)
    }

    /// The bytes that `Genesis::chunks[index]` is the hash of.
    pub async fn genesis_chunk(&self, index: u64) -> Reply<Bytes> {
        self.get_bytes(&format!("/v1/genesis/chunks/{index}"), NO_WAIT)
            .await
    }

    /// The node's account of itself, which it gives even while it is not serving.
    pub async fn node_status(&self) -> Reply<NodeStatus> {
        self.get("/v1/node").await
    }

    /// The contradictions that the node has caught validators in.
    pub async fn evidence(&self) -> Reply<EvidenceList> {
        self.get("/v1/evidence").await
    }

    /// In Prometheus's text format.
    pub async fn metrics(&self) -> Reply<String> {
        Ok(String::from_utf8_lossy(&self.get_bytes("/metrics", NO_WAIT).await?).into())
    }

    fn decode<T: BorshDeserialize>(&self, bytes: &[u8]) -> Reply<T> {
        borsh::from_slice(bytes).map_err(|error| self.garbled(error))
    }
}

/// One optional part of a query, ready for another to follow.
fn pair(name: &str, value: Option<impl std::fmt::Display>) -> String {
    value
        .map(|value| format!("{name}={value}&"))
        .unwrap_or_default()
}
