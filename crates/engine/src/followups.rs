//! What posted ledgers owe the private log: keys to destroy, and pages and contacts that the folder should have.

use trellis_pages::{Ending, Epoch, PageName, ProfileChange, Request, Scope};

use crate::interface::{Posting, Step};
use crate::phones::Phones;

#[derive(Default)]
pub struct Followups {
    waiting: Owed,
    /// In the exchange that is under way.
    sent: Owed,
    /// The private log has those of all postings up to this one.
    followed: Step,
}

#[derive(Default)]
struct Owed {
    endings: Vec<Ending>,
    anchors: Vec<PageName>,
    profiles: Vec<ProfileChange>,
    /// A profile names a contact that the folder may lack.
    has_unseen_contact: bool,
    through: Step,
}

impl Owed {
    fn add(&mut self, later: Owed) {
        self.endings.extend(later.endings);
        self.anchors.extend(later.anchors);
        self.profiles.extend(later.profiles);
        self.has_unseen_contact |= later.has_unseen_contact;
        self.through = self.through.max(later.through);
    }
}

impl Followups {
    pub fn followed(&self) -> Step {
        self.followed
    }

    pub fn needs_turn(&self) -> bool {
        !self.waiting.endings.is_empty()
    }

    pub fn needs_exchange(&self) -> bool {
        !self.waiting.profiles.is_empty()
    }

    pub fn has_unseen_contact(&self) -> bool {
        self.waiting.has_unseen_contact || self.sent.has_unseen_contact
    }

    pub fn note_posting(&mut self, posting: &Posting, phones: &Phones) {
        let (owed, at) = (&mut self.waiting, Epoch::of(&posting.head));
        let ending = |customer: &trellis_books::Text, contact| Ending {
            customer: customer.clone(),
            scope: Scope { at, contact },
        };
        let erased = posting.posted.erased.iter();
        owed.endings.extend(erased.map(|(it, _)| ending(it, None)));
        for change in posting.changes.customers.changes() {
            let [before, details] = [change.before, change.row].map(|it| it?.profile.details);
            if before != details {
                owed.endings
                    .extend(before.map(|it| ending(change.key, Some(it))));
                owed.has_unseen_contact |= details.is_some_and(|it| !phones.has_contact(&it));
                let customer = change.key.clone();
                owed.profiles.push(ProfileChange { customer, details });
            }
        }
        let named = posting.posted.anchors.iter();
        owed.anchors
            .extend(named.filter(|it| **it != PageName::default()));
        owed.through = posting.step;
    }

    /// Endings take a turn, and the rest waits with them.
    pub fn send(&mut self, request: &mut Request) {
        if request.turn.is_some() || !self.needs_turn() {
            self.sent = std::mem::take(&mut self.waiting);
            request.anchors.clone_from(&self.sent.anchors);
            request.profiles.clone_from(&self.sent.profiles);
        }
        if let Some(turn) = &mut request.turn {
            turn.endings.clone_from(&self.sent.endings);
        }
    }

    /// Returns whether more postings have been followed now.
    pub fn note_exchange(&mut self, has_ended: bool, is_committed: bool) -> bool {
        let mut sent = std::mem::take(&mut self.sent);
        if has_ended && (is_committed || sent.endings.is_empty()) {
            let before = self.followed;
            self.followed = before.max(sent.through);
            return self.followed > before;
        }
        sent.add(std::mem::take(&mut self.waiting));
        self.waiting = sent;
        false
    }
}
