use super::*;
use bytes::Bytes;

const NETWORK: Hash = Hash([7; 32]);

#[derive(Debug, PartialEq)]
enum Event {
    Frame(NodeId, Bytes),
    Down(NodeId),
}

struct Recorder(mpsc::UnboundedSender<Event>);

impl Host for Recorder {
    type Frame = Bytes;
    const MAX_FRAME_BYTES: usize = 1 << 20;

    fn encode(frame: &Bytes, to: &mut Vec<u8>) {
        to.extend_from_slice(frame);
    }

    fn kind(_: &Bytes) -> &'static str {
        "bytes"
    }

    fn decode(bytes: &[u8]) -> std::io::Result<Bytes> {
        Ok(Bytes::copy_from_slice(bytes))
    }

    fn deliver(&self, from: NodeId, frames: Vec<Bytes>, _: Incoming) {
        frames.into_iter().for_each(|frame| drop(self.0.send(Event::Frame(from, frame))));
    }

    async fn roster_history(&self) -> Option<RosterHistory> {
        None
    }

    fn recall(&self, _: Vec<NodeId>) {}

    fn peer_down(&self, peer: NodeId) {
        drop(self.0.send(Event::Down(peer)));
    }
}

struct End {
    node: Node,
    transport: Transport<Recorder>,
    events: mpsc::UnboundedReceiver<Event>,
    known: watch::Sender<KnownPeers>,
}

fn settings(id: NodeId) -> Settings {
    let key = SecretKey::from_seed([id as u8; 32]);
    let known = watch::Sender::new(KnownPeers::none(NETWORK, id));
    let (contacts, dial, saved) = (Vec::new(), BTreeMap::new(), known.subscribe());
    Settings { id, key, network: NETWORK, fleet: Hash([9; 32]), contacts, dial, known, saved }
}

impl End {
    async fn start(settings: Settings) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = Node {
            id: settings.id,
            key: settings.key.public_key(),
            peer_address: listener.local_addr().unwrap().to_string(),
            client_address: String::new(),
            zone: String::new(),
        };
        let known = settings.known.clone();
        let (record, events) = mpsc::unbounded_channel();
        let transport =
            Transport::start(settings, listener, Arc::new(Recorder(record)), Arc::default())
                .unwrap();
        Self { node, transport, events, known }
    }

    fn know(&self, ends: &[&End]) {
        let next_node = ends.iter().map(|end| end.node.id + 1).max().unwrap_or(0);
        self.know_version(0, next_node, ends);
    }

    fn know_version(&self, roster_version: u64, next_node: NodeId, ends: &[&End]) {
        let peers = PeerList::new(ends.iter().map(|end| end.node.clone()).collect());
        self.transport
            .set_peers(Admitted { roster_version, next_node, peers, revivals: 0 }, Arc::default());
    }

    fn say(&self, to: NodeId, text: &'static str) {
        self.transport.send(vec![(to, text.into())]);
    }

    async fn next(&mut self) -> Event {
        let event = tokio::time::timeout(Duration::from_secs(30), self.events.recv());
        event.await.expect("something happens").unwrap()
    }

    fn connections(&self) -> u64 {
        self.transport.counters.connections()
    }
}

async fn acquainted(a: Settings, b: Settings) -> (End, End) {
    let (a, b) = (End::start(a).await, End::start(b).await);
    a.know(&[&a, &b]);
    b.know(&[&a, &b]);
    (a, b)
}

async fn until(holds: impl Fn() -> bool) {
    repeat_until(holds, async || ()).await;
}

/// The deadline is by the real clock, since a step may move tokio's.
async fn repeat_until(holds: impl Fn() -> bool, step: impl AsyncFn()) {
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(std::time::Instant::now() < deadline, "it never came to hold");
        step().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Forwards connections to `target`. Each change of the watch turns the open ones silent for good.
async fn proxy(target: String) -> (String, watch::Sender<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let silence = watch::Sender::new(());
    let silences = silence.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&target).await.unwrap();
            let mut silenced = silences.subscribe();
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                    _ = silenced.changed() => std::future::pending().await,
                }
            });
        }
    });
    (address, silence)
}

/// Two ends that have talked through a proxy.
async fn proxied() -> (End, End, watch::Sender<()>) {
    let mut b = End::start(settings(1)).await;
    let (address, silence) = proxy(b.node.peer_address.clone()).await;
    let a = End::start(Settings { dial: [(1, address)].into(), ..settings(0) }).await;
    a.know(&[&a, &b]);
    b.know(&[&a, &b]);
    a.say(1, "hello");
    assert_eq!(b.next().await, Event::Frame(0, "hello".into()));
    (a, b, silence)
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_and_replies_share_the_connection() {
    let (mut a, mut b) = acquainted(settings(0), settings(1)).await;
    let frames = [0, 1, 5000, 1 << 20, 3].map(|size| Bytes::from(vec![size as u8; size]));
    a.transport.send(vec![(1, vec![0; (1 << 20) + 1].into())]);
    a.transport.send(frames.iter().map(|frame| (1, frame.clone())).collect());
    for frame in frames {
        assert_eq!(b.next().await, Event::Frame(0, frame));
    }
    b.say(0, "thanks");
    assert_eq!(a.next().await, Event::Frame(1, "thanks".into()));
    assert_eq!(a.transport.counters.connections_opened.load(Relaxed), 1);
    assert_eq!(a.transport.counters.frames_dropped.load(Relaxed), 1);
}

#[tokio::test]
async fn crossed_calls_lose_nothing_and_leave_one_connection() {
    let (mut a, mut b) = acquainted(settings(0), settings(1)).await;
    for _ in 0..2 {
        a.say(1, "from a");
        b.say(0, "from b");
        assert_eq!(a.next().await, Event::Frame(1, "from b".into()));
        assert_eq!(b.next().await, Event::Frame(0, "from a".into()));
        until(|| a.connections() == 1 && b.connections() == 1).await;
    }
}

#[tokio::test]
async fn a_caller_with_another_key_number_or_network_is_refused() {
    let (a, mut b) = acquainted(settings(0), settings(1)).await;
    let strangers = [
        settings(2),
        Settings { id: 0, ..settings(2) },
        Settings { fleet: Hash::ZERO, ..settings(0) },
    ];
    for stranger in strangers {
        let mut stranger = End::start(stranger).await;
        stranger.know(&[&stranger, &b]);
        stranger.say(1, "let me in");
        assert_eq!(stranger.next().await, Event::Down(1));
    }
    assert_eq!(b.transport.counters.callers_refused.load(Relaxed), 3);
    a.say(1, "first");
    assert_eq!(b.next().await, Event::Frame(0, "first".into()));
}

#[tokio::test]
async fn nothing_is_sent_to_another_key_at_a_peers_address() {
    let (mut a, other) = acquainted(settings(0), Settings { id: 1, ..settings(2) }).await;
    let expected = Node { key: settings(1).key.public_key(), ..other.node.clone() };
    let peers = PeerList::new(vec![a.node.clone(), expected]);
    a.transport.set_peers(
        Admitted { roster_version: 1, next_node: 2, peers, revivals: 0 },
        Arc::default(),
    );
    a.say(1, "secret");
    assert_eq!(a.next().await, Event::Down(1));
}

#[tokio::test]
async fn a_contact_is_trusted_until_the_roster_has_passed_it() {
    let mut contact = End::start(settings(1)).await;
    let contacts = vec![contact.node.clone()];
    let mut joiner = End::start(Settings { contacts, ..settings(2) }).await;
    joiner.know(&[]);
    contact.know(&[&contact, &joiner]);
    contact.say(2, "welcome");
    assert_eq!(joiner.next().await, Event::Frame(1, "welcome".into()));

    joiner.know(&[&joiner]);
    assert_eq!(contact.next().await, Event::Down(2));
    contact.say(2, "again");
    assert_eq!(contact.next().await, Event::Down(2));
}

#[tokio::test]
async fn a_removed_contact_with_the_highest_number_is_told_so() {
    let mut removed = End::start(settings(1)).await;
    let member = End::start(Settings { contacts: vec![removed.node.clone()], ..settings(0) }).await;
    member.know_version(2, 2, &[&member]);
    removed.know_version(1, 2, &[&member, &removed]);
    removed.say(0, "let me in");
    assert_eq!(removed.next().await, Event::Down(0));
    assert!(removed.transport.counters.is_shunned());

    // Once its own roster says so, it calls no more.
    removed.know_version(2, 2, &[&member]);
    removed.say(0, "let me in");
    assert_eq!(removed.next().await, Event::Down(0));
    assert!(removed.known.borrow().removed);
    assert_eq!(member.transport.counters.callers_refused.load(Relaxed), 1);
}

#[tokio::test]
async fn one_peers_word_of_a_removal_counts_only_until_another_answers() {
    let (mistaken, mut sound) = (End::start(settings(2)).await, End::start(settings(1)).await);
    let mut node = End::start(settings(0)).await;
    [&node, &sound].into_iter().for_each(|end| end.know(&[&node, &sound, &mistaken]));
    mistaken.know(&[&mistaken]);
    node.say(2, "let me in");
    assert_eq!(node.next().await, Event::Down(2));
    node.say(1, "hello");
    assert_eq!(sound.next().await, Event::Frame(0, "hello".into()));
    assert!(!node.transport.counters.is_shunned() && !node.known.borrow().removed);
}

#[tokio::test]
async fn a_replica_that_is_catching_up_does_not_let_a_removed_node_back_in() {
    for version in [1, 2, 3] {
        let (member, mut removed) = acquainted(settings(0), settings(1)).await;
        member.know_version(2, 2, &[&member]);
        member.know_version(version, 2, &[&member, &removed]);
        removed.say(0, "let me in");
        assert_eq!(removed.next().await, Event::Down(0));
    }
}

#[tokio::test]
async fn a_member_takes_no_call_from_a_contact_and_drops_it_once_it_is_ready() {
    let mut prepared = End::start(settings(1)).await;
    let member =
        End::start(Settings { contacts: vec![prepared.node.clone()], ..settings(0) }).await;
    member.know(&[&member]);
    prepared.know(&[&member, &prepared]);
    prepared.say(0, "let me in");
    assert_eq!(prepared.next().await, Event::Down(0));
    assert!(!prepared.transport.counters.is_shunned());

    member.say(1, "where is the fleet?");
    assert_eq!(prepared.next().await, Event::Frame(0, "where is the fleet?".into()));
    member.transport.use_contacts(false);
    assert_eq!(prepared.next().await, Event::Down(0));
}

#[tokio::test]
async fn a_peer_that_exits_is_reported_without_a_write() {
    let (mut a, b, _silence) = proxied().await;
    drop(b);
    assert_eq!(a.next().await, Event::Down(1));
}

#[tokio::test]
async fn a_silent_connection_is_reported_and_replaced() {
    let (mut a, mut b, silence) = proxied().await;
    silence.send_replace(());
    repeat_until(|| !b.events.is_empty(), async || a.say(1, "anyone?")).await;
    assert_eq!(a.next().await, Event::Down(1));
    assert_eq!(b.next().await, Event::Frame(0, "anyone?".into()));
}

#[tokio::test]
async fn frames_for_a_peer_that_stops_reading_are_dropped() {
    let (a, _b, silence) = proxied().await;
    silence.send_replace(());
    a.transport.send(vec![(1, Bytes::from(vec![0; 1 << 20])); 20]);
    until(|| a.transport.counters.frames_dropped.load(Relaxed) == 4).await;
}

#[tokio::test]
async fn many_peers_that_never_answer_share_one_budget_and_leave_room_for_one_that_does() {
    let (a, mut b) = acquainted(settings(0), settings(1)).await;
    let mut silent = Vec::new();
    for id in 2..10 {
        silent.push(End::start(settings(id)).await);
    }
    a.know(&Vec::from_iter(silent.iter().chain([&a, &b])));
    let flood = (2..10).flat_map(|id| vec![(id, Bytes::from(vec![0; 1 << 20])); 16]);
    a.transport.send(flood.collect());
    a.say(1, "still here");
    assert_eq!(b.next().await, Event::Frame(0, "still here".into()));
    assert!(a.transport.counters.frames_dropped.load(Relaxed) >= 8 * 16 - 64);
}

#[tokio::test]
async fn an_idle_connection_closes_without_a_report() {
    let (mut a, mut b, _silence) = proxied().await;
    let skip_a_minute = async || {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(61)).await;
        tokio::time::resume();
    };
    repeat_until(|| a.connections() + b.connections() == 0, skip_a_minute).await;
    b.say(0, "awake");
    assert_eq!(a.next().await, Event::Frame(1, "awake".into()));
    a.say(1, "good");
    assert_eq!(b.next().await, Event::Frame(0, "good".into()));
}

#[tokio::test]
async fn a_node_at_an_old_address_is_told_by_its_fleet_whatever_its_key() {
    use crate::Suspects::{AllBut, Of};
    let (running, _other) = acquainted(settings(0), settings(1)).await;
    let (its_fleet, another) = (settings(0).fleet, Hash([8; 32]));
    let rekeyed = Node { key: settings(2).key.public_key(), ..running.node.clone() };
    for (old, suspects, is_off) in [
        (&rekeyed, Of(vec![another, its_fleet]), false),
        (&rekeyed, Of(vec![another]), true),
        (&rekeyed, AllBut(Some(its_fleet)), true),
        (&rekeyed, AllBut(Some(another)), false),
        (&rekeyed, AllBut(None), false),
        (&running.node, Of(Vec::new()), false),
    ] {
        let verdict = crate::check_fleet_is_off(vec![old.clone()], suspects.clone()).await;
        assert_eq!(verdict.is_ok(), is_off, "{suspects:?}");
    }
}
