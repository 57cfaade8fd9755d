//! Replaces or revokes one key, in every committee that holds it. Begin with a [`Planner`].
//!
//! Committees share nothing, so each has its own [`Plan`] and its own result. A plan looks at what
//! is pending before it proposes, which makes a retirement safe to run again and the same for everyone.

mod admissions;
mod first;
mod forms;
mod lanes;
mod left;
mod plan;
mod run;
mod scope;
mod seats;
mod steps;
mod trail;
mod waves;

pub use admissions::{Admission, Admissions};
pub use forms::OtherForms;
pub use left::Left;
pub use plan::{Plan, Skipped, Warning};
pub use quorate_client::retirement::Retirement;
pub use steps::Steps;
pub use trail::{Row, Trail};

use crate::Session;
use crate::error::usage;
use crate::signing::{Done, Signable, Signing};
use anyhow::{Result, ensure};
use quorate_crypto::PublicKey;
use quorate_protocol::{Millis, Name, ShardId};
use std::collections::BTreeSet;

/// Decides whether a retirement's signatures are made.
pub trait Reviewer {
    /// Is shown what would be signed, and its warnings. There may be nothing to sign.
    fn review(&self, planner: &Planner<'_>, plans: &[&Plan], opposed: &[Admission]);
    /// Fails, as with [`Stop::Declined`](crate::error::Stop::Declined), unless what was last shown may be signed.
    fn confirm(&self, planner: &Planner<'_>, question: Question) -> Result<()>;
}

/// What a [`Reviewer`] is asked.
#[derive(Debug, Clone, Copy)]
pub struct Question {
    /// In how many committees our keys would sign.
    pub committees: usize,
    /// A yes also allows the votes against the key that are found to be needed later.
    pub covers_later_votes: bool,
}

/// The choices of a retirement, beyond its goal.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// Also reject the open decisions that the key opened.
    pub reject_opened: bool,
    /// Also mark it in these committees, where it has no seat.
    pub also_in: Vec<Name>,
    /// How long new proposals stay open.
    pub life_ms: Option<Millis>,
}

/// One key's retirement. It can be [carried out](Self::carry_out), or [drafted](Self::draft) for a file.
pub struct Planner<'a> {
    /// What is to become of the key.
    pub goal: Retirement,
    /// As they were given.
    pub options: Options,
    session: &'a Session,
    reviewer: &'a dyn Reviewer,
    /// Who will sign. Unknown if the plan goes to a file.
    keys: Option<Vec<PublicKey>>,
}

impl<'a> Planner<'a> {
    /// It opens the session's keys, unless the signing is by file.
    pub fn new(
        session: &'a Session,
        goal: Retirement,
        options: Options,
        signing: Signing,
        reviewer: &'a dyn Reviewer,
    ) -> Result<Self> {
        ensure!(goal.heir != Some(goal.old), usage("the two keys are the same"));
        let keys = (signing == Signing::Now).then(|| session.signing_keys()).transpose()?;
        Ok(Self { goal, options, session, reviewer, keys })
    }

    /// When its items are signed.
    pub fn signing(&self) -> Signing {
        if self.keys.is_some() { Signing::Now } else { Signing::ByFile }
    }

    /// Shows what would be signed, and returns in how many committees.
    fn review(&self, plans: &[&Plan], opposed: &[Admission]) -> usize {
        self.reviewer.review(self, plans, opposed);
        let busy =
            plans.iter().filter(|it| it.items().next().is_some()).map(|it| it.live.committee());
        BTreeSet::from_iter(busy.chain(opposed.iter().map(Admission::committee))).len()
    }
}

/// What a retirement has done, and what it has not.
///
/// The key is harmless only if it has no [way in](Left::ways_in), no committee is [unstopped](Left::unstopped),
/// and nothing was unreachable, unexamined or hidden by a scope.
#[must_use]
pub struct Retired {
    /// Each committee in which the key sits or once sat, in the order of their names.
    pub committees: Vec<(Name, Result<Steps>)>,
    /// Our votes against proposals that would give it power.
    pub opposition: Vec<(Name, Result<Done>)>,
    /// What a last look has found.
    pub left: Left,
    /// Shards that did not answer.
    pub unreachable: Vec<ShardId>,
    /// Why other seats could not be read. Those of the last look are in [`Admissions::unexamined`].
    pub unexamined: Vec<anyhow::Error>,
    /// The credential's scope hides some committees, which were not searched.
    pub is_scoped: bool,
}

/// What a retirement by file needs signed, and what that leaves out.
#[must_use]
pub struct Drafted {
    /// For a [`Bundle`](crate::signing::Bundle).
    pub items: Vec<Signable>,
    /// Each committee in which the key sits or once sat, in the order of their names.
    pub committees: Vec<(Name, Result<Plan>)>,
    /// Proposals that would give it power, and that no vote can stop.
    pub unopposed: Vec<Admission>,
    /// Shards that did not answer.
    pub unreachable: BTreeSet<ShardId>,
    /// Why other seats or proposals could not be read.
    pub unexamined: Vec<anyhow::Error>,
    /// The credential's scope hides some committees, which were not searched.
    pub is_scoped: bool,
}
