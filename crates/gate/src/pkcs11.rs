//! The gate's keys in a PKCS#11 token.
//!
//! An asset key's id is its vault's genesis, and its label has the vault's name. The key is made so that neither
//! can be changed, so no file on the gate's machine says whose money a key guards.
//!
//! PKCS#11 has no transactions, so an interrupted `add` can leave either half of a key, or a key with no value.
//! An account therefore exists only if its private key has just signed, and its address comes from those
//! signatures. Public objects are never read, and nothing is ever deleted.
//!
//! A key as a member is of P-256, and its label has a number that counts up. It is proved in the same way.
//!
//! The mark is the label of a data object, after a number. Two objects take it in turn, since a gate that
//! is killed while SoftHSM rewrites one loses that object.

use crate::{AssetKey, Token, address_of};
use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::object::{Attribute, AttributeType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use k256::ecdsa::{RecoveryId, VerifyingKey};
use nix::sys::signal::{SigSet, SigmaskHow};
use quorate_crypto::{Hash, PublicKey, Signature};
use quorate_protocol::Name;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

const KEY_PREFIX: &str = "quorate vault ";
const MEMBER_PREFIX: &str = "quorate member ";
const APPLICATION: &[u8] = b"quorate-gate";
/// What a key signs to show its address. Nobody knows a transaction that has either as its hash.
const PROOFS: [&[u8; 32]; 2] =
    [b"quorate/1/asset-key-can-sign/1\0\0", b"quorate/1/asset-key-can-sign/2\0\0"];

/// The public half of a key on one curve.
trait Public: PartialEq + Sized {
    const CURVE_NAME: &str;
    /// The curve's object identifier, in DER.
    const CURVE: &[u8];

    /// One of the two keys that fit a signature.
    fn recover(digest: &[u8; 32], signature: &[u8; 64], id: RecoveryId) -> Result<Self>;
}

impl Public for VerifyingKey {
    const CURVE_NAME: &str = "secp256k1";
    const CURVE: &[u8] = &[0x06, 0x05, 0x2b, 0x81, 0x04, 0x00, 0x0a];

    fn recover(digest: &[u8; 32], signature: &[u8; 64], id: RecoveryId) -> Result<Self> {
        let signature = k256::ecdsa::Signature::from_slice(signature)?.normalize_s();
        Ok(Self::recover_from_prehash(digest, &signature, id)?)
    }
}

impl Public for PublicKey {
    const CURVE_NAME: &str = "P-256";
    const CURVE: &[u8] = &[0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07];

    fn recover(digest: &[u8; 32], signature: &[u8; 64], id: RecoveryId) -> Result<Self> {
        let signature = p256::ecdsa::Signature::from_slice(signature)?;
        let key = p256::ecdsa::VerifyingKey::recover_from_prehash(digest, &signature, id)?;
        Ok(Self::from_sec1(&key.to_sec1_bytes())?)
    }
}

/// The token has refused the PIN, or has one try left. Trying again could only lock it.
#[derive(Debug)]
pub struct PinRefused(&'static str);

impl fmt::Display for PinRefused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "cannot log in to the token, {}", self.0)
    }
}

impl std::error::Error for PinRefused {}

/// A session with a token, in which its user has logged in.
pub struct Pkcs11Token {
    session: Session,
    /// Every key that has signed since the token was opened, with its handle.
    proven: Vec<(AssetKey, ObjectHandle)>,
    /// The vaults that have a key which cannot sign, as an interrupted `add` leaves.
    broken: BTreeSet<Name>,
    /// The keys as a member, by number, each with its public half if it has signed.
    members: Vec<(u64, Option<PublicKey>, ObjectHandle)>,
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
        let session = log_in(&library, slot, pin)?;
        let marks = session.find_objects(&mark_template())?;
        ensure!(marks.len() <= 2, "the token has the marks of several gates");
        let (mut proven, mut broken, mut members) = (Vec::new(), BTreeSet::new(), Vec::new());
        for (purpose, handle) in labelled_keys(&session)? {
            match purpose {
                Purpose::Asset(vault, genesis) => {
                    match examine(&library, slot, &session, handle)? {
                        Some(public) => proven.push((AssetKey { vault, genesis, public }, handle)),
                        None => _ = broken.insert(vault),
                    }
                }
                Purpose::Member(number) => {
                    members.push((number, examine(&library, slot, &session, handle)?, handle))
                }
            }
        }
        members.sort_by_key(|(number, key, _)| (*number, *key));
        Ok(Self { session, proven, broken, members, marks: marks.into() })
    }

    /// Makes another key as a member, which is then the newest.
    pub fn add_member_key(&mut self) -> Result<PublicKey> {
        let number = self.members.last().map_or(1, |(newest, ..)| newest + 1);
        let lasting = [
            Attribute::Token(true),
            Attribute::Id(number.to_be_bytes().into()),
            Attribute::Label(format!("{MEMBER_PREFIX}{number}").into()),
        ];
        let handle = generate::<PublicKey>(&self.session, &lasting)?;
        let key = prove(&self.session, handle).context("the new key cannot sign")?;
        self.members.push((number, Some(key), handle));
        Ok(key)
    }

    /// Makes an asset key for a vault, unless it has one already that signs.
    pub fn add(&mut self, vault: Name, genesis: Hash) -> Result<AssetKey> {
        let found = Vec::from_iter(self.rivals(vault, genesis));
        match found[..] {
            [] => {}
            [key] if (key.vault, key.genesis) == (vault, genesis) => return Ok(key),
            [key] => {
                bail!("the token already has a key for {} with genesis {}", key.vault, key.genesis)
            }
            _ => bail!(ambiguity(vault, &found)),
        }
        let lasting = [
            Attribute::Token(true),
            Attribute::Id(genesis.0.into()),
            Attribute::Label(format!("{KEY_PREFIX}{vault}").into()),
        ];
        let handle = generate::<VerifyingKey>(&self.session, &lasting)?;
        let public = prove(&self.session, handle).context("the new key cannot sign")?;
        let key = AssetKey { vault, genesis, public };
        self.proven.push((key, handle));
        Ok(key)
    }

    /// In words, each vault that has keys in the token and no account. The gate serves the others.
    pub fn troubles(&self) -> BTreeSet<String> {
        let lacking =
            self.broken.iter().filter(|vault| self.proven.iter().all(|it| it.0.vault != **vault));
        let lacking = lacking.map(|vault| {
            format!(
                "the key of {vault} cannot sign. If its address was ever funded, restore the token. \
                 If its `add` was interrupted, run that again"
            )
        });
        let doubled = self.proven.iter().filter_map(|(key, _)| {
            let found = Vec::from_iter(self.rivals(key.vault, key.genesis));
            (found.len() > 1).then(|| ambiguity(key.vault, &found))
        });
        lacking.chain(doubled).collect()
    }

    /// The keys that have this name or this genesis.
    fn rivals(&self, vault: Name, genesis: Hash) -> impl Iterator<Item = AssetKey> {
        let keys = self.proven.iter().map(|(key, _)| *key);
        keys.filter(move |it| it.vault == vault || it.genesis == genesis)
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
}

fn log_in(library: &Pkcs11, slot: Slot, pin: &str) -> Result<Session> {
    // Whatever restarts the gate may ignore its exit code.
    ensure!(
        !library.get_token_info(slot)?.user_pin_final_try(),
        PinRefused(
            "since one more wrong PIN would lock it. Log in once with its vendor's tool, and check `pin_file`"
        )
    );
    let session = library.open_rw_session(slot)?;
    // A login makes SoftHSM empty and rewrite the file without which no key can be read, so signals must wait.
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let login = session.login(UserType::User, Some(&AuthPin::new(pin.into())));
    before.thread_set_mask()?;
    match login {
        Ok(()) => Ok(session),
        Err(Error::Pkcs11(RvError::PinLocked, _)) => bail!(PinRefused("since its PIN is locked")),
        Err(Error::Pkcs11(
            RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
            _,
        )) => {
            bail!(PinRefused("since it refuses the PIN in `pin_file`"))
        }
        Err(fault) => Err(fault).context("cannot log in to the token"),
    }
}

enum Purpose {
    Asset(Name, Hash),
    Member(u64),
}

/// The private keys that have the gate's labels. The token may hold others, which are passed over.
fn labelled_keys(session: &Session) -> Result<Vec<(Purpose, ObjectHandle)>> {
    let mut found = Vec::new();
    for handle in session.find_objects(&[Attribute::Class(ObjectClass::PRIVATE_KEY)])? {
        let attributes =
            session.get_attributes(handle, &[AttributeType::Label, AttributeType::Id])?;
        let [Attribute::Label(label), Attribute::Id(id)] = &attributes[..] else { continue };
        let vault = label.strip_prefix(KEY_PREFIX.as_bytes()).and_then(Name::from_ascii);
        let number = str::from_utf8(label).ok().and_then(|it| it.strip_prefix(MEMBER_PREFIX));
        if let (Some(vault), Ok(genesis)) = (vault, id[..].try_into()) {
            found.push((Purpose::Asset(vault, Hash(genesis)), handle));
        } else if let Some(Ok(number)) = number.map(str::parse) {
            found.push((Purpose::Member(number), handle));
        }
    }
    Ok(found)
}

/// Makes a key whose halves also have these attributes, and returns the private one.
fn generate<K: Public>(session: &Session, both: &[Attribute]) -> Result<ObjectHandle> {
    let public = [
        Attribute::Modifiable(false),
        Attribute::EcParams(K::CURVE.into()),
        Attribute::Verify(true),
    ];
    let private = [
        Attribute::Modifiable(false),
        Attribute::Private(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
        Attribute::Copyable(false),
        Attribute::Sign(true),
    ];
    let (public, private) = ([&public[..], both].concat(), [&private[..], both].concat());
    let made = session.generate_key_pair(&Mechanism::EccKeyPairGen, &public, &private);
    Ok(made.with_context(|| format!("the token cannot make a key of {}", K::CURVE_NAME))?.1)
}

fn sign(session: &Session, key: ObjectHandle, digest: &[u8; 32]) -> Result<[u8; 64]> {
    let signature = session.sign(&Mechanism::Ecdsa, key, digest);
    signature.context("the token did not sign")?[..]
        .try_into()
        .context("the token's signature is malformed")
}

/// The public half of a key, from its signatures. Any one signature fits two keys, so a second picks one.
fn prove<K: Public>(session: &Session, key: ObjectHandle) -> Result<K> {
    let signers = |digest: &[u8; 32]| {
        let signature = sign(session, key, digest)?;
        let recover = |is_odd| K::recover(digest, &signature, RecoveryId::new(is_odd, false));
        anyhow::Ok([recover(false)?, recover(true)?])
    };
    let (first, second) = (signers(PROOFS[0])?, signers(PROOFS[1])?);
    first.into_iter().find(|it| second.contains(it)).context("its signatures are not of one key")
}

/// The public half of a key, unless the key is broken. A passing fault must not give a funded vault a second key.
/// So a key is broken only if it fails again in a new session, in which a throwaway key signs before and after it.
fn examine<K: Public>(
    library: &Pkcs11,
    slot: Slot,
    session: &Session,
    key: ObjectHandle,
) -> Result<Option<K>> {
    if let Ok(public) = prove(session, key) {
        return Ok(Some(public));
    }
    let session = library.open_rw_session(slot)?;
    let throwaway = generate::<K>(&session, &[Attribute::Token(false)])?;
    prove::<K>(&session, throwaway)?;
    let public = prove(&session, key).ok();
    prove::<K>(&session, throwaway).map(|_| public)
}

fn ambiguity(vault: Name, keys: &[AssetKey]) -> String {
    let addresses = BTreeSet::from_iter(keys.iter().map(|it| address_of(&it.public).to_string()));
    format!(
        "the token has several keys for {vault}, with the addresses {}. It is held until only the funded one is left",
        Vec::from_iter(addresses).join(" and ")
    )
}

fn mark_template() -> Vec<Attribute> {
    vec![Attribute::Class(ObjectClass::DATA), Attribute::Application(APPLICATION.into())]
}

impl Token for Pkcs11Token {
    fn keys(&self) -> Vec<AssetKey> {
        let keys = self.proven.iter().map(|(key, _)| *key);
        keys.filter(|it| self.rivals(it.vault, it.genesis).count() == 1).collect()
    }

    fn sign(&self, genesis: Hash, digest: &[u8; 32]) -> Result<[u8; 64]> {
        let found = self.proven.iter().find(|(key, _)| key.genesis == genesis);
        sign(&self.session, found.context("the token has no such key")?.1, digest)
    }

    fn member_keys(&self) -> Vec<PublicKey> {
        self.members.iter().filter_map(|(_, key, _)| *key).collect()
    }

    fn sign_as_member(&self, key: &PublicKey, message: &[u8]) -> Result<Signature> {
        let found = self.members.iter().find(|it| it.1 == Some(*key));
        let handle = found.context("the token has no such key")?.2;
        sign(&self.session, handle, &Hash::of(message).0).map(Signature::from)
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
