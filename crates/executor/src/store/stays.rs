//! Payments that wait while a `skip` finds out whether its digits mean them.
//!
//! A skip is final, so it cannot be stored on a guess. A stay is no order: it is a line in a file beside
//! the state, which counts only while a command holds that file's lock. So none outlasts its command,
//! unless another is at work, and it can cost only time.

use super::Location;
use crate::machine::Stay;
use anyhow::{Context, Result};
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(Clone)]
pub struct Stays(PathBuf);

impl Location {
    pub fn stays(&self) -> Stays {
        Stays(self.real.with_added_extension("stays"))
    }

    /// It lasts until the result is closed.
    pub fn stay(&self, Stay { committee, digits }: &Stay) -> Result<File> {
        let Stays(path) = self.stays();
        let stay = || {
            self.open_lock(&path)?;
            let mut file = File::options().append(true).open(&path)?;
            if file.try_lock().is_ok() {
                file.set_len(0)?;
            }
            file.lock_shared()?;
            file.write_all(format!("\n{committee} {digits};").as_bytes())?;
            io::Result::Ok(file)
        };
        stay().with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Stays {
    pub fn read(&self) -> Vec<Stay> {
        let is_held = |it: &File| matches!(it.try_lock(), Err(TryLockError::WouldBlock));
        let text =
            File::open(&self.0).ok().filter(is_held).and_then(|it| io::read_to_string(it).ok());
        let parse = |line: &str| {
            let (committee, digits) = line.strip_suffix(';')?.split_once(' ')?;
            Some(Stay { committee: committee.parse().ok()?, digits: digits.into() })
        };
        text.unwrap_or_default().lines().filter_map(parse).collect()
    }
}
