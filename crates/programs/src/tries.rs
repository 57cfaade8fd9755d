//! A file for each run of a program, which lasts until some process has seen that run end.
//!
//! The keeper deletes it once it has no descendant left, and so does the daemon that has ended them in its
//! place. So a record that outlasts both says that some of the program may still run. No record is synced,
//! since whatever loses one also ends its processes.
//! `journal/clients/a-record-of-each-try.md` has the reasons for this design.

use crate::processes::{Process, running_processes};
use quorate_planted::planted;
use rustix::time::{ClockId, clock_gettime};
use std::collections::HashSet;
use std::ffi::{CStr, CString, OsStr};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

/// The guard adds this line to a record whose processes may have outlived the daemon.
const OUTLIVED: &str = "outlived";

/// The records beside one file.
#[derive(Clone)]
pub struct Tries(pub(crate) PathBuf);

/// A run that nobody saw end, and of which something may be left.
pub struct Unfinished {
    /// To delete it is to say that nothing is left.
    pub record: PathBuf,
    /// The processes that may be its own. It is empty if they cannot be seen from here.
    pub suspects: Vec<i32>,
}

impl Tries {
    /// The path must be absolute.
    pub fn beside(file: &Path) -> Self {
        Self(file.into())
    }

    /// A run that cannot be shown to be over. The caller holds the daemon's lock.
    pub fn unfinished(&self) -> io::Result<Option<Unfinished>> {
        for (_, record) in self.list()? {
            if let Some(suspects) = what_is_left(&record)? {
                return Ok(Some(Unfinished { record, suspects }));
            }
        }
        Ok(None)
    }

    /// For a daemon that has found none [unfinished](Self::unfinished).
    pub(crate) fn clear(&self) -> io::Result<()> {
        self.list()?.iter().try_for_each(|(_, record)| remove(record))
    }

    /// For the guard, once it has ended all that it can find. It alone knows which runs never began, and that
    /// this namespace has outlived the daemon.
    pub(crate) fn close(&self, has_begun: impl Fn(u64) -> bool) -> io::Result<()> {
        for (start, record) in self.list()? {
            if !has_begun(start) || what_is_left(&record)?.is_none() {
                remove(&record)?;
            } else if !planted!("the-guard-notes-no-survivor") {
                File::options().append(true).open(record)?.write_all(OUTLIVED.as_bytes())?;
            }
        }
        Ok(())
    }

    pub(crate) fn begin(&self, start: u64) -> io::Result<Record> {
        let path = self.0.with_added_extension(format!("try-{start:016x}"));
        fs::write(&path, Origin::here().text()).map_err(|why| {
            _ = remove(&path);
            io::Error::new(why.kind(), format!("cannot write {}: {why}", path.display()))
        })?;
        Ok(Record(CString::new(path.into_os_string().into_vec())?))
    }

    fn list(&self) -> io::Result<Vec<(u64, PathBuf)>> {
        let mut records = Vec::new();
        for entry in fs::read_dir(self.0.parent().ok_or(ErrorKind::InvalidInput)?)? {
            let path = entry?.path();
            let digits = path.extension().and_then(|it| it.to_str()?.strip_prefix("try-"));
            let start = digits.and_then(|it| u64::from_str_radix(it, 16).ok());
            records.extend(start.filter(|_| path.with_extension("") == self.0).zip(Some(path)));
        }
        Ok(records)
    }
}

/// One record's path, in the form that a keeper can use.
#[derive(Clone)]
pub(crate) struct Record(CString);

impl Record {
    pub(crate) fn path(&self) -> &CStr {
        &self.0
    }

    /// If that fails, the next daemon looks for the run's processes, which is safe.
    pub(crate) fn remove(&self) {
        _ = remove(OsStr::from_bytes(self.0.to_bytes()).as_ref());
    }
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|why| (why.kind() == ErrorKind::NotFound).then_some(()).ok_or(why))
}

/// Nothing if the run is over.
fn what_is_left(record: &Path) -> io::Result<Option<Vec<i32>>> {
    let text = match fs::read(record) {
        Err(why) if why.kind() == ErrorKind::NotFound => return Ok(None),
        text => String::from_utf8_lossy(&text?).into_owned(),
    };
    // It was whole before its run began, so only a power cut can have spoilt it since.
    let Some((then, was_outlived)) = Origin::parse(&text) else { return Ok(None) };
    let now = Origin::here();
    // A new namespace can have the number of one that has gone.
    let first = Process::read(1);
    let is_successor = first.as_ref().is_some_and(|it| it.began > then.ticks);
    let is_here = now.process_ids == then.process_ids;
    let is_other_boot = now.boot != then.boot && !now.boot.is_empty() && !then.boot.is_empty();
    if planted!("an-unfinished-try-is-ignored") {
        return Ok(None);
    }
    // Another boot may be that of another machine, beside which the old one runs on.
    if is_other_boot || !is_here {
        return Ok(was_outlived.then(Vec::new));
    }
    if is_successor {
        return Ok(None);
    }
    // This `/proc` hides the processes of other users, and a payer's child may have become one.
    if first.is_none() {
        return Ok(Some(Vec::new()));
    }
    let may_be_inside =
        |id| now.cgroup_names != then.cgroup_names || !is_outside(id, &then.cgroups);
    let own_session = Process::read(std::process::id() as i32).map_or(0, |it| it.session);
    let look = || {
        let all = possible_descendants(&running_processes(), then.ticks, own_session);
        Some(Vec::from_iter(all.into_iter().filter(|id| may_be_inside(*id))))
            .filter(|it| !it.is_empty())
    };
    // A look goes up the ids, so it meets the child of one that forks and exits, unless the ids wrap round.
    Ok(look().or_else(look))
}

/// A keeper leads a new session, and no process can join a session but by its birth. So none of its
/// descendants is older than it is, or shares a session with a process that is.
fn possible_descendants(processes: &[Process], since: u64, own_session: i32) -> Vec<i32> {
    let older = processes.iter().filter(|it| it.began < since).map(|it| it.session);
    // A session that was founded outside this namespace has the number 0.
    let others = HashSet::<_>::from_iter(older.chain([0, own_session]));
    processes.iter().filter(|it| !others.contains(&it.session)).map(|it| it.id).collect()
}

/// A thread that is ending can show the root in place of its cgroup. So it takes one that is not.
fn is_outside(process: i32, cgroups: &str) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    let is_inside = |thread: i32| {
        let own = cgroups_of(thread).ok()?;
        (!Process::read(thread)?.is_exiting).then(|| lies_within(&own, cgroups))
    };
    let ids = threads.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let places = Vec::from_iter(ids.filter_map(is_inside));
    !places.is_empty() && !places.contains(&true)
}

/// A line for each hierarchy, which ends with the process's path in that.
fn cgroups_of(process: impl std::fmt::Display) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(format!("/proc/{process}/cgroup"))?).into_owned())
}

fn lies_within(inner: &str, outer: &str) -> bool {
    outer.lines().all(|outer| inner.lines().any(|it| Path::new(it).starts_with(outer)))
}

/// Where and when a run began.
struct Origin {
    /// It is empty in a service that may not read `/proc/sys`, and then proves nothing.
    boot: String,
    /// The namespaces in which process ids, and the paths of cgroups, have their meaning.
    process_ids: String,
    cgroup_names: String,
    /// As [`Process::began`] counts.
    ticks: u64,
    cgroups: String,
}

impl Origin {
    fn here() -> Self {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        // A kernel that lacks a kind of namespace, or cgroups, has every process in the same one.
        let namespace = |kind| fs::read_link(format!("/proc/self/ns/{kind}")).unwrap_or_default();
        let (now, rate) =
            (clock_gettime(ClockId::Boottime), rustix::param::clock_ticks_per_second());
        Self {
            boot: boot.trim().into(),
            process_ids: namespace("pid").display().to_string(),
            cgroup_names: namespace("cgroup").display().to_string(),
            ticks: now.tv_sec as u64 * rate + now.tv_nsec as u64 * rate / 1_000_000_000,
            cgroups: cgroups_of("self").unwrap_or_default(),
        }
    }

    fn text(&self) -> String {
        let Self { boot, process_ids, cgroup_names, ticks, cgroups } = self;
        format!("{boot} {process_ids} {cgroup_names} {ticks}\n{cgroups}")
    }

    /// With whether the guard has added its line.
    fn parse(text: &str) -> Option<(Self, bool)> {
        let (first, rest) = text.split_once('\n')?;
        let words = Vec::from_iter(first.split(' ').map(String::from));
        let [boot, process_ids, cgroup_names, ticks] = words.try_into().ok()?;
        let (ticks, cgroups) = (ticks.parse().ok()?, rest.trim_end_matches(OUTLIVED).into());
        Some((Self { boot, process_ids, cgroup_names, ticks, cgroups }, rest.ends_with(OUTLIVED)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    #[test]
    fn only_the_members_of_a_wholly_new_session_can_descend_from_a_keeper() {
        let process = |(id, session, began): (i32, i32, u64)| {
            let stat = format!("{id} (a) S 1 2 {session} 0 -1 4 0 0 0 0 0 0 0 0 20 0 1 0 {began}");
            Process::parse(id, stat.as_bytes()).unwrap()
        };
        let all = [(1, 1, 49), (2, 1, 60), (3, 3, 50), (4, 9, 70), (5, 5, 70), (6, 0, 70)];
        assert_eq!(possible_descendants(&all.map(process), 50, 5), [3, 4]);
    }

    #[test]
    fn a_process_of_another_service_is_outside_and_one_in_a_subgroup_is_not() {
        let within = |it| lies_within(it, "1:cpu:/\n0::/system/pay.service\n");
        assert!(within("1:cpu:/\n0::/system/pay.service\n"));
        assert!(within("1:cpu:/slow\n0::/system/pay.service/own\n"));
        assert!(!within("1:cpu:/\n0::/system/pay.service2\n"));
    }

    #[test]
    fn a_record_counts_only_in_its_own_boot_and_cgroup() {
        let folder = tempfile::tempdir().unwrap();
        let tries = Tries::beside(&folder.path().join("state.db"));
        tries.begin(7).unwrap();
        let [(7, record)] = &tries.list().unwrap()[..] else { panic!("it has one record") };
        let text = fs::read_to_string(record).unwrap();
        let origin = || Origin::parse(&text).unwrap().0;
        let mut cat = Command::new("cat");
        #[expect(unsafe_code, reason = "the standard library has no safe way to start a session")]
        // SAFETY: it is one system call.
        let cat = unsafe { cat.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        let mut cat = cat.stdin(Stdio::piped()).spawn().unwrap();
        let finds_it = |text: String| {
            fs::write(record, text).unwrap();
            tries.unfinished().unwrap().is_some_and(|it| it.suspects.contains(&(cat.id() as i32)))
        };
        assert!(finds_it(origin().text()));
        assert!(Tries::beside(&folder.path().join("state")).unfinished().unwrap().is_none());
        let elsewhere = || Origin { cgroups: "0::/another.service\n".into(), ..origin() };
        assert!(!finds_it(elsewhere().text()));
        assert!(finds_it(Origin { cgroup_names: "other".into(), ..elsewhere() }.text()));
        assert!(!finds_it("\0".repeat(80)));
        let earlier = Origin { boot: "earlier".into(), ..origin() }.text();
        for (note, stands) in [("", false), (OUTLIVED, true)] {
            fs::write(record, format!("{earlier}{note}")).unwrap();
            assert_eq!(tries.unfinished().unwrap().is_some(), stands);
        }
        cat.wait().unwrap();
    }

    #[test]
    fn no_process_is_ruled_out_by_the_cgroup_of_a_thread_that_has_ended() {
        let mut cat = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let id = cat.id() as i32;
        assert!(is_outside(id, "0::/another.service\n"));
        drop(cat.stdin.take());
        while !Process::read(id).unwrap().is_exiting {
            std::thread::yield_now();
        }
        assert!(!is_outside(id, "0::/another.service\n"));
        cat.wait().unwrap();
    }
}
