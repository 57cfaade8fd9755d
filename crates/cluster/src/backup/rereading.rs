//! Which files of the earlier backup are read back before a new one takes them over.
//!
//! Every file was checked when it was copied, and reading years of history again would take days. So a
//! backup reads the files that look changed, and of the others an amount that depends on the time since
//! the last backup, and not on their number. It takes those in the order of their stamps, and goes on
//! where the last one stopped, so each has its turn.

use super::folder::Folder;
use super::manifest::{MANIFEST, Manifest};
use anyhow::Result;
use quorate_crypto::Hash;
use quorate_node::backup::Listed;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

const FILE: &str = "reread";
/// A backup of up to this size is read back whole each time.
const LEAST_BYTES: u64 = 1 << 30;
/// For each second since the last backup. Daily backups thus read 1.3 TiB each.
const BYTES_PER_S: u64 = 16 << 20;

/// The last file that has had its turn, unless all have.
pub struct Rereading(Option<Hash>);

impl Rereading {
    /// Also returns the stamps of the files that are due.
    pub fn plan(dir: &Path, folder: &Folder, manifest: &Manifest) -> Result<(Self, Vec<Hash>)> {
        let saved = dir.join(MANIFEST).metadata()?.modified()?;
        let is_untouched = |file: &&Listed| {
            folder.place(&file.stamp).metadata().is_ok_and(|it| {
                it.len() == file.size && it.modified().is_ok_and(|modified| modified <= saved)
            })
        };
        let (untouched, touched): (Vec<_>, Vec<_>) = manifest.files().partition(is_untouched);
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let bytes = LEAST_BYTES + BYTES_PER_S * now_s.saturating_sub(manifest.taken_ms / 1000);
        let last = fs::read_to_string(dir.join(FILE)).ok().and_then(|it| it.parse().ok());
        let (rereading, mut due) = Self(last).go_on(untouched, bytes);
        due.extend(touched.iter().map(|file| file.stamp));
        Ok((rereading, due))
    }

    fn go_on(self, mut files: Vec<&Listed>, bytes: u64) -> (Self, Vec<Hash>) {
        files.sort_unstable_by_key(|file| (Some(file.stamp) <= self.0, file.stamp));
        let mut taken = 0;
        let due = files.iter().take_while(|file| {
            taken += file.size;
            taken - file.size < bytes
        });
        let due = Vec::from_iter(due.map(|file| file.stamp));
        (Self(due.last().copied().filter(|_| due.len() < files.len())), due)
    }

    /// The backup stands if this fails, and the next one reads the same files again.
    pub fn save(&self, dir: &Path) {
        if let Some(last) = self.0 {
            _ = quorate_node::private::write(&dir.join(FILE), &last.to_string());
        }
    }
}

#[test]
fn a_backup_reads_back_as_much_at_any_age_and_every_file_has_its_turn() {
    for count in [100u32, 1000] {
        let stamps = (0..count).map(|nth| Hash::of(&nth.to_le_bytes()));
        let files =
            Vec::from_iter(stamps.map(|stamp| Listed { path: String::new(), size: 10, stamp }));
        let (mut rereading, mut read) = (Rereading(None), std::collections::BTreeSet::new());
        for _ in 0..count.div_ceil(7) {
            let due;
            (rereading, due) = rereading.go_on(files.iter().collect(), 70);
            assert_eq!(due.len(), 7);
            read.extend(due);
        }
        assert_eq!(read.len(), files.len());
    }
}
