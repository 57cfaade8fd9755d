//! Every request and response survives its protobuf form, and no bytes make the decoder panic.

use bytes::BytesMut;
use proptest::prelude::*;
use prost::Message;
use quorate_api::*;
use quorate_crypto::{Hash, PublicKey, Signature};
use quorate_protocol::fleet::{Charter, Node, Order, RosterHistory, RosterReceipt, SignedOrder};
use quorate_protocol::proof::{Certificate, Chain, TimeReceipt};
use quorate_protocol::reply::*;
use quorate_protocol::stream::{Bookmark, Ending, Invitation, Notice, Outcomes, Proof};
use quorate_protocol::*;
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{cell::RefCell, sync::Arc};

/// Well-formed values with random fields. Their signatures are noise.
struct Samples(RefCell<StdRng>);

impl Samples {
    fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed).into())
    }

    fn any<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.0.borrow_mut().random()
    }

    fn one_of<T: Copy>(&self, choices: &[T]) -> T {
        choices[usize::from(self.any::<u8>()) % choices.len()]
    }

    fn maybe<T>(&self, value: T) -> Option<T> {
        self.any::<bool>().then_some(value)
    }

    fn some<T>(&self, each: impl Fn(&Self) -> T) -> Vec<T> {
        (0..self.any::<u8>() % 4).map(|_| each(self)).collect()
    }

    fn hash(&self) -> Hash {
        Hash(self.any())
    }
    fn id(&self) -> Id {
        Id(self.any())
    }
    fn name(&self) -> Name {
        format!("n{}", self.any::<u64>()).parse().unwrap()
    }
    fn text(&self) -> String {
        self.some(Self::any::<char>).into_iter().collect()
    }
    fn cursor(&self) -> Cursor {
        Cursor { generation: self.any(), sequence: self.any(), hash: self.any() }
    }
    fn subject(&self) -> Subject {
        self.one_of(&[Subject::Decision, Subject::Proposal])
    }
    fn choice(&self) -> Choice {
        self.one_of(&[Choice::Approve, Choice::Reject, Choice::Withdraw, Choice::Veto])
    }

    fn outcome(&self) -> Outcome {
        use Outcome::*;
        self.one_of(&[Open, Approved, Rejected, Withdrawn, Expired, Executed, Stale, Vetoed])
    }

    fn key(&self) -> PublicKey {
        let bytes = [&[self.one_of(&[2, 3])][..], &self.any::<[u8; 40]>()].concat();
        PublicKey::from_bytes(&bytes[..self.one_of(&[20, 32, 33, 41])]).unwrap()
    }

    /// Half have an envelope, whose length may take one byte of protobuf or two.
    fn signature(&self) -> Signature {
        let bare = Signature::from(self.any::<[u8; 64]>());
        let wallet = PublicKey::from_bytes(&[0; 20]).unwrap();
        self.maybe(bare.with_open(&wallet, || vec![7; self.any::<u8>().into()])).unwrap_or(bare)
    }

    fn endorsement(&self) -> Endorsement {
        Endorsement { key: self.key(), signature: self.signature() }
    }

    fn signed<T>(&self, body: T) -> Signed<T> {
        Signed { body, signature: self.signature() }
    }

    fn epoch(&self) -> Arc<Epoch> {
        let mut members = self.some(|it| Member {
            name: it.name(),
            key: it.key(),
            weight: it.any(),
            may_open: true,
        });
        members.push(Member { may_open: self.any(), ..Member::voter(self.name(), self.key()) });
        let guardians = vec![Guardian { name: self.name(), key: self.key() }];
        let recovery = self.maybe(RecoveryQuorum { guardians, threshold: 1, delay_ms: 9000 });
        let safeguards =
            self.maybe(Safeguards { rotation_delay_ms: 5000, veto_threshold: 1, recovery });
        let revoked = (0..self.any::<u8>() % 3).map(|_| self.key()).collect();
        let (policy, stoppers) =
            (self.maybe(self.hash()), Vec::from_iter(self.maybe(members[0].name)));
        let config = Config {
            frozen: self.any(),
            safeguards,
            revoked,
            policy,
            stoppers,
            ..Config::new(members, 1)
        };
        let first = Epoch::first(self.hash(), self.name(), config.clone()).unwrap();
        Arc::new(if self.any() { first } else { first.successor(config).unwrap() })
    }

    fn terms(&self) -> Terms {
        Terms {
            generation: self.any(),
            generation_id: self.maybe(GenerationId([7; 16])),
            nonce: Nonce(self.any()),
            submit_by_ms: self.any(),
            deadline_ms: self.any(),
        }
    }

    fn open(&self) -> Signed<Open> {
        let payload = Payload(self.some(Self::any::<u8>).into());
        self.signed(Open {
            committee: self.name(),
            genesis: self.hash(),
            opener: self.key(),
            terms: self.terms(),
            payload,
            reference: None,
            rule: None,
        })
    }

    fn proposal(&self) -> Signed<Proposal> {
        self.signed(Proposal { next: self.epoch(), proposer: self.key(), terms: self.terms() })
    }

    fn link(&self) -> Arc<Link> {
        let (signers, activated_ms) = (self.some(Self::endorsement), self.maybe(self.any()));
        let wait =
            self.maybe(Wait { approved_ms: self.any(), vetoes: self.some(Self::endorsement) });
        Arc::new(match self.any() {
            true => Link::Genesis { epoch: self.epoch(), founders: signers, activated_ms },
            false => {
                Link::Rotation { proposal: self.proposal(), approvals: signers, wait, activated_ms }
            }
        })
    }

    fn node(&self) -> Node {
        Node {
            id: self.any(),
            key: self.key(),
            peer_address: self.text(),
            client_address: self.text(),
            zone: self.text(),
        }
    }

    fn tally(&self) -> Tally {
        let [approvals, rejections, threshold] = self.any();
        let all = [Clearance::Clear, Clearance::Frozen, Clearance::Revoked];
        let clearance = all.get(self.any::<u8>() as usize % 4).copied();
        Tally {
            epoch: self.any(),
            outcome: self.outcome(),
            approvals,
            rejections,
            threshold,
            clearance,
        }
    }

    fn requests(&self) -> Vec<Request> {
        let (committee, id, subject) = (self.name(), self.id(), self.subject());
        let [limit, wait_ms, shard, lineage] = self.any();
        let topic =
            self.one_of(&[Topic::Committee(committee), Topic::Inbox { key: self.key(), shard }]);
        let Endorsement { key: voter, signature } = self.endorsement();
        let order = |order| {
            let approvals = self.some(Self::endorsement);
            Request::Order(Arc::new(SignedOrder {
                order,
                epoch_hash: self.hash(),
                deadline_ms: self.any(),
                approvals,
                restore: self.any::<bool>().then(|| self.hash()),
            }))
        };
        let (put, nodes) = (self.some(Self::node), || self.some(Self::any));
        vec![
            Request::Vote(Vote {
                committee,
                subject,
                id,
                epoch_hash: self.hash(),
                choice: self.choice(),
                voter,
                signature,
            }),
            Request::Open(self.open().into()),
            Request::Propose(self.proposal().into()),
            Request::Found(self.link()),
            order(Order::ChangeRoster { from_version: self.any(), put, remove: nodes() }),
            order(Order::WriteOff { nodes: nodes() }),
            order(Order::WriteOffByKey { nodes: nodes(), keys: vec![self.node().key] }),
            order(Order::RaiseLevel { level: self.any() }),
            order(Order::CloseProving {}),
            order(Order::SetLeadingZones { from_version: self.any(), zones: vec!["east".into()] }),
            order(Order::SetShelf {
                from_version: self.any(),
                shelf: quorate_protocol::fleet::ShelfTerms {
                    stores: vec![committee],
                    key_hash: Hash::of(b"it"),
                    window_ms: self.any(),
                    has_one_store: true,
                },
            }),
            order(Order::Revive { nodes: vec![self.node()], replaces: vec![self.node().key] }),
            order(Order::AllowFatalZone { from_version: self.any(), change: Hash::of(b"it") }),
            order(Order::Drain { nodes: nodes(), made_ms: self.any(), until_ms: self.any() }),
            order(Order::Rebuild { shard, lineage, replicas: nodes() }),
            order(Order::Resume { shard, lineage, replicas: nodes(), log: 1 }),
            Request::Committee { committee },
            Request::Chain { committee, from: self.any(), limit, times: self.any() },
            Request::Item {
                committee,
                subject,
                id,
                wait_ms,
                generation_id: self.maybe(GenerationId([7; 16])),
            },
            Request::Certificate {
                committee,
                id,
                generation_id: self.maybe(GenerationId([7; 16])),
                times: self.any(),
            },
            Request::Pending { topic, after: self.maybe(id), limit },
            Request::History { committee, after: self.maybe(id), limit },
            Request::Events { topic, after: self.maybe(self.cursor()), wait_ms },
            Request::Locate { topic, bookmark: Bookmark::default().starting_here().into() },
            Request::Committees { key: self.maybe(voter), after: self.maybe(committee), limit },
            Request::Proposals {
                shard,
                committee: self.maybe(committee),
                key: self.maybe(voter),
                alarming: self.any(),
                after: self.maybe(id),
                limit,
            },
            Request::Network,
            Request::Fleet,
            Request::Roster { paged: self.any(), links: self.any(), orders: self.any() },
            order(Order::SetRetention { from_version: self.any(), retention_ms: self.maybe(9000) }),
        ]
    }

    fn casts(&self) -> Vec<Cast> {
        self.some(|it| Cast { voter: it.name(), key: it.key(), choice: it.choice() })
    }

    fn decision_view(&self) -> DecisionView {
        let ([opened_ms, deadline_ms], committee, opener) = (self.any(), self.name(), self.name());
        let (id, epoch_hash, tally, votes) = (self.id(), self.hash(), self.tally(), self.casts());
        DecisionView {
            committee,
            id,
            epoch_hash,
            tally,
            opener,
            opened_ms,
            deadline_ms,
            votes,
            reference: None,
            rule: None,
        }
    }

    fn proposal_view(&self) -> ProposalView {
        let [old_weight, old_needed, new_weight, new_needed, consents_missing] = self.any();
        let tally = JointTally { old_weight, old_needed, new_weight, new_needed, consents_missing };
        let (id, proposal, outcome) = (self.id(), self.proposal(), self.outcome());
        let lock = self.maybe(LockView {
            recovery: self.any(),
            delay_ms: self.any(),
            approved_ms: self.maybe(self.any()),
            veto_weight: self.any(),
            veto_needed: self.any(),
        });
        ProposalView { id, proposal, outcome, tally, votes: self.casts(), lock }
    }

    fn event(&self) -> Event {
        let item = Change::Item { subject: self.subject(), id: self.id(), outcome: self.outcome() };
        let (change, cursor) = (self.one_of(&[Change::EpochActivated, item]), self.cursor());
        let cause = self.one_of(&[AlarmCause::Recovery, AlarmCause::Waiting, AlarmCause::Veto]);
        let alarm = self.proposal_view().lock.map(|lock| Alarm { cause, lock });
        Event {
            cursor,
            committee: self.name(),
            epoch: self.any(),
            epoch_hash: self.hash(),
            change,
            alarm,
        }
    }

    fn network(&self) -> NetworkView {
        NetworkView {
            retention_ms: Some(9000),
            network: self.hash(),
            limits: Limits { max_life_ms: self.any(), ..Limits::default() },
            replicas: self.any(),
            roster_version: self.any(),
            next_node: self.any(),
            nodes: self.some(Self::node),
            written_off: self.some(Self::any),
            shards: self.some(|it| ShardView {
                log: 1,
                lineage: it.any(),
                lost: it.any(),
                replicas: it.some(Self::any),
            }),
        }
    }

    fn report(&self) -> NodeReport {
        let replica = |it: &Self| {
            let ([sure, leads], [term, applied]) = (it.any(), it.any());
            ReplicaReport {
                sure,
                leads,
                term,
                applied,
                waiting_for: it.some(Self::any),
                ..Default::default()
            }
        };
        let branch = |it: &Self| {
            let [timeline, witnessed, rival, hash] = [(); 4].map(|()| it.epoch().hash());
            let epochs = vec![BranchEpoch { committee: it.name(), number: it.any(), hash }];
            Branch { shard: it.any(), timeline, witnessed, rival: it.maybe(rival), epochs }
        };
        let (replicas, branches) = (self.some(replica), self.some(branch));
        NodeReport { node: self.any(), replicas, branches, ..Default::default() }
    }

    fn history(&self) -> RosterHistory {
        let charter = Charter {
            nonce: Nonce(self.any()),
            shards: self.any(),
            replicas: self.any(),
            limits: Limits::default(),
            fleet: self.epoch().config().clone(),
            nodes: self.some(Self::node),
            leading_zones: Vec::from_iter(self.maybe("east".into())),
            retention_ms: self.maybe(9000),
        };
        let order = |request| if let Request::Order(order) = request { Some(order) } else { None };
        RosterHistory {
            charter,
            fleet: self.some(Self::link),
            orders: self.requests().into_iter().filter_map(order).collect(),
            receipts: self
                .some(|it| RosterReceipt { version: it.any(), receipt: it.endorsement() }),
        }
    }

    fn replies(&self) -> Vec<Reply> {
        let (cursor, receipt) = (self.cursor(), self.endorsement());
        let certificate = Certificate {
            open: self.open(),
            epoch: self.epoch(),
            opened_ms: self.any(),
            outcome: self.outcome(),
            approvals: self.some(Self::endorsement),
            rejections: self.some(Self::endorsement),
            withdrawal: self.maybe(self.endorsement()),
            receipt: receipt.clone(),
            voted_ms: self.some(Self::any),
        };
        let (decisions, proposals) =
            (self.some(Self::decision_view), self.some(Self::proposal_view));
        let (epochs, unreachable) = (self.some(Self::epoch), self.some(Self::any));
        let (network, reports, down) =
            (self.network(), self.some(Self::report), self.some(Self::any));
        vec![
            Reply::Voted(self.tally()),
            Reply::Opened(Opened { epoch_hash: self.hash(), tally: self.tally(), id: None }),
            Reply::Committee(CommitteeView {
                revocation: Some(Revocation::Unfinished),
                epoch: self.epoch(),
                generation: self.any(),
                generation_id: self.maybe(GenerationId([7; 16])),
            }),
            Reply::Decision(self.decision_view().into()),
            Reply::Proposal(self.proposal_view().into()),
            Reply::Chain(
                Chain {
                    links: self.some(Self::link),
                    receipt: receipt.clone(),
                    live: self.any(),
                    time_receipts: self.some(|it| TimeReceipt {
                        first: it.any(),
                        last: it.any(),
                        receipt: receipt.clone(),
                    }),
                    births: self.some(|_| Birth {
                        parent: GenerationId([1; 16]),
                        cause: GenerationCause::TimeSetBack,
                        salt: Salt([2; 16]),
                    }),
                }
                .into(),
            ),
            Reply::Certificate(certificate.clone().into()),
            Reply::HeldCertificate {
                certificate: certificate.into(),
                clearance: Clearance::Revoked,
            },
            Reply::Items(
                Items {
                    gaps: vec![Gap { from_ms: 1, until_ms: 2, cause: GapCause::Loss }],
                    dating: self.maybe(dating::Dating {
                        now_ms: 3,
                        uptime_ms: 4,
                        offsets: vec![dating::DateOffset { uptime_ms: 5, offset_ms: -6 }],
                        trusted_until_ms: 7,
                    }),
                    decisions,
                    proposals,
                    next: self.maybe(self.id()),
                    cursor,
                }
                .into(),
            ),
            Reply::Events(
                Events {
                    events: self.some(Self::event),
                    alarms: self.some(Self::event),
                    scope: 7,
                    cursor,
                    time_ms: 7,
                    bookmark: Bookmark::default().starting_here(),
                }
                .into(),
            ),
            Reply::Committees(
                Committees { epochs, next: self.maybe(self.name()), unreachable }.into(),
            ),
            Reply::Network(self.network().into()),
            Reply::Fleet(
                FleetView {
                    drained: vec![7],
                    on_hold: true,
                    unvouched: vec![7],
                    excused: vec![8],
                    regions: self.maybe(fleet::Regions {
                        leading_zones: vec!["east".into()],
                        advised_zones: vec!["west".into()],
                        zones: vec![fleet::ZoneView {
                            name: "east".into(),
                            nodes: self.any(),
                            leads: self.any(),
                            round_trips: vec![fleet::RoundTrip {
                                to: "west".into(),
                                ms: self.any(),
                            }],
                        }],
                    }),
                    network,
                    reports,
                    down,
                    order_epoch: self.maybe(self.epoch()),
                    older_rosters: vec![OlderRoster { version: self.any(), nodes: vec![1, 2] }],
                }
                .into(),
            ),
            Reply::Ordered { roster_version: self.any() },
            Reply::Roster(self.history().into()),
        ]
    }

    fn failures(&self) -> Vec<Failure> {
        use {Refusal::*, Unknown::*};
        let ([epoch, live, number], [node, shard]) = (self.any(), self.any());
        let refusals = [
            Invalid { reason: self.text() },
            Unauthenticated { reason: self.text() },
            BadSignature,
            NoSuchCommittee,
            NoSuchItem,
            NameTaken { genesis: self.hash() },
            Stale { named: epoch, live },
            WrongParent { live },
            WrongEpoch { epoch },
            WrongGeneration { current: self.any() },
            NotAnOpener { epoch },
            NotAVoter { epoch },
            NotTheAuthor,
            AlreadyVoted { choice: self.choice() },
            DecisionEnded { tally: self.tally() },
            ProposalEnded { outcome: self.outcome() },
            Interrupted,
            Frozen { epoch },
            TooLate { now_ms: number },
            TooFarAhead { field: self.text(), latest_ms: number },
            LimitReached { name: self.text(), limit: number, whose: self.text() },
            Forbidden { reason: self.text() },
            CursorExpired,
            PastRetention,
            OrderRefused { reason: self.text() },
        ];
        let unknowns = [
            Busy,
            NotAdmitted { try_another_node: self.any() },
            DiskFull { node },
            NoLeader { shard },
            WaitingForReplicas { shard, nodes: self.some(Self::any) },
            WaitingForWitnesses { shard },
            WaitingForClocks {
                ahead: self.some(Self::any),
                behind: self.some(Self::any),
                unheard: self.some(Self::any),
            },
            TimedOut,
            Disconnected { reason: self.text() },
        ];
        refusals.map(Failure::from).into_iter().chain(unknowns.map(Failure::from)).collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn requests_round_trip(seed: u64) {
        for request in Samples::new(seed).requests() {
            let encoded = encode_request(&request, &mut BytesMut::new())?;
            prop_assert_eq!(&encoded, &Wire::<pb::Request>::to_wire(&request).encode_to_vec());
            prop_assert_eq!(decode_request(encoded)?, request);
        }
    }

    #[test]
    fn responses_round_trip(seed: u64, served_by: u32) {
        let samples = Samples::new(seed);
        let failures = samples.failures().into_iter().map(Err);
        for answer in samples.replies().into_iter().map(Ok).chain(failures) {
            let response = Response { answer, served_by };
            let wire = pb::Response::decode(&response.to_wire().encode_to_vec()[..])?;
            prop_assert_eq!(Response::from_wire(wire)?, response);
        }
    }

    #[test]
    fn damaged_requests_are_read_as_prost_reads_them(seed: u64, place: prop::sample::Index, byte: u8) {
        for request in Samples::new(seed).requests() {
            let mut bytes = encode_request(&request, &mut BytesMut::new())?.to_vec();
            *place.get_mut(&mut bytes) = byte;
            prop_assert_eq!(decode_request(bytes.clone().into()).ok(), decode_by_prost(&bytes));
        }
    }
}

#[test]
fn a_batch_is_read_as_prost_reads_it_after_every_change_of_one_byte() {
    let samples = Samples::new(7);
    let tagged = |(tag, request): (u32, &Request)| {
        let request = encode_request(request, &mut BytesMut::new()).unwrap();
        pb::TaggedRequest { tag, request }
    };
    let [vote, open, ..] = &samples.requests()[..] else { unreachable!() };
    assert!(matches!(vote, Request::Vote(_)));
    let plain = |generation, generation_id| {
        let mut open = samples.open();
        (open.body.reference, open.body.payload) = (None, Payload(vec![7; 130].into()));
        (open.body.terms.generation, open.body.terms.generation_id) = (generation, generation_id);
        Request::Open(open.into())
    };
    let [old, new] = [plain(0, None), plain(u16::MAX, Some(Default::default()))];
    let requests =
        [(0, vote), (300, open), (1, &old), (2, &new), (u32::MAX, vote)].map(tagged).into();
    let sound = pb::RequestBatch { requests }.encode_to_vec();
    for (place, byte) in
        (0..sound.len()).flat_map(|at| [0, 1, 8, 0x12, 0x80, 0xff].map(|it| (at, it)))
    {
        let mut bytes = sound.clone();
        bytes[place] = byte;
        let by_prost = pb::RequestBatch::decode(&bytes[..]).ok().map(|batch| {
            Vec::from_iter(
                batch.requests.into_iter().map(|it| (it.tag, decode_request(it.request))),
            )
        });
        assert_eq!(batch::Requests::decode(&bytes[..]).ok().map(|it| it.decoded), by_prost);
    }
}

#[test]
fn responses_are_written_as_prost_reads_them() {
    for seed in 0..50 {
        let samples = Samples::new(seed);
        let widest = Tally { epoch: u64::MAX, approvals: u32::MAX, ..samples.tally() };
        let (rejections, threshold) = (u32::MAX, u32::MAX);
        let widest = Tally { rejections, threshold, ..widest };
        let opened =
            quorate_protocol::reply::Opened { epoch_hash: samples.hash(), tally: widest, id: None };
        let replies =
            samples.replies().into_iter().chain([Reply::Voted(widest), Reply::Opened(opened)]);
        let answers = replies.map(Ok).chain(samples.failures().into_iter().map(Err));
        let (mut written, mut responses) = (batch::Responses::new(seed as u8, 0), Vec::new());
        for answer in answers {
            let (tag, served_by) = (samples.one_of(&[0, 5, u32::MAX]), samples.any());
            let response = Response { answer, served_by };
            written.push(tag, &response);
            responses.push(pb::Response { tag, ..response.to_wire() });
        }
        let expected = pb::ResponseBatch { responses, crowding_percent: seed as u32 };
        assert_eq!(pb::ResponseBatch::decode(&written.encode_to_vec()[..]).unwrap(), expected);
    }
}

#[test]
fn notices_and_endings_are_written_as_prost_reads_them_at_every_width_of_a_length() {
    for length in (0..200).chain(15_500..16_500).chain([1 << 21]) {
        let samples = Samples::new(length as u64);
        let mut open = samples.open();
        open.body.payload = Payload(vec![7; length].into());
        open.body.reference = samples.maybe("invoice-7".parse().unwrap());
        let (id, epoch_hash) = (samples.id(), samples.hash());
        let (epoch, opened_ms) = (samples.one_of(&[0, 1, u64::MAX]), samples.any());
        let invitation = Invitation { id, open: open.clone(), epoch, epoch_hash, opened_ms };
        let notice = Notice::Decision(invitation.into());
        assert_eq!(pb::Notice::decode(&encode_notice(&notice)[..]).unwrap(), notice.to_wire());

        let ending = |it: &Samples| Ending {
            number: it.any(),
            committee: it.name(),
            id,
            tally: it.tally(),
            opened_ms,
            proof: it.maybe(Proof {
                open: open.clone(),
                approvals: it.some(Samples::endorsement),
                rejections: it.some(Samples::endorsement),
                withdrawal: it.maybe(it.endorsement()),
                receipt: it.endorsement(),
                voted_ms: it.some(Samples::any),
            }),
        };
        let page = Outcomes {
            signature: None,
            shard: samples.any(),
            gap: samples.maybe(GapCause::Loss),
            endings: samples.some(ending),
            bookmark: Bookmark { number: samples.any(), ..Bookmark::default() },
            newest: samples.any(),
            withheld: samples.some(ending),
            other_gap: samples.maybe(GapCause::Restart),
        };
        let response = Response { answer: Ok(Reply::Outcomes(page.into())), served_by: 3 };
        let mut written = batch::Responses::new(0, 0);
        written.push(5, &response);
        let read = pb::ResponseBatch::decode(&written.encode_to_vec()[..]).unwrap();
        assert_eq!(read.responses, [pb::Response { tag: 5, ..response.to_wire() }]);
    }
}

fn decode_by_prost(bytes: &[u8]) -> Option<Request> {
    Request::from_wire(pb::Request::decode(bytes).ok()?).ok()
}

#[test]
fn the_short_cut_for_votes_agrees_with_prost_on_every_change_of_one_byte() {
    let vote = Samples::new(0).requests().swap_remove(0);
    let whole = encode_request(&vote, &mut BytesMut::new()).unwrap();
    for place in 0..=whole.len() {
        let (before, after) = whole.split_at(place);
        let rests = [after, after.get(1..).unwrap_or_default(), &[]];
        for (byte, rest) in (0..=u8::MAX).flat_map(|byte| rests.map(|rest| (byte, rest))) {
            let bytes = [before, &[byte], rest].concat();
            assert_eq!(decode_request(bytes.clone().into()).ok(), decode_by_prost(&bytes));
        }
    }
}

#[test]
fn a_malformed_field_is_named() {
    let mut wire: pb::SignedOpen = Samples::new(0).open().to_wire();
    wire.body.as_mut().unwrap().terms.as_mut().unwrap().nonce.truncate(3);
    let why = Signed::<Open>::from_wire(wire).unwrap_err().to_string();
    assert!(why.starts_with("body.terms.nonce: expected 16 bytes"), "{why}");
}

#[test]
fn codes_are_the_names_of_the_cases_and_only_unknowns_invite_a_retry() {
    for failure in Samples::new(0).failures() {
        let (tagged, unknown) =
            (serde_json::json!(failure), matches!(failure, Failure::Unknown(_)));
        let case = &tagged[if unknown { "unknown" } else { "refused" }];
        assert!(case == code(&failure) || case.get(code(&failure)).is_some(), "{failure:?}");
        assert_eq!(http_status(&failure) == 503, unknown);
        assert_eq!(grpc_code(&failure) == tonic::Code::Unavailable, unknown);
        let is_forgotten = ["interrupted", "past_retention"].contains(&quorate_api::code(&failure));
        assert_eq!(exit_code(&failure) == 6, unknown || is_forgotten);
    }
}
