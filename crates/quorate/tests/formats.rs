//! Every release must read what earlier ones wrote.
//!
//! Each `made-by.sh` made its fixture with real processes. **Never regenerate or edit a released one.**
//! If a test here fails, the change would strand somebody's data: keep reading the old format, and
//! give the new one a new version and a fixture of its own.
//!
//! The data directory in `v1` holds a checkpoint, an archive, log entries after both, each kind of ledger
//! record, a write-off and a rebuild. What it must answer is what was exported before it stopped.

mod desk;
#[path = "upgrade/floor.rs"]
mod floor;
#[path = "upgrade/labels.rs"]
mod labels;
mod ledger;
#[path = "upgrade/migration.rs"]
mod migration;
#[path = "upgrade/open.rs"]
mod open;
#[path = "upgrade/restored.rs"]
mod restored;
mod upgrade;
#[path = "upgrade/users.rs"]
mod users;

use desk::Desk;
use migration::opens_its_directory;
use quorate_client::ClusterFile;
use quorate_core::{Core, Now, Settings, Tuning};
use quorate_crypto::{BulkVerifier, SecretKey};
use quorate_node::config::{read_charter, read_checked, read_json};
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{GapCause, Outcome, ProposalView};
use quorate_protocol::{
    Answer, Choice, Millis, Name, Refusal, Reply, Request, Subject, Vote, admit,
};
use quorate_store::{Options, RealDisk, Store};
use serde_json::{Value, from_value};
use std::sync::Arc;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");
/// Soon after the fixture was made, so that what was open then is still open.
const STARTED_MS: Millis = 1_799_114_400_000;

fn copy_of_fixture() -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("cp -R '{FIXTURE}/.' ."));
    desk
}

fn key(desk: &Desk, file: &str) -> SecretKey {
    quorate_keys::read_secret_key(desk.path(file), quorate_keys::no_passphrase).unwrap()
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// The fixture's only node, on a clock of its own.
struct Node {
    core: Core,
    disk: Arc<RealDisk>,
    started_ms: Millis,
    elapsed_ms: u64,
}

impl Node {
    fn start(desk: &Desk) -> Self {
        Self::start_at(desk, STARTED_MS)
    }

    fn start_at(desk: &Desk, started_ms: Millis) -> Self {
        Self::on(desk, Arc::new(RealDisk::open(desk.path("data")).unwrap()), started_ms)
    }

    /// Keeps the directory's lock: a child that another test is forking may hold it for a moment.
    fn restart(self, desk: &Desk) -> Self {
        drop(self.core);
        Self::on(desk, self.disk, self.started_ms)
    }

    fn open(desk: &Desk, disk: Arc<RealDisk>, started_ms: Millis) -> Self {
        let stand_ins = Some(desk.path("stand-ins.json")).filter(|it| it.exists());
        let settings = Settings {
            data: Default::default(),
            stand_ins: stand_ins.map(|it| Arc::new(read_checked(&it).unwrap())).unwrap_or_default(),
            id: 0,
            key: key(desk, "node.key"),
            charter: Arc::new(read_charter(&desk.path("charter.json")).unwrap()),
            contacts: Vec::new(),
            seed: 1,
            tuning: Tuning::default(),
        };
        let now = Now { monotonic_ms: 0, wall_ms: started_ms, micros: 0 };
        let core =
            Core::open(settings, disk.clone(), Arc::new(BulkVerifier::default()), now).unwrap();
        Self { core, disk, started_ms, elapsed_ms: 0 }
    }

    fn on(desk: &Desk, disk: Arc<RealDisk>, started_ms: Millis) -> Self {
        let mut node = Self::open(desk, disk, started_ms);
        while node.elapsed_ms < 5000 {
            node.step();
        }
        assert!(node.core.metrics().ready);
        // With no peer to refill it, a store that was set aside would just look empty.
        assert_eq!(
            desk.ok("LC_ALL=C ls -I owner.copy -I 'id-*' -I 'swept*' -I spare data"),
            "log\nowner\nwitness\n"
        );
        node
    }

    fn now(&self) -> Now {
        Now { monotonic_ms: self.elapsed_ms, wall_ms: self.started_ms + self.elapsed_ms, micros: 0 }
    }

    fn step(&mut self) -> Option<Answer> {
        self.elapsed_ms += 10;
        let mut output = self.core.step(self.now()).unwrap();
        assert!(output.frames.is_empty(), "the other nodes have left the roster");
        for job in output.jobs {
            self.core.handle_done(self.now(), job.run());
        }
        output.responses.pop().map(|(_, response)| response.answer)
    }

    fn ask(&mut self, request: Request) -> Reply {
        self.answer(request).unwrap()
    }

    fn answer(&mut self, request: Request) -> Answer {
        let request = admit(vec![request], &BulkVerifier::default()).next().unwrap().unwrap();
        self.core.handle_request(self.now(), 0, request);
        (0..1000).find_map(|_| self.step()).expect("every request is answered")
    }
}

/// The certificates and proposals of the audit export.
fn exported(desk: &Desk) -> (Vec<Certificate>, Vec<ProposalView>) {
    let lines: Vec<Value> =
        desk.read("audit.jsonl").lines().map(|line| line.parse().unwrap()).collect();
    let certificates = lines.iter().filter(|line| line.get("open").is_some());
    let proposals = lines.iter().filter_map(|line| line.get("proposal"));
    (
        certificates.map(|json| from_value(json.clone()).unwrap()).collect(),
        proposals.map(|json| from_value(json.clone()).unwrap()).collect(),
    )
}

#[test]
fn the_ledgers_hold_the_same_chains_and_fleet() {
    let desk = copy_of_fixture();
    let mut node = Node::start(&desk);
    for (committee, file, epochs, generation) in
        [(name("treasury"), "chain.json", 3, 0), (name("vault"), "vault.json", 1, 1)]
    {
        let chain: Box<Chain> = read_json(&desk.path(file)).unwrap();
        let Reply::Committee(live) = node.ask(Request::Committee { committee }) else { panic!() };
        assert_eq!(&live.epoch, chain.links[epochs - 1].epoch());
        assert!(!(0..=generation).contains(&live.generation), "a restart begins an unused one");
        assert_eq!(
            node.ask(Request::Chain { committee, from: 1, limit: 9, times: false }),
            Reply::Chain(chain)
        );
    }

    let Reply::Network(fleet) = node.ask(Request::Network) else { panic!() };
    assert_eq!(fleet.network, ClusterFile::load(desk.path("cluster.toml")).unwrap().network);
    assert_eq!(fleet.nodes, read_json::<Vec<_>>(&desk.path("contacts.json")).unwrap());
    assert_eq!((fleet.roster_version, fleet.next_node, fleet.written_off), (2, 3, vec![1]));
    let shards: Vec<_> = fleet.shards.into_iter().map(|it| (it.lineage, it.replicas)).collect();
    assert_eq!(shards, [(0, vec![0]), (1, vec![0])]);
}

#[test]
fn what_release_0_1_0_dropped_behind_an_open_decision_is_past_the_retention() {
    let gaps = |desk: &Desk| {
        let history = Request::History { committee: name("treasury"), after: None, limit: 1 };
        let mut node = Node::start(desk);
        let Reply::Items(page) = node.ask(history) else { panic!() };
        (page.gaps.iter().filter(|gap| gap.cause == GapCause::Retention).count(), node)
    };
    assert_eq!(gaps(&copy_of_fixture()).0, 0);

    let desk = Desk::new();
    desk.ok(&format!("tar -xf '{FIXTURE}-dropped/files.tar.xz'"));
    let (count, mut node) = gaps(&desk);
    assert_eq!(count, 1);
    let (committee, id) = (name("treasury"), desk.read("dropped").trim().parse().unwrap());
    let answer =
        node.answer(Request::Certificate { committee, id, generation_id: None, times: false });
    assert_eq!(answer, Err(Refusal::PastRetention.into()));
}

#[test]
fn the_log_and_the_archive_hold_the_same_decisions_and_proposals() {
    let desk = copy_of_fixture();
    let (mut node, committee) = (Node::start(&desk), name("treasury"));
    let (certificates, proposals) = exported(&desk);
    assert_eq!((certificates.len(), proposals.len()), (4, 3));
    assert_eq!(node.core.metrics().resident_items, 5, "one of each is in the archive");

    let Reply::Items(history) = node.ask(Request::History { committee, after: None, limit: 9 })
    else {
        panic!()
    };
    assert_eq!(history.proposals, proposals);
    let outcomes: Vec<_> = history.decisions.iter().map(|it| it.tally.outcome).collect();
    assert_eq!(outcomes, [Outcome::Approved, Outcome::Open, Outcome::Rejected, Outcome::Withdrawn]);
    for certificate in certificates {
        let id = certificate.open.body.id();
        let read =
            node.ask(Request::Certificate { committee, id, generation_id: None, times: false });
        assert_eq!(read, Reply::Certificate(certificate.into()));
    }
}

#[test]
fn the_open_decision_is_still_judged_by_the_epoch_that_it_captured() {
    let desk = copy_of_fixture();
    let (certificates, _) = exported(&desk);
    let Certificate { open, epoch, .. } = &certificates[1];
    let (id, committee) = (open.body.id(), epoch.committee());
    // Epoch 3 removed Bob.
    let vote = Vote::sign(Subject::Decision, epoch, id, Choice::Approve, &key(&desk, "bob.key"));
    let mut node = Node::start(&desk);
    let Reply::Voted(tally) = node.ask(Request::Vote(vote)) else { panic!() };
    assert_eq!((tally.epoch, tally.outcome), (1, Outcome::Approved));

    let read = node.restart(&desk).ask(Request::Certificate {
        committee,
        id,
        generation_id: None,
        times: false,
    });
    assert!(matches!(read, Reply::Certificate(it) if it.outcome == Outcome::Approved));
}

/// Old stores shared their file numbers, so a peer's checkpoint could have the right name and size.
#[test]
fn an_inherited_checkpoint_of_another_shard_or_index_is_damage() {
    for (is_of_another_shard, shift) in [(true, 0), (false, 1)] {
        let desk = copy_of_fixture();
        let disk = Arc::new(RealDisk::open(desk.path("data")).unwrap());
        let (mut store, found) = Store::open(disk.clone(), "log", Options::default()).unwrap();
        let mut checkpoints =
            found.groups.iter().filter_map(|it| Some((*it.0, it.1.checkpoint.clone()?)));
        let (own, checkpoint) =
            checkpoints.find(|it| it.0 as u32 == name("treasury").shard(2)).unwrap();
        let other = *found.groups.keys().rfind(|id| **id as u32 != own as u32).unwrap();
        let group = if is_of_another_shard { other } else { own };
        store.install_base(group, checkpoint.index + shift, checkpoint.bytes);
        store.flush().unwrap();
        drop(store);

        let mut node = Node::open(&desk, disk, STARTED_MS);
        while node.elapsed_ms < 5000 {
            node.step();
        }
        let metrics = node.core.metrics();
        assert!(!metrics.ready && metrics.health.damaged > 0, "{metrics:?}");
    }
}

#[test]
fn exports_signed_files_and_pins_are_still_read() {
    let desk = copy_of_fixture();
    let verify = |files: &str, saying| {
        desk.exits(0, &format!("quorate verify --cluster cluster.toml {files}"), saying)
    };
    verify("audit.jsonl --allow-unlisted", "verified treasury: 3 epochs");
    desk.exits(6, "quorate verify --cluster cluster.toml audit.jsonl", "it has no signed list");
    // Its pin does not say who chose the genesis.
    let approved = "quorate verify --cluster cluster.toml chain.json certificate.json --approved";
    desk.exits(2, approved, "needs --genesis");
    let found = desk.json("quorate verify --cluster cluster.toml chain.json");
    assert_eq!(found["committees"][0]["pinned"], true);
    let genesis = &found["committees"][0]["genesis"];
    verify(&format!("chain.json certificate.json --genesis {genesis}"), "is approved: 2 of 2");
    verify("vault.json", "verified vault");
    desk.exits(0, "quorate sign vote.json --review", "APPROVE a decision of treasury");

    desk.ok("pin=$(ls home/pins/*/treasury.json) && cp home/pins/*/vault.json $pin");
    desk.exits(7, "quorate sign vote.json --review", "the pin says");
}

#[test]
fn a_backup_and_the_files_of_version_2_are_still_read() {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../v2-backup/files.tar.xz' --no-same-owner"));
    desk.exits(0, "quorate fleet backup --verify backup", "is whole");
    desk.ok("quorate cluster restore --from backup --dir net");
    desk.ok("quorate cluster up --dir net");
    let run = |line: &str| desk.ok(&format!("QUORATE_CLUSTER=net/cluster.toml quorate {line}"));
    assert!(
        run("verify chain.json audit.jsonl --allow-unlisted")
            .contains("verified treasury: 2 epochs")
    );
    desk.exits(6, "quorate decision list treasury --all --cluster net/cluster.toml", "approved");

    let executor = |state| {
        format!("executor --committee treasury --state {state} --once --allow-gaps -- tee -a done")
    };
    let execute = |state| run(&executor(state));
    // That release did not record whether a genesis was given or only seen.
    desk.exits(
        2,
        &format!("QUORATE_CLUSTER=net/cluster.toml quorate {}", executor("executor.json")),
        "--genesis",
    );
    let genesis =
        desk.json("quorate committee show treasury -c net/cluster.toml")["genesis"].take();
    run(&format!("committee show treasury --genesis {genesis}"));
    desk.write("done", "");
    execute("executor.json");
    assert_eq!(desk.read("done"), "", "its bookmark is past the approval");
    // No key is left that could pardon the loss.
    let pay =
        format!("QUORATE_CLUSTER=net/cluster.toml quorate {}", executor("new.json --from-start"));
    desk.exits(11, &pay, "--pardon lost");
    assert_eq!(desk.read("done"), "");
}
