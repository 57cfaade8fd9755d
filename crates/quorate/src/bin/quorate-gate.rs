//! The `quorate-gate` binary: the arguments and the settings of [`quorate_gate`].
//!
//! It is a program of its own so that the code beside the asset keys is small, and opens no network socket.

use anyhow::{Context, Result, ensure};
use clap::Parser;
use quorate_client::{ClusterFile, Moment};
use quorate_crypto::Hash;
use quorate_gate::{AssetKey, Gate, PinRefused, Pkcs11Token, Record, Setup, Token, address_of};
use quorate_keys::{conceal, read_text, read_toml};
use quorate_protocol::{Name, Subject};
use serde::{Deserialize, de::IgnoredAny};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// The exit code after which `quorate-gate.service` does not start the gate again.
const PIN_REFUSED: u8 = 3;

/// Holds the vaults' asset keys, and signs only the transfers that a vault and its policy allow
#[derive(Parser)]
#[command(name = "quorate-gate", version)]
struct Args {
    /// The gate's settings. Relative paths in it start at its folder
    #[arg(
        long,
        global = true,
        env = "QUORATE_GATE",
        default_value = "gate.toml",
        value_name = "FILE"
    )]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the gate's record
    Init {
        /// Make it although the token has had one. Each limit then counts as used up for as long as it covers
        // It lets a gate go on after its disk is lost. It is off because it stops payments for the longest window,
        // and shuts the old record out for good. See `journal/payments/the-gate.md`.
        #[arg(long)]
        replace_lost_record: bool,
    },
    /// Print the gate's public key as a member. If the token has none, make it there first
    Key {
        /// Make another, to replace it with. The gate goes on using each for the vaults that have it
        #[arg(long)]
        new: bool,
    },
    /// Sign a founding or a consent with the newest such key. Use it as `-k 'command:quorate-gate member'`
    Member {
        #[command(subcommand)]
        asked: Asked,
    },
    /// Make an asset key for each vault, bound for good to its genesis, and print its address
    Add {
        /// Get each hash from the vault's members
        #[arg(value_name = "VAULT=GENESIS", value_parser = vault, required_unless_present = "pins")]
        vaults: Vec<(Name, Hash)>,
        /// A JSON object of names and geneses, as `quorate committee pin --json` prints
        #[arg(long, value_name = "FILE")]
        pins: Option<PathBuf>,
    },
    /// Print each vault's name, address and genesis
    Accounts,
    /// Answer a relay, until it is stopped
    Run,
    /// Let vaults go on from an older epoch than the gate has seen, after the fleet was rolled back
    Rewind {
        /// First make again each revocation and each change of policy that they have lost
        #[arg(required = true)]
        vaults: Vec<Name>,
    },
}

/// What `quorate` asks of a signer command.
#[derive(clap::Subcommand)]
enum Asked {
    /// Print the public key
    PublicKey,
    /// Sign the message on standard input
    Sign,
}

/// The contents of `gate.toml`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    /// The vendor's PKCS#11 library.
    module: PathBuf,
    /// The token's label.
    token: String,
    /// A file whose first line is the user's PIN.
    pin_file: PathBuf,
    /// Only release 0.10.0 has it.
    keys: Option<IgnoredAny>,
    cluster: PathBuf,
    record: PathBuf,
    socket: PathBuf,
}

fn vault(text: &str) -> Result<(Name, Hash)> {
    let (name, genesis) = text.split_once('=').context("write the name, `=` and the genesis")?;
    Ok((name.parse()?, genesis.parse().ok().context("a genesis is 64 hex digits")?))
}

fn main() -> ExitCode {
    let Err(error) = run(Args::parse()) else { return ExitCode::SUCCESS };
    _ = writeln!(io::stderr(), "{}", conceal(format!("error: {error:#}")));
    if error.is::<PinRefused>() { PIN_REFUSED.into() } else { ExitCode::FAILURE }
}

fn run(Args { config, mut command }: Args) -> Result<()> {
    let settings: Settings = read_toml(&config)?;
    ensure!(
        settings.keys.is_none(),
        "the gate's key as a member is now made in its token, so delete `keys` from {}. The vaults must first \
         rotate to the new key, so keep the old gate running, and follow \"Upgrading a gate\" in docs/operations.md",
        config.display()
    );
    if let Command::Add { vaults, pins: Some(path) } = &mut command {
        vaults.extend(read_pins(path)?);
    }
    // Two at once could each make a key for one vault, or as a member.
    let turn = File::open(&config)?;
    if let Command::Add { .. } | Command::Key { .. } = command {
        turn.lock().context("cannot lock the gate's settings")?;
    }
    std::env::set_current_dir(config.with_file_name("."))?;
    let pin = read_text(&settings.pin_file)?;
    let mut token = Pkcs11Token::open(
        &settings.module,
        &settings.token,
        pin.lines().next().unwrap_or_default(),
    )?;
    match command {
        Command::Init { replace_lost_record } => {
            Record::create(&settings.record, &token, Moment::now().wall_ms, replace_lost_record)
        }
        Command::Key { new } => {
            ensure!(token.mark()?.is_some(), "run `quorate-gate init` first");
            let newest = token.member_keys().pop().filter(|_| !new);
            Ok(writeln!(io::stdout(), "{}", newest.map_or_else(|| token.add_member_key(), Ok)?)?)
        }
        Command::Member { asked } => answer(asked, &token),
        Command::Add { vaults, .. } => {
            ensure!(token.mark()?.is_some(), "run `quorate-gate init` first");
            vaults.into_iter().try_for_each(|(vault, genesis)| print(token.add(vault, genesis)?))
        }
        Command::Accounts => {
            let mut keys = token.keys();
            keys.sort_by_key(|it| it.vault);
            keys.into_iter().try_for_each(print)?;
            let troubles = Vec::from_iter(token.troubles());
            ensure!(troubles.is_empty(), troubles.join("\nerror: "));
            Ok(())
        }
        Command::Rewind { vaults } => {
            let (record, keys) = (Record::open(&settings.record, &token)?, token.keys());
            let genesis = |vault: &Name| {
                let key = keys.iter().find(|it| it.vault == *vault);
                key.map(|it| it.genesis)
                    .with_context(|| format!("the token has no key for {vault}"))
            };
            let geneses: Vec<_> = vaults.iter().map(genesis).collect::<Result<_>>()?;
            geneses.into_iter().try_for_each(|it| record.rewind(it))
        }
        Command::Run => serve(settings, token),
    }
}

fn answer(asked: Asked, token: &Pkcs11Token) -> Result<()> {
    let key = token.member_keys().pop().context("run `quorate-gate key` first")?;
    let Asked::Sign = asked else { return Ok(writeln!(io::stdout(), "{key}")?) };
    let mut message = Vec::new();
    io::stdin().read_to_end(&mut message)?;
    // With votes on decisions and vouchers, another gate could be this member. No batch can hold those.
    let on_proposal = [&b"quorate/1/vote\0"[..], &[Subject::Proposal as u8]].concat();
    let kinds = [&b"quorate/1/found\0"[..], b"quorate/1/batch\0", &on_proposal];
    ensure!(
        kinds.iter().any(|it| message.starts_with(it)),
        "outside the running gate, its key signs only foundings and votes on proposals"
    );
    Ok(writeln!(io::stdout(), "{}", token.sign_as_member(&key, &message)?)?)
}

fn read_pins(path: &Path) -> Result<BTreeMap<Name, Hash>> {
    serde_json::from_str(&read_text(path)?).with_context(|| path.display().to_string())
}

fn print(key: AssetKey) -> Result<()> {
    Ok(writeln!(io::stdout(), "{} {} {}", key.vault, address_of(&key.public), key.genesis)?)
}

fn serve(Settings { cluster, record, socket, .. }: Settings, token: Pkcs11Token) -> Result<()> {
    let (cluster, vaults) = (ClusterFile::load(cluster)?, token.keys().len());
    token.troubles().iter().for_each(|it| _ = writeln!(io::stderr(), "warning: {it}"));
    let gate = Gate::open(Setup {
        record,
        token: Box::new(token),
        trust: cluster.trust(),
        fleet: cluster.fleet(),
        clock: Box::new(quorate_gate::machine_clocks),
    })?;
    let listener = quorate_gate::listen(&socket)?;
    _ = writeln!(io::stderr(), "the gate listens at {}; vaults: {vaults}", socket.display());
    quorate_gate::serve(gate, &listener)
}
