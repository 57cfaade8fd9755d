//! Signing through `ssh-agent`, which signs the very bytes it is given.
//!
//! Each request uses a connection of its own, so a daemon outlives a restart of the agent.

use crate::error::{Problem, Result, about};
use crate::outside::{PATIENCE, timed_out, verified};
use crate::{Signer, public};
use quorate_crypto::{Algorithm, PublicKey, Signature};
use ssh_key::encoding::{Decode, Decoder, Encode};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

const REQUEST_IDENTITIES: u8 = 11;
const IDENTITIES_ANSWER: u8 = 12;
const SIGN_REQUEST: u8 = 13;
const SIGN_RESPONSE: u8 = 14;

/// OpenSSH's own limit on a message.
const MAX_REPLY_BYTES: u64 = 256 << 10;

const SUBJECT: &str = "ssh-agent";

/// One key held by an `ssh-agent`.
pub struct Agent {
    socket: PathBuf,
    key: PublicKey,
    /// The key as the agent spells it.
    blob: Vec<u8>,
}

impl Agent {
    pub(crate) fn from_environment(key: PublicKey) -> Result<Self> {
        let socket = std::env::var_os("SSH_AUTH_SOCK").filter(|socket| !socket.is_empty());
        Self::at(about(SUBJECT, || socket.ok_or(Problem::NoAgent))?, key)
    }

    /// Finds `key` in the agent that listens at `socket`.
    pub fn at(socket: impl Into<PathBuf>, key: PublicKey) -> Result<Self> {
        let socket = socket.into();
        about(format!("{SUBJECT} at {}", socket.display()), || {
            let reply = exchange(&socket, &[REQUEST_IDENTITIES], IDENTITIES_ANSWER)?;
            let mut reply = fields(&reply)?;
            for _ in 0..field::<u32>(&mut reply)? {
                let (blob, _comment): (Vec<u8>, Vec<u8>) = (field(&mut reply)?, field(&mut reply)?);
                let held = ssh_key::PublicKey::from_bytes(&blob);
                if held.is_ok_and(|held| public::from_openssh(held.key_data()) == Ok(key)) {
                    return Ok(Self { socket, key, blob });
                }
            }
            Err(Problem::NotInAgent(key))
        })
    }
}

impl Signer for Agent {
    fn public_key(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, message: &[u8]) -> Result<Signature> {
        about(SUBJECT, || {
            let no_flags = vec![0; 4];
            let request = [vec![SIGN_REQUEST], string(&self.blob)?, string(message)?, no_flags];
            let reply = exchange(&self.socket, &request.concat(), SIGN_RESPONSE)?;
            let signature: Vec<u8> = field(&mut fields(&reply)?)?;
            let signature: ssh_key::Signature = field(&mut fields(&signature)?)?;
            let raw = match self.key.algorithm() {
                Algorithm::Ed25519 => signature.as_bytes().try_into().ok(),
                _ => p256::ecdsa::Signature::try_from(&signature).ok().map(Signature::from),
            };
            verified(self.key, message, raw)
        })
    }
}

fn exchange(socket: &Path, request: &[u8], expected: u8) -> Result<Vec<u8>, Problem> {
    let mut stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(&string(request)?)?;
    let mut receive = |into: &mut [u8]| match stream.read_exact(into) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(timed_out()),
        read => Ok(read?),
    };
    let mut length = [0; 4];
    receive(&mut length)?;
    let length = u32::from_be_bytes(length);
    if u64::from(length) > MAX_REPLY_BYTES {
        return Err(Problem::TooLarge { limit: MAX_REPLY_BYTES });
    }
    let mut reply = vec![0; length as usize];
    receive(&mut reply)?;
    reply.strip_prefix(&[expected]).map(Vec::from).ok_or(Problem::AgentRefused)
}

/// `bytes` behind their length.
fn string(bytes: &[u8]) -> Result<Vec<u8>, Problem> {
    bytes.encode_vec().map_err(|_| Problem::TooLarge { limit: u32::MAX.into() })
}

fn fields(reply: &[u8]) -> Result<Decoder<&[u8]>, Problem> {
    Decoder::from_bytes(reply).map_err(|_| Problem::Damaged("reply"))
}

fn field<T: Decode>(reply: &mut Decoder<&[u8]>) -> Result<T, Problem> {
    T::decode(reply).map_err(|_| Problem::Damaged("reply"))
}
