//! Signatures with an envelope are kept whole, and paid for.

use crate::shard::{Shard, config, key};
use quorate_crypto::{Algorithm, Batch, SecretKey, Signature};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;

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
    let epoch = Epoch::first(shard.live().network(), "people".parse().unwrap(), config).unwrap();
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
