//! An id with a wrong digit, on a shard that cannot tell it from a lost one.

use crate::desk::{ONE_NODE, treasury};

/// A client that asked again until its timeout would be told `interrupted`, a minute later.
#[test]
fn a_mistyped_id_gets_the_shards_first_answer() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    let id = desk.id("quorate decision open treasury pay");
    let mistyped = format!("{}{}", if id.starts_with('0') { 1 } else { 0 }, &id[1..]);
    let show = format!("quorate decision show treasury {mistyped} --timeout 10min");
    desk.exits(6, &show, "it may be mistyped, on its way, or lost");
}
