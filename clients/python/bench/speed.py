"""Times this client for measure/clients.py, which describes the arguments and the output."""

from __future__ import annotations

import secrets
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

from quorate import Client, Config, Member, PrivateKey

IN_TURN = 200


@contextmanager
def timed(what: str, count: int) -> Iterator[None]:
    wall, cpu = time.perf_counter(), time.process_time()
    yield
    print(what, count, time.perf_counter() - wall, time.process_time() - cpu, sep="\t")


def main(client: Client, seats: int, threshold: int, size: int, count: int) -> None:
    keys = [PrivateKey.generate() for _ in range(seats)]
    members = (Member.voter(f"m{seat}", key.public_key) for seat, key in enumerate(keys))
    config, payload = Config.of(members, threshold=threshold), secrets.token_bytes(size)
    committee = client.found("c" + secrets.token_hex(8), config, keys)

    with timed("opens in turn", IN_TURN):
        few = [committee.open(payload, keys[0], no_reference=True) for _ in range(IN_TURN)]
    with timed("votes in turn", IN_TURN):
        assert all(it.approve(keys[-1]).approvals == 1 for it in few)
    with timed("opens in bulk", count - IN_TURN):
        rest = committee.open_many([payload] * (count - IN_TURN), keys[0], no_reference=True)

    offered = {}
    with timed("inbox", count):
        for batch in client.follow_inbox([keys[0].public_key], pinned=[committee]):
            offered.update((it.id, it) for it in batch)
            if len(offered) == count:
                break
    assert offered.keys() == {it.id for it in few + rest}

    ballots = [(offered[it.id], key) for it in few for key in keys[1:threshold]]
    ballots += [(offered[it.id], key) for it in rest for key in keys[:threshold]]
    with timed("votes in bulk", len(ballots)):
        tallies = client.batch(it.sign_vote("approve", key) for it, key in ballots)
    assert all(it.approvals for it in tallies)

    for most in (1, 4, 16, 256):
        paid, options = [], {"pinned": [committee], "approvals_per_page": most}
        feed = client.feed(committee=committee.name, **options)
        with timed(f"feed, {most} to a page", count), feed:
            while len(paid) < count:
                paid += next(feed).certificates
        assert sorted(it.id for it in paid if it.outcome == "approved") == sorted(offered)


if __name__ == "__main__":
    main(Client(sys.argv[1], timeout=60), *map(int, sys.argv[2:]))
