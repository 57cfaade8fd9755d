//! An exhaustive check of the restart protocol, apart from its implementation.
//!
//! The model allows more than the code does. Anyone may start either kind of campaign at any time
//! and in any higher term, so no timer or poll is trusted. There is no list of messages: a campaign
//! stays in the state for ever, and its requests and appends may act on any replica at any later
//! step, which covers loss, delay and repetition. An outsider stands for a removed replica, which
//! can campaign but is never asked to vote.
//!
//! Each entry has a [`Rule`], which says how the last replica counts. That is the one change of membership here.
//!
//! Left out: unsynced writes, other membership changes, base checkpoints, liveness, and rollback to entries
//! that were since overwritten.
//!
//! `SIZE=replicas,campaigns,restarts,entries cargo test --release -p quorate-consensus --test model
//! safe -- --nocapture` checks a larger size.

use stateright::{Checker, Model, Property};

const MAX_REPLICAS: usize = 5;
const OUTSIDER: usize = MAX_REPLICAS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    StartsAreUnsure,
    Marker,
    StartsFixedFirst,
    OneVoteATerm,
    RepliesNameTheStart,
    SureOnlyWithFirstEntry,
    VotingGivesUpSureness,
    MinorityOfDisks,
    NarrowBeforeExcusing,
    RecallBeforeWidening,
    OneStepAtATime,
    ExcusedDoesNotCount,
    IntactMeetEveryQuorum,
}

/// How the last replica counts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Full,
    /// A quorum needs a majority of the others.
    Narrow,
    /// So, and a unanimous election does without it.
    Excused,
}

const RULES: [Rule; 3] = [Rule::Full, Rule::Narrow, Rule::Excused];

#[derive(Clone)]
struct Protocol {
    replicas: usize,
    /// After the first, which replica 0 has already won.
    campaigns: usize,
    restarts: u8,
    /// The length past which a leader appends only its first entry.
    entries: u8,
    has_outsider: bool,
    /// The rule of the first entry, if leaders may change it.
    first_rule: Option<Rule>,
    /// Any number of disks may be lost, but the only unanimous elections are those that need no sweep.
    has_no_sweep: bool,
    without: Vec<Guard>,
}

/// The terms of a log's entries, each times four and plus its rule, padded with zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([u8; 8]);

impl Log {
    fn len(self) -> u8 {
        self.0.iter().take_while(|&&term| term != 0).count() as u8
    }

    /// The last term and the length, by which logs are compared.
    fn end(self) -> (u8, u8) {
        (self.0.into_iter().fold(0, u8::max) / 4, self.len())
    }

    fn rule(self) -> Rule {
        RULES[self.len().checked_sub(1).map_or(0, |last| self.0[usize::from(last)] % 4) as usize]
    }

    fn prefix(mut self, len: u8) -> Self {
        self.0[len.into()..].fill(0);
        self
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.prefix(prefix.len()) == prefix
    }

    fn push(&mut self, term: u8, rule: Rule) {
        self.0[usize::from(self.len())] = 4 * term + rule as u8;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Log,
    sure: bool,
    /// It has lost data, and has not been sure since. Only the fault budget sees this.
    damaged: bool,
    /// It has been sure since it started. Kept only where it matters.
    intact: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Campaign {
    candidate: usize,
    term: u8,
    unanimous: bool,
    /// The end of the candidate's log when it asked for votes.
    offer: (u8, u8),
    log: Log,
    has_won: bool,
    /// Its candidate has restarted or entered a later term.
    is_over: bool,
    commit: u8,
    peers: [Peer; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    has_voted: bool,
    /// It still runs the start that a unanimous campaign fixed.
    is_elector: bool,
    was_intact: bool,
    /// Where the marker for its current start is, or 0.
    marker: u8,
    /// The most that any of its starts has acknowledged while sure.
    acknowledged: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; MAX_REPLICAS],
    campaigns: Vec<Campaign>,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stand {
        candidate: usize,
        term: u8,
        unanimous: bool,
    },
    Vote {
        campaign: usize,
        voter: usize,
    },
    /// For a unanimous winner, this is the host's confirmation.
    Win {
        campaign: usize,
    },
    /// The entry is also the marker of every replica that is unsure.
    Append {
        campaign: usize,
        rule: Rule,
    },
    Replicate {
        campaign: usize,
        follower: usize,
        len: u8,
    },
    Restart {
        replica: usize,
        term: u8,
        len: u8,
    },
}

impl State {
    fn enter_term(&mut self, id: usize, term: u8) {
        if self.replicas[id].term < term {
            self.replicas[id].term = term;
            self.end_campaigns_of(id);
        }
    }

    fn end_campaigns_of(&mut self, id: usize) {
        self.campaigns.iter_mut().for_each(|it| it.is_over |= it.candidate == id);
    }

    fn make_sure(&mut self, id: usize) {
        (self.replicas[id].sure, self.replicas[id].damaged) = (true, false);
    }

    fn winners_agree(&self) -> bool {
        let winners = || self.campaigns.iter().enumerate().filter(|(_, it)| it.has_won);
        winners().all(|(a, earlier)| {
            let later = winners().filter(|&(b, later)| a != b && later.term >= earlier.term);
            later.map(|(_, later)| later).all(|later| {
                later.term > earlier.term
                    && later.log.starts_with(earlier.log.prefix(earlier.commit))
            })
        })
    }
}

impl Protocol {
    fn has(&self, guard: Guard) -> bool {
        !self.without.contains(&guard)
    }

    fn is_majority(&self, rule: Rule, peers: &[Peer], agrees: impl Fn(&Peer) -> bool) -> bool {
        let is_narrow = rule != Rule::Full && self.has(Guard::ExcusedDoesNotCount);
        let counted = self.replicas - usize::from(is_narrow);
        2 * peers[..counted].iter().filter(|peer| agrees(peer)).count() > counted
    }

    /// Merges states that differ only in what no later step can see.
    fn forget_details(&self, state: &mut State) {
        let votes_linger = !self.has(Guard::OneVoteATerm) || !self.has(Guard::RepliesNameTheStart);
        state.replicas.iter_mut().for_each(|it| it.intact |= it.sure && self.has_no_sweep);
        for it in &mut state.campaigns {
            for (peer, replica) in it.peers.iter_mut().zip(&state.replicas) {
                peer.has_voted &= votes_linger || !(it.has_won || it.is_over);
                peer.was_intact = false;
                if it.is_over || peer.acknowledged <= it.commit {
                    peer.acknowledged = 0;
                }
                if replica.sure || (it.is_over && peer.marker > it.commit) {
                    peer.marker = 0;
                }
            }
        }
        state.campaigns.sort_by_key(|it| (it.term, it.candidate));
    }

    fn stand(&self, state: &mut State, candidate: usize, term: u8, unanimous: bool) -> Option<()> {
        let log = state.campaigns[0].log;
        let outsider = Replica { term: 1, log, sure: true, ..Replica::default() };
        let replica = *state.replicas.get(candidate).unwrap_or(&outsider);
        require(term > replica.term && (unanimous || replica.sure))?;
        let mut peers = [Peer { is_elector: unanimous, ..Peer::default() }; MAX_REPLICAS];
        if unanimous {
            peers
                .iter_mut()
                .zip(&state.replicas)
                .for_each(|(peer, it)| peer.was_intact = it.intact);
            peers[self.replicas - 1].is_elector =
                replica.log.rule() != Rule::Excused || candidate == self.replicas - 1;
            let meets_every_quorum = replica.log.rule() == Rule::Excused
                && !self.is_majority(Rule::Excused, &peers, |peer| !peer.was_intact);
            require(
                !self.has_no_sweep || meets_every_quorum || !self.has(Guard::IntactMeetEveryQuorum),
            )?;
        }
        for earlier in
            state.campaigns.iter().filter(|it| (it.candidate, it.term) == (candidate, term))
        {
            require(candidate != OUTSIDER)?;
            if !self.has(Guard::RepliesNameTheStart) {
                peers
                    .iter_mut()
                    .zip(earlier.peers)
                    .for_each(|(new, old)| new.has_voted = old.has_voted);
            }
        }
        if candidate != OUTSIDER {
            self.cast_vote(state, candidate, term, unanimous);
            peers[candidate].has_voted = true;
        }
        let (log, offer) = (replica.log, replica.log.end());
        let campaign =
            Campaign { candidate, term, unanimous, offer, log, peers, ..Campaign::default() };
        state.campaigns.push(campaign);
        Some(())
    }

    fn vote(&self, state: &mut State, campaign: usize, voter: usize) -> Option<()> {
        let Campaign { candidate, term, unanimous, offer, peers, .. } = state.campaigns[campaign];
        let replica = state.replicas[voter];
        let chose_it_before = state.campaigns.iter().any(|it| {
            (it.candidate, it.term) == (candidate, replica.term) && it.peers[voter].has_voted
        });
        let may_repeat = term == replica.term && chose_it_before && !self.has(Guard::OneVoteATerm);
        let may_vote = if unanimous { peers[voter].is_elector } else { replica.sure };
        require(voter != candidate && may_vote && offer >= replica.log.end())?;
        require(term > replica.term || may_repeat)?;
        self.cast_vote(state, voter, term, unanimous);
        state.campaigns[campaign].peers[voter].has_voted = true;
        Some(())
    }

    fn cast_vote(&self, state: &mut State, voter: usize, term: u8, unanimous: bool) {
        state.enter_term(voter, term);
        state.replicas[voter].sure &= !(unanimous && self.has(Guard::VotingGivesUpSureness));
    }

    fn win(&self, state: &mut State, campaign: usize) -> Option<()> {
        let Campaign { candidate, unanimous, has_won, is_over, peers, log, .. } =
            state.campaigns[campaign];
        let electors = self.replicas - usize::from(log.rule() == Rule::Excused);
        let has_all = peers[..electors].iter().all(|peer| peer.has_voted);
        let has_enough =
            has_all || (!unanimous && self.is_majority(log.rule(), &peers, |peer| peer.has_voted));
        require(has_enough && !has_won && !is_over)?;
        for id in (0..self.replicas).filter(|&id| peers[id].is_elector) {
            if id == candidate || !self.has(Guard::SureOnlyWithFirstEntry) {
                state.make_sure(id);
            }
        }
        state.campaigns[campaign].has_won = true;
        self.extend_log(state, campaign, log.rule());
        Some(())
    }

    fn append(&self, state: &mut State, campaign: usize, rule: Rule) -> Option<()> {
        let it = &mut state.campaigns[campaign];
        if rule != it.log.rule() {
            let is_same = |len| it.log.prefix(len).rule() == it.log.rule();
            let is_settled = it.commit > it.offer.1 && (it.commit..it.log.len()).all(is_same);
            require(self.first_rule.is_some() && (is_settled || !self.has(Guard::OneStepAtATime)))?;
            require(match (it.log.rule(), rule) {
                (Rule::Full, Rule::Excused) => !self.has(Guard::NarrowBeforeExcusing),
                (Rule::Excused, Rule::Full) => !self.has(Guard::RecallBeforeWidening),
                _ => true,
            })?;
        }
        require(it.has_won && !it.is_over && it.log.len() < self.entries)?;
        for (peer, replica) in it.peers.iter_mut().zip(&state.replicas[..self.replicas]) {
            if !replica.sure && peer.marker == 0 {
                peer.marker = it.log.len() + 1;
            }
        }
        self.extend_log(state, campaign, rule);
        Some(())
    }

    fn extend_log(&self, state: &mut State, campaign: usize, rule: Rule) {
        let it = &mut state.campaigns[campaign];
        it.log.push(it.term, rule);
        if it.candidate != OUTSIDER {
            state.replicas[it.candidate].log = it.log;
            it.peers[it.candidate].acknowledged = it.log.len();
        }
    }

    fn replicate(
        &self,
        state: &mut State,
        campaign: usize,
        follower: usize,
        len: u8,
    ) -> Option<()> {
        let mut it = state.campaigns[campaign];
        require(
            it.has_won && follower != it.candidate && state.replicas[follower].term <= it.term,
        )?;
        state.enter_term(follower, it.term);
        state.end_campaigns_of(follower);
        if !state.replicas[follower].log.starts_with(it.log.prefix(len)) {
            state.replicas[follower].log = it.log.prefix(len);
        }
        let (peer, first) = (it.peers[follower], it.offer.1 + 1);
        let is_admitted = (peer.is_elector && len >= first)
            || (1..=it.commit.min(len)).contains(&peer.marker)
            || (len == it.log.len() && !it.is_over && !self.has(Guard::Marker));
        if is_admitted {
            state.make_sure(follower);
        }
        if state.replicas[follower].sure && !it.is_over && len >= first {
            it.peers[follower].acknowledged = peer.acknowledged.max(len);
            if self.is_majority(it.log.rule(), &it.peers, |peer| peer.acknowledged >= len) {
                it.commit = it.commit.max(len);
            }
            state.campaigns[campaign] = it;
        }
        Some(())
    }

    fn restart(&self, state: &mut State, id: usize, term: u8, len: u8) -> Option<()> {
        let old = state.replicas[id];
        let log = old.log.prefix(len);
        let damaged = old.damaged || (term, log) != (old.term, old.log);
        state.replicas[id] =
            Replica { term, log, sure: !self.has(Guard::StartsAreUnsure), damaged, intact: false };
        let is_minority = 2 * state.replicas.iter().filter(|it| it.damaged).count() < self.replicas;
        require(
            term >= log.end().0
                && (is_minority || self.has_no_sweep || !self.has(Guard::MinorityOfDisks)),
        )?;
        state.restarts += 1;
        state.end_campaigns_of(id);
        for campaign in &mut state.campaigns {
            let (is_open, peer) = (!campaign.has_won, &mut campaign.peers[id]);
            peer.marker = 0;
            // Without fixed starts, a new start is an elector if it has yet to vote.
            peer.is_elector &= is_open && !peer.has_voted && !self.has(Guard::StartsFixedFirst);
        }
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    /// Replica 0 leads term 1, and all hold its first entry.
    fn init_states(&self) -> Vec<State> {
        let mut log = Log::default();
        log.push(1, self.first_rule.unwrap_or(Rule::Full));
        let replicas =
            [Replica { term: 1, log, sure: true, damaged: false, intact: self.has_no_sweep };
                MAX_REPLICAS];
        let peers = [Peer { acknowledged: 1, ..Peer::default() }; MAX_REPLICAS];
        let first =
            Campaign { term: 1, log, has_won: true, commit: 1, peers, ..Campaign::default() };
        vec![State { replicas, campaigns: vec![first], restarts: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let ids = 0..self.replicas;
        let terms =
            (2..=self.campaigns as u8 + 1).filter(|_| state.campaigns.len() <= self.campaigns);
        for term in terms {
            let stand = |candidate, unanimous| Step::Stand { candidate, term, unanimous };
            steps.extend(ids.clone().flat_map(|id| [stand(id, false), stand(id, true)]));
            steps.extend(self.has_outsider.then(|| stand(OUTSIDER, false)));
        }
        for (campaign, it) in state.campaigns.iter().enumerate() {
            steps.push(Step::Win { campaign });
            steps.extend(RULES.map(|rule| Step::Append { campaign, rule }));
            for id in ids.clone() {
                steps.push(Step::Vote { campaign, voter: id });
                let lens = (0..=it.log.len()).filter(|_| it.has_won);
                steps.extend(lens.map(|len| Step::Replicate { campaign, follower: id, len }));
            }
        }
        for replica in ids.filter(|_| state.restarts < self.restarts) {
            let Replica { term, log, .. } = state.replicas[replica];
            for term in 0..=term {
                steps.extend((0..=log.len()).map(|len| Step::Restart { replica, term, len }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut after = before.clone();
        let state = &mut after;
        match step {
            Step::Stand { candidate, term, unanimous } => {
                self.stand(state, candidate, term, unanimous)
            }
            Step::Vote { campaign, voter } => self.vote(state, campaign, voter),
            Step::Win { campaign } => self.win(state, campaign),
            Step::Append { campaign, rule } => self.append(state, campaign, rule),
            Step::Replicate { campaign, follower, len } => {
                self.replicate(state, campaign, follower, len)
            }
            Step::Restart { replica, term, len } => self.restart(state, replica, term, len),
        }?;
        self.forget_details(&mut after);
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| state.winners_agree())]
    }
}

const SAFETY: &str = "one leader a term, and each holds every earlier commit";

const SMALL: Protocol = Protocol {
    replicas: 3,
    campaigns: 2,
    restarts: 1,
    entries: 2,
    has_outsider: true,
    first_rule: None,
    has_no_sweep: false,
    without: Vec::new(),
};

/// The shortest schedule that breaks safety, give or take the order of threads.
fn violation(protocol: Protocol) -> Option<Vec<Step>> {
    let without = protocol.without.clone();
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = protocol.checker().threads(threads).spawn_bfs().join();
    let steps = checker.discovery(SAFETY).map(|path| path.into_actions());
    println!("without {without:?}: {} states, {steps:?}", checker.unique_state_count());
    steps
}

#[test]
fn the_protocol_is_safe() {
    assert_eq!(violation(sized(SMALL)), None);
}

fn sized(protocol: Protocol) -> Protocol {
    std::env::var("SIZE").map_or(protocol.clone(), |size| {
        let size: Vec<u8> = size.split(',').map(|number| number.parse().unwrap()).collect();
        let [replicas, campaigns, restarts, entries] = size[..] else {
            panic!("SIZE has four numbers")
        };
        Protocol {
            replicas: replicas.into(),
            campaigns: campaigns.into(),
            restarts,
            entries,
            ..protocol
        }
    })
}

fn excusing(first_rule: Rule, campaigns: usize, entries: u8, without: &[Guard]) -> Protocol {
    let (first_rule, without) = (Some(first_rule), without.to_vec());
    Protocol { has_outsider: false, first_rule, campaigns, entries, without, ..SMALL }
}

#[test]
fn excusing_a_replica_is_safe() {
    for rule in RULES {
        assert_eq!(violation(sized(excusing(rule, 1, 4, &[]))), None, "{rule:?}");
        assert_eq!(violation(sized(excusing(rule, 2, 2, &[]))), None, "{rule:?}");
    }
}

#[test]
fn each_guard_of_an_excuse_is_needed() {
    for (rule, campaigns, entries, guard) in [
        (Rule::Full, 2, 2, Guard::NarrowBeforeExcusing),
        (Rule::Excused, 1, 2, Guard::RecallBeforeWidening),
        (Rule::Excused, 1, 3, Guard::OneStepAtATime),
        (Rule::Excused, 1, 2, Guard::ExcusedDoesNotCount),
    ] {
        assert!(violation(excusing(rule, campaigns, entries, &[guard])).is_some(), "{guard:?}");
    }
}

#[test]
fn electors_that_forgot_nothing_make_an_election_safe_whatever_the_others_lost() {
    let unswept = |without| Protocol {
        has_no_sweep: true,
        restarts: 2,
        ..excusing(Rule::Excused, 1, 4, without)
    };
    assert_eq!(violation(sized(unswept(&[]))), None);
    assert!(violation(unswept(&[Guard::IntactMeetEveryQuorum])).is_some());
}

#[test]
fn each_guard_is_needed() {
    for guard in [
        Guard::StartsAreUnsure,
        Guard::Marker,
        Guard::OneVoteATerm,
        Guard::RepliesNameTheStart,
        Guard::SureOnlyWithFirstEntry,
        Guard::VotingGivesUpSureness,
    ] {
        assert!(violation(Protocol { without: vec![guard], ..SMALL }).is_some(), "{guard:?}");
    }
}

/// At this size, giving up sureness hides the schedule. The scripted tests have one for five replicas.
#[test]
fn fixed_starts_are_needed_where_voters_stay_sure() {
    let fixed_group = |without| Protocol { has_outsider: false, without, ..SMALL };
    let mut without = vec![Guard::VotingGivesUpSureness];
    assert_eq!(violation(fixed_group(without.clone())), None);
    without.push(Guard::StartsFixedFirst);
    assert!(violation(fixed_group(without)).is_some());
}

#[test]
fn a_majority_of_lost_disks_loses_data() {
    let without = vec![Guard::MinorityOfDisks];
    assert!(violation(Protocol { restarts: 2, without, ..SMALL }).is_some());
}
