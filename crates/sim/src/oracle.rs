//! Holds every answer to the promises, knowing only what was sent and what came back.

use crate::scenario::{VERIFIER, node_key};
use crate::{Losses, World};
use quorate_crypto::{Hash, PublicKey};
use quorate_rules::proof::Trust;
use quorate_rules::reply::{Change, Outcome, ProposalView, Tally};
use quorate_rules::{
    Answer, Choice, Epoch, EpochNumber, Failure, Id, Millis, Name, Refusal, Reply, Request,
    Subject, Vote,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

type Ballots = BTreeSet<(PublicKey, bool)>;

pub(crate) struct Oracle {
    /// Every epoch that was ever proposed or founded.
    proposed: BTreeMap<Hash, Arc<Epoch>>,
    /// Every epoch that any answer has shown to be in a chain.
    chains: BTreeMap<Name, BTreeMap<EpochNumber, Hash>>,
    items: BTreeMap<Id, Item>,
    /// Whether acknowledged decisions must stay as they were, and whether they must stay at all.
    decisions_hold: bool,
    decisions_last: bool,
}

#[derive(Default)]
struct Item {
    /// The newest epoch that had been reported when it was first sent.
    floor: EpochNumber,
    deadline_ms: Millis,
    epoch: Option<Hash>,
    outcome: Option<Outcome>,
    sent: Ballots,
    counted: Ballots,
}

/// What had been reported when a request was sent.
pub(crate) struct Before {
    epochs: BTreeMap<Name, EpochNumber>,
    acknowledged: bool,
    ended: bool,
    approvals: u32,
}

fn item_of(request: &Request) -> Option<Id> {
    match request {
        Request::Open(open) => Some(open.body.id()),
        Request::Propose(proposal) => Some(proposal.body.id()),
        Request::Vote(Vote { id, .. })
        | Request::Item { id, .. }
        | Request::Certificate { id, .. } => Some(*id),
        _ => None,
    }
}

impl Oracle {
    pub fn new(world: &World) -> Self {
        let fleet = Arc::new(world.charter.fleet_genesis());
        let decisions_hold = world.scenario.losses == Losses::OfAShard;
        Self {
            proposed: BTreeMap::from([(fleet.hash(), fleet)]),
            chains: BTreeMap::new(),
            items: BTreeMap::new(),
            decisions_hold,
            decisions_last: decisions_hold && world.scenario.retention_ms.is_none(),
        }
    }

    pub fn epoch(&self, hash: &Hash) -> &Arc<Epoch> {
        self.proposed.get(hash).expect("P2: an answer shows an epoch that nobody proposed")
    }

    /// The newest epoch that has been reported.
    pub fn newest(&self, committee: Name) -> Option<&Arc<Epoch>> {
        Some(self.epoch(self.chains.get(&committee)?.values().next_back()?))
    }

    pub fn sending(&mut self, request: &Request) -> Before {
        let epochs: BTreeMap<_, _> =
            self.chains.iter().map(|(name, chain)| (*name, chain.len() as EpochNumber)).collect();
        let floor = request.committee().and_then(|name| epochs.get(&name).copied()).unwrap_or(0);
        let (epoch, deadline_ms) = match request {
            Request::Found(link) => (Some(link.epoch()), 0),
            Request::Propose(proposal) => {
                (Some(&proposal.body.next), proposal.body.terms.deadline_ms)
            }
            Request::Open(open) => (None, open.body.terms.deadline_ms),
            _ => (None, 0),
        };
        self.proposed.extend(epoch.map(|epoch| (epoch.hash(), epoch.clone())));
        let Some(id) = item_of(request) else {
            return Before { epochs, acknowledged: false, ended: false, approvals: 0 };
        };
        let item =
            self.items.entry(id).or_insert_with(|| Item { floor, deadline_ms, ..Item::default() });
        if let Request::Vote(vote) = request
            && vote.choice != Choice::Withdraw
            && vote.voter.verify(&vote.message(), &vote.signature)
        {
            item.sent.insert((vote.voter, vote.choice == Choice::Approve));
        }
        let approvals = item.counted.iter().filter(|(_, approves)| *approves).count() as u32;
        Before {
            epochs,
            acknowledged: item.epoch.is_some(),
            ended: item.outcome.is_some(),
            approvals,
        }
    }

    /// Notes that an epoch, and so each of its ancestors, is in its committee's chain.
    fn show(&mut self, hash: Hash) {
        let epoch = self.epoch(&hash).clone();
        match self.chains.entry(epoch.committee()).or_default().insert(epoch.number(), hash) {
            Some(known) => assert_eq!(
                known,
                hash,
                "P3: {} has two epochs {}",
                epoch.committee(),
                epoch.number()
            ),
            None if epoch.number() > 1 => self.show(epoch.parent()),
            None => {}
        }
    }

    pub fn check(&mut self, world: &World, before: &Before, request: &Request, answer: &Answer) {
        let floor = |name: Name| before.epochs.get(&name).copied().unwrap_or(0);
        let is_current = |name: Name, number| {
            assert!(number >= floor(name), "P1: {name} shows {number} after {}", floor(name))
        };
        let (committee, id) =
            (request.committee().unwrap_or(Name::fleet()), item_of(request).unwrap_or(Id::ZERO));
        match answer {
            Err(Failure::Unknown(_)) => {}
            Err(Failure::Refused(refusal)) => match refusal {
                Refusal::NoSuchCommittee => is_current(committee, 0),
                Refusal::DecisionEnded { tally } => self.check_tally(world, before, id, tally),
                Refusal::ProposalEnded { outcome } => {
                    self.check_outcome(world, before, id, *outcome)
                }
                refusal => {
                    if let Refusal::Stale { named, live } = refusal {
                        assert!(named < live, "P3: {refusal}");
                        is_current(committee, *live);
                    }
                    self.check_refusal(before, request, refusal);
                }
            },
            Ok(Reply::Committee(view)) => {
                self.show(view.epoch.hash());
                if matches!(request, Request::Committee { .. }) {
                    is_current(committee, view.epoch.number());
                }
            }
            Ok(Reply::Chain(chain)) => {
                is_current(committee, chain.live);
                let last = chain.verify(&trust(world), None).expect("P3: a chain verifies");
                self.show(last.hash());
            }
            Ok(Reply::Committees(list)) => {
                list.epochs.iter().for_each(|epoch| self.show(epoch.hash()));
                for name in before
                    .epochs
                    .keys()
                    .filter(|name| !list.unreachable.contains(&name.shard(world.scenario.shards)))
                {
                    is_current(
                        *name,
                        list.epochs
                            .iter()
                            .find(|it| it.committee() == *name)
                            .map_or(0, |it| it.number()),
                    );
                }
            }
            Ok(Reply::Events(page)) => {
                for event in &page.events {
                    self.show(event.epoch_hash);
                    if let Change::Item { id, outcome, .. } = event.change
                        && outcome != Outcome::Open
                    {
                        self.check_outcome(world, before, id, outcome);
                    }
                }
            }
            Ok(Reply::Opened(opened)) => {
                self.check_capture(request, id, opened.epoch_hash);
                self.check_tally(world, before, id, &opened.tally);
            }
            Ok(Reply::Decision(view)) => {
                self.check_capture(request, id, view.epoch_hash);
                self.check_tally(world, before, id, &view.tally);
            }
            Ok(Reply::Voted(tally)) => {
                self.count(request);
                self.check_tally(world, before, id, tally);
            }
            Ok(Reply::Certificate(certificate)) => {
                self.check_capture(request, id, certificate.epoch.hash());
                certificate
                    .verify(&trust(world), &certificate.epoch, &VERIFIER)
                    .expect("P4: a certificate verifies");
                assert!(
                    !self.decisions_hold || certificate.approvals.len() as u32 >= before.approvals,
                    "a vote was lost"
                );
                self.check_outcome(world, before, id, certificate.outcome);
            }
            Ok(Reply::Proposal(view)) => {
                self.count(request);
                self.check_proposal(world, before, view);
            }
            Ok(
                Reply::Items(_)
                | Reply::Network(_)
                | Reply::Fleet(_)
                | Reply::Roster(_)
                | Reply::Ordered { .. },
            ) => {}
        }
    }

    fn item(&mut self, id: Id) -> &mut Item {
        self.items.get_mut(&id).expect("an answer shows an item that nobody sent")
    }

    fn count(&mut self, request: &Request) {
        if let Request::Vote(vote) = request
            && vote.choice != Choice::Withdraw
        {
            let ballot = (vote.voter, vote.choice == Choice::Approve);
            assert!(
                vote.voter.verify(&vote.message(), &vote.signature),
                "a badly signed vote counted"
            );
            let captured = self.epoch(&vote.epoch_hash);
            assert!(
                vote.subject == Subject::Proposal || captured.member(&vote.voter).is_some(),
                "P4: an outsider counted"
            );
            self.item(vote.id).counted.insert(ballot);
        }
    }

    fn check_capture(&mut self, request: &Request, id: Id, hash: Hash) {
        self.show(hash);
        let (captured, holds) = (self.epoch(&hash).clone(), self.decisions_hold);
        let item = self.item(id);
        assert!(
            item.epoch.replace(hash).is_none_or(|first| first == hash || !holds),
            "P4: {id:?} captured two epochs"
        );
        assert!(
            captured.number() >= item.floor,
            "P5: {id:?} captured {} after {}",
            captured.number(),
            item.floor
        );
        if let Request::Open(open) = request {
            assert!(
                captured.member(&open.body.opener).is_some(),
                "P5: a removed member opened {id:?}"
            );
        }
    }

    fn check_tally(&mut self, world: &World, before: &Before, id: Id, tally: &Tally) {
        let item = &self.items[&id];
        if let Some(captured) =
            item.epoch.filter(|_| self.decisions_hold).map(|hash| self.epoch(&hash))
        {
            let (size, threshold) = (captured.members().len() as u32, captured.config().threshold);
            let sent = |approves| {
                item.sent
                    .iter()
                    .filter(|it| it.1 == approves && captured.member(&it.0).is_some())
                    .count()
            };
            assert_eq!(
                (tally.epoch, tally.threshold),
                (captured.number(), threshold),
                "P4: judged by another epoch"
            );
            assert!(
                tally.approvals as usize <= sent(true) && tally.rejections as usize <= sent(false),
                "P4: {tally:?}"
            );
            assert!(tally.approvals >= before.approvals, "a vote on {id:?} was lost");
            assert_eq!(
                tally.outcome == Outcome::Approved,
                tally.approvals >= threshold,
                "P4: {tally:?}"
            );
            assert_eq!(
                tally.outcome == Outcome::Rejected,
                tally.rejections > size - threshold,
                "P4: {tally:?}"
            );
        }
        self.check_outcome(world, before, id, tally.outcome);
    }

    fn check_outcome(&mut self, world: &World, before: &Before, id: Id, outcome: Outcome) {
        let holds = self.decisions_hold;
        let item = self.item(id);
        assert!(
            outcome != Outcome::Expired || world.time_of_day() >= item.deadline_ms,
            "{id:?} expired early"
        );
        let was = if outcome == Outcome::Open {
            item.outcome.filter(|_| before.ended)
        } else {
            item.outcome.replace(outcome)
        };
        assert!(
            was.is_none_or(|was| was == outcome || !holds && was != Outcome::Executed),
            "P4: {id:?} was {was:?}, is {outcome}"
        );
    }

    fn check_proposal(&mut self, world: &World, before: &Before, view: &ProposalView) {
        let next = &view.proposal.body.next;
        let parent = self.epoch(&next.parent()).clone();
        self.show(parent.hash());
        self.item(view.id).epoch = Some(parent.hash());
        self.check_outcome(world, before, view.id, view.outcome);
        let floor = before.epochs.get(&parent.committee()).copied().unwrap_or(0);
        assert!(
            view.outcome != Outcome::Open || floor <= parent.number(),
            "P3: a rival of epoch {floor} is still open"
        );
        if view.outcome == Outcome::Executed {
            self.show(next.hash());
            let approved = |key: &PublicKey| self.items[&view.id].sent.contains(&(*key, true));
            let has_quorum = |epoch: &Epoch| {
                epoch.members().iter().filter(|it| approved(&it.key)).count() as u32
                    >= epoch.config().rotation_threshold
            };
            let consented = next
                .members()
                .iter()
                .all(|it| approved(&it.key) || parent.member(&it.key).is_some());
            assert!(
                has_quorum(&parent) && has_quorum(next) && consented,
                "{:?} executed without joint approval",
                view.id
            );
        }
    }

    fn check_refusal(&self, before: &Before, request: &Request, refusal: &Refusal) {
        let item = item_of(request).map(|id| &self.items[&id]);
        let is_right = match (request, refusal) {
            (Request::Propose(_), _)
                if before.ended && item.is_some_and(|it| it.outcome == Some(Outcome::Executed)) =>
            {
                false
            }
            (Request::Vote(vote), Refusal::BadSignature) => {
                !vote.voter.verify(&vote.message(), &vote.signature)
            }
            (Request::Vote(vote), Refusal::NotAVoter { .. }) => {
                self.epoch(&vote.epoch_hash).member(&vote.voter).is_none()
            }
            (Request::Vote(_), Refusal::NotTheAuthor)
            | (Request::Order(_), _)
            | (_, Refusal::CursorExpired) => true,
            (Request::Vote(_), Refusal::WrongEpoch { .. })
            | (_, Refusal::Interrupted | Refusal::WrongGeneration { .. }) => !self.decisions_hold,
            (_, Refusal::NoSuchItem | Refusal::PastRetention)
            | (Request::Open(_) | Request::Propose(_), _) => {
                !(before.acknowledged && self.decisions_last)
            }
            _ => false,
        };
        assert!(is_right, "{request:?} was wrongly refused: {refusal}");
    }
}

fn trust(world: &World) -> Trust {
    Trust {
        nodes: world.ids().map(|id| node_key(id).public_key()).collect(),
        ..world.charter.trust()
    }
}
