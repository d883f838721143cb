//! The payee's firm holds a message of questions about payees until a ledger pays any, and says "not yet" of the rest.
//!
//! Asking again only after that reply would take a round trip, which between regions is longer than the time to the next
//! ledger. But the sender sees the same ledger, so it asks again at once.

use std::convert::Infallible;

use serde_json::value::to_raw_value;
use tokio::sync::oneshot;
use trellis_books::Id;

use super::link::Json;
use super::offer::Beneficiary;
use crate::books::Books;
use crate::error::Reply;

/// One who waits for an answer, with the remittance whose payment that answer waits for.
pub type Asker = (Option<Id>, Option<oneshot::Sender<Reply<Json>>>);

/// Once a ledger has ended some of the remittances, tells the askers of the others that theirs are not yet paid.
pub async fn release_the_unpaid(books: &Books, askers: &mut [Asker]) -> Infallible {
    if askers.iter().filter(|(id, _)| id.is_some()).count() > 1 {
        let mut heads = books.in_memory();
        let mut seen = heads.borrow_and_update().last.sequence;
        while heads.changed().await.is_ok() {
            let last = heads.borrow_and_update().last.sequence;
            let news = (books.working.news).among(std::mem::replace(&mut seen, last), last);
            if release(askers, |id| {
                news.iter().any(|it| it.answers.contains_key(&id))
            }) {
                break;
            }
        }
    }
    std::future::pending().await
}

/// Returns whether any has ended.
fn release(askers: &mut [Asker], has_ended: impl Fn(Id) -> bool) -> bool {
    if !askers.iter().any(|(id, _)| id.is_some_and(&has_ended)) {
        return false;
    }
    let open = askers
        .iter_mut()
        .filter(|(id, _)| id.is_some_and(|it| !has_ended(it)));
    for asker in open.filter_map(|(_, asker)| asker.take()) {
        let _ = asker.send(Ok(to_raw_value(&Beneficiary::NotYet).expect("it is a word")));
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_others_ask_again_once_one_remittance_of_their_message_has_ended() {
        let (mut askers, mut answers): (Vec<Asker>, Vec<_>) = (0..2)
            .map(|number| (number, oneshot::channel()))
            .map(|(number, (asker, answer))| ((Some(Id([number; 16])), Some(asker)), answer))
            .unzip();
        assert!(!release(&mut askers, |_| false) && answers[1].try_recv().is_err());
        assert!(release(&mut askers, |it| it == Id([0; 16])));
        assert_eq!(
            answers[1].try_recv().unwrap().unwrap().get(),
            r#""not_yet""#
        );
        assert!(askers[0].1.is_some());
    }
}
