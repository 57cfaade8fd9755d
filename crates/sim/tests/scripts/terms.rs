//! Entries are matched by term and index, so no two lives of a log may share a term.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::Scenario;

#[test]
fn a_shard_that_lost_every_disk_goes_on_in_a_later_term() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let (shard, mut terms) = (script.replicas(0), Vec::new());
    for _ in 0..3 {
        script.decide(shard[0]);
        // A bookmark does not show the first term of a log.
        script.restart(&shard);
        script.decide(shard[0]);
        let feed = Request::Outcomes(Box::default());
        let Ok(Reply::Outcomes(page)) = script.insist(shard[0], feed) else { panic!("no feed") };
        terms.push(page.bookmark.term);
        script.world.sleep(5000);
        script.cut_power(&shard);
        shard.iter().for_each(|id| script.world.machine(*id).disk.wipe());
        script.start(&shard);
    }
    assert!(terms.is_sorted_by(|earlier, later| earlier < later), "{terms:?}");
}
