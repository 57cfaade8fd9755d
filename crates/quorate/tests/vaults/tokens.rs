//! The gate's commands on a token that is interrupted, fails for a moment, or counts wrong PINs.

use crate::desk::Desk;
use crate::rig::{as_tokens_user, make_token, with_tools};
use quorate_crypto::Hash;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vaults/faulty_token.c");

fn desk() -> Desk {
    let desk = Desk::new();
    make_token(&desk);
    desk.ok(&format!("cc -shared -fPIC -o faulty.so '{SOURCE}' -ldl"));
    desk.ok("sed -i \"s|^module.*|module = '$PWD/faulty.so'|\" gate.toml");
    desk
}

fn add(vault: &str, byte: u8) -> String {
    format!("quorate-gate add {vault}={}", Hash([byte; 32]))
}

/// `accounts` prints only what has just signed, so it shows whether a printed address can pay.
#[test]
fn an_add_that_is_killed_at_any_write_leaves_every_vault_one_key_that_signs() {
    let desk = desk();
    let funded = desk.ok(&with_tools(&add("funded", 1)));
    desk.ok("cp -r tokens before");
    let mut broken_keys = 0;
    for moment in 1.. {
        desk.ok("rm -r tokens && cp -r before tokens");
        let doomed = format!("DIE_AT={moment} LD_PRELOAD=$PWD/faulty.so {}", add("new", 2));
        if desk.run(&with_tools(&doomed)).0 == 0 {
            break;
        }
        let (code, said) = desk.run(&with_tools("quorate-gate accounts"));
        assert!(said.contains(&funded), "at {moment}: {said}");
        assert_eq!(code != 0, said.contains("the key of new cannot sign"), "at {moment}: {said}");
        broken_keys += usize::from(code != 0);
        let printed = desk.ok(&with_tools(&add("new", 2)));
        assert_eq!(desk.ok(&with_tools("quorate-gate accounts")), format!("{funded}{printed}"));
    }
    assert!(broken_keys > 0, "no kill left a key without its value");
}

#[test]
fn a_new_member_key_that_is_killed_at_any_write_leaves_one_that_signs() {
    let desk = desk();
    desk.ok("cp -r tokens before");
    for moment in 1.. {
        desk.ok("rm -r tokens && cp -r before tokens");
        let doomed = format!("DIE_AT={moment} LD_PRELOAD=$PWD/faulty.so quorate-gate key --new");
        if desk.run(&with_tools(&doomed)).0 == 0 {
            assert!(moment > 1, "it was never killed");
            break;
        }
        let new = desk.ok(&with_tools("quorate-gate key --new"));
        assert_ne!(new, desk.read("gate.pub"), "at {moment}");
        assert_eq!(desk.ok(&with_tools("quorate-gate key")), new, "at {moment}");
    }
}

/// Two gates could otherwise be one member, and each pay every reference.
#[test]
fn the_pin_does_not_get_the_member_key_out_of_the_token() {
    let said = as_tokens_user(&desk(), "extract");
    // CKR_ATTRIBUTE_SENSITIVE, CKR_KEY_UNEXTRACTABLE, and twice CKR_ACTION_PROHIBITED.
    assert_eq!(said.trim(), "read 0x11, wrap 0x6a, change 0x1b, copy 0x1b");
}

#[test]
fn a_passing_fault_gives_no_vault_a_second_key() {
    let desk = desk();
    let funded = desk.ok(&with_tools(&add("funded", 1)));
    for count in 1..6 {
        let (code, said) =
            desk.run(&with_tools(&format!("FAILED_SIGNS={count} {}", add("funded", 1))));
        assert!(if code == 0 { said == funded } else { said.contains("did not sign") }, "{said}");
        assert_eq!(desk.ok(&with_tools("quorate-gate accounts")), funded);
    }
}

#[test]
fn adds_that_run_at_once_print_one_address() {
    let desk = desk();
    let all = format!("for it in 1 2 3 4 5 6; do {} & done | sort -u", add("new", 2));
    assert_eq!(desk.ok(&with_tools(&all)), desk.ok(&with_tools("quorate-gate accounts")));
}

#[test]
fn a_vault_with_two_keys_is_held_alone() {
    let desk = desk();
    let other = desk.ok(&with_tools(&add("other", 1)));
    desk.ok("cp -r tokens before");
    let first = desk.ok(&with_tools(&add("twice", 2)));
    desk.ok("mv tokens after && mv before tokens");
    let second = desk.ok(&with_tools(&add("twice", 2)));
    desk.ok("cp -r after/. tokens");
    let (code, said) = desk.run(&with_tools("quorate-gate accounts"));
    assert!(
        code == 1 && said.contains(&other) && said.contains("several keys for twice"),
        "{said}"
    );
    assert!(!said.contains(&first) && !said.contains(&second), "{said}");
    desk.exits(1, &with_tools(&add("twice", 2)), "several keys for twice");
}

#[test]
fn a_wrong_pin_never_uses_the_final_try() {
    let desk = desk();
    desk.write("pin", "4321");
    for words in ["refuses the PIN", "refuses the PIN", "would lock it", "would lock it"] {
        desk.exits(3, &with_tools("quorate-gate run"), words);
    }
    assert_eq!(desk.read("wrong"), "2");
    let unit = include_str!("../../../../deploy/quorate-gate.service");
    assert!(unit.contains("\nRestartPreventExitStatus=3\n"));
}
