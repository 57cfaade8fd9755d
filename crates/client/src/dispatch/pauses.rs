//! The jobs that wait for their next attempt.
//!
//! A job pauses for longer the longer its shard has been down, so that an outage draws few requests.
//! But one job's answer shows that the outage is over for all of them. So the others then stop pausing,
//! and the shard's window in the [`Backlog`](super::Backlog) decides how fast they go.

use super::Job;
use foldhash::HashMap;
use quorate_protocol::{ShardId, Unknown};
use std::collections::BTreeMap;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Pauses {
    /// By the time of the next attempt. Each job is with the shard whose outage it waits out, if it does.
    jobs: BTreeMap<(Instant, u64), (Job, Option<ShardId>)>,
    /// Orders jobs that pause until the same instant.
    serial: u64,
    /// The shards whose outage a job has met, and whether each has served since.
    outages: HashMap<ShardId, bool>,
}

impl Pauses {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn next_end(&self) -> Option<Instant> {
        self.jobs.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn add(&mut self, job: Job, why: &Unknown, until: Instant) {
        let down = job.shard.filter(|_| is_outage(why));
        down.into_iter().for_each(|shard| _ = self.outages.entry(shard).or_insert(false));
        self.serial += 1;
        self.jobs.insert((until, self.serial), (job, down));
    }

    /// Notes that the shard's leader has answered.
    pub fn note_serving(&mut self, shard: ShardId) {
        self.outages.entry(shard).and_modify(|is_over| *is_over = true);
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Job> {
        self.jobs.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove().0)
    }

    /// The jobs whose shard is back. This looks through all of them, so call it only once in a tick.
    pub fn take_relieved(&mut self) -> Vec<Job> {
        let back = Vec::from_iter(self.outages.extract_if(|_, is_over| *is_over).map(|it| it.0));
        if back.is_empty() {
            return Vec::new();
        }
        let is_back = |shard: ShardId| back.contains(&shard);
        let relieved = self.jobs.extract_if(.., |_, (_, down)| down.is_some_and(is_back));
        relieved.map(|(_, (job, _))| job).collect()
    }
}

/// Whether the obstacle holds up every request of a shard, and not only this one or its kind.
fn is_outage(why: &Unknown) -> bool {
    use Unknown::*;
    matches!(why, NoLeader { .. } | WaitingForReplicas { .. } | TimedOut | Disconnected { .. })
}

#[cfg(test)]
mod tests {
    use super::super::Sink;
    use super::*;
    use quorate_protocol::Request;
    use std::time::Duration;

    #[test]
    fn an_answer_ends_only_the_pauses_that_wait_out_its_shards_outage() {
        let (mut pauses, now) = (Pauses::default(), Instant::now());
        let later = now + Duration::from_secs(1);
        for (shard, why) in [
            (0, Unknown::NoLeader { shard: 0 }),
            (0, Unknown::TimedOut),
            (0, Unknown::Busy),
            (0, Unknown::WaitingForWitnesses { shard: 0 }),
            (1, Unknown::NoLeader { shard: 1 }),
        ] {
            let mut job = Job::new(Request::Network, None, Sink::Nobody, now, Duration::ZERO);
            (job.shard, job.obstacle) = (Some(shard), why.clone());
            pauses.add(job, &why, later);
        }
        assert!(pauses.take_relieved().is_empty());

        pauses.note_serving(0);
        let relieved = pauses.take_relieved().into_iter().map(|job| job.obstacle.clone());
        assert_eq!(Vec::from_iter(relieved), [Unknown::NoLeader { shard: 0 }, Unknown::TimedOut]);
        assert!(pauses.pop_due(now).is_none());
        assert_eq!(std::iter::from_fn(|| pauses.pop_due(later)).count(), 3);
    }
}
