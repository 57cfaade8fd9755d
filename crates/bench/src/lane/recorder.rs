//! Hands a lane's records to a thread of their own, which checks them and encodes them for the file.

use quorate_check::file::Chunk;
use quorate_check::record::{Header, Record};
use quorate_check::{Checker, Findings};
use std::mem;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

const BATCH: usize = 1024;
/// Batches that may wait for the checker before the lane does.
const BACKLOG: usize = 512;

/// Takes chunks to the history file, each with the number of its lane.
type ToFile = SyncSender<(u16, Chunk)>;

pub struct Recorder {
    batches: SyncSender<Vec<Record>>,
    checker: JoinHandle<Findings>,
}

impl Recorder {
    pub fn new(lane: u16, header: Header, file: Option<ToFile>) -> Self {
        let (batches, queue) = sync_channel(BACKLOG);
        let checker = thread::spawn(move || check(lane, header, queue.iter(), file));
        Self { batches, checker }
    }

    /// Takes the records away if there are enough for a batch.
    pub fn collect(&self, records: &mut Vec<Record>) {
        if records.len() >= BATCH {
            self.send(mem::replace(records, Vec::with_capacity(2 * BATCH)));
        }
    }

    fn send(&self, batch: Vec<Record>) {
        self.batches.send(batch).expect("the checker outlives its lane");
    }

    pub fn finish(self, last: Vec<Record>) -> Findings {
        self.send(last);
        drop(self.batches);
        self.checker.join().expect("the checker does not panic")
    }
}

fn check(
    lane: u16,
    header: Header,
    batches: impl Iterator<Item = Vec<Record>>,
    mut file: Option<ToFile>,
) -> Findings {
    let mut checker = Checker::new(header);
    for batch in batches {
        batch.iter().for_each(|record| _ = checker.handle(record));
        // The writer hangs up only when it has failed, and then it reports why.
        file.take_if(|file| {
            batch.chunks(BATCH).any(|part| file.send((lane, Chunk::new(part))).is_err())
        });
    }
    checker.finish()
}
