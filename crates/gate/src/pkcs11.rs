//! Asset keys in a PKCS#11 token.
//!
//! A key's id is its vault's genesis, and its label has the vault's name. The key is made so that neither
//! can be changed, so no file on the gate's machine says whose money a key guards.
//!
//! The mark is the label of a data object, after a number. Two objects take it in turn, since a gate that
//! is killed while SoftHSM rewrites one loses that object.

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
use std::cell::RefCell;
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
    marks: RefCell<Vec<ObjectHandle>>,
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
        ensure!(marks.len() <= 2, "the token has the marks of several gates");
        let mut token = Self { session, keys: BTreeMap::new(), marks: marks.into() };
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

    /// Each with its number and its object, the older first.
    fn read_marks(&self) -> Result<Vec<(u64, Hash, ObjectHandle)>> {
        let mut marks = Vec::new();
        for &handle in &*self.marks.borrow() {
            let attributes = self.session.get_attributes(handle, &[AttributeType::Label])?;
            let [Attribute::Label(label)] = &attributes[..] else {
                bail!("the token's mark has no label")
            };
            let parts = str::from_utf8(label).ok().and_then(|it| it.split_once(' '));
            let read = parts.and_then(|(number, mark)| {
                Some((number.parse().ok()?, mark.parse().ok()?, handle))
            });
            marks.push(read.context("the token's mark is malformed")?);
        }
        marks.sort_by_key(|(number, ..)| *number);
        Ok(marks)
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
        Ok(self.read_marks()?.pop().map(|(_, mark, _)| mark))
    }

    fn set_mark(&self, mark: Hash) -> Result<()> {
        let marks = self.read_marks()?;
        let number = marks.last().map_or(0, |(number, ..)| number + 1);
        let label = Attribute::Label(format!("{number} {mark}").into());
        let set = match marks[..] {
            [(_, _, older), _, ..] => self.session.update_attributes(older, &[label]),
            _ => {
                let mut template = mark_template();
                template.extend([
                    label,
                    Attribute::Token(true),
                    Attribute::Private(true),
                    Attribute::Modifiable(true),
                ]);
                self.session
                    .create_object(&template)
                    .map(|handle| self.marks.borrow_mut().push(handle))
            }
        };
        set.context("the token did not take the record's mark")
    }
}
