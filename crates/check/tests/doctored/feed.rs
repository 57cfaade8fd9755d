//! The feed of outcomes.

use crate::story::*;
use quorate_check::Promise;
use quorate_check::record::FeedStep::{Gap, Reread, Rewound};
use quorate_check::record::*;

fn approval(number: u64, item: ItemId) -> FeedStep {
    FeedStep::Ending { number, item, outcome: Outcome::Approved }
}

fn reading(story: &mut Story, steps: &[FeedStep]) -> Story {
    let at = story.wait(1).now;
    story.steps.extend(steps.iter().map(|&step| ("", Record::Feed { shard: SHARD, at, step })));
    story.clone()
}

#[test]
fn outcomes_come_once_and_in_one_order() {
    let read = |steps: &[_]| reading(&mut Story::new(), steps);
    let (one, two) = (approval(1, 10), approval(3, 20));
    read(&[one, two, Rewound, one, two, Reread]).passes();
    read(&[one, two, two]).breaks_as(Promise::O, "comes after");
    read(&[two, one]).breaks_as(Promise::O, "comes after");
    read(&[one, two, Rewound, two, Reread]).breaks_as(Promise::O, "differs");
    let swapped = [one, two, Rewound, approval(1, 20), approval(3, 10), Reread];
    read(&swapped).breaks_as(Promise::O, "differs");
}

#[test]
fn a_gap_needs_its_cause_and_only_a_loss_gives_numbers_out_again() {
    let again = |cause| [approval(5, 10), Gap(cause), approval(5, 20)];
    for cause in [Cause::Loss, Cause::Retention, Cause::Restart] {
        reading(&mut Story::new(), &[Gap(cause)]).breaks(Promise::O);
    }
    reading(Story::new().upset(Upset::Loss), &again(Cause::Loss)).passes();
    reading(Story::new().upset_of(SHARD + 1, Upset::Loss), &again(Cause::Loss)).breaks(Promise::O);
    reading(Story::new().upset(Upset::Restart), &[Gap(Cause::Restart)]).passes();
    reading(Story::new().upset(Upset::Restart), &again(Cause::Restart)).breaks(Promise::O);
    reading(Story::new().retain(1), &[approval(1, 10), Rewound, Gap(Cause::Retention)]).passes();
}

#[test]
fn a_gap_in_a_second_reading_needs_its_own_cause_too() {
    let reread = |cause| [approval(1, 10), Rewound, Gap(cause)];
    reading(Story::new().retain(1), &reread(Cause::Loss)).breaks(Promise::O);
    let after_a_loss = [Gap(Cause::Loss), approval(1, 10), Rewound, Gap(Cause::Retention)];
    reading(Story::new().upset(Upset::Loss), &after_a_loss).breaks(Promise::O);
}

#[test]
fn an_approval_that_never_comes_is_a_violation() {
    let first = epoch(1, &[1], 1, 1);
    let mut story = Story::founded(&first);
    story.open("", 10, terms(1), opened(&first, Outcome::Open, 0));
    story.clone().add(Fact::Uncollected { item: 10 }).passes();
    story.vote("", 10, approve(1), voted(&first, Outcome::Approved, 1));
    story.add(Fact::Uncollected { item: 10 }).breaks_as(Promise::O, "skipped");
}
