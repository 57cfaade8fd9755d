//! Encrypted frames over sockets that never block.

use crate::options::OPTIONS;
use crate::system::{now, u32_at};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustix::event::{PollFd, PollFlags};
use std::io::{Read, Write};
use std::{net::TcpStream, time::Duration};

const TAG: usize = 16;

/// A connection's first byte is one of these, and its second is the caller's number.
pub const PEER: u8 = 0;
pub const CLIENT: u8 = 1;
pub const CLOCK: u8 = 2;

pub fn dial(node: usize, hello: [u8; 2]) -> TcpStream {
    loop {
        match TcpStream::connect((OPTIONS.hosts[node].as_str(), OPTIONS.port + node as u16)) {
            Ok(mut socket) => {
                socket.set_nodelay(true).unwrap();
                socket.write_all(&hello).unwrap();
                return socket;
            }
            Err(error) => assert!(now() < OPTIONS.window().start, "node {node}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A throwaway key, and nonces that repeat between connections: only the cost matters here.
struct Cipher {
    key: LessSafeKey,
    count: u64,
}

impl Cipher {
    fn new() -> Self {
        Self { key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[7; 32]).unwrap()), count: 0 }
    }

    fn nonce(&mut self) -> Nonce {
        self.count += 1;
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&self.count.to_le_bytes());
        Nonce::assume_unique_for_key(bytes)
    }

    /// Decrypts each whole frame where it lies, and says how many bytes those took.
    fn open_all(&mut self, bytes: &mut [u8], mut each: impl FnMut(&[u8])) -> usize {
        let mut at = 0;
        while at + 4 <= bytes.len()
            && let end = at + 4 + u32_at(bytes, at) as usize
            && end <= bytes.len()
        {
            let nonce = self.nonce();
            each(self.key.open_in_place(nonce, Aad::empty(), &mut bytes[at + 4..end]).unwrap());
            at = end;
        }
        at
    }
}

pub struct Pipe {
    socket: TcpStream,
    input: Vec<u8>,
    have: usize,
    output: Vec<u8>,
    flushed: usize,
    sealer: Cipher,
    opener: Cipher,
    pub sent: i64,
    pub got: i64,
    pub writes: i64,
}

impl Pipe {
    pub fn new(socket: TcpStream) -> Self {
        socket.set_nodelay(true).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (input, sealer, opener) = (vec![0; 32 << 20], Cipher::new(), Cipher::new());
        Self {
            socket,
            input,
            have: 0,
            output: vec![],
            flushed: 0,
            sealer,
            opener,
            sent: 0,
            got: 0,
            writes: 0,
        }
    }

    /// Ready when there is something to read, or room for what waits to be written.
    pub fn poll_fd(&self) -> PollFd<'_> {
        let room = if self.is_flushed() { PollFlags::empty() } else { PollFlags::OUT };
        PollFd::new(&self.socket, PollFlags::IN | room)
    }

    pub fn frames(&mut self, each: impl FnMut(&[u8])) {
        let used = self.opener.open_all(&mut self.input[..self.have], each);
        if used > 0 {
            self.input.copy_within(used..self.have, 0);
            self.have -= used;
        }
    }

    pub fn seal(&mut self, parts: &[&[u8]]) {
        let length = parts.iter().map(|it| it.len()).sum::<usize>();
        if length == 0 {
            return;
        }
        self.output.extend(((length + TAG) as u32).to_le_bytes());
        let from = self.output.len();
        parts.iter().for_each(|it| self.output.extend_from_slice(it));
        let nonce = self.sealer.nonce();
        let tag = self.sealer.key.seal_in_place_separate_tag(
            nonce,
            Aad::empty(),
            &mut self.output[from..],
        );
        self.output.extend_from_slice(tag.unwrap().as_ref());
    }

    pub fn is_flushed(&self) -> bool {
        self.output.is_empty()
    }

    /// Reads up to `most` bytes.
    pub fn fill(&mut self, most: usize) {
        let end = self.input.len().min(self.have + most);
        let got = self.socket.read(&mut self.input[self.have..end]).unwrap_or(0);
        self.have += got;
        self.got += got as i64;
    }

    pub fn flush(&mut self) {
        if self.is_flushed() {
            return;
        }
        let sent = self.socket.write(&self.output[self.flushed..]).unwrap_or(0);
        self.flushed += sent;
        self.sent += sent as i64;
        self.writes += 1;
        if self.flushed * 2 >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.flushed));
        }
    }
}
