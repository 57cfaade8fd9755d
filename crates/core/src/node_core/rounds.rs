//! Shows the beat which shards wait for their followers' clocks.

use crate::beat::Rounds;
use crate::shard::Shards;
use quorate_consensus::Round;
use quorate_protocol::ShardId;

impl Rounds for Shards {
    fn awaited(&self) -> impl Iterator<Item = (ShardId, Round)> {
        self.iter().filter_map(|(id, shard)| Some((*id, shard.awaited_round()?)))
    }

    fn is_awaited(&self, shard: ShardId, round: Round) -> bool {
        self.get(&shard).and_then(|it| it.awaited_round()).is_some_and(|it| it <= round)
    }
}
