//! What the executor must not pay when its feed, or its committee's chain, goes back.

#[cfg(feature = "outside-tools")]
mod clocks;
mod lost_foundings;
mod lost_revocations;
mod positions;
mod resumes;

use super::{EXECUTOR, HELD, NOTHING, until};
use crate::backup::{RESTORED, close_proving, connect, pardon_the_loss};
use crate::desk::{Desk, Running, treasury};
use crate::restores::lose_and_restore;
use quorate_client::{Bookmarks, FeedOptions, Owing, Turn};
use quorate_executor::record::{Key, Record};
use quorate_executor::store::Location;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes, Selection};

const ONE_SHARD: &str = "--nodes 1 --shards 1";
const OTHER: &str = "QUORATE_HOME=other QUORATE_CLUSTER=net/cluster.toml quorate";

/// The restored fleet never had the generation of a later bookmark.
fn back_up_and_restart(desk: &Desk) {
    desk.json("quorate fleet backup --out backup");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
}

/// As after more restarts than a bookmark remembers. A shard that lacks its generation then sends it back to the start.
fn without_ancestors(mut bookmark: Bookmark) -> Bookmark {
    bookmark.trail.ancestors = Default::default();
    bookmark
}

pub(super) fn forget_ancestors(desk: &Desk) {
    rewrite_bookmark(desk, |it| vec![Record::Bookmark(0, without_ancestors(it).into())]);
}

fn rewrite_bookmark(desk: &Desk, replace: impl Fn(Bookmark) -> Vec<Record>) {
    let mut store = Location::of(&desk.path("state.json")).unwrap().open().unwrap();
    let mut records = Vec::new();
    let visit = |record| {
        if let Record::Bookmark(_, bookmark) = record {
            records = replace(*bookmark);
        }
    };
    store.read(visit).unwrap();
    store.save(records.into_iter().map(|it| (it.key(), Some(it))).collect()).unwrap();
}

fn copy_disks(desk: &Desk) {
    desk.ok("quorate cluster down --dir net && cp -a net/nodes/0/data old");
    desk.ok("quorate cluster up --dir net");
}

fn go_back_to_old_disks(desk: &Desk) {
    desk.ok(&format!("quorate cluster down --dir net && {}", crate::desk::roll_back(0, "old")));
    desk.ok("quorate cluster up --dir net");
}

/// The state has then passed it and has no record of it, as if its scope had hidden it.
fn forget_first_payment(desk: &Desk) {
    let state = Location::of(&desk.path("state.json")).unwrap();
    state.open().unwrap().save(vec![(Key::Paid(0), None)]).unwrap();
}

/// Founds `vault` from another machine, and returns the command that has this one pay for it.
fn found_vault_elsewhere(desk: &Desk) -> String {
    desk.json(&format!("{OTHER} committee found vault dana.pub --threshold 1 -k dana.key"));
    let genesis = desk.json(&format!("{OTHER} committee show vault"))["genesis"].take();
    format!("quorate committee show vault --genesis {genesis}")
}

#[test]
fn what_came_before_from_now_or_a_rescope_is_not_paid_after_a_restore() {
    for (how, begins_before_the_backup) in [("now", true), ("now", false), ("rescope", false)] {
        let desk = treasury(ONE_SHARD);
        let by_hand = desk.approve("treasury", "by-hand", "alice bob");
        let begin = || match how {
            "now" => assert_eq!(desk.execute(0, "--from-now", ""), NOTHING),
            _ => {
                assert_eq!(desk.execute(0, "", ""), ["by-hand"]);
                forget_first_payment(&desk);
                desk.order("rescope");
            }
        };
        let mut due = vec!["new"];
        if begins_before_the_backup {
            begin();
            desk.approve("treasury", "due", "alice bob");
            desk.json("quorate fleet backup --out backup");
            due.insert(0, "due");
            desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
            desk.run(&format!("{EXECUTOR} --once -- false"));
        } else {
            back_up_and_restart(&desk);
            begin();
            // The restored fleet gives out this one's number again.
            desk.approve("treasury", "lost", "alice bob");
            desk.ok(&format!("{EXECUTOR} --once -- true"));
        }
        forget_ancestors(&desk);
        let _stopper = lose_and_restore(&desk);
        close_proving(&desk, "restored");
        pardon_the_loss(&desk);
        let both = "-k alice.key -k bob.key";
        desk.json(&format!("quorate decision open treasury new --approve {both} {RESTORED}"));
        assert_eq!(desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "GAP"), due, "{how}");
        assert_eq!(desk.waiting(), [[&*by_hand, "held"]]);
        desk.order(&format!("skip treasury --all-held {RESTORED}"));
        assert_eq!(desk.execute(0, RESTORED, ""), NOTHING);
    }
}

#[test]
fn a_restored_fleets_own_approval_with_a_number_from_before_from_now_is_paid() {
    let desk = treasury(ONE_SHARD);
    back_up_and_restart(&desk);
    (0..3).for_each(|nth| _ = desk.approve("treasury", &format!("lost{nth}"), "alice bob"));
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    let now = next_page(&desk, "net", None, true).0.bookmark;
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let both = "-k alice.key -k bob.key";
    desk.json(&format!("quorate decision open treasury new --approve {both} {RESTORED}"));
    assert_eq!(desk.execute(0, &format!("{RESTORED} --allow-gaps"), "GAP"), ["new"]);
    let past_the_loss = next_page(&desk, "restored", Some(now), false).0.bookmark;

    // Its generation ends before it is read.
    desk.json(&format!("quorate decision open treasury next --approve {both} {RESTORED}"));
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_eq!(desk.execute(0, RESTORED, ""), ["next"]);
    let (page, withheld) = next_page(&desk, "restored", Some(past_the_loss), false);
    assert_eq!((page.endings.len(), withheld.len()), (1, 0));
}

#[test]
fn a_decision_that_was_open_on_old_disks_is_held_when_it_is_approved_after_from_now() {
    let desk = treasury(ONE_SHARD);
    let [open, stolen, twice] = [("open", "alice"), ("stolen", "carol"), ("twice", "alice")]
        .map(|(payload, key)| desk.approve("treasury", payload, key));
    let finish = |id| desk.json(&format!("quorate decision approve treasury {id} -k bob.key"));
    copy_disks(&desk);
    finish(&twice);
    desk.approve("treasury", "lost", "alice bob");
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    go_back_to_old_disks(&desk);
    finish(&open);
    assert_eq!(desk.execute(HELD, "--allow-gaps", "before --from-now"), NOTHING);
    finish(&stolen);
    // It was passed over, and now has a number from after that.
    finish(&twice);
    desk.approve("treasury", "new", "alice bob");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    assert_eq!(desk.execute(HELD, "", "before --from-now"), ["new"]);
    assert_eq!(desk.waiting(), [[&*open, "held"], [&stolen, "held"], [&twice, "held"]]);

    desk.order(&format!("skip treasury {twice}"));
    desk.order("release treasury --all-held");
    assert_eq!(desk.execute(HELD, "", "revoked"), ["open"]);
    assert_eq!(desk.waiting(), [[&*stolen, "held"]]);
    desk.order("release treasury --all-held");
    assert_eq!(desk.execute(0, "", ""), ["stolen"]);
}

#[test]
fn a_committee_that_is_not_paid_does_not_lower_the_floor_of_a_rescope() {
    let desk = treasury(ONE_SHARD);
    found_vault_elsewhere(&desk);
    desk.approve("vault", "theirs", "dana");
    let hidden = desk.approve("treasury", "hidden", "alice bob");
    back_up_and_restart(&desk);
    assert_eq!(desk.execute(0, "", "left alone"), ["hidden"]);
    forget_first_payment(&desk);
    desk.order("rescope");
    forget_ancestors(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    assert_eq!(desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "GAP"), NOTHING);
    assert_eq!(desk.waiting()[0], [&*hidden, "held"]);
}

#[test]
fn what_a_committee_had_left_in_the_feed_at_a_rescope_is_still_paid() {
    let desk = treasury(ONE_SHARD);
    let choose = found_vault_elsewhere(&desk);
    let all = ["first", "second"];
    all.iter().for_each(|it| _ = desk.approve("vault", it, "dana"));
    assert_eq!(desk.execute(0, "", "left alone"), NOTHING);
    desk.order("rescope");
    back_up_and_restart(&desk);
    desk.ok(&choose);
    assert_eq!(desk.execute(0, "", ""), all);
}

#[test]
fn a_loss_before_a_rescope_holds_only_what_came_before_from_now() {
    for from_now in [false, true] {
        let desk = treasury(ONE_SHARD);
        let choose = found_vault_elsewhere(&desk);
        let old = from_now.then(|| desk.approve("vault", "old", "dana"));
        copy_disks(&desk);
        assert_eq!(desk.execute(0, if from_now { "--from-now" } else { "" }, ""), NOTHING);
        forget_ancestors(&desk);
        go_back_to_old_disks(&desk);
        assert_eq!(desk.execute(0, "--allow-gaps", "GAP"), NOTHING);
        let due = ["first", "second"];
        due.iter().for_each(|it| _ = desk.approve("vault", it, "dana"));
        assert_eq!(desk.execute(0, "", "left alone"), NOTHING);
        desk.order("rescope");
        back_up_and_restart(&desk);
        desk.ok(&choose);
        assert_eq!(desk.execute(if from_now { HELD } else { 0 }, "", ""), due);
        assert_eq!(desk.waiting(), Vec::from_iter(old.iter().map(|it| [it, "held"])));
    }
}

#[test]
fn a_strangers_approval_from_before_from_now_is_held_only_once_its_committee_is_chosen() {
    let desk = treasury(ONE_SHARD);
    let choose = found_vault_elsewhere(&desk);
    let old = desk.approve("vault", "old", "dana");
    back_up_and_restart(&desk);
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    forget_ancestors(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    let pardon = "rotation propose vault --pardon lost --approve -k dana.key";
    desk.json(&format!("{OTHER} {pardon} {RESTORED}"));
    desk.json(&format!("quorate decision open vault new --approve -k dana.key {RESTORED}"));
    assert_eq!(desk.execute(0, &format!("{RESTORED} --allow-gaps"), "left alone"), NOTHING);
    desk.ok(&format!("{choose} {RESTORED}"));
    assert_eq!(desk.execute(HELD, RESTORED, "before --from-now"), ["new"]);
    assert_eq!(desk.waiting(), [[&*old, "held"]]);
}

#[test]
fn a_librarys_feed_from_now_gives_nothing_older_after_a_restore() {
    let desk = treasury(ONE_SHARD);
    let by_hand = desk.approve("treasury", "by-hand", "alice bob");
    back_up_and_restart(&desk);
    let now = without_ancestors(next_page(&desk, "net", None, true).0.bookmark);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    let both = "-k alice.key -k bob.key";
    let new = desk.id(&format!("quorate decision open treasury new --approve {both} {RESTORED}"));
    let of_earlier_release = now.without_trail();
    for (after, from_now) in [(now, true), (now, false), (of_earlier_release, true)] {
        let (page, withheld) = next_page(&desk, "restored", Some(after), from_now);
        assert_eq!([ids(&page.endings), withheld], [[&*new], [&by_hand]]);
    }
}

#[test]
fn a_librarys_feed_names_an_approval_that_was_open_on_old_disks_and_gives_one_across_a_restart() {
    let desk = treasury(ONE_SHARD);
    let [twice, open] = ["twice", "open"].map(|it| desk.approve("treasury", it, "alice"));
    let finish = |id| desk.json(&format!("quorate decision approve treasury {id} -k bob.key"));
    copy_disks(&desk);
    finish(&twice);
    let (page, _) = next_page(&desk, "net", None, true);
    back_up_and_restart(&desk);
    finish(&open);
    let (page, _) = next_page(&desk, "net", Some(page.bookmark), false);
    assert_eq!(ids(&page.endings), [&*open]);

    go_back_to_old_disks(&desk);
    let (page, _) = next_page(&desk, "net", Some(page.bookmark), false);
    finish(&twice);
    let (page, withheld) = next_page(&desk, "net", Some(page.bookmark), false);
    assert_eq!((page.gap, page.endings, withheld), (Some(GapCause::Loss), vec![], vec![twice]));
}

#[test]
fn the_bare_feed_from_now_gives_nothing_older_after_a_restore() {
    let desk = treasury(ONE_SHARD);
    let by_hand = desk.approve("treasury", "by-hand", "alice bob");
    back_up_and_restart(&desk);
    let read = |dir, after| {
        let query = FeedQuery { after, from_now: true, ..FeedQuery::default() };
        let page = async { connect(&desk, dir).outcomes(query).await.unwrap() };
        tokio::runtime::Runtime::new().unwrap().block_on(page)
    };
    let now = read("net", None).bookmark;
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    for (after, withheld) in [(now, vec![]), (without_ancestors(now), vec![by_hand])] {
        let page = read("restored", Some(after));
        assert_eq!(page.gap, Some(GapCause::Loss));
        assert_eq!((page.endings, ids(&page.withheld)), (vec![], withheld));
    }
}

/// The first page of a reader that has stored its bookmark as text, and the ids that are withheld.
fn next_page(
    desk: &Desk,
    dir: &str,
    after: Option<Bookmark>,
    from_now: bool,
) -> (Outcomes, Vec<String>) {
    let after = Bookmarks::from_iter(after.map(|it| (0, it.to_string().parse().unwrap())));
    let options = FeedOptions { after, from_now, ..FeedOptions::new(Selection::default()) };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut feed = connect(desk, dir).feed(options).await.unwrap();
        (feed.next().await.unwrap(), ids(feed.withheld()))
    })
}

fn ids(endings: &[Ending]) -> Vec<String> {
    endings.iter().map(|it| it.id.to_string()).collect()
}

#[test]
fn a_hold_outlasts_a_restore_that_has_lost_its_revocation() {
    let desk = treasury(ONE_SHARD);
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    let id = desk.approve("treasury", "stolen", "carol bob");
    back_up_and_restart(&desk);
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    assert_eq!(desk.execute(HELD, "", "are held"), NOTHING);

    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    desk.ok("quorate committee forget treasury");
    desk.ok(&format!("quorate committee show treasury --genesis {genesis} {RESTORED}"));
    pardon_the_loss(&desk);
    let options = format!("{RESTORED} --allow-gaps");
    assert_eq!(desk.execute(HELD, &options, "are held"), NOTHING);
    assert_eq!(desk.waiting(), [[&*id, "held"]]);
    desk.order(&format!("release treasury --all-held {RESTORED}"));
    assert_eq!(desk.execute(0, &options, ""), ["stolen"]);
}

#[test]
fn a_running_executor_heeds_a_pin_that_is_ahead_of_a_fleet_on_old_disks() {
    let desk = treasury(ONE_SHARD);
    desk.write("pay", super::PAY);
    desk.write("given", "");
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    desk.approve("treasury", "honest", "alice bob");
    until("it pays", || desk.paid() == ["honest"]);
    let pid = desk.cluster().node(0).unwrap().pid.unwrap();
    desk.ok(&format!("kill -STOP {pid}; sleep 0.5; cp -a net/nodes/0/data old; kill -CONT {pid}"));
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    go_back_to_old_disks(&desk);
    desk.json(&format!("{OTHER} decision open treasury stolen --approve -k carol.key -k bob.key"));
    let has_stopped = || desk.read("notes").contains("rewind");
    until("it pays or stops", || has_stopped() || desk.paid().len() > 1);
    assert_eq!(desk.paid(), ["honest"], "{}", desk.read("notes"));
}

#[test]
fn a_single_run_that_a_restart_cuts_from_its_backlog_does_not_say_that_it_is_done() {
    let desk = treasury(ONE_SHARD);
    let choose = found_vault_elsewhere(&desk);
    ["first", "second"].iter().for_each(|it| _ = desk.approve("vault", it, "dana"));
    assert_eq!(desk.execute(0, "", "left alone"), NOTHING);
    desk.ok(&choose);
    desk.write("slow", "touch started; until [ -e restarted ]; do sleep 0.05; done");
    let run = format!("sh -c '{EXECUTOR} --once -- sh slow; echo $? > code'");
    let _executor = Running::executor(&desk, &run);
    until("it pays", || desk.path("started").exists());
    back_up_and_restart(&desk);
    desk.write("restarted", "");
    until("it exits", || desk.run("test -s code").0 == 0);
    assert_eq!(desk.read("code"), "6\n");
    assert_eq!(desk.execute(0, "", ""), ["second"]);
}

/// The backup has the approval `stolen`, and lacks the freeze. This machine has not pinned that.
fn freeze_after_a_backup(desk: &Desk) {
    desk.json("quorate fleet backup --out backup");
    let both = "-k alice.key -k bob.key";
    desk.json(&format!("{OTHER} rotation propose treasury --freeze --approve {both}"));
}

#[test]
fn nothing_that_was_queued_is_paid_before_the_gap_of_a_restore_is_passed() {
    let desk = treasury(ONE_SHARD);
    desk.approve("treasury", "stolen", "carol bob");
    desk.exits(1, &format!("{EXECUTOR} --once --from-start -- false"), "");
    freeze_after_a_backup(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    assert_eq!(desk.execute(6, RESTORED, "has lost outcomes"), NOTHING);
    assert_eq!(desk.execute(0, &format!("{RESTORED} --allow-gaps"), "GAP"), ["stolen"]);
}

#[test]
fn a_library_tells_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held() {
    let desk = treasury(ONE_SHARD);
    desk.approve("treasury", "stolen", "carol bob");
    let first = crate::holds::chosen(&desk, "treasury").head();
    freeze_after_a_backup(&desk);
    let next_turn = |dir, from| {
        let pinned = [quorate_client::Committee::trusting(first.clone())];
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut all =
                connect(&desk, dir).approvals_of(pinned, Selection::default(), from).await.unwrap();
            (all.next().await.unwrap(), all.position().clone())
        })
    };
    let (turn, position) = next_turn("net", Owing::default());
    assert!(matches!(turn, Turn::Held(..)));
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let (turn, position) = next_turn("restored", position);
    assert!(turn == Turn::Gap(GapCause::Loss), "the gap does not come first");
    assert!(matches!(next_turn("restored", position).0, Turn::Act(_)));
}

#[test]
fn a_leave_to_pass_gaps_does_not_cover_a_backlog_that_passes_the_retention_during_the_run() {
    let desk = treasury(ONE_SHARD);
    let choose = found_vault_elsewhere(&desk);
    let open =
        |it| desk.id(&format!("quorate decision open vault {it} --life 10s --approve -k dana.key"));
    let [_, second] = ["first", "second"].map(open);
    assert_eq!(desk.execute(2, "--prefix vault", "left alone"), NOTHING);
    desk.ok(&choose);
    desk.write("slow", "touch started; until [ -e dropped ]; do sleep 0.05; done");
    let run =
        format!("sh -c '{EXECUTOR} --prefix vault --once --allow-gaps -- sh slow; echo $? > code'");
    let _executor = Running::executor(&desk, &run);
    until("it pays", || desk.path("started").exists());
    desk.json("quorate fleet retention 5s -k net/fleet/operator.key");
    until("it is dropped", || {
        desk.run("quorate decision open treasury filler --life 2s -y");
        desk.run(&format!("quorate decision show vault {second} --json"))
            .1
            .contains("past_retention")
    });
    desk.write("dropped", "");
    until("it exits", || desk.run("test -s code").0 == 0);
    assert_eq!(desk.read("code"), "6\n");
    assert_eq!(desk.execute(0, "--prefix vault --allow-gaps", "GAP"), NOTHING);
}
