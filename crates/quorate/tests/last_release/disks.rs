//! Both releases know a node's disk from its old copies, whichever of them last ran it.

use crate::{LAST, OLDEST, Old};

/// The node moves to a copy of its directory under each release in turn. The other must then refuse the original.
#[test]
fn each_release_refuses_the_original_of_a_move_that_the_other_made() {
    [OLDEST, LAST].into_iter().for_each(move_in_turn);
}

fn move_in_turn(old: Old) {
    let (_network, sh) = old.fleet("--nodes 1 --shards 1");
    for (mover, judge) in [("$old", "$new"), ("$new", "$old"), ("$old", "$new")] {
        sh(&format!(
            r#"cd nodes/0; stop() {{ "$new" cluster down --dir ../..; }}
            stop; rm -rf original; mv data original; cp -a original data
            "{mover}" cluster up --dir ../..; stop

            mv data disk; mv original data; "{judge}" cluster start --dir ../..
            (cd ../..; timeout 120 sh -c "until '$new' fleet status | grep -q accept-empty; do sleep 0.1; done")
            stop; mv data original; mv disk data; "{judge}" cluster up --dir ../.."#
        ));
    }
}
