//! Keys as people have them: files, `ssh-agent`, and commands that front an HSM or a KMS.
//!
//! [`open_signer`] turns what the user typed into a [`Signer`]. A signature made outside this
//! process is verified before it is returned, so a wrong slot or a broken script shows up here,
//! and not as a refusal from the cluster.
//!
//! Files are read as people save them, and an [`Error`] names the file and the cause without quoting a
//! secret. Left out: RSA, other curves and FIDO keys. PKCS#11 needs a command, such as the example's,
//! and so does an Ethereum wallet.

#![warn(missing_docs)]

#[cfg(feature = "signers")]
mod agent;
#[cfg(feature = "signers")]
mod command;
mod error;
#[cfg(feature = "signers")]
mod kept;
mod misplaced;
#[cfg(feature = "signers")]
mod outside;
mod pem;
mod public;
mod secret;
mod text;
mod unnamed_curve;

#[cfg(feature = "signers")]
pub use agent::Agent;
pub use error::{Error, Problem, Result};
pub use misplaced::{conceal, holds_secret_key, redact, shown};
pub use public::{parse_public_key, read_public_key, read_public_key_file};
pub use secret::{public_key_path, read_secret_key, write_secret_key};
pub use text::{parse_toml, read_pem, read_text, read_toml, tokens};

use quorate_crypto::{PublicKey, SecretKey, Signature};
use std::io;

/// Something that signs with one key. Signing may block, on a process or on a person.
pub trait Signer: Send + Sync {
    /// The key that verifies its signatures.
    fn public_key(&self) -> PublicKey;
    /// Signs the message itself, not a digest of it.
    fn sign(&self, message: &[u8]) -> Result<Signature>;
    /// The same, given the canonical bytes of the `open` if the message opens a decision or votes on
    /// one. A wallet displays that open, and cannot sign such a message without it.
    fn sign_about(&self, message: &[u8], _open: Option<&[u8]>) -> Result<Signature> {
        self.sign(message)
    }
    /// Whether a signature costs next to nothing. Otherwise each may take a person's touch.
    fn is_in_memory(&self) -> bool {
        false
    }
}

impl Signer for SecretKey {
    fn public_key(&self) -> PublicKey {
        self.public_key()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature> {
        Signer::sign_about(self, message, None)
    }

    fn sign_about(&self, message: &[u8], open: Option<&[u8]>) -> Result<Signature> {
        error::about("the key", || Ok(self.sign_about(message, open)?))
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

/// Opens the signer that `spec` names:
///
/// - the path of a private key file; `passphrase` is called only if it is encrypted;
/// - `agent:KEY`, a key in the `ssh-agent` at `SSH_AUTH_SOCK`, named as for [`read_public_key`];
/// - `command:PROGRAM ARGS`, a program that answers `public-key`, and `sign` or a wallet's `sign-typed-data`;
/// - `kept-command:PROGRAM ARGS`, a program that answers `public-key`, and keeps running when given `serve`.
#[cfg(feature = "signers")]
pub fn open_signer(
    spec: &str,
    passphrase: impl FnOnce() -> io::Result<String>,
) -> Result<Box<dyn Signer>> {
    let spec = spec.trim();
    Ok(if let Some(key) = spec.strip_prefix("agent:") {
        Box::new(agent::Agent::from_environment(read_public_key(key)?)?)
    } else if let Some(line) = spec.strip_prefix("command:") {
        Box::new(command::SignerCommand::open(line)?)
    } else if let Some(line) = spec.strip_prefix("kept-command:") {
        Box::new(kept::KeptCommand::open(line)?)
    } else if spec.contains(pem::BEGIN) || holds_secret_key(spec) {
        return Err(Error { subject: "the signer given".into(), problem: Problem::SecretForPath });
    } else {
        Box::new(read_secret_key(spec, passphrase)?)
    })
}

/// The passphrase callback of a caller that has nobody to ask.
pub fn no_passphrase() -> io::Result<String> {
    Err(io::Error::other("none can be asked for here"))
}

/// The public half of a public key or of a [signer](open_signer), with a passphrase only as the last resort.
#[cfg(feature = "signers")]
pub fn public_half(
    spec: &str,
    passphrase: impl FnOnce() -> io::Result<String>,
) -> Result<PublicKey> {
    if spec.starts_with("command:") || spec.starts_with("kept-command:") {
        return Ok(open_signer(spec, passphrase)?.public_key());
    }
    match read_public_key(spec.strip_prefix("agent:").unwrap_or(spec)) {
        Err(_) if std::path::Path::new(spec).is_file() => {}
        public => return public,
    }
    let beside = public_key_path(spec);
    match read_secret_key(spec, no_passphrase) {
        Ok(key) => Ok(key.public_key()),
        Err(why) => match why.problem {
            Problem::NoPassphrase(_) if beside.is_file() => {
                public_half(&beside.to_string_lossy(), passphrase)
            }
            Problem::NoPassphrase(_) => Ok(open_signer(spec, passphrase)?.public_key()),
            // Not a private key either, so say what is wrong with it as a public one.
            Problem::NoSecretKey => read_public_key(spec),
            _ => Err(why),
        },
    }
}
