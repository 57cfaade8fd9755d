//! Reports through the Rust library, on real nodes, as payers and watches see them.

use crate::desk::{Desk, treasury};
use quorate_client::{Client, ClusterFile, Options, terms};
use quorate_crypto::SecretKey;
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::*;

const PAY: &str =
    "quorate executor --committee treasury --state state.db --once --from-start -- tee -a paid";

fn key(desk: &Desk, who: &str) -> SecretKey {
    quorate_keys::read_secret_key(desk.path(&format!("{who}.key")), || {
        unreachable!("it has no passphrase")
    })
    .unwrap()
}

fn paid(desk: &Desk) -> String {
    desk.run(&format!("touch paid; {PAY}"));
    desk.read("paid")
}

#[tokio::test]
async fn two_reports_hold_every_payment_and_the_thaw_that_revokes_pays_only_the_honest_one() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2");
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|who| key(&desk, who));
    let (committee, stolen) = ("treasury".parse().unwrap(), carol.public_key());
    assert_eq!(paid(&desk), "");
    let theft = desk.id("quorate decision open treasury theft --approve -k carol.key -k alice.key");
    let rent = desk.id("quorate decision open treasury rent --approve -k alice.key -k bob.key");

    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let client = Client::new(&file, Options::default()).unwrap();
    let events = async |after| {
        let asked = Request::Events { topic: Topic::Committee(committee), after, wait_ms: 0 };
        let Ok(Reply::Events(page)) = client.call(asked).await.answer else { panic!("no page") };
        page
    };
    let (live, cursor) = (client.committee(committee).await.unwrap(), events(None).await.cursor);
    let report = |by| client.report(Report::sign(&live.epoch, stolen, by));
    assert!(!report(&alice).await.unwrap().epoch.config().frozen);
    let frozen = report(&bob).await.unwrap().epoch;
    let reported = |by: &SecretKey| Change::Reported { stolen, reporter: by.public_key() };
    let changes = Vec::from_iter(events(Some(cursor)).await.events.iter().map(|it| it.change));
    assert_eq!(changes, [reported(&alice), reported(&bob), Change::EpochActivated]);
    assert_eq!(paid(&desk), "");

    let enact = async |next: Epoch| {
        let (next, proposer, terms) = (next.into(), alice.public_key(), terms(&live, 600_000));
        client
            .enact(Approved::by(Proposal { next, proposer, terms }.sign(&alice), [&alice, &bob]))
            .await
    };
    let mut config = live.epoch.config().clone();
    let bare =
        Epoch::new(frozen.network(), committee, frozen.genesis(), 3, frozen.hash(), config.clone());
    assert_eq!(
        enact(bare.unwrap()).await,
        Err(Refusal::Reported { keys: vec![stolen.into()] }.into())
    );
    config.members.retain(|member| member.key != stolen);
    config.revoke(stolen);
    assert_eq!(
        enact(frozen.settling(config, None).unwrap()).await.unwrap().outcome,
        Outcome::Executed
    );
    let paid = paid(&desk);
    assert!(paid.contains(&rent) && !paid.contains(&theft), "{paid}");
}
