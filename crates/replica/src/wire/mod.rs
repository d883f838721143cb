//! All that one node can say to another, and how it is encoded and signed. [`message`] lists it.

pub(crate) mod acknowledgement;
pub(crate) mod envelope;
pub(crate) mod evidence;
pub(crate) mod header_run;
pub(crate) mod history;
pub(crate) mod message;
pub(crate) mod outline;
pub(crate) mod pledge;
pub(crate) mod recovery_response;
pub(crate) mod summary;
