//! A flipped bit in what the command line stores is repaired, or refused by name.

use crate::desk::{Desk, treasury};

/// Flips bits all over `file`. `command` must then fail and name it, or do just what it did before.
#[track_caller]
fn flip_bits(desk: &Desk, file: &str, command: &str) -> usize {
    let file = desk.ok(&format!("ls {file}")).trim().to_owned();
    let (whole, name) =
        (std::fs::read(desk.path(&file)).unwrap(), file.rsplit('/').next().unwrap());
    let (expected, mut refusals) = (desk.ok(command), 0);
    // Most of a database is empty.
    let places = Vec::from_iter((0..whole.len()).filter(|place| whole[*place] != 0));
    for (nth, &place) in places.iter().step_by(places.len().div_ceil(40)).enumerate() {
        let mut bytes = whole.clone();
        // The low bits turn a digit into another, which no parser can notice.
        bytes[place] ^= 1 << (nth % 2);
        desk.write(&file, bytes);
        match desk.run(command) {
            (0, output) => assert_eq!(output, expected, "byte {place} of {file}"),
            (_, output) => {
                assert!(output.contains(name), "byte {place} of {file}: {output}");
                refusals += 1;
            }
        }
    }
    desk.write(&file, whole);
    refusals
}

#[test]
fn a_flipped_bit_in_any_file_of_a_client_is_repaired_or_refused_by_name() {
    let desk = treasury("--nodes 1 --replicas 1 --shards 2");
    let open = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
    let (skipped, _waiting) = (desk.id(open), desk.id(open));
    let executor = desk.asked("quorate executor --state state.json --once --");
    desk.exits(1, &format!("{executor} false"), "the program failed");
    desk.json(&format!("quorate executor skip treasury {skipped} --state state.json"));
    desk.ok(&format!("{executor} true"));
    desk.ok("quorate watch treasury --state watch.json --count 0");
    for (file, command) in [
        ("watch.json", "quorate watch treasury --state watch.json --count 0"),
        ("home/pins/*/treasury.pin", "quorate committee show treasury"),
    ] {
        assert!(flip_bits(&desk, file, command) > 35, "{file} has bits that nothing checks");
    }
    // It also holds bytes that nothing reads. `quorate-executor` flips a bit in each of them.
    assert!(flip_bits(&desk, "state.json", &format!("{executor} false")) > 0);
    flip_bits(&desk, "home/profiles.toml", "quorate profile list");

    // Any node has the roster's history, so a damaged one is fetched again.
    desk.json("quorate fleet retention 30d -k net/fleet/operator.key");
    desk.ok("quorate committee show treasury");
    let roster = "home/pins/*/_roster-*.json";
    assert_eq!(flip_bits(&desk, roster, "quorate committee show treasury"), 0);

    desk.ok("quorate decision open treasury late --out open.json && quorate sign open.json --yes");
    desk.ok("quorate cluster down --dir net");
    desk.exits(6, "quorate submit open.json --timeout 100ms", "unsettled/");
    assert!(flip_bits(&desk, "home/unsettled/*", "quorate sign home/unsettled/* --review") > 35);
}
