//! A founding counts only in the generation that it names.

use crate::restores::restore;
use crate::shard::*;
use quorate_protocol::*;
use quorate_shard::state::Command;

/// A founding of `vault` by a client of 0.10.0, or with no generation by one of 0.9.0.
fn founding(shard: &Shard, generation_id: Option<GenerationId>) -> Request {
    let name = "vault".parse().unwrap();
    let epoch = Epoch::first_in(generation_id, shard.charter.network(), name, config("a", 1));
    Request::Found(Link::found(epoch.unwrap(), [key('a')]).into())
}

fn stamped(shard: &Shard) -> Request {
    founding(shard, Some(shard.state.generation_id()))
}

fn at_level(level: u8) -> Shard {
    Shard::of_format(level, Limits::default(), config("a", 1))
}

fn finish_upgrade(shard: &mut Shard) {
    shard.format = 8;
    shard.command(Command::Tick);
}

/// As a leader of 0.10.0 logs it, which takes a stamp at level 7 too.
fn log_founding(shard: &mut Shard, founding: &Request) {
    let Request::Found(link) = founding else { panic!() };
    shard.command(Command::Found(link.clone()));
}

fn has_vault(shard: &mut Shard) -> bool {
    shard.run(Request::Committee { committee: "vault".parse().unwrap() }).is_ok()
}

fn lacks_its_stamp(answer: Result<Reply, Refusal>) -> bool {
    answer.is_err_and(|it| it.to_string().contains("must name one generation"))
}

#[test]
fn a_founding_lapses_with_its_generation() {
    for mut shard in [7, 8].map(at_level) {
        let old = stamped(&shard);
        shard.lose_power();
        assert_eq!(shard.run(old), Err(Refusal::Interrupted));
        assert!(!has_vault(&mut shard));
        finish_upgrade(&mut shard);
        shard.run(stamped(&shard)).unwrap();
    }
}

#[test]
fn a_retry_gets_its_first_result_in_a_later_generation_and_at_a_later_level() {
    for is_stamped in [true, false] {
        let mut shard = at_level(7);
        let request = if is_stamped { stamped(&shard) } else { founding(&shard, None) };
        log_founding(&mut shard, &request);
        let Ok(Reply::Committee(first)) = shard.run(request.clone()) else { panic!() };
        shard.format = 8;
        shard.lose_power();
        let Ok(Reply::Committee(again)) = shard.run(request) else { panic!() };
        assert_eq!(again.epoch, first.epoch);
    }
}

#[test]
fn one_that_names_no_generation_is_refused_from_level_8_and_after_a_loss() {
    let mut shard = at_level(8);
    assert!(lacks_its_stamp(shard.run(founding(&shard, None))));

    let mut shard = at_level(7);
    restore(&mut shard, 1000);
    shard.command(Command::CloseProving);
    assert!(lacks_its_stamp(shard.run(founding(&shard, None))));
    let request = stamped(&shard);
    assert!(matches!(shard.run(request.clone()), Err(Refusal::OnHold { .. })));
    assert!(!has_vault(&mut shard), "a payer of 0.9.0 would take its stamp for a revoked key");
    finish_upgrade(&mut shard);
    shard.run(request).unwrap();
}

#[test]
fn so_is_one_that_names_two() {
    let mut shard = at_level(8);
    let revoked = [shard.state.generation_id(), GenerationId([7; 16])].map(GenerationId::stamp);
    let config = Config { revoked: revoked.into(), ..config("a", 1) };
    let epoch = Epoch::first(shard.charter.network(), "vault".parse().unwrap(), config).unwrap();
    assert!(lacks_its_stamp(shard.run(Request::Found(Link::found(epoch, [key('a')]).into()))));
}

/// A replica of 0.9.0 applies whatever founding its leader has logged, so at level 7 every replica must.
#[test]
fn replicas_read_the_stamp_only_from_level_8() {
    for (level, is_applied) in [(7, true), (8, false)] {
        let mut shard = at_level(level);
        let Request::Found(link) = founding(&shard, Some(GenerationId([7; 16]))) else { panic!() };
        shard.command(Command::Found(link));
        assert_eq!(has_vault(&mut shard), is_applied);
    }
}

/// The payers of 0.9.0 hold such a key's approvals only in a committee that has no stamp.
#[test]
fn at_level_7_no_key_leaves_a_stamped_committee_in_a_freeze_unless_it_is_revoked() {
    for is_stamped in [true, false] {
        let mut shard = at_level(7);
        shard.name = "vault".parse().unwrap();
        let id = is_stamped.then(|| shard.state.generation_id());
        let epoch = Epoch::first_in(id, shard.charter.network(), shard.name, config("abc", 2));
        let link = Link::found(epoch.unwrap(), "abc".chars().map(key));
        log_founding(&mut shard, &Request::Found(link.into()));
        shard.rotate(Config { frozen: true, ..config("abc", 2) });

        let mut next = Config { frozen: true, ..config("ab", 2) };
        assert_eq!(shard.propose('a', next.clone()).is_err(), is_stamped);
        let live = shard.live();
        let (Request::Propose(proposal), item) = shard.proposing(&live, 'a', next.clone()) else {
            panic!()
        };
        let approval = |by| match item.vote(by, Choice::Approve) {
            Request::Vote(vote) => vote.endorsement(),
            _ => unreachable!(),
        };
        let approved = Approved { proposal: *proposal, approvals: ['a', 'b'].map(approval).into() };
        assert_eq!(shard.run(Request::Enact(approved.into())).is_err(), is_stamped);
        next.revoke(key('c').public_key());
        shard.rotate(next);
    }
}
