//! Promise T: a report outlasts the loss of its whole shard.

use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};

fn reports(script: &mut Script, node: NodeId, request: Request) -> Reports {
    let reply = script.insist(node, request);
    let Ok(Reply::Reports(reports)) = reply else { panic!("{reply:?}") };
    *reports
}

fn report(epoch: &Epoch, by: usize, stolen: usize) -> Request {
    Request::Report(Report::sign(epoch, operator(stolen).1.key, operator(by).0).into())
}

/// Three of its four decide, so two stop it. An elder would need three.
fn found(script: &mut Script) -> Epoch {
    let config = Config::new((1..=4).map(|it| operator(it).1).collect(), 3);
    let first = script.first_epoch(0, "vault".parse().unwrap(), config);
    let link = Link::found(first.clone(), (1..=4).map(|it| operator(it).0));
    script.insist(0, Request::Found(link.into())).unwrap();
    first
}

#[test]
fn reports_add_up_across_the_loss_of_every_replica() {
    for is_rebuilt in [false, true] {
        let mut script = Script::new(Scenario::calm(7, 3, 1));
        let (first, shard) = (found(&mut script), script.replicas(0));
        let others = script.others(&shard);
        reports(&mut script, shard[0], report(&first, 1, 3));
        let before = reports(&mut script, shard[0], report(&first, 1, 4));
        script.cut_power(&shard);
        if is_rebuilt {
            script.order(others[0], Order::WriteOff { nodes: shard.clone() }).unwrap();
            script.world.sleep(3000);
            let rebuild = Order::Rebuild { shard: 0, lineage: 1, replicas: others[..3].to_vec() };
            script.order(others[0], rebuild).unwrap();
        } else {
            shard.iter().for_each(|id| script.world.machine(*id).disk.wipe());
            script.start(&shard);
        }
        let read = Request::Reports { committee: first.committee() };
        assert_eq!((reports(&mut script, others[0], read), before.keys.len()), (before, 2));
        assert!(reports(&mut script, others[0], report(&first, 2, 4)).epoch.config().frozen);
    }
}

#[test]
fn no_report_is_acknowledged_that_only_its_shard_has() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let (first, shard) = (found(&mut script), script.replicas(0));
    script.cut_power(&script.others(&shard));
    let answer = script.world.call(shard[0], report(&first, 1, 4));
    assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
}
