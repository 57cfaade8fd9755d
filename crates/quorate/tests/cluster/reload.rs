//! SIGHUP, as the manual uses it.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::LocalCluster;
use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

impl Network {
    /// Signals the only node, and waits until its log says `outcome` once more.
    fn reload(&self, outcome: &str) {
        let before = self.log(0).matches(outcome).count();
        run("kill", &["-HUP", &self.cluster.pid(0).unwrap().to_string()], self.dir.path());
        until(outcome, || self.log(0).matches(outcome).count() > before);
    }
}

/// A command that runs until it is dropped.
struct Daemon(Child);

impl Daemon {
    fn start(network: &Network, args: &[&str]) -> Self {
        let child = Command::new(BINARY)
            .args(args)
            .envs([("QUORATE_HOME", "home"), ("QUORATE_CLUSTER", "copy/cluster.toml")])
            .current_dir(network.dir.path())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .spawn();
        Self(child.unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn the_token_and_the_authority_are_replaced_under_load_and_no_request_fails() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    fs::write(root.join("fleet.toml"), fleet_file("replicas = 1\nshards = 2", 1)).unwrap();
    // The second network is never started, and only lends its credentials.
    for out in ["old", "new"] {
        run(BINARY, &["cluster", "found", "fleet.toml", "--out", out], &root);
    }
    run("cp", &["-R", "old/machines/127.0.0.1", "copy"], &root);
    let network =
        Network::of(LocalCluster::open(BINARY.as_ref(), &root.join("copy")).unwrap(), dir);
    network.heal();
    let (pid, mut committees) = (network.cluster.pid(0), network.found_committees());

    let quorate =
        |line: &str| network.quorate(&format!("{line} --cluster copy/cluster.toml --yes"));
    quorate("key generate auto.key");
    quorate("committee found auto auto.pub --threshold 1 --key auto.key");
    network.quorate(
        "executor --state state --committee auto --once --cluster copy/cluster.toml -- true",
    );
    let daemons = [
        Daemon::start(&network, &["signer", "--key", "auto.key", "--", "echo", "approve"]),
        Daemon::start(
            &network,
            &["executor", "--state", "state", "--committee", "auto", "--", "tee", "-a", "done"],
        ),
    ];
    let assert_carried_out = || {
        let opened = quorate("decision open --no-reference auto pay --key auto.key --json");
        let id = serde_json::from_str::<serde_json::Value>(&opened).unwrap()["id"].take();
        let done = || fs::read_to_string(root.join("done")).unwrap_or_default();
        until("it is approved and executed", || done().contains(id.as_str().unwrap()));
    };
    assert_carried_out();

    // Clients read the same files as the node, and present the first token.
    let put = |name: &str, from: &[&str]| {
        let read = |out| fs::read_to_string(root.join(out).join("machines/127.0.0.1").join(name));
        let text: String = from.iter().map(|out| read(out).unwrap()).collect();
        quorate_node::private::write(&root.join("copy").join(name), &text).unwrap();
    };
    let steps: [&[(&str, &[&str])]; 3] = [
        &[("client.token", &["old", "new"]), ("ca.pem", &["old", "new"])],
        &[("client.token", &["new", "old"]), ("server.pem", &["new"]), ("server.key", &["new"])],
        &[("client.token", &["new"]), ("ca.pem", &["new"])],
    ];
    for step in steps {
        network.work_during(&mut committees, || {
            step.iter().for_each(|(name, from)| put(name, from));
            network.reload("reloaded the tokens");
            daemons
                .iter()
                .for_each(|it| drop(run("kill", &["-HUP", &it.0.id().to_string()], &root)));
        });
        assert_carried_out();
    }

    let mut stale = ClusterFile::load(network.cluster.cluster_file()).unwrap();
    stale.token_file = Some(root.join("old/client.token"));
    let options = Options { deadline: Duration::from_secs(1), ..Options::default() };
    let refusal = network.runtime.block_on(async {
        Client::new(&stale, options).unwrap().committee(committees[0].name()).await.unwrap_err()
    });
    assert!(refusal.to_string().contains("token"), "{refusal}");

    put("server.key", &["old"]);
    network.reload("the old credentials stay");
    network.work(&mut committees);
    assert_eq!(network.cluster.pid(0), pid);

    // The daemons' next connections need the new authority.
    put("server.key", &["new"]);
    network.kill([0]);
    network.heal();
    assert_carried_out();
}

#[test]
fn a_reload_that_fails_shows_in_the_metrics_until_one_succeeds() {
    let network = Network::up(1, 1);
    let path = network.cluster.node(0).unwrap().config;
    let sound = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("token_file = 'missing'\n{sound}")).unwrap();
    network.reload("cannot reload");
    assert_eq!(network.metric(0, "quorate_reload_failed"), Some(1.0));

    fs::write(&path, format!("heal_after = '5min'\n{sound}")).unwrap();
    network.reload("reloaded the tokens");
    assert_eq!(network.metric(0, "quorate_reload_failed"), Some(0.0));
    assert!(network.log(0).contains("heal_after"), "{}", network.log(0));
}

#[test]
fn a_certificate_that_is_not_valid_now_does_not_replace_a_working_one() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    fs::write(root.join("fleet.toml"), fleet_file("replicas = 1\nshards = 1", 1)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], &root);
    let machine = root.join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    for ([from, to], indent, why) in [
        ([2020, 2021], "\n", "has expired"),
        ([2020, 2021], "\n  ", "has expired"),
        ([2200, 2201], "\n", "is not valid yet"),
    ] {
        let key = rcgen::KeyPair::generate().unwrap();
        let mut wanted = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        [wanted.not_before, wanted.not_after] = [from, to].map(|it| rcgen::date_time_ymd(it, 1, 1));
        let pem = wanted.self_signed(&key).unwrap().pem().replace('\n', indent);
        fs::write(machine.join("server.pem"), pem.replace("  -", "-")).unwrap();
        fs::write(machine.join("server.key"), key.serialize_pem()).unwrap();
        network.reload(why);
        network.with_client(async |client| client.fleet().await.unwrap());
    }
}

#[test]
fn a_log_that_nobody_reads_costs_lines_and_no_answers() {
    let network = Network::up(1, 1);
    network.kill([0]);
    let config = network.data_dir(0).with_file_name("node.toml");
    let mut command = Command::new(BINARY);
    let node = command.args(["node", "--config"]).arg(config).stderr(Stdio::piped()).spawn();
    let node = Daemon(node.unwrap());
    let mut committees = network.found_committees();
    let signals = format!("for _ in $(seq 200); do kill -HUP {}; sleep 0.001; done", node.0.id());
    until("the pipe and the queue are full", || {
        run("sh", &["-c", &signals], network.dir.path());
        network.metric(0, "quorate_log_lines_dropped_total") > Some(0.0)
    });
    network.work(&mut committees);
}

#[test]
fn a_deleted_token_is_withdrawn_by_a_reload_that_fails() {
    let network = Network::up(1, 1);
    let (node, who) = (network.cluster.node(0).unwrap(), network.dir.path().join("who.toml"));
    let [kept, leaked] = ["kept-0123456789abcdef", "leaked-0123456789abcdef"];
    fs::write(&who, format!("[all]\nread = ['*']\ntokens = ['{kept}', '{leaked}']")).unwrap();
    let sound = fs::read_to_string(&node.config).unwrap();
    fs::write(&node.config, format!("credentials_file = {who:?}\n{sound}")).unwrap();
    network.reload("reloaded the tokens");
    let is_good = |token: &str| {
        let (user, url) = (format!(":{token}"), format!("{}/v1/network", node.http));
        std::process::Command::new("curl")
            .args(["-fsu", &user, &url])
            .output()
            .unwrap()
            .status
            .success()
    };
    assert_eq!([kept, leaked].map(is_good), [true, true]);
    fs::write(&who, format!("[all]\nread = ['*']\ntokens = ['{kept}' # , '{leaked}']")).unwrap();
    network.reload("cannot reload");
    assert_eq!([kept, leaked].map(is_good), [true, false]);

    // So is one of the other file, if the credentials are no text or are gone.
    let (token, credential) =
        (network.dir.path().join("token"), format!("[all]\nread = ['*']\ntokens = ['{kept}']"));
    fs::write(&node.config, format!("token_file = {token:?}\ncredentials_file = {who:?}\n{sound}"))
        .unwrap();
    for is_gone in [false, true] {
        fs::write(&who, &credential).unwrap();
        fs::write(&token, leaked).unwrap();
        network.reload("reloaded the tokens");
        assert_eq!([kept, leaked].map(is_good), [true, true]);
        fs::write(&token, "fresh-0123456789abcdef").unwrap();
        match is_gone {
            true => fs::remove_file(&who).unwrap(),
            false => fs::write(&who, [credential.as_bytes(), b" # caf\xe9"].concat()).unwrap(),
        }
        network.reload("cannot reload");
        assert_eq!([kept, leaked].map(is_good), [true, false]);
    }
}
