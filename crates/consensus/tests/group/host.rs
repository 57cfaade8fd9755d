//! A minimal host: a disk in memory, and a state that is a digest of the entries applied.

use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use quorate_consensus::{
    Base, Committed, Config, Effect, Entry, HardState, History, Index, Message, NodeId, Payload,
    Raft, Restored, Summary, Write,
};

#[derive(Clone, Default)]
pub struct Disk {
    /// Its host says that the replica has had another.
    pub is_blank: bool,
    pub hard_state: HardState,
    base: Option<Base>,
    checkpoint: Option<Base>,
    /// Everything after the base.
    pub entries: Vec<Entry>,
    pub unreadable: bool,
    /// Its host has no time for followers that are behind.
    pub has_no_slack: bool,
    /// Reads so far. Every third is not ready, as if another thread were doing it.
    pub reads: Cell<u64>,
}

impl Disk {
    fn write(&mut self, write: Write) {
        self.hard_state = write.hard_state;
        if write.base.is_some() {
            (self.base, self.checkpoint, self.entries) = (write.base.clone(), write.base, vec![]);
        }
        if let Some(first) = write.entries.first() {
            let kept = (first.index - self.base() - 1) as usize;
            assert!(kept <= self.entries.len(), "a write left a hole before {}", first.index);
            self.entries.truncate(kept);
            self.entries.extend(write.entries);
        }
    }

    pub fn holds(&self, entry: &Entry) -> bool {
        let position = entry.index.checked_sub(self.base() + 1);
        position.is_none_or(|position| self.entries.get(position as usize) == Some(entry))
    }

    fn after(&self, index: Index) -> &[Entry] {
        &self.entries[(index - self.base()) as usize..]
    }

    fn readable(&self) -> io::Result<()> {
        self.reads.set(self.reads.get() + 1);
        match self.reads.get() % 3 {
            _ if self.unreadable => Err(io::Error::other("unreadable")),
            0 => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    }
}

impl History for Disk {
    fn base(&self) -> Index {
        self.base.as_ref().map_or(0, |base| base.summary.index)
    }

    fn is_whole(&self) -> bool {
        self.base.is_none()
    }

    fn entries(&self, indexes: RangeInclusive<Index>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        self.readable()?;
        let entries = self.after(indexes.start() - 1);
        Ok(entries.iter().take(1 + max_bytes / entries[0].size()).cloned().collect())
    }

    fn checkpoint(&self) -> io::Result<Option<Base>> {
        self.readable().map(|()| self.checkpoint.clone())
    }

    fn may_catch_up(&self) -> bool {
        !self.has_no_slack
    }

    fn count_catch_up(&self, _: usize) {}
}

/// One start of a replica.
#[derive(Clone)]
pub struct Process {
    pub raft: Raft,
    pub start: u64,
    pub unsynced: VecDeque<Write>,
    pub state: State,
    pub apply_stalled: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub summary: Summary,
    digest: u64,
}

impl State {
    /// Long enough to need several chunks, and different in each.
    fn encode(&self) -> Base {
        let words = (0..128).flat_map(|word| self.digest.wrapping_add(word).to_le_bytes());
        Base { summary: self.summary.clone(), data: Bytes::from_iter(words) }
    }

    fn decode(base: &Base) -> Option<Self> {
        let digest = u64::from_le_bytes(*base.data.first_chunk()?);
        Some(Self { summary: base.summary.clone(), digest }).filter(|it| it.encode() == *base)
    }
}

/// A state reached, with the entry that led to it. A base has none.
pub type Applied = (Option<Entry>, State);

/// What one turn of the host's loop gave.
#[derive(Default)]
pub struct Turn {
    pub sent: Vec<(NodeId, Message)>,
    pub applied: Vec<Applied>,
}

impl Process {
    pub fn start(config: Config, disk: &Disk, now: u64) -> Self {
        let state = disk.checkpoint.as_ref().and_then(State::decode).unwrap_or_default();
        let mut restored = Restored::new(disk.hard_state.clone(), state.summary.clone());
        disk.after(state.summary.index).iter().for_each(|entry| restored.push(entry));
        if disk.is_blank {
            restored.admit_blankness();
        }
        let start = config.start;
        let raft = Raft::new(config, restored, now);
        Self { raft, start, unsynced: VecDeque::new(), state, apply_stalled: false }
    }

    /// Finishes the oldest write, and says whether there was one.
    pub fn sync_one(&mut self, disk: &mut Disk) -> bool {
        let Some(write) = self.unsynced.pop_front() else { return false };
        self.raft.handle_durable(write.sequence);
        disk.write(write);
        true
    }

    pub fn turn(&mut self, disk: &Disk, now: u64) -> Turn {
        let mut turn = Turn::default();
        self.raft.tick(now);
        let flushed = self.raft.flush(now, disk);
        while let Some(effect) = self.raft.poll_effect() {
            match effect {
                Effect::Send { to, message } => {
                    assert!(
                        message.term <= disk.hard_state.term,
                        "sent before its term was durable"
                    );
                    turn.sent.push((to, message));
                }
                Effect::Persist(write) => self.unsynced.push_back(write),
                Effect::RoleChanged { role, term, leader } => {
                    let raft = &self.raft;
                    assert_eq!((role, term, leader), (raft.role(), raft.term(), raft.leader()));
                }
            }
        }
        let committed = if self.apply_stalled { Ok(None) } else { self.raft.take_committed(disk) };
        let mut errors = flushed.as_ref().err().into_iter().chain(committed.as_ref().err());
        let only_blocked = errors.all(|error| error.kind() == io::ErrorKind::WouldBlock);
        assert!(disk.unreadable || only_blocked, "a sound disk failed");
        match committed.ok().flatten() {
            Some(Committed::Base(base)) => {
                assert_eq!(disk.base.as_ref(), Some(&base), "applied before it was durable");
                // The checker objects to the default state, should the base be damaged.
                let damaged = State { summary: base.summary.clone(), digest: 0 };
                self.state = State::decode(&base).unwrap_or(damaged);
                turn.applied.push((None, self.state.clone()));
            }
            Some(Committed::Entries(entries)) => {
                for entry in entries {
                    self.apply(disk, &entry);
                    turn.applied.push((Some(entry), self.state.clone()));
                }
            }
            None => {}
        }
        turn
    }

    fn apply(&mut self, disk: &Disk, entry: &Entry) {
        let stored = disk.after(self.state.summary.index).first();
        assert_eq!(stored, Some(entry), "applied out of order, or before it was durable");
        let mut hasher = DefaultHasher::new();
        (self.state.digest, entry.term).hash(&mut hasher);
        if let Payload::Data(data) = &entry.payload {
            data.hash(&mut hasher);
        }
        self.state = State { summary: self.raft.summary(entry.index), digest: hasher.finish() };
    }

    /// Checkpoints the state, and with `trim` makes that the base.
    pub fn checkpoint(&self, disk: &mut Disk, trim: bool) {
        if self.state.summary.index > disk.base() {
            disk.checkpoint = Some(self.state.encode());
            if trim {
                disk.entries = disk.after(self.state.summary.index).to_vec();
                disk.base = disk.checkpoint.clone();
            }
        }
    }
}
