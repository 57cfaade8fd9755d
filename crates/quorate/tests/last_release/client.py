"""Decides, pays and rotates with the last release's package, as that release's manual shows."""

import sys

from quorate import Client, PrivateKey

name, genesis, reference = sys.argv[1:]
keys = [PrivateKey.load("a.key"), PrivateKey.load("b.key")]
client = Client("cluster.toml")
committee = client.committee(name, genesis=genesis)

decision = committee.open(b"pay Acme", keys[0], reference=reference)
for key in keys:
    committee.find(reference).approve(key)
assert decision.wait(timeout=60).outcome == "approved"

live = committee.refresh()
rotation = committee.propose(live.successor(live.config), keys[0])
for key in keys:
    rotation.approve(key)
assert rotation.wait(timeout=60).outcome == "executed"

with client.feed(committee=name, pinned=[committee]) as feed:
    assert any(each.id == decision.id for page in feed for each in page.certificates)
