"""An earlier release's clients against today's nodes. `.ci/old-clients` runs this with that package.

They must go on listing, watching, signing and paying. At a committee that has revoked a key they may
stop, and must pay nothing that is held. They cannot verify a request that signs a generation's id, as
all of today's do. There they must say so, pay nothing out of turn, and hide no alarm.
Their own opens and proposals sign none, so those are taken only until the fleet raises its level.
"""

import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib.metadata import version
from pathlib import Path
from typing import IO, Any

import quorate

RELEASE, OLD, NEW, DESK = sys.argv[1:]
# The last release whose requests sign no generation's id.
PLAIN = str(Path(OLD).with_name("quorate-0.7.0"))
KEYS = "-k alice.key -k bob.key -k carol.key"


def options(binary: str) -> dict[str, Any]:
    """Each release has pins of its own, so the old one learns of no epoch from the new."""
    home = f"{DESK}/{Path(binary).name}-home"
    return {"env": os.environ | {"QUORATE_HOME": home}, "text": True}


def attempt(binary: str, line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([binary, *line.split()], capture_output=True, **options(binary))


def run(binary: str, line: str) -> str:
    done = attempt(binary, line)
    assert done.returncode == 0, f"{line}: exit {done.returncode}\n{done.stdout}{done.stderr}"
    return done.stdout


def ask(binary: str, line: str) -> Any:
    return json.loads(run(binary, f"{line} --json --yes"))


@contextmanager
def running(line: str, code: int | None = None) -> Iterator[IO[str]]:
    """Gives both of its outputs. It must go on running, or else exit with `code`."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen([OLD, *line.split()], **pipes, **options(OLD)) as process:
        try:
            assert process.stdout
            yield process.stdout
            ended = process.poll() if code is None else process.wait(60)
            assert ended == code, f"{line}: exit {ended}"
        finally:
            process.kill()


def await_line(output: IO[str], words: str) -> str:
    return next(line for line in output if words in line)


def open_decision(binary: str, committee: str, words: str) -> str:
    return str(ask(binary, f"decision open {committee} {words} --approve")["id"])


def paid(file: str) -> list[str]:
    lines = Path(file).read_text().splitlines() if Path(file).exists() else []
    return [json.loads(line)["id"] for line in lines]


def first_run(state: str) -> str:
    """The executor of 0.3.0 saves no state if it stops at once. One that exists needs no option."""
    return "--from-start" if RELEASE == "0.3.0" and not Path(state).exists() else ""


def approvals_so_far(feed: Iterator[Any]) -> list[str]:
    """A page may end anywhere, as where a checkpoint did."""
    ids: list[str] = []
    for page in feed:
        ids += [each.id for each in page.certificates]
        if page.caught_up:
            break
    return ids


def all_goes_on(client: quorate.Client) -> None:
    members = "alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h"
    ask(OLD, f"committee found treasury {members} {KEYS}")
    treasury, carol = client.committee("treasury"), Path("carol.pub").read_text().strip()
    watch, inbox = treasury.watch(), client.follow_inbox([carol])
    next(inbox)
    run(OLD, "watch treasury --state watch.json --count 0")
    with running("signer -k bob.key --json -- echo approve") as votes:
        first = open_decision(PLAIN, "treasury", "first --reference order-1 -k alice.key")
        assert json.loads(await_line(votes, '"action"'))["id"] == first
    drill = "rotation propose treasury --drill --approve -k alice.key -k bob.key"
    proposal = ask(PLAIN, drill)["id"]
    assert ask(OLD, f"rotation show treasury {proposal}")["lock"]["approved_ms"]
    ask(OLD, f"rotation veto treasury {proposal} -k bob.key -k carol.key")

    # The proposal opens, waits and has two vetoes, each of which is an alarm.
    due = [(first, "open"), (first, "approved"), *[(proposal, "open")] * 4, (proposal, "vetoed")]
    lines = run(OLD, f"watch treasury --state watch.json --count {len(due)} --json").splitlines()
    changes = [json.loads(line)["change"]["item"] for line in lines]
    assert [(each["id"], each["outcome"]) for each in changes] == due, changes
    events = [event.item for event in itertools.islice(watch, len(due))]
    assert [(each.id, each.outcome) for each in events if each] == due, events

    last = open_decision(OLD, "treasury", "last -k alice.key")
    assert any(item.id == last for item in itertools.chain.from_iterable(inbox))
    assert {view.id for view in treasury.history()} == {first, proposal, last}
    assert {view.id for view in client.inbox(carol).decisions} == {last}
    for line in ("decision list treasury --all", "inbox -k carol.key"):
        assert last[:12] in run(OLD, line), line
    for line in ("rotation list treasury --all", "committee list", "fleet status"):
        run(OLD, line)

    treasury.decision(last).approve(quorate.PrivateKey.load("bob.key"))
    assert treasury.find("order-1").wait(30).outcome == "approved"
    run(OLD, f"decision wait treasury {last}")
    run(OLD, "executor --state paid.json --committee treasury --once -- tee -a paid")
    assert paid("paid") == [first, last]
    with client.feed(committee="treasury") as feed:
        assert approvals_so_far(feed) == [first, last]

    # A freeze alone takes nothing from them.
    ask(PLAIN, "rotation propose treasury --freeze --approve -k alice.key -k bob.key")
    run(OLD, "audit export treasury --out audit.jsonl")
    assert treasury.certificate(last).outcome == "approved" and treasury.refresh().config.frozen


def nothing_held_is_paid(client: quorate.Client, name: str, freeze: str) -> None:
    """Each client has verified the epoch that the approvals captured, and so needs no later one."""
    ask(OLD, f"committee found {name} alice.pub bob.pub carol.pub --threshold 2 {KEYS}")
    committee = client.committee(name)
    early = open_decision(OLD, name, "early -k alice.key -k carol.key")
    late = open_decision(OLD, name, "late -k carol.key")
    held = [early, late]
    if freeze:
        held.append(open_decision(OLD, name, "sound -k alice.key -k bob.key"))
    decisions = [committee.decision(id) for id in held]
    executor = f"executor --committee {name} --state {name}"
    with (
        client.feed(committee=name, from_now=True, pinned=[committee]) as following,
        running(f"{executor}-running.json --from-now -- tee -a {name}-paid", 6) as said,
    ):
        next(following)
        await_line(said, "caught up")
        revoke = f"rotation propose {name} --revoke carol.pub {freeze} --approve"
        assert ask(PLAIN, f"{revoke} -k alice.key -k bob.key")["outcome"] == "executed"
        assert ask(NEW, f"decision approve {name} {late} -k alice.key")["outcome"] == "approved"
        # Its pages may lag. With a proof, it would go on to the live epoch, which it cannot read.
        stop = next(line for line in said if "GAP" in line or "newer release" in line)
        assert "GAP" in stop, stop
        page = next(page for page in following if page.certificates or page.gap)
        assert page.gap and not page.certificates, page

    with client.feed(committee=name, pinned=[committee]) as feed:
        page = next(page for page in feed if page.certificates or page.gap)
    assert page.gap and not page.certificates, page
    for decision in decisions:
        with suppress(quorate.Unrecognized):
            raise AssertionError(decision.wait(30))
        for command in ("wait", "certificate", "show"):
            assert attempt(OLD, f"decision {command} {name} {decision.id}").returncode, command
    assert attempt(OLD, f"{executor}.json --once -- tee -a {name}-paid").returncode
    attempt(OLD, f"{executor}.json --once --allow-gaps -- tee -a {name}-paid")
    assert paid(f"{name}-paid") == []


def no_revoked_approval_is_paid(client: quorate.Client, name: str, freeze: str) -> None:
    """These clients can read a revocation, so they hold the approval themselves."""
    ask(OLD, f"committee found {name} alice.pub bob.pub carol.pub --threshold 2 {KEYS}")
    held = open_decision(OLD, name, "early -k alice.key -k carol.key")
    sound = open_decision(OLD, name, "sound -k alice.key -k bob.key")
    revoke = f"rotation propose {name} --revoke carol.pub {freeze} --approve"
    assert ask(OLD, f"{revoke} -k alice.key -k bob.key")["outcome"] == "executed"
    payable = [] if freeze else [sound]

    assert attempt(OLD, f"decision wait {name} {held}").returncode
    with client.feed(committee=name, pinned=[client.committee(name)]) as feed:
        assert approvals_so_far(feed) == payable
    attempt(OLD, f"executor --committee {name} --state {name}.json --once -- tee -a {name}-paid")
    assert paid(f"{name}-paid") == payable


def new_requests_stop_them_aloud(client: quorate.Client) -> None:
    members = "alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h"
    ask(OLD, f"committee found mixed {members} {KEYS}")
    committee, executor = client.committee("mixed"), "executor --committee mixed --state mixed.json"
    run(OLD, "watch mixed --state mixed-watch.json --count 0")
    with running("signer -k bob.key --committee mixed -- echo approve") as said:
        new = open_decision(NEW, "mixed", "new -k alice.key")
        assert "newer release" in await_line(said, new[:12])
    assert ask(NEW, f"decision approve mixed {new} -k carol.key")["outcome"] == "approved"
    later = open_decision(OLD, "mixed", "later -k alice.key -k carol.key")
    drill = ask(NEW, "rotation propose mixed --drill --approve -k alice.key -k bob.key")["id"]

    pay = f"{executor} --once --allow-gaps -- tee -a mixed-paid"
    for line in (f"decision wait mixed {new}", pay, "watch mixed --count 1", "inbox -k carol.key"):
        done = attempt(OLD, line)
        assert done.returncode and "newer release" in done.stderr, done
    with running("watch mixed --state mixed-watch.json --json") as said:
        assert drill in await_line(said, '"waiting"')
    with suppress(quorate.Unrecognized):
        raise AssertionError(committee.decision(new).wait(30))
    with client.feed(committee="mixed") as feed, suppress(quorate.CursorExpired):
        page = next(page for page in feed if page.certificates or page.gap)
        assert page.gap, page

    # Today's executor goes on from the same state, and has skipped nothing.
    assert paid("mixed-paid") == []
    executor += f" {first_run('mixed.json')}"
    run(NEW, f"{executor} --genesis {committee.genesis} --once -- tee -a mixed-paid")
    assert paid("mixed-paid") == [new, later]


def rules_stop_them_aloud(client: quorate.Client) -> None:
    rule = "--rule=any=1 of alice,bob,carol"
    found = f"committee found ruled alice.pub bob.pub carol.pub {KEYS} --yes"
    subprocess.run([NEW, *found.split(), rule], check=True, capture_output=True, **options(NEW))
    approved = open_decision(NEW, "ruled", "first --rule any -k alice.key")
    waiting = ask(NEW, "decision open ruled second --rule any -k alice.key")["id"]
    for line in (
        "committee show ruled",
        "decision open ruled third -k alice.key --yes",
        f"decision wait ruled {approved}",
        f"decision approve ruled {waiting} -k bob.key --yes",
        "executor --committee ruled --state ruled.json --once --allow-gaps -- tee -a ruled-paid",
    ):
        assert attempt(OLD, line).returncode, line
    with suppress(quorate.Unrecognized):
        raise AssertionError(client.committee("ruled").decision(approved).wait(30))
    assert paid("ruled-paid") == [] and not ask(NEW, f"decision show ruled {waiting}")["votes"]


def passkeys_stop_them_aloud(client: quorate.Client) -> None:
    """The passkey joins once they know the committee, and its vote is needed."""
    ask(OLD, "committee found people alice.pub --threshold 1 -k alice.key")
    committee, executor = client.committee("people"), "executor --committee people --once"
    pay = f"--state people.json --genesis {committee.genesis} -- tee -a people-paid"
    signer = Path(__file__).with_name("passkey_signer.py")
    Path("pia").write_text(f"#!/bin/sh\nexec '{sys.executable}' '{signer}' $1")
    Path("pia").chmod(0o700)
    pia, both = run("./pia", "public-key").strip(), "-k alice.key -k command:./pia"
    ask(NEW, f"rotation propose people --add pia={pia} --threshold 2 --approve {both}")
    approved = open_decision(NEW, "people", f"first {both}")
    for line in (
        "committee show people",
        "decision open people second -k alice.key --yes",
        f"decision wait people {approved}",
        f"{executor} --allow-gaps {pay}",
    ):
        assert attempt(OLD, line).returncode, line
    with suppress(quorate.Unrecognized, quorate.Invalid):
        raise AssertionError(committee.decision(approved).wait(30))
    assert paid("people-paid") == []
    run(NEW, f"{executor} {first_run('people.json')} {pay}")
    assert paid("people-paid") == [approved]


def a_new_fleet_refuses_them_aloud() -> None:
    os.environ.update(QUORATE_CLUSTER=f"{DESK}/new/cluster.toml")
    run(NEW, "cluster up --dir new --nodes 1 --replicas 1 --shards 1 --threads 1")
    ask(OLD, "committee found late alice.pub --threshold 1 -k alice.key")
    for line in ("decision open late pay", "rotation propose late --add bob.pub"):
        done = attempt(OLD, f"{line} -k alice.key --yes")
        assert done.returncode and "Upgrade the client" in done.stderr, done


def going_back_is_a_restore() -> None:
    """The steps of "Going back" in crates/cluster/README.md, on the old release's fleet."""
    os.environ.update(QUORATE_CLUSTER=f"{DESK}/upgraded/cluster.toml")
    run(OLD, "cluster up --dir upgraded --nodes 1 --replicas 1 --shards 1 --threads 1")
    ask(OLD, f"committee found vault alice.pub bob.pub carol.pub --threshold 2 {KEYS}")
    early = open_decision(OLD, "vault", "early -k alice.key -k bob.key")
    run(OLD, "fleet backup --out backup")
    run(OLD, "cluster down --dir upgraded")
    run(NEW, "cluster up --dir upgraded")
    ask(PLAIN, "rotation propose vault --remove carol --approve -k alice.key -k bob.key")
    assert "an earlier release" in attempt(NEW, "fleet backup --out backup").stderr
    run(OLD, "committee history vault --times --out vault.json")
    run(NEW, "cluster down --dir upgraded")
    assert "data directory" in attempt(OLD, "node --config upgraded/nodes/0/node.toml").stderr

    os.environ.update(QUORATE_CLUSTER=f"{DESK}/restored/cluster.toml")
    run(OLD, "cluster restore --from backup --dir restored --chain vault.json")
    run(OLD, "cluster up --dir restored")
    assert "epoch 2 (live)" in run(OLD, "committee show vault")
    run(OLD, f"decision certificate vault {early}")
    assert "close-proving" in attempt(OLD, "decision open vault late -k alice.key --yes").stderr
    ask(OLD, "fleet close-proving --key upgraded/fleet/operator.key")
    open_decision(OLD, "vault", "late -k alice.key")


def main() -> None:
    assert version("quorate") == RELEASE, "this is not the old package"
    os.chdir(DESK)
    os.environ.update(QUORATE_CLUSTER=f"{DESK}/net/cluster.toml")
    # An upgrade leaves the fleet at the level before this release's.
    run(PLAIN, "cluster up --dir net --nodes 3 --replicas 3 --shards 2 --threads 1")
    run(PLAIN, "cluster down --dir net")
    run(NEW, "cluster up --dir net")
    for who in ("alice", "bob", "carol"):
        run(OLD, f"key generate {who}.key")
    client = quorate.Client("net/cluster.toml", timeout=30)
    all_goes_on(client)
    check = nothing_held_is_paid if RELEASE == "0.3.0" else no_revoked_approval_is_paid
    check(client, "robbed", "")
    check(client, "frozen", "--freeze")
    new_requests_stop_them_aloud(client)
    rules_stop_them_aloud(client)
    passkeys_stop_them_aloud(client)

    # They still serve the other committees.
    ask(OLD, "committee found other alice.pub --threshold 1 -k alice.key")
    wages = open_decision(OLD, "other", "wages -k alice.key")
    run(OLD, "executor --state other.json --committee other --once -- tee -a wages")
    assert paid("wages") == [wages]
    ask(OLD, "rotation propose other --add bob.pub --approve -k alice.key -k bob.key")
    assert client.committee("other").epoch.number == 2
    a_new_fleet_refuses_them_aloud()
    if RELEASE == "0.7.0":
        going_back_is_a_restore()
    print(f"the clients of {RELEASE} work, and pay nothing that is held")


if __name__ == "__main__":
    main()
