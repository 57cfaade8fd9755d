//! A tenant that tries every way of stopping the others at once, as fast as the nodes answer: promise I.
//!
//! It runs only against a cluster that the bench has made for itself. Its credential has its own
//! prefix and no quota, so whatever protects the workload beside it is the nodes' defaults.

mod requests;
mod sockets;

use crate::lane::Cues;
use crate::session::Clock;
use crate::target::Target;
use crate::{Micros, SECOND};
use anyhow::{Context, Result};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::{Answer, Failure, Refusal};
use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PREFIX: &str = "abuser-";
/// The budget of each node.
const MEMORY_MIB: u32 = 2048;
const THREADS: usize = 2;

pub const ABUSES: [&str; 14] = [
    "withdrawn_opens",
    "lasting_opens",
    "large_payloads",
    "large_proposals",
    "small_foundings",
    "large_foundings",
    "large_rotations",
    "unread_replies",
    "lists",
    "waits",
    "forgeries",
    "trespasses",
    "idle_connections",
    "slow_bodies",
];

/// For each abuse, how many of its requests got each answer.
pub type Tallies = BTreeMap<String, BTreeMap<String, u64>>;

pub struct Abuser {
    file: ClusterFile,
    /// If empty, all.
    chosen: Vec<String>,
    tallies: Mutex<Tallies>,
}

impl Abuser {
    /// Gives the workload and the abuser a credential each. The nodes must not have started.
    pub fn admit(target: &mut Target, chosen: &[String]) -> Result<Arc<Self>> {
        let local = target.local.as_ref().filter(|_| target.is_scratch());
        let local = local.context("--abuser needs a fresh cluster")?;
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
                format!("credentials_file = 'credentials.toml'\nmemory_mib = {MEMORY_MIB}\n");
            fs::write(&node.config, settings + &rest)?;
        }
        let mut file = target.file.clone();
        file.token = Some(own);
        target.file.token = Some(workload);
        fs::write(local.cluster_file(), target.file.to_toml())?;
        Ok(Arc::new(Self { file, chosen: chosen.to_vec(), tallies: Mutex::default() }))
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
        let runtime = runtime.worker_threads(THREADS).thread_name("abuser").enable_all().build()?;
        runtime.block_on(async {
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
