//! The last release's command line and Python package, against today's nodes at both of their levels.

use crate::fleet_of_the_last_release;
use crate::harness::until;

const PAYER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/last_release/client.py");
const KEYS: &str = "-k a.key -k b.key -y";

/// Decides, pays, rotates, watches and exports in this committee, with pins that only that release has written.
fn use_committee(sh: impl Fn(&str) -> String, name: &str, round: &str) {
    let python = std::env::var("QUORATE_LAST_PYTHON").expect("it has the last release's package");
    let said = sh(&format!(
        r#"genesis=$("$new" committee show {name} --json | sed -n 's/.*"genesis": *"\([0-9a-f]*\)".*/\1/p' | head -1)
        export QUORATE_HOME=old-home
        "$old" committee show {name} --genesis "$genesis"
        "$old" watch {name} --state {name}-{round}.watch --count 0
        "$old" decision open {name} 'pay {round}' --reference {round} --approve {KEYS}
        "$old" watch {name} --state {name}-{round}.watch --count 2
        "$old" rotation propose {name} --drill --approve {KEYS}
        "$old" executor --state {name}.db --committee {name} --from-start --once -- tee -a {name}.paid
        '{python}' '{PAYER}' {name} "$genesis" python-{round}
        "$old" audit export {name} --out {name}-{round}.jsonl
        "$old" verify {name}-{round}.jsonl
        for line in 'decision list {name} --all' 'inbox -k a.key' 'committee list' 'fleet status'; do "$old" $line; done
        grep -c 'pay {round}' {name}.paid"#
    ));
    assert!(said.ends_with("\n1\n"), "it was not paid once: {said}");
}

#[test]
fn they_decide_pay_and_rotate_before_the_upgrade_is_finished_and_after() {
    let (network, sh) = fleet_of_the_last_release("--nodes 3 --shards 2");
    let found = |by: &str, name: &str| {
        sh(&format!(r#""${by}" committee found {name} a.pub b.pub --threshold 2 {KEYS}"#));
    };
    sh(r#""$old" key generate a.key; "$old" key generate b.key; "$old" cluster down --dir ."#);
    network.heal();
    found("old", "early");
    use_committee(&sh, "early", "at-7");

    network.quorate("fleet status --healthy --wait 5min");
    network.quorate("fleet finish-upgrade --key fleet/operator.key --yes");
    until("the upgrade is finished", || !network.quorate("fleet status").contains("upgrade"));
    found("new", "late");
    use_committee(&sh, "early", "at-8");
    use_committee(&sh, "late", "at-8");
}
