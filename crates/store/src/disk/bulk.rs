//! Reading and writing whole files past the page cache, as a backup does.
//!
//! Each byte is used once. Caching it would push out what a node needs, and finding a fresh page for
//! every 4 KiB can take ten times as long as the disk does.

use super::File;
use super::real_file::{BLOCK, RealFile, open_direct};
use rustix::fs::OFlags;
use std::io::{self, BufRead, Read};
use std::os::unix::fs::FileExt;
use std::{fs, ops::Range, path::Path, sync::mpsc, thread};

/// Enough for a disk's full speed, and little for a log's write to queue behind.
const WINDOW_BYTES: usize = 1 << 20;
const BUFFERS: usize = 4;

/// Reads one file, a large window at a time.
pub struct BulkReader {
    file: fs::File,
    position: u64,
    /// Holds the bytes at `window`, from its first aligned address on.
    buffer: Vec<u8>,
    window: Range<u64>,
}

impl BulkReader {
    /// Opens a file for direct reads. It uses the page cache only where the file system allows nothing else.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = open_direct(path, OFlags::RDONLY)?.map_or_else(|| fs::File::open(path), Ok)?;
        Ok(Self { file, position: 0, buffer: vec![0; WINDOW_BYTES + BLOCK], window: 0..0 })
    }

    /// The file's length.
    pub fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Fills `buffer` from `offset`. Later reads go on from where this one ends.
    pub fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.position = offset;
        self.read_exact(buffer)
    }
}

impl BufRead for BulkReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let aligned = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK;
        let blocks = &mut self.buffer[aligned..][..WINDOW_BYTES];
        if !self.window.contains(&self.position) {
            let start = self.position - self.position % BLOCK as u64;
            // A read that fails may have overwritten some of the buffer.
            self.window = 0..0;
            self.window = start..start + self.file.read_at(blocks, start)? as u64;
        }
        let [from, to] =
            [self.position, self.window.end].map(|it| (it - self.window.start) as usize);
        Ok(blocks.get(from..to).unwrap_or_default())
    }

    fn consume(&mut self, amount: usize) {
        self.position += amount as u64;
    }
}

impl Read for BulkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

/// Makes the next `size` bytes of `from` the durable contents of the file at `path`.
pub fn write_bulk(path: &Path, from: &mut impl Read, size: u64) -> io::Result<()> {
    const PIECE_BYTES: usize = WINDOW_BYTES - BLOCK;
    let file = &RealFile::create(path)?;
    file.reserve(0, size);
    // Buffers go round between two threads, so that one is filled while another is written.
    let ((to_fill, empty), (to_write, full)) = (mpsc::channel(), mpsc::channel::<(u64, Vec<u8>)>());
    thread::scope(move |scope| {
        let writer = scope.spawn(move || {
            full.iter().try_for_each(|(offset, piece)| {
                file.append(offset, &piece).map(|()| drop(to_fill.send(piece)))
            })
        });
        let buffers = std::iter::repeat_n(Vec::new(), BUFFERS).chain(empty);
        for (offset, mut piece) in (0..size).step_by(PIECE_BYTES).zip(buffers) {
            piece.resize((size - offset).min(PIECE_BYTES as u64) as usize, 0);
            from.read_exact(&mut piece)?;
            drop(to_write.send((offset, piece)));
        }
        drop(to_write);
        writer.join().expect("a write does not panic")
    })?;
    file.truncate(size)?;
    file.sync()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_any_size_come_back_whole_and_from_any_offset() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for size in [0, 1, BLOCK, WINDOW_BYTES - BLOCK, WINDOW_BYTES, 2 * WINDOW_BYTES + 7] {
            let bytes = Vec::from_iter((0..size).map(|at| (at % 251) as u8));
            write_bulk(&path, &mut &bytes[..], size as u64).unwrap();
            assert!(fs::read(&path).unwrap() == bytes);
            let mut reader = BulkReader::open(&path).unwrap();
            for from in [size / 3, 0, size] {
                let mut rest = vec![0; size - from];
                reader.read_exact_at(from as u64, &mut rest).unwrap();
                assert!(rest == bytes[from..]);
            }
            for past in [size, size + 1, size + WINDOW_BYTES] {
                let error = reader.read_exact_at(past as u64, &mut [0]).unwrap_err();
                assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
            }
            assert!(write_bulk(&path, &mut &bytes[..], size as u64 + 1).is_err());
        }
    }
}
