use super::*;
use crate::reply::Outcome;
use crate::{Clearance, EpochError, Jury, Refusal};
use quorate_crypto::Hash;

fn key(who: char) -> PublicKey {
    PublicKey::from_bytes(&Hash::of(&[who as u8]).0).unwrap()
}

fn keys(who: &str) -> Vec<PublicKey> {
    who.chars().map(key).collect()
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// `x`, `y` and `z` have no weight, and open nothing.
fn config(seated: &str, rules: &[&str]) -> Config {
    let member = |who: char| Member {
        weight: (who < 'x').into(),
        may_open: who < 'x',
        ..Member::voter(name(&who.to_string()), key(who))
    };
    let rules = rules.iter().map(|text| text.parse().unwrap()).collect();
    Config { rules, ..Config::new(seated.chars().map(member).collect(), 0) }
}

fn epoch(config: Config) -> Result<Epoch, EpochError> {
    Epoch::first(Hash::ZERO, name("vault"), config)
}

#[test]
fn a_rule_reads_back_from_its_text_however_that_is_spaced() {
    let text = "large=2 of a,b; 1 of c,d except opener";
    let spaced = " large = 2 of a, b ;\n 1  of c ,d  except  opener; ";
    assert_eq!(spaced.parse::<Rule>().unwrap().to_string(), text);
    for bad in
        ["", "large", "large=", "large=a,b", "large=two of a", "l=1 of a;;1 of b", "l=-1 of a"]
    {
        assert_eq!(bad.parse::<Rule>(), Err(RuleError::Syntax), "{bad}");
    }
    for bad in ["Large=1 of a", "l=1 of a b", "l=1 of a,", "l=1 of a and 1 of b"] {
        assert!(matches!(bad.parse::<Rule>(), Err(RuleError::Name(_))), "{bad}");
    }
}

#[test]
fn rules_must_fit_their_epoch() {
    let need = |need, most| RuleError::Need { rule: name("r"), need, most };
    for (rules, why) in [
        (&["r=1 of a", "r=1 of b"][..], RuleError::Repeated(name("r"))),
        (&["r=1 of a,q"], RuleError::Stranger(name("q"))),
        (&["r=1 of a,b; 1 of b,c"], RuleError::Twice(name("b"))),
        (&["r=2 of a,a"], RuleError::Twice(name("a"))),
        (&["r=0 of a"], need(0, 1)),
        (&["r=3 of a,b"], need(3, 2)),
        (&["r=2 of a,b except opener"], need(2, 1)),
    ] {
        assert_eq!(epoch(config("abc", rules)), Err(why.into()));
    }
    let sound = config("abx", &["r=1 of a,b; 1 of x except opener"]);
    assert!(epoch(sound.clone()).is_ok());
    assert_eq!(epoch(Config { threshold: 1, ..sound.clone() }), Err(RuleError::Threshold.into()));
    assert_eq!(epoch(config("abx", &["r=1 of a"])), Err(EpochError::NoRole(name("x"))));
    assert_eq!(
        Epoch::first(Hash::ZERO, Name::fleet(), sound.clone()),
        Err(RuleError::Fleet.into())
    );
    let rules = vec![Rule { name: name("r"), clauses: Vec::new() }];
    assert_eq!(epoch(Config { rules, ..sound }), Err(RuleError::Size.into()));
    assert!(matches!(epoch(config("ab", &[])), Err(EpochError::Threshold { .. })));
}

#[test]
fn an_open_names_a_rule_exactly_if_its_epoch_has_any() {
    let ruled = epoch(config("ab", &["r=1 of a", "s=1 of b"])).unwrap();
    let refused = |rules: &[&str]| {
        Err(Refusal::WrongRule { epoch: 1, rules: rules.iter().map(|it| name(it)).collect() })
    };
    assert_eq!(ruled.rule_number(Some(&name("s"))), Ok(RuleNumber::new(2)));
    assert_eq!(ruled.rule_number(Some(&name("t"))), refused(&["r", "s"]));
    assert_eq!(ruled.rule_number(None), refused(&["r", "s"]));
    let plain = epoch(Config { threshold: 1, ..config("ab", &[]) }).unwrap();
    assert_eq!(plain.rule_number(Some(&name("r"))), refused(&[]));
}

#[test]
fn no_clause_rotates_another_away_by_default_and_nobody_blocks_their_own_removal() {
    for (seated, rules, default) in [
        ("abcd", &["r=2 of a,b; 1 of c,d"][..], Some(3)),
        ("abcdefg", &["r=1 of a,b,c,d,e; 1 of f,g"], Some(6)),
        ("abcdefg", &["r=1 of a,b,c,d,e", "s=1 of f,g"], Some(6)),
        ("abcde", &["r=1 of a,b; 1 of c,d; 1 of e"], Some(3)),
        ("abcdxy", &["r=2 of x,y", "s=2 of x,y; 1 of a,b; 1 of c,d"], Some(3)),
        ("abcd", &["r=2 of a,b,c,d", "s=1 of a,b; 1 of c,d"], Some(3)),
        ("abcde", &["r=1 of a,b,c,d,e", "s=4 of a,b,c,d,e"], Some(4)),
        ("abcde", &["r=5 of a,b,c,d,e"], Some(4)),
        ("ab", &["r=1 of a; 1 of b"], Some(2)),
        ("abc", &["r=2 of a,b; 1 of c"], None),
        ("abcx", &["r=2 of a,b,c; 1 of x"], None),
    ] {
        assert_eq!(config(seated, rules).default_rotation_threshold(), default, "{rules:?}");
    }
}

#[test]
fn the_default_rotation_threshold_counts_an_opener_who_has_no_vote() {
    for (seated, rules, faction, default) in [
        ("abcde", &["r=2 of a,b,c", "s=3 of a,b,c,d,e except opener"][..], 3, Some(4)),
        ("abcde", &["r=2 of a,b,c", "s=2 of a,b,c,d,e except opener"], 0, Some(3)),
        ("abcde", &["s=3 of a,b,c,d,e except opener"], 0, Some(4)),
        ("abcdef", &["s=4 of a,b,c,d,e except opener"], 0, Some(4)),
        // Whichever of the two opens, one clause is short.
        ("abcde", &["r=1 of a,b", "s=1 of a,c except opener; 1 of b,d except opener"], 2, Some(3)),
        // The third opens, and has no vote to lose.
        ("abcde", &["r=1 of a,b,c", "s=2 of a,b,d except opener"], 0, Some(3)),
        ("abcd", &["r=2 of a,b,c", "s=3 of a,b,c,d except opener"], 3, None),
    ] {
        let config = config(seated, rules);
        assert_eq!(config.weight_of_a_faction(), faction, "{rules:?}");
        assert_eq!(config.default_rotation_threshold(), default, "{rules:?}");
    }
}

#[test]
fn seats_that_could_block_every_rule_stop_the_committee() {
    let rules = ["small=2 of x,y,z", "large=2 of x,y; 1 of a,b; 1 of c,d"];
    let live = epoch(config("abcdxyz", &rules)).unwrap();
    for (reporters, stops) in
        [("x", false), ("xx", false), ("ab", false), ("abz", false), ("xz", true), ("abc", true)]
    {
        assert_eq!(live.is_stopped_by(&keys(reporters), false), stops, "{reporters}");
    }
}

#[test]
fn clearance_counts_each_clause_again_without_revoked_keys() {
    let captured = epoch(config("abcdo", &["r=1 of a,b; 1 of c,d"])).unwrap();
    let jury = Jury::new(&captured, RuleNumber::new(1), 4);
    let mut next = config("bcdo", &["r=1 of b"]);
    next.revoke(key('a'));
    let live = captured.successor(next).unwrap();
    for (approvers, clearance) in
        [("abc", Clearance::Clear), ("ac", Clearance::Revoked), ("acd", Clearance::Revoked)]
    {
        assert_eq!(jury.count(&keys(approvers), []).outcome, Outcome::Approved);
        assert_eq!(Clearance::of(&live, jury, &keys(approvers)), clearance, "{approvers}");
    }
}
