use super::*;
use crate::known_peers::{introduce_founder, keep_saved};
use crate::owner;
use quorate_crypto::Hash;
use quorate_protocol::checked;
use quorate_protocol::fleet::LEVEL;
use serde_json::{Value, json};
use std::fs;
use std::process::Command;

/// A node's list, beside any number of data directories.
struct Home(tempfile::TempDir);

impl Home {
    /// The node has been made with the directory `disk`, and has never started.
    fn new() -> Self {
        let home = Self(tempfile::tempdir().unwrap());
        home.deploy_first_list();
        data_dir::mark_new(&home.at("disk")).unwrap();
        home
    }

    fn started() -> Self {
        let home = Self::new();
        assert_eq!(home.start("disk"), Verdict::First);
        home
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn list(&self) -> PathBuf {
        self.at("node.peers.json")
    }

    fn deploy_first_list(&self) {
        introduce_founder(&self.at("node.toml"), Hash::ZERO, 3).unwrap();
    }

    fn known(&self) -> KnownPeers {
        KnownPeers::load(&self.list(), Hash::ZERO, 3).unwrap()
    }

    fn copy(&self, from: &str, to: &str) {
        let copied = Command::new("cp").arg("-a").args([self.at(from), self.at(to)]).status();
        assert!(copied.unwrap().success());
    }

    /// It writes the list to `path`.
    fn try_start(&self, dir: &str, known: &mut KnownPeers, path: &Path) -> Result<Start> {
        let dir = self.at(dir);
        owner::open(&dir, Hash::ZERO, 3)?;
        start(known, path, &dir, LEVEL)
    }

    fn start(&self, dir: &str) -> Verdict {
        self.try_start(dir, &mut self.known(), &self.list()).unwrap().verdict
    }

    fn verdict(&self, dir: &str) -> Verdict {
        judge(&self.known().disk.listed(), &examine(&self.known(), &self.at(dir)).unwrap())
    }

    fn count_tokens(&self, dir: &str) -> usize {
        data_dir::tokens(&self.at(dir)).unwrap().len()
    }

    /// Takes only the first `steps` of a renewal.
    fn crash_in_renewal(&self, dir: &str, steps: usize) {
        let (mut known, dir) = (self.known(), self.at(dir));
        owner::open(&dir, Hash::ZERO, 3).unwrap();
        let token = draw(&known.disk, &dir).unwrap();
        known.disk.name(Some(token.clone()));
        known.disk.has_started = true;
        (steps > 1).then(|| known.save(&self.list()).unwrap());
        (steps > 2).then(|| data_dir::remove_other_tokens(&dir, &token).unwrap());
        (steps > 3).then(|| sweep(&dir, &token));
    }

    /// Puts these fields into the list.
    fn edit_list(&self, fields: Value) {
        let text = fs::read_to_string(self.list()).unwrap();
        let mut list: serde_json::Map<_, _> = checked::open(&text).unwrap().value;
        list.extend(fields.as_object().unwrap().clone());
        fs::write(self.list(), checked::seal(&list)).unwrap();
    }
}

#[test]
fn a_crash_at_any_step_of_a_renewal_leaves_the_disk_counting_and_its_original_not() {
    for (first, second) in (1..=4).flat_map(|first| (1..=4).map(move |second| (first, second))) {
        let home = Home::started();
        home.crash_in_renewal("disk", first);
        assert_eq!(home.verdict("disk"), Verdict::Own);
        home.copy("disk", "copy");
        home.crash_in_renewal("copy", second);
        assert_eq!(home.start("copy"), Verdict::Own);
        assert_eq!(home.count_tokens("copy"), 1);
        assert_eq!(home.start("disk"), Verdict::Older);
        assert_eq!(home.start("copy"), Verdict::Own, "a start on the original renewed the token");
    }
}

#[test]
fn a_first_start_that_is_cut_short_is_a_first_start_again() {
    for steps in 1..=4 {
        let home = Home::new();
        home.copy("disk", "mount-point");
        home.crash_in_renewal("disk", steps);
        assert_eq!(home.start("disk"), Verdict::First);
        assert_eq!(home.start("mount-point"), Verdict::Empty, "its mark lay under the disk");
        assert_eq!(home.start("disk"), Verdict::Own);
    }
}

#[test]
fn a_start_is_the_first_only_if_the_list_and_the_directory_both_say_so() {
    let home = Home::new();
    assert_eq!(home.verdict("mount-point"), Verdict::Empty);
    fs::remove_file(home.list()).unwrap();
    assert_eq!(home.start("disk"), Verdict::Empty);

    let home = Home::started();
    home.deploy_first_list();
    let refusal = home.try_start("disk", &mut home.known(), &home.list()).err().unwrap();
    assert!(refusal.to_string().contains("has never run"), "{refusal}");
}

/// That release left the marks of a new node beside the data, and no token.
#[test]
fn a_restore_of_the_last_release_counts_only_whole_and_only_once() {
    let home = Home::new();
    home.copy("disk", "mount-point");
    owner::open(&home.at("disk"), Hash::ZERO, 3).unwrap();
    for (store, copy) in [("witness", "without-log"), ("log", "restored")] {
        fs::create_dir(home.at("disk").join(store)).unwrap();
        fs::write(home.at("disk").join(store).join("000000000000.log"), "").unwrap();
        home.copy("disk", copy);
    }
    let stand_in = || {
        let mut known = home.known();
        (known.disk.is_stand_in, known.disk.founded_here) = (true, vec![true]);
        known
    };
    let verdict =
        |dir| judge(&stand_in().disk.listed(), &examine(&stand_in(), &home.at(dir)).unwrap());
    assert_eq!(["mount-point", "without-log"].map(verdict), [Verdict::Empty; 2]);
    for steps in 1..=3 {
        home.crash_in_renewal("disk", steps);
        assert_eq!(verdict("disk"), Verdict::First);
    }
    let start = home.try_start("disk", &mut stand_in(), &home.list()).unwrap();
    assert_eq!([start.verdict, verdict("disk")], [Verdict::First, Verdict::Own]);
    home.copy("restored/.", "disk");
    assert_eq!(verdict("disk"), Verdict::Empty);
}

#[test]
fn only_a_node_on_its_own_directory_starts_with_a_list_that_it_cannot_write() {
    let home = Home::new();
    let start = |dir| home.try_start(dir, &mut home.known(), &home.at("missing/list"));
    assert!(start("disk").is_err(), "no list would last");
    home.start("disk");
    home.copy("disk", "copy");
    assert!(start("disk").unwrap().must_renew_later);
    assert_eq!(home.start("disk"), Verdict::Own);
    assert!(start("mount-point").is_err() && start("copy").is_err());
}

#[tokio::test]
async fn a_renewal_that_had_no_room_is_made_once_there_is() {
    let home = Home::started();
    home.copy("disk", "copy");
    let (mut known, path) = (home.known(), home.at("full/node.peers.json"));
    assert!(home.try_start("copy", &mut known, &path).unwrap().must_renew_later);
    let known = watch::Sender::new(known);
    let renewal = renew_later(home.at("copy"), known.clone(), keep_saved(path, known.subscribe()));
    known.send_modify(|it| it.last_start += 1);
    std::os::unix::fs::symlink(home.0.path(), home.at("full")).unwrap();
    renewal.await.unwrap();
    assert_eq!(["copy", "disk"].map(|it| home.verdict(it)), [Verdict::Own, Verdict::Older]);
    assert_eq!(home.count_tokens("copy"), 1);
}

#[tokio::test]
async fn a_directory_counts_once_the_node_has_caught_up_on_it_and_the_last_does_not() {
    let home = Home::started();
    assert_eq!(home.start("mount-point"), Verdict::Empty);
    assert_eq!(home.verdict("disk"), Verdict::Own);
    let known = watch::Sender::new(home.known());
    let saved = keep_saved(home.list(), known.subscribe());
    note_caught_up(&home.at("mount-point"), &known, &saved).await.unwrap();
    assert_eq!(["mount-point", "disk"].map(|it| home.start(it)), [Verdict::Own, Verdict::Another]);
}

#[tokio::test]
async fn an_old_copy_that_is_unpacked_over_the_disk_does_not_count_until_the_node_has_caught_up() {
    let home = Home::started();
    home.copy("disk", "old");
    home.start("disk");
    home.copy("disk", "newest");
    home.copy("old/.", "disk");
    data_dir::mark_trusted(&home.at("disk"), home.known().last_start).unwrap();
    assert_eq!(["disk"; 2].map(|it| home.start(it)), [Verdict::Mixed; 2]);
    assert_eq!(home.verdict("newest"), Verdict::Own);
    let known = watch::Sender::new(home.known());
    let saved = keep_saved(home.list(), known.subscribe());
    note_caught_up(&home.at("disk"), &known, &saved).await.unwrap();
    assert_eq!(["disk", "newest"].map(|it| home.start(it)), [Verdict::Own, Verdict::Older]);
    assert_eq!(data_dir::swept_for(&home.at("disk")).unwrap().len(), 1);
}

#[test]
fn a_store_that_is_old_or_missing_does_not_count_and_one_with_a_damaged_record_does() {
    for store in ["log", "witness"] {
        let home = Home::started();
        let (own, old) = (format!("disk/{store}"), format!("old/{store}"));
        home.copy("disk", "old");
        home.start("disk");
        let record = home.at(&own).join("swept");
        let sound = fs::read(&record).unwrap();
        assert_ne!(sound.len(), fs::read(home.at(&old).join("swept")).unwrap().len());
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&record, damaged).unwrap();
            assert_eq!(home.verdict("disk"), Verdict::Own, "byte {at}");
        }
        home.copy(&format!("{old}/."), &own);
        assert_eq!(["disk"; 2].map(|it| home.start(it)), [Verdict::Mixed; 2]);
        fs::remove_dir_all(home.at(&own)).unwrap();
        assert!(!home.verdict("disk").counts());
    }
}

/// That release leaves the stores' records as they are, and its tokens do not end as this one's do.
#[test]
fn a_directory_counts_after_the_last_release_has_renewed_its_token() {
    let home = Home::started();
    let (dir, token) = (home.at("disk"), Token("a-0000000002-00c0ffee00c0ffee".into()));
    data_dir::leave_token(&dir, &token).unwrap();
    home.edit_list(json!({ "own_directory": token }));
    data_dir::remove_other_tokens(&dir, &token).unwrap();
    fs::write(dir.join("swept"), &token.0).unwrap();
    fs::write(dir.join(format!("swept-{}", token.0)), "").unwrap();
    assert_eq!(["disk"; 2].map(|it| home.start(it)), [Verdict::Own; 2]);
}

#[tokio::test]
async fn a_stop_outdates_the_copies_of_its_run_and_makes_no_other_directory_count() {
    let home = Home::started();
    let stop = async |dir| {
        let known = watch::Sender::new(home.known());
        let saved = keep_saved(home.list(), known.subscribe());
        note_stop(&home.at(dir), &known, &saved).await.unwrap();
    };
    home.copy("disk", "copy");
    stop("disk").await;
    assert_eq!(["disk", "copy"].map(|it| home.verdict(it)), [Verdict::Own, Verdict::Older]);
    home.start("mount-point");
    stop("mount-point").await;
    assert_eq!(home.start("disk"), Verdict::Own);
    home.copy("copy/.", "disk");
    stop("disk").await;
    assert_eq!(home.verdict("disk"), Verdict::Mixed);
}

#[test]
fn the_newest_data_counts_if_it_is_unpacked_over_an_old_copy_whenever_the_node_then_crashes() {
    for steps in 1..=4 {
        let home = Home::started();
        home.copy("disk", "old");
        home.start("disk");
        home.copy("disk/.", "old");
        assert_eq!(home.verdict("old"), Verdict::Own);
        home.crash_in_renewal("old", steps);
        assert_eq!(["old", "disk"].map(|it| home.start(it)), [Verdict::Own, Verdict::Older]);
    }
}

/// That release drew one id, which copies shared, and left a mark in the copy to which a node had moved.
#[test]
fn the_original_of_a_move_under_the_last_release_does_not_count() {
    let home = Home::started();
    let id = Token("00c0ffee00c0ffee".into());
    data_dir::leave_token(&home.at("disk"), &id).unwrap();
    sweep(&home.at("disk"), &id);
    home.copy("disk", "copy");
    fs::write(home.at("copy/moved-1-222"), "").unwrap();
    home.edit_list(json!({ "own_directory": id, "births": ["111", "222"], "moves": 1 }));
    // The second start finds the list that the first has written.
    assert_eq!(["disk"; 2].map(|it| home.start(it)), [Verdict::Older; 2]);
    assert_eq!(["copy"; 2].map(|it| home.start(it)), [Verdict::Own; 2]);
    assert_eq!(home.start("disk"), Verdict::Older);
    assert!(!home.at("copy/moved-1-222").exists());
}

#[test]
fn a_list_that_names_no_directory_or_went_back_needs_a_word_that_holds_once() {
    let home = Home::started();
    home.copy("node.peers.json", "old-list");
    home.start("disk");
    for (name, verdict) in [
        (None, Verdict::ListIsOlder),
        (Some(Value::Null), Verdict::Unlisted),
        (Some(FORGOTTEN.into()), Verdict::Unlisted),
    ] {
        home.copy("old-list", "node.peers.json");
        name.into_iter().for_each(|it| home.edit_list(json!({ "own_directory": it })));
        assert_eq!(["disk"; 2].map(|it| home.start(it)), [verdict; 2]);
        data_dir::mark_trusted(&home.at("disk"), home.known().last_start).unwrap();
        assert_eq!(["disk"; 2].map(|it| home.start(it)), [Verdict::Trusted, Verdict::Own]);
    }
}

#[test]
fn no_node_starts_on_data_from_before_a_later_release_ran_it() {
    let home = Home::started();
    home.edit_list(json!({ "data_format": LEVEL + 1 }));
    let refusal = home.try_start("disk", &mut home.known(), &home.list()).err().unwrap();
    assert!(refusal.to_string().contains("restore a backup"), "{refusal}");
}

/// Y444. Release 0.9.0 notes level 6 until it meets its fleet, and a successor has no other disk that could hold such data.
#[test]
fn a_successor_that_never_met_its_fleet_needs_no_migration() {
    let home = Home::new();
    let mut known = home.known();
    known.data_format = 6;
    assert_eq!(listed_level(&known, &home.at("disk")).unwrap(), 6);
    for note in [Note::of_successor(), Note { is_blank: true, ..Note::default() }] {
        known.disk = note;
        assert_eq!(listed_level(&known, &home.at("disk")).unwrap(), 0);
    }
}
