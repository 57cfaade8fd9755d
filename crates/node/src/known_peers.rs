//! What a node has learnt of who is in the fleet. It moves only forwards, unless its timeline is given up.
//!
//! A core that lost its disk, or got an old one back, starts from an old roster, and would let
//! in nodes and keys that were voted out since. So this is kept apart from the data directory,
//! beside the node's configuration, and outranks whatever older roster the core shows.

use crate::own_disk::{self, Note};
use crate::private;
use anyhow::{Context, Result, bail, ensure};
use quorate_core::{FleetEpoch, StandIns};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{Charter, LEVEL, Level, Node};
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{NodeId, checked};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tracing::warn;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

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
    /// Which data directory is its own.
    #[serde(flatten)]
    pub disk: Note,
    /// It has lost a data directory. So a shard that finds no history anywhere may still have had one.
    #[serde(default)]
    pub has_lost_data: bool,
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
    /// [`Self::admitted`] came from a file that an operator brought, which may be of the wrong timeline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_borrowed: bool,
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
            disk: Note::default(),
            has_lost_data: false,
            is_unsaved: false,
            data_format: 0,
            last_start: 0,
            has_a_rival: false,
            rival: None,
            is_borrowed: false,
            fleet_epoch: None,
            later: BTreeSet::new(),
        }
    }

    /// A file that is damaged, or another node's, is passed over: the core knows as much
    /// unless its disk was lost too. One that the drive fails to read may be sound, and is not.
    pub fn load(path: &Path, network: Hash, node: NodeId) -> Result<Self> {
        let none = Self { disk: Note::lost(), ..Self::none(network, node) };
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
            Ok(mut known) if (known.network, known.node) == (network, node) => {
                known.disk.progress = own_disk::Progress::read(path);
                return Ok(Self { removed: known.admitted.is_out(node), ..known });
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

    /// Adds what only the file of stand-ins and the charter tell. A data directory is judged by that too.
    pub fn among(mut self, stand_ins: &StandIns, charter: &Charter) -> Self {
        self.disk.is_stand_in = stand_ins.nodes.contains_key(&self.node);
        if self.disk.is_stand_in {
            let founders = charter.roster();
            let is_here = |shard| founders.founding_replicas(shard).contains(&self.node);
            self.disk.founded_here = (0..charter.shards).map(is_here).collect();
        }
        self
    }

    pub fn node(&self) -> NodeId {
        self.node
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

    /// Reads the list of another node of this one's fleet.
    pub fn read_of_a_peer(&self, path: &Path) -> Result<Self> {
        let other = checked::open::<Self>(&std::fs::read_to_string(path)?)?.value;
        ensure!(other.network == self.network, "it is of another fleet");
        ensure!(other.node != self.node, "it is this node's own");
        ensure!(other.last_start > 0, "node {} had never run when it was copied", other.node);
        Ok(other)
    }

    /// Whether it knows of no nodes but these `founders`, and of no other keys or addresses.
    pub fn knows_only(&self, founders: &PeerList) -> bool {
        let Admitted { peers, next_node, .. } = &self.admitted;
        let is_unchanged = peers == founders && *next_node as usize == founders.0.len();
        // After a split, the later nodes are those of the side that is kept.
        (self.admitted.is_founding() || is_unchanged) && (self.later.is_empty() || self.has_a_rival)
    }

    /// Forgets who was in the fleet in a timeline that is given up, and takes the word of a `kept` node.
    /// Without one it goes by the charter, and after a split it waits for the caller.
    pub fn leave_timeline(&mut self, kept: Option<Self>) {
        self.is_borrowed = kept.is_some();
        match kept {
            Some(Self { admitted, later, fleet_epoch, .. }) => {
                (self.admitted, self.later, self.fleet_epoch) = (admitted, later, fleet_epoch);
            }
            None => {
                self.admitted = Admitted::default();
                self.later = self.rival.into_iter().collect();
                self.fleet_epoch.take_if(|_| self.has_a_rival);
            }
        }
        self.removed = self.admitted.is_out(self.node);
        (self.has_a_rival, self.rival) = (false, None);
    }

    /// Says whether it was saved.
    pub fn save_or_warn(&self, path: &Path) -> bool {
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

    /// Takes the fleet's roster in place of a borrowed one, though it may be older. Of the nodes that are out,
    /// only its `members` come back.
    ///
    /// The core must have caught up with that roster. Until then nothing tells a removal of the abandoned
    /// time from an earlier one, whose key may be a thief's.
    pub fn take_kept_roster(&mut self, news: Admitted, members: &BTreeSet<NodeId>) {
        let is_kept = |it: &&Peer| members.contains(&it.id) || !self.admitted.is_out(it.id);
        let peers = PeerList(news.peers.0.iter().filter(is_kept).cloned().collect());
        self.admitted = Admitted { peers, ..news };
        (self.removed, self.is_borrowed) = (self.admitted.is_out(self.node), false);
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
    KnownPeers { disk: Note::of_successor(), ..newcomer(fleet, node, network) }
        .save(&default_path(config))
}

/// The same for a node of a restored fleet, whose data directory `dir` must be complete.
/// No earlier release runs in that fleet, so it begins at this one's level.
pub fn introduce_restored(
    config: &Path,
    dir: &Path,
    restore: Hash,
    node: NodeId,
    network: &NetworkView,
) -> Result<()> {
    let mut known = KnownPeers { data_format: LEVEL, ..newcomer(restore, node, network) };
    own_disk::adopt(&mut known, &default_path(config), dir)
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
fn a_kept_roster_takes_the_place_of_abandoned_removals_and_revivals() {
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
    let mut kept = KnownPeers::none(Hash::ZERO, 0);
    kept.learn(admitted(1, 0, &[(0, 0), (1, 1), (2, 2)]));
    known.leave_timeline(Some(kept));
    assert_eq!(known.admitted, admitted(1, 0, &[(0, 0), (1, 1), (2, 2)]));
    assert!(!known.removed);
    known.learn(admitted(2, 0, &[(1, 1), (2, 2)]));
    assert!(known.admitted.is_out(0), "the kept timeline's next removal counts");

    // That list was of the abandoned side. The core still needs node 3, which was removed before the fork.
    assert!(known.is_borrowed);
    known.take_kept_roster(admitted(1, 0, &[(0, 0), (2, 2), (3, 3)]), &[0, 2].into());
    assert_eq!((known.admitted, known.is_borrowed), (admitted(1, 0, &[(0, 0), (2, 2)]), false));
}

#[test]
fn a_list_that_the_drive_fails_to_read_is_not_passed_over() {
    // Nothing is mapped at address 0, so a read fails as on a bad sector.
    assert!(KnownPeers::load(Path::new("/proc/self/mem"), Hash::ZERO, 3).is_err());
}
