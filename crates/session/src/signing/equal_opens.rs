//! Equal opens from one home take turns.
//!
//! An open is refused while an equal one is [unsettled](crate::signing::Unsettled), which every one is while it
//! runs. So the later one waits to learn whether the earlier reports or dies. No answer rests on this: an open
//! that gets no turn still looks for what is unsettled.

use crate::Notice;
use crate::session::Session;
use quorate_crypto::Hash;
use quorate_protocol::{Epoch, Payload};
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// A lock on a file that is named for the payload. It ends with the process.
pub struct Turn {
    path: PathBuf,
    _lock: File,
}

impl Turn {
    /// Nothing if the home cannot be written, or one open keeps its turn for the whole timeout.
    pub(crate) async fn take(session: &Session, epoch: &Epoch, payload: &Payload) -> Option<Self> {
        let name = Hash::of(&[&epoch.genesis().0[..], &payload.0].concat());
        let (path, mut has_told) = (session.home().join(format!("opening/{name:.32}")), false);
        quorate_files::private::create_at_home(path.parent()?).ok()?;
        loop {
            let file = File::options().append(true).create(true).mode(0o600).open(&path).ok()?;
            let began = Instant::now();
            while let Err(why) = file.try_lock() {
                if matches!(why, TryLockError::Error(_))
                    || began.elapsed() > session.settings.timeout
                {
                    return None;
                }
                if !std::mem::replace(&mut has_told, true) {
                    session.observer.notice(Notice::AwaitingEqualOpen);
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            // Otherwise its last holder has removed it, and others may be at the next one.
            if file.metadata().ok()?.nlink() > 0 {
                return Some(Self { path, _lock: file });
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
