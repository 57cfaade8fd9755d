//! What a session tells of its work, for a program that shows it to a person.

use quorate_protocol::{Epoch, EpochNumber, Name};

/// Hears what no result says. A session that has none works the same.
pub trait Observer: Send + Sync {
    /// Something has happened beside the call's own work.
    fn notice(&self, notice: Notice<'_>);
    /// Work begins that may take a while, in so many steps if that is known.
    fn begin(&self, task: Task, steps: Option<usize>) -> Box<dyn Progress>;
}

/// A [`Task`] under way. It is dropped when the task ends.
pub trait Progress: Send + Sync {
    /// One more step is done.
    fn advance(&self);
}

/// Something that a person may want to know, and that is no failure of the call.
#[derive(Debug)]
pub enum Notice<'a> {
    /// The genesis of this epoch is pinned, although nobody has vouched for it.
    FirstUse(&'a Epoch),
    /// A search of all committees begins, and the credential's scope hides some.
    ScopedSearch,
    /// New nodes could not be written to the cluster file. Clients follow the roster all the same.
    ClusterFileUnchanged(&'a anyhow::Error),
}

/// Work that may take long enough to show.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Task {
    /// Verifies so many epochs that follow a committee's pin.
    VerifyingEpochs(Name, EpochNumber),
    /// Verifies a committee's chain from its genesis.
    VerifyingChain(Name),
    /// Looks for the ids that start with some digits.
    SearchingHistory,
    /// Sends signed items.
    Submitting,
    /// Writes pins.
    Pinning,
    /// Calls nodes that are thought to be down.
    ProbingNodes,
    /// Compares a list of committees with the live ones.
    ComparingCommittees,
    /// Lists committees' open proposals.
    ListingProposals,
    /// Verifies the proposals that may give a retiring key power.
    CheckingProposals,
    /// Plans a key's retirement in each committee.
    CheckingCommittees,
    /// Reads what a retirement has left undone.
    CheckingAgain,
    /// Looks for the seats that a key once had.
    ReadingChains,
    /// Looks for all that a key has signed.
    ReadingHistories,
    /// Votes against the proposals that would give a stolen key power.
    Opposing,
    /// Signs and sends the steps of a key's retirement.
    Signing,
    /// Waits for other members to report a key, in so many committees.
    AwaitingReports(usize),
}

pub(crate) struct Nobody;

impl Observer for Nobody {
    fn notice(&self, _: Notice<'_>) {}

    fn begin(&self, _: Task, _: Option<usize>) -> Box<dyn Progress> {
        Box::new(Self)
    }
}

impl Progress for Nobody {
    fn advance(&self) {}
}
