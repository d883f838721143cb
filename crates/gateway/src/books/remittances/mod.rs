//! What the books keep of dealings with partners, beside their records.

mod described;
mod inquiries;
mod known_partners;
mod offers;
mod orphans;
mod owners;
mod rates;
mod rations;
mod recalls;
mod refunds;
mod tenure;

use trellis_books::Posted;

pub use self::described::Described;
pub use self::inquiries::{Admission, Asker, Inquiries, Inquiry, InquiryRow};
pub use self::known_partners::Penalty;
pub use self::offers::{OfferRow, Offered, Offers};
pub use self::orphans::Orphans;
pub use self::owners::{as_banks_print, issuers_order_id, owner_of_credit, redemption_id};
pub use self::rates::{Price, Tariff};
pub use self::rations::{Draw, Drawn, Ration, Told};
pub use self::recalls::{Lost as Recall, Recalled, Sought, being_recalled, named_late};
use crate::database::{Result, Session};

/// Part of the transaction that posts.
pub async fn follow(session: &mut Session, posted: &Posted, own_firm: &str) -> Result<()> {
    inquiries::mark_paid(session, &posted.entries).await?;
    recalls::note_lost(session, posted, own_firm).await
}
