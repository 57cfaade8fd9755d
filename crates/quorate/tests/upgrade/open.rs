//! What was still under way when release 0.7.0 stopped. None of it signs a generation's id.

use crate::desk::Desk;
use crate::restored::time;
use crate::{FIXTURE, Node, exported, key, name};
use quorate_client::ClusterFile;
use quorate_protocol::reply::{CommitteeView, Outcome, ProposalView};
use quorate_protocol::{Choice, Name, Nonce, Open, Reply, Request, Subject, Terms, Vote};

/// The early items are in a checkpoint, and the late ones only in the log. These have a time lock.
const LOCKED: [&str; 2] = ["early", "late"];
const PLAIN: [&str; 2] = ["early-plain", "late-plain"];

/// The node, with the last export of `committee` as the desk's.
fn start(committee: &str) -> (Desk, Node, Name) {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../v5-open/files.tar.xz' --no-same-owner"));
    desk.ok(&format!("cp {committee}.jsonl audit.jsonl"));
    let node = Node::start_at(&desk, time(&desk, "stopped") + 1000);
    (desk, node, name(committee))
}

fn live(node: &mut Node, committee: Name) -> CommitteeView {
    let Reply::Committee(view) = node.ask(Request::Committee { committee }) else { panic!() };
    view
}

/// As after any restart of most of a shard, a proposal that has to wait ends, with its votes.
#[test]
fn every_item_is_as_release_0_7_0_left_it() {
    for (desk, mut node, committee) in LOCKED.map(start) {
        let (certificates, proposals) = exported(&desk);
        let outcomes = Vec::from_iter(certificates.iter().map(|it| it.outcome));
        assert_eq!(outcomes, [Outcome::Approved, Outcome::Open, Outcome::Open]);
        assert_eq!(Vec::from_iter(proposals.iter().map(|it| it.is_waiting())), [false, true]);
        for _as_upgraded_then_restarted in 0..2 {
            for certificate in &certificates {
                let read = node.ask(Request::Certificate {
                    committee,
                    id: certificate.open.body.id(),
                    generation_id: None,
                    times: false,
                });
                assert_eq!(read, Reply::Certificate(certificate.clone().into()));
                let again = node.ask(Request::Open(certificate.open.clone().into()));
                assert!(
                    matches!(again, Reply::Opened(it) if it.tally.outcome == certificate.outcome)
                );
            }
            for view in &proposals {
                let again = node.ask(Request::Propose(view.proposal.clone().into()));
                let ended = ProposalView { outcome: Outcome::Interrupted, ..view.clone() };
                assert_eq!(again, Reply::Proposal(ended.into()));
            }
            node = node.restart(&desk);
        }
    }
}

#[test]
fn what_was_open_ends_beside_a_decision_that_signs_the_generations_id() {
    for (desk, mut node, committee) in PLAIN.map(start) {
        let ((certificates, proposals), alice) = (exported(&desk), key(&desk, "alice.key"));
        let CommitteeView { epoch, generation, generation_id, .. } = live(&mut node, committee);
        assert!(generation_id.is_some());
        let (by_ms, old) = (node.now().wall_ms + 60_000, &certificates[0].open);
        let (nonce, deadline_ms) = (Nonce::ZERO, old.body.terms.deadline_ms);
        let terms = Terms { generation, generation_id, nonce, submit_by_ms: by_ms, deadline_ms };
        let new = Open { terms, ..old.body.clone() }.sign(&alice);
        node.ask(Request::Open(new.clone().into()));

        let (id, bob) = (proposals[0].id, key(&desk, "bob.key"));
        node.ask(Request::Vote(Vote::sign(Subject::Proposal, &epoch, id, Choice::Approve, &bob)));
        assert_eq!(live(&mut node, committee).epoch, proposals[0].proposal.body.next);

        // Carol has gone, but both decisions captured her epoch.
        let opens = [old, &new];
        for (open, by) in opens.iter().flat_map(|it| [(it, "alice.key"), (it, "carol.key")]) {
            let (id, by) = (open.body.id(), key(&desk, by));
            node.ask(Request::Vote(Vote::sign(
                Subject::Decision,
                &epoch,
                id,
                Choice::Approve,
                &by,
            )));
        }
        let mut node = node.restart(&desk);
        let trust = ClusterFile::load(desk.path("cluster.toml")).unwrap().trust();
        for open in opens {
            let read = node.ask(Request::Certificate {
                committee,
                id: open.body.id(),
                generation_id: None,
                times: false,
            });
            let Reply::Certificate(certificate) = read else { panic!() };
            assert_eq!((&certificate.open, certificate.outcome), (open, Outcome::Approved));
            certificate.verify(&trust, &epoch, &Default::default()).unwrap();
        }
    }
}
