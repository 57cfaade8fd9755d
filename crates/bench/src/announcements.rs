//! Tells every lane's history when most of a shard is upset, and when that is over.

use quorate_observer::Upset;
use quorate_protocol::ShardId;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

#[derive(Debug, Clone, Copy)]
pub struct Announcement {
    /// None for every shard.
    pub shard: Option<ShardId>,
    pub kind: Upset,
    pub is_over: bool,
}

#[derive(Default)]
pub struct Announcements {
    all: Mutex<Vec<Announcement>>,
    /// Spares the lanes the lock, since they look at every turn.
    count: AtomicUsize,
}

impl Announcements {
    /// An upset must be announced before it is caused.
    pub fn make(&self, shard: Option<ShardId>, kind: Upset, is_over: bool) {
        let mut all = self.all.lock().expect("no holder panics");
        all.push(Announcement { shard, kind, is_over });
        self.count.store(all.len(), SeqCst);
    }

    pub fn after(&self, heard: usize) -> Vec<Announcement> {
        if self.count.load(SeqCst) == heard {
            return Vec::new();
        }
        self.all.lock().expect("no holder panics")[heard..].to_vec()
    }
}
