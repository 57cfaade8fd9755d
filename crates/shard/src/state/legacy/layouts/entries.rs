//! The data of a log entry: its format, a batch, and then the evidence.
//!
//! | Format | Its batch |
//! |---|---|
//! | 1 | [Whole requests](super::v1) |
//! | 2 | The [effects](Effects) of votes and opens, and then [commands](super::v2) |
//! | 3 to 5 | A [`Body`], which has the claims of references too |
//! | 6 to 8 | A [`Hint`], a [`Head`] and a [`Body`] |
//! | The trial level | The number of its opens, and then a batch of this release |
//!
//! Formats that share a layout differ in their [rules](crate::state::legacy::rules), and in the commands
//! that they can have. At the trial level the state adds up the opens. So replicas that switched at different
//! entries would write different checkpoints, as they would after a real change of the rules.

use super::{v1, v2};
use crate::state::batch::{ClaimEffect, Enveloped};
use crate::state::legacy::{FORMAT, FirstBatch};
use crate::state::stored::effects::Effects;
use crate::state::{Batch, Clocks, Command, LogIndex};
use quorate_protocol::fleet::TRIAL_LEVEL;
use quorate_protocol::stored::{Unreadable, V3, append, layouts};
use quorate_protocol::{GenerationId, Salt};
use serde::{Deserialize, Serialize};

/// The data of a log entry.
#[allow(clippy::large_enum_variant, reason = "only the log of release 0.1.0 has the small one")]
pub(in crate::state) enum Logged<'a> {
    /// An entry of the first release.
    First(FirstBatch),
    /// An entry of any later format.
    Batch { format: u8, batch: Batch, evidence: &'a [u8] },
}

impl Batch {
    /// Starts an entry. The evidence follows.
    pub fn encode(&self, format: u8, to: &mut Vec<u8>) {
        to.push(format);
        match format {
            ..=5 => encode_body(self, to),
            TRIAL_LEVEL => {
                append(&self.opens.len(), to);
                encode_with_head(self, FORMAT, to);
            }
            _ => encode_with_head(self, format, to),
        }
    }
}

impl<'a> Logged<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Unreadable> {
        let (&format, body) = bytes.split_first().ok_or(Unreadable::NoVersion)?;
        let (batch, evidence) = match format {
            0 => return Err(Unreadable::NoVersion),
            1 => return v1::decode_batch(body).map(Self::First),
            2 => v2::decode_batch(body)?,
            3..=5 => decode_body(body)?,
            6..=FORMAT => decode_with_head(body)?,
            TRIAL_LEVEL => decode_trial(body)?,
            newer => return Err(Unreadable::Newer(newer)),
        };
        Ok(Self::Batch { format, batch, evidence })
    }
}

/// The commands in the data of a log entry.
pub fn commands_in(data: &[u8]) -> Result<Vec<Command>, Unreadable> {
    Ok(match Logged::decode(data)? {
        Logged::First(batch) => batch.into_commands(),
        Logged::Batch { batch, .. } => batch.commands,
    })
}

/// Whether the data of a log entry says that it has an enactment for a [precheck](crate::state::prechecks).
/// This reads only the hint.
pub(in crate::state) fn asks_for_precheck(data: &[u8]) -> bool {
    matches!(data, [6..=FORMAT, body @ ..] if postcard::from_bytes(body) == Ok(PRECHECK))
}

/// Whether it says that it has signatures that every replica checks, which an
/// [inspection](crate::state::inspection) can do.
pub(in crate::state) fn asks_for_inspection(data: &[u8]) -> bool {
    matches!(data, [8..=FORMAT, body @ ..] if postcard::from_bytes(body) == Ok(INSPECTION))
}

/// An entry starts with this. Release 0.8.0 reads it as a range of earlier entries whose signatures it
/// may skip, so each that this release writes is an empty range.
type Hint = (LogIndex, LogIndex);
const PRECHECK: Hint = (1, 0);
/// The hint that asks for an inspection. Since format 8.
const INSPECTION: Hint = (2, 0);

/// The fields of an entry that format 5 lacks.
#[derive(Serialize, Deserialize)]
struct Head {
    salt: Option<Salt>,
    uptime_ms: u64,
    signed_for: Option<GenerationId>,
    /// The `generation_id` of its salvage. An entry has one adoption at most.
    salvaged: Option<GenerationId>,
    enveloped: Enveloped,
}

fn encode_with_head(batch: &Batch, format: u8, to: &mut Vec<u8>) {
    let salvaged = batch.commands.iter().find_map(|command| match command {
        Command::Adopt(adoption) => adoption.salvage.as_ref()?.generation_id,
        _ => None,
    });
    let Batch { salt, signed_for, .. } = *batch;
    let (uptime_ms, enveloped) = (batch.clocks.uptime_ms, batch.enveloped.clone());
    let is_large = |it: &Command| it.large_link().is_some();
    let hint = match &batch.commands {
        commands if commands.iter().any(is_large) => PRECHECK,
        commands if format >= 8 && commands.iter().any(Command::is_signed) => INSPECTION,
        _ => Hint::default(),
    };
    append(&hint, to);
    append(&Head { salt, uptime_ms, signed_for, salvaged, enveloped }, to);
    encode_body(batch, to);
}

/// Decodes a batch that has a head. Also returns the bytes that follow it.
fn decode_with_head(bytes: &[u8]) -> Result<(Batch, &[u8]), Unreadable> {
    let (_, bytes) = postcard::take_from_bytes::<Hint>(bytes)?;
    let (Head { salt, uptime_ms, signed_for, salvaged, enveloped }, rest) =
        postcard::take_from_bytes(bytes)?;
    let (mut batch, evidence) = decode_body(rest)?;
    for command in &mut batch.commands {
        if let Command::Adopt(adoption) = command
            && let Some(salvage) = &mut adoption.salvage
        {
            salvage.generation_id = salvaged;
        }
    }
    let clocks = Clocks { uptime_ms, ..batch.clocks };
    Ok((Batch { salt, clocks, signed_for, enveloped, ..batch }, evidence))
}

fn decode_trial(bytes: &[u8]) -> Result<(Batch, &[u8]), Unreadable> {
    let (opens, rest) = postcard::take_from_bytes::<usize>(bytes)?;
    let decoded = decode_with_head(rest)?;
    let fits = decoded.0.opens.len() == opens;
    fits.then_some(decoded).ok_or(Unreadable::Inconsistent("an entry miscounts its opens"))
}

layouts! {
    version 3:
    ClaimEffect => Claim,
}

#[derive(Serialize, Deserialize)]
struct Body {
    effects: Effects,
    #[serde(with = "V3")]
    claims: Vec<ClaimEffect>,
    #[serde(with = "V3")]
    commands: Vec<Command>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ClaimEffect")]
struct Claim {
    nth: u32,
    reference: quorate_protocol::Reference,
    payload: [u8; 16],
    is_taken: bool,
}

fn encode_body(batch: &Batch, to: &mut Vec<u8>) {
    let stored = Body {
        effects: Effects::of(batch),
        claims: batch.claims.clone(),
        commands: batch.commands.clone(),
    };
    append(&stored, to);
}

/// Decodes a batch's body. Also returns the bytes that follow it.
fn decode_body(bytes: &[u8]) -> Result<(Batch, &[u8]), Unreadable> {
    let (Body { effects, claims, commands }, evidence) = postcard::take_from_bytes(bytes)?;
    Ok((Batch { claims, ..effects.with(commands) }, evidence))
}
