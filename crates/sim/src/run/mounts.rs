//! Half of a shard or more comes back from a power cut without its disks, which are then mounted in
//! any order. One may be dead. The approval that came just before the cut must outlast that.

use super::Run;
use super::loner::{Loner, is_approval};
use super::sleepers::group_of;
use crate::pick;
use quorate_core::Data;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Refusal, Reply, Request, Subject};
use rand::Rng;
use rand::seq::SliceRandom;

impl Run {
    pub(super) fn prove_mounts(&mut self) {
        let network = self.await_health().network;
        let (world, nodes) =
            (&mut self.world, Vec::from_iter(network.nodes.iter().map(|it| it.id)));
        let shard = world.rng.random_range(0..world.scenario.shards);
        world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        let via = pick(&mut world.rng, &nodes);
        let loner = Loner::found(world, "unmounted", shard, via);
        world.sleep(2000);
        let [open, approval] = loner.decision(world, 2 * super::PATIENCE_MS);
        loner.insist(world, &open).expect("an open");
        assert!(is_approval(&loner.insist(world, &approval)));
        let Some((_, mut voters)) = group_of(world, shard, &nodes) else { return };
        tracing::debug!(now = world.now(), shard, ?voters, "unmounting");

        voters.shuffle(&mut world.rng);
        voters.iter().for_each(|id| world.kill(*id));
        world.drop_frames();
        let count = world.rng.random_range(voters.len().div_ceil(2)..=voters.len());
        let dead = (voters.len() > 2 && world.rng.random()).then(|| pick(&mut world.rng, &voters));
        let disks = Vec::from_iter(voters[..count].iter().map(|&id| {
            let machine = world.machine(id);
            let disk = machine.disk.snapshot();
            machine.disk.wipe();
            machine.data = Data::Blank;
            (id, disk)
        }));
        voters.iter().for_each(|id| world.start(*id));
        for (id, disk) in disks {
            let rest_ms = world.rng.random_range(0..5000);
            world.sleep(rest_ms);
            world.kill(id);
            if Some(id) == dead {
                world.machine(id).data = Data::Lost;
            } else {
                world.machine(id).disk.restore(&disk);
                world.machine(id).data = Data::Own;
            }
            world.start(id);
        }

        let Request::Open(open) = open else { unreachable!("it is an open") };
        let read = Request::Item {
            committee: loner.epoch.committee(),
            subject: Subject::Decision,
            id: open.body.id(),
            wait_ms: 0,
            generation_id: open.body.terms.generation_id,
        };
        let answer = loner.insist(world, &read);
        assert!(
            matches!(&answer, Ok(Reply::Decision(it)) if it.tally.outcome == Outcome::Approved)
                || answer == Err(Refusal::PastRetention.into()),
            "a shard went on without disks that were only unmounted: {answer:?}"
        );
        self.load.client.summary.add("runs", "unmounted_shards", 1);
    }
}
