//! How long a busy leader's entries queue on their way to a quorum.
//!
//! With cores to spare for signatures, it is the loops that fill up, the followers' too. No queue in
//! this server shows that, but commits take longer than distance and disks explain.

use std::time::{Duration, Instant};

/// A commit waits for a follower's loop twice, and for the leader's once.
const QUEUES: u32 = 3;
/// A longer one was an outage.
const LONGEST: Duration = Duration::from_millis(500);
/// The quickest commit is forgotten by a millisecond in each second.
const FORGETTING: u32 = 1000;

#[derive(Default)]
pub(crate) struct Commits {
    noted_at: Option<Instant>,
    quickest: Duration,
    /// A running mean of what they take beyond that.
    excess: Duration,
}

impl Commits {
    pub fn note(&mut self, now: Instant, took: Duration) {
        let took = took.min(LONGEST);
        let believed = self.noted_at.replace(now).map(|at| self.quickest + (now - at) / FORGETTING);
        self.quickest = believed.map_or(took, |it| it.min(took));
        self.excess = (7 * self.excess + (took - self.quickest)) / 8;
    }

    /// The wait in each of those queues.
    pub fn backlog(&self, now: Instant) -> Duration {
        let is_fresh = self.noted_at.is_some_and(|at| now - at < LONGEST);
        if is_fresh { self.excess / QUEUES } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_commits_take_beyond_their_quickest_is_a_backlog() {
        let (mut commits, mut now) = (Commits::default(), Instant::now());
        let mut backlog_after = |took_ms| {
            for _ in 0..100 {
                now += Duration::from_millis(5);
                commits.note(now, Duration::from_millis(took_ms));
            }
            [now, now + LONGEST].map(|at| commits.backlog(at).as_millis())
        };
        assert_eq!(backlog_after(200), [0, 0], "far away");
        assert_eq!(backlog_after(351), [50, 0], "full, and then no longer leading");
        assert_eq!(backlog_after(200), [0, 0]);
    }
}
