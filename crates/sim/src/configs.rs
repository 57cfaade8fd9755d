//! The committees that a run founds and proposes.

use crate::keys::RARE_OPERATORS;
use crate::{World, operator, pick};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::since;
use quorate_protocol::{
    Clause, Config, Guardian, MAX_RULE_PLACES, Member, Name, RecoveryQuorum, Rule, Safeguards,
};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::BTreeSet;

/// There are only so many more candidates than seats.
const MOST_REVOKED: usize = 2;

type Barred = BTreeSet<PublicKey>;

/// Everyone who may sit on a committee in this run. They are few, so that the removed come back.
pub(crate) fn candidates(world: &World) -> impl Iterator<Item = Member> + use<> {
    let first = (world.scenario.most_members + world.scenario.committees) % 3;
    let rare = RARE_OPERATORS.skip(first).take(world.scenario.rare_keys);
    (0..world.scenario.most_members + 2).chain(rare).map(|number| operator(number).1)
}

fn eligible<'a>(world: &World, barred: &'a Barred) -> impl Iterator<Item = Member> + use<'a> {
    candidates(world).filter(|it| !barred.contains(&it.key))
}

pub(crate) fn fresh(world: &mut World) -> Config {
    fresh_without(world, &Barred::new())
}

fn fresh_without(world: &mut World, barred: &Barred) -> Config {
    let most = world.scenario.most_members;
    let size = world.rng.random_range(most.div_ceil(4)..=most);
    let mut members = eligible(world, barred).choose_multiple(&mut world.rng, size);
    if world.rng.random() {
        members.iter_mut().for_each(|member| draw_role(world, member));
    }
    complete(world, members, barred)
}

/// In a third of all runs it may also revoke a key: the one that leaves, or one that left before.
pub(crate) fn changed(world: &mut World, old: &Config) -> Config {
    if governs_payments(world) && world.rng.random_bool(0.4) {
        let policy = world.rng.random_bool(0.9).then(|| Hash(world.rng.random()));
        return Config { policy, ..old.clone() };
    }
    let mut next = Config { policy: old.policy, ..edited(world, old) };
    let is_revoking = world.charter.network().0[0].is_multiple_of(3);
    if is_revoking && old.revoked_keys().count() < MOST_REVOKED && world.rng.random_bool(0.7) {
        let staying = Barred::from_iter(next.holders().chain(plain().holders()).map(|it| *it.1));
        let leaving = old.members.iter().map(|it| it.key).find(|key| !staying.contains(key));
        let unseated = eligible(world, &staying).choose(&mut world.rng).map(|it| it.key);
        next.revoked.extend(leaving.or(unseated.filter(|_| old.frozen != next.frozen)));
    }
    next
}

/// Mostly one small change, as in life. A large committee would seldom agree to more.
fn edited(world: &mut World, old: &Config) -> Config {
    if world.rng.random_bool(if old.frozen { 0.7 } else { 0.15 }) {
        return Config { frozen: !old.frozen, ..old.clone() };
    }
    let mut members = old.members.clone();
    let seat = world.rng.random_range(0..members.len());
    let newcomer =
        eligible(world, &old.revoked).filter(|it| is_new_to(&members, it)).choose(&mut world.rng);
    match (world.rng.random_range(0..7), newcomer) {
        (0, Some(newcomer)) => members[seat] = newcomer,
        (1, Some(newcomer)) => members[seat].key = newcomer.key,
        (2, Some(newcomer)) if members.len() < world.scenario.most_members => {
            members.push(newcomer)
        }
        (3, _) if members.len() > 1 => drop(members.remove(seat)),
        (4, _) => draw_role(world, &mut members[seat]),
        _ => return fresh_without(world, &old.revoked),
    }
    complete(world, members, &old.revoked)
}

/// A committee that can surely decide.
pub(crate) fn plain() -> Config {
    Config::new(vec![operator(1).1, operator(2).1], 2)
}

fn draw_role(world: &mut World, member: &mut Member) {
    member.weight = pick(&mut world.rng, &[0, 0, 1, 1, 2, 3, 5, u16::MAX]);
    member.may_open = member.weight == 0 || world.rng.random_bool(0.7);
}

fn complete(world: &mut World, mut members: Vec<Member>, barred: &Barred) -> Config {
    if members.iter().all(|member| member.weight == 0) {
        members[0].weight = 1;
    }
    let total = members.iter().map(|member| u32::from(member.weight)).sum();
    let mut config = Config::new(members, world.rng.random_range(1..=total));
    if world.rng.random_bool(0.25) {
        config.rotation_threshold = world.rng.random_range(config.rotation_threshold..=total);
    }
    if world.rng.random_bool(0.1) {
        config.max_life_ms = 4000;
    }
    if world.rng.random_bool(world.scenario.safeguarded) {
        config.safeguards = draw_safeguards(world, &config, barred);
    }
    if has_rules(world) && world.rng.random_bool(0.7) {
        draw_rules(world, &mut config);
    }
    if governs_payments(world) {
        let (names, count) =
            (config.members.iter().map(|it| it.name), world.rng.random_range(0..4));
        config.stoppers = names.choose_multiple(&mut world.rng, count);
    }
    config
}

/// In a quarter of the runs that begin at level 8, epochs have stoppers, policies are edited, and
/// rejections give reasons.
pub(crate) fn governs_payments(world: &World) -> bool {
    world.scenario.first_level >= since::GOVERNED_PAYMENTS
        && world.charter.network().0[6].is_multiple_of(4)
}

fn draw_safeguards(world: &mut World, config: &Config, barred: &Barred) -> Option<Safeguards> {
    let rotation_delay_ms = pick(&mut world.rng, &[0, 100, 700, 2500]);
    let count = pick(&mut world.rng, &[0, 1, 2]);
    let outsiders = eligible(world, barred).filter(|it| is_new_to(&config.members, it));
    let guardians = outsiders.map(|Member { name, key, .. }| Guardian { name, key });
    let guardians = guardians.choose_multiple(&mut world.rng, count);
    let recovery = (!guardians.is_empty()).then(|| RecoveryQuorum {
        threshold: world.rng.random_range(1..=guardians.len() as u32),
        guardians,
        delay_ms: rotation_delay_ms + pick(&mut world.rng, &[1, 1000]),
    });
    let veto_threshold = world.rng.random_range(1..=config.total_weight());
    let has_a_wait = rotation_delay_ms > 0 || recovery.is_some();
    has_a_wait.then_some(Safeguards { rotation_delay_ms, veto_threshold, recovery })
}

fn is_new_to(members: &[Member], candidate: &Member) -> bool {
    members.iter().all(|old| old.key != candidate.key && old.name != candidate.name)
}

/// In a quarter of all runs, most epochs have rules in place of their threshold.
fn has_rules(world: &World) -> bool {
    world.charter.network().0[5].is_multiple_of(4)
}

fn rule_names() -> impl Iterator<Item = Name> {
    ["small", "large", "urgent"].into_iter().map(|it| it.parse().expect("it is a name"))
}

fn draw_rules(world: &mut World, config: &mut Config) {
    let count = world.rng.random_range(1..=3);
    for name in rule_names().choose_multiple(&mut world.rng, count) {
        let mut members = config.members.clone();
        members.shuffle(&mut world.rng);
        members.truncate(world.rng.random_range(1..=members.len().min(MAX_RULE_PLACES / count)));
        let size = members.len().div_ceil(world.rng.random_range(1..=3));
        let clause = |part: &[Member]| {
            let need = world.rng.random_range(1..=part.len());
            let except_opener = need < part.len() && world.rng.random();
            Clause {
                need: need as u16,
                members: part.iter().map(|it| it.name).collect(),
                except_opener,
            }
        };
        config.rules.push(Rule { name, clauses: members.chunks(size).map(clause).collect() });
    }
    config.threshold = 0;
}

/// One of the rules of `epoch`. Unless it `must_fit`, now and then any, or none.
pub(crate) fn rule_to_name(world: &mut World, epoch: &Config, must_fit: bool) -> Option<Name> {
    if !has_rules(world) {
        None
    } else if must_fit || world.rng.random_bool(0.9) {
        epoch.rules.iter().map(|rule| rule.name).choose(&mut world.rng)
    } else {
        rule_names().nth(world.rng.random_range(0..4))
    }
}
