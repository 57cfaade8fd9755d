//! Y372: a shard puts off decisions whose requests the shelf does not give.

use super::*;
use std::collections::BTreeSet;

/// The serials that it has been told, in any order and however often.
fn told(reader: &Reader) -> Vec<u64> {
    reader.told.values().flat_map(|it| &it.1).copied().collect()
}

/// Every third of the first decisions is put off for the first half of the run.
fn run(seed: u64) {
    const OLD: u64 = 30;
    let (mut random, mut shard) = (SmallRng::seed_from_u64(seed), Shard::new());
    let (mut mailboxes, mut subscriber) = (Mailboxes::default(), Subscriber::default());
    let bytes = [100, 100_000][seed as usize % 2];
    (0..OLD).for_each(|_| shard.open(random.random_range(0..COMMITTEES), bytes));
    let mut reader = join(&shard, &mut mailboxes, &mut subscriber);
    mailboxes.set_most_bytes(1 << random.random_range(16..26));
    let (mut now, mut asked) = (tokio::time::Instant::now(), None);
    for are_down in [true, false] {
        let is_put_off = |serial: u64| are_down && serial < OLD && serial.is_multiple_of(3);
        let mut told_when_quiet = 0;
        for turn in 0..6000 {
            if turn == 4000 {
                told_when_quiet = told(&reader).len();
            }
            match random.random_range(0..10) {
                0 if turn < 500 => shard.open(random.random_range(0..COMMITTEES), bytes),
                1 => {
                    now += Duration::from_millis(300);
                    mailboxes.tick(now);
                }
                2..5 => {
                    let cx = Context::from_waker(Waker::noop());
                    let Poll::Ready(batch) = mailboxes.poll(reader.id, &cx) else { continue };
                    for bytes in batch.unwrap().unwrap().notices().cloned() {
                        match Notice::from_wire(pb::Notice::decode(bytes).unwrap()).unwrap() {
                            Notice::CaughtUp {} => {
                                let told = told(&reader);
                                assert!((0..OLD).all(|it| told.contains(&it)), "seed {seed}");
                                reader.is_caught_up = true;
                            }
                            Notice::Missed { .. } => panic!("the mark has reached a stream"),
                            notice => reader.hear(notice, &shard),
                        }
                    }
                }
                _ => match asked.take() {
                    None => asked = subscriber.next_request(0, &mut mailboxes),
                    Some(asked) => {
                        let mut answer = shard.answer(&asked, &mut random);
                        let Ok(Reply::Notices(page)) = &mut answer else { unreachable!() };
                        let listed =
                            page.backlogs.iter_mut().flatten().flat_map(|it| &mut it.notices);
                        for (_, notice) in
                            listed.filter(|it| it.0.decisions.is_some_and(is_put_off))
                        {
                            *notice = Notice::Missed { shard: 0 };
                        }
                        hand_out(answer, &mut mailboxes, &mut subscriber);
                        mailboxes.shed();
                    }
                },
            }
        }
        let due = (0..shard.log.len() as u64).filter(|it| !is_put_off(*it));
        assert_eq!(BTreeSet::from_iter(told(&reader)), due.collect(), "seed {seed}");
        assert_eq!(told(&reader).len(), told_when_quiet, "seed {seed}: a probe repeats nothing");
        assert_eq!(reader.is_caught_up, !are_down, "seed {seed}");
    }
    assert_eq!(mailboxes.bytes(), 0);
}

#[test]
fn later_decisions_pass_those_that_are_put_off_which_come_before_caught_up() {
    (0..40).for_each(run);
}
