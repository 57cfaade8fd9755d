//! What a person reads before signing for thousands of committees: like changes once, and the exceptions apart.

use super::Step;
use crate::Policies;
use crate::words::{self, Row};
use quorate_crypto::PublicKey;
use quorate_protocol::{Clause, Config, Millis, Name, Succession};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap};

/// All that some steps would do.
#[derive(Debug, Default, Serialize)]
pub struct Review {
    /// Each key that sits in a new committee, under each name that it has, and in how many.
    pub founders: Vec<(Name, PublicKey, usize)>,
    /// The largest first, so that the exceptions are read last.
    pub groups: Vec<Group>,
    /// The last moment at which any of its rotations can be submitted.
    pub submit_by_ms: Option<Millis>,
}

/// Committees that get the same changes.
#[derive(Debug, Serialize)]
pub struct Group {
    /// Whether they are founded.
    pub is_new: bool,
    /// Those of a founding are what a decision needs, and the settings that differ from their defaults.
    pub changes: Vec<Row>,
    /// A new one comes with who decides there, unless `changes` says that for all.
    pub committees: Vec<(Name, String)>,
}

impl Group {
    /// If most of these new committees have the same seats, it shows those once, and the others apart.
    fn by_seats(self) -> Vec<Self> {
        let mut seats = Vec::from_iter(self.committees.iter().map(|(_, seats)| seats));
        seats.sort();
        let median = seats[seats.len() / 2];
        let (usual, others): (Vec<_>, Vec<_>) =
            self.committees.iter().cloned().partition(|(_, seats)| seats == median);
        if !self.is_new || usual.len() <= others.len().max(1) {
            return vec![self];
        }
        let changes = [&[["=".into(), "each".into(), median.clone()]], &self.changes[..]].concat();
        let committees = usual.into_iter().map(|(name, _)| (name, String::new())).collect();
        let groups =
            [Self { is_new: true, changes, committees }, Self { committees: others, ..self }];
        groups.into_iter().filter(|it| !it.committees.is_empty()).collect()
    }
}

impl Review {
    /// It is drawn only from what a signature binds.
    pub fn of<'a>(steps: impl IntoIterator<Item = &'a Step>, policies: &Policies) -> Self {
        let (mut founders, mut groups) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut submit_by_ms, mut edits) = (None, BTreeMap::from([(Vec::new(), Vec::new())]));
        for step in steps {
            let (committee, new) = (step.next().committee(), step.next().config());
            let (mut changes, seats) = match step {
                Step::Found(_) => {
                    new.holders()
                        .for_each(|(name, key)| *founders.entry((name, *key)).or_insert(0) += 1);
                    (founding(new), who_decides(new))
                }
                Step::Rotate { parent, proposal } => {
                    submit_by_ms = submit_by_ms.max(Some(proposal.terms.submit_by_ms));
                    (rotation(Succession::of(parent, proposal)), String::new())
                }
            };
            // A document may be long, so its lines are added only once the committees are grouped.
            let (old, new) = step.configs();
            let mut edit = Policies::wanted_for(old, new);
            if old.is_some_and(|it| it.policy == new.policy) {
                changes.extend(policies.changes(old, new));
                edit.clear();
            } else {
                edits.entry(edit.clone()).or_insert_with(|| policies.changes(old, new));
            }
            groups.entry((old.is_none(), changes, edit)).or_default().push((committee, seats));
        }
        let group = |((is_new, changes, edit), committees)| Group {
            is_new,
            changes: [changes, edits[&edit].clone()].concat(),
            committees,
        };
        let mut groups = Vec::from_iter(groups.into_iter().map(group).flat_map(Group::by_seats));
        groups.sort_by_key(|it| Reverse(it.committees.len()));
        let founders =
            founders.into_iter().map(|((name, key), seats)| (name, key, seats)).collect();
        Self { founders, groups, submit_by_ms }
    }
}

fn who_decides(config: &Config) -> String {
    let seat = |(name, role, _): (Name, String, _)| match role.as_str() {
        "weight 1" => name.to_string(),
        _ => format!("{name} ({role})"),
    };
    let rules = String::from_iter(config.rules.iter().map(|rule| format!(" [{rule}]")));
    format!(
        "{}: {}{rules}",
        words::quorum(config),
        words::list(words::seats(config).into_iter().map(seat))
    )
}

/// Leaves out the thresholds that only follow a committee's size, which would split every group.
fn unforced_changes(old: &Config, new: &Config) -> Vec<Row> {
    let has_default = |config: &Config, what: &str| match what {
        "rotation threshold" => {
            config.default_rotation_threshold() == Some(config.rotation_threshold)
        }
        "veto threshold" => config
            .safeguards
            .as_ref()
            .is_none_or(|it| it.veto_threshold == config.default_veto_threshold()),
        _ => false,
    };
    let mut rows = words::changes(old, new);
    rows.retain(|[_, what, _]| !(has_default(old, what) && has_default(new, what)));
    rows
}

fn founding(config: &Config) -> Vec<Row> {
    let mut plain = Config {
        rules: config.rules.clone(),
        revoked: config.stamps().map(|it| it.stamp()).collect(),
        ..Config::new(config.members.clone(), config.threshold)
    };
    plain.rotation_threshold = plain.default_rotation_threshold().unwrap_or(0);
    needs(config).chain(unforced_changes(&plain, config)).chain(weaknesses(config)).collect()
}

/// What a decision needs, with no names, since each committee may have members of its own.
fn needs(config: &Config) -> impl Iterator<Item = Row> {
    let clause = |it: &Clause| {
        let exception = if it.except_opener { " except opener" } else { "" };
        format!("{} of {}{exception}", it.need, words::count(it.members.len(), "member"))
    };
    let rules = config.rules.iter().map(move |it| {
        (format!("rule {}", it.name), Vec::from_iter(it.clauses.iter().map(clause)).join("; "))
    });
    let threshold =
        (config.threshold > 0).then(|| ("threshold".into(), config.threshold.to_string()));
    rules.chain(threshold).map(|(what, need)| ["=".into(), what, need])
}

fn rotation(succession: Succession<'_>) -> Vec<Row> {
    let (old, new) = (succession.old.config(), succession.new.config());
    let mut rows = unforced_changes(old, new);
    rows.extend(weaknesses(new).filter(|row| !weaknesses(old).any(|had| had == *row)));
    rows.extend(succession.delay_ms().map(|ms| [String::new(), "waits".into(), words::life(ms)]));
    // Members are listed in another order in each committee.
    rows.sort_by(|a, b| b[0].cmp(&a[0]).then_with(|| a.cmp(b)));
    rows
}

/// What puts a committee among the exceptions, however like the others it is.
fn weaknesses(config: &Config) -> impl Iterator<Item = Row> + use<> {
    let heaviest = config.members.iter().map(|it| it.weight.into()).max().unwrap_or(0);
    let needs_one =
        |rule: &quorate_protocol::Rule| matches!(&rule.clauses[..], [only] if only.need == 1);
    let weaknesses = [
        (
            (1..=heaviest).contains(&config.threshold) || config.rules.iter().any(needs_one),
            "one key can approve alone",
        ),
        (config.rotation_threshold <= heaviest, "one key can rotate alone"),
        (
            config.rotation_threshold <= config.weight_of_a_faction(),
            "one clause can rotate another away",
        ),
        (
            words::losses_survived(config, config.rotation_threshold) == 0,
            "one lost key stops its rotations",
        ),
    ];
    weaknesses
        .into_iter()
        .filter(|it| it.0)
        .map(|(_, what)| ["!".into(), "WARNING".into(), what.into()])
}
