//! The marks in a data directory, which say whether it is new, empty or filled, and which directory it is.

use crate::owner::OWNER;
use crate::private;
use anyhow::{Context, Result, ensure};
use quorate_core::LOG_DIR;
use quorate_core::directory::{Contents, Token};
use quorate_protocol::{NodeId, checked};
use quorate_store::{FileName, ReadOnlyDisk};
use quorate_witness::StoredLedgers;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

pub const WITNESS_STORE: &str = "witness";
/// Lies in the witness's store while that has no file of its own, which is until its node has met the others.
const OPENED: &str = "opened";
/// Lies in a directory from when it lacks ledgers until its node has learnt the roster.
const BLANK: &str = "blank";
/// Lies in a directory from when its node is made until its first start. No other empty directory has it.
const NEW: &str = "new";
/// Begins the name of an empty file, which ends in a [`Token`]. A name needs no free block, and no read that could fail.
const TOKEN: &str = "id-";
/// Begins the name of an empty file, which ends in a token that was once the directory's only one.
const SWEPT: &str = "swept-";
/// Holds the last such token. A copy that is unpacked over the directory overwrites it. Each store's folder has
/// a [`StoreSweep`] by the same name.
const LAST_SWEEP: &str = "swept";
/// Begins the name of an empty file that release 0.9.0 left in a directory to which its node had been moved.
const MOVED: &str = "moved-";
/// Holds an operator's word that this is the node's own directory, as the number of the node's last start.
const TRUSTED: &str = "trusted";

#[derive(Serialize, Deserialize)]
struct StoreSweep {
    token: Token,
    /// Each renewal gives it another length, so that a tool which compares only sizes copies this file too.
    padding: String,
}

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

/// When a file of its stores was last written.
pub fn last_written(dir: &Path) -> Result<Option<SystemTime>> {
    let mut last = None;
    for store in [LOG_DIR, WITNESS_STORE].map(|it| dir.join(it)) {
        for name in if exists(&store)? { names_in(&store)? } else { Vec::new() } {
            if name == LAST_SWEEP {
                continue;
            }
            let path = store.join(name);
            let written = fs::symlink_metadata(&path).and_then(|it| it.modified());
            let written = written.with_context(|| format!("cannot date {}", path.display()))?;
            last = last.max(Some(written));
        }
    }
    Ok(last)
}

fn is_new(dir: &Path) -> Result<bool> {
    exists(&dir.join(NEW))
}

/// Whether it has the stores that a restore gives this node, and no node has finished a start on it.
/// `founded_here` says of each shard whether the charter places it on the node.
pub fn is_as_restored(dir: &Path, node: NodeId, founded_here: &[bool]) -> Result<bool> {
    if !has_own_file(&dir.join(WITNESS_STORE))? || !swept_for(dir)?.is_empty() {
        return Ok(false);
    }
    let has_no_replica = |ledgers: StoredLedgers| {
        !(0..).zip(founded_here).any(|(shard, at_first)| {
            ledgers.accepted(shard).placement().map_or(*at_first, |it| it.voters.contains(&node))
        })
    };
    // Ledgers that cannot be read do not excuse a missing log.
    Ok(has_own_file(&dir.join(LOG_DIR))?
        || read_ledgers(dir, founded_here.len() as u32).is_ok_and(has_no_replica))
}

/// Opens a node's ledgers in a way that cannot change them.
pub fn read_ledgers(data_dir: &Path, shards: u32) -> Result<StoredLedgers> {
    let (store, mut places) = (data_dir.join(WITNESS_STORE), BTreeMap::new());
    for file in store.read_dir().with_context(|| format!("cannot list {}", store.display()))? {
        let file = file?;
        places.insert(format!("{WITNESS_STORE}/{}", file.file_name().display()), file.path());
    }
    Ok(StoredLedgers::open(Arc::new(ReadOnlyDisk::new(places)), shards)?)
}

fn is_blank(dir: &Path) -> Result<bool> {
    exists(&dir.join(BLANK))
}

/// The directory need not be open, or exist.
pub fn contents(dir: &Path) -> Result<Contents> {
    Ok(match lacks_ledgers(dir)? || is_blank(dir)? {
        true if is_new(dir)? => Contents::New,
        true => Contents::Lost,
        false => Contents::Ledgers,
    })
}

pub fn tokens(dir: &Path) -> Result<BTreeSet<Token>> {
    tokens_after(TOKEN, dir)
}

pub fn swept_for(dir: &Path) -> Result<BTreeSet<Token>> {
    tokens_after(SWEPT, dir)
}

/// A file that cannot be read vouches for nothing, and must not keep a node from starting.
pub fn last_sweep(dir: &Path) -> Option<Token> {
    fs::read_to_string(dir.join(LAST_SWEEP)).ok().map(Token)
}

/// See [`Found::sweeps_of_stores`](quorate_core::directory::Found::sweeps_of_stores).
pub fn sweeps_of_stores(dir: &Path) -> Vec<Option<Token>> {
    let read = |store| match fs::read_to_string(dir.join(store).join(LAST_SWEEP)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Some(None),
        text => {
            let sweep = checked::open::<StoreSweep>(&text.ok()?).ok()?;
            sweep.was_checked.then_some(Some(sweep.value.token))
        }
    };
    [LOG_DIR, WITNESS_STORE].into_iter().filter_map(read).collect()
}

fn tokens_after(prefix: &str, dir: &Path) -> Result<BTreeSet<Token>> {
    let names = if exists(dir)? { names_in(dir)? } else { Vec::new() };
    Ok(names
        .iter()
        .filter_map(|it| Some(Token(it.to_str()?.strip_prefix(prefix)?.into())))
        .collect())
}

pub fn leave_token(dir: &Path, token: &Token) -> Result<()> {
    private::write(&dir.join(format!("{TOKEN}{}", token.0)), "")
}

/// Removes whatever an earlier list knew the directory by. The list that names `kept` must be durable.
pub fn remove_other_tokens(dir: &Path, kept: &Token) -> Result<()> {
    let is_other = |name: &&str| {
        name.starts_with(MOVED) || name.strip_prefix(TOKEN).is_some_and(|it| it != kept.0)
    };
    let names = names_in(dir)?;
    names
        .iter()
        .filter_map(|it| it.to_str())
        .filter(is_other)
        .try_for_each(|it| remove_mark(dir, it))
}

/// Records that `kept` is the directory's only token. The others must be durably gone.
pub fn mark_swept(dir: &Path, kept: &Token) -> Result<()> {
    /// With these the record still fits one block.
    const LENGTHS: u32 = 3000;
    let name = |token: &Token| format!("{SWEPT}{}", token.0);
    let padding = " ".repeat((kept.number() % LENGTHS) as usize);
    let record = checked::seal(&StoreSweep { token: kept.clone(), padding });
    for store in [LOG_DIR, WITNESS_STORE].map(|it| dir.join(it)) {
        fs::create_dir_all(&store)?;
        private::write(&store.join(LAST_SWEEP), &record)?;
    }
    private::write(&dir.join(LAST_SWEEP), &kept.0)?;
    private::write(&dir.join(name(kept)), "")?;
    swept_for(dir)?.iter().filter(|it| *it != kept).try_for_each(|it| remove_mark(dir, &name(it)))
}

/// Whether it holds the mark that release 0.9.0 made of this number and label.
pub fn has_mark_of_move(dir: &Path, number: u64, label: &str) -> Result<bool> {
    exists(&dir.join(format!("{MOVED}{number}-{label}")))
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
///
/// The mark of a new directory goes last, so that a first start which is cut short is a first start again.
pub fn unmark_blank(dir: &Path) -> Result<()> {
    mark_store(dir)?;
    [BLANK, NEW, TRUSTED].iter().try_for_each(|it| remove_mark(dir, it))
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
    [NEW, TRUSTED].iter().try_for_each(|it| remove_mark(dir, it))?;
    mark_store(dir)
}

fn mark_store(dir: &Path) -> Result<()> {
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
}
