//! What all work starts from: the cluster, the keys and the pins.
//! Each is opened when first needed, so offline work touches no socket and a read asks no passphrase.

use crate::Task;
use crate::error::{unverified, usage};
use crate::observer::{Nobody, Observer};
use crate::policies::Library;
use crate::signing::Presigned;
use anyhow::{Result, ensure};
use futures_util::future::LocalBoxFuture;
use futures_util::{StreamExt, stream};
use quorate_client::{Client, ClusterFile};
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use quorate_keys::Signer;
use quorate_pins::Pins;
use quorate_protocol::fleet::Node;
use quorate_protocol::{Epoch, Millis, Name, NodeId};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Requests that one call keeps in flight.
pub const IN_FLIGHT: usize = 128;

/// Fails if a node of a fleet with one of these ids answers at any of these nodes' peer addresses, as
/// `quorate_cluster::check_fleet_is_off` does.
pub type PeerProbe =
    fn(Vec<Node>, Vec<quorate_crypto::Hash>) -> LocalBoxFuture<'static, Result<()>>;

type Keys = Vec<Arc<dyn Signer>>;

/// Where a session keeps its files, and how it reaches the service.
#[derive(Debug, Clone)]
pub struct Settings {
    /// Holds the pins, and requests whose result is not known. The command line's is `~/.quorate`.
    pub home: PathBuf,
    /// The path of `cluster.toml`. A machine that only signs files needs none.
    pub cluster: Option<PathBuf>,
    /// A genesis that every committee read must have. To give one is to choose that committee.
    pub genesis: Option<Hash>,
    /// How long each request is retried.
    pub timeout: Duration,
    /// Requests go to this node, for as long as it answers.
    pub via: Option<NodeId>,
}

impl Settings {
    /// With the client's usual timeout and routing.
    pub fn new(home: impl Into<PathBuf>, cluster: impl Into<PathBuf>) -> Self {
        let quorate_client::Options { deadline: timeout, via, .. } = Default::default();
        Self { home: home.into(), cluster: Some(cluster.into()), genesis: None, timeout, via }
    }
}

/// One user's view of one cluster. Any number of sessions and commands may share a home.
pub struct Session {
    /// What this home has accepted about each committee.
    pub pins: Pins,
    pub(crate) settings: Settings,
    pub(crate) verifier: OnceLock<Arc<BulkVerifier>>,
    pub(crate) observer: Box<dyn Observer>,
    pub(crate) peer_probe: Option<PeerProbe>,
    pub(crate) library: Library,
    cluster: OnceLock<ClusterFile>,
    client: OnceLock<Client>,
    /// The newest version of the roster that is among the pins, or was asked for.
    roster_kept: AtomicU64,
    open_keys: Box<dyn Fn() -> Result<Keys> + Send + Sync>,
    /// All the keys, and those of them that are not in memory.
    signers: OnceLock<(Keys, Vec<Arc<Presigned>>)>,
    max_life_ms: tokio::sync::OnceCell<Millis>,
}

impl Session {
    /// One that has no keys yet, and so can only read, draft, and submit what others have signed.
    pub fn new(settings: Settings) -> Self {
        Self {
            pins: Pins { folder: settings.home.join("pins"), demanded: settings.genesis },
            settings,
            verifier: OnceLock::new(),
            observer: Box::new(Nobody),
            peer_probe: None,
            library: Library::default(),
            cluster: OnceLock::new(),
            client: OnceLock::new(),
            roster_kept: AtomicU64::new(0),
            open_keys: Box::new(|| Ok(Vec::new())),
            signers: OnceLock::new(),
            max_life_ms: Default::default(),
        }
    }

    /// It signs each item with those of `keys` that have a say in it.
    pub fn with_keys(self, keys: Keys) -> Self {
        self.opening_keys(move || Ok(keys.clone()))
    }

    /// The same, for keys that should stay locked until one is needed.
    pub fn opening_keys(self, open: impl Fn() -> Result<Keys> + Send + Sync + 'static) -> Self {
        Self { open_keys: Box::new(open), signers: OnceLock::new(), ..self }
    }

    /// It looks for policy documents in these folders, besides its home.
    pub fn with_policies_in(mut self, folders: Vec<PathBuf>) -> Self {
        self.library.folders = folders;
        self
    }

    /// It tells `observer` of its work.
    pub fn observed_by(self, observer: impl Observer + 'static) -> Self {
        Self { observer: Box::new(observer), ..self }
    }

    /// Without one, it sends no order to close proving. A probe takes the nodes' own transport, which
    /// no other user of this crate should have to build.
    pub fn with_peer_probe(self, probe: PeerProbe) -> Self {
        Self { peer_probe: Some(probe), ..self }
    }

    /// The folder of its files.
    pub fn home(&self) -> &Path {
        &self.settings.home
    }

    /// Checks all later chains with one verifier, and returns that. It saves time if their keys are met again.
    pub fn share_verifier(&self, make: impl FnOnce() -> BulkVerifier) -> &Arc<BulkVerifier> {
        self.verifier.get_or_init(|| make().into())
    }

    /// What lists have lacked since the last call, because only a newer release can read it.
    pub fn take_left_out(&self) -> BTreeSet<quorate_api::LeftOut> {
        self.client.get().map(Client::take_left_out).unwrap_or_default()
    }

    /// Its keys. It fails if there are none.
    pub fn signers(&self) -> Result<&[Arc<dyn Signer>]> {
        let (keys, _) = self.opened_keys()?;
        ensure!(!keys.is_empty(), usage("this session has no key to sign with"));
        Ok(keys)
    }

    pub(crate) fn outside_keys(&self) -> Result<&[Arc<Presigned>]> {
        Ok(&self.opened_keys()?.1)
    }

    fn opened_keys(&self) -> Result<&(Keys, Vec<Arc<Presigned>>)> {
        once(&self.signers, || {
            let (mut keys, mut outside) = ((self.open_keys)()?, Vec::new());
            for key in keys.iter_mut().filter(|it| !it.is_in_memory()) {
                let presigned = Arc::new(Presigned::new(key.clone()));
                *key = presigned.clone();
                outside.push(presigned);
            }
            Ok((keys, outside))
        })
    }

    /// It fails if the settings name no cluster.
    pub fn cluster_path(&self) -> Result<&Path> {
        self.settings.cluster.as_deref().ok_or_else(|| {
            usage(
                "no cluster is chosen: pass --cluster FILE, or save one with `quorate profile add`",
            )
        })
    }

    /// The cluster file, as it was when first read.
    pub fn cluster(&self) -> Result<&ClusterFile> {
        once(&self.cluster, || Ok(ClusterFile::load(self.cluster_path()?)?))
    }

    /// It waits out its credential's rate, which must never keep a freeze or a removal from its end.
    pub fn client(&self) -> Result<&Client> {
        once(&self.client, || self.connect())
    }

    fn connect(&self) -> Result<Client> {
        let Settings { timeout: deadline, via, .. } = self.settings;
        let options = quorate_client::Options { deadline, via, ..Default::default() };
        let file = self.cluster()?;
        let client = Client::remembering(file, self.pins.roster(file), options)?;
        self.roster_kept.store(client.known_history().map_or(0, |it| it.version()), Relaxed);
        Ok(client.outlasting_limits())
    }

    /// The network's limit, read once.
    pub(crate) async fn max_life_ms(&self) -> Result<Millis> {
        let read = async || Ok(self.client()?.network().await?.limits.max_life_ms);
        self.max_life_ms.get_or_try_init(read).await.copied()
    }

    /// Keeps the roster's history if it has grown, so that later commands find the nodes and know
    /// their keys even when all those of the cluster file have gone.
    pub(crate) async fn remember_roster(&self) -> Result<()> {
        let client = self.client()?;
        let mentioned = client.roster_version();
        if self.roster_kept.fetch_max(mentioned, Relaxed) >= mentioned {
            return Ok(());
        }
        // The caller has its answer, and the next command tries again.
        let Ok((history, _)) = client.roster().await else { return Ok(()) };
        self.pins.keep_roster(self.cluster()?, &history)
    }

    /// The public halves of its keys.
    pub fn signing_keys(&self) -> Result<Vec<PublicKey>> {
        Ok(self.signers()?.iter().map(|signer| signer.public_key()).collect())
    }

    /// Whether the cluster file, if there is one, names the genesis of `epoch`, as it does the fleet's.
    pub(crate) fn in_cluster_file(&self, epoch: &Epoch) -> Result<bool> {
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

    /// Works on many committees at once, tells the observer of each, and keeps their order.
    pub async fn each<T, F: Future>(
        &self,
        task: Task,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        work: impl FnMut(T) -> F,
    ) -> Vec<F::Output> {
        let items = items.into_iter();
        let progress = self.observer.begin(task, Some(items.len()));
        stream::iter(items)
            .map(work)
            .buffered(IN_FLIGHT)
            .inspect(|_| progress.advance())
            .collect()
            .await
    }
}

fn once<T>(cell: &OnceLock<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(value) => Ok(value),
        None => make().map(|value| cell.get_or_init(|| value)),
    }
}
