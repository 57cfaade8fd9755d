//! One deadline for all that happens at a desk, so that a hang says where it is.

use std::path::{Path, PathBuf};
use std::process::{self, Command};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::{fs, sync::Arc, thread, time::Duration};

/// Far longer than any test takes on starved cores, and shorter than nextest waits.
const LIMIT: Duration = Duration::from_secs(1000);
/// For so long after the deadline, a test may still fail by itself and clean up.
const GRACE: Duration = Duration::from_secs(30);

pub struct Deadline {
    limits: Sender<Duration>,
    has_passed: Arc<AtomicBool>,
}

impl Deadline {
    /// Unless it is dropped in time, it prints and kills the processes that run in `folder`, and ends the test.
    pub fn start(folder: PathBuf) -> Self {
        let ((limits, changes), has_passed) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
        let own = has_passed.clone();
        thread::spawn(move || {
            let mut limit = LIMIT;
            loop {
                match changes.recv_timeout(limit) {
                    Ok(next) => limit = next,
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) if own.swap(true, SeqCst) => process::exit(101),
                    Err(RecvTimeoutError::Timeout) => {
                        eprintln!("The test still runs after {limit:?}, with these processes:");
                        show_and_kill(&processes_in(&folder));
                        limit = GRACE;
                    }
                }
            }
        });
        Self { limits, has_passed }
    }

    /// It now passes after this long.
    pub fn set(&self, limit: Duration) {
        self.limits.send(limit).unwrap();
    }

    /// Call it once `script` has ended, which may be because it was killed.
    #[track_caller]
    pub fn check(&self, script: &str, output: impl FnOnce() -> String) {
        assert!(!self.has_passed.load(SeqCst), "`{script}` hung, and had printed:\n{}", output());
    }
}

fn processes_in(folder: &Path) -> Vec<String> {
    let all = fs::read_dir("/proc").unwrap().flatten();
    let own =
        all.filter(|it| it.path().join("cwd").read_link().is_ok_and(|it| it.starts_with(folder)));
    own.filter_map(|it| it.file_name().into_string().ok()).collect()
}

fn show_and_kill(ids: &[String]) {
    let columns = "pid,ppid,stat,wchan:20,comm,args";
    _ = Command::new("ps").args(["-ww", "-o", columns, "-p", &ids.join(",")]).status();
    _ = Command::new("kill").arg("-KILL").args(ids).status();
}
