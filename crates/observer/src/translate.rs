//! Each value of the service, in the checker's terms.

use quorate_check::record::{self, Answer, Cause, Digest, ItemId, Key, Limit, Micros, Place};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{
    Cast, Change, DecisionView, Event, Gap, GapCause, Outcome, ProposalView, Tally,
};
use quorate_protocol::{
    Choice, Clause, Clearance, Cursor, Epoch, Id, JointTally, Limits, Millis, Refusal, Report,
    Reports, Rule, Safeguards, Subject, Suspect, Terms, Vote,
};

/// A 64-bit fingerprint, which sorts as the hash does.
pub fn digest(hash: &Hash) -> Digest {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

pub fn text(bytes: impl AsRef<[u8]>) -> Digest {
    digest(&Hash::of(bytes.as_ref()))
}

pub fn key(key: &PublicKey) -> Key {
    u64::from_be_bytes(*key.identity().last_chunk().expect("a key has 20 bytes or more"))
}

/// The last bit is the subject, since a decision's id names no proposal.
pub fn item(subject: Subject, id: &Id) -> ItemId {
    digest(&id.hash()) & !1 | u64::from(subject == Subject::Proposal)
}

pub fn place(subject: Subject, id: &Id) -> Place {
    (id.stamp(), item(subject, id))
}

/// The last place that an id can have, whatever its subject.
pub fn boundary(id: &Id) -> Place {
    place(Subject::Proposal, id)
}

pub fn span(millis: Millis) -> Micros {
    millis.saturating_mul(1000)
}

/// Turns times of day into a history's times.
#[derive(Clone, Copy)]
pub struct Origin {
    pub unix_us: u64,
}

impl Origin {
    fn time(self, unix_ms: Millis) -> Micros {
        span(unix_ms).saturating_sub(self.unix_us)
    }

    pub fn terms(self, author: &PublicKey, terms: &Terms, id: &Id) -> record::Terms {
        record::Terms {
            author: key(author),
            generation: terms.generation,
            submit_by: self.time(terms.submit_by_ms),
            deadline: self.time(terms.deadline_ms),
            stamp: id.stamp(),
        }
    }

    pub fn gap(self, gap: &Gap) -> record::Gap {
        let cause = cause(gap.cause);
        record::Gap { from: self.time(gap.from_ms), until: self.time(gap.until_ms), cause }
    }
}

pub fn epoch(epoch: &Epoch) -> record::Epoch {
    let config = epoch.config();
    let members = config.members.iter().map(|it| record::Member {
        key: key(&it.key),
        weight: it.weight,
        may_open: it.may_open,
    });
    let stoppers = config.members.iter().filter(|it| config.stoppers.contains(&it.name));
    record::Epoch {
        number: epoch.number(),
        hash: digest(&epoch.hash()),
        parent: digest(&epoch.parent()),
        members: members.collect(),
        threshold: config.threshold,
        rotation_threshold: config.rotation_threshold,
        max_life: span(config.max_life_ms),
        frozen: config.frozen,
        safeguards: config.safeguards.as_ref().map(safeguards).map(Box::new),
        revoked: config.revoked_keys().map(key).collect(),
        reporting: record::Reporting {
            stop_threshold: config.stop_threshold,
            reported: config
                .reported
                .as_ref()
                .map(|it| (key(&it.key), it.by.iter().map(key).collect())),
            pardon: config
                .pardon
                .as_ref()
                .map(|it| (it.epoch, it.keys.iter().map(suspect).collect())),
            pardon_hash: epoch.pardon_hash().as_ref().map(digest),
        },
        rules: config.rules.iter().map(|it| rule(it, epoch)).collect(),
        payments: config.governs_payments().then(|| {
            Box::new(record::Payments {
                policy: config.policy.as_ref().map(digest),
                stoppers: stoppers.map(|it| key(&it.key)).collect(),
            })
        }),
    }
}

fn rule(rule: &Rule, epoch: &Epoch) -> record::Rule {
    let clause = |it: &Clause| {
        let members = epoch.members().iter().filter(|member| it.members.contains(&member.name));
        let keys = members.map(|member| key(&member.key)).collect();
        record::Clause { need: it.need.into(), keys, except_opener: it.except_opener }
    };
    record::Rule {
        name: text(rule.name.as_str()),
        clauses: rule.clauses.iter().map(clause).collect(),
    }
}

fn suspect(suspect: &Suspect) -> Key {
    if *suspect == Suspect::LOST {
        return record::LOST;
    }
    suspect.key().map_or_else(|| text(suspect.as_bytes()), key)
}

pub fn report(report: &Report) -> record::Report {
    record::Report {
        since: report.since,
        pardon: report.pardon.as_ref().map(digest),
        reporter: key(&report.reporter),
        stolen: key(&report.stolen),
    }
}

pub fn reports(all: &Reports) -> Answer {
    let pardon = all.epoch.pardon_hash().as_ref().map(digest);
    let standing = all.keys.iter().flat_map(|it| {
        let (since, stolen) = (all.epoch.reports_since(), suspect(&it.key));
        let reporters =
            it.by.iter().map(|by| (by, true)).chain(it.implied_by.iter().map(|by| (by, false)));
        reporters.map(move |(by, is_signed)| {
            (record::Report { since, pardon, reporter: key(by), stolen }, is_signed)
        })
    });
    let (epoch, standing) = (Box::new(epoch(&all.epoch)), standing.collect());
    Answer::Reports { epoch, stop_threshold: all.stop_threshold, standing }
}

pub fn clearance(clearance: Clearance) -> record::Clearance {
    match clearance {
        Clearance::Clear => record::Clearance::Clear,
        Clearance::Frozen => record::Clearance::Frozen,
        Clearance::Revoked => record::Clearance::Revoked,
    }
}

fn safeguards(safeguards: &Safeguards) -> record::Safeguards {
    let recovery = safeguards.recovery.as_ref();
    record::Safeguards {
        rotation_delay: span(safeguards.rotation_delay_ms),
        veto_threshold: safeguards.veto_threshold,
        guardians: recovery.iter().flat_map(|it| &it.guardians).map(|it| key(&it.key)).collect(),
        recovery_threshold: recovery.map_or(0, |it| it.threshold),
        recovery_delay: recovery.map_or(0, |it| span(it.delay_ms)),
    }
}

pub fn vote(vote: &Vote) -> record::Vote {
    let cast = (key(&vote.voter), choice(vote.choice));
    record::Vote { cast, epoch: Some(digest(&vote.epoch_hash)) }
}

fn casts(votes: &[Cast]) -> Vec<record::Cast> {
    votes.iter().map(|cast| (key(&cast.key), choice(cast.choice))).collect()
}

pub fn decision(view: &DecisionView) -> Answer {
    let (epoch, votes) = (digest(&view.epoch_hash), casts(&view.votes));
    Answer::Decision { epoch, tally: tally(&view.tally), votes }
}

pub fn proposal(view: &ProposalView) -> Answer {
    let JointTally { old_weight, old_needed, new_weight, new_needed, consents_missing } =
        view.tally;
    let sides = [(old_weight, old_needed), (new_weight, new_needed)];
    let lock = view.lock.map(|lock| record::Lock {
        is_recovery: lock.recovery,
        delay: span(lock.delay_ms),
        is_approved: lock.approved_ms.is_some(),
        vetoes: (lock.veto_weight, lock.veto_needed),
    });
    Answer::Proposal {
        next: digest(&view.proposal.body.next.hash()),
        outcome: outcome(view.outcome),
        tally: Some(record::JointTally { sides, consents_missing, lock }),
        votes: casts(&view.votes),
    }
}

/// A certificate states no tally, so it is given the one that its signatures add up to.
pub fn certificate(certificate: &Certificate) -> Answer {
    let Certificate { epoch: captured, approvals, rejections, withdrawal, .. } = certificate;
    let tally = tally(&certificate.tally());
    let sides = [
        (approvals.as_slice(), record::Choice::Approve),
        (rejections, record::Choice::Reject),
        (withdrawal.as_slice(), record::Choice::Withdraw),
    ];
    let votes = sides
        .into_iter()
        .flat_map(|(side, choice)| side.iter().map(move |it| (key(&it.key), choice)));
    Answer::Decision { epoch: digest(&captured.hash()), tally, votes: votes.collect() }
}

const TOO_NEW: &str = "the checker cannot judge a cluster of a newer release";

/// Reports are judged by their replies and reads alone.
pub fn event(event: &Event) -> Option<record::Event> {
    let change = match event.change {
        Change::EpochActivated => record::Change::Activated,
        Change::Reported { .. } => return None,
        Change::Unrecognized => panic!("{TOO_NEW}"),
        Change::Item { subject, id, outcome: told } => {
            record::Change::Item(item(subject, &id), outcome(told))
        }
    };
    let epoch_hash = digest(&event.epoch_hash);
    Some(record::Event { cursor: cursor(event.cursor), epoch: event.epoch, epoch_hash, change })
}

pub fn refusal(refusal: &Refusal, limits: &Limits) -> Answer {
    use record::Refusal as To;
    let unexpected = || Answer::Other(refusal.to_string());
    Answer::Refused(match *refusal {
        Refusal::Unrecognized { .. } => panic!("{TOO_NEW}"),
        Refusal::BadSignature => To::BadSignature,
        Refusal::NoSuchCommittee => To::NoSuchCommittee,
        Refusal::NoSuchItem => To::NoSuchItem,
        Refusal::NameTaken { genesis } => To::NameTaken { genesis: digest(&genesis) },
        Refusal::Stale { live, .. } => To::Stale { live },
        Refusal::WrongParent { live } => To::WrongParent { live },
        Refusal::WrongEpoch { epoch } => To::WrongEpoch { epoch },
        Refusal::NotAnOpener { epoch } => To::NotAnOpener { epoch },
        Refusal::WrongRule { epoch, .. } => To::WrongRule { epoch },
        Refusal::NotAVoter { epoch } => To::NotAVoter { epoch },
        Refusal::NotTheAuthor => To::NotTheAuthor,
        Refusal::AlreadyVoted { choice: earlier } => To::AlreadyVoted(choice(earlier)),
        Refusal::DecisionEnded { tally: last } => To::DecisionEnded(tally(&last)),
        Refusal::ProposalEnded { outcome: last } => To::ProposalEnded(outcome(last)),
        Refusal::Frozen { epoch } => To::Frozen { epoch },
        Refusal::OnHold { .. } => To::OnHold,
        Refusal::Reported { .. } => To::Reported,
        Refusal::TooLate { .. } => To::TooLate,
        Refusal::TooFarAhead { .. } => To::TooFarAhead,
        Refusal::LimitReached { ref name, .. } => match limit(name, limits) {
            Some((limit, allowed)) => To::LimitReached(limit, allowed),
            None => return unexpected(),
        },
        Refusal::Interrupted => To::Interrupted,
        Refusal::WrongGeneration { current } => To::WrongGeneration { current },
        Refusal::CursorExpired => To::CursorExpired,
        Refusal::PastRetention => To::PastRetention,
        Refusal::AlreadyApproved => To::AlreadyApproved,
        Refusal::ReferenceTaken { ref id } => {
            return Answer::Holder { item: item(Subject::Decision, id), shown: None };
        }
        Refusal::Invalid { .. }
        | Refusal::OrderRefused { .. }
        | Refusal::Forbidden { .. }
        | Refusal::Unauthenticated { .. } => return unexpected(),
    })
}

fn limit(name: &str, limits: &Limits) -> Option<(Limit, u32)> {
    Some(match name {
        "open_per_member" => (Limit::OpenPerMember, limits.open_per_member),
        "proposals_per_member" => (Limit::ProposalsPerMember, limits.proposals_per_member),
        "decisions_per_shard" => (Limit::DecisionsPerShard, limits.decisions_per_shard),
        "foundings_per_min" => (Limit::FoundingsPerMin, limits.foundings_per_min),
        "rotations_per_min" => (Limit::RotationsPerMin, limits.rotations_per_min),
        "decision_bytes" | "proposal_bytes" | "committee_bytes" | "report_bytes" => {
            (Limit::OfNode, 0)
        }
        "requests_per_s" | "foundings_per_day" | "memory_mib" | "connections" => (Limit::Quota, 0),
        _ => return None,
    })
}

pub fn cause(cause: GapCause) -> Cause {
    match cause {
        GapCause::Retention => Cause::Retention,
        GapCause::Loss => Cause::Loss,
        GapCause::Restart => Cause::Restart,
    }
}

pub fn cursor(cursor: Cursor) -> record::Cursor {
    (cursor.generation, cursor.sequence)
}

pub fn tally(tally: &Tally) -> record::Tally {
    let Tally { epoch, approvals, rejections, threshold, .. } = *tally;
    record::Tally { epoch, outcome: outcome(tally.outcome), approvals, rejections, threshold }
}

fn choice(choice: Choice) -> record::Choice {
    match choice {
        Choice::Approve => record::Choice::Approve,
        Choice::Reject => record::Choice::Reject,
        Choice::Withdraw => record::Choice::Withdraw,
        Choice::Veto => record::Choice::Veto,
    }
}

pub fn outcome(outcome: Outcome) -> record::Outcome {
    use record::Outcome as To;
    match outcome {
        Outcome::Open => To::Open,
        Outcome::Approved => To::Approved,
        Outcome::Rejected => To::Rejected,
        Outcome::Withdrawn => To::Withdrawn,
        Outcome::Expired => To::Expired,
        Outcome::Executed => To::Executed,
        Outcome::Stale => To::Stale,
        Outcome::Interrupted => To::Interrupted,
        Outcome::Vetoed => To::Vetoed,
        Outcome::Barred => To::Barred,
        Outcome::Unrecognized => panic!("{TOO_NEW}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_that_the_service_does_not_have_excuses_no_refusal() {
        let told = |name| refusal(&Refusal::limit(name, 1u32, "someone"), &Limits::default());
        let excused = |limit| Answer::Refused(record::Refusal::LimitReached(limit, 0));
        assert_eq!(told("decision_bytes"), excused(Limit::OfNode));
        assert_eq!(told("memory_mib"), excused(Limit::Quota));
        assert!(matches!(told("open_per_membre"), Answer::Other(_)));
    }
}
