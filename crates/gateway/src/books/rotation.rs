//! Moving the customers to a new seed while they pay and are paid.
//!
//! A customer gets its new address in one short transaction, and the old one goes on being credited. Payments spend only
//! from the new address, so what is at an old one is first swept there, by the transaction that signs.

use serde::Serialize;
use trellis_client::api::Address;
use trellis_ledger::PublicKey;

use super::posting::claim_first_outputs;
use super::rows::{CustomerRow, Holder, OutputRow};
use super::{Books, doubts, lock_for_posting};
use crate::clock::now_ms;
use crate::database::{Cell, Result, Session};
use crate::error::SetupError;
use crate::seeds::read_seed;

/// Payments wait while this many are moved.
const CUSTOMERS_AT_ONCE: u64 = 200;

#[derive(Serialize, sqlx::FromRow)]
struct SeedRow {
    #[sqlx(try_from = "Cell")]
    seed: u32,
    #[sqlx(try_from = "Cell")]
    gateway_key: PublicKey,
    /// 1 if version 0.1.0 may have used it: see `posting::parts`.
    #[sqlx(try_from = "Cell")]
    is_inherited: u8,
}

impl Books {
    /// The first seed that the books have adopted and this process has not read, and the gateway key that it must give.
    pub async fn unread_seed(&self) -> Result<Option<(u32, PublicKey)>> {
        let sql = "SELECT * FROM seeds WHERE seed > $1 ORDER BY seed LIMIT 1";
        let newest = u64::from(self.seeds.newest());
        let row: Option<SeedRow> = self
            .database
            .read()
            .await?
            .first(sql, vec![newest.into()])
            .await?;
        Ok(row.map(|row| (row.seed, row.gateway_key)))
    }

    pub async fn read_seeds(&self) -> std::result::Result<(), SetupError> {
        while let Some((seed, gateway_key)) = self.unread_seed().await? {
            let path = self.seeds.file(seed);
            let keys = read_seed(&path).await?;
            if keys.identity().public() != gateway_key {
                return Err(SetupError::file(
                    &path,
                    "it is not the seed that the books have under that number",
                ));
            }
            self.seeds.add(seed, keys);
        }
        Ok(())
    }

    /// Adopts each further seed that has a file, and gives every customer its address under the last.
    ///
    /// A gateway does this before it follows the ledger. Otherwise books that were restored from before a change of seed
    /// would miss what was paid to the new addresses.
    pub async fn adopt_seeds(&self) -> std::result::Result<(), SetupError> {
        loop {
            self.read_seeds().await?;
            let seed = self.seeds.newest() + 1;
            let path = self.seeds.file(seed);
            if !path.exists() {
                break;
            }
            let keys = read_seed(&path).await?;
            let gateway_key = keys.identity().public();
            if (self.seeds.all().iter()).any(|keys| keys.identity().public() == gateway_key) {
                return Err(SetupError::file(
                    &path,
                    "it holds an earlier seed; make a new one",
                ));
            }
            let detail = serde_json::json!({ "seed": seed, "gateway_key": gateway_key });
            self.audit("gateway", "adopted a seed", &detail).await?;
            // By the seeds alone, so that any books which adopt it say the same.
            let is_new = keys.is_stamped() || self.seeds.all().iter().any(|it| it.is_stamped());
            let row = SeedRow {
                seed,
                gateway_key,
                is_inherited: (!is_new).into(),
            };
            let mut session = self.begin_change().await?;
            session
                .upsert("seeds", &[row], "ON CONFLICT DO NOTHING")
                .await?;
            session.commit().await?;
        }
        while self.move_some_customers().await? {}
        Ok(())
    }

    /// Says whether any were still at an earlier seed.
    pub async fn move_some_customers(&self) -> Result<bool> {
        let newest = self.seeds.newest();
        let sql = "SELECT id, address, seed FROM customers WHERE seed < $1 LIMIT $2";
        let params = vec![u64::from(newest).into(), CUSTOMERS_AT_ONCE.into()];
        let behind: Vec<Holder> = self.database.read().await?.query(sql, params).await?;
        if behind.is_empty() {
            return Ok(false);
        }
        let all = behind
            .iter()
            .flat_map(|holder| self.holders_up_to(&holder.id, newest));
        let (present, former): (Vec<_>, Vec<_>) = all.partition(|holder| holder.seed == newest);
        // With both locks, no payment is signed for an address that changes meanwhile, and no posting deadlocks with this.
        let mut session = self.database.transaction().await?;
        let progress = lock_for_posting(&mut session).await?;
        self.lock_for_signing(&mut session, now_ms()).await?;
        self.check_not_moved(&mut session).await?;
        doubts::note_new_addresses(&mut session).await?;
        save_former(&mut session, &former, Some(progress.ledger)).await?;
        let sql = "UPDATE customers SET address = given.address, seed = given.seed
            FROM given WHERE customers.id = given.id AND customers.seed < given.seed";
        session.execute_given("customers", &present, sql).await?;
        let addresses = present.iter().chain(&former).map(|holder| holder.address);
        claim_first_outputs(&mut session, addresses.collect()).await?;
        session.commit().await?;
        Ok(true)
    }

    /// A new customer gets an address under each earlier seed too, since it may be one that restored books have lost.
    pub(super) async fn add_former_addresses(
        &self,
        session: &mut Session,
        customers: &[CustomerRow],
    ) -> Result<Vec<Address>> {
        let moved = customers.iter().filter(|row| row.seed > 0);
        let former = moved.flat_map(|row| self.holders_up_to(&row.id, row.seed - 1));
        let former = Vec::from_iter(former);
        save_former(session, &former, None).await?;
        Ok(former.iter().map(|holder| holder.address).collect())
    }

    /// Outputs under `seed` that nothing holds, by rising number.
    pub async fn free_outputs_under(
        &self,
        seed: u32,
        from: u64,
        limit: u64,
    ) -> Result<Vec<OutputRow>> {
        let sql = "SELECT * FROM outputs WHERE seed = $1 AND number >= $2 AND held_until_ms <= $3 AND review IS NULL
            ORDER BY number LIMIT $4";
        let params = [seed.into(), from, now_ms(), limit].map(Into::into).into();
        self.database.read().await?.query(sql, params).await
    }

    pub(super) fn holders_up_to(&self, id: &str, last: u32) -> Vec<Holder> {
        let holder = |(seed, key)| Holder {
            id: id.into(),
            address: Address(key),
            seed,
        };
        (0..=last)
            .zip(self.seeds.addresses(id))
            .map(holder)
            .collect()
    }
}

/// `left_at` is the books' ledger, if they have had these customers without their next addresses until now.
async fn save_former(
    session: &mut Session,
    holders: &[Holder],
    left_at: Option<u64>,
) -> Result<()> {
    #[derive(Serialize)]
    struct FormerRow<'a> {
        #[serde(flatten)]
        holder: &'a Holder,
        left_at: Option<u64>,
    }
    let rows = Vec::from_iter(holders.iter().map(|holder| FormerRow { holder, left_at }));
    session
        .upsert("former_addresses", &rows, "ON CONFLICT DO NOTHING")
        .await
}
