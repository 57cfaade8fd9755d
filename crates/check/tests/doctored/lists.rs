//! Pending lists, histories with their gaps, and the directory of committees.

use crate::story::*;
use quorate_check::Promise::{self, Durability, P1};
use quorate_check::record::{Outcome::*, *};

const OPEN: ItemId = 10;
const ENDED: ItemId = 20;

fn one() -> Epoch {
    epoch(1, &[1, 2, 3], 2, 2)
}

/// One decision has the vote of member 1, and another is approved.
fn story() -> Story {
    let mut story = Story::founded(&one());
    for item in [OPEN, ENDED] {
        story.open("", item, terms(1), opened(&one(), Open, 0));
        story.vote("", item, approve(1), voted(&one(), Open, 1));
    }
    story.vote("", ENDED, approve(2), voted(&one(), Approved, 2)).clone()
}

fn page(items: &[ItemId]) -> Page {
    let entry = |&item: &ItemId| match item {
        ENDED => ((0, item), decision(&one(), Approved, &[1, 2])),
        _ => ((0, item), decision(&one(), Open, &[1])),
    };
    Page {
        entries: items.iter().map(entry).collect(),
        next: None,
        cursor: (0, 0),
        gaps: Vec::new(),
    }
}

impl Story {
    fn list(&mut self, list: List, page: Page) -> &mut Self {
        self.ask("", Ask::List { list, after: None }, Answer::Page(Box::new(page)))
    }
}

#[test]
fn a_pending_list_holds_exactly_what_is_open() {
    story().list(List::Pending, page(&[OPEN])).passes();
    story().list(List::Pending, page(&[])).breaks_as(Promise::List, "leaves out");
    story().list(List::Pending, page(&[OPEN, ENDED])).breaks_as(Promise::List, "not pending");
    story().list(List::Pending, page(&[OPEN, 11])).breaks_as(Promise::Protocol, "never sent");
    story().wait(999).list(List::Pending, page(&[])).passes();
    story()
        .add(Fact::Voting { item: OPEN, vote: approve(3) })
        .list(List::Pending, page(&[]))
        .passes();
}

#[test]
fn an_inbox_lists_what_its_owner_can_still_vote_on() {
    for (owner, right, wrong) in [(2, &[OPEN][..], &[][..]), (1, &[], &[OPEN]), (9, &[], &[OPEN])] {
        story().list(List::Inbox(owner), page(right)).passes();
        story().list(List::Inbox(owner), page(wrong)).breaks(Promise::List);
    }
}

#[test]
fn an_entry_is_held_to_what_a_read_is() {
    let stale = Page { entries: vec![((0, OPEN), decision(&one(), Open, &[]))], ..page(&[]) };
    story().list(List::Pending, stale).breaks(Durability);
}

#[test]
fn pages_are_in_order_and_leave_nothing_between_them() {
    let second = |items| {
        let ask = Ask::List { list: List::History, after: Some((0, OPEN)) };
        story().ask("", ask, Answer::Page(Box::new(page(items)))).clone()
    };
    story().list(List::History, page(&[OPEN, ENDED])).passes();
    story().list(List::History, Page { next: Some((0, OPEN)), ..page(&[OPEN]) }).passes();
    second(&[ENDED]).passes();
    second(&[OPEN, ENDED]).breaks_as(Promise::List, "order");
    story().list(List::History, page(&[ENDED, OPEN])).breaks_as(Promise::List, "order");
    story().list(List::History, page(&[OPEN])).breaks_as(Promise::List, "leaves out");
}

#[test]
fn a_history_lacks_only_what_is_really_gone_and_says_so() {
    let lacking =
        |cause, until| Page { gaps: vec![Gap { from: 0, until, cause }], ..page(&[OPEN]) };
    let history = |story: &mut Story, page| story.list(List::History, page).clone();
    let old = || story().retain(60).wait(60).clone();
    history(&mut old(), lacking(Cause::Retention, 20 * SECOND)).passes();
    history(story().upset(Upset::Loss), lacking(Cause::Restart, 20 * SECOND)).passes();
    for wrong in [
        history(&mut old(), page(&[OPEN])),
        history(&mut old(), lacking(Cause::Retention, SECOND)),
        history(story().retain(60), lacking(Cause::Retention, 20 * SECOND)),
        history(story().upset(Upset::Loss), page(&[OPEN])),
        history(story().upset(Upset::Restart), lacking(Cause::Restart, 20 * SECOND)),
    ] {
        wrong.breaks_as(Promise::List, "leaves out");
    }
    for cause in [Cause::Retention, Cause::Loss, Cause::Restart] {
        history(&mut story(), lacking(cause, 0)).breaks_as(Promise::List, "to cause");
    }
}

#[test]
fn a_lost_winner_may_be_readable_and_yet_lie_in_a_gap() {
    let two = epoch(2, &[1, 2], 2, 2);
    let gaps = vec![Gap { from: 0, until: 20 * SECOND, cause: Cause::Loss }];
    let mut story = Story::founded(&one());
    story.rotate(0, &two, &[1, 2]).upset(Upset::Loss).read(0, proposal(&two, Executed, &[1, 2]));
    story.clone().list(List::History, page(&[])).breaks(Promise::List);
    story.list(List::History, Page { gaps, ..page(&[]) }).passes();
}

#[test]
fn the_directory_lists_a_committee_by_its_live_epoch() {
    let two = epoch(2, &[1, 2], 2, 2);
    let list = |key, answer| {
        Story::founded(&one()).rotate(0, &two, &[1, 2]).ask("", Ask::Directory(key), answer).clone()
    };
    list(None, live(two.clone())).passes();
    list(Some(3), Answer::Unlisted).passes();
    list(None, Answer::Unlisted).breaks(P1);
    list(Some(1), Answer::Unlisted).breaks(P1);
    list(Some(3), live(one())).breaks(P1);
    list(Some(3), live(two.clone())).breaks(Promise::List);
}

#[test]
fn a_lost_winner_is_read_from_its_link_but_may_be_missing_from_the_history() {
    let two = epoch(2, &[1], 1, 1);
    let mut story = Story::founded(&epoch(1, &[1], 1, 1));
    story.rotate(7, &two, &[1]).upset(Upset::Loss).read(7, proposal(&two, Executed, &[1]));
    let gaps = vec![Gap { from: 0, until: 20 * SECOND, cause: Cause::Loss }];
    story.clone().list(List::History, Page { gaps, ..page(&[]) }).passes();
    story.list(List::History, page(&[])).breaks_as(Promise::List, "leaves out");
}
