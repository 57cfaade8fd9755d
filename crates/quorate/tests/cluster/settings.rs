//! What an operator sets: the network's retention, a node's memory, and who may read the files.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_cluster::LocalCluster;
use quorate_protocol::Payload;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

#[test]
fn the_committee_changes_the_one_retention_at_once_or_by_file() {
    let dir = tempfile::tempdir().unwrap();
    let up = ["cluster", "up", "--dir", ".", "--nodes", "1", "--shards", "2", "--retention", "90d"];
    run(BINARY, &up, dir.path());
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir);
    assert!(network.quorate("fleet status").contains("retention  90 days"));

    let review = network.quorate("fleet retention 30days --out order.json --yes");
    assert_eq!(network.quorate("fleet retention"), "retention: 90 days\n", "{review}");
    network.quorate("sign order.json --key fleet/operator.key --yes");
    network.quorate("submit order.json");
    network.cluster.grow(1).unwrap();
    assert!(network.get(1, "/v1/network").contains(r#""retention_ms":2592000000"#));

    network.quorate("fleet retention forever --key fleet/operator.key --yes");
    network.quorate("fleet status --healthy --wait 90s");
    assert_eq!(network.quorate("fleet retention"), "retention: for ever\n");
}

#[test]
fn a_retention_of_one_node_is_ignored_and_the_operator_is_told_what_to_do() {
    let network = Network::up(1, 1);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.cluster.down().unwrap();
    let config = network.cluster.node(0).unwrap().config;
    fs::write(&config, format!("retention = '1ms'\n{}", fs::read_to_string(&config).unwrap()))
        .unwrap();
    network.heal();
    assert!(network.log(0).contains("quorate fleet retention"), "{}", network.log(0));
    assert_eq!(network.quorate("fleet retention"), "retention: for ever\n");
    network.check(&committees);
}

/// Whatever a group or a stranger has any permission on, at or under `path`.
fn exposed(path: &Path) -> Vec<PathBuf> {
    let is_exposed = fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    let within =
        fs::read_dir(path).into_iter().flatten().flat_map(|it| exposed(&it.unwrap().path()));
    is_exposed.then(|| path.into()).into_iter().chain(within).collect()
}

#[test]
fn secrets_and_data_are_private_even_after_a_careless_copy() {
    let dir = tempfile::tempdir().unwrap();
    let at = |name: &str| dir.path().join(name);
    fs::write(at("fleet.toml"), fleet_file("replicas = 1\nshards = 2", 1)).unwrap();
    fs::write(at("more.toml"), fleet_file("", 1)).unwrap();
    let sh =
        |script: &str| run("sh", &["-ec", &format!("umask 022; {script}"), BINARY], dir.path());
    sh("$0 cluster found fleet.toml --out out; cp -R out/machines/127.0.0.1 copy");
    let machine = LocalCluster::open(BINARY.as_ref(), &at("copy")).unwrap();
    let _network = Network::of(machine, tempfile::tempdir().unwrap());
    let assert_private = |names: &[&str]| {
        let exposed: Vec<_> = names.iter().flat_map(|name| exposed(&at(name))).collect();
        assert!(exposed.is_empty() && names.iter().all(|name| at(name).exists()), "{exposed:?}");
    };
    let on_machine =
        ["copy/nodes/0/data", "copy/nodes/0/node.key", "copy/server.key", "copy/client.token"];

    sh("$0 cluster up --dir copy");
    assert_private(&on_machine);
    sh("$0 cluster down --dir copy; chmod -R go+rX copy out; $0 cluster up --dir copy");
    assert_private(&on_machine);

    let file = fs::read_to_string(at("out/cluster.toml")).unwrap();
    let token = format!("token = {:?}", fs::read_to_string(at("out/client.token")).unwrap().trim());
    let file = file.replace("token_file = \"client.token\"", &token);
    fs::write(at("out/cluster.toml"), file).unwrap();
    sh("$0 cluster prepare --dir out more.toml");
    assert_private(&[
        "out/cluster.toml",
        "out/machines/127.0.0.1/cluster.toml",
        "out/ca.key",
        "out/client.token",
    ]);
}

#[test]
fn the_release_has_a_number_of_its_own_in_the_binary_and_the_metric() {
    let (network, version) = (Network::up(1, 1), env!("CARGO_PKG_VERSION"));
    assert!(!["0.1.0", "0.2.0"].contains(&version));
    assert_eq!(network.quorate("--version"), format!("quorate {version}\n"));
    let sample = format!(r#"quorate_build_info{{version="{version}"}}"#);
    assert_eq!(network.metric(0, &sample), Some(1.0));
}

#[test]
fn a_program_that_the_command_line_starts_keeps_its_huge_pages_and_an_idle_node_has_none() {
    let network = Network::up(1, 1);
    let field = |path: &str, name: &str| {
        let text = fs::read_to_string(path).unwrap();
        text.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_owned())).unwrap()
    };
    network.quorate("key generate ann.key");
    network.quorate("committee found till ann.pub --threshold 1 --key ann.key --yes");
    network.quorate("decision open --no-reference till pay --approve --key ann.key --yes");
    network.quorate(
        "executor --state state --committee till --once --from-start -- cp /proc/self/status seen",
    );
    let seen = network.dir.path().join("seen");
    let ours = field("/proc/self/status", "THP_enabled:");
    assert_eq!(field(seen.to_str().unwrap(), "THP_enabled:"), ours);
    let node = format!("/proc/{}/status", network.cluster.pid(0).unwrap());
    assert_eq!(field(&node, "THP_enabled:"), "0");
    let mappings = fs::read_to_string(node.replace("status", "smaps")).unwrap();
    assert!(!mappings.lines().any(|line| line.starts_with("VmFlags:") && line.contains(" hg")));
}

/// Linux has had this mode since 6.18. On an older kernel both programs run in the default mode.
#[test]
#[allow(unsafe_code, reason = "no library that we use can set this mode")]
fn a_program_that_the_command_line_starts_keeps_huge_pages_where_it_advises_them() {
    use std::ffi::{c_int, c_ulong};
    unsafe extern "C" {
        fn prctl(option: c_int, ...) -> c_int;
    }
    let network = Network::up(1, 1);
    network.quorate("key generate ann.key");
    network.quorate("committee found till ann.pub --threshold 1 --key ann.key --yes");
    network.quorate("decision open --no-reference till pay --approve --key ann.key --yes");
    let (set_thp_disable, [on, except_advised, none]): (c_int, [c_ulong; 3]) = (41, [1, 2, 0]);
    let executor =
        "executor --state state --committee till --once --from-start -- cp /proc/self/status seen";
    let script = format!("cp /proc/self/status given; QUORATE_HOME=home '{BINARY}' {executor}");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script]).env("QUORATE_CLUSTER", "cluster.toml").current_dir(&network.dir);
    // SAFETY: it is one system call with no pointer, which a forked child may make.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(&mut shell, move || {
            prctl(set_thp_disable, on, except_advised, none, none);
            Ok(())
        });
    }
    assert!(shell.output().unwrap().status.success());
    let [given, seen] = ["given", "seen"].map(|name| {
        let status = fs::read_to_string(network.dir.path().join(name)).unwrap();
        status.lines().find(|line| line.starts_with("THP_enabled:")).unwrap().to_owned()
    });
    assert_eq!(seen, given);
}

#[test]
fn the_allocator_has_its_options_before_any_thread_has_a_heap() {
    let script = format!("MIMALLOC_VERBOSE=1 '{BINARY}' --version 2>&1");
    let at_its_start = run("sh", &["-c", &script], Path::new("."));
    assert!(at_its_start.contains("'page_full_retain': 0"), "{at_its_start}");
}

#[test]
fn a_node_names_stand_ins_that_are_damaged_or_of_another_restore() {
    let network = Network::up(1, 1);
    network.quorate("fleet backup --out backup");
    for out in ["drill", "real"] {
        run(BINARY, &["cluster", "restore", "--from", "backup", "--dir", out], network.dir.path());
    }
    let (drill, real) = (network.dir.path().join("drill"), network.dir.path().join("real"));
    let cluster = LocalCluster::open(BINARY.as_ref(), &real).unwrap();
    let restored = Network::of(cluster, tempfile::tempdir().unwrap());
    let other = fs::read_to_string(drill.join("stand-ins.json")).unwrap();
    let other: serde_json::Value = quorate_protocol::checked::open(&other).unwrap().value;
    let other = quorate_protocol::checked::seal(&other);
    for (text, complaint) in [
        (other.replace("127.0.0.1", "127.0.0.3"), "stand-ins.json: it is damaged"),
        (other, "is of another restore"),
    ] {
        fs::write(real.join("stand-ins.json"), text).unwrap();
        drop(restored.cluster.start(0));
        until(complaint, || restored.log(0).contains(complaint));
        restored.cluster.down().unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn what_a_stopped_node_misses_does_not_take_the_others_past_their_memory() {
    const BUDGET_KIB: u64 = 128 << 10;
    let network = Network::up(3, 3);
    network.cluster.down().unwrap();
    for id in 0..3 {
        let config = network.cluster.node(id).unwrap().config;
        let settings = fs::read_to_string(&config).unwrap();
        fs::write(&config, format!("memory_mib = {}\n{settings}", BUDGET_KIB >> 10)).unwrap();
    }
    network.heal();
    let mut committees = network.found_committees();
    network.kill([2]);
    network.with_client(async |client| {
        let payload = Payload(vec![7; 128 << 10].into());
        for turn in (0..committees.len()).cycle().take(2000) {
            committees[turn].decide_on(client, payload.clone(), 0).await;
        }
    });
    for pid in network.cluster.status().iter().filter_map(|node| node.pid) {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        assert!(peak.parse::<u64>().unwrap() < BUDGET_KIB, "{peak} KiB");
    }
}
