//! The bench and the checker, against real node processes.

use serde_json::{Value, json};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::Mutex;
use tempfile::TempDir;

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// Two cores carry one run that takes most of a core, beside one that takes under half. These order the
/// runs under `cargo test`, and `.config/nextest.toml` does where each test has its own process.
static HEAVY: Mutex<()> = Mutex::new(());
static LIGHT: Mutex<()> = Mutex::new(());

/// Runs in `dir`, which is also where a scratch cluster goes. `@` stands for the workloads' folder.
fn quorate(dir: &Path, line: &str) -> Output {
    let words = line.split_whitespace().map(|word| word.replace('@', &format!("{WORKLOADS}/")));
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    command.args(words).current_dir(dir).env("TMPDIR", dir).output().unwrap()
}

#[track_caller]
fn succeed(dir: &Path, line: &str) -> Vec<u8> {
    let Output { status, stdout, stderr } = quorate(dir, line);
    let (out, err) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "quorate {line}: {status}\n{err}\n{out}");
    stdout
}

#[track_caller]
fn complain(dir: &Path, line: &str, complaint: &str) {
    let output = quorate(dir, line);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(complaint), "quorate {line}: {stderr}");
}

/// The report of a run that broke no promise and left nothing unanswered.
#[track_caller]
fn clean(dir: &Path, line: &str) -> Value {
    let report: Value =
        serde_json::from_slice(&succeed(dir, &format!("bench {line} --json"))).unwrap();
    assert_eq!((&report["violations"], &report["unanswered"]), (&json!(0), &json!(0)));
    report
}

fn holds_a_scratch_cluster(dir: &Path) -> bool {
    let mut names = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name());
    names.any(|name| name.to_string_lossy().starts_with("quorate-bench-"))
}

fn in_turn(queue: &Mutex<()>, test: impl FnOnce(&Path)) {
    let _turn = queue.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    let dir = TempDir::new().unwrap();
    test(dir.path());
}

#[test]
fn smoke_runs_clean_and_removes_its_cluster() {
    in_turn(&LIGHT, |dir| {
        let report = clean(dir, "@smoke.toml --nodes 5 --history h");
        for kind in ["open", "vote", "outcome", "read", "rotation"] {
            assert!(report["p99_ms"][kind].as_f64() > Some(0.0), "no {kind} in {report}");
        }
        for figure in
            ["offered_per_s", "decisions_per_s", "decisions_per_core_s", "max_node_rss_mib"]
        {
            assert!(report[figure].as_f64() > Some(0.0), "no {figure} in {report}");
        }
        for count in ["probes", "events", "read_back", "proofs"] {
            assert!(report["counts"][count].as_u64() > Some(0), "no {count} in {report}");
        }
        let verdict: Value = serde_json::from_slice(&succeed(dir, "check h --json")).unwrap();
        assert_eq!(verdict, report["verdict"]);
        assert!(!holds_a_scratch_cluster(dir));
    });
}

#[test]
fn opens_that_are_signed_anew_are_held_to_their_references() {
    in_turn(&LIGHT, |dir| {
        let workload = "duration_s = 3\ncommittees = 3\nsize = [[3, 3, 1]]\noperators = 20\nthreshold = \"2/3\"\n\
                        phases = [[1, 700]]\nvote_delay_ms = [[5, 200, 1]]\nttl_ms = 1000\nreject_share = 0.1";
        std::fs::write(dir.join("w.toml"), workload).unwrap();
        let report = clean(dir, "w.toml --nodes 3 --replicas 3 --references");
        assert!(report["counts"]["turned_away"].as_u64() > Some(0), "{report}");
    });
}

#[test]
fn lanes_take_turns_at_one_rotating_committee() {
    in_turn(&LIGHT, |dir| {
        let workload = "duration_s = 4\ncommittees = 1\nsize = [[5, 5, 1]]\noperators = 50\n\
            phases = [[1, 300]]\nvote_delay_ms = [[1, 100, 1]]\nrotations_per_min = 300\n\
            reads_per_s = 50\nremoved_share = 0.2\nduplicate_share = 0.05";
        std::fs::write(dir.join("one.toml"), workload).unwrap();
        let play =
            |lanes| clean(dir, &format!("one.toml --nodes 3 --replicas 3 --threads {lanes}"));
        let (alone, shared) = (play(1), play(3));
        assert_eq!(shared["timeline"]["offered"][1], alone["timeline"]["offered"][1]);
        assert_eq!(shared["generator"]["threads"], 3);
        assert!(shared["proposals"]["executed"].as_u64() > Some(0), "{shared}");
        assert!(shared["decisions"]["approved"].as_u64() > Some(1000), "{shared}");
    });
}

/// The bench keeps to its schedule, so after a stall two pile-ups of one run would name the same epoch. Each
/// therefore has a run of its own, which goes on from the epoch that the last one left.
#[test]
fn each_pile_up_has_one_winner() {
    in_turn(&HEAVY, |dir| {
        let _cluster = Cluster(dir);
        succeed(dir, "cluster up --dir net --nodes 5");
        let text = std::fs::read_to_string(format!("{WORKLOADS}/pileup.toml")).unwrap();
        let mut workload: toml::Table = text.parse().unwrap();
        let storms = workload["storms"].as_array().unwrap().clone();
        for (nth, mut storm) in storms.iter().cloned().enumerate() {
            storm[0] = storms[0][0].clone();
            workload["storms"] = vec![storm].into();
            std::fs::write(dir.join("one.toml"), workload.to_string()).unwrap();
            let run = "one.toml --cluster net/cluster.toml --scale 0.2 --duration 7 --ttl 120";
            let report = clean(dir, &format!("{run} --history h{nth}"));
            let one = json!({"rounds": 1, "executed": 1, "stale": 39, "rejected": 0, "expired": 0, "refused": 0});
            assert_eq!(report["rounds"], json!([one]), "pile-up {nth}");
        }
        succeed(dir, "check h0 h1 h2");
    });
}

#[test]
fn time_locks_wait_and_vetoes_stop_them_across_a_failover() {
    in_turn(&LIGHT, |dir| {
        // The random vetoes of that workload need not win, so some rounds are vetoed by script.
        let locks = std::fs::read_to_string(format!("{WORKLOADS}/locks.toml")).unwrap();
        std::fs::write(dir.join("locks.toml"), format!("veto_every = 3\n{locks}")).unwrap();
        let report = clean(
            dir,
            "locks.toml --nodes 3 --replicas 3 --duration 6 --fault-at 2:kill-leader,3:heal",
        );
        for figure in ["/proposals/executed", "/counts/vetoed"] {
            assert!(
                report.pointer(figure).and_then(Value::as_u64) > Some(0),
                "no {figure} in {report}"
            );
        }
    });
}

#[test]
fn random_faults_cost_only_time() {
    in_turn(&HEAVY, |dir| {
        let report = clean(dir, "@smoke.toml --nodes 5 --duration 26 --faults all --fault-seed 1");
        assert!(report["faults_injected"].as_u64() >= Some(4), "{}", report["faults"]);
    });
}

#[test]
fn signers_and_an_executor_miss_nothing_across_a_failover_and_a_full_restart() {
    in_turn(&HEAVY, |dir| {
        let script = "2:kill-leader,3:heal,5:kill-all,6:heal";
        let report = clean(
            dir,
            &format!("@smoke.toml --nodes 5 --duration 9 --signers 7 --fault-at {script}"),
        );
        assert_eq!(report["missed"], 0);
        let approved = report["decisions"]["approved"].as_u64();
        assert!(
            approved > Some(0) && report["counts"]["collected"].as_u64() >= approved,
            "{report}"
        );
        assert!(report["measured"]["notify"].as_u64() > report["measured"]["deliver"].as_u64());
    });
}

#[test]
fn killing_two_nodes_and_then_all_loses_nothing() {
    in_turn(&HEAVY, |dir| {
        let script = "2:kill-leader,2:kill-leader,4:heal,7:kill-all,8:heal";
        let report =
            clean(dir, &format!("@smoke.toml --nodes 5 --duration 10 --fault-at {script}"));
        assert_eq!(report["faults_injected"], 3);
        assert!(report["elections"].as_u64() > Some(0), "{}", report["elections"]);
        assert!(report["counts"]["generations"].as_u64() > Some(0), "{}", report["counts"]);
    });
}

#[test]
fn everything_is_drawn_and_no_answer_is_wrong_after_rot_and_a_rollback() {
    in_turn(&HEAVY, |dir| {
        let cluster = "--nodes 7 --replicas 3 --shards 2 --retention 5";
        let script = "3:rot-all,4:copy-shard,7:rollback-shard,8:heal,11:kill-leader,12:heal";
        let line =
            format!("@everything.toml {cluster} --duration 14 --fault-at {script} --history h");
        let report = clean(dir, &line);
        assert!(report["faults"].to_string().contains("shardrollback"), "{}", report["faults"]);
        for figure in [
            "/decisions/approved",
            "/decisions/withdrawn",
            "/decisions/interrupted",
            "/proposals/executed",
            "/failures/frozen",
            "/counts/pages",
            "/counts/generations",
        ] {
            assert!(
                report.pointer(figure).and_then(Value::as_u64) > Some(0),
                "no {figure} in {report}"
            );
        }
        let verdict: Value = serde_json::from_slice(&succeed(dir, "check h --json")).unwrap();
        assert_eq!(verdict, report["verdict"]);
    });
}

#[test]
#[cfg(feature = "outside-tools")]
fn one_wrong_clock_changes_nothing_and_a_shard_outlives_most_being_wrong() {
    in_turn(&LIGHT, |dir| {
        let run = |script| {
            let cluster = "--nodes 3 --replicas 3 --shards 2 --retention 60";
            clean(dir, &format!("@everything.toml {cluster} --duration 12 --fault-at {script}"))
        };
        assert_eq!(run("2:skew-leader")["counts"]["generations"], 0);
        let report = run("2:skew-all,5:heal");
        assert!(report["counts"]["generations"].as_u64() > Some(0), "{}", report["counts"]);
        let last_second = &report["timeline"]["decisions"].as_array().unwrap()[11..];
        assert!(last_second.iter().any(|it| it.as_u64() > Some(0)), "{}", report["timeline"]);
    });
}

struct Cluster<'a>(&'a Path);

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        quorate(self.0, "cluster down --dir net");
    }
}

#[test]
fn a_standing_cluster_takes_a_second_run_in_two_parts() {
    in_turn(&LIGHT, |dir| {
        let _cluster = Cluster(dir);
        succeed(dir, "cluster up --dir net --nodes 3 --replicas 3");
        let smoke = "@smoke.toml --cluster net/cluster.toml --duration 3";
        let whole = clean(dir, &format!("{smoke} --history whole"));
        complain(dir, &format!("bench {smoke} --seed 2"), "--prefix");

        let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
        std::thread::scope(|scope| {
            for part in 0..2 {
                scope.spawn(move || {
                    let line =
                        format!("{smoke} --part {part}/2 --start-at {start} --history h{part}");
                    std::fs::write(dir.join(format!("r{part}")), clean(dir, &line).to_string())
                        .unwrap();
                });
            }
        });
        let merged = clean(dir, "--merge r0 r1");
        assert_eq!(merged["offered_per_s"], whole["offered_per_s"]);
        succeed(dir, "check whole h0 h1 --skew-ms 5");
        complain(dir, "bench --merge r0 r0", "given twice");
    });
}

#[test]
fn a_full_pool_of_memory_is_no_broken_promise() {
    in_turn(&LIGHT, |dir| {
        let _cluster = Cluster(dir);
        succeed(dir, "cluster up --dir net --nodes 1 --replicas 1");
        succeed(dir, "cluster down --dir net");
        let config = dir.join("net/nodes/0/node.toml");
        let usual = std::fs::read_to_string(&config).unwrap();
        std::fs::write(config, format!("memory_mib = 128\n{usual}")).unwrap();
        succeed(dir, "cluster up --dir net");
        // The pool holds nine tenths of these. They live a minute, so that none expires while a slow node fills it.
        let workload = "duration_s = 4\ncommittees = 1\nsize = [[3, 3, 1]]\noperators = 20\n\
                        phases = [[1, 5000]]\nabsent_share = 1.0\nttl_ms = 60000\n";
        std::fs::write(dir.join("full.toml"), workload).unwrap();
        let report = clean(dir, "full.toml --cluster net/cluster.toml");
        assert!(report["failures"].to_string().contains("limit_reached"), "{report}");
    });
}

#[test]
fn nor_is_a_quota_that_refuses_votes_reads_and_retries() {
    in_turn(&LIGHT, |dir| {
        let _cluster = Cluster(dir);
        succeed(dir, "cluster up --dir net --nodes 1 --replicas 1");
        succeed(dir, "cluster down --dir net");
        let token = "'all-0123456789abcdef'";
        let credential = format!(
            "[all]\ntokens = [{token}]\nread = ['*']\nwrite = ['*']\nfound = ['*']\n\
             quota.requests_per_s = 300"
        );
        std::fs::write(dir.join("net/who.toml"), credential).unwrap();
        let prepend = |file, line: &str| {
            let usual = std::fs::read_to_string(dir.join(file)).unwrap();
            std::fs::write(dir.join(file), format!("{line}\n{usual}")).unwrap();
        };
        prepend("net/nodes/0/node.toml", "credentials_file = '../../who.toml'");
        prepend("net/cluster.toml", &format!("token = {token}"));
        succeed(dir, "cluster up --dir net");
        let workload = "duration_s = 2\ncommittees = 1\nsize = [[3, 3, 1]]\noperators = 20\n\
                        phases = [[1, 500]]\nduplicate_share = 0.3\nttl_ms = 10000\n";
        std::fs::write(dir.join("more.toml"), workload).unwrap();
        let report = clean(dir, "more.toml --cluster net/cluster.toml");
        assert!(report["failures"].to_string().contains("limit_reached"), "{report}");
    });
}

#[test]
fn bad_input_is_named_before_anything_starts() {
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("typo.toml"), "comittees = 3").unwrap();
    for (line, complaint) in [
        ("bench typo.toml --nodes 5", "unknown field `comittees`"),
        ("bench absent.toml --nodes 5", "cannot read the workload absent.toml"),
        ("bench @smoke.toml", "--nodes"),
        ("bench @smoke.toml --nodes 5 --scale 0", "--scale"),
        ("bench @smoke.toml --nodes 5 --prefix C", "--prefix"),
        ("bench @smoke.toml --nodes 5 --fault-at 1:kill-99", "node 99"),
        ("bench @smoke.toml --nodes 5 --fault-at 9:heal", "after the workload"),
        ("bench @smoke.toml --nodes 5 --faults shard-rollback", "need 11 nodes"),
        ("check typo.toml", "not a history"),
    ] {
        complain(dir.path(), line, complaint);
    }
    assert!(!holds_a_scratch_cluster(dir.path()));
}

#[test]
fn an_abuser_of_a_running_cluster_needs_a_credential_of_its_own() {
    in_turn(&LIGHT, |dir| {
        let _cluster = Cluster(dir);
        succeed(dir, "cluster up --dir net --nodes 1");
        succeed(dir, "cluster down --dir net");
        let prepend = |path: &str, text: &str| {
            let rest = std::fs::read_to_string(dir.join(path)).unwrap_or_default();
            std::fs::write(dir.join(path), format!("{text}\n{rest}")).unwrap();
        };
        for (name, scope) in [("all", "*"), ("abuser", "abuser-"), ("other", "other-")] {
            let token = format!("{name}-0123456789abcdef");
            let scopes =
                ["read", "write", "found"].map(|it| format!("{it} = ['{scope}']\n")).concat();
            prepend("net/nodes/0/who.toml", &format!("[{name}]\ntokens = ['{token}']\n{scopes}"));
            prepend(name, &token);
        }
        prepend("net/nodes/0/node.toml", "credentials_file = 'who.toml'");
        prepend("net/cluster.toml", "token_file = '../all'");
        succeed(dir, "cluster start --dir net 0");

        let line = "@smoke.toml --cluster net/cluster.toml --duration 3 --scale 0.2 --signers 2 \
            --abuser=lasting_opens,inboxes,feeds,trespasses";
        let refused = |more, complaint| complain(dir, &format!("bench {line} {more}"), complaint);
        refused("", "needs --abuser-token-file");
        refused("--abuser-token-file all", "a credential of its own");
        refused("--abuser-token-file other", "may not read");
        let report = clean(dir, &format!("{line} --abuser-token-file abuser"));
        let trespasses = report["abuses"]["trespasses"].as_object().unwrap();
        assert!(trespasses.contains_key("forbidden") && !trespasses.contains_key("done"));
        // A missed approval is a violation. A notice that is only late says how busy the machine is.
        for none in ["/opens_refused", "/counts/notices_skipped"] {
            assert_eq!(report.pointer(none), Some(&json!(0)), "{none} in {report}");
        }
        for some in ["/measured/notify", "/decisions/approved"] {
            assert!(report.pointer(some).and_then(Value::as_u64) > Some(0), "{some} in {report}");
        }
    });
}
