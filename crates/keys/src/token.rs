//! Keys that never leave a hardware token, reached through PKCS#11.
//!
//! A key is named by the few parts of an RFC 7512 URI that it takes: `pkcs11:token=LABEL;object=LABEL?module-path=FILE`.

use std::fs::File;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::aead::GcmParams;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use percent_encoding::percent_decode_str;
use trellis_ledger::{Hash, PublicKey, Signature};

pub const SCHEME: &str = "pkcs11:";
const PIN_VARIABLE: &str = "TRELLIS_PIN";
const MODULE_VARIABLE: &str = "TRELLIS_PKCS11_MODULE";
/// The object identifier of Ed25519, 1.3.101.112, in DER.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// A secret is wrapped with AES-GCM, and these are the sizes of its nonce and its tag.
const NONCE_BYTES: usize = 12;
const TAG_BITS: u32 = 128;

type Result<T> = std::result::Result<T, TokenError>;

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The URI is not quoted, since it may hold a PIN.
    #[error(
        "write the key as {SCHEME}token=LABEL;object=LABEL?module-path=FILE, with no other part"
    )]
    Uri,
    #[error("name the token's library, with ?module-path= or {MODULE_VARIABLE}")]
    NoModule,
    #[error("cannot load {0}: {1}")]
    Module(String, cryptoki::error::Error),
    #[error("no token called {0} is present")]
    Absent(String),
    #[error("cannot ask for a PIN; set {PIN_VARIABLE}")]
    NoPin,
    #[error("cannot log in to the token {0}: {1}")]
    Login(String, cryptoki::error::Error),
    #[error("the token has a key called {0} already, and none is ever overwritten")]
    Exists(String),
    #[error("the token has {count} {kind} keys called {label}, and needs one")]
    NotOne {
        count: usize,
        kind: &'static str,
        label: String,
    },
    #[error("the token's key {0} does not act as an Ed25519 key")]
    NotEd25519(String),
    #[error("the token's key {0} did not wrap this secret, or the secret is damaged")]
    NotWrapped(String),
    #[error("the token failed: {0}")]
    Failed(#[from] cryptoki::error::Error),
}

/// A place for one key on a token. It holds a session, so that a command opens each token for only one key at a time.
pub struct TokenKey {
    session: Session,
    label: String,
    // Dropped after the session.
    _module: Module,
}

/// A vendor's library can be initialized only once at a time in a process.
struct Module(Pkcs11);

impl Drop for Module {
    fn drop(&mut self) {
        // Nothing can be done about a library that fails to shut down.
        let _ = self.0.clone().finalize();
    }
}

/// Its labels are still percent-encoded. One also names whatever has just that label, such as a key called `a%20b`.
struct Uri {
    module: String,
    token: String,
    object: String,
}

impl Uri {
    fn parse(text: &str) -> Result<Uri> {
        let (mut module, mut token, mut object) = (std::env::var(MODULE_VARIABLE).ok(), None, None);
        for part in text.trim_start_matches(SCHEME).split([';', '?', '&']) {
            match part.split_once('=') {
                Some(("token", label)) => token = Some(label.into()),
                Some(("object", label)) => object = Some(label.into()),
                Some(("module-path", path)) => module = Some(decoded(path)),
                _ => return Err(TokenError::Uri),
            }
        }
        Ok(Uri {
            module: module.ok_or(TokenError::NoModule)?,
            token: token.ok_or(TokenError::Uri)?,
            object: object.ok_or(TokenError::Uri)?,
        })
    }
}

fn decoded(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into()
}

impl TokenKey {
    /// Asks for the token's PIN, unless it is in the environment.
    pub fn log_in(uri: &str) -> Result<TokenKey> {
        let Uri {
            module,
            token,
            object,
        } = Uri::parse(uri)?;
        let typed = || rpassword::prompt_password(format!("PIN of {token}: "));
        let pin = std::env::var(PIN_VARIABLE).or_else(|_| typed());
        let pin = pin.map_err(|_| TokenError::NoPin)?;
        // SoftHSM rewrites a token's file at each login, and another program that reads it just then finds no token, or
        // one without a PIN. So the programs of one machine take turns, by a lock on the library.
        let _turn = File::open(&module).ok().filter(|file| file.lock().is_ok());
        let library = Pkcs11::new(&module).map_err(|error| TokenError::Module(module, error))?;
        library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let module = Module(library);
        let has_label = |slot: &_| {
            module
                .0
                .get_token_info(*slot)
                .is_ok_and(|info| info.label() == token || info.label() == decoded(&token))
        };
        let slot = module.0.get_slots_with_token()?.into_iter().find(has_label);
        let slot = slot.ok_or_else(|| TokenError::Absent(token.clone()))?;
        let session = module.0.open_rw_session(slot)?;
        let login = session.login(UserType::User, Some(&pin.into()));
        login.map_err(|error| unless_token_failed(error, |it| TokenError::Login(token, it)))?;
        let as_written = session.find_objects(&[Attribute::Label(object.clone().into())])?;
        Ok(TokenKey {
            session,
            label: if as_written.is_empty() {
                decoded(&object)
            } else {
                object
            },
            _module: module,
        })
    }

    /// Has the token make the key, such that it can never be read out.
    pub fn generate(&self) -> Result<()> {
        if !self.find(ObjectClass::PRIVATE_KEY)?.is_empty() {
            return Err(TokenError::Exists(self.label.clone()));
        }
        let (label, id) = (
            Attribute::Label(self.label.clone().into()),
            Attribute::Id(rand::random::<[u8; 16]>().into()),
        );
        let both = [Attribute::Token(true), label, id];
        let public = [Attribute::EcParams(ED25519.into()), Attribute::Verify(true)];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        let (public, private) = (
            [&both[..], &public].concat(),
            [&both[..], &private].concat(),
        );
        let made =
            self.session
                .generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private);
        Ok(made.map(drop)?)
    }

    pub fn public(&self) -> Result<PublicKey> {
        let found = self.session.get_attributes(
            self.only(ObjectClass::PUBLIC_KEY)?,
            &[AttributeType::EcPoint],
        )?;
        // Tokens give the point either bare, or as a DER octet string.
        if let [Attribute::EcPoint(point)] = &found[..]
            && let Some(([] | [0x04, 32], key)) = point.split_last_chunk()
        {
            return Ok(PublicKey(*key));
        }
        Err(TokenError::NotEd25519(self.label.clone()))
    }

    pub fn sign(&self, digest: &Hash) -> Result<Signature> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes =
            self.session
                .sign(&mechanism, self.only(ObjectClass::PRIVATE_KEY)?, &digest.0)?;
        let public = self.public()?;
        let signature = bytes
            .try_into()
            .ok()
            .map(Signature)
            .filter(|signature| public.verifies(digest, signature));
        signature.ok_or_else(|| TokenError::NotEd25519(self.label.clone()))
    }

    /// Encrypts a secret under the token's AES key of this name, which it makes if there is none. That key can never
    /// be read out.
    pub fn wrap(&self, secret: &[u8; 32]) -> Result<Vec<u8>> {
        if self.find(ObjectClass::SECRET_KEY)?.is_empty() {
            let template = [
                Attribute::Token(true),
                Attribute::Label(self.label.clone().into()),
                Attribute::ValueLen(32.into()),
                Attribute::Private(true),
                Attribute::Sensitive(true),
                Attribute::Extractable(false),
                Attribute::Encrypt(true),
                Attribute::Decrypt(true),
            ];
            self.session
                .generate_key(&Mechanism::AesKeyGen, &template)?;
        }
        let (key, mut nonce) = (self.only(ObjectClass::SECRET_KEY)?, rand::random());
        let sealed = self.session.encrypt(&aes_gcm(&mut nonce)?, key, secret)?;
        let wrapped = [&nonce[..], &sealed].concat();
        // The caller may keep no other copy.
        match self.unwrap(&wrapped)? == *secret {
            true => Ok(wrapped),
            false => Err(TokenError::NotWrapped(self.label.clone())),
        }
    }

    pub fn unwrap(&self, wrapped: &[u8]) -> Result<[u8; 32]> {
        let (key, refused) = (self.only(ObjectClass::SECRET_KEY)?, || {
            TokenError::NotWrapped(self.label.clone())
        });
        let (&(mut nonce), sealed) = wrapped.split_first_chunk().ok_or_else(refused)?;
        let secret = self.session.decrypt(&aes_gcm(&mut nonce)?, key, sealed);
        secret
            .map_err(|error| unless_token_failed(error, |_| refused()))?
            .try_into()
            .map_err(|_| refused())
    }

    fn only(&self, class: ObjectClass) -> Result<ObjectHandle> {
        match self.find(class)?[..] {
            [handle] => Ok(handle),
            ref found => Err(TokenError::NotOne {
                count: found.len(),
                kind: type_of(class).1,
                label: self.label.clone(),
            }),
        }
    }

    fn find(&self, class: ObjectClass) -> Result<Vec<ObjectHandle>> {
        let wanted = [
            Attribute::Class(class),
            Attribute::KeyType(type_of(class).0),
            Attribute::Label(self.label.clone().into()),
        ];
        Ok(self.session.find_objects(&wanted)?)
    }
}

/// A token that fails has not judged the PIN or the secret, so it may be asked again. Any code that could mean a
/// refusal counts as one, since trying a refused PIN again would lock the token.
fn unless_token_failed(error: Error, refusal: impl FnOnce(Error) -> TokenError) -> TokenError {
    match error {
        Error::Pkcs11(
            RvError::DeviceError
            | RvError::DeviceMemory
            | RvError::DeviceRemoved
            | RvError::HostMemory
            | RvError::SessionClosed
            | RvError::SessionHandleInvalid
            | RvError::TokenNotPresent,
            _,
        ) => TokenError::Failed(error),
        _ => refusal(error),
    }
}

fn type_of(class: ObjectClass) -> (KeyType, &'static str) {
    match class {
        ObjectClass::SECRET_KEY => (KeyType::AES, "AES"),
        _ => (KeyType::EC_EDWARDS, "Ed25519"),
    }
}

/// Some tokens choose the nonce themselves, and write it here.
fn aes_gcm(nonce: &mut [u8; NONCE_BYTES]) -> Result<Mechanism<'_>> {
    let tag_bits = std::ffi::c_ulong::from(TAG_BITS).into();
    Ok(Mechanism::AesGcm(GcmParams::new(nonce, &[], tag_bits)?))
}

#[cfg(test)]
mod tests {
    use cryptoki::context::Function;

    use super::*;
    use crate::key_file::KeyFileError;

    #[test]
    fn a_token_that_hiccups_is_asked_again_but_one_that_refuses_the_pin_is_not() {
        let codes = [
            RvError::DeviceError,
            RvError::PinIncorrect,
            RvError::GeneralError,
        ];
        let may_pass = codes.map(|code| {
            let error = Error::Pkcs11(code, Function::Login);
            let error = unless_token_failed(error, |it| TokenError::Login("hsm".into(), it));
            KeyFileError::Token("node.key".into(), error).may_pass()
        });
        assert_eq!(may_pass, [true, false, false]);
    }
}
