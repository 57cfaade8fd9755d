//! One run: faults under load, then healing, then proof of life and of memory.

use crate::client::Call;
use crate::faults::{Ailment, Faults};
use crate::load::Load;
use crate::orders::sign;
use crate::waits::Allowance;
use crate::{Scenario, Summary, World, pick};
use quorate_observer::Upset;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::{FleetView, NetworkView, NodeReport, Outcome};
use quorate_protocol::{NodeId, Reply, Request, Subject};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

const TICK_MS: u64 = 20;
/// How long a healed cluster may take over any one stage.
const PATIENCE_MS: u64 = 60_000;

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
    run.recover();
    run.drain("answer what was sent");
    assert!(run.load.orders.are_settled(), "every rival order was refused");
    let replicas = run.world.scenario.replicas as usize;
    run.await_fleet("finish its moves", |fleet| {
        // A shard cannot leave a removed node while too few others live.
        let has_room = fleet.reports.len() >= replicas;
        let mut leaders = fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
        leaders.clone().count() == fleet.network.shards.len()
            && leaders.all(|it| {
                !(it.moving && has_room) && it.roster_version == fleet.network.roster_version
            })
    });
    run.prove_life();
    if run.faults.have_passed() && !run.world.scenario.rots && run.world.rng.random_bool(0.5) {
        run.prove_haste();
    }
    run.prove_memory();
    run.prove_feed();
    run.await_repairs();
    run.summarize()
}

impl Run {
    fn tick(&mut self) {
        let Self { world, load, faults } = self;
        load.run(world, world.now() + TICK_MS);
        faults.tend(world);
        self.report_upsets();
    }

    /// After a loss, what was signed before it comes again, in search of a second outcome.
    fn report_upsets(&mut self) {
        let (world, client) = (&mut self.world, &mut self.load.client);
        for upset in client.upsets.update(&mut client.referee, world, self.faults.causes(world)) {
            self.load.client.summary.note("upsets", upset);
            if upset == Upset::Loss {
                self.load.resend(world, 6000, 25);
            }
        }
    }

    fn suffer(&mut self) {
        while self.world.now() < self.world.scenario.duration_ms {
            let endings = self.load.outcomes.len();
            self.tick();
            let Self { world, load, faults } = self;
            if world.rng.random_bool(0.25) {
                load.arrive(world);
            }
            if world.scenario.gives_orders && world.rng.random_bool(0.007) {
                load.orders.give(world, &mut load.client);
            }
            // The moment just after something was reported is the one that matters most.
            let boost = if load.outcomes.len() > endings { 4 } else { 1 };
            if world.rng.random_range(0..world.scenario.fault_every_ms) < TICK_MS * boost {
                faults.is_founded = load.is_founded();
                faults.inject(world);
                if std::mem::take(&mut faults.is_wiped) {
                    load.start_anew(world);
                }
                self.report_upsets();
            }
        }
    }

    /// Does what the runbook says for nodes that are gone.
    fn recover(&mut self) {
        let deadline = self.world.now() + PATIENCE_MS;
        while !self.faults.destroyed.is_empty() {
            let gone: Vec<_> = self.faults.destroyed.iter().copied().collect();
            let network = self.await_fleet("report", |fleet| fleet.order_epoch.is_some()).network;
            // A node may show an old roster, which lacks nodes that are gone.
            let is_current = network.roster_version >= self.load.orders.roster.version();
            let known: Vec<_> = gone.iter().copied().filter(|id| *id < network.next_node).collect();
            let orders = if known.iter().any(|id| !network.written_off.contains(id)) {
                vec![Order::WriteOff { nodes: known }]
            } else if !is_current {
                assert!(self.world.now() < deadline, "a node never learned the roster");
                continue;
            } else if let Some((shard, lost)) = (0..).zip(&network.shards).find(|(_, it)| it.lost) {
                let standing = network.nodes.iter().map(|it| it.id).filter(|id| !gone.contains(id));
                let (size, rng) = (self.world.scenario.replicas as usize, &mut self.world.rng);
                // Two operators may order it at once, each onto nodes of their own choice.
                let rivals = 0..rng.random_range(1..=2);
                let choices = rivals.map(|_| standing.clone().choose_multiple(rng, size));
                choices
                    .map(|replicas| Order::Rebuild { shard, lineage: lost.lineage + 1, replicas })
                    .collect()
            } else if self.is_serving() {
                break;
            } else if self.world.now() + PATIENCE_MS / 2 > deadline
                && let Some(node) = self.removed_holdout(&network)
            {
                self.load.client.summary.add("runs", "removed_nodes_switched_off", 1);
                self.faults.switch_off(&mut self.world, node);
                continue;
            } else {
                assert!(
                    self.world.now() < deadline,
                    "the cluster did not serve again: {}",
                    describe(self.fleet())
                );
                continue;
            };
            assert!(self.world.now() < deadline, "the cluster did not take {orders:?}");
            for order in orders {
                tracing::debug!(now = self.world.now(), ?order, "order");
                self.load.client.summary.note("orders", &order);
                self.send(sign(&self.world, order));
            }
            (0..50).for_each(|_| self.tick());
        }
    }

    /// A removed node that a shard has not left, which has also lost a replica. No survey hears
    /// from it, so the shard cannot be known as lost until it is written off.
    fn removed_holdout(&self, network: &NetworkView) -> Option<NodeId> {
        let is_gone = |id: &NodeId| self.faults.destroyed.contains(id);
        let bereft = network.shards.iter().filter(|it| it.replicas.iter().any(is_gone));
        let mut replicas = bereft.flat_map(|it| &it.replicas).copied();
        replicas.find(|id| self.load.client.removed.contains(id) && !is_gone(id))
    }

    fn send(&mut self, request: Request) {
        self.load.client.send(&mut self.world, 0, request);
    }

    fn is_serving(&mut self) -> bool {
        let serving = |fleet: FleetView| {
            fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving).count()
        };
        self.fleet().is_some_and(|fleet| serving(fleet) == self.world.scenario.shards as usize)
    }

    fn fleet(&mut self) -> Option<FleetView> {
        (0..10).for_each(|_| self.tick());
        let node = self.load.client.any_node(&mut self.world);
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
        while self.load.client.unsettled().next().is_some() {
            if self.world.now() >= deadline {
                let stuck = format!("{:?}", self.load.client.unsettled().next());
                panic!("the cluster did not {goal}: {stuck}\n{}", describe(self.fleet()));
            }
            self.tick();
        }
    }

    /// Every committee rotates and decides again.
    fn prove_life(&mut self) {
        let deadline = self.world.now() + PATIENCE_MS;
        for committee in Vec::from_iter(self.load.committees.keys().copied()) {
            for wanted in [Outcome::Executed, Outcome::Approved] {
                let ask = if wanted == Outcome::Approved { Load::open } else { Load::propose };
                // Earlier requests may hold their author's places, and a shard's time may be ahead.
                loop {
                    self.send(Request::Committee { committee });
                    self.drain("read");
                    let id = ask(&mut self.load, &mut self.world, committee);
                    self.drain("decide");
                    if id.is_some_and(|id| self.load.outcomes.get(&id) == Some(&wanted)) {
                        break;
                    }
                    assert!(
                        self.world.now() < deadline,
                        "{committee} got nothing {wanted} after healing"
                    );
                    (0..10).for_each(|_| self.tick());
                }
            }
        }
    }

    /// One node falls ill and recovers, and the others keep answering at their usual speed.
    fn prove_haste(&mut self) {
        self.world.keep_frames_in_order();
        self.await_fleet("become healthy", |fleet| {
            let is_sure = |it: &NodeReport| it.witness_sure && it.lacks.is_empty();
            fleet.down.is_empty() && fleet.reports.iter().all(is_sure)
        });
        (0..2000 / TICK_MS).for_each(|_| self.tick());
        let Self { world, load, faults } = self;
        let (victim, ailment) =
            (load.client.any_node(world), pick(&mut world.rng, Ailment::JUDGED));
        let span_ms = world.rng.random_range(4000..6000);
        load.client.shunned = Some(victim);
        faults.afflict(world, ailment, victim, world.now() + span_ms);
        self.time_calls(span_ms, ailment, &format!("after {ailment:?} of node {victim}"));
        self.faults.heal(&mut self.world);
        self.time_calls(4000, ailment, &format!("as node {victim} recovers from {ailment:?}"));
        self.drain("answer");
        self.load.client.shunned = None;
    }

    fn time_calls(&mut self, span_ms: u64, ailment: Ailment, when: &str) {
        let allowance = Allowance::after_a_change(&self.world, ailment.failover_ms());
        for _ in 0..span_ms / TICK_MS {
            if self.world.rng.random_bool(0.2) {
                self.load.arrive_calmly(&mut self.world);
            }
            self.tick();
            let now = self.world.now();
            let first_slow_sync =
                self.world.ids().find_map(|id| self.world.machine(id).first_slow_sync_at);
            let allowance = allowance.with_first_slow_sync(first_slow_sync);
            let is_late = |it: &&Call| it.began_at.is_some_and(|at| now > allowance.due(at));
            if let Some(call) = self.load.client.unsettled().find(is_late) {
                panic!("slow {when}, at {now} ms: {allowance:?}, {call:?}");
            }
        }
    }

    /// Everything that was ever signed is sent again and read back, often from the archive.
    fn prove_memory(&mut self) {
        if self.world.rng.random() {
            (0..3000 / TICK_MS).for_each(|_| self.tick());
        }
        self.load.resend_all(&mut self.world);
        self.drain("answer old requests");
        for (id, (committee, subject)) in self.load.items.clone() {
            self.send(match subject {
                Subject::Decision => Request::Certificate { committee, id },
                Subject::Proposal => Request::Item { committee, subject, id, wait_ms: 0 },
            });
        }
        for committee in Vec::from_iter(self.load.committees.keys().copied()) {
            self.send(Request::Chain { committee, from: 1, limit: 1000, times: false });
            self.send(Request::History { committee, after: None, limit: 1000 });
        }
        self.drain("give back what it acknowledged");
    }

    /// A node stops waiting for an entry that no replica has, and is then ready though damaged.
    /// A flipped bit counts as a lost disk, so that takes the loss of most of a shard.
    fn await_repairs(&mut self) {
        self.await_fleet("repair its damage", |fleet| {
            fleet.reports.iter().all(|it| it.damaged == 0)
        });
        let is_lost = |shard| self.load.client.upsets.has_befallen(shard, Upset::Loss);
        if (0..self.world.scenario.shards).any(is_lost) {
            return;
        }
        let given_up = |world: &World| {
            let metrics = world.ids().filter_map(|id| Some((id, world.metrics(id)?)));
            Vec::from_iter(metrics.filter(|(_, it)| it.ready && it.health.damaged > 0))
        };
        // A replica that its shard has left may be past repair, and its damage must go when it does.
        let deadline = self.world.now() + PATIENCE_MS;
        while !given_up(&self.world).is_empty() {
            let shards = self.await_fleet("answer", |_| true).network.shards;
            for (id, metrics) in given_up(&self.world) {
                let placed = shards.iter().filter(|it| it.replicas.contains(&id)).count();
                let may_drop_it = metrics.shards > placed && self.world.now() < deadline;
                assert!(may_drop_it, "node {id} gave up on a repair");
            }
        }
    }

    /// The executors catch up, and then new ones read the whole feed.
    fn prove_feed(&mut self) {
        let reported = self.load.outcomes.clone();
        // An outcome enters the feed with the entry that notes that its ending is witnessed.
        (0..1000 / TICK_MS).for_each(|_| self.tick());
        for is_new in [false, true] {
            match is_new {
                false => self.load.wake_executors(&mut self.world),
                true => self.load.hire_executors(&mut self.world),
            }
            self.drain("give its outcomes");
            self.load.check_executors(&self.world, &reported);
        }
    }

    fn summarize(self) -> Summary {
        let mut summary = self.load.client.summary;
        summary.merge(self.faults.summary);
        self.load.outcomes.values().for_each(|outcome| summary.note("outcomes", outcome));
        summary.add("runs", "items", self.load.items.len() as u64);
        summary.add("runs", "simulated_ms", self.world.now());
        summary
    }
}

fn describe(fleet: Option<FleetView>) -> String {
    let Some(FleetView { network, reports, down, .. }) = fleet else { return "no status".into() };
    let reports: String = reports.iter().map(|report| format!("\n{report:?}")).collect();
    format!("roster {}, down {down:?}, {:?}{reports}", network.roster_version, network.shards)
}
