//! Promise S in the service: every answer that shows an approval says whether it may be acted on.

#[path = "clearance/doubts.rs"]
mod doubts;
#[path = "clearance/old_history.rs"]
mod old_history;
#[path = "clearance/payer.rs"]
mod payer;
#[path = "clearance/random.rs"]
mod random;
#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::Clearance::{Clear, Frozen, Revoked};
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario, operator};
use script::Script;
use std::sync::Arc;

/// Operators 1 and 2 and the thief sit on a committee that any two can rotate, and any one can decide.
struct Story {
    script: Script,
    nonces: u128,
    revocation: Option<reply::Revocation>,
}

const THIEF: usize = 3;

#[derive(Clone)]
struct Decision {
    open: Box<Signed<Open>>,
    captured: Arc<Epoch>,
    approver: usize,
}

impl Decision {
    fn vote(&self, by: usize) -> Request {
        let (id, key) = (self.open.body.id(), operator(by).0);
        Request::Vote(Vote::sign(Subject::Decision, &self.captured, id, Choice::Approve, key))
    }

    fn read(&self) -> Request {
        let (committee, id) = (self.open.body.committee, self.open.body.id());
        Request::Item { committee, subject: Subject::Decision, id, wait_ms: 0, generation_id: None }
    }
}

impl Story {
    fn new(nodes: u32, checkpoint_ms: u64) -> Self {
        let mut scenario = Scenario::calm(nodes, 3, 1);
        scenario.tuning.checkpoint_ms = checkpoint_ms;
        Self::of(scenario)
    }

    fn of(scenario: Scenario) -> Self {
        let mut story = Self { script: Script::new(scenario), nonces: 1 << 64, revocation: None };
        let seated = Config::new([1, 2, THIEF].map(|who| operator(who).1).into(), 1);
        let last = story.prepare(0, seated, &[1, 2, THIEF]);
        story.script.execute(0, last);
        story
    }

    /// From level 7 to this release's.
    fn upgrade(&mut self) {
        let (script, all) = (&mut self.script, Vec::from_iter(0..9));
        script.cut_power(&all);
        all.iter().for_each(|node| script.world.machine(*node).has_next_release = true);
        script.start(&all);
        script.world.sleep(5000);
        script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
        script.world.sleep(5000);
    }

    fn terms(&mut self, node: NodeId) -> Terms {
        self.nonces += 1;
        let (view, now) = (self.script.view(node), self.script.world.time_of_day());
        let nonce = Nonce(self.nonces.to_be_bytes());
        Terms {
            generation: view.generation,
            generation_id: view.generation_id,
            nonce,
            submit_by_ms: now + 600_000,
            deadline_ms: now + 600_000,
        }
    }

    /// Returns the last of the votes, unsent.
    fn prepare(&mut self, node: NodeId, next: Config, voters: &[usize]) -> Request {
        let (live, proposer) = (self.script.epoch.clone(), operator(1).0);
        let pardon = next.pardon.clone().filter(|it| it.epoch > live.number());
        let (next, terms) = (live.settling(next, pardon).unwrap().into(), self.terms(node));
        let proposal = Proposal { next, proposer: proposer.public_key(), terms }.sign(proposer);
        let id = proposal.body.id();
        self.script.insist(node, Request::Propose(proposal.into())).unwrap();
        let vote =
            |by: &usize| Vote::sign(Subject::Proposal, &live, id, Choice::Approve, operator(*by).0);
        let mut votes = Vec::from_iter(voters.iter().map(vote).map(Request::Vote));
        let last = votes.pop().unwrap();
        votes.into_iter().for_each(|it| drop(self.script.insist(node, it).unwrap()));
        last
    }

    fn prepare_edit(&mut self, node: NodeId, edit: impl FnOnce(&mut Config)) -> Request {
        let mut next = self.script.epoch.config().clone();
        edit(&mut next);
        self.prepare(node, next, &[1, 2])
    }

    fn prepare_pardon(&mut self, key: Suspect) -> Request {
        let pardon = Pardon::after(&self.script.epoch, [key], Nonce(self.nonces.to_be_bytes()));
        self.prepare_edit(0, |it| it.pardon = pardon)
    }

    fn rotate(&mut self, node: NodeId, edit: impl FnOnce(&mut Config)) {
        let last = self.prepare_edit(node, edit);
        self.script.execute(node, last);
    }

    fn signed(&mut self, opener: usize, reference: &str) -> Box<Signed<Open>> {
        let (terms, live, key) = (self.terms(0), &self.script.epoch, operator(opener).0);
        let (committee, genesis, opener) = (live.committee(), live.genesis(), key.public_key());
        let (payload, reference) = (Payload::default(), Some(reference.parse().unwrap()));
        Open { committee, genesis, opener, terms, payload, reference, rule: None }.sign(key).into()
    }

    fn open(&mut self, opener: usize, approver: usize) -> Decision {
        let open = self.signed(opener, &format!("w-{}", self.nonces));
        self.script.insist(0, Request::Open(open.clone())).unwrap();
        Decision { open, captured: self.script.epoch.clone(), approver }
    }

    fn approve(&mut self, decision: &Decision) -> Option<Clearance> {
        self.tally(decision.vote(decision.approver)).clearance
    }

    fn decide(&mut self, opener: usize, approver: usize) -> Decision {
        let decision = self.open(opener, approver);
        assert_eq!(self.approve(&decision), Some(Clear));
        decision
    }

    fn tally(&mut self, request: Request) -> Tally {
        match self.script.insist(0, request) {
            Ok(Reply::Voted(tally)) | Err(Refusal::DecisionEnded { tally }) => tally,
            Ok(Reply::Opened(opened)) => opened.tally,
            Ok(Reply::Decision(view)) => view.tally,
            other => panic!("{other:?}"),
        }
    }

    fn page(&mut self, request: Request) -> Outcomes {
        let Ok(Reply::Outcomes(page)) = self.script.insist(0, request) else { panic!("no page") };
        *page
    }

    /// Asks in every way that there is.
    #[track_caller]
    fn expect(&mut self, decision: &Decision, expected: Clearance) {
        let (committee, id) = (self.script.name, decision.open.body.id());
        let reference = decision.open.body.reference.clone().unwrap();
        let requests = [
            decision.read(),
            decision.vote(decision.approver),
            decision.vote(if decision.approver == 2 { 1 } else { 2 }),
            Request::Open(decision.open.clone()),
            Request::Open(self.signed(1, reference.as_str())),
            Request::Referenced { committee, reference },
        ];
        let mut tallies = Vec::from(requests.map(|it| self.tally(it)));
        let history = Request::History { committee, after: None, limit: 100 };
        let Ok(Reply::Items(history)) = self.script.insist(0, history) else { panic!() };
        tallies.push(history.decisions.iter().find(|it| it.id == id).unwrap().tally);

        let is_fenced = expected != Clear && self.script.epoch.config().has_revoked_any();
        for proofs in [false, true] {
            let mut after = None;
            let ending = loop {
                let page = self.page(feed(after, proofs, false));
                let is_last = page.is_caught_up();
                after = Some(page.bookmark);
                match page.endings.into_iter().find(|it| it.id == id) {
                    Some(ending) => break ending,
                    None => assert!(!is_last, "the feed lacks it"),
                }
            };
            assert_eq!(ending.proof.is_some(), proofs && !is_fenced);
            tallies.push(ending.tally);
        }
        for (nth, tally) in tallies.iter().enumerate() {
            assert_eq!(
                (tally.outcome, tally.clearance),
                (Outcome::Approved, Some(expected)),
                "way {nth}"
            );
        }
        let certificate = match self
            .script
            .insist(0, Request::Certificate { committee, id, generation_id: None, times: false })
        {
            Ok(Reply::Certificate(certificate)) if !is_fenced => certificate,
            Ok(Reply::HeldCertificate { certificate, clearance })
                if is_fenced && clearance == expected =>
            {
                certificate
            }
            other => panic!("{other:?}"),
        };
        let found = certificate.clearance(&self.script.epoch);
        assert_eq!(found.map(|it| it.held_if(self.revocation.is_some())), Some(expected));
        assert_eq!(self.script.view(0).revocation, self.revocation);
    }
}

fn feed(after: Option<Bookmark>, proofs: bool, may_lag: bool) -> Request {
    let selection = Selection { proofs, ..Selection::default() };
    Request::Outcomes(FeedQuery { selection, after, may_lag, ..FeedQuery::default() }.into())
}

fn remove_thief(config: &mut Config) {
    config.members.retain(|member| member.key != operator(THIEF).1.key);
}

fn revoke_thief(config: &mut Config) {
    remove_thief(config);
    config.revoke(operator(THIEF).1.key);
}

/// With frequent checkpoints the decisions are in the archive, and their epoch has left memory.
#[test]
fn every_answer_about_an_approval_follows_the_freeze_the_revocation_and_the_thaw() {
    for checkpoint_ms in [1000, 10_000_000] {
        let mut story = Story::new(3, checkpoint_ms);
        let all = [story.decide(1, 2), story.decide(THIEF, 1), story.decide(1, THIEF)];
        let expect = |story: &mut Story, clearances: [Clearance; 3]| {
            story.script.world.sleep(5000);
            all.iter().zip(clearances).for_each(|(it, expected)| story.expect(it, expected));
        };
        story.rotate(0, |it| it.frozen = true);
        expect(&mut story, [Frozen; 3]);
        story.rotate(0, |it| it.frozen = false);
        story.rotate(0, remove_thief);
        expect(&mut story, [Clear; 3]);
        story.rotate(0, revoke_thief);
        expect(&mut story, [Clear, Revoked, Revoked]);
        story.rotate(0, |it| it.frozen = true);
        expect(&mut story, [Frozen, Revoked, Revoked]);
        story.rotate(0, |it| it.frozen = false);
        story.script.cut_power(&[0, 1, 2]);
        story.script.start(&[0, 1, 2]);
        expect(&mut story, [Clear, Revoked, Revoked]);
    }
}

#[test]
fn every_answer_holds_an_approval_while_a_revocation_waits_and_after_a_power_cut_has_ended_it() {
    for checkpoint_ms in [1000, 10_000_000] {
        let mut story = Story::new(3, checkpoint_ms);
        let loot = story.decide(THIEF, THIEF);
        let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
        story.rotate(0, |it| it.safeguards = Some(lock));
        let last = story.prepare_edit(0, revoke_thief);
        story.expect(&loot, Clear);
        story.script.insist(0, last).unwrap();
        story.revocation = Some(reply::Revocation::Unfinished);
        let late = story.open(THIEF, THIEF);
        assert_eq!(story.approve(&late), Some(Frozen));
        for _ in 0..3 {
            story.script.world.sleep(5000);
            story.expect(&loot, Frozen);
            story.expect(&late, Frozen);
            story.script.cut_power(&[0, 1, 2]);
            story.script.start(&[0, 1, 2]);
        }
    }
}

#[test]
fn a_waiting_revocation_is_not_denied_while_its_shard_is_down_nor_forgotten_with_its_disks() {
    let mut story = Story::new(9, 10_000_000);
    let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
    story.rotate(0, |it| it.safeguards = Some(lock));
    let last = story.prepare_edit(0, revoke_thief);
    let script = &mut story.script;
    script.insist(0, last).unwrap();
    let shard = script.replicas(0);
    let other = script.others(&shard)[0];
    script.cut_power(&shard);
    assert_eq!(script.view(other).revocation, Some(reply::Revocation::Unfinished));
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(30_000);
    assert_eq!(script.view(shard[0]).revocation, Some(reply::Revocation::Unfinished));
}

#[test]
fn nor_is_it_forgotten_if_its_backers_have_reported_the_key_too() {
    let mut story = Story::new(9, 10_000_000);
    let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
    story.rotate(0, |it| it.safeguards = Some(lock));
    let last = story.prepare_edit(0, revoke_thief);
    let script = &mut story.script;
    script.insist(0, last).unwrap();
    for by in [1, 2] {
        let report = Report::sign(&script.epoch, operator(THIEF).1.key, operator(by).0);
        script.insist(0, Request::Report(report.into())).unwrap();
    }
    let shard = script.replicas(0);
    script.cut_power(&shard);
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(30_000);
    assert_eq!(script.view(shard[0]).revocation, Some(reply::Revocation::Unfinished));
}

#[test]
fn a_revocation_that_was_cut_short_before_the_upgrade_holds_approvals_after_it() {
    let mut story = Story::of(Scenario {
        first_level: quorate_sim::LEVEL_OF_OLD_DATA,
        ..Scenario::calm(3, 3, 1)
    });
    let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
    story.rotate(0, |it| it.safeguards = Some(lock));
    let last = story.prepare_edit(0, revoke_thief);
    let script = &mut story.script;
    script.insist(0, last).unwrap();
    script.world.migrate();
    script.world.sleep(5000);
    script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
    script.world.sleep(5000);
    assert!(script.view(0).revocation.is_some(), "nothing is held");
    let last = story.prepare_pardon(operator(THIEF).1.key.into());
    story.script.insist(0, last).unwrap();
    story.script.world.sleep(3_700_000);
    assert_eq!(story.script.view(0).revocation, None);
}

/// Under a lock, the last approver has already reported the thief, so that approval adds no report.
/// Returns the thief's decision, and the last approval of his revocation, unsent.
fn all_but_revoked(story: &mut Story) -> (Decision, Request) {
    let loot = story.decide(THIEF, THIEF);
    let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
    story.rotate(0, |it| it.safeguards = Some(lock));
    let report = Report::sign(&story.script.epoch, operator(THIEF).1.key, operator(2).0);
    story.script.insist(0, Request::Report(report.into())).unwrap();
    let last = story.prepare_edit(0, revoke_thief);
    story.script.world.sleep(5000);
    (loot, last)
}

#[test]
fn a_shard_that_goes_back_to_before_the_last_approval_of_a_revocation_still_holds() {
    let mut story = Story::new(9, 10_000_000);
    let (_, last) = all_but_revoked(&mut story);
    let script = &mut story.script;
    let shard = script.replicas(0);
    let copies =
        Vec::from_iter(shard.iter().map(|node| script.world.machine(*node).disk.snapshot()));
    script.insist(0, last).unwrap();
    script.cut_power(&shard);
    shard.iter().zip(&copies).for_each(|(node, it)| script.world.machine(*node).disk.restore(it));
    script.start(&shard);
    script.world.sleep(30_000);
    assert_eq!(script.view(shard[0]).revocation, Some(reply::Revocation::Unfinished));
}

#[test]
fn no_answer_shows_a_hold_that_the_fleet_has_not_witnessed() {
    let mut story = Story::new(9, 10_000_000);
    let (loot, last) = all_but_revoked(&mut story);
    let shard = story.script.replicas(0);
    story.script.cut_power(&story.script.others(&shard));
    for request in [last, loot.read()] {
        let answer = story.script.world.call(shard[0], request);
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }
}

#[test]
fn without_safeguards_an_upgrade_or_a_salvage_holds_for_a_lone_report_only_once_its_key_is_removed()
{
    let mut story = Story::of(Scenario {
        first_level: quorate_sim::LEVEL_OF_OLD_DATA,
        ..Scenario::calm(9, 3, 1)
    });
    let script = &mut story.script;
    let report = Report::sign(&script.epoch, operator(THIEF).1.key, operator(2).0);
    script.insist(0, Request::Report(report.into())).unwrap();
    script.world.migrate();
    script.world.sleep(5000);
    script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
    script.world.sleep(5000);
    assert_eq!(script.view(0).revocation, None);
    let after_a_salvage = |script: &mut Script| {
        let shard = script.replicas(0);
        script.cut_power(&shard);
        shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
        script.start(&shard);
        script.world.sleep(30_000);
        script.view(shard[0]).revocation
    };
    assert_eq!(after_a_salvage(script), None);
    story.rotate(0, remove_thief);
    assert_eq!(after_a_salvage(&mut story.script), Some(reply::Revocation::Unfinished));
}

#[test]
fn a_lone_report_that_follows_an_upgrade_a_salvage_and_its_keys_removal_holds_nothing() {
    let mut story = Story::of(Scenario {
        first_level: quorate_sim::LEVEL_OF_OLD_DATA,
        ..Scenario::calm(9, 3, 1)
    });
    let lock = Safeguards { rotation_delay_ms: 3_600_000, veto_threshold: 2, recovery: None };
    story.rotate(0, remove_thief);
    story.rotate(0, |it| it.safeguards = Some(lock));
    let script = &mut story.script;
    script.world.migrate();
    script.world.sleep(5000);
    script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
    script.world.sleep(5000);
    let shard = script.replicas(0);
    script.cut_power(&shard);
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(30_000);
    let report = Report::sign(&script.epoch, operator(THIEF).1.key, operator(2).0);
    script.insist(0, Request::Report(report.into())).unwrap();
    assert_eq!(script.view(shard[0]).revocation, None);
}

#[test]
fn a_hold_outlasts_the_safeguards_and_then_the_shards_disks() {
    let mut story = Story::new(9, 10_000_000);
    let lock = Safeguards { rotation_delay_ms: 20_000, veto_threshold: 2, recovery: None };
    story.rotate(0, |it| it.safeguards = Some(lock));
    let rival = story.prepare_edit(0, |it| it.safeguards = None);
    let revocation = story.prepare_edit(0, revoke_thief);
    let script = &mut story.script;
    for last in [rival, revocation] {
        script.insist(0, last).unwrap();
        script.world.sleep(15_000);
    }
    assert_eq!(script.view(0).epoch.config().safeguards, None);
    let shard = script.replicas(0);
    script.cut_power(&shard);
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(30_000);
    assert_eq!(script.view(shard[0]).revocation, Some(reply::Revocation::Unfinished));
}

#[test]
fn every_answer_holds_once_a_reported_key_is_removed_and_until_it_is_revoked_or_pardoned() {
    for is_stolen in [true, false] {
        let mut story = Story::new(3, 1000);
        story.rotate(0, |it| it.revoke(operator(9).1.key));
        let loot = story.decide(THIEF, THIEF);
        let report = Report::sign(&story.script.epoch, operator(THIEF).1.key, operator(2).0);
        story.script.insist(0, Request::Report(report.into())).unwrap();
        story.expect(&loot, Clear);
        story.rotate(0, remove_thief);
        story.revocation = Some(reply::Revocation::Unfinished);
        story.expect(&loot, Frozen);
        story.rotate(0, |_| {});
        story.expect(&loot, Frozen);
        let last = match is_stolen {
            true => story.prepare_edit(0, revoke_thief),
            false => story.prepare_pardon(operator(THIEF).1.key.into()),
        };
        story.script.execute(0, last);
        story.revocation = None;
        story.expect(&loot, if is_stolen { Revoked } else { Clear });
    }
}

#[test]
fn a_restore_holds_every_approval_until_a_witnessed_pardon_and_no_witness_denies_that() {
    use reply::Revocation::{Lost, Unknown};
    let mut story = Story::new(9, 1000);
    let loot = story.decide(THIEF, THIEF);
    let backup = Backup::take(&mut story.script.world, 0).unwrap();
    let shard = story.script.replicas(0);
    let (script, all) = (&mut story.script, Vec::from_iter(0..9));
    script.cut_power(&all);
    script.world.drop_frames();
    all.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    backup.restore(&mut script.world, &[]);
    script.start(&all);
    script.world.sleep(5000);
    // The backup's ledger had every hold.
    let others = script.others(&shard);
    script.cut_power(&shard);
    assert_eq!(script.view(others[0]).revocation, Some(Unknown));
    script.start(&shard);
    assert_eq!(story.tally(loot.read()).clearance, Some(Frozen));
    story.script.order(0, fleet::Order::CloseProving {}).unwrap();
    story.script.world.sleep(5000);
    story.revocation = Some(Lost);
    story.expect(&loot, Frozen);

    story.script.cut_power(&shard);
    assert_eq!(story.script.view(others[0]).revocation, Some(Lost));
    story.script.start(&shard);

    let last = story.prepare_pardon(Suspect::LOST);
    story.script.cut_power(&others);
    for request in [last, loot.read()] {
        let answer = story.script.world.call(shard[0], request);
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }
    story.script.start(&others);
    story.script.epoch = story.script.view(shard[0]).epoch;
    story.revocation = None;
    story.expect(&loot, Clear);

    // A salvage closes proving again, and the pardon must outlast that.
    let script = &mut story.script;
    script.world.draw_restore_id();
    script.cut_power(&shard);
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(30_000);
    assert_eq!(script.view(shard[0]).revocation, None);
}

#[test]
fn a_vote_after_the_revocation_still_counts_and_its_reply_says_that_the_approval_is_held() {
    let mut story = Story::new(3, 10_000_000);
    let [sound, thiefs, frozen] =
        [(1, 2), (1, THIEF), (1, 2)].map(|(by, approver)| story.open(by, approver));
    story.rotate(0, revoke_thief);
    assert_eq!(story.tally(thiefs.read()).clearance, None);
    assert_eq!(story.approve(&sound), Some(Clear));
    let deferred = story.script.world.call(0, thiefs.vote(THIEF));
    assert!(matches!(deferred, Err(Failure::Unknown(Unknown::Unsettled { .. }))), "{deferred:?}");
    assert_eq!(story.tally(thiefs.read()).outcome, Outcome::Open);
    story.rotate(0, |it| it.frozen = true);
    assert_eq!(story.approve(&frozen), Some(Frozen));

    // It counts at the deadline, although nobody sends it again.
    story.script.cut_power(&[0, 1, 2]);
    story.script.start(&[0, 1, 2]);
    story.script.world.sleep(600_000);
    assert_eq!(story.tally(thiefs.read()).clearance, Some(Revoked));
    assert_eq!(story.approve(&thiefs), Some(Revoked));
}

#[test]
fn a_page_that_may_lag_keeps_back_the_same_proofs() {
    for checkpoint_ms in [1000, 10_000_000] {
        let mut story = Story::new(3, checkpoint_ms);
        let start = story.page(feed(None, true, false)).bookmark;
        story.decide(1, 2);
        story.decide(1, THIEF);
        story.rotate(0, revoke_thief);
        for is_frozen in [false, true] {
            story.rotate(0, |it| it.frozen = is_frozen);
            story.script.world.sleep(5000);
            let (mut after, mut given) = (start, Vec::new());
            while given.len() < 2 {
                let page = story.page(feed(Some(after), true, true));
                given
                    .extend(page.endings.iter().map(|it| (it.proof.is_some(), it.tally.clearance)));
                after = page.bookmark;
            }
            assert_eq!(given, [(!is_frozen, None), (false, None)]);
        }
    }
}

#[test]
fn no_proposal_takes_a_revocation_back() {
    let mut story = Story::new(3, 10_000_000);
    story.rotate(0, revoke_thief);
    let (live, proposer) = (story.script.epoch.clone(), operator(1).0);
    let config = Config { revoked: [].into(), ..live.config().clone() };
    let next = Epoch::new(
        live.network(),
        live.committee(),
        live.genesis(),
        live.number() + 1,
        live.hash(),
        config,
    );
    let proposal = Proposal {
        next: next.unwrap().into(),
        proposer: proposer.public_key(),
        terms: story.terms(0),
    };
    let refusal = story.script.insist(0, Request::Propose(proposal.sign(proposer).into()));
    assert!(refusal.unwrap_err().to_string().contains("revoked"));
}

/// The shard alone has the rotation, so it may yet be lost.
#[test]
fn a_thaw_at_the_gate_clears_nothing_and_a_routine_rotation_there_delays_nothing() {
    for (checkpoint_ms, is_thaw) in
        [(1000, true), (10_000_000, true), (1000, false), (10_000_000, false)]
    {
        let mut story = Story::new(9, checkpoint_ms);
        let (ended, open) = (story.decide(1, 2), story.open(1, 2));
        story.rotate(0, |it| it.frozen = is_thaw);
        story.script.world.sleep(5000);
        let shard = story.script.replicas(0);
        let last = story.prepare_edit(shard[0], |it| it.frozen = false);
        let others = story.script.others(&shard);
        story.script.cut_power(&others);
        assert!(matches!(story.script.world.call(shard[0], last), Err(Failure::Unknown(_))));
        for request in
            [ended.read(), ended.vote(2), open.vote(2), open.read(), feed(None, false, false)]
        {
            let answer = story.script.world.call(shard[0], request.clone());
            let waits = matches!(answer, Err(Failure::Unknown(_)));
            assert_eq!(waits, is_thaw, "{request:?}: {answer:?}");
        }
        story.script.start(&others);
        assert_eq!(story.tally(open.read()).clearance, Some(Clear));
    }
}

#[test]
fn a_deposed_leader_clears_nothing() {
    let mut story = Story::new(3, 10_000_000);
    let start = story.page(feed(None, false, false)).bookmark;
    story.decide(1, 2);
    let leader = story.script.replicas(0)[0];
    story.script.world.isolate(&[leader]);
    let Ok(Reply::Outcomes(page)) = story.script.world.call(leader, feed(Some(start), false, true))
    else {
        panic!("a page that may lag needs no quorum")
    };
    assert_eq!(
        (page.endings[0].tally.outcome, page.endings[0].tally.clearance),
        (Outcome::Approved, None)
    );
    let fresh = story.script.world.call(leader, feed(Some(start), false, false));
    assert!(matches!(fresh, Err(Failure::Unknown(_))), "{fresh:?}");
}
