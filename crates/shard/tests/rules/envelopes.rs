//! Signatures with an envelope are kept whole, and paid for.

use crate::shard::{Item, Shard, config, key};
use quorate_crypto::{Algorithm, Batch, SecretKey, Signature};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::FORMAT;

fn batched(by: char, message: &[u8]) -> Signature {
    let batch = Batch::new([message; 4096]).unwrap();
    batch.signature_for(0, &key(by).sign(&batch.message()))
}

#[test]
fn envelopes_count_towards_a_shards_memory() {
    let bytes_after = |sign: fn(char, &[u8]) -> Signature| {
        let mut shard = Shard::new("abc", 2);
        let (live, item) = (shard.live(), shard.propose('a', config("ab", 2)).unwrap());
        let Request::Vote(vote) = item.vote('a', Choice::Approve) else { unreachable!() };
        shard.run(Request::Vote(Vote { signature: sign('a', &vote.message()), ..vote })).unwrap();
        let report = Report::sign(&live, key('m').public_key(), key('b'));
        let signature = sign('b', &report.message());
        shard.run(Request::Report(Report { signature, ..report }.into())).unwrap();
        shard.state.bytes()
    };
    let added = bytes_after(batched) - bytes_after(|by, message| key(by).sign(message));
    assert_eq!(added, 2 * (1 + 3 * 8 + 12 * 32));
}

#[test]
fn every_kind_of_key_shares_an_entry_and_a_wallets_open_is_kept_once() {
    let keys = Algorithm::ALL.map(|it| SecretKey::from_bytes(it, &[it as u8; 32]).unwrap());
    let member = |key: &SecretKey| {
        Member::voter(key.public_key().algorithm().name().parse().unwrap(), key.public_key())
    };
    let mut shard = Shard::new("a", 1);
    let config = Config::new(keys.iter().map(member).collect(), 4);
    let epoch = shard.first_epoch("people".parse().unwrap(), config);
    shard.run(Request::Found(Link::found(epoch.clone(), &keys).into())).unwrap();
    shard.name = epoch.committee();
    let opens = keys
        .each_ref()
        .map(|key| Open { opener: key.public_key(), ..shard.opening('a').body }.sign(key));
    shard.run_together(opens.clone().map(|it| Request::Open(it.into())).into());
    let votes = opens
        .iter()
        .flat_map(|it| keys.iter().map(|key| it.body.vote(&epoch, Choice::Approve, key)));
    shard.run_together(votes.map(Request::Vote).collect());
    for open in opens {
        let item = shard.submit_open(&open).unwrap();
        let certificate = shard.certificate(&item);
        let verdict = certificate.verify(&shard.trust(), &epoch, &Default::default());
        assert_eq!((verdict, &certificate.open), (Ok(Outcome::Approved), &open));
        let are_bare = certificate.approvals.iter().map(|by| by.signature.is_bare());
        assert_eq!(Vec::from_iter(are_bare), [true, true, false, true]);
    }
}

/// A committee of `a` and a wallet, who must both approve.
fn with_a_wallet(format: u8) -> (Shard, SecretKey) {
    let wallet = SecretKey::from_bytes(Algorithm::Ethereum, &[4; 32]).unwrap();
    let mut shard = Shard::of_format(format, Limits::default(), config("a", 1));
    let members = [("a", key('a')), ("walt", &wallet)]
        .map(|(name, key)| Member::voter(name.parse().unwrap(), key.public_key()));
    let config = Config::new(members.into(), 2);
    let epoch = shard.first_epoch("people".parse().unwrap(), config);
    shard.name = epoch.committee();
    shard.run(Request::Found(Link::found(epoch, [key('a'), &wallet]).into())).unwrap();
    (shard, wallet)
}

fn open_as(shard: &mut Shard, by: &SecretKey, payload: &str) -> Result<(Open, Item), Refusal> {
    let (opener, payload) = (by.public_key(), Payload(payload.as_bytes().to_vec().into()));
    let open = Open { opener, payload, ..shard.opening('a').body }.sign(by);
    shard.submit_open(&open).map(|item| (open.body, item))
}

fn vote_as(shard: &mut Shard, by: &SecretKey, on: &Open, choice: Choice) -> Result<Reply, Refusal> {
    let vote = on.vote(&shard.live(), choice, by);
    shard.run(Request::Vote(vote))
}

#[test]
fn a_wallet_neither_opens_nor_approves_text_that_it_may_not_show() {
    let (mut shard, wallet) = with_a_wallet(FORMAT);
    for text in ["pay 1\u{200c}", "pay 1\u{200d}", "pay 1\u{e0030}", "1\u{fe0f}0", "\u{2800}"] {
        let own = open_as(&mut shard, &wallet, text).err();
        assert!(matches!(own, Some(Refusal::Invalid { .. })), "{text:?}: {own:?}");
        let (open, item) = open_as(&mut shard, key('a'), text).unwrap();
        vote_as(&mut shard, key('a'), &open, Choice::Approve).unwrap();
        let approval = vote_as(&mut shard, &wallet, &open, Choice::Approve);
        assert!(matches!(approval, Err(Refusal::OnHold { .. })), "{text:?}: {approval:?}");
        vote_as(&mut shard, &wallet, &open, Choice::Reject).unwrap();
        assert_eq!(shard.certificate(&item).outcome, Outcome::Rejected);
    }
    // The last two are displayed in hex.
    for text in ["pay \u{8acb}\u{6c42} 1\u{20ac}\n", "0x1\u{200d}", "\0\u{200d}"] {
        let (open, _) = open_as(&mut shard, &wallet, text).unwrap();
        vote_as(&mut shard, &wallet, &open, Choice::Approve).unwrap();
    }
}

#[test]
fn what_a_wallet_signed_before_level_7_stands_and_verifies() {
    let (mut shard, wallet) = with_a_wallet(6);
    let (open, item) = open_as(&mut shard, &wallet, "pay 1\u{200d}").unwrap();
    vote_as(&mut shard, &wallet, &open, Choice::Approve).unwrap();
    shard.format = FORMAT;
    vote_as(&mut shard, key('a'), &open, Choice::Approve).unwrap();
    vote_as(&mut shard, &wallet, &open, Choice::Approve).unwrap();
    shard.submit_open(&open.sign(&wallet)).unwrap();
    let verdict =
        shard.certificate(&item).verify(&shard.trust(), &shard.live(), &Default::default());
    assert_eq!(verdict, Ok(Outcome::Approved));
}
