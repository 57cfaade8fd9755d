//! The policy document and the payload of a transfer, as reviews and the gate read them.

use quorate_crypto::SecretKey;
use quorate_policy::{Amount, Policy, Transfer};
use quorate_protocol::{Config, Member};

const ACME: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
const COLD: &str = "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359";
const DESK: &str = r#"
chain = 1
max_fee = "0.005 ETH"
limits = [
  { amount = "50 ETH", per = "24h" },
  { amount = "900000 USDC", per = "7d", shared = "desk" },
]
[assets]
ETH = { decimals = 18 }
USDC = { token = "0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48", decimals = 6 }
[addresses]
Acme = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
"Cold store" = "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359"
[tiers]
small = { up_to = ["1 ETH", "2000.5 USDC"], openers = ["backend"], to = ["Acme"] }
large = { up_to = ["40 ETH"], wait = "1h" }
"#;

fn edited(from: &str, to: &str) -> String {
    assert!(DESK.contains(from), "{from}");
    DESK.replacen(from, to, 1)
}

fn transfer(amount: &str, to: &str) -> Transfer {
    Transfer { amount: amount.parse().unwrap(), to: to.parse().unwrap() }
}

#[test]
fn a_review_names_the_amount_and_the_recipient() {
    let payload = transfer("20.0 ETH", &ACME.to_lowercase()).payload();
    let expected = format!(r#"{{"type":"transfer/1","amount":"20 ETH","to":"{ACME}"}}"#);
    assert_eq!(payload, expected.as_bytes());
    let read = Transfer::parse(&payload).unwrap().unwrap();
    assert_eq!(Policy::parse(DESK).unwrap().words(&read), "20 ETH to Acme");
    assert_eq!(read.to_string(), format!("20 ETH to {ACME}"));
    assert_eq!(Transfer::parse(b"transfer 20 ETH"), None);
}

#[test]
fn amounts_are_exact_past_64_bits_and_are_never_rounded() {
    let units = |text: &str, decimals| text.parse::<Amount>()?.units(decimals);
    assert_eq!(units("20.000000000000000001 ETH", 18), Ok(20_000_000_000_000_000_001));
    assert!(units("0.0000001 USDC", 6).unwrap_err().contains("too fine"));
    assert!(units("100000000000000000000 ETH", 18).unwrap_err().contains("out of range"));
    for bad in
        ["0 ETH", "-1 ETH", "+1 ETH", "1e3 ETH", "1,000 ETH", "01 ETH", "1. ETH", "1 eth", "1"]
    {
        assert!(bad.parse::<Amount>().is_err(), "{bad}");
    }
    assert_eq!(Amount::from_units(50, 6, "USDC".parse().unwrap()).to_string(), "0.00005 USDC");
}

#[test]
fn a_malformed_transfer_gets_a_clear_error() {
    for (fields, why) in [
        (r#""amount":"1 ETH","amount":"9 ETH""#, "duplicate field `amount`"),
        (r#""amount":"1 ETH","data":"0x""#, "unknown field `data`"),
        (r#""amount":"\u0039 ETH""#, "no escapes"),
        (r#""amount":1"#, "expected a string"),
        (r#""amount":"999999999999999999999999999999999999999 ETH""#, "out of range"),
    ] {
        let payload = format!(r#"{{"type":"transfer/1",{fields},"to":"{ACME}"}}"#);
        let error = Transfer::parse(payload.as_bytes()).unwrap().unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
    let list = format!(r#"["transfer/1","1 ETH","{ACME}"]"#);
    assert!(Transfer::parse(list.as_bytes()).unwrap().is_err());
}

#[test]
fn a_malformed_policy_gets_a_clear_error() {
    for (from, to, why) in [
        ("chain = 1", "chain = 1\nchain = 2", "line 3: duplicate key"),
        ("chain = 1", "chain = 0", "out of range"),
        ("chain = 1", "chain = 1 # \u{202e}", "U+202E, which cannot be seen"),
        ("chain = 1", "chain = 1 # \u{feff}", "U+FEFF, which cannot be seen"),
        ("chain = 1", "chain =\u{a0}1", "line 2, which has the character U+00A0"),
        ("\"1h\"", "\u{201c}1h\u{201d}", "which has the character U+201C"),
        ("wait =", "wiat =", "unknown field `wiat`"),
        ("\"1h\"", "\"1m\"", "minutes or months"),
        ("\"40 ETH\"", "\"400000000000000000000 ETH\"", "out of range"),
        ("\"40 ETH\"", "\"40 ETH\", \"50 ETH\"", "ETH twice"),
        ("\"40 ETH\"", "\"40 BTC\"", "no asset BTC"),
        ("0x5aAeb", "0x5aaeb", "checksum"),
        ("\"Cold store\"", "\"A.C.M.E\"", "looks too like"),
        ("\"Cold store\"", "\"\u{410}cme\"", "cannot name an address"),
        (COLD, ACME, "two names"),
        ("[\"Acme\"]", "[\"Bob\"]", "not among the addresses"),
        ("{ amount = \"50 ETH\", per = \"24h\" },", "", "ETH has no limit"),
        ("\"0.005 ETH\"", "\"5 USDC\"", "own coin"),
        ("decimals = 18", "decimals = 9", "18 decimals"),
    ] {
        let error = Policy::parse(&edited(from, to)).unwrap_err().to_string();
        assert!(error.contains(why), "{to}: {error}");
    }
    // Whatever is cut off, the reader answers and does not panic.
    let whole = (0..DESK.len()).filter(|end| Policy::parse(&DESK[..*end]).is_ok());
    assert!(whole.count() < 10);
}

#[test]
fn a_policy_that_was_saved_on_windows_says_the_same_under_its_own_hash() {
    let text = format!("\u{feff}{}", DESK.replace('\n', "\r\n"));
    let (saved, plain) = (Policy::parse(&text).unwrap(), Policy::parse(DESK).unwrap());
    assert_eq!(saved.describe(), plain.describe());
    assert_eq!((saved.text(), saved.hash()), (&text[..], Policy::hash_of(&text)));
}

#[test]
fn every_tier_ends_with_the_same_gate() {
    let member = |(nth, name): (u8, &str)| {
        let key = SecretKey::from_seed([nth; 32]).public_key();
        Member::voter(name.parse().unwrap(), key)
    };
    let check = |large: &str| {
        let members = Vec::from_iter((1..).zip(["ann", "backend", "gate"]).map(member));
        let rules = [large, "small=1 of gate"].map(|it| it.parse().unwrap()).into();
        Policy::parse(DESK).unwrap().check_against(&Config { rules, ..Config::new(members, 0) })
    };
    check("large=1 of ann; 1 of gate").unwrap();
    for slip in ["large=1 of gate; 1 of ann", "large=1 of ann"] {
        let error = check(slip).unwrap_err().to_string();
        assert!(error.contains("large ends with ann, and small with gate"), "{error}");
    }
    assert!(check("large=1 of ann,gate").unwrap_err().to_string().contains("the gate alone"));
}

#[test]
fn a_tier_pays_only_its_amounts_addresses_and_openers() {
    let policy = Policy::parse(DESK).unwrap();
    let judge = |amount, to, rule: &str, opener: &str| {
        let verdict =
            policy.judge(&transfer(amount, to), rule.parse().ok(), opener.parse().unwrap());
        verdict.map(|it| (it.movement.units, it.wait_ms)).map_err(|why| why.to_string())
    };
    assert_eq!(judge("2000.5 USDC", ACME, "small", "backend"), Ok((2_000_500_000, 0)));
    assert_eq!(judge("40 ETH", COLD, "large", "ann"), Ok((40 * 10u128.pow(18), 3_600_000)));
    let stranger = format!("0x{}", "1".repeat(40));
    for (verdict, why) in [
        (judge("2000.500001 USDC", ACME, "small", "backend"), "at most 2000.5 USDC"),
        (judge("1 ETH", COLD, "small", "backend"), "does not pay Cold store"),
        (judge("1 ETH", ACME, "small", "ann"), "what ann opens"),
        (judge("1 USDC", ACME, "large", "ann"), "does not pay USDC"),
        (judge("1 ETH", ACME, "other", "ann"), "no tier"),
        (judge("1 ETH", &stranger, "large", "ann"), "not among the policy's addresses"),
    ] {
        assert!(verdict.clone().unwrap_err().contains(why), "{verdict:?}");
    }
}

#[test]
fn a_difference_shows_every_change_of_meaning() {
    let old = Policy::parse(DESK).unwrap();
    let changes = |from, to| Policy::difference(&old, &Policy::parse(&edited(from, to)).unwrap());
    assert_eq!(
        changes("50 ETH", "500 ETH"),
        [
            "Was: The limit is 50 ETH in any 1day, for this vault.",
            "Now: The limit is 500 ETH in any 1day, for this vault."
        ]
    );
    assert_eq!(
        changes("chain = 1", "chain = 1 # main"),
        ["Only its comments or its layout change."]
    );
    assert!(Policy::difference(&old, &old).is_empty());
    for (from, to) in [
        ("chain = 1", "chain = 2"),
        ("0.005", "0.05"),
        ("24h", "23h"),
        ("\"desk\"", "\"other\""),
        ("0xa0b8", "0xa0b9"),
        ("decimals = 6", "decimals = 8"),
        ("decimals = 6", "decimals = 6, gas = 90000"),
        (COLD, "0x1111111111111111111111111111111111111111"),
        (", openers = [\"backend\"]", ""),
        (", to = [\"Acme\"]", ""),
        (", wait = \"1h\"", ""),
        ("large", "huge"),
    ] {
        assert_eq!(changes(from, to).len(), 2, "{from} to {to}");
    }
}
