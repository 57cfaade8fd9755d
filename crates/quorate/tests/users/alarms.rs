//! Nobody has to poll to learn of a takeover.

mod missed;

use crate::backup::RESTORED;
use crate::desk::{Desk, ONE_NODE, Running};
use crate::new_values::serve_relay;
use crate::restores::lose_and_restore;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_protocol::{Id, Request, checked};
use serde_json::{Value, json};
use std::{collections::BTreeSet, sync::Mutex};

const MEMBERS: [&str; 5] = ["alice", "bob", "carol", "dana", "erin"];

/// Five members of `vault`, 3 of 5 under a lock, and their one guardian.
fn vault(cluster: &str) -> Desk {
    let desk = Desk::with_cluster(cluster, &[&MEMBERS[..], &["notary"]].concat());
    found(&desk, "vault");
    desk
}

fn found(desk: &Desk, name: &str) {
    let members = MEMBERS.map(|who| format!("{who}.pub -k {who}.key")).join(" ");
    desk.json(&format!(
        "quorate committee found {name} {members} --threshold 3 --rotation-delay 1h --guardian notary.pub -k notary.key"
    ));
}

fn propose_takeover(desk: &Desk, name: &str) -> String {
    desk.id(&format!(
        "quorate rotation propose {name} --remove alice --remove bob --threshold 1 -p carol"
    ))
}

fn approve(desk: &Desk, name: &str, id: &str) {
    desk.json(&format!(
        "quorate rotation approve {name} {id} -k carol.key -k dana.key -k erin.key"
    ));
}

fn propose_recovery(desk: &Desk, name: &str) -> String {
    desk.id(&format!("quorate rotation propose {name} --remove alice -p notary"))
}

fn url(desk: &Desk, path: &str) -> String {
    format!("{}{path}", desk.cluster().node(0).unwrap().http)
}

fn get(desk: &Desk, path: &str) -> Value {
    serde_json::from_str(&desk.ok(&format!("curl -fsS '{}'", url(desk, path)))).unwrap()
}

/// The next `count` events of Alice's watch, each as its alarm or else its outcome.
fn watch(desk: &Desk, count: usize) -> Vec<String> {
    let command = format!(
        "timeout 60 quorate watch -p alice --state watch.json --count {count} --json 2>/dev/null"
    );
    let word = |line| {
        let event: Value = serde_json::from_str(line).unwrap();
        event["alarm"]["cause"]
            .as_str()
            .or(event["change"]["item"]["outcome"].as_str())
            .unwrap()
            .into()
    };
    desk.ok(&command).lines().map(word).collect()
}

#[test]
fn a_watch_tells_of_a_wait_a_recovery_and_each_veto_also_to_a_member_who_rejected() {
    let desk = vault(ONE_NODE);
    watch(&desk, 0);
    let id = propose_takeover(&desk, "vault");
    desk.exits(0, &format!("quorate rotation reject vault {id} -p alice -y"), "is not a veto");
    approve(&desk, "vault", &id);
    assert_eq!(watch(&desk, 2), ["open", "waiting"]);
    desk.json(&format!("quorate rotation veto vault {id} -k alice.key -k bob.key"));
    propose_recovery(&desk, "vault");
    assert_eq!(watch(&desk, 5), ["veto", "veto", "vetoed", "open", "recovery"]);

    // A reader that knows no alarms sees each proposal open once.
    let page = get(&desk, "/v1/committees/vault/events?sequence=0");
    let count = |list: &str| page[list].as_array().unwrap().len();
    assert_eq!((count("events"), count("alarms")), (4, 4), "{page}");
}

#[test]
fn a_watch_whose_cursor_has_expired_tells_just_the_alarms_that_it_missed() {
    let desk = vault(ONE_NODE);
    watch(&desk, 0);
    let id = propose_takeover(&desk, "vault");
    approve(&desk, "vault", &id);
    assert_eq!(watch(&desk, 2), ["open", "waiting"]);
    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    expire(&desk, "watch.json");
    assert_eq!(watch(&desk, 1), ["veto"]);
}

fn expire(desk: &Desk, file: &str) {
    let mut state: Value = checked::open(&desk.read(file)).unwrap().value;
    for lane in state["position"].as_array_mut().unwrap() {
        lane[1]["after"]["sequence"] = 99_999.into();
    }
    desk.write(file, checked::seal(&state));
}

/// Stands for a leader that is still copying the history, at the address in `copying.toml`.
fn serve_no_history(desk: &Desk) -> tokio::runtime::Runtime {
    let passes = |it: &Request| !matches!(it, Request::History { .. });
    serve_relay(desk, "copying.toml", passes, |_| ())
}

#[test]
fn a_new_watch_starts_and_gives_alarms_while_the_history_cannot_be_read() {
    let desk = vault("--nodes 1 --shards 1");
    let _relay = serve_no_history(&desk);
    approve(&desk, "vault", &propose_takeover(&desk, "vault"));
    for about in WATCHES {
        let alarms = paged(&desk, &format!("{about} -c copying.toml"), 1);
        assert_eq!(gist(&alarms), [["waiting", "open"]]);
    }
}

#[test]
fn a_watch_that_cannot_recover_without_the_history_gives_alarms_meanwhile_and_only_once() {
    let desk = vault("--nodes 1 --shards 1");
    let _relay = serve_no_history(&desk);
    watch(&desk, 0);
    expire(&desk, "watch.json");
    let id = propose_takeover(&desk, "vault");
    approve(&desk, "vault", &id);
    let hindered = "timeout 60 quorate watch -p alice --state watch.json -c copying.toml";
    desk.exits(0, &format!("{hindered} --count 1"), "APPROVED rotation");
    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    desk.exits(0, &format!("{hindered} --count 1"), "new VETO");
    assert_eq!(watch(&desk, 1), ["open"]);
}

#[test]
fn a_strangers_invitations_keep_no_alarm_of_the_keys_own_committee_waiting() {
    let desk = vault("--nodes 1 --shards 1");
    desk.json(
        "quorate committee found lure erin.pub -k erin.key --threshold 1 --rotation-delay 1h --guardian notary.pub -k notary.key",
    );
    paged(&desk, "-p alice", 0);
    for nth in 0..12 {
        desk.id(&format!("quorate rotation propose lure --add a{nth}=alice.pub -p notary"));
    }
    approve(&desk, "vault", &propose_takeover(&desk, "vault"));
    let alarms = paged(&desk, "-p alice", 26);
    let committees = Vec::from_iter(alarms.iter().map(|it| it["committee"].as_str().unwrap()));
    assert_eq!(committees, [&["vault"][..], &["lure"; 12]].concat());
    assert!(alarms.iter().all(|it| (it["invited"] == true) == (it["committee"] == "lure")));
}

#[test]
fn the_alarms_of_one_of_the_keys_committees_keep_none_of_another_waiting() {
    let desk = vault("--nodes 1 --shards 1");
    found(&desk, "noisy");
    paged(&desk, "-p alice", 0);
    for nth in 0..12 {
        desk.id(&format!("quorate rotation propose noisy --max-life {}h -p notary", nth + 1));
    }
    approve(&desk, "vault", &propose_takeover(&desk, "vault"));
    let alarms = paged(&desk, "-p alice", 26);
    let place = alarms.iter().position(|it| it["committee"] == "vault").unwrap();
    assert!(place < 2, "it is paged after {place} of the other committee's");
    assert!(alarms.len() == 13 && alarms.iter().all(|it| it["proposal"].is_object()), "{alarms:?}");
}

#[test]
fn a_stream_repeats_a_proposal_at_each_alarm_to_members_and_guardians() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault");
    desk.json(&format!("quorate rotation reject vault {id} -p alice"));
    let mut streams = ["alice", "notary"].map(|who| {
        let key = desk.read(&format!("{who}.pub"));
        let inbox = url(&desk, &format!("/v1/inbox?keys={}", key.trim()));
        let curl = format!("curl -sN --max-time 120 '{inbox}' | sed -un 's/^data: //p'");
        let mut stream = Running::start(&desk, &curl);
        assert_eq!(stream.next()["epoch"]["committee"], "vault", "{who}");
        while stream.next().get("caught_up").is_none() {}
        stream
    });
    let mut assert_told = |outcome: &str, vetoes: u32| {
        for stream in &mut streams {
            let view = stream.next()["proposal"].take();
            assert!(view["lock"]["approved_ms"].is_u64(), "{view}");
            assert_eq!(
                (&view["outcome"], &view["lock"]["veto_weight"]),
                (&json!(outcome), &json!(vetoes))
            );
        }
    };
    approve(&desk, "vault", &id);
    assert_told("open", 0);
    desk.json(&format!("quorate rotation veto vault {id} -p alice"));
    assert_told("open", 1);
    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    assert_told("vetoed", 2);
}

#[test]
fn alarms_show_with_their_committee_in_the_networks_list_and_in_the_metrics() {
    let desk = vault(ONE_NODE);
    desk.exits(0, "quorate rotation alarms", "no alarms");
    let id = propose_takeover(&desk, "vault");
    assert_eq!(desk.json("quorate committee show vault")["alarms"], json!([]));
    approve(&desk, "vault", &id);
    let mut ids = vec![id.clone()];
    for name in ["north", "south", "east", "west"] {
        found(&desk, name);
        propose_takeover(&desk, name);
        ids.push(propose_recovery(&desk, name));
    }
    desk.exits(
        0,
        "quorate committee show vault",
        &format!("ALARM: vault proposal {} is approved", &id[..12]),
    );
    desk.exits(0, "quorate committee show east", "it changes: -alice");
    assert_eq!(desk.ok("quorate rotation alarms").matches("ALARM").count(), 5);
    assert_eq!(
        get(&desk, "/v1/committees/east/proposals")["proposals"].as_array().unwrap().len(),
        2
    );

    let (mut listed, mut after) = (Vec::new(), Some(String::new()));
    while let Some(query) = after {
        let page = get(&desk, &format!("/v1/proposals?alarming=true&limit=2{query}"));
        listed.extend(page["proposals"].as_array().unwrap().iter().map(|it| it["id"].clone()));
        after = page["next"].as_str().map(|next| format!("&after={next}"));
    }
    assert_eq!(listed, ids);

    for sample in
        [r#"proposals_waiting{committee="vault"} 1"#, r#"recoveries_open{committee="west"} 1"#]
    {
        let scrape = format!("curl -fsS {} | grep -Fx 'quorate_{sample}'", url(&desk, "/metrics"));
        desk.ok(&format!("for try in $(seq 300); do {scrape} && exit; sleep 0.1; done; false"));
    }
}

#[test]
fn a_watch_that_is_already_waiting_is_told_of_an_alarm_that_comes_alone() {
    let desk = vault(ONE_NODE);
    let mut watches = ["vault", "-p alice"].map(|about| {
        let command = format!("quorate watch {about} --state 'watch {about}' --json");
        desk.ok(&format!("{command} --count 0"));
        Running::start(&desk, &command)
    });
    let mut next_causes = || watches.each_mut().map(|it| it.next()["alarm"]["cause"].clone());
    let id = propose_takeover(&desk, "vault");
    assert_eq!(next_causes(), [Value::Null, Value::Null]);
    approve(&desk, "vault", &id);
    assert_eq!(next_causes(), ["waiting"; 2]);
    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    assert_eq!(next_causes(), ["veto"; 2]);
}

#[test]
fn an_alarm_reaches_the_program_though_the_watch_is_killed_and_the_program_fails() {
    let desk = vault(ONE_NODE);
    watch(&desk, 0);
    let id = propose_recovery(&desk, "vault");
    let run = |script: &str| {
        let watch = "timeout 60 quorate watch -p alice --state watch.json --count 2";
        desk.run(&format!("{watch} -- sh -c '{script}'"))
    };
    assert_ne!(run("kill -9 $PPID").0, 0);
    let (code, output) = run("mkdir tried && exit 1; cat >> taken");
    assert!(code == 0 && output.contains("trying again"), "{output}");
    let taken: Value = serde_json::from_str(&desk.read("taken")).unwrap();
    assert_eq!([&taken["alarm"]["cause"], &taken["change"]["item"]["id"]], ["recovery", &id]);

    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    assert_eq!(watch(&desk, 1), ["veto"], "what was taken does not come again");
}

/// What a pager is given while its watch prints `count` events.
fn paged(desk: &Desk, about: &str, count: usize) -> Vec<Value> {
    let watch = format!("quorate watch {about} --state 'pager {about}' --count {count}");
    desk.ok(&format!(": > paged; timeout 60 {watch} -- sh -c 'cat >> paged'"));
    desk.read("paged").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The cause of each, and how its proposal stood when it was delivered.
fn gist(alarms: &[Value]) -> Vec<[&Value; 2]> {
    alarms.iter().map(|it| [&it["alarm"]["cause"], &it["proposal"]["outcome"]]).collect()
}

const WATCHES: [&str; 2] = ["vault", "-p alice"];
const RESTART: &str = "quorate cluster down --dir net && quorate cluster up --dir net";

#[test]
fn a_new_watch_first_says_who_proposed_what_is_waiting_and_when_it_executes() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault");
    desk.json(&format!("quorate rotation reject vault {id} -p alice"));
    approve(&desk, "vault", &id);
    let lock = desk.json(&format!("quorate rotation show vault {id}"))["lock"].take();
    for about in WATCHES {
        let alarms = paged(&desk, about, 1);
        assert_eq!(gist(&alarms), [["waiting", "open"]]);
        let (alarm, text) = (&alarms[0], alarms[0]["text"].as_str().unwrap());
        assert_eq!(alarm["executes_ms"], lock["approved_ms"].as_u64().unwrap() + 3_600_000);
        assert_eq!(alarm["proposal"]["proposer_key"], desk.read("carol.pub").trim());
        assert!(text.contains("by carol: -alice, -bob") && text.contains("waits until"), "{text}");
    }
    desk.json(&format!("quorate rotation veto vault {id} -p bob"));
    for about in WATCHES {
        assert_eq!(gist(&paged(&desk, about, 1)), [["veto", "open"]], "each comes once");
    }
}

#[test]
fn an_alarm_from_before_a_saved_position_stands_though_its_proposal_has_ended() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault");
    approve(&desk, "vault", &id);
    assert!(paged(&desk, "vault", 0).is_empty());
    desk.json(
        "quorate rotation propose vault --freeze --approve -k alice.key -k bob.key -k erin.key",
    );
    assert_eq!(gist(&paged(&desk, "vault", 1)), [["waiting", "stale"]]);
}

#[test]
fn a_takeover_that_ran_while_the_watch_was_away_is_an_alarm_past_an_expired_cursor() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice"]);
    desk.json("quorate committee found vault alice.pub --threshold 1 --rotation-delay 100ms");
    WATCHES.iter().for_each(|about| assert!(paged(&desk, about, 0).is_empty()));
    let id = desk.id("quorate rotation propose vault --rotation-delay none --approve");
    desk.ok(&format!("quorate rotation wait vault {id} && {RESTART}"));
    for about in WATCHES {
        let alarms = paged(&desk, about, 1);
        assert_eq!(gist(&alarms), [["waiting", "executed"]]);
        assert!(alarms[0]["text"].as_str().unwrap().contains("executed as epoch 2"));
    }
}

#[test]
fn a_locked_proposal_that_a_restart_interrupts_or_a_rollback_loses_is_an_alarm() {
    let desk = vault(ONE_NODE);
    let restart = |between: &str| desk.ok(&RESTART.replace("&&", &format!("&& {between} &&")));
    let revoke = || desk.json("quorate key revoke erin.pub -k alice.key -k bob.key -k carol.key");
    // The reports of the key come too, each time that the watch begins or catches up.
    let is_no_report = |it: &Value| it["change"]["reported"].is_null();
    let paged = |desk, about, count| {
        Vec::from_iter(paged(desk, about, count).into_iter().filter(is_no_report))
    };
    revoke();
    WATCHES
        .iter()
        .for_each(|about| assert_eq!(gist(&paged(&desk, about, 1)), [["waiting", "open"]]));
    restart("cp -R net/nodes/0/data backup");
    for about in WATCHES {
        let alarms = paged(&desk, about, 1);
        assert_eq!(gist(&alarms), [["interrupted", "interrupted"]]);
        let text = alarms[0]["text"].as_str().unwrap();
        assert!(text.contains("-erin") && text.contains("propose it again"), "{text}");
    }

    revoke();
    assert_eq!(gist(&paged(&desk, "vault", 2)), [["waiting", "open"]]);
    restart(&crate::desk::roll_back(0, "backup"));
    let watch = "timeout 60 quorate watch vault --state 'pager vault' --count 1";
    desk.exits(6, &format!(": > paged; {watch} -- sh -c 'cat >> paged'"), "lost data");
    let paged =
        Vec::from_iter(desk.read("paged").lines().map(|it| serde_json::from_str(it).unwrap()));
    let (gaps, alarms): (Vec<Value>, _) =
        paged.into_iter().filter(is_no_report).partition(|it: &Value| it["missing"].is_object());
    assert_eq!((gaps.len(), gist(&alarms)), (1, vec![[&json!("interrupted"), &Value::Null]]));
}

#[test]
fn a_running_pager_gets_a_loss_and_then_the_takeover_that_follows_it() {
    let desk = vault(ONE_NODE);
    let restart = |between: &str| desk.ok(&RESTART.replace("&&", &format!("&& {between} &&")));
    let evict = |name: &str| {
        let signers = "-k alice.key -k bob.key -k carol.key";
        desk.id(&format!("quorate rotation propose vault --remove {name} --approve {signers}"))
    };
    restart("cp -R net/nodes/0/data backup");
    desk.ok(": > paged; quorate watch vault --state pager --count 0");
    let mut watch =
        Running::start(&desk, "quorate watch vault --state pager --json -- sh -c 'cat >> paged'");
    let mut await_page = |text: &str| {
        crate::executor::until(text, || {
            assert!(watch.is_alive(), "the watch has ended");
            desk.read("paged").contains(text)
        })
    };
    await_page(&evict("erin"));
    restart(&crate::desk::roll_back(0, "backup"));
    await_page(r#""cause":"loss""#);
    await_page(&evict("dana"));
}

#[test]
fn an_alarm_is_paged_although_the_watchs_next_read_is_refused() {
    let desk = vault("--nodes 1 --shards 1");
    paged(&desk, "vault", 0);
    let id = propose_recovery(&desk, "vault");
    let refuse_the_second_page = |it: &mut pb::Response| {
        // A count would not do, since the first may be asked for twice.
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Events(page)) })) = &it.answer
            && page.alarms.is_empty()
        {
            let kind = Some(pb::refusal::Kind::NoSuchCommittee(<_>::default()));
            it.answer = Some(Answer::Refused(pb::Refusal { kind }));
        }
    };
    let _relay = serve_relay(&desk, "refusing.toml", |_| true, refuse_the_second_page);
    // The program itself brings that page about.
    let program = "quorate decision open vault more -y; sleep 2; cat > paged";
    let watch = "timeout 60 quorate watch vault --state 'pager vault' -c refusing.toml";
    desk.exits(4, &format!("{watch} -- sh -c '{program}'"), "");
    assert!(desk.read("paged").contains(&id));
}

#[test]
fn a_pager_outlives_a_hangup() {
    let desk = vault(ONE_NODE);
    let id = propose_recovery(&desk, "vault");
    let program = "mkdir hung-up && kill -HUP $PPID $$; cat > paged";
    desk.ok(&format!(
        "timeout 60 env --default-signal=HUP quorate watch vault --state s --count 1 -- sh -c '{program}'"
    ));
    assert!(desk.read("paged").contains(&id));
}

#[test]
fn a_pager_and_its_program_outlive_an_output_that_fails() {
    let desk = vault(ONE_NODE);
    let id = propose_recovery(&desk, "vault");
    let watch = "timeout 60 quorate watch vault --state s --count 1";
    desk.ok(&format!("{watch} -- sh -c 'echo paging && cat > paged' >/dev/full 2>&1"));
    assert!(desk.read("paged").contains(&id));
}

#[test]
fn a_pager_and_its_program_go_on_while_nobody_reads_their_output() {
    let desk = vault(ONE_NODE);
    let id = propose_recovery(&desk, "vault");
    desk.ok("mkfifo stuck && exec 3<> stuck
         dd if=/dev/zero of=stuck bs=1 oflag=nonblock 2> /dev/null
         exec timeout -s KILL 60 quorate watch vault --state s --count 1 \
             -- sh -c 'head -c 200000 /dev/zero && cat > paged' >&3 2>&3");
    assert!(desk.read("paged").contains(&id));
}

#[test]
fn an_alarm_is_short_however_much_its_proposal_changes() {
    let desk = vault(ONE_NODE);
    let add = |nth| {
        let key = quorate_crypto::SecretKey::generate(quorate_crypto::Algorithm::Ed25519);
        format!("--add {nth:063}={}", key.public_key())
    };
    let adds = Vec::from_iter((0..100).map(add)).join(" ");
    desk.id(&format!("quorate rotation propose vault {adds} -p notary"));
    let alarm = paged(&desk, "vault", 1).remove(0).to_string();
    assert!(alarm.len() < 3000 && alarm.contains("AND MORE"), "{alarm}");
}

#[test]
fn an_alarm_that_the_program_refuses_keeps_no_other_waiting_and_is_owed_after_a_crash() {
    let desk = vault(ONE_NODE);
    paged(&desk, "vault", 0);
    let refused = propose_recovery(&desk, "vault");
    let takeover = propose_takeover(&desk, "vault");
    approve(&desk, "vault", &takeover);
    // It kills the watch once that has moved past both, and offers the first again.
    let program = format!(
        "cat > line; grep -q {refused} line || exec cat line >> taken
         grep -q {takeover} pager* && kill -9 $PPID; false"
    );
    desk.run(&format!(
        ": > taken; timeout 60 quorate watch vault --state 'pager vault' -- sh -c '{program}'"
    ));
    assert!(desk.read("taken").contains(&takeover));
    assert_eq!(gist(&paged(&desk, "vault", 0)), [["recovery", "open"]]);
    assert!(paged(&desk, "vault", 0).is_empty());
}

#[test]
fn a_pager_keeps_to_a_rate_that_its_first_reads_would_pass() {
    let desk = vault("--nodes 1 --shards 8");
    desk.cluster().down().unwrap();
    let credentials = "[all]\ntokens = ['the-token-of-the-members']\nread = ['*']\nwrite = ['*']
        [pager]\ntokens = ['the-token-of-the-pager']\nread = ['*']\nquota.requests_per_s = 6";
    desk.write("net/credentials.toml", credentials);
    desk.ok("sed -i '1i credentials_file = \"../../credentials.toml\"' net/nodes/0/node.toml
         sed '1i token = \"the-token-of-the-pager\"' net/cluster.toml > pager.toml
         sed -i '1i token = \"the-token-of-the-members\"' net/cluster.toml
         quorate cluster up --dir net");
    propose_recovery(&desk, "vault");
    assert_eq!(paged(&desk, "-p alice -c pager.toml", 1)[0]["alarm"]["cause"], "recovery");
}

const BACK_UP: &str = "quorate fleet backup --out backup";
const MAJORITY: &str = "--approve -k alice.key -k bob.key -k erin.key";

/// For a watch on a machine of its own.
fn watch_apart(about: &str, options: &str) -> String {
    let about = about.replace("-p alice", "-k alice.pub");
    format!("QUORATE_HOME=pager timeout 60 quorate watch {about} --state 'state {about}' {options}")
}

#[test]
fn a_watch_gets_past_proposals_whose_epoch_or_committee_a_restore_has_lost() {
    let desk = vault("--nodes 1 --shards 1");
    desk.json(BACK_UP);
    desk.json(&format!("quorate rotation propose vault --freeze {MAJORITY}"));
    let thaw = desk.id("quorate rotation propose vault --unfreeze");
    found(&desk, "younger");
    let recovery = propose_recovery(&desk, "younger");
    for about in WATCHES {
        desk.ok(&watch_apart(about, "-c net/cluster.toml --count 0"));
    }
    let _stopper = lose_and_restore(&desk);
    crate::backup::close_proving(&desk, "restored");
    let told = WATCHES.map(|about| desk.exits(6, &watch_apart(about, RESTORED), &thaw));
    assert!(told[1].contains(&recovery), "{}", told[1]);
    desk.ok(&format!("quorate committee forget vault -y {RESTORED}"));
    desk.json(&format!("quorate rotation propose vault --remove carol {MAJORITY} {RESTORED}"));
    for about in WATCHES {
        desk.exits(0, &watch_apart(about, &format!("{RESTORED} --count 2")), "APPROVED rotation");
    }
}

#[test]
fn a_watch_tells_an_epoch_whose_number_it_has_told_of_another_and_pages_the_fork() {
    let desk = crate::desk::treasury(ONE_NODE);
    let remove = |who: &str, options: &str| {
        let keys = "--approve -k alice.key -k bob.key -k carol.key";
        desk.id(&format!("quorate rotation propose treasury --remove {who} {keys} {options}"))
    };
    let watch = |options: &str| watch_apart("treasury", options);
    desk.ok(&watch("-c net/cluster.toml --count 0"));
    desk.json(BACK_UP);
    remove("carol", "");
    desk.exits(0, &watch("-c net/cluster.toml --count 3"), "epoch 2 is live");
    let _stopper = lose_and_restore(&desk);
    crate::backup::close_proving(&desk, "restored");
    let show = format!("QUORATE_HOME=pager quorate committee show treasury {RESTORED}");
    desk.exits(7, &show, "a rewind or a fork");

    desk.ok(&format!("quorate committee forget treasury -y {RESTORED}"));
    let takeover = remove("alice", RESTORED);
    let pager = format!("{RESTORED} --count 1000 -- sh -c 'cat >> paged'");
    let told = desk.exits(6, &watch(&pager), "GAP");
    let executed = format!("{} is executed", &takeover[..12]);
    assert!(told.contains("epoch 2 is live") && told.contains(&executed), "{told}");
    assert!(desk.read("paged").contains(r#""unverified":"treasury""#), "{told}");
}

#[test]
fn a_watch_tells_a_proposal_that_makes_a_lost_epoch_again() {
    let desk = crate::desk::treasury(ONE_NODE);
    let evict = "rotation propose treasury --remove carol --approve -k alice.key -k bob.key";
    let watch = |options: &str| watch_apart("treasury", options);
    desk.ok(&watch("-c net/cluster.toml --count 0"));
    desk.json(BACK_UP);
    desk.json(&format!("quorate {evict}"));
    desk.exits(0, &watch("-c net/cluster.toml --count 3"), "epoch 2 is live");
    let _stopper = lose_and_restore(&desk);
    crate::backup::close_proving(&desk, "restored");

    let again = desk.id(&format!("{} {evict}", crate::backup::UNPINNED));
    let told = desk.exits(6, &watch(RESTORED), "GAP");
    assert!(told.contains(&format!("{} is executed", &again[..12])), "{told}");
}

#[test]
fn a_veto_by_file_shows_that_the_delay_is_running() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault");
    let review = |file: &str| {
        desk.ok(&format!("quorate rotation veto vault {id} --out {file}"));
        desk.ok(&format!("QUORATE_HOME=offline quorate sign {file} --review"))
    };
    assert!(review("early.json").contains("unless it has been approved since"));
    approve(&desk, "vault", &id);
    let shown = review("late.json");
    assert!(
        shown.contains("It is APPROVED, and executes at") && !shown.contains("expires"),
        "{shown}"
    );
}

#[test]
fn a_lock_that_no_outvoted_minority_can_use_is_pointed_out() {
    let desk = vault(ONE_NODE);
    let warns = |command: &str| desk.ok(&format!("quorate {command}")).contains("too few to veto");
    let three = "alice.pub bob.pub carol.pub --rotation-delay 1h";
    assert!(warns(&format!("committee found a {three} --threshold 2 --out a.json")));
    assert!(!warns(&format!("committee found b {three} --threshold 3 --out b.json")));
    assert!(!warns("committee show vault"));
    assert!(warns("rotation propose vault --remove erin --out c.json"));
}

#[test]
fn queued_alarms_do_not_each_wait_for_a_proposal_that_cannot_be_read() {
    static ASKED: Mutex<BTreeSet<Id>> = Mutex::new(BTreeSet::new());
    let desk = vault("--nodes 1 --shards 1");
    paged(&desk, "vault", 0);
    for hours in 1..=6 {
        desk.id(&format!("quorate rotation propose vault --max-life {hours}h -p notary"));
    }
    let stall = |request: &Request| {
        if let Request::Item { id, .. } = request {
            ASKED.lock().unwrap().insert(*id);
            return false;
        }
        true
    };
    let _relay = serve_relay(&desk, "stalling.toml", stall, |_| {});
    let watch = "timeout 120 quorate watch vault --state 'pager vault' --count 12 -c stalling.toml";
    desk.ok(&format!("{watch} -- sh -c 'cat >> paged'"));
    assert_eq!(desk.read("paged").lines().count(), 6);
    // One as the batch is printed, and one by the pager.
    let asked = ASKED.lock().unwrap().len();
    assert!(asked <= 2, "it waited for {asked} proposals");
}

#[test]
fn alarms_of_ended_proposals_keep_no_live_one_of_their_committee_waiting() {
    let desk = vault("--nodes 1 --shards 1");
    paged(&desk, "vault", 0);
    for hours in 1..=6 {
        let id = desk.id(&format!("quorate rotation propose vault --max-life {hours}h -p notary"));
        desk.json(&format!("quorate rotation withdraw vault {id} -p notary"));
    }
    approve(&desk, "vault", &propose_takeover(&desk, "vault"));
    let alarms = paged(&desk, "vault", 20);
    let place = alarms.iter().position(|it| it["alarm"]["cause"] == "waiting").unwrap();
    assert!(place < 2, "it is paged after {place} that have ended");
}
