//! Where file systems are mounted. A new disk is mounted where the old one was, and a bare mount point is not.

use std::path::Path;

/// The mount points at and above `dir`, nearest first. There are none if the system does not list them.
pub fn above(dir: &Path) -> Vec<String> {
    let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    dir.canonicalize().map_or(Vec::new(), |dir| listed_in(&String::from_utf8_lossy(&table), &dir))
}

fn listed_in(table: &str, dir: &Path) -> Vec<String> {
    let points = Vec::from_iter(table.lines().filter_map(|line| line.split(' ').nth(4)));
    let escape = |path: String, c: char| path.replace(c, &format!("\\{:03o}", u32::from(c)));
    let is_listed =
        |path: &String| points.contains(&&*"\\ \t\n".chars().fold(path.clone(), escape));
    dir.ancestors().map(|it| it.to_string_lossy().into_owned()).filter(is_listed).collect()
}

#[test]
fn only_whole_names_above_the_directory_count() {
    let table = "1 0 8:1 / / rw\n2 1 8:2 / /srv/my\\040disk rw\n3 1 8:3 /srv /srv/my rw\n";
    assert_eq!(listed_in(table, Path::new("/srv/my disk/data")), ["/srv/my disk", "/"]);
}
