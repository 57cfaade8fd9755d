//! The page at `/metrics`, in Prometheus's text format.

use crate::account::{Account, Pool};
use crate::intake::Intake;
use crate::limits::Class;
use crate::room::Room;
use crate::{Credentials, Metric};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// What the listener's resources have left, and what it has turned away.
pub(crate) struct Gauges {
    pub connections: Arc<Room>,
    pub body_bytes: Arc<Room>,
    pub buffers: Arc<Room>,
    pub credentials: Credentials,
    pub streams: Arc<Room>,
    pub denied: AtomicU64,
}

pub(crate) fn page(intake: &Intake, gauges: &Gauges) -> String {
    let mut metrics = intake.backend.metrics();
    metrics.extend(own_metrics(intake, gauges));
    metrics.extend(intake.responder.failures().0.into_iter().map(|(code, count)| {
        let help = "Requests that were refused or left unknown, by code.";
        Metric::new("quorate_api_failures_total", help, count as f64).labelled("code", code)
    }));
    metrics.extend(by_credential(&gauges.credentials));
    let mut page = quorate_metrics::page(metrics);
    intake.waits.write(&mut page);
    page
}

fn by_credential(credentials: &Credentials) -> Vec<Metric> {
    type Read = fn(&Account) -> f64;
    let families: [(_, _, Read); 4] = [
        ("quorate_credential_requests_total", "Requests received.", |it| {
            it.requests.load(Relaxed) as f64
        }),
        ("quorate_credential_over_quota_total", "Times that a quota was reached.", |it| {
            it.over_quota.load(Relaxed) as f64
        }),
        ("quorate_credential_bytes", "Memory of requests, waits, replies and buffers.", |it| {
            it.bytes() as f64
        }),
        ("quorate_credential_connections", "Open connections.", |it| {
            it.held(Pool::Connections) as f64
        }),
    ];
    let access = credentials.access();
    let samples = |(name, help, read): (_, _, Read)| {
        let accounts = access.accounts().into_values();
        accounts.map(move |it| Metric::new(name, help, read(it)).labelled("credential", it.name))
    };
    families.into_iter().flat_map(samples).collect()
}

fn own_metrics(intake: &Intake, gauges: &Gauges) -> impl Iterator<Item = Metric> {
    let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
    let (counters, owed) = (&intake.counters, intake.responder.owed());
    let plain = [
        ("quorate_api_requests_total", "Requests received.", count(&counters.received)),
        (
            "quorate_api_invalid_total",
            "Requests refused as malformed or badly signed.",
            count(&counters.invalid),
        ),
        ("quorate_api_denied_total", "Calls denied access.", count(&gauges.denied)),
        ("quorate_api_in_flight", "Weight of unanswered requests.", owed.in_flight.into()),
        ("quorate_api_waiting", "Weight of unanswered waits and pages.", owed.waiting.into()),
        (
            "quorate_api_verify_delay_seconds",
            "How long the oldest unverified request has waited.",
            intake.delay().as_secs_f64(),
        ),
        (
            "quorate_queue_delay_seconds",
            "The longest that a request would wait in any queue. Load control goes by this.",
            intake.pressure.delay(Instant::now(), intake.delay()).longest().as_secs_f64(),
        ),
        (
            "quorate_paced_opens_per_second",
            "The opens that it allows while it paces them, or else 0.",
            intake.paced_opens_per_s().into(),
        ),
        (
            "quorate_metered_governance",
            "Weight of the proposals, votes on them and orders that wait their turn.",
            intake.metered.load(Relaxed).into(),
        ),
        ("quorate_api_connections", "Open client connections.", gauges.connections.used() as f64),
        ("quorate_api_body_bytes", "Bytes of bodies in hand.", gauges.body_bytes.used() as f64),
        (
            "quorate_api_unread_bytes",
            "Memory of replies that clients have yet to read.",
            intake.responder.unread() as f64,
        ),
        (
            "quorate_api_buffer_bytes",
            "Memory of connections' buffers.",
            gauges.buffers.used() as f64,
        ),
        ("quorate_api_streams", "Open Exchange streams.", gauges.streams.used() as f64),
    ];
    let shed = Class::ALL.map(|class| {
        let shed = count(&counters.shed[class as usize]);
        Metric::new("quorate_api_shed_total", "Requests that were not admitted.", shed)
            .labelled("class", class.name())
    });
    plain.into_iter().map(|(name, help, value)| Metric::new(name, help, value)).chain(shed)
}
