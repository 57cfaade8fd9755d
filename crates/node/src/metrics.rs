//! The node's figures for `/metrics`. The server adds those of requests.

use crate::backend::Report;
use crate::transport::Counters;
use quorate_core::Metrics;
use quorate_crypto::BulkVerifier;
use quorate_server::Metric;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One line for each sample: its name, value and help.
macro_rules! samples {
    ($($name:ident = $value:expr, $help:literal;)*) => {
        vec![$(Metric::new(concat!("quorate_", stringify!($name)), $help, $value as f64)),*]
    };
}

pub fn collect(
    report: &Report,
    unready: Option<&str>,
    traffic: &Counters,
    verifier: &BulkVerifier,
) -> Vec<Metric> {
    let mut samples = samples! {
        ready = u8::from(unready.is_none()), "1 while /readyz passes.";
        reload_failed = u8::from(report.reload_failed), "1 if the last SIGHUP found unusable files.";
        core_steps_total = report.steps, "Turns of the core thread.";
        core_busy_seconds_total = report.busy_seconds, "Time that the core thread spent working.";
        batch_period_seconds = report.period.as_secs_f64(), "The time between batches, or 0 if requests are sealed as they come.";
        clients_off_loop = u8::from(report.clients_away), "1 while the loop is so busy that other threads serve the clients.";
        peers_off_loop = u8::from(report.peers_away), "1 while other threads serve the peers too.";
        verifier_cached_bytes = verifier.cached_bytes(), "Memory of the tables in the verifier's cache.";
        verifier_cached_keys = verifier.cached_keys(), "Keys with tables in the verifier's cache.";
    };
    let why = Metric::new("quorate_unready", "1, with the reason, while /readyz fails.", 1.0);
    samples.extend(unready.map(|reason| why.labelled("reason", reason)));
    let release = Metric::new("quorate_build_info", "1, with the release that the node runs.", 1.0);
    samples.push(release.labelled("version", env!("CARGO_PKG_VERSION")));
    samples.extend(report.certificate_expiry.into_iter().flat_map(|at| samples! {
        certificate_expiry_timestamp_seconds = at, "When the TLS certificate for clients expires.";
    }));
    samples.extend(report.replica.iter().flat_map(|it| it.metrics.outcomes.iter()).map(
        |(outcome, count)| {
            let help = "Decisions and proposals that have ended in shards led here.";
            Metric::new("quorate_outcomes_total", help, count as f64).labelled("outcome", outcome)
        },
    ));
    samples.extend(report.replica.iter().flat_map(|it| &it.metrics.near_limits).map(|near| {
        let help = "The part of a limit that a holder has lately used, if that is 0.8 or more.";
        Metric::new("quorate_limit_used_ratio", help, near.used as f64 / near.limit.max(1) as f64)
            .labelled("limit", format!("{} of {}", near.name, near.whose))
    }));
    samples.extend(of_traffic(traffic));
    samples.extend(report.replica.iter().flat_map(|sample| of_replica(&sample.metrics)));
    samples
}

#[rustfmt::skip]
fn of_replica(it: &Metrics) -> Vec<Metric> {
    samples! {
        witness_sure = u8::from(it.witness_sure), "1 if the witness has caught up since it started.";
        disk_low = u8::from(it.disk_low), "1 if the disk is so full that decisions are refused.";
        damaged_records = it.health.damaged, "Damaged records that await repair.";
        repairs_total = it.health.repaired, "Damaged records that were repaired.";
        scrub_bytes_total = it.health.scrubbed_bytes, "Bytes that the scrubber has checked.";
        scrub_passes_total = it.health.scrub_passes, "Passes that the scrubber has finished.";
        scrub_files_left = it.health.scrub_left_files, "Files that its present pass has yet to check.";
        roster_version = it.roster_version, "The newest roster that this node knows.";
        roster_nodes = it.roster_nodes, "Nodes in that roster.";
        shards = it.network_shards, "Shards in the network.";
        shards_at_risk = it.at_risk, "Shards led here that would stop with one more replica down.";
        replicas = it.shards, "Shards with a replica here.";
        replicas_leading = it.leading, "Shards that this node leads.";
        history_entries_to_copy = it.entries_to_copy, "Old log entries that refilled replicas have yet to copy.";
        histories_lost = it.lost_histories, "Shards whose older history no replica has any more.";
        replicas_unsure = it.unsure, "Shards placed here that have not caught up since the start.";
        replicas_leaderless = it.leaderless, "Voting replicas that know of no leader.";
        elections_won = it.elections_won, "Elections that this node has won since it started.";
        open_items = it.open_items, "Decisions and proposals that are open.";
        resident_items = it.resident_items, "Decisions and proposals in memory, open or not.";
        resident_epochs = it.resident_epochs, "Epochs that the replicas hold in memory.";
        state_bytes = it.state_bytes, "Memory that the replicas' states hold.";
        state_budget_bytes = it.state_budget_bytes, "Their part of the node's memory.";
        held_at_gate = it.held_at_gate, "Answers that wait for the fleet to witness an epoch.";
        forwarded_requests = it.forwarded, "Requests that wait for another node.";
        unwritten_bytes = it.unwritten_bytes, "Bytes of the log that wait for the disk.";
    }
}

#[rustfmt::skip]
fn of_traffic(it: &Counters) -> Vec<Metric> {
    let read = |counter: &AtomicU64| counter.load(Relaxed);
    samples! {
        peer_connections = it.connections(), "Open connections to other nodes.";
        peer_connections_total = read(&it.connections_opened), "Connections made or accepted.";
        peer_failures_total = read(&it.failures), "Connections that broke or could not be made.";
        peer_refusals_total = read(&it.callers_refused), "Callers that were not of this roster.";
        peer_writes_total = read(&it.writes), "Batches of frames written to other nodes.";
        peer_sent_bytes_total = read(&it.bytes_sent), "Bytes written to other nodes.";
        peer_received_bytes_total = read(&it.bytes_received), "Bytes read from other nodes.";
        peer_dropped_frames_total = read(&it.frames_dropped), "Frames for a full queue or an unknown node.";
    }
}
