//! A replica is sure only within the life of its log.
//!
//! An outsider may still lead a life that has ended, in a higher term than the live one. It may append,
//! mark, replicate and stand at any step.

use crate::{Campaign, Guard, Log, OUTSIDER, Protocol, Rule, SMALL, State, sized, violation};

/// The live group has a term below it and one above it to use.
const DEAD_TERM: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Lives {
    Ignored,
    /// Each unanimous election begins one.
    Apart,
    /// The same, beside the leader of one that has ended.
    Haunted,
}

impl Lives {
    pub fn dead_leader(self) -> Option<Campaign> {
        let mut log = Log::default();
        log.push(DEAD_TERM, Rule::Full);
        (self == Self::Haunted).then_some(Campaign {
            candidate: OUTSIDER,
            term: DEAD_TERM,
            unanimous: true,
            log,
            has_won: true,
            is_dead: true,
            first: 1,
            commit: 1,
            stable: 1,
            ..Campaign::default()
        })
    }

    /// No two lives share a term.
    pub fn is_dead_term(self, term: u8) -> bool {
        self == Self::Haunted && term == DEAD_TERM
    }
}

impl State {
    /// The term of the last unanimous election in `log`, or 0 for the life of the first entry.
    fn life_of(&self, log: Log) -> u8 {
        let began = |it: &&Campaign| it.unanimous && it.has_won && log.reach((it.term, 8)) > 0;
        self.campaigns.iter().filter(began).map(|it| it.term).max().unwrap_or(0)
    }

    pub fn is_of_dead_life(&self, log: Log) -> bool {
        self.campaigns.iter().any(|it| it.is_dead && it.term == self.life_of(log))
    }

    /// It confirms no read, commits nothing and wins no election.
    pub fn heeds_no_dead_life(&self) -> bool {
        self.campaigns.iter().all(|it| match it.is_dead {
            true => !it.is_echoed && it.commit == 1,
            false => !(it.has_won && self.is_of_dead_life(it.log)),
        })
    }
}

impl Protocol {
    /// Whether `log` is from another life than this replica's. An empty log has none.
    pub fn is_foreign(&self, state: &State, id: usize, log: Log) -> bool {
        let own = state.replicas[id].log;
        self.lives != Lives::Ignored && own.len() > 0 && state.life_of(own) != state.life_of(log)
    }
}

fn haunted(without: Vec<Guard>) -> Protocol {
    Protocol { lives: Lives::Haunted, campaigns: 3, without, ..SMALL }
}

#[test]
fn keeping_lives_apart_is_safe() {
    assert_eq!(violation(sized(Protocol { lives: Lives::Apart, ..SMALL })), None);
}

#[test]
fn the_group_is_safe_beside_a_leader_whose_life_has_ended() {
    assert_eq!(violation(sized(haunted(Vec::new()))), None);
}

#[test]
fn each_guard_of_lives_is_needed() {
    for guard in [Guard::VotesWithinItsLife, Guard::FollowsWithinItsLife] {
        assert!(violation(haunted(vec![guard])).is_some(), "{guard:?}");
    }
}
