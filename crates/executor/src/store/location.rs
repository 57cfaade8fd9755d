//! A state's files: where they are, whose they are, and who may use them.

use super::{Store, upgrade};
use crate::record::{Origin, Record};
use anyhow::{Context, Result, ensure};
use quorate_files::{Draft, For, copy_access};
use quorate_programs::{Locks, Tries, Unfinished};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long an executor waits for the guard of the last to end its programs.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

/// A state's name, with its links followed, so that all its names lead to one lock.
pub struct Location {
    pub(super) given: PathBuf,
    pub(super) real: PathBuf,
}

impl Location {
    pub fn of(given: &Path) -> Result<Self> {
        let mut path = std::path::absolute(given)?;
        let real = loop {
            match (fs::canonicalize(&path), fs::read_link(&path)) {
                // A link to a state that has yet to be made.
                (Err(why), Ok(target)) if why.kind() == ErrorKind::NotFound => {
                    path = path.with_file_name(target);
                }
                (Err(why), _) if why.kind() == ErrorKind::NotFound => break path,
                (real, _) => break real.with_context(|| given.display().to_string())?,
            }
        };
        // SQLite's log and our lock would lie outside the mount, and be lost with the container.
        ensure!(
            !is_mount_point(&real),
            "{} is mounted by itself, so its newest changes would be lost; mount its folder",
            given.display()
        );
        Ok(Self { given: given.into(), real })
    }

    pub fn exists(&self) -> bool {
        self.real.exists()
    }

    /// Keeps other executors from this state, until every copy of the result is closed. It fails while
    /// a process of an earlier executor's payer may be left.
    pub fn lock(&self) -> Result<Locks> {
        let began = Instant::now();
        loop {
            match self.try_lock()? {
                Ok(lock) => return Ok(lock),
                Err(why) => ensure!(began.elapsed() < LOCK_PATIENCE, why),
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// The inner error says what it has to wait for.
    pub fn try_lock(&self) -> Result<Result<Locks, String>> {
        let take = |extension| -> Result<Option<File>> {
            let lock = self.open_lock(&self.real.with_added_extension(extension));
            let lock =
                lock.with_context(|| format!("cannot write beside {}", self.given.display()))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => Ok(None),
                locked => Ok(locked.map(|()| Some(lock))?),
            }
        };
        let name = self.given.display();
        let in_use = || Ok(Err(format!("another executor, or its program, is using {name}")));
        let Some(daemon) = take("lock")? else { return in_use() };
        let Some(programs) = take("payers")? else { return in_use() };
        programs.unlock()?;
        let tries = Tries::beside(&self.real);
        Ok(match tries.unfinished().with_context(|| format!("cannot read beside {name}"))? {
            Some(unfinished) => Err(explain(unfinished)),
            None => Ok(Locks { daemon, programs, tries }),
        })
    }

    /// Whoever can read it can take it, so it is no more open than the state.
    pub(super) fn open_lock(&self, path: &Path) -> io::Result<File> {
        let new = File::options().write(true).create_new(true).mode(0o600).open(path);
        if !new.as_ref().is_err_and(|why| why.kind() == ErrorKind::AlreadyExists) {
            return new.and_then(|file| self.share_owner(&file).map(|()| file));
        }
        // Reading is enough for a lock, so it does not matter that root may have made the file.
        let file = File::open(path)?;
        if let (Ok(own), Ok(state)) = (file.metadata(), fs::metadata(&self.real))
            && own.uid() == state.uid()
        {
            // Earlier releases left it open to all. Only its owner and root can mend that.
            _ = file.set_permissions(fs::Permissions::from_mode(own.mode() & state.mode()));
        }
        Ok(file)
    }

    /// Gives a new file the state's owner and mode, if there is a state.
    fn share_owner(&self, file: &File) -> io::Result<()> {
        if self.exists() { copy_access(&self.real, file) } else { Ok(()) }
    }

    /// Makes the state, or replaces that of an earlier release. A crash leaves it as it was, or whole.
    /// The caller holds the lock.
    fn create(&self, records: Vec<Record>) -> Result<()> {
        let draft = Draft::beside(&self.real, For::Writer)?;
        Store::fill(draft.path(), records)?;
        // SQLite would apply the log of a state that was deleted to this one.
        for suffix in ["-wal", "-shm"] {
            let mut name = self.real.clone().into_os_string();
            name.push(suffix);
            remove_if_present(name.as_ref())?;
        }
        draft.publish()
    }

    /// Visits the records in the order of their keys. It leaves an earlier release's state as it is.
    pub fn read(&self, visit: impl FnMut(Record)) -> Result<()> {
        let Some(records) = upgrade::read(self)? else { return Store::open(self)?.read(visit) };
        records.into_iter().for_each(visit);
        Ok(())
    }

    /// For the holder of the lock. A state that does not exist yet gets this `origin`.
    pub fn open_locked(&self, origin: Option<Origin>) -> Result<Store> {
        let records = match origin.filter(|_| !self.exists()) {
            Some(origin) => Some(upgrade::orders(self)?.chain([Record::Origin(origin)]).collect()),
            None => upgrade::read(self)?,
        };
        if let Some(records) = records {
            self.create(records)
                .with_context(|| format!("cannot write {}", self.given.display()))?;
            upgrade::tidy(self)?;
        }
        Store::open(self)?.raise_format()
    }

    /// For an operator's command, which an executor may be running beside.
    pub fn open(&self) -> Result<Store> {
        if !upgrade::is_due(self)? {
            let store = Store::open(self)?;
            if store.format()? == super::FORMAT {
                return Ok(store);
            }
        }
        let _lock = self.lock().context("restart the executor with this release first")?;
        self.open_locked(None)
    }
}

fn explain(Unfinished { record, suspects }: Unfinished) -> String {
    let ids = Vec::from_iter(suspects.iter().map(i32::to_string)).join(" ");
    let place = match suspects.is_empty() {
        true => "Its processes cannot be seen from here, so end them, or stop the container or machine that it ran in".into(),
        false => format!("End those of these processes that the payer started: {ids}"),
    };
    format!(
        "an executor was killed together with its payer's keeper, so a process of that payer may still be paying. \
         {place}. Then delete {} to go on",
        record.display()
    )
}

fn is_mount_point(path: &Path) -> bool {
    let found = statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
    found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(()) } else { Err(why) })
}
