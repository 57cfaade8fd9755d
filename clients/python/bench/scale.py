"""Times the client against 4,000 committees and a chain of 10,000 epochs.

    python scale.py CLUSTER_TOML

The first run fills the cluster, which must be a throwaway: the keys are derived from their names.
"""

import hashlib
import statistics
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from quorate import Client, Config, Failure, Member, PrivateKey, Refused, verify_chain

COMMITTEES, EPOCHS, DECISIONS, RUNS = 4_000, 10_000, 4_000, 3


def key_named(name):
    return PrivateKey(Ed25519PrivateKey.from_private_bytes(hashlib.sha256(name.encode()).digest()))


KEYS = {name: key_named(name) for name in ("alice", "bob", "carol")}
ALICE, BOB, CAROL = KEYS.values()
CONFIG = Config.of((Member.voter(name, key.public_key) for name, key in KEYS.items()), threshold=2)


def succeeded(results):
    for result in results:
        if isinstance(result, Failure):
            raise result
    return results


def fill(client):
    names = [f"c{number}" for number in range(COMMITTEES)]
    if len(client.committees().epochs) < COMMITTEES:
        succeeded(client.batch(client.sign_genesis(name, CONFIG, KEYS.values()) for name in names))
        for name in names:
            client.committee(name).open(b"awaits carol", ALICE, no_reference=True)
    long = client.found("long", CONFIG, KEYS.values())
    while (epoch := long.refresh()).number < EPOCHS:
        try:
            drill = long.propose(epoch.successor(CONFIG), ALICE)
            succeeded(client.batch(drill.sign_vote("approve", key) for key in (ALICE, BOB)))
        except Refused as refused:
            if refused.code != "limit_reached":
                raise
            time.sleep(1)
    return long


def report(what, action):
    walls, cpus = [], []
    for _ in range(RUNS):
        wall, cpu = time.perf_counter(), time.process_time()
        action()
        walls.append(time.perf_counter() - wall)
        cpus.append(time.process_time() - cpu)
    wall_ms, cpu_ms = (1000 * statistics.median(times) for times in (walls, cpus))
    print(f"{what:48} {wall_ms:9.1f} ms {cpu_ms:9.1f} ms of CPU", flush=True)


def main(client):
    long = fill(client)
    chain = long.chain()

    def decide():
        decision = long.open(b"one", ALICE, no_reference=True)
        decision.approve(ALICE)
        decision.approve(BOB)
        decision.wait()

    def decide_in_bulk():
        decisions = succeeded(long.open_many([b"many"] * DECISIONS, ALICE, no_reference=True))
        votes = (each.sign_vote("approve", key) for each in decisions for key in (ALICE, BOB))
        succeeded(client.batch(votes))

    report("list the committees", client.committees)
    report("read an inbox", lambda: client.inbox(CAROL.public_key))
    report("first use of a short chain", lambda: client.committee("c0"))
    report("first use of the long chain", lambda: client.committee("long"))
    report("the same, from a trusted epoch", lambda: client.committee("long", trusted=long.epoch))
    report(
        "verify the long chain offline", lambda: verify_chain(chain, client.trust, genesis="any")
    )
    report("open, approve twice and wait, on the long chain", decide)
    report(f"open and approve {DECISIONS} in batches", decide_in_bulk)


if __name__ == "__main__":
    with Client(sys.argv[1]) as connected:
        main(connected)
