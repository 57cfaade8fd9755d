//! A data directory belongs to one node of one network and has one level. Its file `owner` says so.

use crate::data_dir::{WITNESS_STORE, has_own_file, is_unclaimed, lacks_ledgers, mark_blank};
use crate::private;
use anyhow::{Context, Result, bail, ensure};
use quorate_core::LOG_DIR;
use quorate_crypto::Hash;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL};
use quorate_store::{RealDisk, remove_twins};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

pub const OWNER: &str = "owner";
/// Written first. It only ever mends the other.
const OWNER_COPY: &str = "owner.copy";
const FIRST_FORMAT_WITH_TWINS: Level = 4;
/// An empty directory is claimed at this level, and takes its fleet's level with its first data.
///
/// The release before speaks this level too. If it found a higher one in a directory that had never met the
/// fleet, it would raise the whole fleet to that level with no order.
const BELOW_THE_FLOOR: Level = OLDEST_LEVEL - 1;
const MIGRATE: &str = "and this release runs only at level 7 or later. Stop every node, and run \
    `quorate cluster migrate --dir DIR` for a local cluster, or `quorate cluster migrate --config FILE` \
    with each node's node.toml. A fleet at level 6 can instead go through release 0.9.0 and its \
    `quorate fleet finish-upgrade`, with no outage";

/// Creates and locks a directory for a restored fleet's data. `restore` is the id of that restore.
pub fn open(dir: &Path, restore: Hash, id: NodeId) -> Result<RealDisk> {
    Ok(open_between(LEVEL, LEVEL, dir, restore, id)?.0)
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

/// Creates and locks the directory, and makes it private. Another node's state would make two replicas of one.
///
/// For a restored fleet, `network` is the id of its restore. The node speaks up to the level `newest`.
/// This also gives the directory's level, which is 0 until it has taken its fleet's.
pub fn open_up_to(
    newest: Level,
    dir: &Path,
    network: Hash,
    id: NodeId,
) -> Result<(RealDisk, Level)> {
    check_data(dir, network, id)?;
    let (disk, level) = open_between(BELOW_THE_FLOOR, newest, dir, network, id)?;
    Ok((disk, if level < OLDEST_LEVEL { 0 } else { level }))
}

fn check_data(dir: &Path, network: Hash, id: NodeId) -> Result<()> {
    if let Some(level) = level_of_old_data(dir, network, id)? {
        bail!("{} holds data of level {level}, {MIGRATE}", dir.display());
    }
    Ok(())
}

/// Fails if the directory is not this node's, or if it or the node's list has a level at which this release
/// does not run. This writes nothing.
pub fn check_usable(dir: &Path, network: Hash, id: NodeId, listed: Level) -> Result<()> {
    let claimed = claimed_level(dir, network, id);
    ensure!(
        claimed.is_some() || is_unclaimed(dir)?,
        "{} is not of node {id} in this fleet, or its file `{OWNER}` is damaged. Give the node its own disk",
        dir.display()
    );
    let claimed = claimed.unwrap_or(0);
    ensure!(claimed.max(listed) <= LEVEL, "a later release has run this node. Run that release");
    check_data(dir, network, id)?;
    check_list(listed, claimed)
}

/// The level that this node's claim names, if no node runs at it and the directory holds data. This writes nothing.
pub fn level_of_old_data(dir: &Path, network: Hash, id: NodeId) -> Result<Option<Level>> {
    let is_filled = has_own_file(&dir.join(WITNESS_STORE))? || has_own_file(&dir.join(LOG_DIR))?;
    Ok(claimed_level(dir, network, id).filter(|level| is_filled && *level < OLDEST_LEVEL))
}

/// The higher of what the claim and its copy say. A file that cannot be read is judged when the directory is opened.
pub fn claimed_level(dir: &Path, network: Hash, id: NodeId) -> Option<Level> {
    let claims = [OWNER, OWNER_COPY].map(|name| fs::read_to_string(dir.join(name)));
    let names = |level: &Level| {
        let wanted = claim(*level, network, id);
        claims.iter().flatten().any(|found| found.trim() == wanted)
    };
    (1..=Level::MAX).rev().find(names)
}

/// Whether a node whose list of peers has the level `listed` last ran in a fleet below the floor, and its
/// directory of the level `claimed` has not been migrated since.
///
/// That directory may be a bare mount point. A start on it would raise the list's level, and the release
/// before would then raise the true disk and its fleet.
pub fn is_of_an_old_fleet(listed: Level, claimed: Level) -> bool {
    listed > 0 && listed.max(claimed) < OLDEST_LEVEL
}

/// Refuses to start a node that [is of an old fleet](is_of_an_old_fleet).
pub fn check_list(listed: Level, claimed: Level) -> Result<()> {
    ensure!(
        !is_of_an_old_fleet(listed, claimed),
        "this node last ran at level {listed}, {MIGRATE}"
    );
    Ok(())
}

/// Claims the directory for the oldest level at which a node runs.
pub fn migrate(dir: &Path, network: Hash, id: NodeId) -> Result<()> {
    open_between(OLDEST_LEVEL, LEVEL, dir, network, id).map(drop)
}

/// Opens the directory, and leaves its claim at the level `least` or higher.
fn open_between(
    least: Level,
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
        let level = claims.iter().flatten().filter_map(level_in).fold(least, Level::max);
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
            migrate(dir.path(), Hash::ZERO, 7).unwrap();
            for store in ["log", "witness"] {
                assert_eq!(["log", "twin"].map(|it| file(store, it).exists()), [true, keeps_them]);
            }
        }
    }

    #[test]
    fn an_empty_directory_is_not_raised_by_opening_it_and_a_newer_one_is_left_alone() {
        for (found, left, opens) in [
            (1, BELOW_THE_FLOOR, true),
            (OLDEST_LEVEL, OLDEST_LEVEL, true),
            (LEVEL, LEVEL, true),
            (LEVEL + 1, LEVEL + 1, false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let owner = |format| format!("quorate/{format} node 7 of network {}\n", Hash::ZERO);
            fs::write(dir.path().join(OWNER), owner(found)).unwrap();
            assert_eq!(open_up_to(LEVEL, dir.path(), Hash::ZERO, 7).is_ok(), opens);
            assert_eq!(
                fs::read_to_string(dir.path().join(OWNER)).unwrap().trim(),
                owner(left).trim()
            );
        }
    }
}
