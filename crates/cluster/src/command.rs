//! `quorate cluster`.

use crate::files::{CERTIFICATE, CERTIFICATE_KEY, CLUSTER_FILE, JOINING, MACHINES, REVIVING};
use crate::founding::found_local;
use crate::{
    Expected, LocalCluster, LocalOptions, Retention, layout, machines, migration, revival,
};
use anyhow::{Context, Result, ensure};
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{MAX_NODES, Node};
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A node that has just taken a signal needs a moment to show that it is stopping.
const EXIT_GRACE: Duration = Duration::from_millis(500);
/// No node takes this long to stop, unless its disk hangs.
const EXIT_PATIENCE: Duration = Duration::from_secs(60);

/// The arguments of `quorate cluster`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start the nodes in a directory, founding a local cluster if it is new, and wait until it serves
    Up(Up),
    /// Show the nodes in a directory
    Status {
        #[command(flatten)]
        at: At,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start stopped nodes, without waiting for them to serve
    Start {
        #[command(flatten)]
        at: At,
        /// The nodes to start, or to resume if they are paused [default: all that are stopped]
        #[arg(value_name = "ID")]
        ids: Vec<NodeId>,
        /// Keep each node's state in DIR/ID from now on
        #[arg(long, value_name = "DIR")]
        data_root: Option<PathBuf>,
    },
    /// Stop nodes one by one, each after it has handed over what it leads
    Stop(Chosen),
    /// Stop every node in a directory
    Down(At),
    /// Found a network on several machines, writing one directory for each
    Found {
        /// A TOML file that lists the machines
        fleet: PathBuf,
        /// Where to write the network
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Write the files of new nodes, and the list of them for the fleet committee to vote in
    Prepare {
        #[command(flatten)]
        at: At,
        /// A TOML file that lists new machines, for a network made by `found`
        #[arg(required_unless_present = "nodes")]
        fleet: Option<PathBuf>,
        /// How many nodes to add to a local cluster
        #[arg(long, conflicts_with = "fleet")]
        nodes: Option<std::num::NonZeroU32>,
        /// Make no TLS certificates, because the machines get theirs from your own authority
        // It saves trusting one more authority. It is off because a node off loopback needs a certificate to
        // start. Turn it on if you issue them yourself. See `journal/clients/off-by-default.md`.
        #[arg(long, conflicts_with = "nodes")]
        no_certificates: bool,
    },
    /// Give dead nodes' places to new machines with empty disks, so that no shard waits for them
    Revive {
        #[command(flatten)]
        at: At,
        /// Numbers or ranges, such as 3 5-9
        #[arg(value_name = "ID", required = true, value_delimiter = ',', value_parser = numbers)]
        ids: Vec<Numbers>,
        /// A TOML file that lists the new machines, for a network made by `found`
        #[arg(long, value_name = "FILE")]
        fleet: Option<PathBuf>,
        /// Make no TLS certificates, because the machines get theirs from your own authority
        // It saves trusting one more authority. It is off because a node off loopback needs a certificate to
        // start. Turn it on if you issue them yourself. See `journal/clients/off-by-default.md`.
        #[arg(long, requires = "fleet")]
        no_certificates: bool,
    },
    /// Make a cluster with new keys and addresses from a backup; `up` then starts it
    Restore {
        /// The directory that `quorate fleet backup` wrote
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
        #[command(flatten)]
        at: At,
        /// Chains or audit exports that may hold epochs from after the backup
        #[arg(long, value_name = "FILE", num_args = 1..)]
        chain: Vec<PathBuf>,
        /// The cluster.toml of each fleet that was restored from this backup, served, and is lost too;
        /// chains that were saved there then count
        #[arg(long, value_name = "FILE", num_args = 1..)]
        after: Vec<PathBuf>,
        /// A TOML file that lists machines to restore to [default: this one]
        #[arg(long, value_name = "FILE")]
        fleet: Option<PathBuf>,
        /// The file with the key and the stores of the fleet's shelf, as each node will find it
        #[arg(long, value_name = "FILE")]
        shelf: Option<PathBuf>,
        /// Close proving now, if the fleet committee cannot; the old fleet must be off for good, and
        /// every later chain be given to --chain
        // It serves without an order. It is off because no later epoch, and so no lost revocation, can be
        // proved after it. Turn it on if the fleet committee's keys are gone. See
        // `journal/storage/bugs/r6-no-keys-to-close-proving.md`.
        #[arg(long)]
        close_proving: bool,
    },
    /// Bring the stopped nodes of release 0.8.0 or earlier to a level at which this release runs
    ///
    /// Without --yes it only shows which committees' approvals that will hold.
    Migrate {
        /// The directory of a local cluster, all of whose nodes are migrated
        #[arg(long, required_unless_present = "config")]
        dir: Option<PathBuf>,
        /// The configuration file of a single node to migrate
        #[arg(long, value_name = "FILE", conflicts_with = "dir")]
        config: Option<PathBuf>,
        /// Migrate, which cannot be undone, and vouch that each node last ran on its data directory
        #[arg(long, short)]
        yes: bool,
    },
    /// Add nodes to a local cluster, and wait until the shards have spread over them
    Grow {
        #[command(flatten)]
        at: At,
        /// How many nodes to add
        #[arg(long)]
        nodes: std::num::NonZeroU32,
    },
    /// Take nodes out of a local cluster, once their shards have moved
    Remove(Chosen),
}

#[derive(clap::Args)]
struct At {
    /// The cluster's directory
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct Chosen {
    #[command(flatten)]
    at: At,
    /// The nodes' numbers
    #[arg(value_name = "ID", required = true)]
    ids: Vec<NodeId>,
}

#[derive(clap::Args)]
struct Up {
    #[command(flatten)]
    at: At,
    /// Node processes [default: 5]
    #[arg(long)]
    nodes: Option<u32>,
    /// Replicas of each shard: 1, 3 or 5 [default: as many as the nodes allow]
    #[arg(long)]
    replicas: Option<u32>,
    /// Shards, fixed for good [default: by what is expected, so 20 to 50]
    #[arg(long)]
    shards: Option<u32>,
    #[command(flatten)]
    expected: Expected,
    /// Pretended failure zones, which the nodes of a new cluster take in turn
    #[arg(long, default_value_t = 1)]
    zones: u32,
    /// How long a new cluster keeps finished decisions, such as 30days [default: for ever]
    #[arg(long)]
    retention: Option<Retention>,
    /// The most threads of each node of a new cluster [default: its share of the cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Keep each node's state in DIR/ID from now on
    #[arg(long, value_name = "DIR")]
    data_root: Option<PathBuf>,
    /// How long to wait for the cluster to serve [default: 2 minutes, and more for many nodes]
    #[arg(long, value_parser = quorate_protocol::duration::parse)]
    timeout: Option<Duration>,
}

impl At {
    fn open(&self) -> Result<LocalCluster> {
        let mut cluster = LocalCluster::open(&std::env::current_exe()?, &self.dir)?;
        cluster.on_delay = |why| _ = writeln!(std::io::stderr(), "Waiting: {why}.");
        Ok(cluster)
    }
}

/// Runs `quorate cluster`.
pub fn run(args: Args) -> Result<()> {
    let report = match args.command {
        Command::Up(up) => up.run()?,
        Command::Status { at, json } => status(&at.open()?, json)?,
        Command::Start { at, ids, data_root } => {
            return start(&at.open()?, &ids, data_root.as_deref());
        }
        Command::Stop(Chosen { at, ids }) => {
            let cluster = at.open()?;
            return ids.into_iter().try_for_each(|id| cluster.stop(id));
        }
        Command::Down(at) => return at.open()?.down(),
        Command::Found { fleet, out } => {
            let charter = machines::found(&fleet, &out)?;
            format!(
                "Founded network {} with {} nodes and {} shards.\n{}\n{}\nClients need {}, and the files that it names.",
                charter.network(),
                charter.nodes.len(),
                charter.shards,
                layout::describe(&charter),
                copy_advice(&out),
                out.join(CLUSTER_FILE).display(),
            )
        }
        Command::Prepare { at, fleet, nodes, no_certificates } => {
            let (joining, advice) = match fleet {
                Some(fleet) => {
                    let joining = machines::prepare(&fleet, &at.dir, !no_certificates)?;
                    (joining, certificate_advice(no_certificates) + &copy_advice(&at.dir))
                }
                None => (
                    at.open()?.prepare(nodes.map_or(0, u32::from))?,
                    format!("Start them with: quorate cluster start --dir {}", at.dir.display()),
                ),
            };
            let ids: Vec<_> = joining.iter().map(|node| node.id).collect();
            let list = at.dir.join(JOINING);
            let order = format!("quorate fleet add {}", list.display());
            format!("Prepared nodes {ids:?}.\n{advice}\nThen have them voted in: {order}")
        }
        Command::Revive { at, ids, fleet, no_certificates } => {
            let ids = Vec::from_iter(ids.into_iter().flatten());
            let order = format!("quorate fleet revive {}", at.dir.join(REVIVING).display());
            match fleet {
                Some(fleet) => {
                    let nodes = revival::prepare(&fleet, &at.dir, &ids, !no_certificates)?;
                    let place =
                        |it: &Node| format!("Prepared node {} on {}.\n", it.id, it.machine());
                    String::from_iter(nodes.iter().map(place))
                        + &certificate_advice(no_certificates)
                        + &format!("{}\nThen order: {order}", copy_advice(&at.dir))
                }
                None if at.open()?.revive(&ids)? => format!("Nodes {ids:?} are revived."),
                None => format!("New nodes {ids:?} have started. To let them in, order: {order}"),
            }
        }
        Command::Restore { from, at: At { dir }, chain, after, fleet, shelf, close_proving } => {
            let restored = crate::backup::restore(
                &from,
                &dir,
                &chain,
                &after,
                fleet.as_deref(),
                shelf.as_deref(),
                close_proving,
            )?;
            let local = || format!("Start it with: quorate cluster up --dir {}", dir.display());
            let (start, file) =
                (fleet.map_or_else(local, |_| copy_advice(&dir)), dir.join(CLUSTER_FILE));
            format!("{restored}\n{start}\nClients need the new {}.", file.display())
        }
        Command::Migrate { dir, config, yes } => {
            let mut config_files = Vec::from_iter(config);
            if let Some(dir) = dir {
                config_files.extend(At { dir }.open()?.status().into_iter().map(|it| it.config));
            }
            migration::migrate(&config_files, yes)?
        }
        Command::Grow { at, nodes } => format!("Nodes {:?} joined.", at.open()?.grow(nodes.get())?),
        Command::Remove(Chosen { at, ids }) => {
            at.open()?.remove(&ids)?;
            format!("Nodes {ids:?} left.")
        }
    };
    Ok(writeln!(std::io::stdout(), "{report}")?)
}

fn certificate_advice(has_none: bool) -> String {
    match has_none {
        true => {
            format!("Each machine's directory needs your {CERTIFICATE} and {CERTIFICATE_KEY}.\n")
        }
        false => String::new(),
    }
}

/// Some nodes or shards.
pub type Numbers = std::ops::RangeInclusive<u32>;

/// Reads them as `fleet status` prints them.
pub fn numbers(text: &str) -> Result<Numbers, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse::<u32>(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last && ((last - first) as usize) < MAX_NODES => {
            Ok(first..=last)
        }
        _ => Err("expected a number, or a range such as 5-9"),
    }
}

fn copy_advice(out: &Path) -> String {
    let machine = out.join(MACHINES).join("HOST");
    format!(
        "Copy {} to each machine, and run there: quorate cluster start --dir DIR",
        machine.display()
    )
}

impl Up {
    fn run(self) -> Result<String> {
        let began = Instant::now();
        let cluster =
            if LocalCluster::exists(&self.at.dir) { self.reopen()? } else { self.found()? };
        start(&cluster, &[], self.data_root.as_deref())?;
        let (ids, timeout) = (cluster.ids(), self.timeout.unwrap_or(cluster.patience()));
        let health = (cluster.wait(timeout, &ids, |health| health.check_ready(&ids)))
            .context("the cluster is not ready; `quorate cluster down` stops its nodes")?;
        let retention = Retention(health.retention_ms);
        if self.retention.is_some_and(|asked| asked != retention) {
            _ = writeln!(
                std::io::stderr(),
                "The cluster keeps its retention ({retention}); `quorate fleet retention` changes it."
            );
        }
        let (removed, ids): (Vec<NodeId>, Vec<NodeId>) =
            ids.iter().partition(|id| health.is_removed(**id));
        for id in removed {
            _ = writeln!(
                std::io::stderr(),
                "Node {id} was removed from the fleet, and serves nothing. Stop it for good."
            );
        }
        Ok(format!(
            "{} nodes serve {} shards, after {:.1} s. Clients read {}",
            ids.len(),
            cluster.charter().shards,
            began.elapsed().as_secs_f32(),
            cluster.cluster_file().display()
        ))
    }

    fn found(&self) -> Result<LocalCluster> {
        let nodes = self.nodes.unwrap_or(LocalOptions::default().nodes);
        let most = [5, 3].into_iter().find(|replicas| *replicas <= nodes).unwrap_or(1);
        let options = LocalOptions {
            nodes,
            replicas: self.replicas.unwrap_or(most),
            shards: self.shards,
            expected: self.expected,
            zones: self.zones,
            retention: self.retention.unwrap_or_default().duration(),
            threads: self.threads.map(usize::from),
            ..LocalOptions::default()
        };
        found_local(&self.at.dir, &options)?;
        self.at.open()
    }

    fn reopen(&self) -> Result<LocalCluster> {
        let cluster = self.at.open()?;
        for (what, asked, has) in [
            ("nodes", self.nodes, cluster.ids().len() as u32),
            ("replicas", self.replicas, cluster.charter().replicas),
            ("shards", self.shards, cluster.charter().shards),
        ] {
            let (asked, dir) = (asked.unwrap_or(has), self.at.dir.display());
            ensure!(asked == has, "the cluster in {dir} has {has} {what}, not {asked}");
        }
        Ok(cluster)
    }
}

fn start(cluster: &LocalCluster, ids: &[NodeId], data_root: Option<&Path>) -> Result<()> {
    data_root.map_or(Ok(()), |root| cluster.set_data_root(root))?;
    // A node that was paused just as it took a signal cannot show that it is stopping.
    ids.iter().try_for_each(|id| cluster.resume(*id))?;
    let ids = if ids.is_empty() { cluster.ids() } else { ids.into() };
    let grace = Instant::now() + EXIT_GRACE;
    for &id in &ids {
        let process = cluster.process(id);
        if let Some(pid) = process.pid() {
            process.wait_for_exit(pid, grace);
        }
        process.let_end(grace + EXIT_PATIENCE)?;
        // This waits for an ending node to let go of its data. The new one refuses data that another uses.
        process.runs_elsewhere(&cluster.node(id)?.data_dir);
    }
    cluster.start_together(&ids)
}

fn status(cluster: &LocalCluster, json: bool) -> Result<String> {
    let (nodes, charter) = (cluster.status(), cluster.charter());
    if json {
        return Ok(serde_json::to_string_pretty(&serde_json::json!({
            "network": charter.network(),
            "shards": charter.shards,
            "replicas": charter.replicas,
            "cluster_file": cluster.cluster_file(),
            "nodes": nodes,
        }))?);
    }
    let mut table = format!("{:<6} {:<8} {:<12} ADDRESS", "NODE", "PID", "ZONE");
    for node in &nodes {
        let pid = node.pid.map_or("down".into(), |pid| pid.to_string());
        table += &format!("\n{:<6} {pid:<8} {:<12} {}", node.id, node.zone, node.http);
    }
    Ok(table)
}
