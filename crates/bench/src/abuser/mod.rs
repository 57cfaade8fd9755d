//! A tenant that tries every way of stopping the others at once, as fast as the nodes answer: promise I.
//!
//! Its credential has its own prefix and no quota, so whatever protects the workload beside it is the
//! nodes' defaults. What it founds stays for ever. So it runs only against a cluster that the bench
//! has made for itself, or one whose operator has made a credential for it alone.

mod first_trespass;
mod requests;
mod sockets;

use crate::clock::Clock;
use crate::lane::Cues;
use crate::target::{Target, ask};
use crate::{Micros, SECOND};
use anyhow::{Context, Result, bail};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::{Answer, Failure, Name, Refusal};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, path::Path};
use tokio_rustls::TlsConnector;

const PREFIX: &str = "abuser-";
/// Beside local nodes. Otherwise it takes half the machine.
const THREADS: usize = 2;

pub const ABUSES: [&str; 20] = [
    "withdrawn_opens",
    "lasting_opens",
    "large_payloads",
    "large_proposals",
    "small_foundings",
    "large_foundings",
    "small_rotations",
    "large_rotations",
    "unread_replies",
    "lists",
    "waits",
    "inboxes",
    "feeds",
    "forgeries",
    "passkey_votes",
    "wallet_votes",
    "batch_votes",
    "trespasses",
    "idle_connections",
    "slow_bodies",
];

/// For each abuse, how many of its requests got each answer.
pub type Tallies = BTreeMap<String, BTreeMap<String, u64>>;

pub struct Abuser {
    file: ClusterFile,
    tls: Option<TlsConnector>,
    /// Keeps its names apart from those of other runs and parts.
    prefix: String,
    threads: usize,
    /// If empty, all.
    chosen: Vec<String>,
    tallies: Mutex<Tallies>,
}

impl Abuser {
    /// Gives the workload and the abuser a credential each, and each node its budget. The nodes must not have started.
    pub fn admit(target: &mut Target, chosen: &[String], memory_mib: u32) -> Result<Arc<Self>> {
        let local = target.local.as_ref().filter(|_| target.is_scratch());
        let local = local.context("with --cluster, --abuser needs --abuser-token-file")?;
        let [own, workload] = [(); 2].map(|()| format!("{:032x}", rand::random::<u128>()));
        let table = |name: &str, token: &str, scope: &str| {
            let scopes = ["read", "write", "found"].map(|it| format!("{it} = ['{scope}']\n"));
            format!("[{name}]\ntokens = ['{token}']\n{}", scopes.concat())
        };
        let credentials =
            table("abuser", &own, PREFIX) + &table("workload", &workload, "*") + "metrics = true\n";
        for node in local.status() {
            fs::write(node.config.with_file_name("credentials.toml"), &credentials)?;
            let rest = fs::read_to_string(&node.config)?;
            let settings =
                format!("credentials_file = 'credentials.toml'\nmemory_mib = {memory_mib}\n");
            fs::write(&node.config, settings + &rest)?;
        }
        let mut file = target.file.clone();
        file.token = Some(own);
        target.file.token = Some(workload);
        fs::write(local.cluster_file(), target.file.to_toml())?;
        Self::new(file, chosen, THREADS)
    }

    /// Takes the credential that a running cluster has for it.
    pub fn invited(target: &Target, token_file: &Path, chosen: &[String]) -> Result<Arc<Self>> {
        let mut file = target.file.clone();
        (file.token, file.token_file) = (None, Some(std::path::absolute(token_file)?));
        let verdict = |name: Name| {
            let read = async |client: Client| Ok(client.committee(name).await.err());
            ask(&file, Duration::from_secs(10), read)
        };
        let (inside, outside) = (verdict(format!("{PREFIX}0").parse()?)?, verdict(Name::fleet())?);
        match (inside, outside) {
            (
                Some(Failure::Refused(Refusal::NoSuchCommittee)),
                Some(Failure::Refused(Refusal::Forbidden { .. })),
            ) => {}
            (Some(why), _) if !matches!(why, Failure::Refused(Refusal::NoSuchCommittee)) => {
                return Err(why).context("the abuser's credential does not work");
            }
            _ => bail!("the abuser needs a credential of its own, for `{PREFIX}` and nothing else"),
        }
        let threads = THREADS.max(std::thread::available_parallelism()?.get() / 2);
        Self::new(file, chosen, if target.local.is_some() { THREADS } else { threads })
    }

    fn new(file: ClusterFile, chosen: &[String], threads: usize) -> Result<Arc<Self>> {
        let (tls, prefix) = (file.read_tls()?, format!("{PREFIX}{:08x}-", rand::random::<u32>()));
        let (tls, chosen) = (tls.map(|config| Arc::new(config).into()), chosen.to_vec());
        Ok(Arc::new(Self { file, tls, prefix, threads, chosen, tallies: Mutex::default() }))
    }

    fn name(&self, rest: impl std::fmt::Display) -> Name {
        format!("{}{rest}", self.prefix).parse().expect("a valid name")
    }

    /// Returns once the workload's `duration` is over, or `is_over` says so.
    pub fn run(
        self: Arc<Self>,
        cues: &Cues,
        clock: &Clock,
        duration: Micros,
        is_over: impl Fn() -> bool,
    ) -> Result<Tallies> {
        let must_stop = || is_over() || cues.abort.load(Relaxed);
        while !must_stop() && cues.start.get().is_none_or(|start| clock.now() < *start) {
            clock.nap(clock.now() + SECOND / 10);
        }
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(self.threads).thread_name("abuser").enable_all().build()?;
        runtime.block_on(async {
            first_trespass::commit(&self).await?;
            requests::start(&self)?;
            sockets::start(&self);
            anyhow::Ok(())
        })?;
        let end = clock.now() + duration;
        while !must_stop() && clock.now() < end {
            clock.nap(end);
        }
        drop(runtime);
        Ok(self.tallies.lock().expect("no holder of this lock panics").clone())
    }

    /// Each has connections and windows of its own, and gives up soon, so as to send more.
    fn client(&self) -> Result<Client> {
        let options = Options {
            deadline: Duration::from_secs(2),
            retry_busy_opens: false,
            ..Options::default()
        };
        Ok(Client::new(&self.file, options)?)
    }

    fn commits(&self, abuse: &str) -> bool {
        self.chosen.is_empty() || self.chosen.iter().any(|it| it == abuse)
    }

    fn count(&self, abuse: &str, answers: impl IntoIterator<Item = impl AsRef<str>>) {
        let mut tallies = self.tallies.lock().expect("no holder of this lock panics");
        let tally = tallies.entry(abuse.into()).or_default();
        for answer in answers {
            *tally.entry(answer.as_ref().into()).or_default() += 1;
        }
    }
}

fn word_for(answer: &Answer) -> &str {
    match answer {
        Ok(_) => "done",
        Err(Failure::Refused(Refusal::LimitReached { name, .. })) => name,
        Err(failure) => quorate_api::code(failure),
    }
}
