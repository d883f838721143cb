//! Why a request failed, and why a gateway cannot start.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trellis_books::records::Reason;
use utoipa::ToSchema;

use crate::database::DatabaseError;
use crate::iso_reason::IsoReason;

const MAX_MESSAGE_CHARS: usize = 400;

pub type Reply<T> = Result<T, ApiError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// If true, the same request may succeed later: send it again, with the same idempotency key.
    pub retry: bool,
    /// If true, the refusal is recorded under the idempotency key, which has moved no money and never will. Only then is
    /// it safe to use a new key. If false, the error says nothing about earlier requests with that key.
    pub unpaid: bool,
    /// What is wrong and what to do about it, for people.
    pub message: String,
    /// Present only if the payee's firm has given a code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<IsoReason>,
    /// For the header `Retry-After`, which is 1 at least.
    #[serde(skip)]
    pub retry_after_s: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    Unauthorized,
    /// The token lacks the route's scope.
    Forbidden,
    NotFound,
    MethodNotAllowed,
    /// The idempotency key was used for a different request.
    KeyReused,
    /// Another customer has that phone number.
    PhoneTaken,
    UnknownCustomer,
    /// The firm is not among this gateway's partners.
    UnknownFirm,
    UnknownPayee,
    /// The phone number no longer belongs to the person that the `payee_token` stands for.
    PayeeChanged,
    InsufficientFunds,
    /// Only for a key that was refused before the firm had an account: the amount needed too many outputs.
    TooFragmented,
    /// A payment to a wallet is below the network's least amount for the asset.
    BelowLeastAmount,
    /// The payee's firm, the screening service or a reviewer has refused it.
    Declined,
    /// The payer or the payee is blocked.
    Blocked,
    /// It would pass the customer's or the token's daily limit.
    OverLimit,
    /// It waits for the screening service or for a reviewer.
    Held,
    /// The asset's issuer has frozen the payer.
    Frozen,
    /// The gateway has no key that can freeze the asset.
    NotIssuer,
    AlreadyRefunded,
    AlreadyDecided,
    /// The payment request has been paid, or the hold captured.
    AlreadyPaid,
    /// The payment request or the hold has been cancelled or voided, or has expired.
    NoLongerOpen,
    /// It is not the payment request's amount, or is more than the hold has, or more than is left to refund.
    WrongAmount,
    /// The desk does not make this exchange.
    NoQuote,
    /// The payee would get less than `min_received`.
    RateTooLow,
    QuoteExpired,
    QuoteUsed,
    /// The order's `deadline_ms` has passed.
    TooLate,
    /// Earlier payments hold the outputs that this one needs.
    FundsInUse,
    /// Another firm's gateway did not answer, or not as it should.
    PartnerUnavailable,
    /// The payee's firm has been asked about too many payees who were not paid, by this sender or by this firm, in the last day.
    TooManyLookUps,
    /// The database or the ledger is out of reach, or the gateway is overloaded.
    TryLater,
    /// The books may be out of date, and nothing is paid until an operator has looked.
    Paused,
    /// The idempotency key is from before a restore, and the books cannot tell what became of it.
    StaleKey,
    /// The statement's lines before that cursor may no longer hold.
    StaleCursor,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        use ErrorCode::*;
        match self {
            BadRequest => 400,
            Unauthorized => 401,
            Forbidden => 403,
            NotFound => 404,
            MethodNotAllowed => 405,
            KeyReused | StaleKey | PhoneTaken | FundsInUse | Held | AlreadyDecided => 409,
            StaleCursor => 409,
            Frozen | NotIssuer | Blocked | OverLimit | AlreadyRefunded => 422,
            AlreadyPaid | NoLongerOpen | WrongAmount | PayeeChanged | TooLate => 422,
            UnknownCustomer | UnknownFirm | UnknownPayee | InsufficientFunds | TooFragmented
            | BelowLeastAmount | Declined | NoQuote | RateTooLow | QuoteExpired | QuoteUsed => 422,
            TooManyLookUps => 429,
            PartnerUnavailable | TryLater | Paused => 503,
        }
    }

    /// Whether the request is still undecided. It may have taken effect, or may yet, so this is no failure.
    pub fn leaves_open(self) -> bool {
        use ErrorCode::*;
        matches!(
            self,
            FundsInUse | Held | PartnerUnavailable | TooManyLookUps | TryLater | Paused
        )
    }

    /// The message may quote a request or a partner, and may be stored, so it is cut short and cleaned.
    pub fn because(self, message: impl ToString) -> ApiError {
        let message = message.to_string();
        let mut printable = message.chars().filter(|letter| !letter.is_control());
        let mut message = String::from_iter(printable.by_ref().take(MAX_MESSAGE_CHARS - 1));
        message.extend(printable.next().map(|_| '…'));
        ApiError {
            code: self,
            // A token may have been revoked since the first attempt, whose outcome is then still open.
            retry: self.leaves_open() || matches!(self, Self::Unauthorized | Self::Forbidden),
            unpaid: false,
            reason: matches!(
                self,
                Self::UnknownPayee | Self::Declined | Self::PartnerUnavailable
            )
            .then(|| IsoReason::in_message(&message))
            .flatten(),
            message,
            retry_after_s: 0,
        }
    }
}

/// Each reason that a record can give for a refusal, with its message. Those after the semicolon have the code `declined`.
/// A message that needs no row of details is the same after any restore.
macro_rules! reasons {
    ($($same:ident: $message:literal,)+ ; $($declined:ident: $why:literal,)+) => {
        impl ErrorCode {
            /// `None` unless it can be an idempotency key's final answer.
            pub fn reason(self) -> Option<Reason> {
                match self {
                    $(ErrorCode::$same => Some(Reason::$same),)+
                    _ => None,
                }
            }
        }

        impl From<Reason> for ApiError {
            fn from(reason: Reason) -> ApiError {
                match reason {
                    $(Reason::$same => ErrorCode::$same.because($message),)+
                    $(Reason::$declined => ErrorCode::Declined.because($why),)+
                }
            }
        }
    };
}

reasons! {
    UnknownCustomer: "there is no customer with an id or a phone number that the request names",
    UnknownFirm: "that firm is not among this gateway's partners",
    UnknownPayee: "the payee's firm has no such customer",
    PayeeChanged: "the payee_token is not that of whoever has this number now; look the number up again",
    NotFound: "no customer has received a remittance with that reference",
    InsufficientFunds: "the payer has less than that amount to spend",
    TooFragmented: "the amount needed more outputs than one payment could spend",
    BelowLeastAmount: "the amount is below the network's least amount for the asset",
    Declined: "the payee's firm declined it",
    Blocked: "the payer or the payee is blocked",
    OverLimit: "it would pass the daily limit of the payer or of the token",
    Frozen: "the asset's issuer has frozen the payer",
    NotIssuer: "the asset is not freezable, or no customer's key is enough to freeze it",
    AlreadyRefunded: "that payment has been refunded in full",
    AlreadyPaid: "that payment request has been paid, or that hold captured",
    NoLongerOpen: "that payment request or hold has expired, or was cancelled or voided",
    WrongAmount: "the amount must be just that of a payment request, and no more than a hold has or than is left to refund",
    NoQuote: "the desk does not make this exchange",
    RateTooLow: "the payee would get less than min_received",
    QuoteExpired: "the quote has expired; get another",
    QuoteUsed: "that quote has been used; get another",
    TooLate: "its deadline_ms has passed",
    ;
    RefusedByScreening: "the screening service refused it",
    RefusedInReview: "it was refused in review",
    NotAsReviewed: "a phone number in it has changed hands since it was held",
    RefundedOnlyWhole: "a remittance that was refused in review can only be refunded whole",
}

impl ApiError {
    pub(crate) fn phone_in_doubt() -> ApiError {
        ErrorCode::TryLater.because(
            "that phone number may be among the customers' details that a restore has lost; name the customer by id, or wait \
             until the firm has put each customer in the table lost_details again, with null for what is lost for good. \
             Or two customers have it since a restore, and the firm must take it from one",
        )
    }

    /// The key's transfer was cancelled with no reason, so it is undecided again.
    pub(crate) fn withdrawn() -> ApiError {
        ErrorCode::PartnerUnavailable
            .because("a partner did not answer in time; send the same request again")
    }
}

impl From<DatabaseError> for ApiError {
    fn from(error: DatabaseError) -> ApiError {
        if matches!(error, DatabaseError::Moved) {
            return ErrorCode::Paused.because(error);
        } else if matches!(error, DatabaseError::Behind | DatabaseError::NotWhole(_)) {
            return ErrorCode::TryLater.because(error);
        } else if error.is_outside_encoding() {
            return ErrorCode::BadRequest.because(
                "the database's encoding lacks a character of that text; move the books to a database in UTF8",
            );
        }
        tracing::warn!(%error, "a request failed in the database");
        ErrorCode::TryLater.because("the database is unavailable; send the same request again")
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{0}")]
    Config(String),
    #[error("this database holds the books of another {0}; check the configuration")]
    OtherBooks(&'static str),
    #[error("the books have not caught up with the ledger; check that `nodes` are up")]
    NotCaughtUp,
    #[error("the audit log cannot be written")]
    Unaudited,
    #[error(
        "a gateway needs version 2 of the protocol, to which the firms move with `trellis trust plan --charter protocol=2`; nothing was changed"
    )]
    NoAccounts,
    #[error(
        "the gateway's certificate does not let this seed sign for its account. The holder of the firm's admin key must make a new one:\n\n  {0}"
    )]
    NotCertified(String),
    #[error(
        "these books have an audit log, so the configuration must keep its [compliance] section"
    )]
    RulesRemoved,
    #[error(
        "these books may not be the firm's newest, so they were not upgraded:\n\n  {0}\n\nIf there are no newer ones and never were, run \
         `trellis gateway upgrade` with --newest-books. If newer ones were lost, as when these came from a backup or an image, \
         run it with --restored-books. See docs/gateway/upgrade.md"
    )]
    BooksInDoubt(String),
    #[error(
        "a gateway from before accounts has used this folder, but `database` has none of its books, so no account was opened. \
         Check that setting. If the books are lost for good, see docs/gateway/upgrade.md"
    )]
    OldBooksMissing,
    #[error(
        "this seed has no account, `database` has no books, and `init` did not make the seed in this folder, so no account was opened. \
         If an earlier gateway has used the seed, check that setting, and see docs/gateway/upgrade.md. \
         If none has, run the `certify` command that `init` printed for it, or `init` a new folder"
    )]
    SeedMayBeOld,
    #[error(
        "the books are as they were, since they could not be rebuilt: {0}. Check that `nodes` are up and have every ledger since \
         the account's opening, and that each restart's file is installed in the gateway's folder"
    )]
    NotRebuilt(String),
    #[error("no checkpoint was written, since {0}")]
    NoCheckpoint(String),
    #[error("the books are as they were, since {0}. Give an older checkpoint, or none")]
    UnfitCheckpoint(&'static str),
    #[error(
        "the network has given up the upgrade to an account, so the books are as they were. Restore the backup from before \
         the upgrade, and see docs/gateway/upgrade.md"
    )]
    BaseGivenUp,
    #[error(
        "a rebuild of these books has not ended; if none is running, run `trellis gateway rebuild` again"
    )]
    RebuildUnfinished,
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error(transparent)]
    Node(#[from] trellis_client::ClientError),
    #[error(transparent)]
    Seed(#[from] trellis_keys::key_file::KeyFileError),
    #[error(transparent)]
    Listen(#[from] trellis_net::ListenError),
    #[error(transparent)]
    Tls(#[from] trellis_net::TlsError),
}

impl SetupError {
    pub(crate) fn file(path: &std::path::Path, cause: impl ToString) -> SetupError {
        SetupError::File {
            path: path.into(),
            cause: cause.to_string(),
        }
    }

    /// Whether a later start may succeed with the same files.
    pub fn may_pass(&self) -> bool {
        match self {
            SetupError::Seed(error) => error.may_pass(),
            SetupError::Listen(error) => error.may_pass(),
            SetupError::NotCaughtUp => true,
            SetupError::Database(error) if error.is_refused_certificate() => false,
            _ => self.may_retry(),
        }
    }

    /// Whether a start waits for it to pass, as for a database that is not up yet.
    pub fn may_retry(&self) -> bool {
        match self {
            SetupError::Database(error) => error.may_pass(),
            SetupError::Unaudited | SetupError::RebuildUnfinished => true,
            SetupError::Node(error) => error.may_retry(),
            _ => false,
        }
    }
}
