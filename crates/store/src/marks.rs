//! Telling a store's own files from a peer's of the same name.
//!
//! A file's number seeds its checksums, and a new store draws its numbers. But earlier releases counted
//! from zero, and a restore copies one store to several nodes. So such a store notes a *mark* of each
//! file that it has inherited, and goes on at a number of its own. The head of that segment has the marks.
//! A file with another mark is treated as one that cannot be opened, and so none of it is salvaged.

use crate::archive::is_another_volume;
use crate::catalog::{Catalog, Group};
use crate::files::{Dir, FileName, OpenFile, PREAMBLE_BYTES, checksum};
use crate::log::Sealed;
use crate::{Error, checkpoint, unless_damaged};
use std::collections::BTreeMap;
use std::sync::Arc;

pub type Marks = BTreeMap<FileName, u64>;

/// The mark of a file with this frame: a segment's directory, or the first of any other.
pub fn of_frame(payload: &[u8]) -> u64 {
    checksum(payload, (0, 0))
}

/// A file's mark, or `None` if the frame that gives it is damaged.
pub fn read(file: &OpenFile) -> Result<Option<u64>, Error> {
    let file = OpenFile { dir: file.dir.unsuspecting(), ..file.clone() };
    unless_damaged(match file.name {
        FileName::Segment(_) => Sealed::open(file).map(|sealed| sealed.mark),
        _ => file.frame(PREAMBLE_BYTES).map(|(payload, _)| of_frame(&payload)),
    })
}

/// Adds the marks of those files that have none yet. One may be a peer's already. If the catalog shows
/// that, it gets a mark that it does not have.
pub fn learn(dir: &Dir, catalog: &mut Catalog) -> Result<(), Error> {
    let (dir, mut learnt) = (dir.unsuspecting(), Marks::new());
    for group in catalog.groups.values() {
        for name in group.files().filter(|name| !catalog.marks.contains_key(name)) {
            if !learnt.contains_key(&name)
                && let Some(file) = unless_damaged(dir.open(name))?
                && let Some(mark) = read(&file)?
            {
                learnt.insert(name, if is_another(&file, group)? { !mark } else { mark });
            }
        }
    }
    Arc::make_mut(&mut catalog.marks).append(&mut learnt);
    Ok(())
}

/// Whether a checkpoint or a volume contradicts the catalog. A segment is judged by its inspection instead, which
/// compares its end with the head of the next.
fn is_another(file: &OpenFile, group: &Group) -> Result<bool, Error> {
    let mut checkpoints = group.base.iter().chain(&group.checkpoints);
    if let Some(own) = checkpoints.find(|it| file.name == FileName::Checkpoint(it.number)) {
        return checkpoint::is_another(file, own.size);
    }
    let own = group.volumes.iter().find(|it| file.name == FileName::Volume(it.number));
    own.map_or(Ok(false), |own| is_another_volume(file, own))
}
