//! A thief has one key and the members' token, and sends what he likes. The others follow the guide.

use crate::desk::{Desk, ONE_NODE};
use quorate_client::{Client, ClusterFile, Options};
use quorate_crypto::{PublicKey, SecretKey};
use quorate_protocol::reply::{CommitteeView, ProposalView};
use quorate_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;

const PAY: &str = "quorate executor --state payer.db --once --from-start -- sh -c 'cat >> paid'";

struct Thief {
    runtime: Runtime,
    client: Client,
    rng: StdRng,
    /// The stolen one, and then those that he has made.
    keys: Vec<Arc<SecretKey>>,
}

fn treasury() -> Name {
    "treasury".parse().unwrap()
}

impl Thief {
    fn new(desk: &Desk, rng: StdRng) -> Self {
        let runtime = Runtime::new().unwrap();
        let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
        let client = runtime.block_on(async { Client::new(&file, Options::default()).unwrap() });
        let stolen =
            quorate_keys::read_secret_key(desk.path("stolen.key"), quorate_keys::no_passphrase);
        let (client, keys) = (client.stopping_at_limits(), vec![stolen.unwrap().into()]);
        Self { runtime, client, rng, keys }
    }

    fn send(&self, request: Request) -> Answer {
        self.runtime.block_on(self.client.call(request)).answer
    }

    fn view(&self) -> CommitteeView {
        self.runtime.block_on(self.client.committee(treasury())).unwrap()
    }

    fn pending(&self) -> (Vec<Id>, Vec<ProposalView>) {
        let topic = Topic::Committee(treasury());
        match self.send(Request::Pending { topic, after: None, limit: MAX_PAGE }) {
            Ok(Reply::Items(it)) => (it.decisions.iter().map(|it| it.id).collect(), it.proposals),
            other => panic!("{other:?}"),
        }
    }

    fn reported(&self) -> Vec<Suspect> {
        match self.send(Request::Reports { committee: treasury() }) {
            Ok(Reply::Reports(reports)) => reports.keys.iter().map(|it| it.key).collect(),
            other => panic!("{other:?}"),
        }
    }

    fn invent(&mut self) -> Arc<SecretKey> {
        let key = Arc::new(SecretKey::from_seed(self.rng.random()));
        self.keys.push(key.clone());
        key
    }

    fn signer(&mut self) -> Arc<SecretKey> {
        let among = if self.rng.random_bool(0.8) { &self.keys[..1] } else { &self.keys };
        among.choose(&mut self.rng).unwrap().clone()
    }

    fn victim(&mut self, live: &Epoch) -> PublicKey {
        let seated = **Vec::from_iter(live.keys()).choose(&mut self.rng).unwrap();
        if self.rng.random() { seated } else { self.invent().public_key() }
    }

    fn act(&mut self) {
        for _ in 0..self.rng.random_range(0..16) {
            for request in self.requests().into_iter().flatten() {
                // A vote for an item that was refused stays unsettled, so the client would keep sending it.
                let is_vote = matches!(request, Request::Vote(_));
                if self.send(request).is_err() && !is_vote {
                    break;
                }
            }
        }
    }

    fn requests(&mut self) -> Option<Vec<Request>> {
        let (view, by) = (self.view(), self.signer());
        let (live, terms) = (&view.epoch, quorate_client::terms(&view, 3_600_000));
        let payment = |epoch: &Epoch| {
            let open = Open {
                committee: epoch.committee(),
                genesis: epoch.genesis(),
                opener: by.public_key(),
                terms,
                payload: Payload(b"loot".to_vec().into()),
                reference: None,
                rule: None,
            };
            let vote = Vote::sign(Subject::Decision, epoch, open.id(), Choice::Approve, &by);
            vec![Request::Open(open.sign(&by).into()), Request::Vote(vote)]
        };
        let choices = [Choice::Approve, Choice::Reject, Choice::Veto, Choice::Withdraw];
        let choice = *choices.choose(&mut self.rng)?;
        let vote = |subject, id| Request::Vote(Vote::sign(subject, live, id, choice, &by));
        Some(match self.rng.random_range(0..10) {
            0 | 1 => vec![Request::Report(Report::sign(live, self.victim(live), &by).into())],
            2 => payment(live),
            3 => self.pending().0.into_iter().map(|id| vote(Subject::Decision, id)).collect(),
            4 | 5 => self.pending().1.iter().map(|it| vote(Subject::Proposal, it.id)).collect(),
            6 => {
                let name = format!("treasury-{}", self.rng.random::<u16>()).parse().unwrap();
                let alone = Config::new(vec![Member::voter(name, by.public_key())], 1);
                let first =
                    Epoch::first_in(terms.generation_id, live.network(), name, alone).unwrap();
                let found = Request::Found(Link::found(first.clone(), [&*by]).into());
                [vec![found], payment(&first)].concat()
            }
            _ => self.rotation(live, terms, &by)?,
        })
    }

    /// It seats new keys, and may also thaw, pardon, remove, revoke and accuse.
    fn rotation(&mut self, live: &Epoch, mut terms: Terms, by: &SecretKey) -> Option<Vec<Request>> {
        let mut next = Config { frozen: self.rng.random(), ..live.config().clone() };
        let added = Vec::from_iter((0..self.rng.random_range(0..5)).map(|_| self.invent()));
        for (nth, key) in added.iter().enumerate() {
            next.members.push(Member::voter(format!("n{nth}").parse().unwrap(), key.public_key()));
        }
        for _ in 0..self.rng.random_range(0..3) {
            let victim = self.victim(live);
            next.members.retain(|it| it.key != victim);
            self.rng.random_bool(0.7).then(|| next.revoke(victim));
        }
        let pardon = Pardon::after(live, self.reported(), terms.nonce);
        if self.rng.random_bool(0.2) {
            let accused = Fingerprint::of(&self.victim(live));
            terms.nonce = Nonce([*b"accuses:", accused.0].concat().try_into().unwrap());
        }
        let next = live.settling(next, pardon.filter(|_| self.rng.random())).ok()?.into();
        let proposal = Proposal { next, proposer: by.public_key(), terms }.sign(by);
        let (id, signers) = (proposal.body.id(), added.iter().map(|it| &**it).chain([by]));
        if self.rng.random_bool(0.2) {
            return Some(vec![Request::Enact(Approved::by(proposal, signers).into())]);
        }
        let votes = signers.map(|by| Vote::sign(Subject::Proposal, live, id, Choice::Approve, by));
        Some(
            [Request::Propose(proposal.into())]
                .into_iter()
                .chain(votes.map(Request::Vote))
                .collect(),
        )
    }

    /// He has a turn while each approved rotation waits.
    fn act_until_nothing_waits(&mut self) {
        self.act();
        let waits = |it: &ProposalView| it.lock.is_some_and(|lock| lock.approved_ms.is_some());
        for waiting in self.pending().1.into_iter().filter(waits) {
            self.runtime.block_on(self.client.wait_proposal(treasury(), waiting.id)).unwrap();
        }
    }
}

fn keys_of(people: &[&str]) -> String {
    people.iter().map(|it| format!(" -k {it}.key")).collect()
}

/// The committee can spare the stolen key, which cannot rotate it alone. Returns the other voters.
fn found(desk: &Desk, rng: &mut StdRng, seed: u64) -> &'static [&'static str] {
    let (seat, least, guardians): (_, _, &[_]) = match seed % 4 {
        0 => ("stolen.pub", 2, &[]),
        1 => ("stolen.pub --weight stolen=2", 3, &[]),
        2 => ("--opener stolen.pub", 1, &[]),
        _ => ("--guardian stolen.pub --guardian gail.pub --guardian gus.pub", 1, &["gail", "gus"]),
    };
    let honest = &["alice", "bob", "carol", "dana"][..rng.random_range(least.max(2)..=4)];
    let threshold = rng.random_range(least..=honest.len());
    let lock = if rng.random() { "--rotation-delay 1s" } else { "" };
    let members: String = honest.iter().map(|it| format!("{it}.pub ")).collect();
    let keys = keys_of(&[honest, guardians, &["stolen"]].concat());
    desk.json(&format!(
        "quorate committee found treasury {members} {seat} --threshold {threshold} {lock} {keys}"
    ));
    honest
}

fn recover_from_thefts(seeds: Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        let people = ["alice", "bob", "carol", "dana", "gail", "gus", "stolen"];
        let desk = Desk::with_cluster(ONE_NODE, &people);
        let honest = found(&desk, &mut rng, seed);
        let (mut thief, all) = (Thief::new(&desk, rng), keys_of(honest));
        let stolen = thief.keys[0].public_key();

        desk.json(&format!(
            "quorate decision open treasury wages --reference wages --approve {all}"
        ));
        (0..2).for_each(|_| thief.act());
        for id in thief.pending().0 {
            // The others are misled into approving it.
            desk.json(&format!("quorate decision approve treasury {id} {all}"));
        }

        let together = thief.rng.random_range(1..=honest.len());
        for keys in honest.chunks(together).map(keys_of) {
            thief.act();
            let revoke =
                format!("quorate key revoke stolen.pub --freeze --reject-opened -y {keys}");
            let (code, said) = desk.run(&revoke);
            assert!([0, 10].contains(&code), "{code}: {said}");
        }
        assert!(thief.view().epoch.config().frozen);
        thief.act_until_nothing_waits();
        desk.run(PAY);
        assert!(!desk.path("paid").exists());

        let rotate =
            format!("quorate rotation propose treasury --revoke stolen.pub --approve -y {all}");
        let thaw = |thief: &mut Thief| {
            let slandered = thief.reported().into_iter().filter(|it| !it.is(&stolen));
            let pardons: String = slandered.map(|it| format!(" --pardon {it}")).collect();
            thief.act();
            let said = desk.run(&format!("{rotate} --unfreeze {pardons}")).1;
            thief.act_until_nothing_waits();
            if thief.view().epoch.config().frozen { Err(said) } else { Ok(()) }
        };
        if let Err(said) = thaw(&mut thief) {
            assert!(said.contains("reported as stolen"), "{said}");
            desk.ok(&rotate);
            thief.act_until_nothing_waits();
            thaw(&mut thief).unwrap();
        }

        thief.act();
        let live = thief.view().epoch;
        assert!(!live.config().frozen && live.has_revoked(&stolen));
        assert!(!thief.keys.iter().any(|it| live.holds(&it.public_key())));
        let said = desk.run(PAY).1;
        let paid = desk.read("paid");
        assert!(paid.lines().count() == 1 && paid.contains("wages"), "{paid}{said}");
    }
}

#[test]
fn the_guides_steps_revoke_any_one_key_and_thaw_and_pay_nothing_of_its_thiefs() {
    recover_from_thefts(0..8);
}

#[test]
fn so_they_do_against_other_thieves() {
    recover_from_thefts(8..16);
}

/// Waits fill a quota of memory for good, so no request gets through by luck, as it may under a rate.
#[test]
fn a_thief_who_uses_up_the_tokens_quota_is_revoked_all_the_same() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "stolen"]);
    let honest = keys_of(&["alice", "bob"]);
    desk.json(&format!(
        "quorate committee found treasury alice.pub bob.pub stolen.pub --threshold 2 {honest} -k stolen.key"
    ));
    let loot = desk.id("quorate decision open treasury loot --approve -k stolen.key");
    let awaited: Id = desk.id("quorate decision open treasury rent").parse().unwrap();
    desk.write(
        "net/credentials.toml",
        "[members]\ntokens = ['the-token-of-the-members']\nread = ['*']\nwrite = ['*']\n\
         quota = { memory_mib = 1 }\n",
    );
    desk.ok("quorate cluster down --dir net
         sed -i '1i credentials_file = \"../../credentials.toml\"' net/nodes/0/node.toml
         sed -i '1i token = \"the-token-of-the-members\"' net/cluster.toml
         quorate cluster up --dir net");
    let thief = Thief::new(&desk, StdRng::seed_from_u64(0));
    for client in vec![thief.client.clone(); 1000] {
        thief.runtime.spawn(async move {
            loop {
                _ = client.wait_decision(treasury(), awaited).await;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }
    let read = || thief.send(Request::History { committee: treasury(), after: None, limit: 1 });
    while !matches!(read(), Err(Failure::Refused(Refusal::LimitReached { .. }))) {}
    desk.ok(&format!("quorate key revoke stolen.pub --freeze --reject-opened -y {honest}"));
    desk.ok(&format!("quorate rotation propose treasury --unfreeze --approve -y {honest}"));
    drop(thief);
    assert!(super::revoked(&desk, "treasury", "stolen"));
    desk.exits(0, &format!("quorate decision show treasury {loot}"), "rejected");
}
