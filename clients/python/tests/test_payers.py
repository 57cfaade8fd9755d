"""Promise S, for every way of signing and paying that the docs show, under random kills.

Each payer has a folder, and runs the same `pay` there. That notes its start, waits at a gate, and
pays once for each reference. Before each incident every payer is stopped at the gate, so what it
starts afterwards is judged with no clock and no allowance.

The signers' policies wait at the same gate. They sit on a second committee, with too little weight
to end a decision, so each vote that they send is counted and can be seen.
"""

import os
import random
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cli

# Two copies at once would both get past the test, and pay twice.
PAY = """#!/bin/sh
echo "$1" >> started
while [ -e ../gate ]; do sleep 0.02; done
[ -s "paid-$1" ] || { sleep 0.05; echo paid >> "paid-$1"; }
"""
EACH_LINE = """while read -r line; do
  id=${line#*'"id":"'} reference=${line#*'"reference":"'}
  id=${id%%'"'*} reference=${reference%%'"'*}
  BODY
done"""
WAITS = """while sleep 0.05; do while read -r id reference; do
  [ -s "paid-$reference" ] && continue
  quorate decision wait withdrawals "$id" > /dev/null 2>&1 && ../pay "$reference"
  [ $? = 11 ] && echo "held $id"
done < ../opened; done"""
BEFORE_THE_LOOP = """
import os, pickle, subprocess, sys
from quorate import Client

class Saved(dict):
    def __setitem__(self, shard, bookmark):
        super().__setitem__(shard, bookmark)
        with open("state.new", "wb") as file:
            pickle.dump(dict(self), file)
        os.rename("state.new", "state")
        print(*(f"held {each.certificate.id}" for each in page.held), flush=True)

def pay(certificate):
    subprocess.run(["../pay", certificate.payload], check=True)

client, paid = Client(os.environ["QUORATE_CLUSTER"]), []
treasury = client.committee("withdrawals", genesis=sys.argv[1])
bookmarks = Saved(pickle.load(open("state", "rb")) if os.path.exists("state") else {})
"""
POLICY = """#!/bin/sh
echo "$1" >> started
while [ -e ../gate ]; do sleep 0.02; done
"""
PYTHON_SIGNER = """
import os, subprocess
from quorate import Client, Decision, PrivateKey, Refused, Unknown

client, key = Client(os.environ["QUORATE_CLUSTER"]), PrivateKey.load("../gina.key")
for batch in client.follow_inbox([key.public_key]):
    wanted = [item for item in batch if isinstance(item, Decision)]
    for item in wanted:
        subprocess.run(["../policy", item.id], check=True)
    for item, result in zip(wanted, client.batch(it.sign_vote("approve", key) for it in wanted)):
        if isinstance(result, Unknown):
            raise result
        if isinstance(result, Refused):
            print(item.id, result.code, flush=True)
"""


def documented_loop():
    page = (REPOSITORY / "docs/python.md").read_text()
    return re.search(r"^with client\.feed\(.*?(?=^```)", page, re.M | re.S)[0]


class Payer:
    """A process under a supervisor."""

    def __init__(self, cli, name, *command):
        self.folder, self.command = cli.directory / name, command
        self.is_executor = "executor" in command
        binaries = Path(os.environ["QUORATE_BIN"]).absolute().parent
        self.env = os.environ | {
            "PATH": f"{binaries}:{binaries}/examples:{os.environ['PATH']}",
            "QUORATE_HOME": str((self.folder if self.is_executor else cli.directory) / "home"),
            "QUORATE_CLUSTER": str(cli.cluster),
        }
        (self.folder / "home").mkdir(0o700, parents=True)
        (self.folder / "started").touch()
        if self.is_executor:
            # It pays only what opens after its first run.
            first = *command[: command.index("--")], "--once", "--", "true"
            subprocess.run(first, cwd=self.folder, env=self.env, check=True)
        self.start()

    def start(self):
        with open(self.folder / "output", "a") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            self.process = subprocess.Popen(
                self.command, cwd=self.folder, env=self.env, start_new_session=True, **streams
            )

    def kill(self):
        """An executor's programs are in groups of their own, which it must see to itself."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def restart(self):
        self.kill()
        self.start()

    def read(self, name):
        return (self.folder / name).read_text()

    def started(self):
        return self.read("started").split()

    def paid(self):
        return {file.name[5:]: file.read_text() for file in self.folder.glob("paid-*")}


class Stage:
    def __init__(self, cli):
        self.cli, self.rng, self.payers = cli, random.Random(1), []
        self.due, self.stolen, self.gate = [], [], cli.directory / "gate"
        self.signers, self.to_sign, self.not_to_sign = [], [], []

    @property
    def programs(self):
        return self.payers + self.signers

    def until(self, what, holds, among=None):
        deadline = time.monotonic() + 180
        while late := [program for program in among or self.payers if not holds(program)]:
            assert time.monotonic() < deadline, (what, late[0].folder, late[0].read("output"))
            for program in self.programs:
                if program.process.poll() is not None:
                    program.restart()
            time.sleep(0.02)

    def open(self, *keys, count=1):
        """The first key opens, and all approve. Two are enough."""
        references = self.stolen if {"carol", "dana"} & set(keys) else self.due
        for _ in range(count):
            reference = f"{keys[0]}-{len(references)}"
            references.append(reference)
            words = "decision", "open", "withdrawals", reference, "--reference", reference
            id = self.cli.json(*words, "--approve", *signed_by(*keys))["id"]
            with open(self.cli.directory / "opened", "a") as opened:
                opened.write(f"{id} {reference}\n")
        return id

    def ask_signers(self, opener):
        id = self.cli.json(
            "decision", "open", "--no-reference", "signed", opener, *signed_by(opener)
        )["id"]
        (self.to_sign if opener == "alice" else self.not_to_sign).append(id)
        return id

    def votes(self, ids):
        """Each signer's folder is named for its key."""
        listed = self.cli.json("decision", "list", "signed")["decisions"]
        cast = {it["id"]: {(by["voter"], by["choice"]) for by in it["votes"]} for it in listed}
        return [cast[id] for id in ids]

    def has_signed_all(self, signer):
        return all((signer.folder.name, "approve") in cast for cast in self.votes(self.to_sign))

    def stop_the_signers(self, opener):
        """Each is in the middle of judging a decision. Call it once the gate is shut."""
        id = self.ask_signers(opener)
        self.until("it is at the gate", lambda signer: id in signer.started(), self.signers)
        return id

    def see_held_back(self, *ids):
        def has_held_back(signer):
            lines = signer.read("output").splitlines()
            held = " ".join(it for it in lines if '"abstain"' in it or it.endswith(" held_back"))
            return all(id in held for id in ids) or any(self.votes(ids))

        self.until("it holds back", has_held_back, self.signers)
        assert not any(self.votes(ids))

    def kill_everything(self, between=lambda: None):
        """Each program, one node, and the whole fleet, in any order."""
        victims = [*self.programs, 1, 3]
        for victim in self.rng.sample(victims, len(victims)):
            between()
            time.sleep(self.rng.uniform(0, 0.1))
            if isinstance(victim, Payer):
                victim.restart()
                continue
            nodes = self.cli.json("cluster", "status", "--dir", "net")["nodes"]
            for node in self.rng.sample(nodes, victim):
                os.kill(node["pid"], signal.SIGKILL)
            while self.count_nodes() > len(nodes) - victim:
                time.sleep(0.02)
            self.cli("cluster", "up", "--dir", "net")

    def count_nodes(self):
        nodes = self.cli.json("cluster", "status", "--dir", "net")["nodes"]
        return sum(node["up"] for node in nodes)

    def work(self):
        def add_work():
            self.open("alice", "bob", count=2)
            self.ask_signers("alice")

        self.kill_everything(between=add_work)
        self.until("all is signed", self.has_signed_all, self.signers)
        self.until("all is paid", lambda payer: all(map(payer.paid().get, self.due)))

    def stop_at_the_gate(self):
        # After a crash a payer may repeat itself, and this one comes after all of that.
        self.open("alice", "bob")
        self.until("it has caught up", lambda payer: self.due[-1] in payer.paid())
        self.gate.touch()
        self.open("alice", "bob")
        self.until("it is at the gate", lambda payer: self.due[-1] in payer.started())

    def has_held(self, payer, id):
        if not payer.is_executor:
            return id in payer.read("output")
        waiting = self.cli.json("executor", "status", "--state", payer.folder / "state")
        return any(it["id"] == id and it["status"] != "queued" for it in waiting["approvals"])


def signed_by(*keys):
    return ["--yes", *(word for key in keys for word in ("-k", f"{key}.key"))]


@pytest.fixture
def stage(tmp_path):
    stage = Stage(Cli(tmp_path, tmp_path / "net/cluster.toml"))
    try:
        stage.cli("cluster", "up", "--dir", "net", "--nodes", 3, "--replicas", 3, "--shards", 2)
        yield stage
    finally:
        for program in stage.programs:
            program.kill()
        stage.gate.unlink(missing_ok=True)
        stage.cli("cluster", "down", "--dir", "net")


def test_no_payer_pays_a_thief_or_through_a_freeze_or_twice(stage):
    cli, people = stage.cli, ("alice", "bob", "carol", "dana")
    everyone = *people, "erin", "frank", "gina"
    for who in everyone:
        cli("key", "generate", f"{who}.key")
    founding = "committee", "found", "withdrawals", *(f"{who}.pub" for who in people)
    cli(*founding, "--threshold", 2, *signed_by(*people))
    genesis = cli.json("committee", "show", "withdrawals")["genesis"]
    founding = "committee", "found", "signed", *(f"{who}.pub" for who in everyone)
    weights = "--weight", "alice=10", "--weight", "bob=10"
    cli(*founding, *weights, "--threshold", 13, *signed_by(*everyone))
    (cli.directory / "opened").touch()
    for name, script in ("pay", PAY), ("policy", POLICY):
        (cli.directory / name).write_text(script)
        (cli.directory / name).chmod(0o755)

    def signer(who, body, *options):
        words = "quorate", "signer", "-k", f"../{who}.key", "--json", *options
        body = f'../policy "$id" && {body}'
        return Payer(cli, who, *words, "--", "sh", "-c", EACH_LINE.replace("BODY", body))

    stage.signers += [
        signer("erin", "echo approve"),
        signer("frank", 'echo "$id approve"', "--long-lived"),
        Payer(cli, "gina", sys.executable, "-c", PYTHON_SIGNER),
    ]

    def executor(name, body, *options):
        words = "quorate", "executor", "--committee", "withdrawals", "--state", "state", *options
        words += "--genesis", genesis
        return Payer(cli, name, *words, "--", "sh", "-c", EACH_LINE.replace("BODY", body))

    answer = '../pay "$reference" && echo "$id"'
    stage.payers += [
        executor("per-payment", '../pay "$reference" || exit'),
        executor("long-lived", answer, "--long-lived"),
        executor("batches", f"{answer} &", "--long-lived", "--batches"),
        Payer(cli, "wait", "sh", "-c", WAITS),
        Payer(cli, "python", sys.executable, "-c", BEFORE_THE_LOOP + documented_loop(), genesis),
        Payer(cli, "rust", "payer", cli.cluster, "withdrawals", genesis, "state", "../pay"),
    ]
    stage.work()

    # A theft, and a revocation with no freeze. One of the thief's decisions is approved after it.
    stage.stop_at_the_gate()
    stage.open("carol", "alice", count=3)
    stage.open("alice", "bob", count=3)
    stage.open("bob", "carol", count=3)
    late = stage.open("carol")
    asked = stage.stop_the_signers("carol"), stage.ask_signers("carol")
    stage.ask_signers("alice")
    cli("key", "revoke", "carol.pub", *signed_by("alice", "bob", "dana"))
    cli("decision", "approve", "withdrawals", late, *signed_by("alice"))
    stage.gate.unlink()
    stage.see_held_back(*asked)
    stage.work()
    stage.until("it holds the thief's last", lambda payer: stage.has_held(payer, late))

    # Another, with a freeze.
    stage.stop_at_the_gate()
    stage.open("dana", "alice", count=3)
    frozen = stage.open("alice", "bob")
    stage.open("alice", "bob", count=5)
    asked = stage.stop_the_signers("alice"), stage.ask_signers("alice"), stage.ask_signers("dana")
    cli("key", "revoke", "dana.pub", "--freeze", *signed_by("alice", "bob"))
    before = [payer.started() for payer in stage.payers]
    stage.gate.unlink()
    stage.until("it meets the freeze", lambda payer: stage.has_held(payer, frozen))
    stage.see_held_back(*asked)
    stage.kill_everything()
    assert not any(stage.votes(asked))
    assert [payer.started() for payer in stage.payers] == before
    for name in "withdrawals", "signed":
        cli("rotation", "propose", name, "--unfreeze", "--approve", *signed_by("alice", "bob"))
    stage.work()

    assert not any(stage.votes(stage.not_to_sign))
    for payer in stage.payers:
        assert not set(payer.started()) & set(stage.stolen), payer.folder
        assert payer.paid() == dict.fromkeys(stage.due, "paid\n"), payer.folder
