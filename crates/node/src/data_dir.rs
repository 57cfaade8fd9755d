//! The marks in a data directory, which say whether it is new, empty or filled, and which directory it is.

use crate::owner::OWNER;
use crate::private;
use anyhow::{Context, Result, ensure};
use quorate_core::LOG_DIR;
use quorate_store::FileName;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

pub const WITNESS_STORE: &str = "witness";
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
pub fn lacks_ledgers(dir: &Path) -> Result<bool> {
    let store = dir.join(WITNESS_STORE);
    Ok(is_unclaimed(dir)? || !(has_own_file(&store)? || exists(&store.join(OPENED))?))
}

pub fn has_own_file(store: &Path) -> Result<bool> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::open;
    use quorate_crypto::Hash;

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
