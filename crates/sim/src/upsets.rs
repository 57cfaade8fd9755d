//! Tells the checker when a shard is past the bounds of an ordinary failover, and when it is back.

use crate::World;
use quorate_observer::{Referee, Upset};
use quorate_protocol::ShardId;

#[derive(Default)]
pub(crate) struct Upsets {
    windows: Vec<Window>,
    ever: Vec<(ShardId, Upset)>,
}

struct Window {
    shard: ShardId,
    upset: Upset,
    cause_seen_at: u64,
    has_cause: bool,
}

impl Upsets {
    /// Takes every upset whose cause holds now, and returns those that have just begun.
    pub fn update(
        &mut self,
        referee: &mut Referee,
        world: &World,
        causes: Vec<(ShardId, Upset)>,
    ) -> Vec<Upset> {
        for window in &mut self.windows {
            if window.has_cause {
                window.cause_seen_at = world.now();
            }
            window.has_cause = causes.contains(&(window.shard, window.upset));
        }
        let mut begun = Vec::new();
        for (shard, upset) in causes {
            if !self.holds(shard, upset) {
                tracing::debug!(now = world.now(), shard, ?upset, "upset");
                referee.upset(world.time_of_day(), shard, upset);
                self.windows.push(Window {
                    shard,
                    upset,
                    cause_seen_at: world.now(),
                    has_cause: true,
                });
                self.ever.push((shard, upset));
                begun.push(upset);
            }
        }
        begun
    }

    pub fn has_befallen(&self, shard: ShardId, upset: Upset) -> bool {
        self.ever.contains(&(shard, upset))
    }

    pub fn holds(&self, shard: ShardId, upset: Upset) -> bool {
        self.windows.iter().any(|it| (it.shard, it.upset) == (shard, upset))
    }

    /// Whether the shard's clocks are right again, and nobody knows yet if its time is.
    pub fn awaits_right_time(&self, shard: ShardId) -> bool {
        self.windows
            .iter()
            .any(|it| (it.shard, it.upset) == (shard, Upset::Clocks) && !it.has_cause)
    }

    /// An upset is over once the shard has served a request that was sent after its cause had gone.
    pub fn note_served(
        &mut self,
        referee: &mut Referee,
        world: &World,
        shard: ShardId,
        sent_at: u64,
    ) {
        self.end(referee, world, sent_at, |it| it.shard == shard && it.upset != Upset::Clocks);
    }

    /// One of clocks lasts until such a request also shows that the shard's time is not ahead.
    pub fn note_right_time(
        &mut self,
        referee: &mut Referee,
        world: &World,
        shard: ShardId,
        sent_at: u64,
    ) {
        self.end(referee, world, sent_at, |it| it.shard == shard && it.upset == Upset::Clocks);
    }

    fn end(
        &mut self,
        referee: &mut Referee,
        world: &World,
        sent_at: u64,
        fits: impl Fn(&Window) -> bool,
    ) {
        let is_over = |it: &mut Window| fits(it) && !it.has_cause && sent_at > it.cause_seen_at;
        for Window { shard, upset, .. } in self.windows.extract_if(.., is_over) {
            tracing::debug!(now = world.now(), shard, ?upset, "calm");
            referee.calm(world.time_of_day(), shard, upset);
        }
    }
}
