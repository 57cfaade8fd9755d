//! A shard with many archive files, as after years.

use crate::items::DAY_MS;
use crate::script::Script;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL};
use quorate_protocol::{Id, MAX_PAGE, Reply, Request};
use quorate_sim::Scenario;

/// Each decision gets an archive file of its own, and a page reads one. The last few stay open.
fn aged(first_level: Level) -> (Script, Vec<Id>) {
    let mut scenario = Scenario { first_level, ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.archive_runs) = (300, 1);
    scenario.tuning.segment_bytes = 8 << 10;
    let (mut script, mut ids) = (Script::new(scenario), Vec::new());
    for _ in 0..30 {
        ids.push(script.approved(0).id);
        script.world.sleep(1000);
    }
    ids.extend((0..3).map(|_| script.open(0, DAY_MS).id));
    (script, ids)
}

fn has_rolls(script: &mut Script) -> bool {
    script.world.machine(0).disk.files().iter().any(|(path, _)| path.ends_with(".roll"))
}

/// Also counts the pages.
fn history(script: &mut Script) -> (Vec<Id>, usize) {
    let (mut ids, mut after) = (Vec::new(), None);
    for pages in 1.. {
        let request = Request::History { committee: script.name, after, limit: MAX_PAGE };
        let Ok(Reply::Items(page)) = script.insist(0, request) else { panic!("it is no page") };
        ids.extend(page.decisions.iter().map(|it| it.id));
        after = page.next;
        if after.is_none() {
            return (ids, pages);
        }
    }
    unreachable!()
}

#[test]
fn pages_that_run_out_of_reads_still_list_every_decision_once() {
    for level in [OLDEST_LEVEL, LEVEL] {
        let (mut script, mut ids) = aged(level);
        ids.sort_by_key(|id| (id.stamp(), id.hash()));
        let (listed, pages) = history(&mut script);
        assert!(listed == ids && pages >= 10, "{} of {} in {pages} pages", listed.len(), ids.len());
    }
}

#[test]
fn only_a_node_at_level_8_writes_rolls_and_it_starts_from_them() {
    assert!(!has_rolls(&mut aged(OLDEST_LEVEL).0));
    let (mut script, ids) = aged(LEVEL);
    assert!(has_rolls(&mut script));
    script.restart(&[0, 1, 2]);
    assert_eq!(history(&mut script).0.len(), ids.len());
}
