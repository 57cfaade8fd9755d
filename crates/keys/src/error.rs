//! What went wrong, and with which file or signer.

use quorate_crypto::{KeyError, PublicKey, SignatureError};
use std::{fmt::Display, io, process::ExitStatus};

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong, and with which file or signer.
#[derive(Debug, thiserror::Error)]
#[error("{subject}: {problem}")]
pub struct Error {
    /// The file, agent or command at fault.
    pub subject: String,
    /// What went wrong.
    pub problem: Problem,
}

impl Error {
    /// Whether what was given for a path may be the secret itself, and so is not quoted.
    pub fn hides_subject(&self) -> bool {
        self.subject == crate::misplaced::NOT_SHOWN
    }
}

/// What can go wrong with a key file, an agent or a command.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message says it")]
pub enum Problem {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("it is larger than {limit} bytes")]
    TooLarge { limit: u64 },
    #[error("the text is UTF-16; save it as UTF-8")]
    Utf16,
    #[error("line {line} is not valid UTF-8")]
    NotUtf8 { line: usize },
    #[error("{0}")]
    Setting(String),
    #[error("the {0} is damaged")]
    Damaged(&'static str),
    #[error(
        "expected a public key: `ed25519:HEX`, `p256:HEX`, `passkey:HEX`, `ethereum:ADDRESS`, an OpenSSH line, or SPKI in PEM, DER or base64"
    )]
    NoPublicKey,
    #[error("expected a private key in PKCS#8, OpenSSH or SEC1 form")]
    NoSecretKey,
    #[error("it holds more than one key")]
    SeveralKeys,
    #[error("this is a private key; give its public key instead")]
    SecretForPublic,
    #[error("this is the key itself; give the path of its file")]
    SecretForPath,
    #[error("this is a public key; give its private key, or put `agent:` before it for ssh-agent")]
    PublicForSecret,
    #[error("its cipher is not supported; convert it with `openssl pkcs8 -topk8 -in OLD -out NEW`")]
    UnsupportedCipher,
    #[error(
        "it does not name its curve; convert it with `openssl ec -param_enc named_curve -in OLD -out NEW`"
    )]
    UnnamedCurve,
    #[error("this is an OpenSSH certificate; give the public key that it certifies")]
    CertificateForKey,
    #[error("the key needs a passphrase: {0}")]
    NoPassphrase(io::Error),
    #[error("wrong passphrase")]
    WrongPassphrase,
    #[error("the file exists, and keys are never overwritten")]
    Exists,
    #[error("SSH_AUTH_SOCK is not set; start an agent with `eval $(ssh-agent)`")]
    NoAgent,
    #[error("it does not hold {0}; add the key with `ssh-add`")]
    NotInAgent(PublicKey),
    #[error("it refused the request")]
    AgentRefused,
    #[error("expected a program and its arguments, with balanced quotes")]
    BadCommandLine,
    #[error("it failed ({0})")]
    CommandFailed(ExitStatus),
    #[error(
        "it has ended, or has printed a line that does not start with a number that it was given"
    )]
    StoppedServing,
    #[error("a wallet's program cannot be kept running; put `command:` before it")]
    KeptWallet,
    #[error("it did not answer within {seconds} s")]
    TimedOut { seconds: u64 },
    #[error("its output is not a signature: expected 64 bytes or DER, as is or in hex or base64")]
    NoSignature,
    #[error("its output is not a wallet's signature: expected 65 bytes in hex")]
    NoWalletSignature,
    #[error("its signature does not verify under {0}")]
    WrongSignature(PublicKey),
}

/// Runs `work`, and lays any problem at the door of `subject`.
pub(crate) fn about<T>(
    subject: impl Display,
    work: impl FnOnce() -> Result<T, Problem>,
) -> Result<T> {
    work().map_err(|problem| Error { subject: crate::shown(&subject.to_string()), problem })
}
