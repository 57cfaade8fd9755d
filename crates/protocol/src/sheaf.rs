//! One shard's votes on decisions and small opens, which travel as one request.
//!
//! A sheaf is routed, forwarded, retried, queued and timed out whole, so the thread that runs the shards
//! touches a row only to judge it. Its rows are ordinary [`Request`]s, and the same code judges them.
//! A row that needs more than an answer from memory is told to come [again](Verdict::Again), by itself.

use crate::reply::Tally;
use crate::{Answer, Id, NodeId, Reply, Request, Response, ShardId, Subject, Verified};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The rows of one sheaf.
pub const MAX_ROWS: usize = 256;
/// An open with a larger payload travels alone, and takes its turn at the leader.
pub const MAX_ROW_PAYLOAD_BYTES: usize = 512;

/// Requests whose signatures are valid. Only [`admit_bound`](crate::admit_bound) and [`Verified`] ones make it.
#[derive(Debug, Serialize, Deserialize)]
#[serde(try_from = "Sent")]
pub struct Sheaf {
    shard: ShardId,
    rows: Vec<Request>,
    /// Those of its opens, by row. They and the tickets stay on the node where it entered.
    #[serde(skip)]
    ids: Vec<(usize, Id)>,
    #[serde(skip)]
    tickets: Vec<u64>,
}

#[derive(Deserialize)]
struct Sent {
    shard: ShardId,
    rows: Vec<Request>,
}

impl TryFrom<Sent> for Sheaf {
    type Error = &'static str;

    fn try_from(Sent { shard, rows }: Sent) -> Result<Self, Self::Error> {
        let is_sheaf = (1..=MAX_ROWS).contains(&rows.len()) && rows.iter().all(Self::takes);
        let sheaf = Self { shard, rows, ids: Vec::new(), tickets: Vec::new() };
        is_sheaf
            .then_some(sheaf)
            .ok_or("a sheaf has a row that must travel alone, none, or too many")
    }
}

impl Sheaf {
    /// Whether a request of this kind may be a row.
    #[inline]
    pub fn takes(request: &Request) -> bool {
        match request {
            Request::Vote(vote) => vote.subject == Subject::Decision && vote.signature.is_bare(),
            Request::Open(open) => {
                open.signature.is_bare()
                    && open.body.reference.is_none()
                    && open.body.payload.0.len() <= MAX_ROW_PAYLOAD_BYTES
            }
            _ => false,
        }
    }

    /// Binds requests for `shard`, each with its ticket.
    ///
    /// # Panics
    ///
    /// Unless it [takes](Self::takes) each, and they are from one to [`MAX_ROWS`].
    pub fn bind(shard: ShardId, requests: Vec<(u64, Verified)>) -> Self {
        let (tickets, rows) = requests.into_iter().map(|(to, it)| (to, it.into_request())).unzip();
        Self { tickets, ..Self::try_from(Sent { shard, rows }).expect("they make a sheaf") }
    }

    pub(crate) fn with_capacity(shard: ShardId, rows: usize) -> Self {
        let (rows, tickets) = (Vec::with_capacity(rows), Vec::with_capacity(rows));
        Self { shard, rows, ids: Vec::new(), tickets }
    }

    #[inline]
    pub(crate) fn push(&mut self, ticket: u64, request: Request, id: Option<Id>) {
        self.ids.extend(id.map(|id| (self.rows.len(), id)));
        self.tickets.push(ticket);
        self.rows.push(request);
    }

    /// The one that all its rows are for.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// There is at least one.
    pub fn rows(&self) -> &[Request] {
        &self.rows
    }

    /// The ids of opens that need not be computed again, by row.
    pub fn known_ids(&self) -> &[(usize, Id)] {
        &self.ids
    }

    /// One for each row on the node where it entered, and none elsewhere.
    pub fn tickets(&self) -> &[u64] {
        &self.tickets
    }

    /// One row, as a request of its own.
    pub fn alone(&self, nth: usize) -> Verified {
        Verified::new(self.rows[nth].clone(), None)
    }

    /// Each row with its ticket.
    pub fn unbind(&self) -> impl Iterator<Item = (u64, Verified)> {
        self.tickets.iter().enumerate().map(|(nth, ticket)| (*ticket, self.alone(nth)))
    }
}

/// What has become of a row.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// Most are this, which is a fraction of the size of an [`Answer`].
    Voted(Tally),
    /// Any other answer.
    Answered(Box<Answer>),
    /// The node where it entered must send it as a request of its own.
    Again {
        /// It may have had its effect.
        in_doubt: bool,
    },
}

impl From<Answer> for Verdict {
    fn from(answer: Answer) -> Self {
        match answer {
            Ok(Reply::Voted(tally)) => Self::Voted(tally),
            answer => Self::Answered(answer.into()),
        }
    }
}

/// A sheaf on its way back to its clients.
#[derive(Debug)]
pub struct Judged {
    /// The thread that made it frees it.
    pub sheaf: Arc<Sheaf>,
    /// One for each row.
    pub verdicts: Vec<Verdict>,
    /// The node that gave them.
    pub served_by: NodeId,
}

impl Judged {
    /// Those of the rows that were not sent again.
    pub fn into_responses(self) -> impl Iterator<Item = (u64, Response)> {
        let Self { sheaf, verdicts, served_by } = self;
        verdicts.into_iter().enumerate().filter_map(move |(nth, verdict)| {
            let answer = match verdict {
                Verdict::Voted(tally) => Ok(Reply::Voted(tally)),
                Verdict::Answered(answer) => *answer,
                Verdict::Again { .. } => return None,
            };
            Some((sheaf.tickets[nth], Response { answer, served_by }))
        })
    }
}

/// What is routed as one request.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Cargo {
    One(Verified),
    Sheaf(Arc<Sheaf>),
}

impl Cargo {
    /// The request, unless it is a sheaf.
    pub fn one(&self) -> Option<&Verified> {
        if let Self::One(request) = self { Some(request) } else { None }
    }

    /// Its only request, or its rows.
    pub fn requests(&self) -> &[Request] {
        match self {
            Self::One(request) => std::slice::from_ref(request),
            Self::Sheaf(sheaf) => sheaf.rows(),
        }
    }

    /// See [`Request::wait_ms`].
    pub fn wait_ms(&self) -> u32 {
        self.one().map_or(0, |it| it.wait_ms())
    }

    /// See [`Request::is_write`].
    pub fn is_write(&self) -> bool {
        self.one().is_none_or(|it| it.is_write())
    }

    /// See [`Request::is_governance`].
    pub fn is_governance(&self) -> bool {
        self.one().is_some_and(|it| it.is_governance())
    }
}
