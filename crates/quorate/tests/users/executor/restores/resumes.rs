//! A fleet that resumes with its memory keeps its generation. Here the executor's bookmark is moved past the shard's
//! last outcome, which is where it stands after such a resume.

use super::super::{EXECUTOR, NOTHING, PAY, until};
use super::{ONE_SHARD, rewrite_bookmark};
use crate::desk::{Desk, Running, treasury};
use crate::new_values::serve_relay;
use quorate_executor::record::Record;
use quorate_protocol::Request;
use quorate_protocol::stream::Bookmark;

/// Two approvals wait in the executor's state, and their shard has gone back since.
fn owing_from_before_a_resume() -> Desk {
    let desk = treasury(ONE_SHARD);
    desk.execute(0, "", "");
    ["first", "second"].into_iter().for_each(|it| drop(desk.approve("treasury", it, "alice bob")));
    desk.exits(1, &format!("{EXECUTOR} --once -- false"), "");
    let ahead = |it: Bookmark| Bookmark { number: it.number + 1, ..it };
    rewrite_bookmark(&desk, |it| vec![Record::Bookmark(0, ahead(it).into())]);
    desk
}

#[test]
fn an_executor_that_is_told_of_a_loss_pays_nothing_of_that_shard() {
    let desk = owing_from_before_a_resume();
    assert_eq!(desk.execute(6, "", "has lost outcomes"), NOTHING);
    assert_eq!(desk.execute(0, "--allow-gaps", "GAP"), ["first", "second"]);
}

#[test]
fn nor_does_one_whose_reader_gets_no_page() {
    let desk = owing_from_before_a_resume();
    let passes = |it: &Request| !matches!(it, Request::Outcomes(query) if query.selection.proofs);
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| {});
    desk.write("pay", PAY);
    desk.write("notes", "");
    let _executor =
        Running::start(&desk, &format!("{EXECUTOR} --cluster relay.toml -- sh pay 2> notes"));
    let has_judged = || desk.read("notes").contains("has lost outcomes") || !desk.paid().is_empty();
    until("it pays, or says why not", has_judged);
    assert_eq!(desk.paid(), NOTHING);
}
