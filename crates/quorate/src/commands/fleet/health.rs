//! `quorate fleet status`: what an operator must act on.

use crate::describe::{count, fields, numbered, ranges};
use crate::exit::Partly;
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::Result;
use quorate_client::ClusterFile;
use quorate_cluster::{Health, Retention, ShardHealth, ShardState, authority_faults};
use quorate_protocol::Unknown;
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::FleetView;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

pub(super) const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// Wait up to this long for every shard to serve; exit with code 6 if one does not
    #[arg(long, value_name = "DURATION", value_parser = edits::duration)]
    wait: Option<Duration>,
    /// Exit with code 6 unless the fleet is healthy, so that it can lose a node; --wait waits for that
    #[arg(long)]
    healthy: bool,
    /// With --healthy, pass although history was lost, if nothing else ails the fleet
    #[arg(long, requires = "healthy")]
    accept_loss: bool,
    /// The cluster.toml that clients have, if it is not the fleet's first. A healthy fleet's receipts verify with it
    #[arg(long, value_name = "FILE")]
    clients: Option<PathBuf>,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let Args { wait, healthy, accept_loss, clients } = args;
    let trust = clients.map(ClusterFile::load).transpose()?.map(|it| it.trust());
    let (client, started) = (session.client()?, Instant::now());
    let will_do = |it: &Health| if healthy { it.healthy_but_for_loss } else { it.serving };
    let shortfall = if healthy { "the fleet is not healthy" } else { "not every shard serves" };
    let progress = terminal::progress("asking every node", None);
    let health = loop {
        let faults = session.cluster()?.ca_path().map_or(Vec::new(), |it| authority_faults(&it));
        let mut fleet = client.fleet_with_handshakes().await;
        if let (Ok(FleetView { network, unvouched, .. }), Some(trust)) = (&mut fleet, &trust) {
            let trust = trust.extended(&client.roster().await?.0)?;
            let is_accepted =
                |id| network.nodes.iter().any(|it| it.id == id && trust.accepts(&it.key));
            unvouched.retain(|id| !is_accepted(*id));
        }
        let health = fleet.map(|it| Health::of(&it).with_bad_authorities(faults));
        if health.as_ref().is_ok_and(will_do) || wait.is_none_or(|wait| started.elapsed() >= wait) {
            break health?;
        }
        progress.set_message(format!("waiting: {shortfall}"));
        tokio::time::sleep(POLL).await;
    };
    drop(progress);
    let health = with_probes(session, health).await?;
    session.print(&health, || describe(&health))?;
    let summary = if (healthy || wait.is_some()) && !will_do(&health) {
        shortfall
    } else if healthy && !health.healthy && !accept_loss {
        "the fleet is not healthy, but only since it has lost history, which no wait brings back; \
         to go on without it, add --accept-loss"
    } else {
        return Ok(());
    };
    let code = quorate_api::exit_code(&Unknown::TimedOut.into());
    Err(Partly { code, summary: summary.into() }.into())
}

/// Counts the awaited nodes that answer this machine as running.
pub(super) async fn with_probes(session: &Session, mut health: Health) -> Result<Health> {
    // A node that is mending a ledger looks down to its peers, and may hold the last copy of others.
    let running = session.reachable(&Vec::from_iter(health.awaited())).await?;
    // An order waits for every node that it does not name.
    health.takes_orders &= running.is_empty();
    health.mute.extend(running);
    health.mute.sort_unstable();
    Ok(health)
}

pub(super) fn describe(health: &Health) -> String {
    let serves = |shard: &ShardHealth| shard.state == ShardState::Serving;
    let up = health.nodes.saturating_sub(health.down.len() + health.written_off.len());
    let ailing = [
        ("down", &health.down),
        ("excused", &health.excused),
        ("written off", &health.written_off),
        ("empty disk", &health.blank),
        ("catching up", &health.catching_up),
        ("awaiting repair", &health.damaged),
        ("history lost or at risk", &health.history_at_risk),
        ("low on disk", &health.disk_low),
        ("key not in the roster", &health.not_in_roster),
        ("receipts do not verify", &health.unvouched),
        ("certificate not valid", &health.bad_certificate),
        ("stopping", &health.stopping),
        ("drained", &health.drained),
        ("other tokens", &health.other_access),
    ];
    let ailing = ailing.into_iter().filter(|(_, nodes)| !nodes.is_empty());
    let mut facts = vec![("retention", Retention(health.retention_ms).to_string())];
    if health.replicas == 1 {
        facts.push(("replicas", "1, so a lost disk loses its decisions".into()));
    }
    if health.on_hold {
        facts.push((
            "on hold",
            "restored, so it takes nothing new until `quorate fleet close-proving`".into(),
        ));
    }
    facts.extend(health.regions.iter().flat_map(super::regions::facts));
    facts.extend(health.upgrade.iter().map(|it| ("upgrade", super::upgrade::describe(it))));
    facts.extend(ailing.map(|(label, nodes)| (label, numbered("node", nodes))));
    facts.extend(health.bad_authorities.iter().map(|it| ("authority", it.clone())));
    facts.extend(health.near_limits.iter().map(|near| {
        let label = if near.used < near.limit { "near a limit" } else { "at a limit" };
        (label, format!("{} has {} of {} `{}`", near.whose, near.used, near.limit, near.name))
    }));
    for (node, causes) in &health.held_back {
        facts.push(("held back", format!("node {node}: {}", causes.join("; "))));
    }
    for (node, left) in &health.entries_to_copy {
        facts.push(("copying history", format!("node {node}, about {left} log entries to go")));
    }
    let mut text = format!(
        "{}: {up} of {} up, {} of {} serving, roster version {}\n{}",
        if health.healthy { "healthy" } else { "NEEDS ATTENTION" },
        count(health.nodes, "node"),
        health.shards.iter().filter(|shard| serves(shard)).count(),
        count(health.shards.len(), "shard"),
        health.roster_version,
        fields(facts),
    );
    // A roster never has fewer nodes than a shard has replicas, so a removal would be refused.
    let (left, replicas) = (health.nodes - health.written_off.len(), health.replicas as usize);
    if left < replicas {
        let (nodes, lacking) = (count(left, "node"), replicas - left);
        text += &format!(
            "  {nodes} left for {replicas} replicas; `quorate fleet add` {lacking} more, and then remove those that are written off\n"
        );
    } else if health.bare_majority {
        text +=
            "  one more failure would stop every rotation; remove the nodes that are written off\n";
    }
    for zone in &health.fatal_zones {
        let zone = terminal::escape(zone, |_| false);
        text += &format!(
            "  the zone {zone} is FATAL: the fleet would stop with it; add nodes to the other zones, and remove any that are written off\n"
        );
    }
    if !health.not_in_roster.is_empty() {
        text += "  if a node with a key that is not in the roster was revived, run the same `quorate fleet revive` again\n";
    } else if !health.unvouched.is_empty() {
        text += "  clients cannot learn those keys until a node that they trust vouches for them; start every node with an older key, and finish any upgrade.\n";
        text += "    If none is left, give clients a cluster.toml that `quorate fleet trust` has brought up to date, and name it here with --clients\n";
    }
    if health.serving && !is_majority(up, health.nodes) {
        text += "  half the roster is down; if that is nodes which were added and never started, start them or `quorate fleet remove` them\n";
    }
    if health.serving && health.few_witnesses {
        text +=
            "  too few nodes count as witnesses, so rotations, freezes and revocations can WAIT";
        text += &match &health.awaited_witnesses[..] {
            [] => "\n".into(),
            nodes => format!("; if that lasts, start {}\n", numbered("node", nodes)),
        };
    }
    if !health.damaged.is_empty() {
        text += "  if a repair never ends, start every node, and replace that disk if `quorate fleet can-stop --wipe` allows;\n";
        text += "    otherwise the node's log names the `quorate node --give-up-...` that ends the wait\n";
    }
    text += &super::forks::describe(&health.forks);
    // Shards of one cell fail alike, so they share a line.
    let mut troubles = BTreeMap::<_, Vec<_>>::new();
    for shard in health.shards.iter().filter(|shard| !shard.is_sound()) {
        troubles.entry((serves(shard), trouble(health, shard))).or_default().push(shard.shard);
    }
    for ((_, trouble), shards) in troubles {
        text += &format!("  {}: {trouble}\n", numbered("shard", &shards));
    }
    if !health.missing_witnesses.is_empty() {
        let nodes = numbered("node", &health.missing_witnesses);
        text += &format!(
            "  an older roster has no majority, so rotations WAIT in the shards that it witnesses; start {nodes}\n"
        );
        text += "    they alone may hold a rotation, so they cannot all be revived or written off; if their keys are lost too, `quorate cluster restore` a backup\n";
    } else if !health.healthy && !health.still_witnessing.is_empty() {
        let nodes = numbered("node", &health.still_witnessing);
        text += &format!("  removed, and still witnessing a shard: {nodes}; keep them running\n");
    }
    if health.lacks_disks {
        text += "  half the fleet or more has no data, or half of a shard, so it WAITS for you. If disks are not mounted, stop those nodes and mount them.\n";
        text += "    After a change of nodes, the same holds for most of the roster that still witnesses a shard.\n";
        text += "    If a node's log says that it cannot tell, give it the directory on which it last ran, which may lie UNDER the mount point.\n";
        text +=
            "    Then run `quorate node --config node.toml --trust-disk` there, and restart it.\n";
        text += "    If the disks are lost, `quorate cluster restore` a backup. To go on with only what the other nodes hold, which can\n";
        text += "    lose decisions and, with half the fleet, undo rotations and revocations,\n";
        text += "    stop the empty nodes and run `quorate node --config node.toml --accept-empty` on each\n";
    } else if !health.mute.is_empty() {
        let nodes = numbered("node", &health.mute);
        text += &format!(
            "  running, but not answering: {nodes}; a node that has just started needs a few seconds, so ask again.\n"
        );
        text += "    If that lasts, `quorate fleet recover` says what to do\n";
    }
    if !health.later.is_empty() {
        let nodes = numbered("node", &health.later);
        text += &format!(
            "  may have joined: {nodes}; start them, or else take them out of contacts.json and node.peers.json\n"
        );
    } else if health.prepared > 0 {
        let nodes = count(health.prepared as usize, "node");
        text += &format!(
            "  prepared and not added: {nodes}; a power cut would wait for them, so add them or take them out of contacts.json\n"
        );
    }
    let awaited = Vec::from_iter(health.awaited());
    if health.takes_orders && !awaited.is_empty() {
        let nodes = ranges(&awaited);
        text += &match health.may_revive(&awaited) {
            true => format!(
                "  if they are gone for good, put new machines in their places: `quorate cluster revive --dir DIR {nodes}`\n    \
                 or else, to go on without them, run `quorate fleet write-off {nodes}`\n"
            ),
            false => format!(
                "  if they are gone for good, run `quorate fleet write-off {nodes}`; a removed node cannot be revived\n"
            ),
        };
    } else if !awaited.is_empty() && health.mute.is_empty() && health.later.is_empty() {
        text += "  no write-off can be given until most nodes answer with their disks; start all that you can\n";
        if !health.blank.is_empty() && !health.lacks_disks {
            text += "    a node that was added, and has never had data, counts once you stop it and run `quorate node --config node.toml --accept-empty`\n";
        }
    }
    text
}

fn trouble(health: &Health, shard: &ShardHealth) -> String {
    let state = match shard.state {
        ShardState::Lost => return "LOST; run `quorate fleet rebuild --lost`".into(),
        ShardState::Forked => return "WAITING for you to choose a timeline".into(),
        ShardState::Waiting => {
            let nodes = numbered("node", &shard.waiting_for);
            let any_of = |nodes: &[_]| shard.waiting_for.iter().any(|node| nodes.contains(node));
            let must_start =
                any_of(&health.later) || !health.takes_orders && any_of(&health.missing_witnesses);
            let goal = match (any_of(&health.mute), must_start) {
                _ if health.lacks_disks && any_of(&health.blank) => {
                    "be mounted or accepted as empty"
                }
                (true, _) => "answer",
                (_, true) => "be started",
                _ => "be started or written off",
            };
            return format!("WAITING for {nodes} to {goal}");
        }
        ShardState::Electing if !shard.leaving.is_empty() => "no leader in the roster yet",
        ShardState::Electing => "electing a leader",
        // A node whose other ledgers have forked keeps this one to itself.
        ShardState::AwaitingWitnesses if !health.forks.is_empty() => {
            "WAITING for witnesses, perhaps until you choose a timeline"
        }
        ShardState::AwaitingWitnesses => {
            "WAITING for a majority of the fleet to witness a new leader"
        }
        ShardState::Serving => "serving",
    };
    let ailing = [
        ("short of", &shard.missing),
        ("unsure on", &shard.unsure),
        ("history not yet on", &shard.copying),
        ("not hearing", &shard.unheard),
        ("still needs removed", &shard.leaving),
    ];
    let ailing = ailing.into_iter().filter(|(_, nodes)| !nodes.is_empty());
    let mut parts = vec![state.to_owned()];
    parts.extend(ailing.map(|(what, nodes)| format!("{what} {}", numbered("node", nodes))));
    parts.extend(shard.moving.then(|| "moving".into()));
    parts.join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::{Hash, SecretKey};
    use quorate_protocol::fleet::Node;
    use quorate_protocol::reply::{NetworkView, ShardView};

    /// The roster has node 0 alone, and node 1 was removed.
    fn status_while_a_shard_waits_for(awaited: u32) -> String {
        let (peer_address, client_address, zone) = Default::default();
        let key = SecretKey::from_seed([0; 32]).public_key();
        let network = NetworkView {
            network: Hash::ZERO,
            limits: Default::default(),
            retention_ms: None,
            replicas: 1,
            roster_version: 1,
            next_node: 2,
            nodes: vec![Node { id: 0, key, peer_address, client_address, zone }],
            written_off: Vec::new(),
            shards: vec![ShardView { lineage: 0, log: 0, lost: false, replicas: vec![0, 1] }],
        };
        let mut health = Health::of(&FleetView {
            network,
            reports: Vec::new(),
            down: vec![0],
            drained: Vec::new(),
            on_hold: false,
            unvouched: Vec::new(),
            excused: Vec::new(),
            regions: None,
            order_epoch: None,
            older_rosters: Vec::new(),
        });
        health.awaited_witnesses.clear();
        (health.takes_orders, health.shards[0].waiting_for) = (true, vec![awaited]);
        describe(&health)
    }

    #[test]
    fn a_revival_is_advised_for_a_node_of_the_roster_and_only_a_write_off_for_a_removed_one() {
        for (node, is_in_roster) in [(0, true), (1, false)] {
            let status = status_while_a_shard_waits_for(node);
            assert!(status.contains(&format!("`quorate fleet write-off {node}`")), "{status}");
            assert_eq!(status.contains("cluster revive"), is_in_roster, "{status}");
        }
    }
}
