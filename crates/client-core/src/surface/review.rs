//! What a person reads before voting.

use super::items::Sought;
use super::task::Host;
use crate::error::invalid;
use crate::guards::{Hindsight, reports_beside_decision, reports_beside_rotation};
use crate::{Committee, Error, Held, Payment, Policies, Reader, lock, visible, words};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Cast, Outcome, ProposalView};
use quorate_protocol::*;
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

/// An item as one key should see it. All is verified, but for reports of theft, and a proposal's
/// votes and their effect.
#[derive(Serialize, JsonSchema)]
pub struct Review {
    outcome: Outcome,
    /// Who opened or proposed it.
    author: Option<Name>,
    /// When it expires, unless it is approved by then.
    deadline_ms: Millis,
    /// Why to think twice about approving.
    warnings: Vec<String>,
    /// All that its approval takes.
    conditions: Vec<Condition>,
    votes: Vec<Cast>,
    /// The votes of this key that would count now.
    choices: Vec<Choice>,
    /// The hashes of the policies that it would read, and that the client has not been given.
    missing_policies: Vec<Hash>,
    #[serde(flatten)]
    matter: Matter,
}

#[derive(Serialize, JsonSchema)]
struct Condition {
    /// Whose votes count.
    of: String,
    has: Weight,
    needs: Weight,
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "subject", rename_all = "snake_case")]
enum Matter {
    Decision {
        /// Every byte of the payload. In text, each backslash begins an escape for what cannot be seen.
        lines: Vec<String>,
        /// Otherwise the payload is in hex.
        is_text: bool,
        /// It has such escapes too.
        reference: Option<String>,
        clearance: Option<Clearance>,
        /// Why an approval must not be acted on, and what ends that.
        held: Option<Held>,
        /// What it would pay, if its committee has a policy.
        payment: Option<Payment>,
        /// Its outcome, in whole sentences.
        standing: String,
        /// Who has stopped it.
        stopper: Option<Name>,
        /// Each member who said why it rejects, and those words, which have such escapes too.
        reasons: Vec<(Name, String)>,
    },
    Proposal {
        /// Each is a mark, which is one of `+-~!`, a subject and a detail.
        changes: Vec<(String, String, String)>,
        /// What a new policy says, or how it differs from the old one.
        policy: Vec<String>,
        /// The name, role and key of each member and guardian that it would leave.
        seats: Vec<(Name, String, PublicKey)>,
        /// Whether this key's approval is its consent to join.
        is_consent: bool,
        delay: Option<Delay>,
    },
}

/// What an approved proposal must sit out.
#[derive(Serialize, JsonSchema)]
struct Delay {
    /// Such as `1day 12h`.
    length: String,
    /// Present while it waits.
    ends_ms: Option<Millis>,
    vetoes: Condition,
    /// Whose vetoes count.
    vetoers: Vec<Name>,
}

impl Reader<Host> {
    pub(super) async fn review(
        &self,
        of: &Committee,
        subject: Subject,
        item: Sought,
        voter: &PublicKey,
        policies: &Mutex<Policies>,
    ) -> Result<Review, Error> {
        let review = if subject == Subject::Decision {
            let certificate = self.certificate(of, item.id).await?;
            // A revocation ends the reports of its key, so they are read before the live epoch.
            let reported = match certificate.outcome {
                Outcome::Open => {
                    reports_beside_decision(&certificate, &self.standing_reports(of).await?)
                }
                _ => Vec::new(),
            };
            let revocation = self.live(of).await?.revocation;
            self.check_retired(of, [&certificate], &mut Default::default()).await?;
            let clearance = of.clearance(&certificate, revocation.is_some());
            let held = of.held(&certificate, revocation);
            let mut review =
                of_decision(&certificate, of.head(), clearance, held, voter, &lock(policies))?;
            review.warnings.extend(reported);
            review
        } else {
            let seen = self.rotation(of, item).await?;
            let parent = self.epoch(of, seen.proposal.body.next.number() - 1).await?;
            let next = seen.proposal.body.next.clone();
            // A veto of one that waits must not wait for a further read.
            let is_undecided = seen.outcome == Outcome::Open && !seen.is_waiting();
            let mut review = of_proposal(seen, &parent, voter, &lock(policies));
            if is_undecided {
                review
                    .warnings
                    .extend(reports_beside_rotation(&next, &self.standing_reports(of).await?));
            }
            review
        };
        Ok(review.left_to(voter))
    }
}

impl Review {
    /// No chain has shown that `parent` was ever activated.
    pub(super) fn for_a_veto(
        seen: ProposalView,
        parent: &Epoch,
        voter: &PublicKey,
        policies: &Policies,
    ) -> Self {
        let mut review = of_proposal(seen, parent, voter, policies);
        review.choices.retain(|it| *it == Choice::Veto);
        review.warnings.push("the committee's history has not been verified yet, so this is the service's word. A veto is safe, since it counts only against exactly this change".into());
        review.left_to(voter)
    }

    /// Takes out the choices that would no longer count.
    fn left_to(mut self, voter: &PublicKey) -> Self {
        // A veto and a stop may follow a key's own approval.
        let is_brake = |choice: &Choice| matches!(choice, Choice::Veto | Choice::Withdraw);
        for cast in self.votes.iter().filter(|it| it.key == *voter) {
            self.choices.retain(|it| is_brake(it) != is_brake(&cast.choice));
        }
        self.choices.retain(|_| self.outcome == Outcome::Open);
        self
    }
}

fn condition(of: impl ToString, has: impl Into<Weight>, needs: impl Into<Weight>) -> Condition {
    Condition { of: of.to_string(), has: has.into(), needs: needs.into() }
}

fn verdicts(may_vote: bool) -> Vec<Choice> {
    if may_vote { vec![Choice::Approve, Choice::Reject] } else { Vec::new() }
}

fn of_decision(
    it: &Certificate,
    live: Arc<Epoch>,
    clearance: Option<Clearance>,
    held: Option<Held>,
    voter: &PublicKey,
    policies: &Policies,
) -> Result<Review, Error> {
    let (open, jury) = (&it.open.body, it.jury().map_err(invalid)?);
    let cast = |by: &Endorsement, choice| {
        Some(Cast { voter: it.epoch.name_of(&by.key)?, key: by.key, choice })
    };
    let approvals = it.approvals.iter().filter_map(|by| cast(by, Choice::Approve));
    let rejections = it.rejections.iter().filter_map(|by| cast(by, Choice::Reject));
    let votes = Vec::from_iter(approvals.chain(rejections));
    let conditions = match jury.rule() {
        Some(rule) => Vec::from_iter(rule.clauses.iter().zip(jury.clauses(&votes)).map(of_clause)),
        None => {
            let tally = jury.count(it.approvals.iter().map(|by| &by.key), []);
            vec![condition("Approvals", tally.approvals, tally.threshold)]
        }
    };
    let text = str::from_utf8(&open.payload.0);
    let lines = match text {
        Ok(text) => visible::lines(text).iter().map(|it| visible::line(it).collect()).collect(),
        Err(_) => vec![hex::encode(&open.payload.0)],
    };
    let reference = open.reference.as_ref().map(|it| visible::line(it.as_str()).collect());
    let matter = Matter::Decision {
        reference,
        lines,
        is_text: text.is_ok(),
        clearance,
        held,
        payment: policies.payment_of(&it.epoch, &[&live], open),
        standing: words::standing(it.outcome, it.stopper(), clearance),
        stopper: it.stopper(),
        reasons: it.reasons().map(|(name, why)| (name, visible::line(why).collect())).collect(),
    };
    let mut choices = verdicts(jury.has(voter));
    let is_sound = Policies::check_payload(it.epoch.config(), &open.payload).is_ok();
    choices.retain(|it| is_sound || *it != Choice::Approve);
    choices
        .extend((it.epoch.is_stopper(voter) && open.opener != *voter).then_some(Choice::Withdraw));
    let wanted = it.epoch.config().policy.into_iter().chain(live.config().policy);
    let missing_policies = policies.lacking(BTreeSet::from_iter(wanted));
    let objection = Hindsight::of(it, live).objection(&it.epoch, &open.opener, voter);
    Ok(Review {
        outcome: it.outcome,
        author: Some(jury.opener().name),
        deadline_ms: open.terms.deadline_ms,
        warnings: objection.map(|it| it.doubts).unwrap_or_default(),
        conditions,
        votes,
        choices,
        missing_policies,
        matter,
    })
}

/// It leaves out an opener who has no vote.
fn of_clause((clause, count): (&Clause, ClauseCount)) -> Condition {
    let voters = [&count.approved[..], &count.rejected, &count.waiting].concat();
    let names = clause.members.iter().filter(|it| voters.contains(it)).map(Name::as_str);
    condition(Vec::from_iter(names).join(", "), count.approved.len() as Weight, count.need)
}

fn of_proposal(
    seen: ProposalView,
    parent: &Epoch,
    voter: &PublicKey,
    policies: &Policies,
) -> Review {
    let body @ Proposal { next, proposer, terms } = &seen.proposal.body;
    let succession = Succession::of(parent, body);
    let (tally, whole) = (seen.tally, succession.tally([]));
    let deciders = if succession.is_recovery() { "Guardians" } else { "Present members" };
    let consents = whole.consents_missing.saturating_sub(tally.consents_missing);
    let mut conditions = vec![
        condition(deciders, tally.old_weight, whole.old_needed),
        condition("Future members", tally.new_weight, whole.new_needed),
        condition("Consents of new keys", consents, whole.consents_missing),
    ];
    conditions.retain(|it| it.needs > 0);

    let recovery = "it is a RECOVERY, in which the guardians replace the members".to_owned();
    let accusation = terms.accused().map(|it| {
        let whose = words::suspect(&Suspect::Fingerprint(it), parent.config());
        format!("it accuses {whose}, so a thaw must revoke or pardon that")
    });
    let warnings = succession.is_recovery().then_some(recovery).into_iter().chain(accusation);

    let vetoes = seen.lock.map_or(0, |it| it.veto_weight);
    let delay = succession.delay_ms().map(|ms| Delay {
        length: words::life(ms),
        ends_ms: seen.executes_ms(),
        vetoes: condition("Vetoes", vetoes, succession.veto_threshold()),
        vetoers: Vec::from_iter(
            parent.config().members.iter().filter(|it| it.weight > 0).map(|it| it.name),
        ),
    });
    let mut choices = verdicts(succession.has_a_say(voter) && !seen.is_waiting());
    choices.extend((delay.is_some() && parent.weight_of(voter) > 0).then_some(Choice::Veto));
    let (old, new) = (Some(parent.config()), next.config());
    let obstacle = policies.check_change(old, new).err();
    choices.retain(|it| obstacle.is_none() || *it != Choice::Approve);
    let warnings = warnings.chain(obstacle.map(|why| format!("it cannot be approved here: {why}")));
    let changes = words::changes(parent.config(), new);
    Review {
        outcome: seen.outcome,
        author: parent.name_of(proposer),
        deadline_ms: terms.deadline_ms,
        warnings: warnings.collect(),
        conditions,
        choices,
        missing_policies: policies.lacking(Policies::wanted_for(old, new)),
        matter: Matter::Proposal {
            policy: policies.changes(old, new).into_iter().map(|[.., line]| line).collect(),
            changes: changes.into_iter().map(Into::into).collect(),
            seats: words::seats(next.config()),
            is_consent: succession.say(voter).is_added,
            delay,
        },
        votes: seen.votes,
    }
}
