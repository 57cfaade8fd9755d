//! What is left unsaid, or is only partly there, is read in the way that pays nothing.

use crate::desk::{ONE_NODE, treasury};
use quorate_client::{Client, ClusterFile};

const QUORUM: &str = "--approve -k alice.key -k bob.key";

#[test]
fn a_committees_file_does_not_thaw_it() {
    let desk = treasury(ONE_NODE);
    let id = desk.id(&format!("quorate decision open treasury doubtful {QUORUM}"));
    desk.json(&format!("quorate rotation propose treasury --freeze {QUORUM}"));
    let file = "threshold = 2\nmembers = [{name = 'alice', key = 'alice.pub'}, {name = 'bob', key = 'bob.pub'}]";
    let propose = format!("quorate rotation propose treasury --file kept.toml {QUORUM}");
    let wait = format!("quorate decision wait treasury {id}");

    desk.write("kept.toml", file);
    desk.json(&format!("{propose} --revoke carol.pub"));
    desk.exits(11, &wait, "frozen");

    desk.write("kept.toml", format!("frozen = false\n{file}"));
    desk.exits(2, &format!("{propose} -y"), "pass --unfreeze");
    desk.json(&format!("{propose} --unfreeze"));
    desk.ok(&wait);
}

#[test]
fn a_first_page_is_not_taken_for_the_whole_chain() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury theft --approve -k carol.key -k alice.key");
    desk.ok(&format!("quorate decision certificate treasury {id} --out proof.json"));
    desk.ok("cp -r home gate");
    desk.json(&format!("quorate rotation propose treasury --revoke carol.pub {QUORUM}"));
    let page = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
        let client = Client::new(&file, Default::default()).unwrap();
        client.chain_page("treasury".parse().unwrap(), 1, 1).await.unwrap()
    });
    desk.write("page.json", serde_json::to_vec(&page).unwrap());
    let gate = "QUORATE_HOME=gate quorate verify --approved";
    desk.exits(7, &format!("{gate} page.json proof.json"), "only a first page");
    desk.exits(1, "quorate committee prove page.json", "only a first page");

    desk.ok("quorate committee history treasury --out chain.json");
    desk.exits(11, &format!("{gate} chain.json proof.json"), "revoked");
}
