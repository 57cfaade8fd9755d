//! A small network with some history. It gives the targets valid inputs to mutate, and a state in which
//! mutated ones do something.

pub mod recording;

use bytes::Bytes;
use quorate_crypto::{BulkVerifier, PublicKey, SecretKey};
use quorate_protocol::fleet::{Charter, Node, Order, SignedOrder};
use quorate_protocol::proof::Receipt;
use quorate_protocol::stream::{BacklogQuery, FeedQuery, Owed, Selection, Subscription};
use quorate_protocol::*;
use quorate_shard::state::{
    Answering, ArchiveReader, Clocks, Command, Draft, FORMAT, LogIndex, ShardState, Slot, Snapshot,
    VisitRecord,
};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{Arc, LazyLock};

pub const NOW: Millis = 1_800_000_000_000;
pub const NODES: NodeId = 3;

pub static VERIFIER: LazyLock<Arc<BulkVerifier>> = LazyLock::new(Arc::default);
pub static STORY: LazyLock<Story> = LazyLock::new(Story::new);
static KEYS: LazyLock<Vec<SecretKey>> =
    LazyLock::new(|| (0..8).map(|seed| SecretKey::from_seed([seed; 32])).collect());

pub fn node_key(id: NodeId) -> &'static SecretKey {
    &KEYS[4 + id as usize]
}

fn node(id: NodeId) -> Node {
    let (peer_address, client_address) = (format!("host{id}:1"), format!("host{id}:2"));
    Node { id, key: node_key(id).public_key(), peer_address, client_address, zone: "z".into() }
}

fn config(operators: std::ops::Range<usize>, threshold: Weight) -> Config {
    let member =
        |n| Member::voter(format!("op{n}").parse().unwrap(), KEYS[..4][n as usize].public_key());
    Config::new(operators.map(|n| member(n as u8)).collect(), threshold)
}

pub struct Story {
    pub charter: Arc<Charter>,
    /// The epoch that the decisions captured.
    pub first: Epoch,
    /// In order. They leave one decision approved, one open, and one rotation that lacks a vote.
    pub past: Vec<Request>,
    /// Requests of every kind that would then succeed.
    pub next: Vec<Request>,
}

impl Story {
    fn new() -> Self {
        let (limits, fleet, nodes) =
            (Limits::default(), config(0..1, 1), (0..NODES).map(node).collect());
        let charter = Charter {
            retention_ms: None,
            leading_zones: Vec::new(),
            nonce: Nonce::ZERO,
            shards: 1,
            replicas: NODES,
            limits,
            fleet,
            nodes,
        };
        // Any first entry gives the shard's generation the same id.
        let mut begun = ShardState::new(&charter, &charter.roster(), 0, VERIFIER.clone());
        let first_entry = Draft::new(Clocks::at(NOW), Vec::new()).encode();
        begun.apply(ledger::EntryId { term: 1, index: 1 }, &first_entry, None).unwrap();
        let epoch = |name: &str| {
            Epoch::first_in(Some(begun.generation_id()), charter.network(), name.parse().unwrap(), config(0..3, 2)).unwrap()
        };
        let found = |name| Request::Found(Arc::new(Link::found(epoch(name), &KEYS[..3])));
        let (first, author) = (epoch("vault"), &KEYS[0]);
        let (committee, key) = (first.committee(), author.public_key());
        let terms = |n| Terms {
            generation: 0,
            generation_id: Some(begun.generation_id()),
            nonce: Nonce([n; 16]),
            submit_by_ms: NOW + 1000,
            deadline_ms: NOW + 9000,
        };
        let open = |n| Open {
            committee,
            genesis: first.genesis(),
            opener: key,
            reference: None, rule: None,
            terms: terms(n),
            payload: Payload(vec![n; 8].into()),
        };
        let proposal = |n| Proposal {
            next: Arc::new(first.successor(config(0..4, 2)).unwrap()),
            proposer: key,
            terms: terms(n),
        };
        let vote = |subject, id, by: usize| {
            Request::Vote(Vote::sign(subject, &first, id, Choice::Approve, &KEYS[by]))
        };
        let order = |order| {
            let epoch_hash = charter.fleet_genesis().hash();
            let mut signed = SignedOrder::unsigned(order, epoch_hash, NOW + 9000);
            signed.approvals.push(Endorsement::new(author, &signed.message()));
            Request::Order(Arc::new(signed))
        };
        let (approved, pending, rotation) = (open(1).id(), open(2).id(), proposal(1).id());
        let past = vec![
            found("vault"),
            Request::Open(Box::new(open(1).sign(author))),
            vote(Subject::Decision, approved, 0),
            vote(Subject::Decision, approved, 1),
            Request::Open(Box::new(open(2).sign(author))),
            vote(Subject::Decision, pending, 0),
            Request::Propose(Box::new(proposal(1).sign(author))),
            vote(Subject::Proposal, rotation, 0),
            vote(Subject::Proposal, rotation, 1),
            Request::Report(Report::sign(&first, key, &KEYS[1]).into()),
        ];
        let (topic, limit) = (Topic::Committee(committee), 10);
        let report = |by: usize| Request::Report(Report::sign(&first, key, &KEYS[by]).into());
        let second = proposal(1).next;
        let by = KEYS[1..4].iter().map(SecretKey::public_key).collect();
        let stopped = second.stopped(Reported { key, by }).unwrap();
        let thawed = Config { stop_threshold: Some(1), ..config(0..4, 2) };
        let pardoned = [key.into(), Suspect::Fingerprint(Fingerprint::ZERO)];
        let pardon = Pardon::after(&stopped, pardoned, Nonce::ZERO);
        let thaw =
            Proposal { next: stopped.settling(thawed, pardon).unwrap().into(), ..proposal(3) };
        let enact = |it: Proposal| Request::Enact(Approved::by(it.sign(author), &KEYS[..4]).into());
        let next = vec![
            found("other"),
            Request::Open(Box::new(open(3).sign(author))),
            Request::Propose(Box::new(proposal(2).sign(author))),
            vote(Subject::Decision, pending, 1),
            vote(Subject::Proposal, rotation, 3),
            enact(proposal(1)),
            report(1),
            report(2),
            report(3),
            Request::Reports { committee },
            enact(thaw),
            order(Order::ChangeRoster {
                from_version: charter.roster().version(),
                put: vec![node(NODES)],
                remove: vec![0],
            }),
            order(Order::SetLimits { from_version: 1, limits }),
            order(Order::WriteOff { nodes: vec![0] }),
            Request::Committee { committee },
            Request::Chain { committee, from: 1, limit, times: false },
            Request::Item {
                committee,
                subject: Subject::Proposal,
                id: rotation,
                wait_ms: 1,
                generation_id: None,
            },
            Request::Item {
                committee,
                subject: Subject::Decision,
                id: pending,
                wait_ms: 1,
                generation_id: None,
            },
            Request::Certificate { committee, id: approved, generation_id: None, times: true },
            Request::Pending {
                topic: Topic::Inbox { key, shard: 0 },
                after: Some(approved),
                limit,
            },
            Request::History { committee, after: None, limit },
            Request::Events {
                topic,
                after: Some(Cursor::unhashed(0, 1)),
                wait_ms: 1,
            },
            Request::Committees { key: Some(key), after: None, limit },
            Request::Outcomes(Box::new(FeedQuery {
                shard: 0,
                selection: Selection { proofs: true, ..Selection::default() },
                after: None,
                from_now: false,
                wait_ms: 1,
                may_lag: true,
                ..FeedQuery::default()
            })),
            Request::Notices(Box::new(Subscription {
                shard: 0,
                after: Some(Cursor::unhashed(0, 1)),
                withheld: Vec::new(),
                committees: None,
                joining: vec![key],
                place: Default::default(),
                backlogs: vec![BacklogQuery {
                    keys: vec![key],
                    committees: vec![(committee, Owed::ALL)],
                    bytes: 1,
                }],
                wait_ms: 1,
            })),
            Request::Network,
            Request::Fleet,
        ];
        Self { charter: Arc::new(charter), first, past, next }
    }
}

/// A book with its log.
pub struct Shard {
    pub book: ShardState,
    pub log: Vec<Bytes>,
    pub archive: Vec<(Slot, Id, Vec<u8>)>,
}

impl Shard {
    /// The shard after the story's past.
    pub fn after_story() -> Self {
        static SAVED: LazyLock<(Vec<u8>, Vec<Bytes>, Vec<(Slot, Id, Vec<u8>)>)> =
            LazyLock::new(|| {
                let mut shard = Shard::empty();
                STORY.past.iter().for_each(|request| drop(shard.serve(request).unwrap().unwrap()));
                shard.witness();
                (shard.checkpoint(), shard.log, shard.archive)
            });
        let mut shard = Self { log: SAVED.1.clone(), archive: SAVED.2.clone(), ..Self::empty() };
        shard.book.restore(FORMAT, &SAVED.0).unwrap();
        shard
    }

    pub fn empty() -> Self {
        let charter = &STORY.charter;
        let mut book = ShardState::new(charter, &charter.roster(), 0, VERIFIER.clone());
        book.set_indexed(true);
        Self { book, log: Vec::new(), archive: Vec::new() }
    }

    pub fn serve(&mut self, request: &Request) -> Option<Answer> {
        let mut draft = Draft::new(Clocks::at(NOW), Vec::new());
        self.book.prepare(&[request], &mut draft, |message| self.receipt(message));
        if !draft.is_empty() {
            self.apply(draft.encode().into());
        }
        match self.book.answer(request, &Prefixes::ALL, Clocks::at(NOW)) {
            Answering::Done(gated) => Some(gated.answer),
            Answering::NotYet => None,
            Answering::Lookup(lookup) => lookup.run(request, self).map(|it| it.answer),
        }
    }

    /// Lets what has ended pass the gate, so that a checkpoint archives it.
    pub fn witness(&mut self) {
        let log = |this: &mut Self, command| {
            this.apply(Draft::new(Clocks::at(NOW), vec![command]).encode().into())
        };
        log(self, Command::Mark { lease_ms: 0 });
        let length = self.book.ledger().head().length;
        log(self, Command::Witnessed { ballot: Default::default(), length });
    }

    /// Does nothing with an entry that does not decode.
    pub fn apply(&mut self, data: Bytes) -> Option<Snapshot> {
        self.log.push(data.clone());
        let entry = ledger::EntryId { term: 1, index: self.log.len() as LogIndex };
        self.book.apply(entry, &data, None).ok()?
    }

    pub fn checkpoint(&mut self) -> Vec<u8> {
        let (mut draft, mut bytes) = (Draft::default(), Vec::new());
        draft.ask_for_checkpoint(self.book.outcomes());
        let snapshot = self.apply(draft.encode().into()).expect("the entry asks for one");
        snapshot
            .encode(&mut bytes, |slot, id, record| self.archive.push((slot, *id, record.to_vec())));
        bytes
    }

    /// Lets everything expire, and requires that the state can be saved and loaded.
    pub fn wind_down(mut self) {
        self.apply(Draft::new(Clocks::at(2 * NOW), Vec::new()).encode().into());
        let saved = self.checkpoint();
        self.book.restore(FORMAT, &saved).expect("a book reads its own checkpoint");
    }
}

/// All that is archived stands as one part, at the story's checkpoint.
fn only_part() -> LogIndex {
    STORY.past.len() as LogIndex + 3
}

impl ArchiveReader for Shard {
    fn archived(&self, slot: Slot, id: &Id) -> Result<Option<Vec<u8>>, Failure> {
        Ok(self.archive.iter().find(|it| (it.0, it.1) == (slot, *id)).map(|it| it.2.clone()))
    }

    fn archived_after(
        &self,
        slot: Slot,
        _: Option<&Id>,
        _: usize,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure> {
        Ok(self.archive.iter().filter(|it| it.0 == slot).map(|it| (it.1, it.2.clone())).collect())
    }

    fn read_part_after(
        &self,
        after: LogIndex,
        visit: &mut VisitRecord<'_>,
    ) -> Result<Option<LogIndex>, Failure> {
        if after >= only_part() {
            return Ok(None);
        }
        self.archive.iter().for_each(|(slot, id, record)| visit(*slot, *id, record));
        Ok(Some(only_part()))
    }

    fn last_part_with(&self, _: Slot, _: &Id) -> Result<LogIndex, Failure> {
        Ok(only_part())
    }

    fn has_foreign_entry(&self, _: u64) -> Failure {
        quorate_protocol::Unknown::Busy.into()
    }

    fn lacks_outcome(&self, _: u64) -> Failure {
        quorate_protocol::Unknown::Busy.into()
    }

    fn links(
        &self,
        committee: Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Failure> {
        let Request::Found(genesis) = &STORY.past[0] else {
            unreachable!("the story starts with it")
        };
        let later = self.book.ledger().records_after(0).filter_map(|record| match record {
            ledger::Record::Link(link) if link != genesis => Some(link),
            _ => None,
        });
        let links = [genesis].into_iter().chain(later);
        let wanted = |epoch: &Epoch| {
            epoch.committee() == committee && (first..=last).contains(&epoch.number())
        };
        Ok(links.filter(|link| wanted(link.epoch())).cloned().collect())
    }

    fn is_whole(&self) -> bool {
        true
    }

    fn unreadable(&self, why: stored::Unreadable) -> Failure {
        Refusal::invalid(why).into()
    }

    fn entry(&self, index: LogIndex) -> Result<Bytes, Failure> {
        self.log.get((index as usize).wrapping_sub(1)).cloned().ok_or(Refusal::PastRetention.into())
    }

    fn receipt(&self, message: &[u8]) -> Receipt {
        Endorsement::new(node_key(0), message)
    }
}

/// Signs a mutated request again, as a member who meant it would.
fn sign_again(request: &mut Request) -> Option<()> {
    let secret = |key: &PublicKey| KEYS.iter().find(|secret| secret.public_key() == *key);
    let endorse = |endorsements: &mut [Endorsement], message: &[u8]| {
        endorsements
            .iter_mut()
            .try_for_each(|by| secret(&by.key).map(|key| *by = Endorsement::new(key, message)))
    };
    match request {
        Request::Vote(vote) => vote.signature = secret(&vote.voter)?.sign(&vote.message()),
        Request::Open(open) => {
            open.signature = secret(&open.body.opener)?.sign(&open.body.message())
        }
        Request::Propose(it) => it.signature = secret(&it.body.proposer)?.sign(&it.body.message()),
        Request::Report(it) => it.signature = secret(&it.reporter)?.sign(&it.message()),
        Request::Enact(it) => {
            it.proposal.signature =
                secret(&it.proposal.body.proposer)?.sign(&it.proposal.body.message());
            let message = it.message();
            endorse(&mut it.approvals, &message)?;
        }
        Request::Found(link) => {
            if let Link::Genesis { epoch, founders, .. } = Arc::make_mut(link) {
                endorse(founders, &epoch.founding_message())?;
            }
        }
        Request::Order(order) => {
            let message = order.message();
            endorse(&mut Arc::make_mut(order).approvals, &message)?;
        }
        _ => {}
    }
    Some(())
}

pub fn is_admitted(request: &Request) -> bool {
    admit(vec![request.clone()], &VERIFIER).all(|verdict| verdict.is_ok())
}

/// Takes a client's request as far as a node would: as it is, or failing that, properly signed.
pub fn submit(mut request: Request) {
    let admitted =
        is_admitted(&request) || sign_again(&mut request).is_some_and(|()| is_admitted(&request));
    if admitted && request.route(1) == Route::Shard(0) {
        let mut shard = Shard::after_story();
        shard.serve(&request);
        shard.wind_down();
    }
}

/// Decodes postcard, and requires that what was accepted can be passed on to a peer unchanged.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = postcard::from_bytes(bytes).ok()?;
    let encoded = postcard::to_stdvec(&value).expect("what was decoded encodes");
    let again: T = postcard::from_bytes(&encoded).expect("what was encoded decodes");
    assert_eq!(postcard::to_stdvec(&again).unwrap(), encoded);
    Some(value)
}
