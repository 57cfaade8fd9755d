//! Gives each record to the lane's checker and, if there is one, to the history file.

use crate::Micros;
use quorate_check::file::Chunk;
use quorate_check::record::{Fact, Header, Record};
use quorate_check::{Checker, Findings};
use std::sync::mpsc::SyncSender;

pub struct Recorder {
    lane: u16,
    checker: Checker,
    chunk: Chunk,
    file: Option<SyncSender<(u16, Chunk)>>,
}

impl Recorder {
    pub fn new(lane: u16, header: Header, file: Option<SyncSender<(u16, Chunk)>>) -> Self {
        Self { lane, checker: Checker::new(header), chunk: Chunk::default(), file }
    }

    pub(super) fn record(&mut self, at: Micros, committee: u32, fact: Fact) {
        let record = Record { at, committee, fact };
        self.checker.handle(&record);
        if self.file.is_some() {
            self.chunk.push(&record);
            if self.chunk.is_full() {
                self.flush();
            }
        }
    }

    fn flush(&mut self) {
        // The writer hangs up only when it has failed, and then it reports why.
        self.file.take_if(|file| file.send((self.lane, std::mem::take(&mut self.chunk))).is_err());
    }

    pub(super) fn finish(mut self) -> Findings {
        self.flush();
        self.checker.finish()
    }
}
