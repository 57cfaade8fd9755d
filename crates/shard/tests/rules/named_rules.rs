//! Named rules, against an evaluator that shares no code with them and only tries every outcome.

use crate::shard::{Item, LIFE_MS, Shard, VERIFIER, config, key};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::Subscription;
use quorate_protocol::*;

/// `x` and `y` have no weight.
fn ruled(members: &str, rules: &[&str]) -> Config {
    let mut members = config(members, 1).members;
    members.iter_mut().filter(|it| it.name.as_str() >= "x").for_each(|it| it.weight = 0);
    Config {
        rules: rules.iter().map(|it| it.parse().unwrap()).collect(),
        ..Config::new(members, 0)
    }
}

fn opening(shard: &mut Shard, by: char, rule: &str, reference: &str) -> Signed<Open> {
    let (rule, reference) = (rule.parse().ok(), reference.parse().ok());
    Open { rule, reference, ..shard.opening(by).body }.sign(key(by))
}

fn open(shard: &mut Shard, by: char, rule: &str) -> Result<Item, Refusal> {
    let signed = opening(shard, by, rule, "");
    shard.submit_open(&signed)
}

/// Reads a rule's text, in which every name is one letter.
struct Evaluator {
    rule: &'static str,
    opener: char,
}

impl Evaluator {
    fn clauses(&self) -> impl Iterator<Item = (usize, String)> {
        self.rule.split(['=', ';']).skip(1).map(|clause| {
            let words = Vec::from_iter(clause.split_whitespace());
            let left_out = if words.len() > 3 { self.opener } else { ',' };
            (words[0].parse().unwrap(), words[2].replace([',', left_out], ""))
        })
    }

    fn has_vote(&self, who: char) -> bool {
        self.clauses().any(|(_, names)| names.contains(who))
    }

    fn passes(&self, yes: &str) -> bool {
        self.clauses().all(|(need, names)| yes.matches(|who| names.contains(who)).count() >= need)
    }

    fn could_pass(&self, yes: &str, silent: &str) -> bool {
        let Some((who, rest)) = silent.split_at_checked(1) else { return self.passes(yes) };
        self.could_pass(&format!("{yes}{who}"), rest) || self.could_pass(yes, rest)
    }

    fn outcome(&self, yes: &str, no: &str) -> Outcome {
        let silent = "abcdexy".replace(|who| yes.contains(who) || no.contains(who), "");
        match (self.passes(yes), self.could_pass(yes, &silent)) {
            (true, _) => Outcome::Approved,
            (_, true) => Outcome::Open,
            _ => Outcome::Rejected,
        }
    }
}

struct Trial {
    item: Item,
    evaluator: Evaluator,
    script: Vec<(char, Choice)>,
    yes: String,
    no: String,
    /// Whether the approval of `d`, who gets revoked, waits for the deadline.
    is_deferred: bool,
}

impl Trial {
    fn step(&mut self, shard: &mut Shard) {
        let Some((who, choice)) = self.script.pop() else { return };
        let before = self.evaluator.outcome(&self.yes, &self.no);
        let others = "abcexy".replace(|it| self.yes.contains(it) || self.no.contains(it), "");
        if (who, choice, before) == ('d', Choice::Approve, Outcome::Open)
            && self.evaluator.has_vote(who)
            && shard.live().has_revoked(&key(who).public_key())
            && self.evaluator.could_pass(&self.yes, &others)
        {
            let answer = shard.run_unchecked(&self.item.vote(who, choice));
            self.is_deferred = matches!(answer, Some(Err(Failure::Unknown(_))));
            return assert!(self.is_deferred, "{answer:?}");
        }
        let answer = shard.vote(&self.item, who, choice);
        if !self.evaluator.has_vote(who) {
            assert_eq!(answer, Err(Refusal::NotAVoter { epoch: 1 }));
        } else if before == Outcome::Open {
            if choice == Choice::Approve { &mut self.yes } else { &mut self.no }.push(who);
            assert_eq!(answer, Ok(self.evaluator.outcome(&self.yes, &self.no)));
        } else {
            assert!(
                matches!(answer, Err(Refusal::DecisionEnded { tally }) if tally.outcome == before)
            );
        }
    }
}

#[test]
fn every_way_to_vote_agrees_with_the_evaluator_while_the_rules_rotate() {
    const RULES: [&str; 3] = [
        "r=2 of a,b,c; 1 of d,e",
        "s=1 of a,b except opener; 2 of c,d,x",
        "t=1 of x; 1 of a; 2 of b,c,d,e except opener",
    ];
    const VOTERS: &str = "abcdex";
    let mut shard = Shard::with(Limits::default(), ruled(VOTERS, &RULES));
    let mut trials = Vec::new();
    for (rule, opener) in [(0, 'b'), (1, 'b'), (1, 'c'), (2, 'b'), (2, 'x')] {
        // Each voter approves, rejects or is silent.
        for ways in 0..3usize.pow(6) {
            let choice = |nth| [Choice::Approve, Choice::Reject].get(ways / 3usize.pow(nth) % 3);
            let votes = VOTERS.chars().zip(0..).filter_map(|(who, nth)| Some((who, *choice(nth)?)));
            let mut script = Vec::from_iter(votes);
            let turn = trials.len() % script.len().max(1);
            script.rotate_left(turn);
            let item = open(&mut shard, opener, &RULES[rule][..1]).unwrap();
            let evaluator = Evaluator { rule: RULES[rule], opener };
            let (yes, no) = Default::default();
            trials.push(Trial { item, evaluator, script, yes, no, is_deferred: false });
        }
    }
    let revoked = [key('d').public_key()].into();
    for next in [
        ruled("xedcba", &["t=1 of a", "s=1 of x", "r=5 of a,b,c,d,e"]),
        ruled("aBcdey", &["r=1 of y"]),
        config("abcd", 1),
        Config { revoked, ..ruled("abc", &["s=3 of a,b,c"]) },
        ruled("abcx", &["q=1 of x"]),
        config("ac", 2),
    ] {
        trials.iter_mut().for_each(|trial| trial.step(&mut shard));
        shard.rotate(next);
        shard.restart();
    }
    let (trust, live) = (shard.trust(), shard.live());
    assert_eq!(shard.chain().verify_any_genesis(&trust), Ok(live.clone()));
    // Those that have a deferred vote are judged last, after the deadline.
    trials.sort_by_key(|it| it.is_deferred);
    let mut life_ms = Some(LIFE_MS);
    for Trial { item, evaluator, mut yes, no, is_deferred, .. } in trials {
        life_ms.take_if(|_| is_deferred).into_iter().for_each(|it| shard.wait(it));
        if is_deferred && evaluator.outcome(&yes, &no) == Outcome::Open {
            yes.push('d');
        }
        let (tally, mut proof) = (shard.tally(&item), shard.certificate(&item));
        let outcome = match evaluator.outcome(&yes, &no) {
            Outcome::Open if is_deferred => Outcome::Expired,
            outcome => outcome,
        };
        let clearance =
            evaluator.passes(&yes).then(|| match evaluator.passes(&yes.replace('d', "")) {
                true => Clearance::Clear,
                false => Clearance::Revoked,
            });
        assert_eq!((tally.outcome, tally.clearance), (outcome, clearance), "{yes} against {no}");
        assert_eq!(tally.approvals >= tally.threshold, outcome == Outcome::Approved);
        assert_eq!(tally.rejections as usize, no.len());
        assert_eq!(proof.verify(&trust, &item.epoch, &VERIFIER), Ok(outcome));
        assert_eq!(proof.clearance(&live), clearance);

        // Not even a node's receipt makes an approval of it.
        let (body, claimed) = (&proof.open.body, Outcome::Approved);
        let message =
            proof::Certificate::receipt_message(body, &item.epoch, proof.opened_ms, claimed);
        (proof.outcome, proof.receipt) = (claimed, Endorsement::new(key('#'), &message));
        assert_eq!(proof.verify(&trust, &item.epoch, &VERIFIER).is_ok(), outcome == claimed);
    }
}

fn vault() -> Shard {
    let rules = ["small=2 of x,y", "large=2 of x,y; 1 of a,b except opener"];
    Shard::with(Limits::default(), ruled("abcxy", &rules))
}

#[test]
fn an_open_must_name_a_rule_of_the_epoch_that_is_live_at_its_place_in_the_log() {
    let mut shard = vault();
    let rules = vec!["small".parse().unwrap(), "large".parse().unwrap()];
    for rule in ["", "huge"] {
        let refusal = Refusal::WrongRule { epoch: 1, rules: rules.clone() };
        assert_eq!(open(&mut shard, 'a', rule), Err(refusal));
    }
    let late = opening(&mut shard, 'a', "large", "");
    let rotation = shard.propose('a', config("abc", 2)).unwrap();
    shard.approve(&rotation, "a");
    shard.log_in_flight(&[rotation.vote('b', Choice::Approve), Request::Open(late.clone().into())]);
    assert_eq!(shard.submit_open(&late), Err(Refusal::WrongRule { epoch: 2, rules: Vec::new() }));
}

#[test]
fn a_reference_gives_its_decision_only_to_an_open_under_the_same_rule() {
    let mut shard = vault();
    let [first, other, same] =
        ["small", "large", "small"].map(|it| opening(&mut shard, 'a', it, "w"));
    let id = shard.submit_open(&first).unwrap().id;
    assert_eq!(shard.submit_open(&other), Err(Refusal::ReferenceTaken { id: id.into() }));
    shard.rotate(config("abc", 2));
    let again = shard.run(Request::Open(same.into()));
    assert!(matches!(again, Ok(Reply::Opened(it)) if it.id == Some(id.into())));
}

#[test]
fn a_free_reference_has_one_spelling_and_a_stored_one_is_found_as_it_was_written() {
    let mut shard = Shard::of_format(6, Limits::default(), config("abc", 2));
    let open = |shard: &mut Shard, reference| {
        let open = opening(shard, 'a', "", reference);
        let Reply::Opened(opened) = shard.run(Request::Open(open.into()))? else { panic!() };
        Ok(opened.id)
    };
    let stored = open(&mut shard, "cafe\u{301}-1").unwrap();
    shard.format = quorate_shard::state::FORMAT;
    assert_eq!(open(&mut shard, "cafe\u{301}-1"), Ok(stored));
    for (composed, other) in [
        ("caf\u{e9}-2", "cafe\u{301}-2"),
        ("\u{d55c}", "\u{1112}\u{1161}\u{11ab}"),
        ("K", "\u{212a}"),
        ("caf\u{e9}-3", "caf\u{e9}\u{fe0f}-3"),
        ("Acme\u{2122}", "Acme\u{2122}\u{fe0f}"),
        ("\u{441}\u{447}", "\u{441}\u{200c}\u{447}"),
        ("\u{8acb}\u{6c42}", "\u{8acb}\u{200d}\u{6c42}"),
        ("w-4", "w-4\u{2800}"),
    ] {
        assert!(open(&mut shard, composed).is_ok());
        assert!(matches!(open(&mut shard, other), Err(Refusal::Invalid { .. })), "{other:?}");
    }
}

#[test]
fn no_payload_passes_for_another_under_a_rule() {
    let wanted = Payload(b"pay 40,000".to_vec().into());
    let digest = quorate_crypto::Hash::of(&wanted.0);
    let twin = Payload([&digest.0[..16], b"large"].concat().into());
    let plain = (config("abc", 2), "", twin);
    let under_a_rule = (ruled("abc", &["large=3 of a,b,c"]), "large", wanted);
    for [first, second] in [[&plain, &under_a_rule], [&under_a_rule, &plain]] {
        let mut shard = Shard::with(Limits::default(), first.0.clone());
        let [taker, rival] = [first, second].map(|(_, rule, payload)| {
            let body = opening(&mut shard, 'a', rule, "w").body;
            Open { payload: payload.clone(), ..body }.sign(key('a'))
        });
        let taken = Refusal::ReferenceTaken { id: shard.submit_open(&taker).unwrap().id.into() };
        shard.rotate(second.0.clone());
        assert_eq!(shard.run(Request::Open(rival.into())), Err(taken));
    }
}

#[test]
fn only_those_who_have_a_vote_under_its_rule_are_asked() {
    let mut shard = vault();
    let notices = |shard: &mut Shard, after| {
        let asked = Request::Notices(Subscription { after, ..Subscription::default() }.into());
        let Some(Ok(Reply::Notices(page))) = shard.answer(&asked) else { panic!("no notices") };
        page
    };
    let start = notices(&mut shard, None).cursor;
    open(&mut shard, 'a', "large").unwrap();
    let told = notices(&mut shard, Some(start)).news.remove(0).to;
    assert_eq!(told, Vec::from_iter("bxy".chars().map(|who| key(who).public_key())));
    let is_asked = |who: &char| {
        let topic = Topic::Inbox { key: key(*who).public_key(), shard: 0 };
        let page = shard.run(Request::Pending { topic, after: None, limit: 9 });
        matches!(page, Ok(Reply::Items(it)) if it.decisions.len() == 1)
    };
    assert_eq!(String::from_iter("abcxy".chars().filter(is_asked)), "bxy");
}

#[test]
fn a_seat_without_weight_that_could_block_every_rule_freezes_by_its_report() {
    let mut shard = vault();
    let live = shard.live();
    for (by, freezes) in [('a', false), ('x', true)] {
        let report = Report::sign(&live, key('y').public_key(), key(by));
        shard.run(Request::Report(report.into())).unwrap();
        assert_eq!(shard.live().config().frozen, freezes);
    }
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()), Ok(shard.live()));
}
