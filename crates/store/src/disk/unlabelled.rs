//! Makes a simulated disk's segments like those that releases before 0.9.0 copied or rewrote.

use super::{Disk, SimDisk};
use std::io;

const LABEL_BYTES: usize = 32;

impl SimDisk {
    /// Takes the labels out of the segments of the closed store in `dir`, and returns the paths of those it changed.
    pub fn strip_labels(&self, dir: &str) -> io::Result<Vec<String>> {
        let mut stripped = Vec::new();
        for name in self.list(dir)?.into_iter().filter(|name| name.ends_with(".log")) {
            let path = format!("{dir}/{name}");
            if let Some(bytes) = self.contents(&path).ok().and_then(|old| without_labels(&old)) {
                // The twin has the old offsets, and the old file may have other links.
                self.remove(&path.replace(".log", ".twin"))?;
                self.remove(&path)?;
                let file = self.create(&path)?;
                file.write_at(0, &bytes)?;
                file.sync()?;
                self.sync_dir(dir)?;
                stripped.push(path);
            }
        }
        Ok(stripped)
    }

    /// Whether the file is there, and has any label.
    pub fn has_labels(&self, path: &str) -> bool {
        self.contents(path).is_ok_and(|bytes| labels_in(&bytes).next().is_some())
    }

    fn contents(&self, path: &str) -> io::Result<Vec<u8>> {
        let file = self.open(path)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes).map(|()| bytes)
    }
}

fn labels_in(segment: &[u8]) -> impl Iterator<Item = usize> {
    segment.windows(LABEL_BYTES).enumerate().filter(|it| it.1.starts_with(b"QRTL")).map(|it| it.0)
}

/// Moves the entries together, over their labels. The seal stays where it is, and gets the new offsets.
/// Returns nothing unless the labelled entries follow each other and the seal has them all.
fn without_labels(old: &[u8]) -> Option<Vec<u8>> {
    let first = labels_in(old).next()?;
    let (mut new, mut old_end, mut new_end) = (old.to_vec(), first, first);
    for label in labels_in(old) {
        let (start, len_and_checksum) = (label + LABEL_BYTES, &old[label + 20..label + 28]);
        let len = u32::from_le_bytes(*len_and_checksum.first_chunk()?) as usize;
        let location = [&(start as u64).to_le_bytes(), len_and_checksum].concat();
        let in_seal = old.windows(location.len()).rposition(|it| it == location)?;
        let entry = old.get(start..start + len).filter(|_| label == old_end)?;
        new[label..start + len].fill(0);
        new[new_end..new_end + len].copy_from_slice(entry);
        new[in_seal..in_seal + 8].copy_from_slice(&(new_end as u64).to_le_bytes());
        (old_end, new_end) = (start + len, new_end + len);
    }
    Some(new)
}
