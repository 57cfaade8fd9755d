//! An overload ends with its cause, though its clients retry blindly. All times are simulated.

use crate::script::{Script, signer};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const OVERLOAD: Range<u64> = 5000..25_000;
const END_MS: u64 = 35_000;
const LIFE_MS: u64 = 10_000;
const RETRY_MS: u64 = 200;
/// After its open is taken, a decision brings a read at each of these times but the last, and then its vote.
const FOLLOWING_MS: [u64; 5] = [500, 1000, 1500, 2000, 2500];
const COST_MS: u64 = 4;
/// The node has time for one decision in this.
const DECISION_MS: u64 = COST_MS * (1 + FOLLOWING_MS.len() as u64);

struct Clients {
    script: Script,
    start: u64,
    /// By ticket, each with the time at which it is sent.
    requests: BTreeMap<u64, (u64, Request)>,
    tickets: Range<u64>,
}

impl Clients {
    fn now(&self) -> u64 {
        self.script.world.now() - self.start
    }

    fn send(&mut self, node: NodeId, delay_ms: u64, request: Request) {
        let ticket = self.tickets.next().unwrap();
        self.script.world.submit_after(delay_ms, node, ticket, request.clone());
        self.requests.insert(ticket, (self.now() + delay_ms, request));
    }
}

#[test]
fn three_times_the_capacity_expires_nothing_and_leaves_no_backlog() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let node = script.replicas(0)[0];
    let Request::Open(model) = script.decision(node).0 else { unreachable!() };
    let (epoch, dawn) = (script.epoch.clone(), script.world.time_of_day());
    script.world.machine(node).request_cost = Duration::from_millis(COST_MS);
    let start = script.world.now();
    let mut clients = Clients { script, start, requests: BTreeMap::new(), tickets: 0..u64::MAX };
    let gap = |at| if OVERLOAD.contains(&at) { DECISION_MS / 3 } else { 2 * DECISION_MS };
    for at in std::iter::successors(Some(0), |at| Some(at + gap(*at)).filter(|it| *it < END_MS)) {
        let deadline_ms = dawn + at + LIFE_MS;
        let terms = Terms { submit_by_ms: deadline_ms, deadline_ms, ..model.body.terms };
        let open = Open { terms, ..model.body.clone() }.sign(signer(&epoch));
        clients.send(node, at, Request::Open(open.into()));
    }

    let (mut finished, mut longest_waits) = (0, [0; 2]);
    while !clients.requests.is_empty() {
        assert!(clients.now() < END_MS + 2 * LIFE_MS, "opens are still unanswered");
        for (ticket, answer) in clients.script.world.advance(u64::MAX) {
            let ((sent, request), now) = (clients.requests.remove(&ticket).unwrap(), clients.now());
            match (request, answer) {
                (Request::Open(open), Ok(_)) => {
                    let [reads @ .., last] = FOLLOWING_MS;
                    for after in reads {
                        clients.send(node, after, clients.script.reading());
                    }
                    let (id, key) = (open.body.id(), signer(&epoch));
                    let vote = Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, key);
                    clients.send(node, last, Request::Vote(vote));
                }
                (open @ Request::Open(_), Err(Failure::Unknown(Unknown::SHED))) => {
                    let made = |it: &Open| it.terms.deadline_ms - LIFE_MS - dawn;
                    let Request::Open(signed) = &open else { unreachable!() };
                    let calm = OVERLOAD.start..OVERLOAD.end + 6000;
                    assert!(calm.contains(&made(&signed.body)), "a calm open is refused at {now}");
                    clients.send(node, RETRY_MS, open);
                }
                (Request::Open(_), Err(Failure::Refused(Refusal::TooLate { .. }))) => {}
                (Request::Vote(_), Ok(Reply::Voted(it))) if it.outcome == Outcome::Approved => {
                    finished += u64::from((OVERLOAD.start + 3000..OVERLOAD.end).contains(&now));
                    let longest = &mut longest_waits[usize::from(sent >= OVERLOAD.end + 3000)];
                    *longest = (now - sent).max(*longest);
                }
                (Request::Committee { .. }, Ok(_)) => {}
                other => panic!("at {now} ms: {other:?}"),
            }
        }
    }
    let used_percent = 100 * finished * DECISION_MS / (OVERLOAD.end - OVERLOAD.start - 3000);
    let figures = format!("{used_percent}% used, and votes waited {longest_waits:?} ms");
    assert!(used_percent >= 90 && longest_waits[0] < 1000 && longest_waits[1] < 100, "{figures}");
}
