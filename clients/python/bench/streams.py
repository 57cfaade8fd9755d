"""Times the inbox stream and the feed: python bench/streams.py CLUSTER_TOML"""

from __future__ import annotations

import secrets
import sys
import time

from quorate import Client, Config, Decision, Member, PrivateKey

DECISIONS = 5_000
MEMBERS, THRESHOLD = 5, 3


def now() -> tuple[float, float]:
    return time.perf_counter(), time.process_time()


def report(what: str, began: tuple[float, float]) -> None:
    wall, cpu = (end - start for start, end in zip(began, now(), strict=True))
    print(f"{what}: {DECISIONS / wall:,.0f} a second, {cpu / DECISIONS * 1e6:.0f} µs of CPU each")


def main() -> None:
    keys = [PrivateKey.generate() for _ in range(MEMBERS)]
    members = (Member.voter(f"m{seat}", key.public_key) for seat, key in enumerate(keys))
    with Client(sys.argv[1]) as client:
        config = Config.of(members, threshold=THRESHOLD)
        committee = client.found("c" + secrets.token_hex(8), config, keys)
        committee.open_many((secrets.token_bytes(100) for _ in range(DECISIONS)), keys[0])

        began = now()
        decisions: list[Decision] = []
        for batch in client.follow_inbox([keys[0].public_key]):
            decisions += (item for item in batch if isinstance(item, Decision))
            if len(decisions) >= DECISIONS:
                break
        report("decisions from the inbox, verified", began)

        client.batch(it.sign_vote("approve", key) for it in decisions for key in keys[:THRESHOLD])
        for size in (1, 256):
            began, collected = now(), 0
            with client.feed(committee=committee.name, approvals_per_page=size) as feed:
                while collected < DECISIONS:
                    collected += len(next(feed).certificates)
            report(f"approvals from the feed, verified, {size} to a page", began)


if __name__ == "__main__":
    main()
