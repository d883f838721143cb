//! Where private keys are kept: in a file, on a hardware token, or in a file that only a token can open.

pub mod key_file;
pub mod token;
