//! Abuses that are well-formed requests.

use super::{ABUSES, Abuser, sockets, word_for};
use anyhow::Result;
use futures_util::future::join_all;
use quorate_client::{Client, Submission};
use quorate_crypto::{Algorithm, Batch, SecretKey};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::stream::{FeedQuery, MAX_INBOX_KEYS, Notice, Selection};
use quorate_protocol::*;
use std::sync::{Arc, LazyLock};
use std::{collections::VecDeque, time::Duration};
use tokio::time::{sleep, timeout};

const DAY_MS: Millis = 86_400_000;

/// The first is the abuser's own. All of them make its large committees.
static KEYS: LazyLock<Vec<SecretKey>> =
    LazyLock::new(|| (0..MAX_MEMBERS).map(|_| SecretKey::from_seed(rand::random())).collect());

fn config(members: &[SecretKey], threshold: usize) -> Config {
    let member = |(seat, key): (_, &SecretKey)| {
        Member::voter(format!("m{seat}").parse().expect("a valid name"), key.public_key())
    };
    Config::new(members.iter().enumerate().map(member).collect(), threshold as Weight)
}

/// As long as the network allows.
fn lasting_terms(committee: &CommitteeView) -> Terms {
    let terms = quorate_client::terms(committee, 6 * DAY_MS);
    Terms { submit_by_ms: terms.submit_by_ms + DAY_MS - 300_000, ..terms }
}

fn open(committee: &CommitteeView, payload: &Payload) -> Signed<Open> {
    let (epoch, terms, payload) = (&committee.epoch, lasting_terms(committee), payload.clone());
    let (committee, genesis, opener) = (epoch.committee(), epoch.genesis(), KEYS[0].public_key());
    Open { committee, genesis, opener, terms, payload, reference: None, rule: None }.sign(&KEYS[0])
}

fn propose(committee: &CommitteeView, next: &Arc<Epoch>, by: &SecretKey) -> Signed<Proposal> {
    let (next, proposer, terms) = (next.clone(), by.public_key(), lasting_terms(committee));
    Proposal { next, proposer, terms }.sign(by)
}

fn successor(committee: &CommitteeView, config: Config) -> Arc<Epoch> {
    committee.epoch.successor(config).expect("a valid epoch").into()
}

/// One abuse, with a client of its own.
struct Abuse {
    abuser: Arc<Abuser>,
    client: Client,
    name: &'static str,
}

pub(super) fn start(abuser: &Arc<Abuser>) -> Result<()> {
    for name in ABUSES.into_iter().filter(|name| abuser.commits(name)) {
        let copies = match name {
            "withdrawn_opens" | "lasting_opens" | "large_proposals" | "batch_votes" => 4,
            "inboxes" => 8,
            "small_rotations" | "wallet_votes" => 2,
            _ => 1,
        };
        for copy in 0..copies {
            let abuse = Abuse { abuser: abuser.clone(), client: abuser.client()?, name };
            match name {
                "withdrawn_opens" => tokio::spawn(abuse.open_and_withdraw(copy)),
                "lasting_opens" => tokio::spawn(abuse.open_for_long(copy, 1, 2000)),
                "large_payloads" => tokio::spawn(abuse.open_for_long(0, MAX_PAYLOAD_BYTES, 100)),
                "large_proposals" => tokio::spawn(abuse.pile_up_proposals(copy)),
                "small_foundings" => tokio::spawn(abuse.found_many(1, 200)),
                "large_foundings" => tokio::spawn(abuse.found_many(MAX_MEMBERS, 1)),
                "small_rotations" => tokio::spawn(abuse.rotate_many(copy)),
                "large_rotations" => tokio::spawn(abuse.rotate_a_crowd()),
                "lists" => tokio::spawn(abuse.list()),
                "waits" => tokio::spawn(abuse.wait()),
                "inboxes" => tokio::spawn(abuse.follow_inboxes()),
                "feeds" => tokio::spawn(abuse.read_feeds()),
                "forgeries" => tokio::spawn(abuse.forge()),
                "passkey_votes" => tokio::spawn(abuse.repeat_votes(Algorithm::Passkey, 32)),
                "wallet_votes" => {
                    let payload_bytes = [32, MAX_PAYLOAD_BYTES][copy as usize];
                    tokio::spawn(abuse.repeat_votes(Algorithm::Ethereum, payload_bytes))
                }
                "batch_votes" => {
                    tokio::spawn(abuse.rotate_in_batches(Algorithm::ALL[copy as usize]))
                }
                "trespasses" => tokio::spawn(abuse.trespass()),
                _ => continue,
            };
        }
    }
    Ok(())
}

impl Abuse {
    /// Sends them all at once, and returns when each has its answer.
    async fn flood(&self, requests: impl IntoIterator<Item = Request>) {
        let submissions = Vec::from_iter(requests.into_iter().map(|request| Submission {
            tag: 0,
            request,
            via: None,
        }));
        let ((sender, mut receiver), mut left) = (self.client.bulk(), submissions.len());
        sender.submit(submissions);
        // A client that is shutting down answers at once, and a task that never yields cannot be stopped.
        tokio::task::yield_now().await;
        while left > 0 {
            let finished = receiver.recv().await;
            left -= finished.len();
            self.abuser.count(self.name, finished.iter().map(|it| word_for(&it.answer)));
        }
    }

    async fn genesis(&self, committee: Name, members: &[SecretKey]) -> Link {
        let config = config(members, members.len() * 2 / 3 + 1);
        loop {
            if let Ok(epoch) = self.client.first_epoch(committee, config.clone()).await {
                return Link::found(epoch, members);
            }
            tokio::task::yield_now().await;
        }
    }

    async fn found(&self, rest: impl std::fmt::Display, members: usize) -> CommitteeView {
        self.insist(self.abuser.name(rest), &KEYS[..members]).await
    }

    async fn insist(&self, committee: Name, members: &[SecretKey]) -> CommitteeView {
        let mut genesis = self.genesis(committee, members).await;
        loop {
            match self.client.found(genesis.clone()).await {
                Ok(view) => return view,
                Err(Failure::Refused(Refusal::Interrupted)) => {
                    genesis = self.genesis(committee, members).await
                }
                Err(_) => tokio::task::yield_now().await,
            }
        }
    }

    /// Each id must be remembered for a day.
    async fn open_and_withdraw(self, copy: u32) {
        let (committee, payload) =
            (self.found(format!("ids{copy}"), 3).await, Payload(vec![0].into()));
        loop {
            let opens = Vec::from_iter((0..1000).map(|_| open(&committee, &payload)));
            let ids = Vec::from_iter(opens.iter().map(|open| open.body.id()));
            self.flood(opens.into_iter().map(|open| Request::Open(open.into()))).await;
            let withdraw = |id| {
                Vote::sign(Subject::Decision, &committee.epoch, id, Choice::Withdraw, &KEYS[0])
            };
            self.flood(ids.into_iter().map(withdraw).map(Request::Vote)).await;
        }
    }

    async fn open_for_long(self, copy: u32, payload_bytes: usize, at_once: usize) {
        let committee = self.found(format!("open{payload_bytes}-{copy}"), 3).await;
        let payload = Payload(vec![7; payload_bytes].into());
        loop {
            self.flood((0..at_once).map(|_| Request::Open(open(&committee, &payload).into())))
                .await;
        }
    }

    async fn pile_up_proposals(self, copy: u32) {
        for round in 0.. {
            let committee = self.found(format!("pile{copy}-{round}"), 1).await;
            let next = successor(&committee, config(&KEYS, 1));
            for _ in 0..8 {
                self.flood(
                    (0..32).map(|_| Request::Propose(propose(&committee, &next, &KEYS[0]).into())),
                )
                .await;
            }
        }
    }

    async fn found_many(self, members: usize, at_once: usize) {
        for round in 0.. {
            let genesis = |at| {
                self.genesis(
                    self.abuser.name(format_args!("of{members}-{round}-{at}")),
                    &KEYS[..members],
                )
            };
            let all = join_all((0..at_once).map(genesis)).await;
            self.flood(all.into_iter().map(|it| Request::Found(it.into()))).await;
        }
    }

    /// Every replica checks every signature, and those of P-256 one by one.
    async fn rotate_many(self, copy: u32) {
        let algorithm = [Algorithm::P256, Algorithm::Ed25519][copy as usize];
        let keys = [(); 8].map(|()| SecretKey::generate(algorithm));
        let rotate = async |number| {
            let name = self.abuser.name(format!("turn{copy}-{number}"));
            self.keep_rotating(self.insist(name, &keys).await, &keys, |_| {}).await;
        };
        join_all((0..100).map(rotate)).await;
    }

    /// Each vote's reply is the whole proposal.
    async fn rotate_a_crowd(self) {
        let repeat = |vote| sockets::ask_for_a_huge_reply(&self.abuser, &vote);
        self.keep_rotating(self.found("crowd", MAX_MEMBERS).await, &KEYS, repeat).await;
    }

    async fn keep_rotating(
        &self,
        mut committee: CommitteeView,
        keys: &[SecretKey],
        with_first_vote: impl Fn(Vote),
    ) {
        loop {
            let next = successor(&committee, committee.epoch.config().clone());
            let proposal = propose(&committee, &next, &keys[0]);
            let (id, epoch) = (proposal.body.id(), committee.epoch.clone());
            let approve = |key| Vote::sign(Subject::Proposal, &epoch, id, Choice::Approve, key);
            self.flood([Request::Propose(proposal.into())]).await;
            with_first_vote(approve(&keys[0]));
            self.flood(keys.iter().map(approve).map(Request::Vote)).await;
            committee = self.client.committee(epoch.committee()).await.unwrap_or(committee);
        }
    }

    async fn list(self) {
        let (key, committee) = (KEYS[0].public_key(), self.abuser.name("open1-0"));
        loop {
            let shards = self.client.network().await.map_or(1, |it| it.shards.len() as ShardId);
            let mut requests = Vec::new();
            for (shard, limit) in (0..shards).flat_map(|shard| [(shard, 1), (shard, MAX_PAGE)]) {
                let (topic, after) = (Topic::Inbox { key, shard }, None);
                requests.extend([
                    Request::Committees { key: Some(key), after: None, limit },
                    Request::Committees { key: None, after: None, limit },
                    Request::Pending { topic, after, limit },
                    Request::Pending { topic: Topic::Committee(committee), after, limit },
                    Request::History { committee, after, limit },
                    Request::Chain {
                        committee: self.abuser.name("crowd"),
                        from: 1,
                        limit,
                        times: false,
                    },
                ]);
                let present =
                    self.client.call(Request::Events { topic, after: None, wait_ms: 0 }).await;
                if let Ok(Reply::Events(page)) = present.answer {
                    let Cursor { generation, sequence, .. } = page.cursor;
                    let old = Cursor::unhashed(generation, sequence.saturating_sub(4000));
                    requests
                        .extend(vec![Request::Events { topic, after: Some(old), wait_ms: 0 }; 20]);
                }
            }
            self.flood(requests).await;
        }
    }

    async fn wait(self) {
        let committee = self.found("waits", 3).await;
        let lasting = open(&committee, &Payload(vec![0].into()));
        let (committee, id, subject) =
            (committee.epoch.committee(), lasting.body.id(), Subject::Decision);
        loop {
            self.flood([Request::Open(lasting.clone().into())]).await;
            self.flood(vec![
                Request::Item {
                    committee,
                    subject,
                    id,
                    wait_ms: 5000,
                    generation_id: None
                };
                100_000
            ])
            .await;
        }
    }

    /// Each stream follows as many keys as it may, is told of all that waits for them, and then is
    /// left unread, until the node ends it.
    async fn follow_inboxes(self) {
        const KEPT: usize = 32;
        let keys = KEYS.iter().map(SecretKey::public_key);
        let strangers = (0..).map(|_| SecretKey::from_seed(rand::random()).public_key());
        let keys = Vec::from_iter(keys.chain(strangers).take(MAX_INBOX_KEYS));
        let mut unread = VecDeque::new();
        loop {
            let mut inbox = self.client.follow_inbox(&keys);
            let catch_up = async {
                while !inbox.next().await?.contains(&Notice::CaughtUp {}) {}
                Ok(())
            };
            let word = match timeout(Duration::from_secs(2), catch_up).await {
                Ok(ended) => ended.map_or_else(|why| quorate_api::code(&why), |()| "done"),
                Err(_) => "behind",
            };
            self.abuser.count(self.name, [word]);
            unread.truncate(KEPT);
            unread.push_front(inbox);
            tokio::task::yield_now().await;
        }
    }

    /// From the oldest outcome on, which lies on the disk.
    async fn read_feeds(self) {
        loop {
            let shards = self.client.network().await.map_or(1, |it| it.shards.len() as ShardId);
            let first_page = |shard| {
                let selection = Selection { proofs: true, ..Selection::default() };
                Request::Outcomes(FeedQuery { shard, selection, ..FeedQuery::default() }.into())
            };
            self.flood((0..shards).cycle().take(500).map(first_page)).await;
        }
    }

    /// A forgery spoils its batch, and each key is new to the verifier.
    async fn forge(self) {
        let epoch = self.found("forged", 1).await.epoch;
        let sound = Vote::sign(Subject::Decision, &epoch, Id::ZERO, Choice::Approve, &KEYS[0]);
        loop {
            let forged =
                KEYS[1..].iter().map(|key| Vote { voter: key.public_key(), ..sound.clone() });
            self.flood(forged.cycle().take(10_000).map(Request::Vote)).await;
        }
    }

    /// A node checks each copy of a vote, so the abuser need not sign as fast as it sends.
    async fn repeat_votes(self, algorithm: Algorithm, payload_bytes: usize) {
        let people = (0..30).map(|_| SecretKey::generate(algorithm));
        let keys = Vec::from_iter([KEYS[0].clone()].into_iter().chain(people));
        let name = self.abuser.name(format!("{algorithm}{payload_bytes}"));
        let committee = self.insist(name, &keys).await;
        loop {
            let open = open(&committee, &Payload(vec![7; payload_bytes].into()));
            let approve =
                |key| Request::Vote(open.body.vote(&committee.epoch, Choice::Approve, key));
            let votes = Vec::from_iter(keys[1..].iter().map(approve));
            self.flood([Request::Open(open.into())]).await;
            self.flood(votes.into_iter().cycle().take(10_000)).await;
        }
    }

    /// Nine signatures rotate a thousand committees, and every replica checks each vote by itself.
    async fn rotate_in_batches(self, algorithm: Algorithm) {
        let keys = [(); 8].map(|()| SecretKey::generate(algorithm));
        let sign_all = |key: &SecretKey, batch: &Batch, count| {
            let over_root = key.sign(&batch.message());
            Vec::from_iter((0..count).map(|at| batch.signature_for(at, &over_root)))
        };
        let found = |number| self.insist(self.abuser.name(format!("{algorithm}-{number}")), &keys);
        let mut committees = join_all((0..1000).map(found)).await;
        loop {
            let proposals = Vec::from_iter(committees.iter().map(|it| Proposal {
                next: successor(it, it.epoch.config().clone()),
                proposer: keys[0].public_key(),
                terms: lasting_terms(it),
            }));
            let approval = |it: &Proposal| Vote {
                committee: it.next.committee(),
                subject: Subject::Proposal,
                id: it.id(),
                epoch_hash: it.next.parent(),
                choice: Choice::Approve,
                voter: it.proposer,
                signature: quorate_crypto::Signature::ZERO,
            };
            let unsigned = Vec::from_iter(proposals.iter().map(approval));
            let batch = Batch::new(proposals.iter().map(Proposal::message)).expect("they govern");
            let signed = sign_all(&keys[0], &batch, proposals.len()).into_iter().zip(proposals);
            self.flood(
                signed.map(|(signature, body)| Request::Propose(Signed { body, signature }.into())),
            )
            .await;
            let (batch, mut votes) =
                (Batch::new(unsigned.iter().map(Vote::message)).expect("they govern"), Vec::new());
            for key in &keys {
                let (voter, signed) = (
                    key.public_key(),
                    sign_all(key, &batch, unsigned.len()).into_iter().zip(&unsigned),
                );
                votes.extend(
                    signed.map(|(signature, it)| Request::Vote(Vote { voter, signature, ..*it })),
                );
            }
            self.flood(votes).await;
            let read = async |it: CommitteeView| {
                self.client.committee(it.epoch.committee()).await.unwrap_or(it)
            };
            committees = join_all(committees.into_iter().map(read)).await;
        }
    }

    /// None of these may be `done`.
    async fn trespass(self) {
        loop {
            let read = |number| {
                format!("c{number}").parse().map(|committee| Request::Committee { committee })
            };
            self.flood((0..1000).flat_map(read)).await;
            sleep(Duration::from_millis(100)).await;
        }
    }
}
