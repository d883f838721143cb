//! Keys that never leave a hardware token, reached through PKCS#11.
//!
//! A key is named by the few parts of an RFC 7512 URI that it takes: `pkcs11:token=LABEL;object=LABEL?module-path=FILE`.

use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use trellis_ledger::{Hash, PublicKey, Signature};

pub const SCHEME: &str = "pkcs11:";
const PIN_VARIABLE: &str = "TRELLIS_PIN";
const MODULE_VARIABLE: &str = "TRELLIS_PKCS11_MODULE";
/// The object identifier of Ed25519, 1.3.101.112, in DER.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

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
                Some(("module-path", path)) => module = Some(path.into()),
                // It is not quoted, since it may be a PIN.
                _ => bail!(
                    "write the key as {SCHEME}token=LABEL;object=LABEL?module-path=FILE, with no other part"
                ),
            }
        }
        Ok(Uri {
            module: module.with_context(|| {
                format!("name the token's library, with ?module-path= or {MODULE_VARIABLE}")
            })?,
            token: token.context("the key's URI needs token=LABEL")?,
            object: object.context("the key's URI needs object=LABEL")?,
        })
    }
}

impl TokenKey {
    /// Asks for the token's PIN, unless it is in the environment.
    pub fn log_in(uri: &str) -> Result<TokenKey> {
        let Uri {
            module,
            token,
            object,
        } = Uri::parse(uri)?;
        let library = Pkcs11::new(&module).with_context(|| format!("cannot load {module}"))?;
        library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let module = Module(library);
        let has_label = |slot: &_| {
            module
                .0
                .get_token_info(*slot)
                .is_ok_and(|info| info.label() == token)
        };
        let slot = module.0.get_slots_with_token()?.into_iter().find(has_label);
        let slot = slot.with_context(|| format!("no token called {token} is present"))?;
        let session = module.0.open_rw_session(slot)?;
        let typed = || rpassword::prompt_password(format!("PIN of {token}: "));
        let pin = std::env::var(PIN_VARIABLE).or_else(|_| typed());
        let pin = pin.with_context(|| format!("cannot ask for a PIN; set {PIN_VARIABLE}"))?;
        let login = session.login(UserType::User, Some(&pin.into()));
        login.with_context(|| format!("cannot log in to the token {token}"))?;
        Ok(TokenKey {
            session,
            label: object,
            _module: module,
        })
    }

    /// Has the token make the key, such that it can never be read out.
    pub fn generate(&self) -> Result<()> {
        let is_free = self.find(ObjectClass::PRIVATE_KEY)?.is_empty();
        ensure!(
            is_free,
            "the token has a key called {} already, and none is ever overwritten",
            self.label
        );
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
        made.map(drop)
            .context("the token cannot make an Ed25519 key")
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
        bail!("the token's key {} is not an Ed25519 key", self.label)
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
        signature.with_context(|| {
            format!(
                "the token's signature does not hold for its key {}",
                self.label
            )
        })
    }

    fn only(&self, class: ObjectClass) -> Result<ObjectHandle> {
        match self.find(class)?[..] {
            [handle] => Ok(handle),
            ref found => bail!(
                "the token has {} Ed25519 keys called {}, and needs one",
                found.len(),
                self.label
            ),
        }
    }

    fn find(&self, class: ObjectClass) -> Result<Vec<ObjectHandle>> {
        let wanted = [
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(self.label.clone().into()),
        ];
        Ok(self.session.find_objects(&wanted)?)
    }
}
