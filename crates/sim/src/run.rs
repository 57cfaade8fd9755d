//! One run: faults under load, then healing, then proof of life and of memory.

use crate::faults::Faults;
use crate::load::Load;
use crate::scenario::node;
use crate::{Scenario, World, operator};
use quorate_rules::fleet::{Order, SignedOrder};
use quorate_rules::reply::{FleetView, Outcome};
use quorate_rules::{Endorsement, NodeId, Reply, Request, Subject};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use std::sync::Arc;

const TICK_MS: u64 = 20;
/// How long a healed cluster may take over any one stage.
const PATIENCE_MS: u64 = 60_000;

/// What a run got through. Equal seeds give equal summaries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Summary {
    pub faults: usize,
    pub items: usize,
    pub rotations: usize,
    pub rebuilds: usize,
    pub roster_changes: u64,
    pub simulated_ms: u64,
}

struct Run {
    world: World,
    load: Load,
    faults: Faults,
}

/// # Panics
/// If a promise is broken, or the cluster does not recover.
pub fn simulate(seed: u64) -> Summary {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut world = World::new(Scenario::draw(&mut rng), rng.random());
    tracing::debug!(scenario = ?world.scenario);
    let mut run = Run { load: Load::new(&mut world), faults: Faults::new(&mut world), world };
    run.suffer();
    run.faults.heal(&mut run.world);
    run.load.is_calm = true;
    let rebuilds = run.recover();
    run.drain("answer what was sent");
    let replicas = run.world.scenario.replicas as usize;
    let fleet = run.await_fleet("finish its moves", |fleet| {
        // A shard cannot leave a removed node while too few others live.
        let has_room = fleet.reports.len() >= replicas;
        let mut leaders = fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
        leaders.clone().count() == fleet.network.shards.len()
            && leaders.all(|it| {
                !(it.moving && has_room) && it.roster_version == fleet.network.roster_version
            })
    });
    run.prove_life();
    run.prove_memory();
    Summary {
        faults: run.faults.count,
        items: run.load.items.len(),
        rotations: run
            .load
            .outcomes
            .values()
            .filter(|outcome| **outcome == Outcome::Executed)
            .count(),
        rebuilds,
        roster_changes: fleet.network.roster_version,
        simulated_ms: run.world.now(),
    }
}

impl Run {
    fn tick(&mut self) {
        let until = self.world.now() + TICK_MS;
        self.load.run(&mut self.world, until);
        self.faults.tend(&mut self.world);
    }

    fn suffer(&mut self) {
        let mut roster = self.world.charter.roster();
        while self.world.now() < self.world.scenario.duration_ms {
            let rotations = self.load.outcomes.len();
            self.tick();
            let Self { world, load, faults } = self;
            if world.rng.random_bool(0.2) {
                load.arrive(world);
            }
            // The moment just after something was reported is the one that matters most.
            let boost = if load.outcomes.len() > rotations { 4 } else { 1 };
            if world.rng.random_range(0..world.scenario.fault_every_ms) < TICK_MS * boost {
                faults.inject(world);
            }
            if world.scenario.changes_roster && roster.version() < 3 && world.rng.random_bool(0.005)
            {
                let put: Vec<_> = (0..world.rng.random_range(1..4))
                    .map(|at| node(roster.next_id() + at))
                    .collect();
                let count = world.rng.random_range(0..=put.len());
                let remove =
                    roster.nodes().iter().map(|it| it.id).choose_multiple(&mut world.rng, count);
                let contacts: Vec<_> = (0..roster.next_id() + put.len() as NodeId).collect();
                for _ in &put {
                    world.add_machine(contacts.clone());
                }
                let order = Order::ChangeRoster { from_version: roster.version(), put, remove };
                roster = roster.apply(&order).expect("a valid change");
                let request = sign(world, order);
                load.send_after(world, 0, request);
            }
        }
    }

    /// Does what the runbook says for nodes that are gone, and returns the number of rebuilds.
    fn recover(&mut self) -> usize {
        let gone: Vec<_> = self.faults.destroyed.iter().copied().collect();
        let (mut rebuilds, deadline) = (0, self.world.now() + PATIENCE_MS);
        while !gone.is_empty() {
            let network = self.await_fleet("report", |fleet| fleet.order_epoch.is_some()).network;
            // A node that has lost its disk may show an old roster, which lacks nodes that are gone.
            if network.roster_version < self.load.roster_version {
                assert!(self.world.now() < deadline, "a node never learned the roster");
                continue;
            }
            let known: Vec<_> = gone.iter().copied().filter(|id| *id < network.next_node).collect();
            let order = if network.written_off != known {
                Order::WriteOff { nodes: known }
            } else if let Some((shard, lost)) = (0..).zip(&network.shards).find(|(_, it)| it.lost) {
                let standing = network.nodes.iter().map(|it| it.id).filter(|id| !gone.contains(id));
                let replicas = standing.take(self.world.scenario.replicas as usize).collect();
                rebuilds += 1;
                Order::Rebuild { shard, lineage: lost.lineage + 1, replicas }
            } else if self.is_serving() {
                break;
            } else {
                assert!(
                    self.world.now() < deadline,
                    "the cluster did not serve again: {}",
                    describe(self.fleet())
                );
                continue;
            };
            assert!(self.world.now() < deadline, "the cluster did not take {order:?}");
            let request = sign(&self.world, order);
            self.load.send_after(&mut self.world, 0, request);
            (0..50).for_each(|_| self.tick());
        }
        rebuilds
    }

    fn is_serving(&mut self) -> bool {
        let serving = |fleet: FleetView| {
            fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving).count()
        };
        self.fleet().is_some_and(|fleet| serving(fleet) == self.world.scenario.shards as usize)
    }

    fn fleet(&mut self) -> Option<FleetView> {
        (0..10).for_each(|_| self.tick());
        let node = self.load.any_node(&mut self.world);
        let Ok(Reply::Fleet(fleet)) = self.world.call(node, Request::Fleet) else { return None };
        Some(*fleet)
    }

    fn await_fleet(&mut self, goal: &str, is_met: impl Fn(&FleetView) -> bool) -> FleetView {
        let deadline = self.world.now() + PATIENCE_MS;
        loop {
            match self.fleet() {
                Some(fleet) if is_met(&fleet) => return fleet,
                fleet => {
                    assert!(
                        self.world.now() < deadline,
                        "the cluster did not {goal}: {}",
                        describe(fleet)
                    )
                }
            }
        }
    }

    fn drain(&mut self, goal: &str) {
        let deadline = self.world.now() + PATIENCE_MS;
        while let Some(request) = self.load.unanswered() {
            if self.world.now() >= deadline {
                let stuck = format!("{request:?} got {:?}", self.load.last_failure);
                panic!("the cluster did not {goal}: {stuck}\n{}", describe(self.fleet()));
            }
            self.tick();
        }
    }

    /// Every committee decides and rotates again.
    fn prove_life(&mut self) {
        let deadline = self.world.now() + PATIENCE_MS;
        for committee in self.load.committees.clone() {
            for wanted in [Outcome::Approved, Outcome::Executed] {
                let count = |load: &Load| {
                    load.outcomes.values().filter(|outcome| **outcome == wanted).count()
                };
                let before = count(&self.load);
                // An earlier decision may hold the opener's only place until it expires.
                while count(&self.load) == before {
                    assert!(
                        self.world.now() < deadline,
                        "{committee} got nothing {wanted} after healing"
                    );
                    self.load.send_after(&mut self.world, 0, Request::Committee { committee });
                    self.drain("read");
                    let make = if wanted == Outcome::Approved { Load::open } else { Load::propose };
                    let request = make(&self.load, &mut self.world, committee)
                        .expect("the committee is founded");
                    self.load.send_after(&mut self.world, 0, request);
                    self.drain("decide");
                }
            }
        }
    }

    /// Everything that was acknowledged is read back.
    fn prove_memory(&mut self) {
        let items = self.load.items.iter().map(|(&id, &(committee, subject))| match subject {
            Subject::Decision => Request::Certificate { committee, id },
            Subject::Proposal => Request::Item { committee, subject, id, wait_ms: 0 },
        });
        let chains = self.load.committees.iter().map(|&committee| Request::Chain {
            committee,
            from: 1,
            limit: 1000,
        });
        for request in items.chain(chains).collect::<Vec<_>>() {
            self.load.send_after(&mut self.world, 0, request);
        }
        self.drain("give back what it acknowledged");
    }
}

fn sign(world: &World, order: Order) -> Request {
    let epoch_hash = world.charter.fleet_genesis().hash();
    let mut signed = SignedOrder {
        order,
        epoch_hash,
        deadline_ms: quorate_rules::MAX_EXACT_NUMBER,
        approvals: Vec::new(),
    };
    signed.approvals.push(Endorsement::new(operator(0).0, &signed.message()));
    Request::Order(Arc::new(signed))
}

fn describe(fleet: Option<FleetView>) -> String {
    let Some(FleetView { network, reports, down, .. }) = fleet else { return "no status".into() };
    let reports: String = reports.iter().map(|report| format!("\n{report:?}")).collect();
    format!("roster {}, down {down:?}, {:?}{reports}", network.roster_version, network.shards)
}
