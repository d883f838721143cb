//! ISO 20022's reasons for refusing a payment.
//!
//! A code travels in its error's message, in brackets. So a partner of any release passes it on, and it is kept under the
//! idempotency key with that message, without a field in any record.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

macro_rules! reasons {
    ($($code:ident: $meaning:literal,)+ ; $other:ident: $others_meaning:literal) => {
        /// A reason code of ISO 20022.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        pub enum IsoReason {
            $($code,)+
            #[serde(other)]
            $other,
        }

        impl IsoReason {
            pub fn in_message(message: &str) -> Option<IsoReason> {
                message.rsplit('(').find_map(|rest| match rest.get(..5)? {
                    $(concat!(stringify!($code), ")") => Some(IsoReason::$code),)+
                    concat!(stringify!($other), ")") => Some(IsoReason::$other),
                    _ => None,
                })
            }

            pub fn message(self) -> String {
                let meaning = match self {
                    $(IsoReason::$code => $meaning,)+
                    IsoReason::$other => $others_meaning,
                };
                format!("{meaning} ({self:?})")
            }
        }
    };
}

reasons! {
    AB05: "its core ledger did not answer in time",
    AC01: "it has no such account",
    AC04: "the account is closed",
    AC06: "the account is blocked",
    AG01: "the account takes no such payments",
    AM02: "the account takes less in one payment",
    AM03: "the account does not take that asset",
    AM14: "it would pass the account's limit",
    BE01: "the details given are not those of the account's holder",
    RR04: "it is refused for a regulatory reason",
    ;
    MS03: "it is refused, with no reason given"
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::ErrorCode;

    #[test]
    fn a_code_outlasts_being_quoted_and_only_a_partners_errors_have_one() {
        let quoted = format!("east (or é): {}; try (again)", IsoReason::AC04.message());
        let reason = |code: ErrorCode, message| code.because(message).reason;
        assert_eq!(reason(ErrorCode::Declined, &*quoted), Some(IsoReason::AC04));
        assert_eq!(reason(ErrorCode::BadRequest, &quoted), None);
        assert_eq!(reason(ErrorCode::Declined, "it has no customer AC04"), None);
    }

    #[test]
    fn a_code_that_is_not_known_spoils_nothing() {
        let read = serde_json::from_str::<IsoReason>(r#""ZZ99""#);
        assert_eq!(read.unwrap(), IsoReason::MS03);
    }
}
