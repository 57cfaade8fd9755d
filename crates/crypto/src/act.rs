//! What a member's message does, read back from its bytes.
//!
//! `quorate-protocol` writes these bytes. They are read here so that a signature's verdict needs only
//! its key and its message, and no caller can forget to check what a wallet showed or a batch holds.

use crate::reader::Reader;
use crate::{Algorithm, Hash, PublicKey};

const HASH_BYTES: usize = size_of::<Hash>();
const ID_BYTES: usize = HASH_BYTES + 8;

/// `action` is the words that a wallet displays.
pub(crate) enum Act<'a> {
    /// An open, or a vote on a decision.
    Decide {
        action: &'static str,
        id: &'a [u8],
    },
    /// A rejection of a decision that says why.
    Object {
        id: &'a [u8],
        reason: &'a str,
    },
    /// A proposal, or a vote on one.
    Rotate {
        action: &'static str,
        id: &'a [u8],
    },
    Found {
        genesis: &'a [u8],
    },
    Report {
        stolen: PublicKey,
    },
    Order {
        hash: &'a [u8],
    },
    Batch {
        count: u64,
        root: &'a [u8],
    },
}

impl<'a> Act<'a> {
    pub fn of(message: &'a [u8]) -> Option<Self> {
        let mut from = Reader(message.strip_prefix(b"quorate/1/")?);
        let tag = from.raw(from.0.iter().position(|byte| *byte == 0)? + 1)?;
        let act = match tag {
            b"open\0" => Self::Decide { action: "open", id: from.raw(ID_BYTES)? },
            b"propose\0" => Self::Rotate { action: "propose", id: from.raw(ID_BYTES)? },
            b"vote\0" => Self::vote(&mut from)?,
            b"reasoned-vote\0" => {
                let (_epoch, id) = (from.raw(HASH_BYTES)?, from.raw(ID_BYTES)?);
                Self::Object { id, reason: crate::reason::read(&mut from)? }
            }
            b"found\0" => Self::Found { genesis: from.raw(HASH_BYTES)? },
            b"report\0" => {
                let (_genesis, _since) = (from.raw(HASH_BYTES)?, from.number()?);
                let stolen = read_key(&mut from)?;
                let _pardon = if from.0.is_empty() { &[] } else { from.raw(HASH_BYTES)? };
                Self::Report { stolen }
            }
            b"order\0" => Self::Order { hash: from.raw(HASH_BYTES)? },
            b"batch\0" => Self::Batch { count: from.number()?, root: from.raw(HASH_BYTES)? },
            _ => return None,
        };
        from.0.is_empty().then_some(act)
    }

    fn vote(from: &mut Reader<'a>) -> Option<Self> {
        let (subject, _epoch) = (from.raw(1)?, from.raw(HASH_BYTES)?);
        let (id, choice) = (from.raw(ID_BYTES)?, from.raw(1)?);
        Some(match (subject[0], choice[0]) {
            (1, 1) => Self::Decide { action: "approve", id },
            (1, 2) => Self::Decide { action: "reject", id },
            (1, 3) => Self::Decide { action: "withdraw", id },
            (2, 1) => Self::Rotate { action: "approve proposal", id },
            (2, 2) => Self::Rotate { action: "reject proposal", id },
            (2, 3) => Self::Rotate { action: "withdraw proposal", id },
            (2, 4) => Self::Rotate { action: "veto proposal", id },
            _ => return None,
        })
    }

    /// Whether a batch may hold it. A device shows only a batch's root, so no payment can be in one.
    pub fn is_governance(&self) -> bool {
        matches!(self, Self::Rotate { .. } | Self::Found { .. } | Self::Report { .. })
    }
}

/// The fields of an open that a wallet displays. An absent one is empty.
pub(crate) struct OpenFields<'a> {
    pub committee: &'a [u8],
    pub reference: &'a [u8],
    pub rule: &'a [u8],
    pub payload: &'a [u8],
}

impl<'a> OpenFields<'a> {
    /// Nothing unless `canonical` is the open that has this `id`.
    pub fn of(canonical: &'a [u8], id: &[u8]) -> Option<Self> {
        Self::read(canonical).filter(|_| id.starts_with(&Hash::of(canonical).0))
    }

    pub fn read(canonical: &'a [u8]) -> Option<Self> {
        const HAS_GENERATION_ID: u64 = 1 << 16;
        const GENERATION_ID_BYTES: usize = 16;
        const NONCE_AND_TIMES_BYTES: usize = 16 + 8 + 8;
        let mut from = Reader(canonical);
        let rule = match from.skip(b"quorate/1/ruled-decision\0") {
            true => from.bytes()?,
            false => from.skip(b"quorate/1/decision\0").then_some(&[][..])?,
        };
        let (committee, _genesis) = (from.bytes()?, from.raw(HASH_BYTES)?);
        let _opener = read_key(&mut from)?;
        if from.number()? >= HAS_GENERATION_ID {
            from.raw(GENERATION_ID_BYTES)?;
        }
        from.raw(NONCE_AND_TIMES_BYTES)?;
        let payload = from.bytes()?;
        let reference = if from.0.is_empty() { &[] } else { from.bytes()? };
        from.0.is_empty().then_some(Self { committee, reference, rule, payload })
    }
}

fn read_key(from: &mut Reader<'_>) -> Option<PublicKey> {
    let algorithm = Algorithm::ALL.into_iter().find(|it| from.skip(&[*it as u8]))?;
    PublicKey::from_bytes(from.raw(algorithm.key_bytes())?).ok()
}
