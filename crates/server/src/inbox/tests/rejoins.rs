//! A stream that may rejoin outlives one shard's missed news, and hears nothing twice from another.

use super::*;

/// Shard 0 has the committees whose names start with `c`, and shard 1 those with `d`.
struct Node {
    shards: [(Shard, Subscriber); 2],
    mailboxes: Mailboxes,
    id: StreamId,
}

impl Node {
    fn new(most_bytes: usize) -> Self {
        let (mut other, mut mailboxes) = (Shard::new(), Mailboxes::default());
        for (at, live) in other.live.iter_mut().enumerate() {
            let name = format!("d{at}").parse().unwrap();
            *live = Epoch::first(Hash::ZERO, name, live.config().clone()).unwrap().into();
        }
        let id = mailboxes.open(other.keys(), Vec::new(), &[0, 1], Form::Protobuf);
        mailboxes.let_rejoin(id);
        mailboxes.set_most_bytes(most_bytes);
        let mut shards = [Shard::new(), other].map(|it| (it, Subscriber::default()));
        shards.iter_mut().for_each(|(_, subscriber)| _ = subscriber.enlist(id));
        Self { shards, mailboxes, id }
    }

    fn ask(&mut self, at: usize, answer: impl FnOnce(&Shard, &Subscription) -> Answer) {
        let (shard, subscriber) = &mut self.shards[at];
        let asked = subscriber.next_request(at as ShardId, &mut self.mailboxes).unwrap();
        hand_out(answer(shard, &asked), &mut self.mailboxes, subscriber);
        self.mailboxes.shed();
    }

    fn hear(&mut self, at: usize, random: &mut SmallRng) {
        self.ask(at, |shard, asked| shard.answer(asked, random));
    }

    fn miss(&mut self) {
        self.ask(0, |_, _| Err(Refusal::CursorExpired.into()));
    }

    /// None if the stream has ended.
    fn read(&mut self) -> Option<Vec<Notice>> {
        let polled = self.mailboxes.poll(self.id, &Context::from_waker(Waker::noop()));
        let Poll::Ready(batch) = polled else { return Some(Vec::new()) };
        Some(
            batch?
                .ok()?
                .notices()
                .cloned()
                .map(|it| quorate_api::read_notice(it).unwrap())
                .collect(),
        )
    }
}

/// Returns how often the stream was told of a miss.
fn run(seed: u64) -> usize {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut node = Node::new(1 << random.random_range(16..26));
    let (mut reader, mut misses) = (Reader::default(), 0);
    let is_troubled = |name: &Name| name.to_string().starts_with('c');
    // Shard 0's live epochs at the last miss. The reader must be told none that is older.
    let (mut least, mut is_miss_untold) = (node.shards[0].0.live.clone(), false);
    for turn in 0..6000 {
        let is_loaded = turn < 3000;
        let (shard, at) = (random.random_range(0..2), random.random_range(0..COMMITTEES));
        match random.random_range(0..100) {
            0 if is_loaded && (misses == 0 || reader.is_caught_up) && !is_miss_untold => {
                is_miss_untold = reader.told.keys().any(is_troubled);
                if is_miss_untold {
                    node.miss();
                    let (Shard { live, log, .. }, _) = &node.shards[0];
                    (least, reader.began) = (live.clone(), log.len() as u64);
                }
            }
            1..5 if is_loaded => node.shards[shard].0.rotate(at),
            5..15 if is_loaded => node.shards[shard].0.open(at, if at < 1 { 30_000 } else { 100 }),
            15..35 => {
                for notice in node.read().expect("it rejoins, and does not end") {
                    if std::mem::take(&mut is_miss_untold) {
                        assert_eq!(notice, Notice::Missed { shard: 0 });
                        let anew = |it: &std::sync::Arc<Epoch>| {
                            (it.committee(), (it.number(), Vec::new()))
                        };
                        reader.told.extend(least.iter().map(anew));
                        (reader.is_caught_up, misses) = (false, misses + 1);
                    } else {
                        reader.hear(notice, &node.shards[0].0);
                    }
                }
            }
            _ => node.hear(shard, &mut random),
        }
    }
    for (shard, _) in &node.shards {
        assert!(reader.is_caught_up && reader.has_all_before(u64::MAX, shard), "seed {seed}");
        assert!(shard.live.iter().all(|it| reader.told[&it.committee()].0 == it.number()));
    }
    assert_eq!(node.mailboxes.bytes(), 0);
    misses
}

#[test]
fn only_the_shard_whose_news_was_missed_begins_anew_and_the_stream_says_so_first() {
    assert!((0..40).map(run).sum::<usize>() > 100);
}

#[test]
#[should_panic(expected = "open bug Y511: ")]
fn a_stream_that_joins_while_its_node_lags_gets_no_epoch_past_its_keys_removal() {
    let (mut node, mut random) = (Node::new(1 << 24), SmallRng::seed_from_u64(0));
    node.hear(0, &mut random);
    let (shard, subscriber) = &mut node.shards[0];
    node.id = node.mailboxes.open(shard.keys(), vec![0], &[0], Form::Protobuf);
    subscriber.enlist(node.id);
    let (name, heir) = (shard.live[0].committee(), SecretKey::from_seed([2; 32]).public_key());
    let config = Config::new(vec![Member::voter("heir".parse().unwrap(), heir)], 1);
    shard.live[0] = shard.live[0].successor(config).unwrap().into();
    shard.log.push(shard.epoch(0));
    let removal = shard.live[0].number();
    shard.rotate(0);

    for _ in 0..100 {
        node.ask(0, |shard, asked| {
            let mut answer = shard.answer(asked, &mut random);
            if let Ok(Reply::Notices(page)) = &mut answer {
                page.standing.retain(|it| it.committee != name);
            }
            answer
        });
        for notice in node.read().unwrap() {
            let Notice::Epoch(epoch) = notice else { continue };
            let is_due = epoch.committee() != name || epoch.number() <= removal;
            assert!(is_due, "open bug Y511: it got epoch {}", epoch.number());
        }
    }
}

#[test]
fn a_stream_ends_if_its_node_misses_a_shards_news_again_before_it_has_caught_up() {
    let (mut node, mut random) = (Node::new(1 << 24), SmallRng::seed_from_u64(0));
    node.hear(0, &mut random);
    node.miss();
    assert_eq!(node.read(), Some(vec![Notice::Missed { shard: 0 }]));
    node.hear(0, &mut random);
    node.miss();
    assert_eq!(node.read(), None);
}
