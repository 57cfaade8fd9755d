//! `quorate key`.

mod retire;
mod shown;
mod signed;
mod submitted;

pub use submitted::conclude_file;

use crate::exit::usage;
use crate::session::{self, Session};
use anyhow::Result;
use quorate_crypto::{Algorithm, SecretKey};
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a private key, such as alice.key, and its public half, alice.pub
    Generate {
        file: PathBuf,
        /// ed25519 or p256
        #[arg(long, default_value = "ed25519")]
        algorithm: Algorithm,
        /// Protect it with a passphrase
        // It makes a copied file useless without the passphrase. It is off because a daemon has nobody to
        // ask. Turn it on for a person's key. See `journal/clients/off-by-default.md`.
        #[arg(long)]
        encrypt: bool,
    },
    /// Print the public half of a key in any form [default: your own]
    Show {
        #[arg(value_name = "KEY")]
        spec: Option<String>,
    },
    /// Propose, or approve, swapping a key in every committee that holds it
    ///
    /// Every member runs this same command, and so does the holder of the new key, to consent. It
    /// approves only proposals whose one change is this swap, and proposes where there is none.
    Replace(retire::Replace),
    /// Stop a stolen key in every committee, and remove it and mark it as revoked
    ///
    /// Every member runs this, together or in turn. Where the key cannot be removed at once it is
    /// reported, and enough reports freeze the committee. It also marks the key where it once sat, and
    /// votes against its proposals and those that would admit it. It exits with 0 only once every
    /// committee is frozen or has revoked the key, and no such proposal is left.
    Revoke(retire::Revoke),
    /// List every founding, proposal, decision and change of the roster that a key has signed
    Signed(signed::Args),
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Generate { file, algorithm, encrypt } => {
            let passphrase = encrypt.then(new_passphrase).transpose()?;
            let key = SecretKey::generate(algorithm);
            let public = quorate_keys::write_secret_key(&file, &key, passphrase.as_deref())?;
            session.print(
                &json!({"key": key.public_key(), "file": file.to_string_lossy(), "public_file": public.to_string_lossy()}),
                || {
                    format!(
                        "{}\nkeep {} secret, and hand out {}",
                        key.public_key(),
                        file.display(),
                        public.display()
                    )
                },
            )
        }
        Command::Show { spec } => {
            let key =
                spec.map_or_else(|| session.public_key(), |spec| session::public_key(&spec))?;
            session.print(&json!({"key": key}), || key.to_string())
        }
        Command::Replace(args) => retire::replace(session, args).await,
        Command::Revoke(args) => retire::revoke(session, args).await,
        Command::Signed(args) => signed::run(session, args).await,
    }
}

fn new_passphrase() -> Result<String> {
    let passphrase = session::passphrase("New passphrase: ")?;
    if passphrase.is_empty() {
        return Err(usage("the passphrase is empty"));
    }
    if passphrase != session::passphrase("The same again: ")? {
        return Err(usage("the passphrases differ"));
    }
    Ok(passphrase)
}
