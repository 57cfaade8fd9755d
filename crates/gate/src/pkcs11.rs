//! Asset keys in a PKCS#11 token.
//!
//! A key's id is its vault's genesis, and its label has the vault's name. The key is made so that neither
//! can be changed, so no file on the gate's machine says whose money a key guards. The mark is the label of
//! a data object, since tokens let a label change where they may not let a value.

use crate::{AssetKey, Token};
use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::mechanism::Mechanism;
use cryptoki::object::{Attribute, AttributeType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use k256::ecdsa::VerifyingKey;
use quorate_crypto::Hash;
use quorate_protocol::Name;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;

const KEY_PREFIX: &str = "quorate vault ";
const APPLICATION: &[u8] = b"quorate-gate";
/// The object identifier of secp256k1, in DER.
const CURVE: [u8; 7] = [0x06, 0x05, 0x2b, 0x81, 0x04, 0x00, 0x0a];
const POINT_BYTES: usize = 65;

/// A session with a token, in which its user has logged in.
pub struct Pkcs11Token {
    session: Session,
    /// With the handle of the private half, by genesis.
    keys: BTreeMap<Hash, (AssetKey, ObjectHandle)>,
    mark: Cell<Option<ObjectHandle>>,
}

impl Pkcs11Token {
    /// Loads the vendor's `module`, and logs in to the token that has this `label`.
    pub fn open(module: &Path, label: &str, pin: &str) -> Result<Self> {
        let library = Pkcs11::new(module)
            .with_context(|| format!("cannot load the PKCS#11 module {}", module.display()))?;
        library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let mut slots = library.get_slots_with_initialized_token()?;
        slots.retain(|slot| library.get_token_info(*slot).is_ok_and(|it| it.label() == label));
        let [slot] = slots[..] else {
            bail!("{} tokens have the label {label:?}, and the gate needs exactly one", slots.len())
        };
        let session = library.open_rw_session(slot)?;
        let pin = AuthPin::new(pin.into());
        session.login(UserType::User, Some(&pin)).context("cannot log in to the token")?;
        let marks = session.find_objects(&mark_template())?;
        ensure!(marks.len() <= 1, "the token has the marks of several gates");
        let mut token =
            Self { session, keys: BTreeMap::new(), mark: marks.first().copied().into() };
        token.read_keys()?;
        Ok(token)
    }

    /// Makes an asset key for a vault, unless it has one already.
    pub fn add(&mut self, vault: Name, genesis: Hash) -> Result<AssetKey> {
        if let Some((key, _)) =
            self.keys.values().find(|(it, _)| it.vault == vault || it.genesis == genesis)
        {
            let is_same = (key.vault, key.genesis) == (vault, genesis);
            ensure!(
                is_same,
                "the token already has a key for {} with genesis {}",
                key.vault,
                key.genesis
            );
            return Ok(*key);
        }
        let both = [
            Attribute::Token(true),
            Attribute::Modifiable(false),
            Attribute::Id(genesis.0.into()),
            Attribute::Label(format!("{KEY_PREFIX}{vault}").into()),
        ];
        let public = [Attribute::EcParams(CURVE.into()), Attribute::Verify(true)];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Copyable(false),
            Attribute::Sign(true),
        ];
        let (public, private) = ([&public[..], &both].concat(), [&private[..], &both].concat());
        let made = self.session.generate_key_pair(&Mechanism::EccKeyPairGen, &public, &private);
        let (public, private) = made.context("the token cannot make a key of secp256k1")?;
        let key = AssetKey { vault, genesis, public: self.point(public)? };
        self.keys.insert(genesis, (key, private));
        Ok(key)
    }

    fn read_keys(&mut self) -> Result<()> {
        let mut publics = self.halves(ObjectClass::PUBLIC_KEY)?;
        for (genesis, (vault, private)) in self.halves(ObjectClass::PRIVATE_KEY)? {
            let public = publics.remove(&genesis);
            let (_, public) =
                public.with_context(|| format!("the token lacks the public key of {vault}"))?;
            self.keys.insert(
                genesis,
                (AssetKey { vault, genesis, public: self.point(public)? }, private),
            );
        }
        Ok(())
    }

    /// The gate's keys of one class. The token may hold others, which are passed over.
    fn halves(&self, class: ObjectClass) -> Result<BTreeMap<Hash, (Name, ObjectHandle)>> {
        let mut found = BTreeMap::new();
        for handle in self.session.find_objects(&[Attribute::Class(class)])? {
            let attributes =
                self.session.get_attributes(handle, &[AttributeType::Label, AttributeType::Id])?;
            let [Attribute::Label(label), Attribute::Id(id)] = &attributes[..] else { continue };
            let Some(name) = label.strip_prefix(KEY_PREFIX.as_bytes()) else { continue };
            let vault = Name::from_ascii(name).context("an asset key's label names no vault")?;
            let genesis =
                id[..].try_into().with_context(|| format!("the key of {vault} has no genesis"))?;
            let is_new = found.insert(Hash(genesis), (vault, handle)).is_none();
            ensure!(is_new, "the token has two keys for {vault}");
        }
        Ok(found)
    }

    fn point(&self, public: ObjectHandle) -> Result<VerifyingKey> {
        let attributes = self.session.get_attributes(public, &[AttributeType::EcPoint])?;
        let [Attribute::EcPoint(wrapped)] = &attributes[..] else {
            bail!("an asset key has no point")
        };
        // The point comes after the header of an octet string.
        let point =
            wrapped.last_chunk::<POINT_BYTES>().context("an asset key's point is too short")?;
        VerifyingKey::from_sec1_bytes(point).context("an asset key is not on secp256k1")
    }
}

fn mark_template() -> Vec<Attribute> {
    vec![Attribute::Class(ObjectClass::DATA), Attribute::Application(APPLICATION.into())]
}

impl Token for Pkcs11Token {
    fn keys(&self) -> Vec<AssetKey> {
        self.keys.values().map(|(key, _)| *key).collect()
    }

    fn sign(&self, genesis: Hash, digest: &[u8; 32]) -> Result<[u8; 64]> {
        let (_, private) = self.keys.get(&genesis).context("the token has no such key")?;
        let signature = self.session.sign(&Mechanism::Ecdsa, *private, digest);
        signature.context("the token did not sign")?[..]
            .try_into()
            .context("the token's signature is malformed")
    }

    fn mark(&self) -> Result<Option<Hash>> {
        let Some(handle) = self.mark.get() else { return Ok(None) };
        let attributes = self.session.get_attributes(handle, &[AttributeType::Label])?;
        let [Attribute::Label(label)] = &attributes[..] else {
            bail!("the token's mark has no label")
        };
        let mark = String::from_utf8_lossy(label).parse().ok();
        mark.map(Some).context("the token's mark is malformed")
    }

    fn set_mark(&self, mark: Hash) -> Result<()> {
        let label = Attribute::Label(mark.to_string().into());
        let set = match self.mark.get() {
            Some(handle) => self.session.update_attributes(handle, &[label]),
            None => {
                let mut template = mark_template();
                template.extend([
                    label,
                    Attribute::Token(true),
                    Attribute::Private(true),
                    Attribute::Modifiable(true),
                ]);
                self.session.create_object(&template).map(|handle| self.mark.set(Some(handle)))
            }
        };
        set.context("the token did not take the record's mark")
    }
}
