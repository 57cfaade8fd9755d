//! What a node has learnt of who is in the fleet. It moves only forwards, unless its timeline is given up.
//!
//! A core that lost its disk, or got an old one back, starts from an old roster, and would let
//! in nodes and keys that were voted out since. So this is kept apart from the data directory,
//! beside the node's configuration, and outranks whatever older roster the core shows.

use crate::data_dir::{self, Contents};
use crate::private;
use anyhow::{Context, Result, bail, ensure};
use quorate_core::{Data, FleetEpoch, date_of_start};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{LEVEL, Level, Node};
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{NodeId, checked};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::sync::watch;
use tracing::warn;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Some file systems date a file no better.
const COARSEST_DATES: Duration = Duration::from_secs(2);
/// A node that has been moved more often forgets the earliest of its originals.
const MOST_BIRTHS: usize = 16;
/// No directory has this id.
const FORGOTTEN: &str = "forgotten";
const KEEP_THE_LIST: &str = "Set `peers_file` to a writable place that nothing else writes";
pub const MUST_NOTE_DIRECTORY: &str =
    "this node has another data directory than before, and must note that in its list of peers";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    pub id: NodeId,
    pub key: PublicKey,
    pub address: Box<str>,
}

/// In order of their numbers. Copies share them, since a node keeps several.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerList(Arc<[Peer]>);

impl PeerList {
    pub fn new(nodes: Vec<Node>) -> Self {
        let peer =
            |node: Node| Peer { id: node.id, key: node.key, address: node.peer_address.into() };
        let mut peers: Vec<_> = nodes.into_iter().map(peer).collect();
        peers.sort_unstable_by_key(|peer| peer.id);
        Self(peers.into())
    }

    pub fn get(&self, id: NodeId) -> Option<&Peer> {
        self.0.binary_search_by_key(&id, |peer| peer.id).ok().map(|at| &self.0[at])
    }

    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.0.iter().map(|peer| peer.key)
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|peer| peer.id)
    }
}

/// Who may connect, by one version of the roster.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Admitted {
    pub roster_version: u64,
    /// Numbers are given out in order and never twice, so a lower one that is not listed is out for good.
    pub next_node: NodeId,
    /// The roster, and removed nodes that a shard still needs.
    pub peers: PeerList,
    /// How many orders to revive nodes that list follows.
    #[serde(default)]
    pub revivals: u32,
}

impl Admitted {
    /// Whether it says no more than the charter does.
    pub fn is_founding(&self) -> bool {
        self.age() == (0, 0)
    }

    fn age(&self) -> (u64, u32) {
        (self.roster_version, self.revivals)
    }

    pub fn is_out(&self, id: NodeId) -> bool {
        id < self.next_node && self.peers.get(id).is_none()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KnownPeers {
    network: Hash,
    node: NodeId,
    /// This node is out for good, by its own roster.
    pub removed: bool,
    pub admitted: Admitted,
    /// The node has had a data directory.
    #[serde(default)]
    has_started: bool,
    /// It has lost one. So a shard that finds no history anywhere may still have had one.
    #[serde(default)]
    pub has_lost_data: bool,
    /// It has lost its data, and has not caught up since.
    #[serde(default)]
    pub is_blank: bool,
    /// The id of the data directory on which it last caught up. Any other lacks what it has confirmed since,
    /// like the copy that a refill leaves under a mount point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    own_directory: Option<String>,
    /// That of the one on which it runs.
    #[serde(skip)]
    directory: Option<String>,
    /// A copy has its original's id. These [births](data_dir::birth) tell them apart, and the last is its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    births: Vec<String>,
    #[serde(skip)]
    birth: Option<String>,
    /// How often the last of those has changed.
    #[serde(default)]
    moves: u64,
    /// Its directory holds the mark of the last move. An original has that only if its copy was synced back onto it.
    #[serde(skip)]
    has_seen_last_move: bool,
    /// An operator has said that this directory is its own.
    #[serde(skip)]
    is_trusted: bool,
    /// When release 0.8.0 last started it on its own directory, until it knows which that was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unnamed_start: Option<SystemTime>,
    /// An operator has said that its own directory is gone, and it has not caught up since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_accepted: bool,
    /// It has taken a dead node's place, and has yet to catch up for the first time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_successor: bool,
    /// Only in what [`keep_saved`] shows: the file could not be written.
    #[serde(skip)]
    pub is_unsaved: bool,
    /// The highest level that its data directory has had.
    #[serde(default)]
    pub data_format: Level,
    /// The number of its highest start.
    #[serde(default)]
    pub last_start: u64,
    /// A caller has proved that it joined by another history of the roster than this node's.
    #[serde(default)]
    pub has_a_rival: bool,
    /// Its number, which 0.8.0 did not note.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rival: Option<NodeId>,
    /// It has given up the fleet committee's ledger, so [`Self::admitted`] may be of an abandoned time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_kept_roster: bool,
    /// The fleet committee's newest epoch that its witness has held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fleet_epoch: Option<FleetEpoch>,
    /// Nodes that a caller has proved to have joined since [`Self::admitted`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub later: BTreeSet<NodeId>,
}

impl KnownPeers {
    pub fn none(network: Hash, node: NodeId) -> Self {
        Self {
            network,
            node,
            removed: false,
            admitted: Admitted::default(),
            has_started: false,
            has_lost_data: false,
            is_blank: false,
            own_directory: None,
            directory: None,
            births: Vec::new(),
            birth: None,
            moves: 0,
            has_seen_last_move: false,
            is_trusted: false,
            unnamed_start: None,
            is_accepted: false,
            is_successor: false,
            is_unsaved: false,
            data_format: 0,
            last_start: 0,
            has_a_rival: false,
            rival: None,
            awaits_kept_roster: false,
            fleet_epoch: None,
            later: BTreeSet::new(),
        }
    }

    /// A file that is damaged, or another node's, is passed over: the core knows as much
    /// unless its disk was lost too. One that the drive fails to read may be sound, and is not.
    pub fn load(path: &Path, network: Hash, node: NodeId) -> Result<Self> {
        let none = Self { is_blank: true, ..Self::none(network, node) };
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(none),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => bail!(
                "cannot read {}: {error}. If the drive will never read it, delete it",
                path.display()
            ),
            text => text.map_err(anyhow::Error::from),
        };
        match text.and_then(|text| Ok(checked::open::<Self>(&text)?.value)) {
            // Release 0.2.0 also took a peer's word for a removal.
            Ok(known) if (known.network, known.node) == (network, node) => {
                let unnamed_start = known.unnamed_start.or(known.date_unnamed_start(path));
                return Ok(Self { removed: known.admitted.is_out(node), unnamed_start, ..known });
            }
            Ok(_) => warn!("{} is another node's, and will be replaced", path.display()),
            Err(error) => {
                warn!("{}: {error:#}; it will be replaced", path.display());
                // It may have told of a lost disk, and to assume so costs at most a generation.
                return Ok(Self { has_lost_data: true, ..none });
            }
        }
        Ok(none)
    }

    /// For a start on this data directory.
    ///
    /// If the list cannot tell the node's disk from a copy under its mount point, no directory counts
    /// without an operator's word.
    pub fn running_on(mut self, dir: &Path) -> Result<Self> {
        let id = data_dir::id(dir)?;
        if self.has_missed_the_last_start(dir)? {
            // This start will give its files new dates.
            data_dir::mark_blank(dir)?;
        }
        if self.may_have_had_other_directories() {
            self.own_directory = Some(FORGOTTEN.into());
        }
        self.is_trusted = data_dir::is_trusted(dir, self.last_start)?;
        self.identify(dir, id.or_else(|| data_dir::draw_id(dir)))?;
        if let Some(birth) = &self.birth
            && self.moves_to_here() > 0
        {
            data_dir::mark_move(dir, self.moves_to_here(), birth)?;
        }
        Ok(self)
    }

    fn identify(&mut self, dir: &Path, id: Option<String>) -> Result<()> {
        self.birth = data_dir::birth(dir, id.as_deref())?;
        self.directory = id;
        if let Some(last) = self.births.last() {
            self.has_seen_last_move = data_dir::has_seen_move(dir, self.moves, last)?;
        }
        Ok(())
    }

    /// How often it will have moved once it has adopted its present directory.
    fn moves_to_here(&self) -> u64 {
        let births = self.births.last().zip(self.birth.as_ref());
        self.moves + u64::from(births.is_some_and(|(last, present)| last != present))
    }

    /// Besides one that is missing or damaged, a list of 0.8.0 names no directory. But it tells of any start on
    /// an empty one, and only such a start leaves a copy.
    fn may_have_had_other_directories(&self) -> bool {
        self.own_directory.is_none() && (self.is_blank || self.has_lost_data)
    }

    /// Refuses an operator's word for a directory that this list knows to be wrong.
    pub fn check_may_be_own(&self, dir: &Path) -> Result<()> {
        let mut found = self.clone();
        found.identify(dir, data_dir::id(dir)?)?;
        ensure!(
            data_dir::is_filled(dir)?
                && !found.has_another_directory()
                && !self.has_missed_the_last_start(dir)?,
            "this node did not last catch up on {}. Mount its disk, or unmount that if the node has run \
             without it. If its newest data is gone, see --accept-empty",
            dir.display()
        );
        Ok(())
    }

    /// Each start of 0.8.0 wrote to the directory that it had.
    fn has_missed_the_last_start(&self, dir: &Path) -> Result<bool> {
        let Some(started) = self.unnamed_start else { return Ok(false) };
        Ok(data_dir::last_written(dir)?.is_some_and(|at| at + COARSEST_DATES < started))
    }

    /// The start's number may be ahead of its time, and so may the date of a list that was copied.
    fn date_unnamed_start(&self, path: &Path) -> Option<SystemTime> {
        let numbered = UNIX_EPOCH + Duration::from_millis(date_of_start(self.last_start));
        let written = std::fs::metadata(path).and_then(|it| it.modified());
        (self.own_directory.is_none() && !self.is_blank && self.has_started)
            .then(|| written.map_or(numbered, |it| it.clamp(UNIX_EPOCH, numbered)))
    }

    fn is_elsewhere(&self) -> bool {
        self.own_directory.is_some() && self.own_directory != self.directory
            || self.was_left_behind()
    }

    /// Whether the node has gone on from a copy of this directory, as when it was given a new disk.
    fn was_left_behind(&self) -> bool {
        !self.has_seen_last_move
            && self.births.iter().rev().skip(1).any(|it| Some(it) == self.birth.as_ref())
    }

    /// For a directory that an operator has put back on purpose.
    pub fn forget_originals(&mut self) {
        self.births.clear();
    }

    /// Whether another directory than the one on which it runs would count at its next start.
    pub fn has_another_directory(&self) -> bool {
        self.is_elsewhere() && self.own_directory.as_deref() != Some(FORGOTTEN)
    }

    pub fn data(&self) -> Data {
        match (self.is_blank, self.is_accepted) {
            (true, _) if self.is_successor => Data::Inherited,
            (true, _) => Data::Blank,
            (_, true) => Data::Lost,
            _ => Data::Own,
        }
    }

    /// From now on its present directory counts, and no other.
    fn adopt_directory(&mut self) {
        (self.own_directory, self.is_blank) = (self.directory.clone(), false);
        self.unnamed_start = None;
        self.moves = self.moves_to_here();
        if let Some(birth) = &self.birth {
            self.births.retain(|it| it != birth);
            self.births.push(birth.clone());
            self.births.drain(..self.births.len().saturating_sub(MOST_BIRTHS));
        }
    }

    pub fn accept_empty(&mut self) {
        self.adopt_directory();
        self.is_accepted = true;
    }

    pub fn has_to_catch_up(&self) -> bool {
        self.data() != Data::Own
    }

    pub fn note_caught_up(&mut self) {
        self.adopt_directory();
        (self.is_accepted, self.is_successor) = (false, false);
    }

    /// Must come before the node writes to its data directory.
    ///
    /// Only this file and the directory together show a first start. The file may be a fresh copy of the
    /// founding's, and the directory's mark may lie under a disk that is not mounted.
    pub fn note_start(&mut self, path: &Path, found: Contents, newest: Level) -> Result<()> {
        // A later release's directory is refused by itself, so this is a copy from before the upgrade.
        ensure!(
            self.data_format <= newest,
            "{} says that a later release has run this node. Going back on older data would undo \
             what the fleet has acknowledged since, so run that release, or restore a backup",
            path.display()
        );
        ensure!(
            self.has_started || self.is_blank || self.is_trusted || found != Contents::Ledgers,
            "{} says that this node has never run, but its data directory has been used. A list that does \
             not last cannot tell the disk from an old copy. {KEEP_THE_LIST}, delete this copy, and start the node",
            path.display()
        );
        let before = self.clone();
        if self.is_trusted && found == Contents::Ledgers && !self.has_another_directory() {
            self.adopt_directory();
        }
        self.is_blank = match found {
            Contents::New => self.has_started || self.is_blank,
            Contents::Lost => true,
            Contents::Ledgers => self.is_elsewhere(),
        };
        if !self.is_blank {
            self.adopt_directory();
        }
        self.has_started = true;
        self.has_lost_data |= self.is_blank;
        // A node without this file finds its loss again at each start. Any other would forget it.
        if self.has_lost_data && !before.has_lost_data && !before.is_blank {
            self.note_loss(path)?;
        } else if self.has_another_directory() {
            self.save(path).context(MUST_NOTE_DIRECTORY)?;
        } else if !before.has_started && !self.is_blank {
            let why = format!(
                "this node must note its data directory. {KEEP_THE_LIST}, and move the list there"
            );
            self.save(path).context(why)?;
        } else if *self != before {
            self.save_or_warn(path);
        }
        Ok(())
    }

    pub fn note_loss(&mut self, path: &Path) -> Result<()> {
        self.has_lost_data = true;
        self.save(path).context("this node has lost its data, and must note that first")
    }

    pub fn note_rival(&mut self, id: NodeId) {
        (self.has_a_rival, self.rival) = (true, Some(id));
    }

    /// Founders that began again by mistake look just like a fleet that went back on purpose.
    pub fn explain_split(&self) -> String {
        let caller = self.rival.map_or("a node".into(), |id| format!("node {id}"));
        format!(
            "{caller} has called, and it joined by another history of the roster than this node's, so the fleet \
             has split. Nothing was changed, and no node can tell which side is live. Keep the one that your users \
             saw last. To keep this side, stop the other's nodes for good. Then, on each node that says this, \
             delete node.peers.json and run `quorate node --trust-disk`. To keep the other side, stop all of this \
             one, and run `quorate node --give-up-timeline` on each"
        )
    }

    /// Forgets its own side's roster after a split. It then waits for the caller, as for any later node.
    pub fn yield_to_rival(&mut self) {
        if std::mem::take(&mut self.has_a_rival) {
            (self.admitted, self.fleet_epoch) = (Admitted::default(), None);
            self.later = self.rival.take().into_iter().collect();
        }
    }

    /// Says whether it was saved.
    fn save_or_warn(&self, path: &Path) -> bool {
        let advice = "set `peers_file`, or a lost disk may let removed nodes back in";
        self.save(path).inspect_err(|error| warn!("{error:#}; {advice}")).is_ok()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        private::write(path, &checked::seal(self))
    }

    /// Takes what is not older than what it knows, and says whether anything changed.
    pub fn learn(&mut self, mut news: Admitted) -> bool {
        if news.age() < self.admitted.age() {
            return false;
        }
        // A core that is catching up takes removed nodes to be needed until it sees the shards move.
        let kept = news.peers.0.iter().filter(|peer| !self.admitted.is_out(peer.id));
        news.peers.0 = kept.cloned().collect();
        self.removed |= news.is_out(self.node);
        self.later.retain(|id| *id >= news.next_node);
        std::mem::replace(&mut self.admitted, news) != self.admitted
    }

    /// Takes the roster of the timeline that was kept, though it may be older. Of the nodes that are out,
    /// only its `members` come back.
    ///
    /// The core must have caught up with that roster. Until then nothing tells a removal of the abandoned
    /// time from an earlier one, whose key may be a thief's.
    pub fn take_kept_roster(&mut self, news: Admitted, members: &BTreeSet<NodeId>) {
        let is_kept = |it: &&Peer| members.contains(&it.id) || !self.admitted.is_out(it.id);
        let peers = PeerList(news.peers.0.iter().filter(is_kept).cloned().collect());
        self.admitted = Admitted { peers, ..news };
        (self.removed, self.awaits_kept_roster) = (self.admitted.is_out(self.node), false);
    }

    /// Notes that these nodes have joined, unless it has learnt their roster meanwhile.
    pub fn hear_of(&mut self, nodes: &PeerList) {
        self.later.extend(nodes.ids().filter(|id| *id >= self.admitted.next_node));
    }

    pub fn has_heard_of(&self, nodes: &PeerList) -> bool {
        nodes.ids().all(|id| id < self.admitted.next_node || self.later.contains(&id))
    }
}

/// Where the node that `config` configures keeps this, unless it says otherwise.
pub fn default_path(config: &Path) -> PathBuf {
    config.with_extension("peers.json")
}

/// Tells a node that has yet to start who is in the fleet, so that it never trusts the founders that
/// have left. `network` must also list the removed nodes that a shard still needs.
/// `fleet` is the id of the restore, or else of the network.
pub fn introduce(config: &Path, fleet: Hash, node: NodeId, network: &NetworkView) -> Result<()> {
    newcomer(fleet, node, network).save(&default_path(config))
}

/// The same for a node that takes a dead one's place. Its shards do not wait for that one's disk.
pub fn introduce_successor(
    config: &Path,
    fleet: Hash,
    node: NodeId,
    network: &NetworkView,
) -> Result<()> {
    KnownPeers { is_successor: true, ..newcomer(fleet, node, network) }.save(&default_path(config))
}

/// The same for a node of a restored fleet. No earlier release runs in that, so it begins at this one's level.
pub fn introduce_restored(
    config: &Path,
    restore: Hash,
    node: NodeId,
    network: &NetworkView,
) -> Result<()> {
    KnownPeers { data_format: LEVEL, ..newcomer(restore, node, network) }
        .save(&default_path(config))
}

fn newcomer(fleet: Hash, node: NodeId, network: &NetworkView) -> KnownPeers {
    let admitted = Admitted {
        roster_version: network.roster_version,
        next_node: network.next_node,
        peers: PeerList::new(network.nodes.clone()),
        revivals: 0,
    };
    KnownPeers { admitted, ..KnownPeers::none(fleet, node) }
}

/// Lets a founder that has yet to start take part in the founding. Without this it would be blank.
/// No earlier release runs in a new network, so it begins at this one's level.
pub fn introduce_founder(config: &Path, network: Hash, node: NodeId) -> Result<()> {
    KnownPeers { data_format: LEVEL, ..KnownPeers::none(network, node) }.save(&default_path(config))
}

/// Writes each change to `path`, but for what the charter says. Each then shows in the result.
pub fn keep_saved(
    path: PathBuf,
    mut known: watch::Receiver<KnownPeers>,
) -> watch::Receiver<KnownPeers> {
    let (publish, saved) = watch::channel(known.borrow().clone());
    tokio::spawn(async move {
        let mut written = None;
        let mut has_failed = false;
        loop {
            tokio::select! {
                changed = known.changed() => if changed.is_err() { return },
                () = tokio::time::sleep(SAVE_AGAIN_AFTER), if has_failed => {}
            }
            let (path, latest) = (path.clone(), known.borrow_and_update().clone());
            let mut copy = latest.clone();
            if copy.admitted.is_founding() {
                copy.admitted = Admitted::default();
            }
            let is_new = written.replace(copy.clone()).as_ref() != Some(&copy);
            if is_new || has_failed {
                let save = move || {
                    if is_new { copy.save_or_warn(&path) } else { copy.save(&path).is_ok() }
                };
                has_failed = !tokio::task::spawn_blocking(save).await.unwrap_or(false);
            }
            publish.send_replace(KnownPeers { is_unsaved: has_failed, ..latest });
        }
    });
    saved
}

#[tokio::test]
async fn a_save_that_failed_is_tried_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("missing/node.peers.json");
    let known = watch::Sender::new(KnownPeers::none(Hash::ZERO, 3));
    let mut saved = keep_saved(path.clone(), known.subscribe());
    known.send_modify(|it| it.last_start = 7);
    saved.changed().await.unwrap();
    std::fs::create_dir(dir.path().join("missing")).unwrap();
    while !path.exists() {
        let tried = tokio::time::timeout(60 * SAVE_AGAIN_AFTER, saved.changed());
        tried.await.expect("it is tried again").unwrap();
    }
    assert_eq!(KnownPeers::load(&path, Hash::ZERO, 3).unwrap().last_start, 7);
}

#[test]
fn a_start_is_refused_if_it_would_hide_a_loss_that_cannot_be_saved() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("missing/node.peers.json");
    let mut known = KnownPeers::none(Hash::ZERO, 3);
    assert!(known.clone().note_start(&path, Contents::New, LEVEL).is_err(), "no list would last");
    known.note_start(&dir.path().join("first"), Contents::New, LEVEL).unwrap();
    known.note_start(&path, Contents::Ledgers, LEVEL).expect("it has found its data");
    assert!(known.note_start(&path, Contents::Lost, LEVEL).is_err());
}

#[test]
fn a_start_is_the_first_only_if_the_list_and_the_directory_both_say_so() {
    let dir = tempfile::tempdir().unwrap();
    let (config, path) = (dir.path().join("node.toml"), dir.path().join("node.peers.json"));
    let is_blank = |found| {
        let mut known = KnownPeers::load(&path, Hash::ZERO, 3).unwrap();
        known.note_start(&path, found, LEVEL).unwrap();
        known.is_blank
    };
    assert!(is_blank(Contents::New), "it has no list");
    introduce_founder(&config, Hash::ZERO, 3).unwrap();
    assert!(is_blank(Contents::Lost), "its list is a fresh copy");
    introduce_founder(&config, Hash::ZERO, 3).unwrap();
    assert!(!is_blank(Contents::New));
    assert!(is_blank(Contents::New), "the mark lay under its disk");
    assert!(!is_blank(Contents::Ledgers));
}

#[test]
fn a_node_waits_for_later_ones_only_until_it_knows_their_roster() {
    let key = quorate_crypto::SecretKey::generate(quorate_crypto::Algorithm::Ed25519).public_key();
    let shown = PeerList([Peer { id: 3, key, address: "".into() }].into());
    let mut known = KnownPeers::none(Hash::ZERO, 3);
    assert!(!known.has_heard_of(&shown));
    known.hear_of(&shown);
    assert!(known.has_heard_of(&shown) && !known.later.is_empty());
    known.learn(Admitted { roster_version: 1, next_node: 4, peers: shown.clone(), revivals: 0 });
    known.hear_of(&shown);
    assert!(known.has_heard_of(&shown) && known.later.is_empty());
}

#[test]
fn a_kept_roster_brings_back_only_its_members_and_outranks_abandoned_revivals() {
    let peer = |(id, seed): &(NodeId, u8)| {
        let key = quorate_crypto::SecretKey::from_seed([*seed; 32]).public_key();
        Peer { id: *id, key, address: "".into() }
    };
    let admitted = |roster_version, revivals, peers: &[_]| {
        let peers = PeerList(peers.iter().map(peer).collect());
        Admitted { roster_version, next_node: 4, peers, revivals }
    };
    let mut known = KnownPeers::none(Hash::ZERO, 2);
    known.learn(admitted(5, 1, &[(0, 0), (1, 9)]));
    assert!(known.removed);
    known.take_kept_roster(admitted(1, 0, &[(0, 0), (1, 1), (2, 2), (3, 3)]), &[0, 1, 2].into());
    assert_eq!(known.admitted, admitted(1, 0, &[(0, 0), (1, 1), (2, 2)]));
    assert!(!known.removed);
    known.learn(admitted(2, 0, &[(1, 1), (2, 2)]));
    assert!(known.admitted.is_out(0), "the kept timeline's next removal counts");
}

#[test]
fn no_node_starts_on_data_from_before_a_later_release_ran_it() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("node.peers.json");
    KnownPeers::none(Hash::ZERO, 0).note_start(&path, Contents::New, LEVEL).unwrap();
    let mut known = KnownPeers::load(&path, Hash::ZERO, 0).unwrap();
    known.data_format = LEVEL + 1;
    let refusal = known.note_start(&path, Contents::Ledgers, LEVEL).unwrap_err();
    assert!(refusal.to_string().contains("restore a backup"), "{refusal}");
}

#[test]
fn a_list_that_the_drive_fails_to_read_is_not_passed_over() {
    // Nothing is mapped at address 0, so a read fails as on a bad sector.
    assert!(KnownPeers::load(Path::new("/proc/self/mem"), Hash::ZERO, 3).is_err());
}
