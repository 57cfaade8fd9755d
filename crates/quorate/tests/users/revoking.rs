//! Retiring a key covers the seats that it has, had, and is about to get.

mod floods;
mod forms;
mod stops;
pub mod thaws;
mod thieves;
#[cfg(feature = "outside-tools")]
mod touches;

use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::{MAX_REVOKED, reply::ProposalView};
use serde_json::{Value, json};

const ALL: &str = "-k alice.key -k bob.key -k carol.key";

/// `treasury`, and `vault` with the same members under a lock. Dana is in neither.
fn desk() -> Desk {
    let desk = treasury(ONE_NODE);
    desk.json(&format!("quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h {ALL}"));
    desk
}

fn outcome(desk: &Desk, committee: &str, id: &str) -> Value {
    desk.json(&format!("quorate rotation show {committee} {id}"))["outcome"].take()
}

#[test]
fn revoking_a_key_stops_what_would_admit_it_and_fails_until_then() {
    let desk = desk();
    let unapproved = desk.id("quorate rotation propose treasury --add dana.pub -p carol");
    let waiting = desk
        .id(&format!("quorate rotation propose vault --add dana.pub --approve {ALL} -k dana.key"));
    let unrelated = desk.id("quorate rotation propose treasury --threshold 3");

    let shown = desk.exits(10, "quorate key revoke dana.pub -p alice -y", "2 ways to a seat");
    assert!(shown.contains("would ADMIT the key, unless enough members veto it"), "{shown}");
    desk.ok("quorate key revoke dana.pub -p bob -y");
    assert_eq!(outcome(&desk, "treasury", &unapproved), "rejected");
    assert_eq!(outcome(&desk, "vault", &waiting), "vetoed");
    assert_eq!(outcome(&desk, "treasury", &unrelated), "open");
}

#[test]
fn what_lacks_only_the_keys_consent_is_named_until_its_proposer_withdraws_it() {
    let desk = desk();
    let id =
        desk.id(&format!("quorate rotation propose treasury --guardian dana.pub --approve {ALL}"));
    let output = desk.exits(10, "quorate key revoke dana.pub -p bob -y --json 2>/dev/null", "");
    let left = &serde_json::from_str::<Value>(&output).unwrap()["admissions"];
    assert_eq!(
        *left,
        json!([{"committee": "treasury", "id": id, "lock": null, "remedy": "withdraw"}])
    );
    desk.exits(
        10,
        "quorate key replace dana.pub net/fleet/operator.pub -p alice -y",
        "would ADMIT",
    );
    desk.exits(0, "quorate key revoke dana.pub -p alice -y", "is withdrawn");
}

#[test]
fn a_file_stops_admissions_too() {
    let desk = desk();
    let id = desk
        .id(&format!("quorate rotation propose vault --add dana.pub --approve {ALL} -k dana.key"));
    desk.ok("quorate key revoke dana.pub --out revoke.json");
    desk.ok("quorate sign revoke.json -k alice.key -k bob.key -y && quorate submit revoke.json");
    assert_eq!(outcome(&desk, "vault", &id), "vetoed");
}

#[test]
fn a_waiting_rotation_that_would_make_the_removal_stale_is_named() {
    let desk = desk();
    let rival = desk.id(&format!("quorate rotation propose vault --threshold 3 --approve {ALL}"));
    desk.exits(10, "quorate key revoke carol.pub -y", "would KEEP the key");
    assert_eq!(outcome(&desk, "vault", &rival), "open");
    desk.ok("quorate key revoke carol.pub -p bob -y");
    assert_eq!(outcome(&desk, "vault", &rival), "stale");
}

fn revoked(desk: &Desk, committee: &str, who: &str) -> bool {
    let epoch = desk.json(&format!("quorate committee show {committee}"));
    let key = desk.read(&format!("{who}.pub"));
    epoch["revoked"].as_array().is_some_and(|all| all.contains(&key.trim().into()))
}

#[test]
fn the_keys_own_takeover_is_named_until_it_is_stopped_though_it_drops_the_key() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol", "notary", "mallory"]);
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h --guardian notary.pub {ALL} -k notary.key"
    ));
    let takeover = desk.id(
        "quorate rotation propose vault --remove alice --remove bob --remove carol --remove notary --add mallory.pub --threshold 1 --approve -k notary.key -k mallory.key",
    );
    let named = format!("proposal {} is THE KEY'S OWN", &takeover[..12]);
    desk.exits(10, "quorate key revoke notary.pub -p alice -y", &named);
    desk.exits(0, "quorate key revoke notary.pub -p bob -y", "vault is FROZEN");
    assert_eq!(outcome(&desk, "vault", &takeover), "stale");
}

#[test]
fn a_members_own_proposal_is_opposed_and_its_own_revocation_is_not() {
    let desk = desk();
    desk.json(&format!("quorate rotation propose vault --freeze --approve {ALL}"));
    let propose = "quorate rotation propose vault --add dana.pub -p carol";
    let own = desk.id(propose);
    let shown = desk.run("quorate key revoke carol.pub -p carol --out revoke.json").1;
    assert!(shown.contains(&format!("proposal {}  veto", &own[..12])), "{shown}");
    desk.exits(10, "quorate key revoke carol.pub -p carol -y", "is withdrawn");
    let own = desk.id(propose);
    let shown = desk.ok("quorate key revoke carol.pub -k alice.key -k bob.key -y");
    assert_eq!(outcome(&desk, "vault", &own), "vetoed");
    assert!(
        shown.matches("is vetoed").count() == 1 && revoked(&desk, "treasury", "carol"),
        "{shown}"
    );
}

#[test]
fn a_key_that_has_left_is_marked_where_it_once_sat() {
    let desk = treasury(ONE_NODE);
    let pair = "alice.pub bob.pub --threshold 2 -k alice.key -k bob.key";
    desk.json(&format!("quorate committee found other {pair}"));
    desk.json("quorate rotation propose other --drill --approve -k alice.key -k bob.key");
    desk.json("quorate key replace carol.pub dana.pub -k alice.key -k bob.key -k dana.key");
    assert!(!revoked(&desk, "treasury", "carol"), "a swap is routine");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    assert!(revoked(&desk, "treasury", "carol") && !revoked(&desk, "other", "carol"));
    desk.exits(0, "quorate key revoke carol.pub -y", "no committee holds the old key");
    desk.json("quorate key revoke carol.pub --also-in other -k alice.key -k bob.key");
    assert!(revoked(&desk, "other", "carol"));
}

#[test]
fn a_freeze_that_is_asked_for_comes_although_the_key_has_left() {
    let desk = treasury(ONE_NODE);
    let both = "-k alice.key -k bob.key";
    desk.json(&format!("quorate rotation propose treasury --remove carol --approve {both}"));
    let other = desk.id(&format!("quorate decision open treasury other --approve {both}"));
    desk.json(&format!("quorate key revoke carol.pub --freeze {both}"));
    assert!(revoked(&desk, "treasury", "carol"));
    desk.exits(11, &format!("quorate decision wait treasury {other}"), "frozen");
}

#[test]
fn nobody_is_told_that_it_is_done_while_a_former_seat_is_unmarked() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other bob.pub dana.pub --opener carol.pub --threshold 2 -k bob.key -k dana.key -k carol.key");
    desk.json("quorate rotation propose other --remove carol --approve -k bob.key -k dana.key");
    desk.json(
        "quorate rotation propose treasury --revoke carol.pub --approve -k alice.key -k bob.key",
    );
    desk.exits(
        10,
        "quorate key revoke carol.pub -p alice",
        "NOT YET STOPPED in other. You have no seat",
    );

    desk.ok("quorate key revoke carol.pub --out revoke.json");
    desk.ok("quorate sign revoke.json -k bob.key -k dana.key -y && quorate submit revoke.json");
    assert!(revoked(&desk, "other", "carol"));
    desk.exits(0, "quorate key revoke carol.pub -p alice", "no committee holds the old key");
}

#[test]
fn a_stolen_key_that_cannot_be_dropped_is_replaced_and_marked_at_once() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "carol", "dana"]);
    let both = "-k alice.key -k carol.key";
    desk.json(&format!("quorate committee found pair alice.pub carol.pub --threshold 2 {both}"));
    desk.exits(10, &format!("quorate key revoke carol.pub {both} -y"), "key replace --revoke");
    desk.json(&format!("quorate key replace carol.pub dana.pub --revoke {both} -k dana.key"));
    assert!(revoked(&desk, "pair", "carol"));
}

#[test]
fn a_scoped_credential_never_passes_for_one_that_saw_everything() {
    let desk = desk();
    desk.ok("quorate cluster down --dir net");
    let token = "4f7c1d0e9b2a48d6a1c35e70";
    let scope = r#"["treasury"]"#;
    desk.write(
        "net/credentials.toml",
        format!("[acme]\ntokens = [\"{token}\"]\nread = {scope}\nwrite = {scope}\n"),
    );
    desk.ok(&format!(
        "sed -i '1a credentials_file = \"../../credentials.toml\"' net/nodes/*/node.toml
         sed -i '1a token = \"{token}\"' net/cluster.toml && quorate cluster start --dir net
         quorate committee show treasury --timeout 60s"
    ));
    let revoke = "quorate key revoke carol.pub -k alice.key -k bob.key -y";
    desk.exits(6, revoke, "NOT searched");
    assert!(revoked(&desk, "treasury", "carol"));
    desk.exits(6, revoke, "no committee in this credential's scope holds");
    desk.exits(6, "quorate key revoke carol.pub --out revoke.json", "NOT searched");
    desk.exits(0, &format!("{revoke} --within-scope"), "NOT searched");
    desk.exits(0, "quorate key signed carol.pub", "NOT searched");
    desk.ok("quorate key revoke bob.pub --freeze --within-scope --out bob.json && quorate sign bob.json -k alice.key -k bob.key -y");
    desk.exits(6, "quorate submit bob.json", "NOT searched");
    desk.exits(0, "quorate submit bob.json --within-scope", "NOT searched");
}

#[test]
fn a_signer_who_comes_after_the_key_is_out_still_rejects_what_it_opened() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol", "dana", "thief"]);
    desk.json(&format!("quorate committee found vault alice.pub bob.pub carol.pub dana.pub thief.pub --threshold 2 {ALL} -k dana.key -k thief.key"));
    let id = desk.id("quorate decision open vault theft --approve -p thief");
    let outcome = || desk.json(&format!("quorate decision show vault {id}"))["outcome"].take();
    desk.json(&format!("quorate key revoke thief.pub --reject-opened {ALL}"));
    assert!(revoked(&desk, "vault", "thief") && outcome() == "open");
    desk.json("quorate key revoke thief.pub --reject-opened -p dana");
    assert_eq!(outcome(), "rejected");
}

#[test]
fn a_waiting_thaw_is_barred_where_the_key_has_already_left() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol"]);
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 {ALL}"
    ));
    let rotate = |change: &str| {
        desk.id(&format!(
            "quorate rotation propose vault {change} --approve -k alice.key -k bob.key"
        ))
    };
    rotate("--remove carol --rotation-delay 1h");
    rotate("--freeze");
    let thaw = rotate("--unfreeze");
    let named = format!("proposal {thaw:.12} would make the revocation stale");
    desk.exits(10, "quorate key revoke carol.pub --freeze --out revoke.json", &named);
    desk.ok("quorate key revoke carol.pub --freeze -k alice.key -k bob.key -y");
    assert_eq!(desk.json(&format!("quorate rotation show vault {thaw}"))["outcome"], "barred");
}

const THAW: &str = "quorate rotation propose vault --unfreeze --approve -k alice.key -k bob.key -y";

#[test]
fn a_thaw_is_refused_after_a_file_that_could_only_freeze() {
    let desk = desk();
    desk.ok("quorate key revoke carol.pub --freeze --out revoke.json");
    desk.ok("quorate sign revoke.json -p alice -y && quorate sign revoke.json -p bob -y");
    desk.ok("quorate submit revoke.json");
    desk.exits(3, THAW, "carol's key is reported");
}

#[test]
fn a_thaw_is_refused_after_the_key_has_vetoed_its_own_revocation() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol"]);
    desk.json(&format!("quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h --veto-threshold 1 {ALL}"));
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    desk.json("quorate rotation veto vault --all -p carol");
    desk.exits(3, THAW, "carol's key is reported");
}

#[test]
fn a_key_is_revoked_under_a_lowered_limit_on_lives() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet limits max_life_ms=3600000 -k net/fleet/operator.key");
    desk.json("quorate key revoke carol.pub --freeze -k alice.key -k bob.key");
    assert!(revoked(&desk, "treasury", "carol"));
}

#[test]
fn a_key_is_not_replaced_by_one_that_a_full_list_stands_for() {
    let (desk, both) = (treasury(ONE_NODE), "-k alice.key -k bob.key");
    let key = |nth: usize| SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0).public_key();
    let strangers: String = (0..MAX_REVOKED).map(|it| format!("--revoke {} ", key(it))).collect();
    desk.json(&format!("quorate rotation propose treasury {strangers} --approve {both}"));
    desk.json(&format!("quorate key revoke carol.pub {both}"));
    for how in [format!("{ALL} -y"), "--out swap.json".into()] {
        desk.exits(2, &format!("quorate key replace bob.pub carol.pub {how}"), "never have a seat");
    }
    desk.json(&format!("quorate key replace bob.pub dana.pub {both} -k dana.key"));
}

/// `vault`, frozen with no word of a key.
fn frozen_by_hand() -> Desk {
    let desk = desk();
    desk.json(&format!("quorate rotation propose vault --freeze --approve {ALL}"));
    desk
}

fn approvals_of_the_thaw(desk: &Desk) -> usize {
    let mut list = desk.json("quorate rotation list vault");
    let proposals: Vec<ProposalView> = serde_json::from_value(list["proposals"].take()).unwrap();
    let thaws = proposals.iter().filter(|it| !it.proposal.body.next.config().frozen);
    thaws.map(|it| it.votes.len()).sum()
}

#[test]
fn a_thaw_is_refused_beside_a_revocation_that_is_submitted_with_it() {
    let desk = frozen_by_hand();
    desk.ok("quorate key revoke carol.pub --out revoke.json");
    desk.ok("quorate rotation propose vault --unfreeze --approve --out thaw.json");
    desk.ok("for it in revoke thaw; do quorate sign $it.json -k alice.key -k bob.key -y; done");
    desk.exits(10, "quorate submit thaw.json revoke.json", "reported as stolen");
    assert_eq!(approvals_of_the_thaw(&desk), 0);
}

#[test]
fn a_thaw_is_refused_for_a_revocation_that_began_at_its_prompt() {
    for is_own in [true, false] {
        let desk = frozen_by_hand();
        let propose = "quorate rotation propose vault --unfreeze";
        let thaw = match is_own {
            true => format!("{propose} --approve"),
            false => format!("quorate rotation approve vault {}", desk.id(propose)),
        };
        let (code, said) = desk.run(&format!(
            ": > asked
             {{ until grep -q -e y/N -e error asked; do sleep 0.1; done
                quorate key revoke carol.pub --freeze -p alice -y >&2; echo y
             }} | {thaw} -k alice.key -k bob.key >> asked 2>&1"
        ));
        let asked = desk.read("asked");
        let why = if is_own { "reported as stolen" } else { "barred" };
        assert_eq!((code, approvals_of_the_thaw(&desk)), (3, 0), "{said}{asked}");
        assert!(asked.contains("y/N") && asked.contains(why), "{asked}");
    }
}

#[test]
fn a_guardian_signs_a_recovery_from_a_file_that_also_approves() {
    let desk = treasury(ONE_NODE);
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --guardian dana.pub {ALL} -k dana.key"
    ));
    desk.ok("quorate rotation propose vault --remove carol --approve --out recovery.json");
    desk.exits(0, "quorate sign recovery.json -k dana.key -y", "it is a RECOVERY");
    desk.ok("quorate submit recovery.json");
    let listed = desk.json("quorate rotation list vault")["proposals"][0].take();
    let view: ProposalView = serde_json::from_value(listed).unwrap();
    let voters = Vec::from_iter(view.votes.iter().map(|it| it.voter.to_string()));
    assert!(view.lock.is_some() && voters == ["dana"], "{view:?}");

    // A guardian would turn each of these into a recovery, which waits.
    for (file, change) in [("freeze", "--freeze"), ("drop", "--revoke bob.pub")] {
        desk.ok(&format!("quorate rotation propose vault {change} --approve --out {file}"));
        desk.exits(3, &format!("quorate sign {file} -k dana.key -y"), "has no vote");
    }
}

#[test]
fn a_thaw_is_refused_beside_a_revocation_that_the_freeze_has_made_stale() {
    let desk = desk();
    desk.ok("quorate key revoke carol.pub --out revoke.json");
    desk.json(&format!("quorate rotation propose vault --freeze --approve {ALL}"));
    desk.ok("quorate rotation propose vault --unfreeze --approve --out thaw.json");
    desk.ok("for it in revoke thaw; do quorate sign $it.json -k alice.key -k bob.key -y; done");
    desk.exits(10, "quorate submit revoke.json thaw.json", "reported as stolen");
    assert_eq!(approvals_of_the_thaw(&desk), 0);
}
