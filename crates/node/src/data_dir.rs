//! A data directory belongs to one node of one network, and says so.

use crate::private;
use anyhow::{Context, Result, ensure};
use quorate_core::LOG_DIR;
use quorate_crypto::Hash;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL};
use quorate_store::{FileName, RealDisk, remove_twins};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

const OWNER: &str = "owner";
/// Written first. It only ever mends the other.
const OWNER_COPY: &str = "owner.copy";
const WITNESS_STORE: &str = "witness";
/// Lies in the witness's store while that has no file of its own, which is until its node has met the others.
const OPENED: &str = "opened";
/// Lies in a directory from when it lacks ledgers until its node has learnt the roster.
const BLANK: &str = "blank";
/// Lies in a directory from when its node is made until its first start. No other empty directory has it.
const NEW: &str = "new";
/// Begins the name of an empty file, whose name tells this directory from any other that its node has had.
const ID: &str = "id-";
/// Begins the name of an empty file that a node leaves in a directory to which it has been moved.
const MOVED: &str = "moved-";
/// Holds an operator's word that this is the node's own directory, as the number of the node's last start.
const TRUSTED: &str = "trusted";
const FIRST_FORMAT_WITH_TWINS: Level = 4;

/// Whether no node has claimed the directory.
pub fn is_unclaimed(dir: &Path) -> Result<bool> {
    Ok(!exists(&dir.join(OWNER))?)
}

/// The user whose node has claimed it.
pub fn user(dir: &Path) -> Option<u32> {
    fs::metadata(dir.join(OWNER)).ok().map(|it| it.uid())
}

/// A lookup that fails shows neither that the file is there nor that it is not.
fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}

/// Whether it is unclaimed, or its witness's store has no file. The log may rightly have none.
fn lacks_ledgers(dir: &Path) -> Result<bool> {
    let store = dir.join(WITNESS_STORE);
    Ok(is_unclaimed(dir)? || !(has_own_file(&store)? || exists(&store.join(OPENED))?))
}

fn has_own_file(store: &Path) -> Result<bool> {
    let is_own = |name: &OsString| name.to_str().and_then(FileName::parse).is_some();
    Ok(exists(store)? && names_in(store)?.iter().any(is_own))
}

fn names_in(dir: &Path) -> Result<Vec<OsString>> {
    let names = fs::read_dir(dir).and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
    names.with_context(|| format!("cannot list {}", dir.display()))
}

/// Says that a node which has never run is to find this directory empty.
pub fn mark_new(dir: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot create {}", dir.display()))?;
    private::write(&dir.join(NEW), "")
}

/// Gives a node that has never run another directory. Refused if `old` holds anything else.
pub fn move_unused(old: &Path, new: &Path) -> Result<()> {
    if is_new(old)? && fs::read_dir(old)?.count() == 1 {
        mark_new(new)?;
        fs::remove_dir_all(old)?;
    }
    ensure!(!exists(old)?, "move {} to {} first", old.display(), new.display());
    Ok(())
}

/// The room that its files take. Those that are set aside are hard links, and count once.
pub fn stored_bytes(dir: &Path) -> u64 {
    const BLOCK_BYTES: u64 = 512;
    let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    // Only a store's folder has anything in it.
    let held = list(dir).filter(|it| it.file_name() != crate::ballast::DIR);
    let files = held.flat_map(|it| list(&it.path()).chain([it]));
    let sizes = files.filter_map(|it| it.metadata().ok()).map(|it| (it.ino(), it.blocks()));
    BTreeMap::from_iter(sizes).values().sum::<u64>() * BLOCK_BYTES
}

fn is_new(dir: &Path) -> Result<bool> {
    exists(&dir.join(NEW))
}

fn is_blank(dir: &Path) -> Result<bool> {
    exists(&dir.join(BLANK))
}

/// What a start finds in a directory that it has opened.
#[derive(Clone, Copy, PartialEq)]
pub enum Contents {
    /// What it held when its node was made.
    New,
    /// It has been found empty, and has not caught up since.
    Lost,
    Ledgers,
}

pub fn contents(dir: &Path) -> Result<Contents> {
    Ok(match is_blank(dir)? {
        true if is_new(dir)? => Contents::New,
        true => Contents::Lost,
        false => Contents::Ledgers,
    })
}

/// A directory has none until a node of release 0.9.0 or later has started on it.
pub fn id(dir: &Path) -> Result<Option<String>> {
    let names = names_in(dir)?;
    Ok(names.iter().filter_map(|it| it.to_str()?.strip_prefix(ID)).min().map(String::from))
}

/// When the file of that id was made, in nanoseconds. No copy of the directory keeps that.
pub fn birth(dir: &Path, id: Option<&str>) -> Result<Option<String>> {
    let Some(id) = id else { return Ok(None) };
    let path = dir.join(format!("{ID}{id}"));
    let found = fs::metadata(&path).with_context(|| format!("cannot date {}", path.display()))?;
    Ok(Some(date_of_birth(found.created().ok(), &found)))
}

/// Some file systems record no birth. Nothing writes to that file, so its last change of status will do.
fn date_of_birth(recorded: Option<SystemTime>, file: &fs::Metadata) -> String {
    match recorded.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok()) {
        Some(age) => age.as_nanos().to_string(),
        None => format!("{}{:09}", file.ctime(), file.ctime_nsec()),
    }
}

/// A full disk may have no room for that, and must not keep a node from starting.
pub fn draw_id(dir: &Path) -> Option<String> {
    let id = format!("{:016x}", rand::random::<u64>());
    private::write(&dir.join(format!("{ID}{id}")), "").is_ok().then_some(id)
}

/// Says that the node's move of this number led to the directory of this birth. On a full disk, a later start does.
pub fn mark_move(dir: &Path, number: u64, birth: &str) -> Result<()> {
    if !has_seen_move(dir, number, birth)? {
        _ = private::write(&dir.join(name_of_move(number, birth)), "");
    }
    Ok(())
}

/// Whether it is the directory to which that move led, or has been copied from that one since.
pub fn has_seen_move(dir: &Path, number: u64, birth: &str) -> Result<bool> {
    exists(&dir.join(name_of_move(number, birth)))
}

fn name_of_move(number: u64, birth: &str) -> String {
    format!("{MOVED}{number}-{birth}")
}

/// When a file of its stores was last written.
pub fn last_written(dir: &Path) -> Result<Option<SystemTime>> {
    let mut last = None;
    for store in [LOG_DIR, WITNESS_STORE].map(|it| dir.join(it)) {
        for name in if exists(&store)? { names_in(&store)? } else { Vec::new() } {
            let path = store.join(name);
            let written = fs::symlink_metadata(&path).and_then(|it| it.modified());
            last =
                last.max(Some(written.with_context(|| format!("cannot date {}", path.display()))?));
        }
    }
    Ok(last)
}

/// Whether a node has caught up on it at some time. It need not be open.
pub fn is_filled(dir: &Path) -> Result<bool> {
    Ok(!lacks_ledgers(dir)? && !is_blank(dir)?)
}

/// Has the start after `last_start` take the directory for its own. It needs no lock, since a pod cannot be
/// entered while its node is stopped.
pub fn mark_trusted(dir: &Path, last_start: u64) -> Result<()> {
    private::write(&dir.join(TRUSTED), &last_start.to_string())
}

pub fn is_trusted(dir: &Path, last_start: u64) -> Result<bool> {
    let path = dir.join(TRUSTED);
    let read = || fs::read(&path).with_context(|| format!("cannot read {}", path.display()));
    Ok(exists(&path)? && read()? == last_start.to_string().as_bytes())
}

/// From now on the directory counts as empty.
pub fn mark_blank(dir: &Path) -> Result<()> {
    private::write(&dir.join(BLANK), "")
}

/// From now on the directory counts as a disk of the fleet.
pub fn unmark_blank(dir: &Path) -> Result<()> {
    remove_mark(dir, BLANK)?;
    mark_opened(dir)
}

fn remove_mark(dir: &Path, mark: &str) -> Result<()> {
    match fs::remove_file(dir.join(mark)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed
            .and_then(|()| File::open(dir)?.sync_all())
            .with_context(|| format!("cannot remove {}", dir.join(mark).display())),
    }
}

/// Call this only once the list of peers has any loss of data, since it hides that from the next start.
pub fn mark_opened(dir: &Path) -> Result<()> {
    remove_mark(dir, NEW)?;
    remove_mark(dir, TRUSTED)?;
    let store = dir.join(WITNESS_STORE);
    fs::create_dir_all(&store)?;
    if has_own_file(&store)? {
        _ = fs::remove_file(store.join(OPENED));
        return Ok(());
    }
    private::write(&store.join(OPENED), "")
}

/// Creates and locks the directory, and makes it private. Another node's state would make two replicas of one.
///
/// For a restored fleet, `network` is the id of its restore.
pub fn open(dir: &Path, network: Hash, id: NodeId) -> Result<RealDisk> {
    Ok(open_up_to(LEVEL, dir, network, id)?.0)
}

fn claim(level: Level, network: Hash, id: NodeId) -> String {
    format!("quorate/{level} node {id} of network {network}")
}

/// Must come before anything of that level is written, so that an older release refuses the directory. It
/// would take newer records for damage, and set them aside.
pub fn raise(dir: &Path, level: Level, network: Hash, id: NodeId) -> Result<()> {
    let claim = claim(level, network, id);
    let sealed = format!("{claim}{}", seal(&claim));
    // A full disk must not keep a node from starting.
    if fs::read_to_string(dir.join(OWNER)).is_ok_and(|found| found == sealed) {
        return Ok(());
    }
    private::write(&dir.join(OWNER_COPY), &format!("{claim}\n"))?;
    private::write(&dir.join(OWNER), &sealed)
}

/// The same as [`open`], for a node that speaks up to the level `newest`. It also gives the directory's.
pub fn open_up_to(
    newest: Level,
    dir: &Path,
    network: Hash,
    id: NodeId,
) -> Result<(RealDisk, Level)> {
    let attempt = || {
        let disk = RealDisk::open(dir)?;
        let owner = |format| claim(format, network, id);
        let path = dir.join(OWNER);
        let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).trim().to_owned();
        let level_in = |claim: &String| (1..=newest).find(|format| *claim == owner(*format));
        let is_own = |claim: &String| level_in(claim).is_some();
        let copy = fs::read(dir.join(OWNER_COPY)).ok().map(text).filter(is_own);
        let found = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) if copy.is_some() && Errno::from_io_error(&error) == Some(Errno::IO) => {
                Some(Vec::new())
            }
            found => Some(found?),
        };
        let claims = [copy.clone(), found.clone().map(text)];
        let level = claims.iter().flatten().filter_map(level_in).fold(OLDEST_LEVEL, Level::max);
        let ours = owner(level);
        let has_seal_of =
            |claim: &String| found.as_ref().is_some_and(|it| it.ends_with(seal(claim).as_bytes()));
        let is_sealed = copy.iter().chain([&ours]).any(has_seal_of);
        let seal = seal(&ours);
        let found = found.map(text);
        if let Some(found) = &found {
            ensure!(
                is_sealed || (newest..=Level::MAX).skip(1).all(|later| *found != owner(later)),
                "a later release has raised its level, which cannot be undone. Run that release"
            );
            let mut is_ours = is_own(found);
            if !is_ours && copy.as_ref().is_some_and(|copy| is_sealed || is_damaged(found, copy)) {
                tracing::warn!("the file `{OWNER}` is damaged, and is written again from its copy");
                is_ours = true;
            }
            ensure!(
                is_ours,
                "its file `{OWNER}` says {found:?}, and by node.toml, charter.json and any stand-ins.json this is {ours:?}. If it is this node's directory for certain, and that file is damaged, delete that file"
            );
            // An upgrade that was taken back may have left its twins behind.
            if !is_sealed && (1..FIRST_FORMAT_WITH_TWINS).any(|format| *found == owner(format)) {
                [LOG_DIR, WITNESS_STORE].iter().try_for_each(|it| remove_twins(&disk, it))?;
            }
        }
        if lacks_ledgers(dir)? {
            mark_blank(dir)?;
        }
        if copy.as_ref() != Some(&ours) {
            // A full disk must not keep a node from starting.
            _ = private::write(&dir.join(OWNER_COPY), &format!("{ours}\n"));
        }
        if found.as_ref() != Some(&ours) {
            private::write(&path, &(ours + &seal))?;
        } else if !is_sealed {
            _ = private::write(&path, &(ours + &seal));
        }
        take_over(dir)?;
        Ok((disk, level))
    };
    attempt().with_context(|| format!("cannot use the data directory {}", dir.display()))
}

/// A checksum that follows the claim, and tells damage to it from another node's claim.
/// It is written in blanks, which earlier releases trim.
fn seal(claim: &str) -> String {
    let Hash(hash) = Hash::of(claim.as_bytes());
    let blank = |bit: usize| if (hash[bit / 8] >> (bit % 8)) & 1 == 0 { ' ' } else { '\t' };
    format!("\n{}\n", String::from_iter((0..64).map(blank)))
}

/// Whether `found` is no claim at all, or is `ours` but for a few digits of the network's id.
/// Any other may have come with another node's files, or from a later release.
fn is_damaged(found: &str, ours: &str) -> bool {
    const MOST_DIGITS: usize = 8;
    let [words, own] = [found, ours].map(|it| Vec::from_iter(it.split(' ')));
    match words[..] {
        [format, "node", _, "of", "network", id] if format.starts_with("quorate/") => {
            let differing = id.chars().zip(own[5].chars()).filter(|(a, b)| a != b).count();
            words[..5] == own[..5] && differing <= MOST_DIGITS
        }
        _ => true,
    }
}

/// Makes `path` and all that is in it private and durable, since a plain copy leaves it neither.
fn take_over(path: &Path) -> Result<()> {
    private::restrict(path)?;
    for entry in fs::read_dir(path).into_iter().flatten() {
        let entry = entry?;
        let kind = entry.file_type()?;
        match kind.is_dir() || kind.is_file() {
            true => take_over(&entry.path())?,
            false => private::restrict(&entry.path())?,
        }
    }
    match File::open(path).and_then(|file| file.sync_all()) {
        // `lost+found`, at the top of a mounted disk, is root's.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        synced => synced.with_context(|| format!("cannot sync {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_owner_may_open_a_directory_and_only_once() {
        let dir = tempfile::tempdir().unwrap();
        let open = |network, id| open(&dir.path().join("data"), Hash([network; 32]), id);
        let refusal = |network, id| format!("{:#}", open(network, id).err().unwrap());
        let first = open(1, 7).unwrap();
        assert!(refusal(1, 7).contains("in use"));
        drop(first);
        assert!(refusal(1, 8).contains("node 7"));
        assert!(refusal(2, 7).contains("network 0101"));
        assert!(open(1, 7).is_ok());
    }

    #[test]
    fn a_damaged_claim_is_mended_from_its_copy_and_another_nodes_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (open, path) = (|| open(dir.path(), Hash::ZERO, 7), dir.path().join(OWNER));
        open().unwrap();
        let sound = fs::read_to_string(&path).unwrap();
        let flipped = |at: usize| {
            let mut bytes = sound.clone().into_bytes();
            bytes[at] ^= 1;
            bytes
        };
        for damaged in [flipped(2), flipped(50), vec![0; sound.len()], vec![]] {
            fs::write(&path, damaged).unwrap();
            open().unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), sound);
        }
        // As if a directory that has no copy were copied over this one.
        let sound = sound.trim();
        let other_network = sound.replace(&Hash::ZERO.to_string(), &Hash([0x11; 32]).to_string());
        for other in [sound.replace("node 7", "node 6"), other_network] {
            fs::write(&path, other).unwrap();
            assert!(open().is_err());
        }
        [OWNER, OWNER_COPY].iter().for_each(|it| fs::write(dir.path().join(it), "").unwrap());
        assert!(format!("{:#}", open().err().unwrap()).contains("delete that file"));
    }

    #[test]
    fn no_flipped_bit_in_the_claim_stops_a_node_or_costs_its_twins() {
        let dir = tempfile::tempdir().unwrap();
        let (open, path) = (|| open(dir.path(), Hash::ZERO, 7), dir.path().join(OWNER));
        let unsealed = format!("quorate/{LEVEL} node 7 of network {}\n", Hash::ZERO);
        fs::write(&path, &unsealed).unwrap();
        open().unwrap();
        let sound = fs::read_to_string(&path).unwrap();
        assert_eq!(sound.trim(), unsealed.trim(), "release 0.6.0 would refuse it");
        let twin = dir.path().join("log/000000000000.twin");
        fs::create_dir(dir.path().join("log")).unwrap();
        fs::write(&twin, "").unwrap();
        // Each bit of the numbers, and one of each later byte.
        let numbers = 8 * sound.find(" of ").unwrap();
        for bit in (0..numbers).chain((numbers..8 * sound.len()).step_by(7)) {
            let mut damaged = sound.clone().into_bytes();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            assert!(open().is_ok() && twin.exists(), "bit {bit}");
            assert_eq!(fs::read_to_string(&path).unwrap(), sound);
        }
    }

    #[test]
    fn another_nodes_sealed_claim_is_refused_beside_this_nodes_copy() {
        let [own, other] = [7, 6].map(|id| {
            let dir = tempfile::tempdir().unwrap();
            open(dir.path(), Hash::ZERO, id).unwrap();
            dir
        });
        fs::copy(other.path().join(OWNER), own.path().join(OWNER)).unwrap();
        assert!(open(own.path(), Hash::ZERO, 7).is_err());
    }

    #[test]
    fn a_claim_that_the_disk_cannot_read_is_mended_only_from_its_copy() {
        let dir = tempfile::tempdir().unwrap();
        let (open, path) = (|id| open(dir.path(), Hash::ZERO, id), dir.path().join(OWNER));
        open(7).unwrap();
        fs::remove_file(&path).unwrap();
        // Nothing is mapped at address 0, so a read fails as on a bad sector.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        assert!(open(6).is_err());
        open(7).unwrap();
        assert!(fs::read_to_string(&path).unwrap().contains("node 7"));
    }

    #[test]
    fn only_a_directory_of_an_older_format_loses_its_twins() {
        for (found, keeps_them) in [(3, false), (4, true), (LEVEL, true)] {
            let dir = tempfile::tempdir().unwrap();
            let owner = format!("quorate/{found} node 7 of network {}\n", Hash::ZERO);
            fs::write(dir.path().join(OWNER), owner).unwrap();
            let file = |store, kind| dir.path().join(store).join(format!("000000000000.{kind}"));
            for store in ["log", "witness"] {
                fs::create_dir(dir.path().join(store)).unwrap();
                ["log", "twin"].iter().for_each(|kind| fs::write(file(store, *kind), "").unwrap());
            }
            open(dir.path(), Hash::ZERO, 7).unwrap();
            for store in ["log", "witness"] {
                assert_eq!(["log", "twin"].map(|it| file(store, it).exists()), [true, keeps_them]);
            }
        }
    }

    #[test]
    fn a_node_that_has_only_waited_has_lost_nothing_and_is_not_marked_again() {
        let dir = tempfile::tempdir().unwrap();
        let start = || drop(open(dir.path(), Hash::ZERO, 7).unwrap());
        start();
        assert!(lacks_ledgers(dir.path()).unwrap(), "a start that fails early hides no loss");
        mark_opened(dir.path()).unwrap();
        assert!(is_blank(dir.path()).unwrap() && !lacks_ledgers(dir.path()).unwrap());
        unmark_blank(dir.path()).unwrap();
        start();
        assert!(!is_blank(dir.path()).unwrap());
        fs::create_dir(dir.path().join(WITNESS_STORE).join("lost+found")).unwrap();
        mark_opened(dir.path()).unwrap();
        let segment = dir.path().join(WITNESS_STORE).join("000000000000.log");
        fs::write(&segment, "").unwrap();
        unmark_blank(dir.path()).unwrap();
        fs::remove_file(segment).unwrap();
        assert!(
            lacks_ledgers(dir.path()).unwrap(),
            "the mark or a stray file passed for the store's own"
        );
    }

    /// A link to itself fails every lookup and listing, as a drive may.
    #[test]
    fn a_lookup_that_fails_neither_marks_a_directory_nor_hides_its_mark() {
        let dir = tempfile::tempdir().unwrap();
        let [store, away, mark] = [WITNESS_STORE, "away", BLANK].map(|it| dir.path().join(it));
        let start = || open(dir.path(), Hash::ZERO, 7).and_then(|_| contents(dir.path()));
        start().unwrap();
        unmark_blank(dir.path()).unwrap();
        fs::rename(&store, &away).unwrap();
        std::os::unix::fs::symlink(&store, &store).unwrap();
        assert!(start().is_err());
        fs::remove_file(&store).unwrap();
        fs::rename(&away, &store).unwrap();
        assert!(start().unwrap() == Contents::Ledgers);
        std::os::unix::fs::symlink(&mark, &mark).unwrap();
        assert!(contents(dir.path()).is_err());
    }

    #[test]
    fn an_older_directory_is_claimed_for_this_format_and_a_newer_one_is_left_alone() {
        for (found, left, opens) in [
            (1, OLDEST_LEVEL, true),
            (OLDEST_LEVEL, OLDEST_LEVEL, true),
            (LEVEL, LEVEL, true),
            (LEVEL + 1, LEVEL + 1, false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let owner = |format| format!("quorate/{format} node 7 of network {}\n", Hash::ZERO);
            fs::write(dir.path().join(OWNER), owner(found)).unwrap();
            assert_eq!(open(dir.path(), Hash::ZERO, 7).is_ok(), opens);
            assert_eq!(
                fs::read_to_string(dir.path().join(OWNER)).unwrap().trim(),
                owner(left).trim()
            );
        }
    }

    #[test]
    fn a_copy_has_another_birth_also_where_none_is_recorded() {
        let dir = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|it| dir.path().join(it));
        let birth = |path| date_of_birth(None, &fs::metadata(path).unwrap());
        fs::write(&original, "").unwrap();
        let first = birth(&original);
        // Some file systems count whole seconds.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        let status = std::process::Command::new("cp").arg("-a").args([&original, &copy]).status();
        assert!(status.unwrap().success());
        assert_eq!(birth(&original), first);
        assert_ne!(birth(&copy), first);
    }
}
