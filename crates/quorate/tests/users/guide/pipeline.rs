//! The guide's withdrawal pipeline, with its own scripts, while every part of it is killed at random.

use crate::desk::Desk;
use futures_util::future::join_all;
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::{Failure, Open, Payload};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

const GUIDE: &str = include_str!("../../../../../docs/guide.md");
const WITHDRAWALS: usize = 5000;
/// The service records its progress after so many, and opens them all again if it dies before.
const BATCH: usize = 50;
/// Each kills every part once, and lets the service go a little further.
const ROUNDS: usize = 5;
const PATIENCE: Duration = Duration::from_secs(300);
/// With this variable set, the test's own program is the service.
const AS_SERVICE: &str = "QUORATE_TEST_SERVICE";

/// What the guide writes to this file.
fn script(name: &str) -> String {
    let text = GUIDE.split_once(&format!("$ cat > {name} <<'EOF'\n")).expect(name).1;
    let lines = text.lines().take_while(|line| *line != "> EOF");
    lines.map(|line| format!("{}\n", &line[2..])).collect()
}

fn number_in(file: impl AsRef<std::path::Path>) -> usize {
    fs::read_to_string(file).map_or(0, |text| text.parse().unwrap())
}

/// Opens withdrawals up to the number in `due`. Whatever it is unsure of, it signs anew.
async fn serve() {
    let key = quorate_keys::read_secret_key("service.key", quorate_keys::no_passphrase).unwrap();
    let client =
        Client::new(&ClusterFile::load("net/cluster.toml").unwrap(), Options::default()).unwrap();
    let open_batch = async |first: usize| {
        let view = client.committee("withdrawals".parse().unwrap()).await?;
        let open = |number: usize| {
            let open = Open {
                committee: view.epoch.committee(),
                genesis: view.epoch.genesis(),
                opener: key.public_key(),
                terms: quorate_client::terms(&view, 3_600_000),
                payload: Payload(
                    format!(r#"{{"to": "acme", "amount": {}}}"#, 1 + number % 1000).into(),
                ),
                reference: Some(format!("w-{number}").parse().unwrap()),
                rule: None,
            };
            client.open(open.sign(&key))
        };
        join_all((first..first + BATCH).map(open)).await.into_iter().try_for_each(|it| it.map(drop))
    };
    // Its record is one batch behind, so every start opens some again, wherever the kill fell.
    let mut next = number_in("opened").saturating_sub(BATCH);
    loop {
        let opened: Result<(), Failure> = open_batch(next).await;
        if opened.is_ok() {
            next += BATCH;
            fs::write("opened.new", next.to_string()).unwrap();
            fs::rename("opened.new", "opened").unwrap();
        }
        while opened.is_ok() && next >= number_in("due") {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// A process that is killed when it is dropped.
struct Part(Child);

impl Part {
    fn start(desk: &Desk, command: &str) -> Self {
        let mut shell = desk.shell(&format!("exec {command} 2>> notes"));
        Self(shell.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn one_reference_is_paid_in_each_committee_that_approves_it() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &["risk"]);
    desk.write("pay.sh", script("pay.sh"));
    for vault in ["acme", "globex"] {
        desk.json(&format!("quorate committee found {vault} risk.pub --threshold 1 -k risk.key"));
        desk.json(&format!(
            "quorate decision open {vault} pay --reference w-1 --approve -k risk.key"
        ));
    }
    desk.ok("quorate executor --state payer.db --once --from-start --long-lived -- sh pay.sh");
    desk.ok("test $(cat paid-* | sort -u | wc -l) = 2");
}

#[test]
fn each_withdrawal_is_paid_once_although_every_part_is_killed_at_random() {
    if env::var_os(AS_SERVICE).is_some() {
        return tokio::runtime::Runtime::new().unwrap().block_on(serve());
    }
    let desk =
        Desk::with_cluster("--nodes 3 --replicas 3 --shards 1", &["service", "risk", "limits"]);
    desk.json("quorate committee found withdrawals service.pub risk.pub limits.pub --weight service=0 --threshold 2 -k service.key -k risk.key -k limits.key");
    ["limit.sh", "pay.sh"].iter().for_each(|name| desk.write(name, script(name)));
    let (program, test) = (env::current_exe().unwrap(), thread::current());
    let commands = [
        format!("env {AS_SERVICE}=1 '{}' --exact {}", program.display(), test.name().unwrap()),
        "quorate signer -k risk.key --long-lived -- sh limit.sh".into(),
        "quorate signer -k limits.key --long-lived -- sh limit.sh".into(),
        desk.asked("quorate executor --committee withdrawals --state payer.json --long-lived -- sh -c 'tee given.$$ | sh pay.sh'").into(),
    ];
    let files = |start: &'static str| {
        let names = fs::read_dir(desk.path(""))
            .unwrap()
            .map(|it| it.unwrap().file_name().into_string().unwrap());
        names.filter(move |name| name.starts_with(start))
    };
    let (began, cluster) = (Instant::now(), desk.cluster());
    let until = |what: &str, holds: &dyn Fn() -> bool| {
        while !holds() {
            assert!(
                began.elapsed() < PATIENCE,
                "it never happened that {what}:\n{}",
                desk.read("notes")
            );
            thread::sleep(Duration::from_millis(5));
        }
    };

    let (mut rng, mut due) = (StdRng::seed_from_u64(1), 0);
    let mut parts = commands.each_ref().map(|it| Some(Part::start(&desk, it)));
    for _ in 0..ROUNDS {
        // The last victim is the whole fleet.
        let mut victims = Vec::from_iter(0..=parts.len());
        victims.shuffle(&mut rng);
        for victim in &victims {
            let before = due;
            due += WITHDRAWALS / ROUNDS / victims.len();
            desk.write("due.new", due.to_string());
            fs::rename(desk.path("due.new"), desk.path("due")).unwrap();
            until("the service goes on", &|| number_in(desk.path("opened")) > before);
            thread::sleep(Duration::from_millis(rng.random_range(0..100)));
            if let Some(part) = parts.get_mut(*victim) {
                part.take();
                *part = Some(Part::start(&desk, &commands[*victim]));
            } else {
                cluster.ids().into_iter().for_each(|node| cluster.kill(node).unwrap());
                cluster.start_all().unwrap();
            }
        }
    }
    until("all are paid", &|| files("paid-").count() >= WITHDRAWALS);
    drop(parts);
    desk.ok("quorate executor --committee withdrawals --state payer.json --once -- sh -c 'tee -a given.last | sh pay.sh'");

    // The script would hide a second approval, so this looks at all that it was given.
    let mut approvals = BTreeMap::<String, BTreeSet<String>>::new();
    for text in files("given.").map(|name| desk.read(&name)) {
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let line: Value = line.parse().unwrap();
            let [reference, id] =
                ["reference", "id"].map(|it| line[it].as_str().unwrap().to_owned());
            approvals.entry(reference).or_default().insert(id);
        }
    }
    assert_eq!((approvals.len(), files("paid-").count()), (WITHDRAWALS, WITHDRAWALS));
    for reference in (0..WITHDRAWALS).map(|number| format!("w-{number}")) {
        let paid = desk.read(&format!("paid-withdrawals:{reference}"));
        assert!(
            approvals[&reference].iter().eq(paid.lines()),
            "{reference}: {:?}",
            approvals[&reference]
        );
    }
    let decisions = desk.json("quorate decision list withdrawals --all")["decisions"].take();
    assert_eq!(decisions.as_array().unwrap().len(), WITHDRAWALS);
}
