//! A page of a list: each entry is a read of its item, and whatever it leaves out needs a reason.

use super::Committee;
use crate::item::Item;
use crate::moment::Moment;
use crate::record::{
    Answer, Ask, Cause, Choice, Gap, ItemId, Key, List, Outcome, Page, Place, Upset,
};
use crate::violation::{Checked, breach, require};

impl Committee {
    pub(super) fn handle_page(
        &mut self,
        list: List,
        after: Option<Place>,
        page: &Page,
        moment: &Moment,
    ) -> Checked {
        let is_in_range = |place| Some(place) > after && page.next.is_none_or(|next| place <= next);
        let places = || page.entries.iter().map(|(place, _)| *place);
        let is_sorted = places().is_sorted_by(|one, other| one < other);
        require!(is_sorted && places().all(is_in_range), List, "the page is out of order");
        require!(page.next.is_none() || page.next > after, List, "the list does not move on");
        for ((_, id), view) in &page.entries {
            if self.item(*id).is_some() || moment.header.is_whole {
                self.on_item(*id, moment, |this| {
                    this.handle_item(*id, Ask::Item(*id), view, moment)
                })?;
                self.check_belongs(list, *id, view)?;
            }
        }
        page.gaps.iter().try_for_each(|gap| check_gap(gap, moment))?;
        for (id, item) in self.items() {
            let place = (item.terms.stamp, id);
            let is_listed = || page.entries.binary_search_by_key(&place, |entry| entry.0).is_ok();
            if item.accepted_by(moment.sent) && is_in_range(place) && !is_listed() {
                let excused = match list {
                    List::History => page.gaps.iter().any(|gap| may_lie_in(gap, item, moment)),
                    List::Inbox(key) if !self.surely_awaits(id, item, key, moment) => true,
                    List::Inbox(_) | List::Pending => self.may_have_ended(id, item, moment),
                };
                require!(excused, List, "it leaves out item {id:x}, with the gaps {:?}", page.gaps);
            }
        }
        self.offer_start(page.cursor, moment);
        Ok(())
    }

    fn check_belongs(&self, list: List, id: ItemId, view: &Answer) -> Checked {
        let (outcome, votes) = match view {
            Answer::Decision { tally, votes, .. } => (tally.outcome, votes),
            Answer::Proposal { outcome, votes, .. } => (*outcome, votes),
            _ => return Err(breach!(Protocol, "an entry is no item")),
        };
        require!(list == List::History || outcome == Outcome::Open, List, "{id:x} is not pending");
        if let List::Inbox(key) = list {
            let awaits = match self.proposals.get(&id) {
                Some(proposal) => proposal.awaits(key, votes),
                None => {
                    let has_voted =
                        votes.iter().any(|&(by, choice)| by == key && choice != Choice::Withdraw);
                    self.is_a_voter_on(id, key) && !has_voted
                }
            };
            require!(awaits, List, "{id:x} is not in this inbox");
        }
        Ok(())
    }

    fn is_a_voter_on(&self, decision: ItemId, key: Key) -> bool {
        self.decisions[&decision].jury.iter().any(|jury| jury.weight_of(key) > 0)
    }

    fn surely_awaits(&self, id: ItemId, item: &Item, key: Key, moment: &Moment) -> bool {
        match self.proposals.get(&id) {
            Some(proposal) => proposal.surely_awaits(key, moment.sent),
            None => self.is_a_voter_on(id, key) && !item.ballots.may_have_voted(key),
        }
    }

    fn may_have_ended(&self, id: ItemId, item: &Item, moment: &Moment) -> bool {
        let by_votes = || match self.proposals.get(&id) {
            Some(it) => {
                it.may_have_failed(moment)
                    || self.may_be_barred(it, true)
                    || self.chain.is_void()
                    || self.highest_possible() >= it.next.number
            }
            None => self.decisions[&id].may_be_decided().contains(&true),
        };
        item.held.end.is_some() || item.may_have_lapsed(moment) || by_votes()
    }
}

/// A gap must not be claimed for nothing, or a history could excuse itself from listing anything.
fn check_gap(gap: &Gap, moment: &Moment) -> Checked {
    let has_cause = match gap.cause {
        // It may date from before this history.
        _ if !moment.header.is_whole => true,
        Cause::Retention => moment.retention.is_some(),
        Cause::Loss => moment.upset_since(Upset::Loss, 0),
        Cause::Restart => moment.may_have_new_generation(0),
    };
    require!(has_cause, List, "nothing has happened to cause {gap:?}");
    Ok(())
}

/// Whether the gap covers the time at which `item` was opened, and it really may be gone.
fn may_lie_in(gap: &Gap, item: &Item, moment: &Moment) -> bool {
    let opened_by = item.accepted_at.unwrap_or(moment.at).saturating_add(moment.header.clock_error);
    let is_covered = gap.from <= opened_by && gap.until >= moment.earliest_reading(item.first_sent)
        || moment.upset_since(Upset::Clocks, item.first_sent);
    let is_lost = item.may_be_lost(moment) && (item.held.since.is_none() || moment.is_shaky());
    is_covered && (is_lost || item.may_be_dropped(moment))
}
