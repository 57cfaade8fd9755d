//! An exhaustive check of the restart protocol and of stability, apart from their implementation.
//!
//! The model allows more than the code does. Anyone may start either kind of campaign at any time
//! and in any higher term, so no timer or poll is trusted. There is no list of messages: a campaign
//! stays in the state for ever, and its requests and appends may act on any replica at any later
//! step, which covers loss, delay and repetition. An outsider stands for a removed replica, which
//! can campaign but is never asked to vote.
//!
//! Each entry has a [`Rule`], which says how the last replica counts. That stands for a joint membership.
//!
//! Lives are left out unless [`Protocol::lives`] says otherwise, so that the rest is safe without them.
//!
//! A backup is not a step. Each campaign notes every claim that a disk has ever made about its
//! entries, which covers a recovery from disks of any moments.
//!
//! Left out: unsynced writes, other membership changes, base checkpoints, liveness, and rollback to entries
//! that were since overwritten.
//!
//! `SIZE=replicas,campaigns,restarts,entries cargo test --release -p quorate-consensus --test model
//! safe -- --nocapture` checks a larger size.

mod lives;
mod stability;

use lives::Lives;
use stateright::{Checker, Model, Property};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_REPLICAS: usize = 5;
const MAX_TERMS: usize = 4;
const OUTSIDER: usize = MAX_REPLICAS;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Guard {
    StartsAreUnsure,
    Marker,
    StartsFixedFirst,
    OneVoteATerm,
    RepliesNameTheStart,
    SureOnlyWithFirstEntry,
    VotingGivesUpSureness,
    MinorityOfDisks,
    VotesWithinItsLife,
    FollowsWithinItsLife,
    // Those from here on are of stability.
    WinnerDropsTail,
    IntactQuorumKeepsTail,
    AcceptedByAll,
    RecordedByMajority,
    AcceptsOnlyWhileSure,
    AcceptsOnlyFirstHand,
    ClaimsOfOlderTermsStay,
    SureOnlyWithRecord,
    WinnerRecordsFirst,
    JointTakesTwoRounds,
    RecordRidesWithRule,
    AcceptancesCountFromRule,
    FindsOnlyWhatIsChosen,
}

/// How the last replica counts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Full,
    /// A quorum needs a majority of the others.
    Narrow,
}

const RULES: [Rule; 2] = [Rule::Full, Rule::Narrow];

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
    /// If not, a commit is stable and no tail is dropped. That takes a tenth of the states.
    has_claims: bool,
    lives: Lives,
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

    /// How much of this log an entry stands for.
    fn reach(self, (term, len): (u8, u8)) -> u8 {
        (1..=len).rfind(|&at| self.0[usize::from(at - 1)] / 4 == term).unwrap_or(0)
    }

    /// The first entry from which on its last rule has held.
    fn rule_begins(self) -> u8 {
        1 + (1..self.len()).rfind(|&len| self.prefix(len).rule() != self.rule()).unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Log,
    /// How much of its log it has recorded as committed.
    recorded: u8,
    /// For each term, how much it claims to have accepted from that term's leader.
    accepted: [u8; MAX_TERMS + 1],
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
    /// It was unanimous with no intact quorum, so its host doubts all that came before.
    is_recovery: bool,
    /// Where its first entry is.
    first: u8,
    /// What it knew to be committed before that entry.
    proven: u8,
    commit: u8,
    stable: u8,
    /// For each entry that changed the rule, the commit that is sent and written along with it.
    rides: [u8; 8],
    /// How much of its log a recovery from some old disks would keep.
    restorable: u8,
    /// Its life ended before the first step.
    is_dead: bool,
    /// It is dead, and yet has been answered by a sure follower, which would confirm its reads.
    is_echoed: bool,
    peers: [Peer; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    has_voted: bool,
    /// It still runs the start that a unanimous campaign fixed.
    is_elector: bool,
    /// Where the marker for its current start is, or 0.
    marker: u8,
    /// The most that any of its starts has acknowledged while sure.
    acknowledged: u8,
    /// The most that any of its starts has said that it recorded.
    recorded: u8,
    /// The most that its disk has ever claimed to have accepted in this term.
    claimed: u8,
    /// One bit for each of the candidate's entries that its vote claimed to have accepted.
    vouches_for: u8,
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
        tells_commit: bool,
    },
    /// The leader records its own commit.
    Record {
        campaign: usize,
    },
    /// A follower finds from the others' claims that so much is committed, and records it.
    Find {
        campaign: usize,
        follower: usize,
        len: u8,
    },
    Restart {
        replica: usize,
        term: u8,
        len: u8,
        keeps_record: bool,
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
        let replica = &mut self.replicas[id];
        (replica.sure, replica.intact, replica.damaged) = (true, true, false);
    }

    fn forget_claims(&mut self) {
        for it in &mut self.replicas {
            (it.recorded, it.accepted) = Default::default();
        }
        for it in &mut self.campaigns {
            (it.proven, it.restorable, it.is_recovery, it.rides) = Default::default();
            it.peers
                .iter_mut()
                .for_each(|it| (it.claimed, it.recorded, it.vouches_for) = (0, 0, 0));
        }
    }

    /// Whether `holds` is true of each winner and each that came no earlier.
    fn winners_agree(&self, holds: impl Fn(&Campaign, &Campaign) -> bool) -> bool {
        let winners =
            || self.campaigns.iter().enumerate().filter(|(_, it)| it.has_won && !it.is_dead);
        winners().all(|(a, earlier)| {
            let later = winners().filter(|&(b, later)| a != b && later.term >= earlier.term);
            later.map(|(_, later)| later).all(|later| holds(earlier, later))
        })
    }

    fn is_safe(&self) -> bool {
        self.keeps_what_is_stable() && self.keeps_what_is_restorable() && self.heeds_no_dead_life()
    }

    fn keeps_what_is_stable(&self) -> bool {
        self.winners_agree(|earlier, later| {
            later.term > earlier.term && later.log.starts_with(earlier.log.prefix(earlier.stable))
        })
    }

    /// Only a recovery, whose host doubts the past, may drop what old disks could bring back.
    fn keeps_what_is_restorable(&self) -> bool {
        self.winners_agree(|earlier, later| {
            let doubts = |it: &Campaign| {
                it.is_recovery
                    && it.term > earlier.term
                    && later.log.reach((it.term, later.log.len())) > 0
            };
            later.log.starts_with(earlier.log.prefix(earlier.restorable))
                || self.campaigns.iter().any(doubts)
        })
    }
}

impl Protocol {
    fn has(&self, guard: Guard) -> bool {
        !self.without.contains(&guard) && (self.has_claims || guard < Guard::WinnerDropsTail)
    }

    fn is_majority<T>(&self, rule: Rule, peers: &[T], agrees: impl Fn(&T) -> bool) -> bool {
        let counted = self.replicas - usize::from(rule == Rule::Narrow);
        2 * peers[..counted].iter().filter(|peer| agrees(peer)).count() > counted
    }

    fn reached_by_majority(&self, it: &Campaign, reached: impl Fn(&Peer) -> u8) -> u8 {
        let is_common =
            |len: &u8| self.is_majority(it.log.rule(), &it.peers, |peer| reached(peer) >= *len);
        it.peers.iter().map(&reached).filter(is_common).max().unwrap_or(0)
    }

    /// Merges states that differ only in what no later step can see.
    fn forget_details(&self, state: &mut State) {
        let votes_linger = !self.has(Guard::OneVoteATerm) || !self.has(Guard::RepliesNameTheStart);
        state.replicas.iter_mut().for_each(|it| it.intact &= self.has_claims);
        for it in &mut state.campaigns {
            for (peer, replica) in it.peers.iter_mut().zip(&state.replicas) {
                peer.has_voted &= votes_linger || !(it.has_won || it.is_over);
                for count in [&mut peer.acknowledged, &mut peer.recorded] {
                    *count *= u8::from(!it.is_over && *count > it.stable);
                }
                peer.claimed *= u8::from(peer.claimed > it.restorable);
                if it.has_won || it.is_over {
                    peer.vouches_for = 0;
                }
                if (replica.sure && !it.is_dead) || (it.is_over && peer.marker > it.commit) {
                    peer.marker = 0;
                }
            }
        }
        if !self.has_claims {
            state.forget_claims();
        }
        for it in &mut state.replicas {
            it.accepted.iter_mut().for_each(|len| *len *= u8::from(*len > it.recorded));
        }
        state.campaigns.sort_by_key(|it| (it.term, it.candidate));
    }

    fn stand(&self, state: &mut State, candidate: usize, term: u8, unanimous: bool) -> Option<()> {
        let log = state.campaigns.iter().find(|it| it.is_dead).unwrap_or(&state.campaigns[0]).log;
        let outsider = Replica { term: log.end().0, log, sure: true, ..Replica::default() };
        let replica = *state.replicas.get(candidate).unwrap_or(&outsider);
        require(term > replica.term && (unanimous || replica.sure))?;
        let mut peers = [Peer { is_elector: unanimous, ..Peer::default() }; MAX_REPLICAS];
        let is_recovery =
            unanimous && !self.is_majority(Rule::Full, &state.replicas, |it| it.intact);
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
        let (log, offer, proven) = (replica.log, replica.log.end(), replica.recorded);
        let mut campaign = Campaign {
            candidate,
            term,
            unanimous,
            offer,
            log,
            proven,
            is_recovery,
            peers,
            ..Default::default()
        };
        if candidate != OUTSIDER {
            self.cast_vote(state, &mut campaign, candidate);
        }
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
        let is_foreign = self.is_foreign(state, voter, state.campaigns[campaign].log);
        let is_sure = replica.sure && !(is_foreign && self.has(Guard::VotesWithinItsLife));
        let may_vote = if unanimous { peers[voter].is_elector } else { is_sure };
        require(voter != candidate && may_vote && offer >= replica.log.end())?;
        require(term > replica.term || may_repeat)?;
        let mut it = state.campaigns[campaign];
        self.cast_vote(state, &mut it, voter);
        state.campaigns[campaign] = it;
        Some(())
    }

    fn cast_vote(&self, state: &mut State, it: &mut Campaign, voter: usize) {
        state.enter_term(voter, it.term);
        let (replica, peer) = (&mut state.replicas[voter], &mut it.peers[voter]);
        replica.sure &= !(it.unanimous && self.has(Guard::VotingGivesUpSureness));
        peer.has_voted = true;
        if it.unanimous {
            it.proven = it.proven.max(it.log.reach(replica.log.prefix(replica.recorded).end()));
            for (at, &term) in it.log.0.map(|entry| entry / 4).iter().enumerate() {
                peer.vouches_for |=
                    u8::from(usize::from(replica.accepted[usize::from(term)]) > at) << at;
            }
        }
    }

    /// Notes on its disk that `id` has the first `len` entries of a campaign.
    fn accept(&self, state: &mut State, campaign: usize, id: usize, len: u8) {
        let (leader, Some(replica)) = (state.campaigns[campaign], state.replicas.get_mut(id))
        else {
            return;
        };
        if !replica.sure && self.has(Guard::AcceptsOnlyWhileSure) {
            return;
        }
        for it in state.campaigns.iter_mut().filter(|it| it.has_won) {
            let len = leader.log.reach((it.term, len));
            if len == 0 || (it.term != leader.term && self.has(Guard::AcceptsOnlyFirstHand)) {
                continue;
            }
            let term = usize::from(it.term);
            if !self.has(Guard::ClaimsOfOlderTermsStay) {
                replica.accepted[..term].fill(0);
            }
            replica.accepted[term] = replica.accepted[term].max(len);
            it.peers[id].claimed = it.peers[id].claimed.max(len);
            let is_chosen = |len: &u8| {
                self.is_majority(it.log.prefix(*len).rule(), &it.peers, |it| it.claimed >= *len)
            };
            it.restorable = it.restorable.max((it.first..=len).rfind(is_chosen).unwrap_or(0));
        }
    }

    fn count_acknowledgements(&self, it: &mut Campaign) {
        it.commit = it.commit.max(self.reached_by_majority(it, |peer| peer.acknowledged));
        let peers = it.peers[..self.replicas].iter();
        let accepted = match self.has(Guard::AcceptedByAll) {
            true => peers.clone().map(|peer| peer.acknowledged).min().unwrap(),
            false => it.commit,
        };
        let is_full = it.log.rule() == Rule::Full || !self.has(Guard::JointTakesTwoRounds);
        let is_of_rule =
            accepted >= it.log.rule_begins() || !self.has(Guard::AcceptancesCountFromRule);
        let accepted = if is_full && is_of_rule { accepted } else { 0 };
        let recorded = match self.has(Guard::RecordedByMajority) {
            true => self.reached_by_majority(it, |peer| peer.recorded),
            false => peers.map(|peer| peer.recorded).max().unwrap(),
        };
        it.stable = it.stable.max(accepted).max(recorded);
        it.restorable = it.restorable.max(it.commit);
    }

    fn record(&self, state: &mut State, campaign: usize) -> Option<()> {
        let it = &mut state.campaigns[campaign];
        let replica = state.replicas.get_mut(it.candidate).filter(|_| it.has_won && !it.is_over)?;
        (replica.recorded, it.peers[it.candidate].recorded) = (it.commit, it.commit);
        self.count_acknowledgements(it);
        Some(())
    }

    /// What a majority has ever claimed is part of `restorable`, and a claim may be heard however late.
    fn find(&self, state: &mut State, campaign: usize, follower: usize, len: u8) -> Option<()> {
        let (it, replica) = (&mut state.campaigns[campaign], &mut state.replicas[follower]);
        let follows = follower != it.candidate && replica.term == it.term && replica.sure;
        let is_chosen = len <= it.restorable || !self.has(Guard::FindsOnlyWhatIsChosen);
        require(self.has_claims && follows && is_chosen && len >= it.first)?;
        require(len > replica.recorded && replica.log.starts_with(it.log.prefix(len)))?;
        replica.recorded = len;
        it.restorable = it.restorable.max(len);
        if !it.is_over {
            it.peers[follower].recorded = it.peers[follower].recorded.max(len);
            self.count_acknowledgements(it);
        }
        Some(())
    }

    fn win(&self, state: &mut State, campaign: usize) -> Option<()> {
        let Campaign { candidate, unanimous, has_won, is_over, peers, log, .. } =
            state.campaigns[campaign];
        let has_all = peers[..self.replicas].iter().all(|peer| peer.has_voted);
        let has_enough =
            has_all || (!unanimous && self.is_majority(log.rule(), &peers, |peer| peer.has_voted));
        require(has_enough && !has_won && !is_over)?;
        // It yields to its voters' life, which is the later by the host's record.
        require(!(unanimous && state.is_of_dead_life(log)))?;
        for id in (0..self.replicas).filter(|&id| peers[id].is_elector) {
            if id == candidate || !self.has(Guard::SureOnlyWithFirstEntry) {
                state.make_sure(id);
            }
        }
        let it = &mut state.campaigns[campaign];
        if unanimous {
            let is_chosen = |len: &u8| {
                self.is_majority(log.rule(), &peers, |peer| peer.vouches_for >> (len - 1) & 1 == 1)
            };
            it.proven =
                it.proven.max((log.rule_begins()..=log.len()).rfind(is_chosen).unwrap_or(0));
            let may_drop = it.is_recovery || !self.has(Guard::IntactQuorumKeepsTail);
            if may_drop && self.has(Guard::WinnerDropsTail) {
                it.log = log.prefix(it.proven);
            }
            if self.has(Guard::WinnerRecordsFirst) {
                state.replicas[candidate].recorded = it.proven;
            }
        }
        (it.has_won, it.first, it.commit) = (true, it.log.len() + 1, it.proven);
        self.extend_log(state, campaign, if unanimous { Rule::Full } else { log.rule() });
        Some(())
    }

    fn append(&self, state: &mut State, campaign: usize, rule: Rule) -> Option<()> {
        let it = &mut state.campaigns[campaign];
        if rule != it.log.rule() {
            let is_same = |len| it.log.prefix(len).rule() == it.log.rule();
            let is_settled = it.commit >= it.first && (it.commit..it.log.len()).all(is_same);
            require(self.first_rule.is_some() && is_settled)?;
        }
        require(it.has_won && !it.is_over && it.log.len() < self.entries)?;
        for (peer, replica) in it.peers.iter_mut().zip(&state.replicas[..self.replicas]) {
            if (!replica.sure || it.is_dead) && peer.marker == 0 {
                peer.marker = it.log.len() + 1;
            }
        }
        self.extend_log(state, campaign, rule);
        Some(())
    }

    fn extend_log(&self, state: &mut State, campaign: usize, rule: Rule) {
        let it = &mut state.campaigns[campaign];
        if rule != it.log.rule() && self.has(Guard::RecordRidesWithRule) {
            it.rides[usize::from(it.log.len())] = it.commit;
            state
                .replicas
                .get_mut(it.candidate)
                .into_iter()
                .for_each(|own| own.recorded = it.commit);
        }
        it.log.push(it.term, rule);
        if it.candidate != OUTSIDER {
            state.replicas[it.candidate].log = it.log;
            it.peers[it.candidate].acknowledged = it.log.len();
        }
        let (candidate, len) = (it.candidate, it.log.len());
        if !self.has(Guard::WinnerDropsTail) {
            it.restorable = len;
        }
        self.accept(state, campaign, candidate, len);
    }

    fn replicate(
        &self,
        state: &mut State,
        campaign: usize,
        follower: usize,
        len: u8,
        tells_commit: bool,
    ) -> Option<()> {
        let it = state.campaigns[campaign];
        require(
            it.has_won && follower != it.candidate && state.replicas[follower].term <= it.term,
        )?;
        state.enter_term(follower, it.term);
        state.end_campaigns_of(follower);
        if self.is_foreign(state, follower, it.log) && self.has(Guard::FollowsWithinItsLife) {
            let (replica, peer) = (&mut state.replicas[follower], it.peers[follower]);
            let may_join = peer.is_elector || (1..=it.commit).contains(&peer.marker);
            // One that is being filled has come only as far as the leader's earlier lives.
            if !may_join && !it.log.starts_with(replica.log) {
                return Some(());
            }
            replica.sure = false;
        }
        let replica = &mut state.replicas[follower];
        if !replica.log.starts_with(it.log.prefix(len)) {
            replica.recorded = it.log.reach(replica.log.prefix(replica.recorded).end()).min(len);
            replica.log = it.log.prefix(len);
        }
        let at_least = it.rides[..len.into()].iter().fold(it.proven, |a, b| a.max(*b));
        let commit = if tells_commit { it.commit } else { at_least };
        replica.recorded = replica.recorded.max(commit.min(len));
        let (peer, recorded) = (it.peers[follower], replica.recorded.min(it.commit).min(len));
        let has_record = |len| recorded >= len || !self.has(Guard::SureOnlyWithRecord);
        let is_admitted = (peer.is_elector && len >= it.first && has_record(it.proven))
            || ((1..=it.commit.min(len)).contains(&peer.marker) && has_record(peer.marker))
            || (len == it.log.len() && !it.is_over && !self.has(Guard::Marker));
        if is_admitted {
            state.make_sure(follower);
        }
        self.accept(state, campaign, follower, len);
        let (it, is_sure) = (&mut state.campaigns[campaign], state.replicas[follower].sure);
        it.is_echoed |= it.is_dead && is_sure;
        if !it.is_over {
            if is_sure && len >= it.first {
                it.peers[follower].acknowledged = peer.acknowledged.max(len);
            }
            it.peers[follower].recorded = peer.recorded.max(recorded);
            self.count_acknowledgements(it);
        }
        Some(())
    }

    fn restart(
        &self,
        state: &mut State,
        id: usize,
        term: u8,
        len: u8,
        keeps_record: bool,
    ) -> Option<()> {
        let old = state.replicas[id];
        let log = old.log.prefix(len);
        // A write is atomic, so an entry that stays keeps the record that rode with it.
        let rode =
            state.campaigns.iter().flat_map(|it| &it.rides[..log.reach((it.term, len)).into()]);
        let recorded = old.recorded.min(if keeps_record { len } else { *rode.max().unwrap_or(&0) });
        let accepted = std::array::from_fn(|term| log.reach((term as u8, old.accepted[term])));
        let damaged = old.damaged || (term, log, recorded) != (old.term, old.log, old.recorded);
        let sure = !self.has(Guard::StartsAreUnsure);
        state.replicas[id] = Replica { term, log, recorded, accepted, sure, intact: sure, damaged };
        let is_minority = 2 * state.replicas.iter().filter(|it| it.damaged).count() < self.replicas;
        require(term >= log.end().0 && (is_minority || !self.has(Guard::MinorityOfDisks)))?;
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

    /// Replica 0 leads term 1, and all have accepted its first entry. If that is enough, none has recorded it.
    fn init_states(&self) -> Vec<State> {
        let mut log = Log::default();
        log.push(1, self.first_rule.unwrap_or(Rule::Full));
        let mut replica = Replica { term: 1, log, sure: true, intact: true, ..Replica::default() };
        (replica.accepted[1], replica.recorded) = (1, u8::from(log.rule() != Rule::Full));
        let mut first = Campaign { term: 1, log, has_won: true, ..Campaign::default() };
        (first.first, first.commit, first.stable, first.restorable) = (1, 1, 1, 1);
        let campaigns = [first].into_iter().chain(self.lives.dead_leader()).collect();
        let state = State { replicas: [replica; MAX_REPLICAS], campaigns, restarts: 0 };
        // With nobody intact, a recovery takes fewer restarts to reach.
        let mut shaken = state.clone();
        shaken.replicas.iter_mut().for_each(|it| it.intact = !self.has_claims);
        vec![state, shaken]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let ids = 0..self.replicas;
        // Without claims, both values of a step's last flag lead to the same state.
        let of_claims = &[false, true][..1 + usize::from(self.has_claims)];
        let terms =
            (2..=self.campaigns as u8 + 1).filter(|_| state.campaigns.len() <= self.campaigns);
        for term in terms.filter(|term| !self.lives.is_dead_term(*term)) {
            let stand = |candidate, unanimous| Step::Stand { candidate, term, unanimous };
            steps.extend(ids.clone().flat_map(|id| [stand(id, false), stand(id, true)]));
            steps.extend(self.has_outsider.then(|| stand(OUTSIDER, false)));
        }
        for (campaign, it) in state.campaigns.iter().enumerate() {
            steps.extend([Step::Win { campaign }, Step::Record { campaign }]);
            steps.extend(RULES.map(|rule| Step::Append { campaign, rule }));
            for id in ids.clone() {
                steps.push(Step::Vote { campaign, voter: id });
                for len in (0..=it.log.len()).filter(|_| it.has_won) {
                    let step = |tells_commit| Step::Replicate {
                        campaign,
                        follower: id,
                        len,
                        tells_commit,
                    };
                    steps.extend(of_claims.iter().copied().map(step));
                    steps.extend(self.has_claims.then_some(Step::Find {
                        campaign,
                        follower: id,
                        len,
                    }));
                }
            }
        }
        for replica in ids.filter(|_| state.restarts < self.restarts) {
            let Replica { term, log, .. } = state.replicas[replica];
            for term in 0..=term {
                for len in 0..=log.len() {
                    let step = |keeps_record| Step::Restart { replica, term, len, keeps_record };
                    steps.extend(of_claims.iter().copied().map(step));
                }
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
            Step::Replicate { campaign, follower, len, tells_commit } => {
                self.replicate(state, campaign, follower, len, tells_commit)
            }
            Step::Record { campaign } => self.record(state, campaign),
            Step::Find { campaign, follower, len } => self.find(state, campaign, follower, len),
            Step::Restart { replica, term, len, keeps_record } => {
                self.restart(state, replica, term, len, keeps_record)
            }
        }?;
        self.forget_details(&mut after);
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| state.is_safe())]
    }
}

const SAFETY: &str = "one leader a term, and each holds what was stable, or could be restored";

const SMALL: Protocol = Protocol {
    replicas: 3,
    campaigns: 2,
    restarts: 1,
    entries: 2,
    has_outsider: true,
    first_rule: None,
    has_claims: false,
    lives: Lives::Ignored,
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

/// A unanimous winner's first entry goes back to the full rule, whatever its log ended in.
#[test]
fn changing_the_rule_is_safe() {
    for rule in RULES {
        for (campaigns, entries) in [(1, 4), (2, 2)] {
            let (has_outsider, first_rule) = (false, Some(rule));
            let protocol = Protocol { has_outsider, first_rule, campaigns, entries, ..SMALL };
            assert_eq!(violation(sized(protocol)), None, "{rule:?}");
        }
    }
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
