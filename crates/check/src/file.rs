//! The history file, written and read as a stream.
//!
//! After the magic and the version come frames: a length (4 bytes), an XXH3 checksum (8 bytes), both
//! little-endian, and a postcard `Frame`. A header comes first and an end mark last.

use crate::record::{Header, Record};
use crate::{Checker, Findings};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 8] = *b"QHISTORY";
const VERSION: u32 = 2;
const MAX_FRAME_BYTES: usize = 64 << 20;
/// Lanes that are checked at once, and the chunks that may wait for each.
const THREADS: u16 = 8;
const QUEUED_CHUNKS: usize = 8;

#[derive(Serialize, Deserialize)]
enum Frame<'a> {
    Header(Header),
    Records { lane: u16, bytes: &'a [u8] },
    End,
}

/// Why a file cannot be read as a history.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("this is not a history written by `quorate bench --history`")]
    NotAHistory,
    #[error("the history has version {0}, and this program reads only version {VERSION}")]
    Version(u32),
    #[error("the history is damaged")]
    Damaged,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Consecutive records of one lane, encoded.
pub struct Chunk(Vec<u8>);

impl Chunk {
    /// Encodes some records of one lane.
    pub fn new<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let append = |bytes, record| postcard::to_extend(record, bytes).expect("it fits in memory");
        Self(records.into_iter().fold(Vec::new(), append))
    }
}

/// Writes a history as a stream.
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    /// Writes the start of the file.
    pub fn new(mut to: W, header: &Header) -> io::Result<Self> {
        to.write_all(&MAGIC)?;
        to.write_all(&VERSION.to_le_bytes())?;
        let mut writer = Self(to);
        writer.write_frame(&Frame::Header(header.clone()))?;
        Ok(writer)
    }

    /// Appends the next records of `lane`.
    pub fn write(&mut self, lane: u16, chunk: &Chunk) -> io::Result<()> {
        self.write_frame(&Frame::Records { lane, bytes: &chunk.0 })
    }

    /// Writes the end, without which a file counts as cut short.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_frame(&Frame::End)?;
        self.0.flush()
    }

    fn write_frame(&mut self, frame: &Frame) -> io::Result<()> {
        let body = postcard::to_stdvec(frame).map_err(io::Error::other)?;
        self.0.write_all(&(body.len() as u32).to_le_bytes())?;
        self.0.write_all(&xxh3_64(&body).to_le_bytes())?;
        self.0.write_all(&body)
    }
}

/// A history, checked lane by lane.
pub struct Replayed {
    /// What each lane's checker found.
    pub lanes: Vec<Findings>,
    /// False if the file stops before its end mark, as when its writer was killed.
    pub complete: bool,
}

/// Reads a history, and checks each of its lanes.
pub fn replay(mut from: impl Read) -> Result<Replayed, Error> {
    if read_array(&mut from).ok() != Some(MAGIC) {
        return Err(Error::NotAHistory);
    }
    let version = u32::from_le_bytes(read_array(&mut from).map_err(|_| Error::NotAHistory)?);
    if version != VERSION {
        return Err(Error::Version(version));
    }
    let mut body = Vec::new();
    let Some(Frame::Header(header)) = read_frame(&mut from, &mut body)? else {
        return Err(Error::Damaged);
    };
    thread::scope(|scope| {
        let header = &header;
        let start = || {
            let (chunks, queue) = sync_channel(QUEUED_CHUNKS);
            (chunks, scope.spawn(move || check(header, queue)))
        };
        let mut workers = BTreeMap::new();
        let complete = loop {
            match read_frame(&mut from, &mut body)? {
                None => break false,
                Some(Frame::End) if from.read(&mut [0])? == 0 => break true,
                Some(Frame::End | Frame::Header(_)) => return Err(Error::Damaged),
                Some(Frame::Records { lane, bytes }) => {
                    let (queue, _) = workers.entry(lane % THREADS).or_insert_with(start);
                    queue.send((lane, Chunk(bytes.into()))).or(Err(Error::Damaged))?;
                }
            }
        };
        let mut lanes = Vec::new();
        for (queue, thread) in workers.into_values() {
            drop(queue);
            lanes.extend(thread.join().expect("a checker does not panic")?);
        }
        Ok(Replayed { lanes, complete })
    })
}

/// Hands each record to its lane's checker.
fn check(header: &Header, chunks: Receiver<(u16, Chunk)>) -> Result<Vec<Findings>, Error> {
    let mut lanes = BTreeMap::new();
    for (number, Chunk(bytes)) in chunks {
        let lane = lanes.entry(number).or_insert_with(|| Checker::new(header.clone()));
        let mut bytes = bytes.as_slice();
        while !bytes.is_empty() {
            let record: Record;
            (record, bytes) = postcard::take_from_bytes(bytes).or(Err(Error::Damaged))?;
            lane.handle(&record);
        }
    }
    Ok(lanes.into_values().map(Checker::finish).collect())
}

/// None if the file ends first.
fn read_frame<'a>(from: &mut impl Read, body: &'a mut Vec<u8>) -> Result<Option<Frame<'a>>, Error> {
    let [a, b, c, d, checksum @ ..] = match read_array::<12>(from) {
        Err(why) if why.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        head => head?,
    };
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(Error::Damaged);
    }
    body.clear();
    if from.take(length as u64).read_to_end(body)? < length {
        return Ok(None);
    }
    if xxh3_64(body).to_le_bytes() != checksum {
        return Err(Error::Damaged);
    }
    postcard::from_bytes(body).map(Some).or(Err(Error::Damaged))
}

fn read_array<const N: usize>(from: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}
