//! Each command that has `--out` runs online in one network and by file in its twin. Both must end alike.

use crate::desk::{Desk, ONE_NODE};
use quorate_protocol::GenerationId;
use serde_json::Value;

const PEOPLE: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

struct Twins([Desk; 2]);

impl Twins {
    fn new(cluster: &str) -> Self {
        let [online, by_file] = [(); 2].map(|()| Desk::with_cluster(cluster, &PEOPLE));
        by_file.ok(&format!("cp {0}/?.key {0}/?.pub .", online.path("").display()));
        Self([online, by_file])
    }

    /// `ID` in `command` stands for the last that [`Self::start`] made. `state` prints what must agree.
    #[track_caller]
    fn run(&self, code: i32, command: &str, signers: &str, state: &str) -> [Value; 2] {
        let keys = String::from_iter(signers.split(' ').map(|it| format!("-k {it}.key ")));
        let command = format!("quorate {}", command.replace("ID", "$(cat id)"));
        let ways = [
            format!("{command} {keys} -y"),
            format!(
                "rm -f f.json; {command} --out f.json >&2 && quorate sign f.json {keys} -y >&2 && quorate submit f.json"
            ),
        ];
        let results = [0, 1].map(|way| {
            let output = self.0[way].shell(&format!("{} --json", ways[way])).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(code), "`{}`: {said}", ways[way]);
            serde_json::from_slice(&output.stdout).unwrap_or_default()
        });
        let [online, by_file] =
            self.0.each_ref().map(|it| without_ids(it.json(&state.replace("ID", "$(cat id)"))));
        assert_eq!(online, by_file, "after `{command}`");
        results
    }

    #[track_caller]
    fn start(&self, command: &str, signers: &str) {
        for (desk, result) in self.0.iter().zip(self.run(0, command, signers, VAULT)) {
            desk.write("id", result["id"].as_str().unwrap());
        }
    }
}

/// Leaves out what depends on a network's id, a nonce or the time.
fn without_ids(json: Value) -> Value {
    let differs = |field: &str| {
        field.ends_with("_ms")
            && !field.contains("delay")
            && !field.contains("life")
            && !field.contains("retention")
            || ["hash", "signature", "nonce", "generation", "receipt", "roster"]
                .iter()
                .any(|it| field.contains(it))
            || ["id", "network", "genesis", "parent", "salt", "served_by", "checksum"]
                .contains(&field)
    };
    match json {
        Value::Object(fields) => Value::from_iter(
            fields
                .into_iter()
                .filter(|it| !differs(&it.0))
                .map(|(field, it)| (field, without_ids(it))),
        ),
        Value::Array(items) => {
            let mut items = Vec::from_iter(items.into_iter().map(without_ids));
            items.sort_by_key(Value::to_string);
            items.into()
        }
        Value::String(key) if key.parse().is_ok_and(|it| GenerationId::of_stamp(&it).is_some()) => {
            "a stamp".into()
        }
        other => other,
    }
}

const VAULT: &str = "quorate committee show vault";
const DECISION: &str = "quorate decision show vault ID";
const PROPOSAL: &str = "quorate rotation show vault ID";

#[test]
fn foundings_decisions_and_rotations_end_alike() {
    let twins = Twins::new(ONE_NODE);
    twins.run(0, "committee found vault a.pub b.pub c.pub --threshold 2", "a b c", VAULT);
    for (vote, signers) in [("approve", "a b"), ("reject", "a b"), ("withdraw", "a")] {
        twins.start(&format!("decision open vault {vote}"), "a");
        twins.run(0, &format!("decision {vote} vault ID"), signers, DECISION);
    }
    for (vote, signers) in [("reject", "b c"), ("withdraw", "a"), ("approve", "a b c")] {
        twins.start("rotation propose vault --add d.pub --rotation-delay 2d", "a");
        twins.run(0, &format!("rotation {vote} vault ID"), signers, PROPOSAL);
    }
    twins.run(0, "rotation consent vault ID", "d", VAULT);
    twins.start("rotation propose vault --threshold 3", "a");
    twins.run(0, "rotation approve vault ID", "a b c", PROPOSAL);
    twins.run(0, "rotation veto vault ID", "d", PROPOSAL);
    twins.run(0, "rotation veto vault --all", "b c", PROPOSAL);
}

#[test]
fn retirements_end_alike() {
    let twins = Twins::new(ONE_NODE);
    let all = "quorate committee list";
    twins.run(0, "committee found vault a.pub b.pub c.pub d.pub --threshold 2", "a b c d", all);
    twins.run(0, "committee found other a.pub b.pub c.pub f.pub --threshold 2", "a b c f", all);
    twins.run(0, "key replace d.pub e.pub", "a b c e", all);
    twins.run(0, "key revoke d.pub", "a b c", all);
    twins.run(10, "key revoke e.pub --freeze", "a", VAULT);
    twins.run(0, "key revoke f.pub", "a b c", all);
}

#[test]
fn orders_end_alike() {
    let twins = Twins::new("--nodes 4 --replicas 3 --shards 1");
    let order = |code, order: &str, state: &str| {
        twins.run(
            code,
            &format!("fleet {order} --timeout 60s"),
            "net/fleet/operator",
            &format!("quorate fleet {state}"),
        )
    };
    order(0, "limits open_per_member=77", "limits");
    order(0, "retention 30d", "retention");
    order(0, "drain 3 --for 1h", "limits");
    order(3, "write-off 3", "limits");
    order(0, "remove 3", "limits");
}
