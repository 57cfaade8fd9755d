//! Earlier releases' command lines and Python packages, against today's nodes at the old level and the new.

use crate::harness::until;
use crate::{LAST, OLDEST, Old};

const PAYER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/last_release/client.py");
const KEYS: &str = "-k a.key -k b.key -y";

/// Decides, pays, rotates, watches and exports in this committee, with pins that only that release has written.
fn use_committee(old: Old, sh: impl Fn(&str) -> String, name: &str, round: &str) {
    let python = old.python();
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
    [OLDEST, LAST].into_iter().for_each(decide_pay_and_rotate);
}

fn decide_pay_and_rotate(old: Old) {
    let (network, sh) = old.fleet("--nodes 3 --shards 2");
    let found = |by: &str, name: &str| {
        sh(&format!(r#""${by}" committee found {name} a.pub b.pub --threshold 2 {KEYS}"#));
    };
    sh(r#""$old" key generate a.key; "$old" key generate b.key; "$old" cluster down --dir ."#);
    network.heal();
    found("old", "early");
    use_committee(old, &sh, "early", "before");

    network.quorate("fleet status --healthy --wait 5min");
    network.quorate("fleet finish-upgrade --key fleet/operator.key --yes");
    until("the upgrade is finished", || !network.quorate("fleet status").contains("upgrade"));
    found("new", "late");
    use_committee(old, &sh, "early", "after");
    use_committee(old, &sh, "late", "after");
}

const READER: &str = "import sys, quorate
client = quorate.Client('cluster.toml')
committee = client.committee('plain', genesis=sys.argv[1])
assert committee.find('disputed').wait(timeout=60).outcome == 'approved'
with client.feed(committee='plain', pinned=[committee]) as feed:
    for page in feed:
        print(*(it.payload.decode() for it in page.certificates if it.outcome == 'approved'))
        if page.caught_up: break";

/// The committee `plain` has no policy and no stoppers. Its neighbour in the shard has stopped a decision.
#[test]
fn they_pay_every_approval_amid_reasons_stops_and_deferred_votes() {
    [OLDEST, LAST].into_iter().for_each(pay_every_approval);
}

fn pay_every_approval(old: Old) {
    let (network, sh) = old.fleet("--nodes 3 --shards 1");
    sh(r#"for it in a b c; do "$old" key generate $it.key; done; "$old" cluster down --dir ."#);
    network.heal();
    network.quorate("fleet status --healthy --wait 5min");
    network.quorate("fleet finish-upgrade --key fleet/operator.key --yes");
    until("the upgrade is finished", || !network.quorate("fleet status").contains("upgrade"));
    let python = old.python();
    let said = sh(&format!(
        r#""$new" committee found plain a.pub b.pub c.pub --threshold 2 {KEYS} -k c.key
        "$new" committee found strict a.pub b.pub --threshold 2 --stopper b {KEYS}
        genesis=$("$new" committee show plain --json | sed -n 's/.*"genesis": *"\([0-9a-f]*\)".*/\1/p' | head -1)
        old() {{ QUORATE_HOME=old-home "$old" "$@"; }}
        old committee show plain --genesis "$genesis"
        open() {{
            id=$("$new" decision open $1 "pay $2" --reference $2 --approve -k a.key -y --json |
                sed -n 's/.*"id": *"\([0-9a-f]*\)".*/\1/p' | head -1)
        }}
        object() {{ "$new" decision reject plain $id --reason 'not ours' "$@" -y; }}

        open strict stopped; "$new" decision stop strict $id -k b.key -y
        "$new" decision open strict 'pay strict' --reference strict --approve {KEYS}
        open plain refused; object -k b.key -k c.key || test $? = 3
        open plain dropped; object -k c.key; "$new" decision withdraw plain $id -k a.key -y
        open plain disputed; object -k c.key; old decision approve plain $id -k b.key -y
        "$new" decision show plain $id | grep 'not ours'
        open plain spoiled; "$new" key revoke c.pub {KEYS}
        "$new" decision approve plain $id -k c.key -y --timeout 3s 2>&1 | grep 'kept until the deadline'
        old decision approve plain $id -k b.key -y

        old executor --state one.db --committee plain --from-start --once -- tee -a one.paid
        old executor --state all.db --certificate --from-start --once -- tee -a all.paid
        '{python}' -c "{READER}" "$genesis" > python.paid
        for it in one all python; do echo $(grep -o 'pay [a-z]*' $it.paid | uniq); done"#
    ));
    assert!(said.ends_with(&"pay disputed pay spoiled\n".repeat(3)), "{said}");
}
