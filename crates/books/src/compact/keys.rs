//! Idempotency keys, and the refusals of them.

use super::fields::{Decoder, Encoder, details_flags, flag};
use crate::records::{Attempt, Key, Refusal, RowKey, shortened};
use crate::values::Text;

/// A key's flags, which go with its token.
const SHORT_REQUEST: u8 = 1;
const ROW: u8 = 2;
const SAME_PAYOUT: u8 = 4;

/// A refusal's flags, above those of its details.
const ATTEMPT: u8 = 4;
const REFERENCE: u8 = 8;

impl Encoder {
    pub fn key(&mut self, key: &Key) {
        let row = key.payout_row();
        let row = row.filter(|it| it.to_string() == key.text.as_str());
        let is_same = row.is_some_and(|it| self.payout.replace(it.payout) == Some(it.payout));
        let flags = flag(SHORT_REQUEST, key.request == shortened(key.request))
            | flag(ROW, row.is_some())
            | flag(SAME_PAYOUT, is_same);
        self.hide_for_an_order(|out| {
            out.name(&key.token, flags);
            let Some(row) = row else {
                return out.text(&key.text);
            };
            if !is_same {
                out.plain(&row.payout);
            }
            out.plain(&(row.row, row.attempt));
        });
        self.plain(&key.id);
        self.hash(key.request);
    }

    pub fn refusal(&mut self, head: u8, refusal: &Refusal) {
        let Refusal {
            key,
            reason,
            details,
            attempt,
        } = refusal;
        let flags = details_flags(*details, None)
            | flag(ATTEMPT, attempt.is_some())
            | flag(REFERENCE, attempt.iter().any(|it| !it.reference.is_empty()));
        self.is_public = false;
        self.plain(&(head, flags, reason));
        self.key(key);
        self.details(*details, flags);
        if let Some(attempt) = attempt {
            self.party(&attempt.customer);
            self.plain(&attempt.money);
            self.reference(&attempt.reference);
        }
    }
}

impl Decoder<'_> {
    pub fn key(&mut self) -> Option<Key> {
        let (token, flags) = self.name()?;
        let text = match flags & ROW {
            0 => self.text()?,
            _ => self.row(flags)?,
        };
        Some(Key {
            token,
            text,
            id: self.plain()?,
            request: self.hash(flags & SHORT_REQUEST != 0)?,
        })
    }

    fn row(&mut self, flags: u8) -> Option<Text> {
        if flags & SAME_PAYOUT == 0 {
            self.payout = Some(self.plain()?);
        }
        let row = RowKey {
            payout: self.payout?,
            row: self.plain()?,
            attempt: self.plain()?,
        };
        Text::new(row.to_string()).ok()
    }

    pub fn refusal(&mut self) -> Option<Refusal> {
        let (flags, reason): (u8, _) = self.plain()?;
        Some(Refusal {
            reason,
            key: self.key()?,
            details: self.details(flags, None)?,
            attempt: self.when(flags & ATTEMPT, |input| {
                Some(Attempt {
                    customer: input.party()?,
                    money: input.plain()?,
                    reference: input.reference(flags & REFERENCE)?,
                })
            })?,
        })
    }
}
