//! The API's types, a client and a wallet.
