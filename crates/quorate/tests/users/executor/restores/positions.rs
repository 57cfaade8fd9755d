//! Readers resume by their place in the shard's lineage, whichever release gave them that place.

use super::{ONE_SHARD, back_up_and_restart, copy_disks, forget_first_payment};
use super::{go_back_to_old_disks, rewrite_bookmark};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::{BINARY, Desk, Running, treasury};
use crate::executor::{HELD, NOTHING};
use crate::restores::lose_and_restore;
use quorate_executor::record::Record;
use serde_json::{Value, json};

fn approve_on_restored(desk: &Desk, payload: &str) -> String {
    let both = "-k alice.key -k bob.key";
    desk.id(&format!("quorate decision open treasury {payload} --approve {both} {RESTORED}"))
}

/// The backup has an approval that the running fleet has lost. Returns its id.
fn back_up_a_branch_and_leave_it(desk: &Desk) -> String {
    copy_disks(desk);
    let by_hand = desk.approve("treasury", "by-hand", "alice bob");
    desk.json("quorate fleet backup --out backup");
    go_back_to_old_disks(desk);
    by_hand
}

#[test]
fn after_a_restore_nothing_from_before_the_backup_comes_again() {
    let desk = treasury(ONE_SHARD);
    desk.approve("treasury", "by-hand", "alice bob");
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    desk.approve("treasury", "paid", "alice bob");
    back_up_and_restart(&desk);
    assert_eq!(desk.execute(0, "", ""), ["paid"]);
    forget_first_payment(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    approve_on_restored(&desk, "new");
    assert_eq!(desk.execute(0, &format!("{RESTORED} --allow-gaps"), "GAP"), ["new"]);
}

#[test]
fn an_approval_on_a_branch_that_is_older_than_from_now_is_held_whichever_release_made_the_state() {
    for is_of_format_6 in [false, true] {
        let desk = treasury(ONE_SHARD);
        let by_hand = back_up_a_branch_and_leave_it(&desk);
        assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
        if is_of_format_6 {
            rewrite_bookmark(&desk, |it| {
                let floor = json!({"floor": [0, {"number": it.number, "time_ms": it.time_ms}]});
                let bookmark = Record::Bookmark(0, it.without_trail().into());
                vec![bookmark, serde_json::from_value(floor).unwrap()]
            });
        }
        let _stopper = lose_and_restore(&desk);
        close_proving(&desk, "restored");
        pardon_the_loss(&desk);
        approve_on_restored(&desk, "new");
        assert_eq!(desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "GAP"), ["new"]);
        assert_eq!(desk.waiting(), [[&*by_hand, "held"]]);
    }
}

/// Only the floor tells that this state was rescoped, and only the other record that its shard then went back.
#[test]
fn a_state_of_format_6_that_has_passed_a_loss_still_holds_what_ends_again() {
    let desk = treasury(ONE_SHARD);
    let twice = desk.approve("treasury", "twice", "alice");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    rewrite_bookmark(&desk, |it| {
        let floor = json!({"floor": [0, {"number": 7, "time_ms": it.time_ms}]});
        let (bookmark, rewound) =
            (json!({"bookmark": [0, it.without_trail()]}), json!({"rewound": [0, it.time_ms]}));
        serde_json::from_value(json!([bookmark, floor, rewound])).unwrap()
    });
    desk.json(&format!("quorate decision approve treasury {twice} -k bob.key"));
    desk.approve("treasury", "new", "alice bob");
    assert_eq!(desk.execute(HELD, "", "before --from-now"), ["new"]);
    assert_eq!(desk.waiting(), [[&*twice, "held"]]);
}

#[test]
fn pages_and_server_sent_events_keep_from_now_across_a_restore() {
    let desk = treasury(ONE_SHARD);
    let by_hand = back_up_a_branch_and_leave_it(&desk);
    let url = |dir: &str| {
        let cluster =
            quorate_cluster::LocalCluster::open(BINARY.as_ref(), &desk.path(dir)).unwrap();
        format!("{}/v1/outcomes", cluster.node(0).unwrap().http)
    };
    let page = |dir, query: &str| -> Value {
        serde_json::from_str(&desk.ok(&format!("curl -fsS '{}/0?{query}'", url(dir)))).unwrap()
    };
    let stream = |dir, query: &str, edit: &str| {
        let curl = format!("curl -sN --max-time 60 '{}?{query}' | sed -un '{edit}'", url(dir));
        Running::start(&desk, &curl).next()
    };
    let bookmark = page("net", "from_now=true")["bookmark"].take();
    let id = stream("net", "from_now=true", r#"s/^id: \(.*\)/"\1"/p"#);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let new = approve_on_restored(&desk, "new");
    let after = |place: Value| format!("after={}", place.as_str().unwrap());
    for page in [page("restored", &after(bookmark)), stream("restored", &after(id), "s/^data: //p")]
    {
        let ids =
            |list: &str| Vec::from_iter(page[list].as_array().unwrap().iter().map(|it| &it["id"]));
        assert_eq!([ids("endings"), ids("withheld")], [[&*new], [&*by_hand]]);
        assert_eq!([&page["gap"], &page["other_gap"]], ["loss"; 2]);
    }
}
