//! What every signer's command starts from: the options, the cluster, the keys and the pins.
//! Each is opened when first needed, so an offline command touches no socket and asks no passphrase.

use crate::exit::{PARTLY_DONE, Stop, unverified, usage};
use crate::profiles::{Profile, Profiles};
use crate::signing::Unsettled;
use crate::{edits, terminal};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_client::{Client, ClusterFile};
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use quorate_keys::{Problem, Signer};
use quorate_pins::Pins;
use quorate_protocol::{Epoch, Millis, Name, NodeId};
use serde::Serialize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{env, io};

/// Requests that one command keeps in flight.
pub const IN_FLIGHT: usize = 128;

#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Options {
    /// The saved profile to use
    #[arg(long, short, global = true, env = "QUORATE_PROFILE", value_parser = edits::name)]
    pub profile: Option<Name>,
    /// The cluster's cluster.toml
    #[arg(long, short, global = true, env = "QUORATE_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// A key file, `agent:KEY` or `command:PROGRAM`; repeat it to sign with several [env: QUORATE_KEY]
    #[arg(long = "key", short, global = true, value_name = "KEY")]
    pub keys: Vec<String>,
    /// Insist that the committee has this genesis hash
    #[arg(long, global = true, value_name = "HASH")]
    pub genesis: Option<Hash>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Sign without asking
    // It lets a script sign. It is off because nobody then reviews what is signed. Turn it on if the script
    // has chosen that itself. See `journal/clients/off-by-default.md`.
    #[arg(long, short, global = true)]
    pub yes: bool,
    /// How long to retry each request
    #[arg(long, global = true, default_value = "10s", value_parser = edits::duration, value_name = "DURATION")]
    pub timeout: Duration,
    /// Send requests to this node, for as long as it answers
    #[arg(long, global = true, value_name = "NODE")]
    pub via: Option<NodeId>,
}

pub struct Session {
    pub options: Options,
    pub home: PathBuf,
    pub pins: Pins,
    /// Set by a command that will meet the keys of its chains again.
    pub verifier: OnceLock<Arc<BulkVerifier>>,
    /// Opens that have taken effect, of which the command has yet to tell.
    pub unreported: Mutex<Vec<Unsettled>>,
    profile: Profile,
    cluster: OnceLock<ClusterFile>,
    client: OnceLock<Client>,
    /// The newest version of the roster that is among the pins, or was asked for.
    roster_kept: AtomicU64,
    signers: OnceLock<Vec<Arc<dyn Signer>>>,
    max_life_ms: tokio::sync::OnceCell<Millis>,
}

impl Session {
    pub fn new(options: Options) -> Result<Self> {
        let home = env::var_os("QUORATE_HOME")
            .map(PathBuf::from)
            .or_else(|| Some(env::home_dir()?.join(".quorate")))
            .context("there is no home folder; set QUORATE_HOME")?;
        let profiles = Profiles::load(&home)?;
        let chosen = options.profile.or(profiles.current);
        Ok(Self {
            profile: chosen
                .map(|name| profiles.get(name).cloned())
                .transpose()?
                .unwrap_or_default(),
            pins: Pins { folder: home.join("pins"), demanded: options.genesis },
            options,
            home,
            cluster: OnceLock::new(),
            client: OnceLock::new(),
            verifier: OnceLock::new(),
            unreported: Mutex::default(),
            roster_kept: AtomicU64::new(0),
            signers: OnceLock::new(),
            max_life_ms: Default::default(),
        })
    }

    pub fn cluster_path(&self) -> Result<&Path> {
        self.options.cluster.as_deref().or(self.profile.cluster.as_deref()).ok_or_else(|| {
            usage(
                "no cluster is chosen: pass --cluster FILE, or save one with `quorate profile add`",
            )
        })
    }

    pub fn cluster(&self) -> Result<&ClusterFile> {
        once(&self.cluster, || Ok(ClusterFile::load(self.cluster_path()?)?))
    }

    /// It waits out its credential's rate, which must never keep a freeze or a removal from its end.
    pub fn client(&self) -> Result<&Client> {
        once(&self.client, || self.connect())
    }

    fn connect(&self) -> Result<Client> {
        let Options { timeout: deadline, via, .. } = self.options;
        let options = quorate_client::Options { deadline, via, ..Default::default() };
        let file = self.cluster()?;
        let client = Client::remembering(file, self.pins.roster(file), options)?;
        self.roster_kept.store(client.known_history().map_or(0, |it| it.version()), Relaxed);
        Ok(client.outlasting_limits())
    }

    /// The network's limit, read once.
    pub async fn max_life_ms(&self) -> Result<Millis> {
        let read = async || Ok(self.client()?.network().await?.limits.max_life_ms);
        self.max_life_ms.get_or_try_init(read).await.copied()
    }

    /// Fails if any list was short of something that only a newer release can read.
    pub fn tell_left_out(&self) -> Result<()> {
        let left_out = self.client.get().map(Client::take_left_out).unwrap_or_default();
        left_out.iter().for_each(|element| terminal::note(format!("LEFT OUT: {element}")));
        let summary = "this is incomplete; upgrade quorate".into();
        ensure!(left_out.is_empty(), Stop::Partly { code: PARTLY_DONE, summary });
        Ok(())
    }

    /// Keeps the roster's history if it has grown, so that later commands find the nodes and know
    /// their keys even when all those of the cluster file have gone.
    pub async fn remember_roster(&self) -> Result<()> {
        let client = self.client()?;
        let mentioned = client.roster_version();
        if self.roster_kept.fetch_max(mentioned, Relaxed) >= mentioned {
            return Ok(());
        }
        // The caller has its answer, and the next command tries again.
        let Ok((history, _)) = client.roster().await else { return Ok(()) };
        self.pins.keep_roster(self.cluster()?, &history)
    }

    /// Never empty.
    fn key_specs(&self) -> Result<Vec<String>> {
        if !self.options.keys.is_empty() {
            return Ok(self.options.keys.clone());
        }
        let spec = env::var("QUORATE_KEY").ok().or_else(|| self.profile.key.clone());
        spec.map(|spec| vec![spec]).ok_or_else(|| {
            usage("no key is chosen: pass --key KEY, or save one with `quorate profile add`")
        })
    }

    /// Never empty.
    pub fn signers(&self) -> Result<&[Arc<dyn Signer>]> {
        let open = || self.key_specs()?.iter().map(|spec| open_signer(spec)).collect();
        once(&self.signers, open).map(Vec::as_slice)
    }

    pub fn signing_keys(&self) -> Result<Vec<PublicKey>> {
        Ok(self.signers()?.iter().map(|signer| signer.public_key()).collect())
    }

    /// Whether the cluster file, if there is one, names the genesis of `epoch`, as it does the fleet's.
    pub fn in_cluster_file(&self, epoch: &Epoch) -> Result<bool> {
        if self.cluster_path().is_err() {
            return Ok(false);
        }
        let cluster = self.cluster()?;
        let is_fleet = epoch.committee() == Name::fleet();
        if epoch.network() != cluster.network
            || is_fleet != (epoch.genesis() == cluster.fleet_genesis)
        {
            return Err(unverified(format!(
                "this {} is not of the cluster file's network",
                epoch.committee()
            )));
        }
        Ok(is_fleet)
    }

    /// The one key that this command is about. Its public half is enough.
    pub fn public_key(&self) -> Result<PublicKey> {
        match self.key_specs()?.as_slice() {
            [spec] => public_key(spec),
            _ => Err(usage("this command takes one --key")),
        }
    }

    pub fn confirm(&self, question: &str) -> Result<()> {
        match if self.options.yes { Some(true) } else { terminal::ask(question)? } {
            Some(true) => Ok(()),
            Some(false) => Err(Stop::Declined.into()),
            None => Err(usage("nobody is there to confirm; pass --yes")),
        }
    }

    /// Prints a result in the form that was asked for.
    pub fn print(&self, json: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        if self.options.json { terminal::print_json(json) } else { terminal::print(text()) }
    }
}

/// Works on many committees at once, with progress, and keeps their order.
pub async fn each<T, F: Future>(
    what: &str,
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    work: impl FnMut(T) -> F,
) -> Vec<F::Output> {
    let items = items.into_iter();
    let progress = terminal::progress(what, Some(items.len()));
    stream::iter(items).map(work).buffered(IN_FLIGHT).inspect(|_| progress.inc(1)).collect().await
}

fn once<T>(cell: &OnceLock<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(value) => Ok(value),
        None => make().map(|value| cell.get_or_init(|| value)),
    }
}

fn open_signer(spec: &str) -> Result<Arc<dyn Signer>> {
    let ask = || passphrase(&format!("Passphrase of {}: ", terminal::escape(spec, |_| false)));
    Ok(quorate_keys::open_signer(spec, ask)?.into())
}

/// The public half of whatever `spec` names, with a passphrase only as the last resort.
pub fn public_key(spec: &str) -> Result<PublicKey> {
    if spec.starts_with("command:") {
        return Ok(open_signer(spec)?.public_key());
    }
    match quorate_keys::read_public_key(spec.strip_prefix("agent:").unwrap_or(spec)) {
        Err(_) if Path::new(spec).is_file() => {}
        public => return Ok(public?),
    }
    let beside = quorate_keys::public_key_path(spec);
    match quorate_keys::read_secret_key(spec, quorate_keys::no_passphrase) {
        Ok(key) => Ok(key.public_key()),
        Err(why) => match why.problem {
            Problem::NoPassphrase(_) if beside.is_file() => public_key(&beside.to_string_lossy()),
            Problem::NoPassphrase(_) => Ok(open_signer(spec)?.public_key()),
            // Not a private key either, so say what is wrong with it as a public one.
            Problem::NoSecretKey => Ok(quorate_keys::read_public_key(spec)?),
            _ => Err(why.into()),
        },
    }
}

pub fn passphrase(prompt: &str) -> io::Result<String> {
    match env::var_os("QUORATE_PASSPHRASE_FILE") {
        Some(path) => {
            // It may have been set to the passphrase itself.
            let text = quorate_keys::read_text(path).map_err(|why| {
                io::Error::other(format!("QUORATE_PASSPHRASE_FILE: {}", why.problem))
            })?;
            Ok(text.lines().next().unwrap_or_default().into())
        }
        None => rpassword::prompt_password(prompt).map_err(|why| {
            io::Error::other(format!("cannot ask ({why}); set QUORATE_PASSPHRASE_FILE"))
        }),
    }
}
