//! Two vaults on simulated nodes, their members' honest acts, and the faults of the fleet.

use crate::script::Script;
use quorate_client_core::Fleet as Nodes;
use quorate_crypto::{PublicKey, SecretKey};
use quorate_policy::{Address, Policy};
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario, operator};
use quorate_store::SimDisk;
use std::sync::{Arc, LazyLock};

/// The members, as the simulator's operators. The three people rotate a vault, and each may stop a decision.
pub const PEOPLE: [usize; 3] = [1, 2, 3];
pub const BACKEND: usize = 4;
pub const GATE: usize = 5;
/// The key that takes the seat of a revoked one.
pub const SPARE: usize = 6;

pub const CHAIN: u64 = 7;
pub const ACME: Address = Address([0xaa; 20]);
pub const BOLT: Address = Address([0xbb; 20]);
pub const TOKEN: Address = Address([0x77; 20]);
pub const MILLI: u128 = 10u128.pow(15);
const ALL: [NodeId; 3] = [0, 1, 2];

/// What a policy says, for a judge that does not rest on the gate's reading of it. Amounts are in thousandths.
pub struct Rulebook {
    pub policy: Policy,
    pub pays_bolt: bool,
    pub wait_ms: Millis,
    pub max_fee: u128,
    /// The most in `WINDOW_MS`, for one vault and for both, of the coin and of the token alike.
    pub limits: [u128; 2],
}

pub const WINDOW_MS: Millis = 20_000;
pub const TIERS: [(&str, u128); 2] = [("small", 1000), ("large", 3000)];

/// A loose policy, and a tight one.
pub static RULEBOOKS: LazyLock<[Rulebook; 2]> = LazyLock::new(|| {
    [(true, 2000, 500, [6, 8]), (false, 3000, 250, [4, 5])].map(|(pays_bolt, wait_ms, max_fee, [own, shared])| {
        let bolt = if pays_bolt { format!("Bolt = \"{BOLT}\"") } else { String::new() };
        let limits = ["ETH", "USD"].map(|it| {
            format!(r#"{{ amount = "{own} {it}", per = "20s" }}, {{ amount = "{shared} {it}", per = "20s", shared = "desk" }}"#)
        });
        let text = format!(
            r#"chain = {CHAIN}
            max_fee = "0.{max_fee} ETH"
            limits = [{}]
            assets = {{ ETH = {{ decimals = 18 }}, USD = {{ token = "{TOKEN}", decimals = 18 }} }}
            tiers.small = {{ up_to = ["1 ETH", "1 USD"] }}
            tiers.large = {{ up_to = ["3 ETH", "3 USD"], wait = "{wait_ms}ms" }}
            [addresses]
            Acme = "{ACME}"
            {bolt}"#,
            limits.join(", ")
        );
        Rulebook { policy: Policy::parse(&text).unwrap(), pays_bolt, wait_ms, max_fee, limits: [own * 1000, shared * 1000] }
    })
});

pub fn rulebook(epoch: &Epoch) -> &'static Rulebook {
    RULEBOOKS.iter().find(|it| epoch.config().policy == Some(it.policy.hash())).unwrap()
}

pub fn key(who: usize) -> &'static SecretKey {
    operator(who).0
}

pub struct Fleet {
    pub script: Script,
    /// The first epochs of the two vaults, and of a committee like them that the gate has no key for.
    pub firsts: Vec<Arc<Epoch>>,
    /// What the gate's cluster file says.
    pub trust: Trust,
    pub nodes: Nodes,
    nonces: u128,
    disks: Option<Vec<SimDisk>>,
    backup: Option<Backup>,
}

impl Fleet {
    pub fn new(seed: u64) -> Self {
        let mut script = Script::seeded(Scenario::calm(3, 3, 1), seed);
        let mut members = Vec::from_iter((1..=GATE).map(|who| operator(who).1));
        (members[3].weight, members[4].weight, members[4].may_open) = (0, 0, false);
        let config = Config {
            rules: ["small=1 of op5", "large=2 of op1,op2,op3; 1 of op5"]
                .map(|it| it.parse().unwrap())
                .into(),
            policy: Some(RULEBOOKS[0].policy.hash()),
            stoppers: PEOPLE.map(|who| operator(who).1.name).into(),
            ..Config::new(members, 0)
        };
        let found = |name: &str| {
            let epoch = script.first_epoch(0, name.parse().unwrap(), config.clone());
            script
                .insist(0, Request::Found(Link::found(epoch.clone(), (1..=GATE).map(key)).into()))
                .unwrap();
            Arc::new(epoch)
        };
        let (firsts, charter) =
            (["north", "south", "other"].map(found).into(), &script.world.charter);
        let listed = charter.nodes.iter().map(|it| (it.id, it.key)).collect();
        let (trust, nodes) =
            (charter.trust(), Nodes { id: charter.network(), nodes: listed, retired: Vec::new() });
        Self { script, firsts, trust, nodes, nonces: 1 << 64, disks: None, backup: None }
    }

    pub fn now(&self) -> Millis {
        self.script.world.time_of_day()
    }

    pub fn name(&self, vault: usize) -> Name {
        self.firsts[vault].committee()
    }

    pub fn ask(&mut self, request: Request) -> Option<Reply> {
        self.script.insist(0, request).ok()
    }

    pub fn view(&mut self, vault: usize) -> CommitteeView {
        let Some(Reply::Committee(view)) =
            self.ask(Request::Committee { committee: self.name(vault) })
        else {
            panic!()
        };
        view
    }

    pub fn links(&mut self, vault: usize, from: EpochNumber) -> Option<Box<Chain>> {
        let request =
            Request::Chain { committee: self.name(vault), from, limit: 100, times: false };
        let Reply::Chain(page) = self.ask(request)? else { panic!() };
        Some(page)
    }

    pub fn certificate(&mut self, vault: usize, id: Id) -> Option<Certificate> {
        let request = Request::Certificate {
            committee: self.name(vault),
            id,
            generation_id: None,
            times: true,
        };
        match self.ask(request)?.usual() {
            Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. } => Some(*it),
            other => panic!("{other:?}"),
        }
    }

    pub fn terms(&mut self, view: &CommitteeView, life_ms: Millis) -> Terms {
        self.nonces += 1;
        let (CommitteeView { generation, generation_id, .. }, deadline_ms) =
            (view.clone(), self.now() + life_ms);
        Terms {
            generation,
            generation_id,
            nonce: Nonce(self.nonces.to_be_bytes()),
            submit_by_ms: deadline_ms,
            deadline_ms,
        }
    }

    /// The first two people change a vault, and pardon any restore.
    pub fn rotate(&mut self, vault: usize, edit: impl FnOnce(&mut Config)) {
        self.settle(vault, None, edit);
    }

    pub fn pardon(&mut self, vault: usize, key: PublicKey) {
        self.settle(vault, Some(key.into()), |_| ());
    }

    fn settle(&mut self, vault: usize, pardoned: Option<Suspect>, edit: impl FnOnce(&mut Config)) {
        let view = self.view(vault);
        let (live, terms) = (&view.epoch, self.terms(&view, 60_000));
        let mut config = live.config().clone();
        edit(&mut config);
        let lost = view.revocation.map(|_| Suspect::LOST).or(pardoned);
        let next = Arc::new(live.settling(config, Pardon::after(live, lost, terms.nonce)).unwrap());
        let proposal = Proposal { next, proposer: key(1).public_key(), terms };
        let id = proposal.id();
        self.ask(Request::Propose(proposal.sign(key(1)).into()));
        for who in [1, 2, SPARE] {
            self.ask(Request::Vote(Vote::sign(
                Subject::Proposal,
                live,
                id,
                Choice::Approve,
                key(who),
            )));
        }
    }

    pub fn cut_power(&mut self) {
        self.script.cut_power(&ALL);
        self.script.start(&ALL);
    }

    pub fn copy_disks(&mut self) {
        let copy = |id| {
            let disk = SimDisk::new(0);
            disk.restore(&self.script.world.machine(id).disk.snapshot());
            disk
        };
        self.disks = Some(ALL.map(copy).into());
    }

    /// Puts every disk back, which the nodes take for a power cut. Returns whether there were copies.
    pub fn roll_back(&mut self) -> bool {
        let Some(disks) = self.disks.take() else { return false };
        self.script.cut_power(&ALL);
        self.script.world.drop_frames();
        (0..)
            .zip(disks)
            .for_each(|(id, disk)| self.script.world.machine(id).disk.restore(&disk.snapshot()));
        self.script.start(&ALL);
        true
    }

    pub fn take_backup(&mut self) {
        self.backup = Backup::take(&mut self.script.world, 0);
    }

    /// Makes a new fleet, with new keys, from the backup. Returns whether there was one.
    pub fn restore(&mut self) -> bool {
        let Some(backup) = self.backup.take() else { return false };
        self.script.cut_power(&ALL);
        let world = &mut self.script.world;
        world.drop_frames();
        ALL.iter().for_each(|id| world.machine(*id).disk.wipe());
        backup.restore(world, &[]);
        world.draw_restore_id();
        self.nodes.id = world.stand_ins.restore.unwrap();
        let listed = world.stand_ins.nodes.iter().map(|(id, it)| (*id, it.node.key)).collect();
        self.nodes
            .retired
            .extend(std::mem::replace(&mut self.nodes.nodes, listed).iter().map(|it| it.1));
        self.trust.nodes.extend(self.nodes.nodes.iter().map(|it| it.1));
        self.script.start(&ALL);
        self.script.world.sleep(2000);
        self.script.order(0, fleet::Order::CloseProving {}).unwrap();
        self.disks = None;
        true
    }
}
