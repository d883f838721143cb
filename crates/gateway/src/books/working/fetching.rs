//! Reading what the engine lacks. It goes on posting meanwhile.

use futures_util::future::try_join_all;
use trellis_books::{Extract, Text};
use trellis_engine::{Claim, Contacts, Fetch};

use crate::books::contact::Contact;
use crate::books::details;
use crate::books::loading::{self, read_head};
use crate::database::{Database, Result};

/// Rows are fetched on up to this many connections, so that their reads from a disk overlap.
const MOST_PARTS: usize = 4;
const LEAST_IN_A_PART: usize = 1_000;

pub async fn fill(database: &Database, Fetch { tables, heads, .. }: &mut Fetch) -> Result<()> {
    let (database, ids) = (&database.even_if_behind(), loading::wanted(tables));
    let mut parts = ids.chunks(ids.len().div_ceil(MOST_PARTS).max(LEAST_IN_A_PART));
    let first_ids = parts.next();
    let first = async {
        let mut session = database.rows().await?;
        details::load_phones(&mut session, &mut tables.phones).await?;
        let Some(ids) = first_ids else {
            heads.push(read_head(&mut session).await?);
            return Ok(Vec::new());
        };
        loading::fetch(&mut session, ids).await
    };
    let rest =
        parts.map(|ids| async move { loading::fetch(&mut database.rows().await?, ids).await });
    let (first, rest) = tokio::try_join!(first, try_join_all(Vec::from_iter(rest)))?;
    heads.extend(loading::fill(
        tables,
        first.into_iter().chain(rest.into_iter().flatten()),
    )?);
    Ok(())
}

pub async fn contacts(database: &Database, ledger: &Extract<'_>) -> Result<Contacts> {
    let (mut hashes, mut claims) = (ledger.new_details(), Vec::new());
    if hashes.is_empty() {
        return Ok(Contacts::default());
    }
    hashes.sort_unstable();
    hashes.dedup();
    let (mut lacking, mut session) = (hashes.len(), database.even_if_behind().rows().await?);
    for row in details::find_rows(&mut session, hashes).await? {
        let contact = serde_json::from_str::<Contact>(&row.details).ok();
        let Some(Contact { phone, .. }) = contact.filter(|it| !it.phone_lost) else {
            continue;
        };
        lacking -= 1;
        if let (Some(Ok(number)), Ok(customer)) = (phone.map(Text::new), Text::new(row.customer)) {
            claims.push(Claim {
                number,
                customer,
                details: row.id,
            });
        }
    }
    let lacks_any = lacking > 0;
    Ok(Contacts { claims, lacks_any })
}
