//! The answer to a read of a committee.

use crate::{Epoch, Failure, Generation, GenerationId, Unknown};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A committee as it is now.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Layout", into = "Layout")]
pub struct CommitteeView {
    /// The live epoch.
    pub epoch: Arc<Epoch>,
    /// What new opens and proposals must name.
    pub generation: Generation,
    /// What they should name too. Nodes before 0.8.0 give none.
    pub generation_id: Option<GenerationId>,
    /// If this is present, act on none of its approvals.
    pub revocation: Option<Revocation>,
}

/// A revocation that no epoch shows yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Revocation {
    /// It waits out a delay or was cut short in it, or a reported key was removed without one. It holds approvals as a freeze does.
    Unfinished,
    /// There may be one. Only the shard can tell, and this answer is from the rest of the fleet.
    Unknown,
    /// A restore may have lost one. It holds approvals until a rotation pardons `fingerprint:0000000000000000`.
    Lost,
}

impl Revocation {
    /// Whether what a read has `shown` holds its committee's approvals. If this fails, read again.
    pub fn holds(shown: Option<Self>) -> Result<bool, Failure> {
        let reason = "only its shard can tell whether a revocation waits, and that did not answer";
        match shown {
            Some(Self::Unknown) => Err(Unknown::Disconnected { reason: reason.into() }.into()),
            known => Ok(known.is_some()),
        }
    }
}

/// How nodes send a [`CommitteeView`] to each other.
#[derive(Serialize, Deserialize)]
struct Layout(Arc<Epoch>, Generation, Rest);

/// The first two have the bytes of level 6's optional id.
#[derive(Serialize, Deserialize)]
enum Rest {
    Nothing,
    Id(GenerationId),
    Revocation(Option<GenerationId>, Revocation),
}

impl From<CommitteeView> for Layout {
    fn from(CommitteeView { epoch, generation, generation_id, revocation }: CommitteeView) -> Self {
        let plain = generation_id.map_or(Rest::Nothing, Rest::Id);
        Self(epoch, generation, revocation.map_or(plain, |it| Rest::Revocation(generation_id, it)))
    }
}

impl From<Layout> for CommitteeView {
    fn from(Layout(epoch, generation, rest): Layout) -> Self {
        let (generation_id, revocation) = match rest {
            Rest::Nothing => (None, None),
            Rest::Id(id) => (Some(id), None),
            Rest::Revocation(id, revocation) => (id, Some(revocation)),
        };
        Self { epoch, generation, generation_id, revocation }
    }
}
