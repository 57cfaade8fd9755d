"""Release 0.2.0's clients, beside references and alarms. `.ci/old-clients` runs this with that package.

They must go on listing, watching, signing and paying, and never sign or pay what they cannot show.
"""

import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import quorate

OLD, NEW, DESK = sys.argv[1:]
KEYS = "-k alice.key -k bob.key -k carol.key"


def run(binary: str, line: str, code: int = 0) -> str:
    done = subprocess.run([binary, *line.split()], capture_output=True, text=True, check=False)
    assert done.returncode == code, f"{line}: exit {done.returncode}\n{done.stdout}{done.stderr}"
    return done.stdout


def ask(binary: str, line: str) -> Any:
    return json.loads(run(binary, f"{line} --json --yes"))


@contextmanager
def running(line: str) -> Iterator[IO[str]]:
    with subprocess.Popen([OLD, *line.split()], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout
            assert process.poll() is None, f"{line} has ended"
        finally:
            process.kill()


def open_decision(binary: str, words: str) -> str:
    return str(ask(binary, f"decision open treasury {words} --approve -k alice.key")["id"])


def lock_and_veto() -> str:
    proposal = ask(NEW, "rotation propose treasury --drill --approve -k alice.key -k bob.key")["id"]
    assert ask(OLD, f"rotation show treasury {proposal}")["lock"]["approved_ms"]
    ask(OLD, f"rotation veto treasury {proposal} -k bob.key -k carol.key")
    return str(proposal)


def main() -> None:
    assert not hasattr(quorate, "Alarm"), "this is not the old package"
    os.chdir(DESK)
    os.environ.update(QUORATE_HOME=f"{DESK}/home", QUORATE_CLUSTER=f"{DESK}/net/cluster.toml")
    run(NEW, "cluster up --dir net --nodes 3 --replicas 3 --shards 2 --threads 1")
    for who in ("alice", "bob", "carol"):
        run(OLD, f"key generate {who}.key")
    members = "alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h"
    ask(OLD, f"committee found treasury {members} {KEYS}")

    client = quorate.Client("net/cluster.toml", timeout=30)
    treasury, carol = client.committee("treasury"), Path("carol.pub").read_text().strip()
    watch, inbox = treasury.watch(), client.follow_inbox([carol])
    next(inbox)
    run(OLD, "watch treasury --state watch.json --count 0")
    with running("signer -k bob.key --json -- echo approve") as votes:
        referenced = open_decision(NEW, "hidden --reference order-1")
        proposal = lock_and_veto()
        plain = open_decision(OLD, "plain")
        vote = json.loads(votes.readline())
        assert (vote["id"], vote["action"]) == (plain, "approve"), vote

    # Each watch sees the proposal open once, and no alarm.
    due = [
        (referenced, "open"),
        (proposal, "open"),
        (proposal, "vetoed"),
        (plain, "open"),
        (plain, "approved"),
    ]
    lines = run(OLD, f"watch treasury --state watch.json --count {len(due)} --json").splitlines()
    changes = [json.loads(line)["change"]["item"] for line in lines]
    assert [(each["id"], each["outcome"]) for each in changes] == due, changes
    events = [event.item for event in itertools.islice(watch, len(due))]
    assert [(each.id, each.outcome) for each in events if each] == due, events

    # The stream outlives all of that, and offers nothing with a reference.
    last = open_decision(NEW, "last")
    for item in itertools.chain.from_iterable(inbox):
        assert item.id != referenced
        if item.id == last:
            break

    everything = {referenced, proposal, plain, last}
    assert {view.id for view in treasury.history()} == everything
    assert {view.id for view in client.inbox(carol).decisions} == {referenced, last}
    assert "treasury" in {epoch.committee for epoch in client.committees().epochs}
    for line in ("decision list treasury --all", "inbox -k carol.key"):
        assert referenced[:12] in run(OLD, line), line
    for line in ("rotation list treasury --all", "committee list", "fleet status"):
        run(OLD, line)

    run(OLD, f"decision approve treasury {referenced} -k bob.key --yes", code=7)
    try:
        treasury.decision(referenced)
    except quorate.QuorateError:
        assert ask(NEW, f"decision show treasury {referenced}")["approvals"] == 1
    else:
        raise AssertionError("a request was read without its reference")

    # An approval that they cannot verify is a gap, and is neither paid nor passed in silence.
    executor = "executor --state paid.json --committee treasury --once"
    run(OLD, f"{executor} -- tee -a paid")
    ask(NEW, f"decision approve treasury {referenced} -k bob.key")
    treasury.decision(last).approve(quorate.PrivateKey.load("bob.key"))
    run(OLD, f"{executor} -- tee -a paid", code=6)
    run(OLD, f"{executor} --allow-gaps -- tee -a paid")
    paid = [json.loads(line)["id"] for line in Path("paid").read_text().splitlines()]
    assert paid == [plain, last], paid
    with client.feed(committee="treasury") as feed:
        page = next(feed)
    assert page.gap and [each.id for each in page.certificates] == paid, page

    ask(OLD, "committee found other alice.pub --threshold 1 -k alice.key")
    ask(OLD, "rotation propose other --add bob.pub --approve -k alice.key -k bob.key")
    assert client.committee("other").epoch.number == 2
    print("the clients of 0.2.0 work")


if __name__ == "__main__":
    main()
