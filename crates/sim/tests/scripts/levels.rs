//! Rolling upgrades.

use crate::items::{DAY_MS, FIVE};
use crate::script::Script;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL, Order};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, NodeId};
use quorate_sim::Scenario;

const FINISH: Order = Order::RaiseLevel { level: LEVEL as u32 };

fn five_nodes() -> Script {
    let mut scenario = Scenario::calm(5, 5, 2);
    scenario.tuning.checkpoint_ms = 300;
    scenario.first_level = OLDEST_LEVEL;
    Script::new(scenario)
}

impl Script {
    fn install(&mut self, nodes: &[NodeId], has_next_release: bool) {
        for &node in nodes {
            self.world.machine(node).has_next_release = has_next_release;
            self.restart(&[node]);
            self.world.sleep(5000);
            self.approved(node);
        }
    }

    fn levels(&mut self) -> Vec<Level> {
        self.world.sleep(5000);
        self.world.machines.iter().map(|it| it.level).collect()
    }
}

#[test]
fn the_level_rises_only_once_every_node_has_shown_that_it_speaks_it() {
    let mut script = five_nodes();
    script.install(&FIVE[..4], true);
    let refusal = script.order(0, FINISH).unwrap_err();
    assert!(refusal.to_string().contains("node 4 runs"), "{refusal}");
    script.cut_power(&[4]);
    let failure = script.world.call(0, script.sign_order(FINISH)).unwrap_err();
    assert!(failure.to_string().contains("node 4 must show"), "{failure}");
    assert_eq!(script.levels(), [OLDEST_LEVEL; 5]);

    script.order(0, Order::WriteOff { nodes: vec![4] }).unwrap();
    assert!(script.order(0, Order::RaiseLevel { level: u32::from(LEVEL) + 1 }).is_err());
    script.order(0, FINISH).unwrap();
    assert_eq!(script.levels()[..4], [LEVEL; 4]);
}

#[test]
fn a_decision_stays_open_while_the_fleet_rolls_forward_back_and_forward_and_finishes() {
    let mut script = five_nodes();
    let (before, waiting) = (script.read(0), script.open(0, DAY_MS));
    let old_disk = script.back_up(&[3]);
    [true, false, true].into_iter().for_each(|is_next| script.install(&FIVE, is_next));
    assert_eq!(script.levels(), [OLDEST_LEVEL; 5]);
    script.order(0, FINISH).unwrap();
    assert_eq!(script.levels(), [LEVEL; 5]);
    let later = script.approved(0);

    script.world.kill(3);
    script.world.forget_admitted(3);
    script.restore(&old_disk);
    script.start(&[3]);
    assert_eq!(script.levels(), [LEVEL; 5]);
    script.install(&FIVE, true);
    for node in FIVE {
        let logs = Vec::from_iter(script.world.core(node).unwrap().levels_of_logs());
        assert_eq!(logs, [LEVEL; 2], "even an idle shard switches");
    }
    assert_eq!(script.outcome(3, &later), Ok(Outcome::Approved));
    assert_eq!(script.send(3, waiting.vote(Choice::Approve)), Ok(Outcome::Approved));
    assert_eq!(script.read(0), before);
}

#[test]
fn a_node_that_went_back_just_as_the_level_rose_takes_no_part_until_it_is_upgraded() {
    let mut script = five_nodes();
    script.install(&FIVE, true);
    let disk = script.back_up(&[4]);
    script.order(0, FINISH).unwrap();
    script.world.kill(4);
    script.world.sleep(5000);
    script.world.forget_admitted(4);
    script.world.machine(4).has_next_release = false;
    script.restore(&disk);
    script.start(&[4]);
    script.approved(0);
    assert_eq!(script.levels()[4], OLDEST_LEVEL);
    assert!(!script.world.metrics(4).unwrap().ready);
    script.install(&[4], true);
    assert!(script.world.metrics(4).unwrap().ready);
}
