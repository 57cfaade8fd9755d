//! Tells the checker when a shard is past the bounds of an ordinary failover, and when it is back.

use crate::World;
use quorate_observer::{Referee, Upset};
use quorate_protocol::{Request, Route, ShardId};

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
            if self.windows.iter().all(|window| (window.shard, window.upset) != (shard, upset)) {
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

    /// An upset is over once the shard has served a request that was sent after its cause had gone.
    pub fn note_served(
        &mut self,
        referee: &mut Referee,
        world: &World,
        request: &Request,
        sent_at: u64,
    ) {
        let needs_a_leader =
            matches!(request, Request::Open(_) | Request::Vote(_) | Request::Pending { .. });
        let is_over = |window: &mut Window| {
            needs_a_leader
                && request.route(world.scenario.shards) == Route::Shard(window.shard)
                && !window.has_cause
                && sent_at > window.cause_seen_at
        };
        for Window { shard, upset, .. } in self.windows.extract_if(.., is_over) {
            tracing::debug!(now = world.now(), shard, ?upset, "calm");
            referee.calm(world.time_of_day(), shard, upset);
        }
    }
}
