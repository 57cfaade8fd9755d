//! Half of a shard or more comes back from a power cut without its disks, which are then mounted in
//! any order. One may be dead. The approval that came just before the cut must outlast that.
//!
//! A mount point is empty, or holds what its node has left there. The node's own rule judges which counts.
//! In the place of a mount point, a node may be shown its disk with an old copy unpacked over it.

use super::Run;
use super::directories::Mounts;
use super::loner::{Loner, is_approval};
use super::sleepers::group_of;
use crate::pick;
use quorate_core::Data;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Refusal, Reply, Request, Subject};
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::BTreeMap;

impl Run {
    /// Moves a node to a new disk, or has it refill once without its disk. It then runs on that disk.
    fn leave_a_copy(&mut self, mounts: &mut Mounts) {
        let may_refill = self.world.scenario.replicas > 2;
        let refills = may_refill && self.world.rng.random_bool(0.3);
        for _ in 0..=u8::from(refills) {
            mounts.kill(&mut self.world);
            match refills {
                true => mounts.switch(&mut self.world),
                false => mounts.copy_to_mount_point(&mut self.world),
            }
            let verdict = mounts.start(&mut self.world);
            assert_eq!(verdict.counts(), !refills, "{verdict:?}");
            self.world.sleep(2000);
            self.await_health();
        }
    }

    /// A node's first start leaves no record of a sweep in these marks, so it starts once before the copy.
    fn prepare_a_mix(&mut self, mounts: &mut Mounts) {
        for start in [Mounts::start, Mounts::start_beside_a_mix] {
            mounts.kill(&mut self.world);
            assert!(start(mounts, &mut self.world).counts());
        }
        self.world.sleep(2000);
        self.await_health();
    }

    pub(super) fn prove_mounts(&mut self, has_mixes: bool) {
        let network = self.await_health().network;
        let nodes = Vec::from_iter(network.nodes.iter().map(|it| it.id));
        let shard = self.world.rng.random_range(0..self.world.scenario.shards);
        let mut mounts = BTreeMap::from_iter(nodes.iter().map(|&id| (id, Mounts::new(id))));
        if has_mixes || self.world.rng.random() {
            for id in group_of(&self.world, shard, &nodes).map_or(Vec::new(), |it| it.1) {
                let prepare = if has_mixes { Self::prepare_a_mix } else { Self::leave_a_copy };
                prepare(self, mounts.get_mut(&id).expect("a node"));
            }
        }
        let world = &mut self.world;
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
        voters.iter().for_each(|id| mounts.get_mut(id).expect("a node").kill(world));
        world.drop_frames();
        let count = world.rng.random_range(voters.len().div_ceil(2)..=voters.len());
        let dead = (voters.len() > 2 && world.rng.random()).then(|| pick(&mut world.rng, &voters));
        for (at, id) in voters.iter().enumerate() {
            let mounts = mounts.get_mut(id).expect("a node");
            if at < count {
                mounts.switch(world);
            }
            self.load.client.summary.note("verdicts", mounts.start(world));
        }
        for &id in &voters[..count] {
            let (mounts, rest_ms) =
                (mounts.get_mut(&id).expect("a node"), world.rng.random_range(0..5000));
            world.sleep(rest_ms);
            mounts.kill(world);
            if Some(id) == dead {
                world.machine(id).data = Data::Lost;
                world.start(id);
            } else {
                mounts.switch(world);
                self.load.client.summary.note("verdicts", mounts.start(world));
            }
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
