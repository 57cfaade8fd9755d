"""How long `key revoke --freeze` takes to stop a key in thousands of committees.

Each committee is 2 of Alice, Bob and a stolen key. All the while the thief opens decisions,
proposes, withdraws, rejects the others' proposals and reports Alice. Alice and Bob run one command
each, with no pins. Every chain is then verified. It needs the Python client.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from datetime import timedelta
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import quorate
from quorate import Client, Config, Epoch, Member, PrivateKey, ProposalView, Request
from quorate.messages import Choice, vote_message

PEOPLE = ("alice", "bob", "stolen")
MODES = ("together", "in-turn", "shard-away")
BATCH = 200
HEAD_START_S = 5


class Thief:
    def __init__(self, folder: Path) -> None:
        self.client = Client(folder / "net/cluster.toml")
        self.key, self.alice = (PrivateKey.load(folder / f"{it}.key") for it in ("stolen", "alice"))

    def requests(self, live: Epoch, read: quorate.LiveEpoch) -> Iterator[Request]:
        """One proposal is the very removal that the others want, so that he can withdraw it."""
        own, hour, minute = self.key.public_key, timedelta(hours=1), timedelta(minutes=1)
        for config in (live.config, live.config.changed(revoke=[own])):
            terms = quorate.Terms.fresh(read.generation, hour, minute, read.generation_id)
            body = quorate.Proposal(live.successor(config), own, terms)
            yield quorate.SignedProposal(body, self.key.sign(body.message).hex())
        theft = quorate.Open(live.committee, live.genesis_hash, own, terms, "00")
        yield quorate.SignedOpen(theft, self.key.sign(theft.message).hex())
        yield quorate.Report.signed(live, self.alice.public_key, self.key)

    def vote(self, view: ProposalView) -> Request:
        body, own = view.proposal.body, self.key.public_key
        choice: Choice = "withdraw" if body.proposer == own else "reject"
        signature = self.key.sign(vote_message("proposal", body.next.parent, view.id, choice))
        place = (view.committee, "proposal", view.id, body.next.parent)
        return quorate.Vote(*place, choice, own, signature.hex())

    def flood(self, taken: Synchronized) -> None:
        own = self.key.public_key
        while True:
            with suppress(quorate.Failure, quorate.Invalid):
                seats = self.client.committees(own, partial=True).epochs
                seats = random.sample(seats, min(len(seats), BATCH))
                if not seats:
                    time.sleep(0.1)
                    continue
                path = f"/committees/{seats[0].committee}"
                read = self.client.transport.get(path, quorate.LiveEpoch)
                self.send([it for live in seats for it in self.requests(live, read)], taken)
                self.send([self.vote(view) for view in self.client.proposals(own)], taken)

    def send(self, requests: list[Request], taken: Synchronized) -> None:
        replies = self.client.batch(requests)
        with taken.get_lock():
            taken.value += sum(not isinstance(it, quorate.Failure) for it in replies)


def steal(folder: Path, taken: Synchronized) -> None:
    Thief(folder).flood(taken)


class Trial:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.keys = {name: PrivateKey.generate() for name in PEOPLE}
        self.names = [f"vault-{number:05}" for number in range(args.committees)]
        for name, key in self.keys.items():
            key.save(folder / f"{name}.key")

    def cluster(self, *words: str) -> bytes:
        command = [self.args.binary, "cluster", *words, "--dir", self.folder / "net"]
        return subprocess.check_output(command, stderr=subprocess.DEVNULL)

    def found(self, client: Client) -> None:
        members = [Member.voter(name, key.public_key) for name, key in self.keys.items()]
        config = Config.of(members, threshold=2)
        geneses = [client.sign_genesis(name, config, self.keys.values()) for name in self.names]
        failures = [it for it in client.batch(geneses) if isinstance(it, quorate.Failure)]
        assert not failures, failures[0]

    @contextmanager
    def thieves(self) -> Iterator[Synchronized]:
        context = multiprocessing.get_context("spawn")
        taken = context.Value("q", 0)
        thieves = [
            context.Process(target=steal, args=(self.folder, taken))
            for _ in range(self.args.thieves)
        ]
        for thief in thieves:
            thief.start()
        try:
            time.sleep(HEAD_START_S)
            assert taken.value, "the thief has done nothing"
            yield taken
        finally:
            for thief in thieves:
                thief.kill()
                thief.join()

    @contextmanager
    def shard_away(self, client: Client) -> Iterator[set[str]]:
        """Pauses two of shard 0's replicas. Gives the committees of each shard that needs them."""
        shards = client.network.shards
        nodes = set(shards[0].replicas[:2])
        away = {at for at, shard in enumerate(shards) if nodes <= set(shard.replicas)}
        status = json.loads(self.cluster("status", "--json"))["nodes"]
        pids = [node["pid"] for node in status if node["id"] in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(HEAD_START_S)
            yield {name for name in self.names if quorate.shard_of(name, len(shards)) in away}
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def revoke(self, who: str) -> subprocess.Popen:
        stolen = self.keys["stolen"].public_key
        command = [self.args.binary, "key", "revoke", stolen, "--freeze", "--yes", "--json"]
        command += ["--key", f"{who}.key", "--cluster", "net/cluster.toml"]
        home = {"QUORATE_HOME": str(self.folder / who)}
        with open(self.folder / f"{who}.json", "w") as results:
            return subprocess.Popen(
                command,
                cwd=self.folder,
                env=os.environ | home,
                stdout=results,
                stderr=subprocess.DEVNULL,
            )

    def run(self, mode: str, client: Client) -> dict:
        outage = self.shard_away(client) if mode == "shard-away" else nullcontext(set())
        with self.thieves() as taken, outage as away:
            before, first_s = taken.value, time.time()
            alice = self.revoke("alice")
            if mode == "in-turn":
                alice.wait()
            last_s = time.time()
            codes = {"bob": self.revoke("bob").wait(), "alice": alice.wait()}
            ended_s, flood = time.time(), taken.value - before

        # A freeze leaves the thief his seats, so he would otherwise go on and slow these reads.
        frozen_s, outcomes = [], Counter()
        for name in sorted(set(self.names) - away):
            links = client.committee(name).chain(times=True).links
            assert links[1].stop and links[-1].epoch.config.frozen, f"{name} is not frozen"
            frozen_s.append(links[1].activated_ms / 1000 - last_s)
            outcomes["revoked" if links[-1].epoch.config.revoked else "only frozen"] += 1
        said = json.loads((self.folder / "bob.json").read_text())
        unreachable, shards = said["unreachable"], len(client.network.shards)
        named = {it for it in self.names if quorate.shard_of(it, shards) in unreachable}
        assert away <= named | set(said["unstopped"]), "the remainder is not named"
        assert not away or 0 not in codes.values(), "it succeeded though a shard is away"
        assert mode != "in-turn" or codes["alice"] != 0, "it succeeded though nothing was frozen"
        return {
            "mode": mode,
            "last freeze, s after the second command began": round(max(frozen_s), 2),
            "both commands, s": round(ended_s - first_s, 1),
            "first command alone, s": round(last_s - first_s, 1),
            "this script's checks, s": round(time.time() - ended_s, 1),
            "exit codes": codes,
            "away": len(away),
            "named as unstopped": len(said["unstopped"]),
            "thief's requests taken meanwhile": flood,
            **outcomes,
        }


def trial(args: argparse.Namespace, mode: str) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        it = Trial(args, Path(folder))
        it.cluster("up", "--nodes", str(args.nodes), "--replicas", "3", "--shards", "16")
        try:
            with Client(it.folder / "net/cluster.toml") as client:
                it.found(client)
                return it.run(mode, client)
        finally:
            it.cluster("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--only", choices=MODES)
    parser.add_argument("--committees", type=int, default=4000)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--thieves", type=int, default=4, help="processes that use the stolen key")
    args = parser.parse_args()
    for mode in MODES:
        if args.only in (None, mode):
            print(json.dumps(trial(args, mode)), flush=True)


if __name__ == "__main__":
    main()
