"""A decision with a reference opens once, however often it is signed."""

import signal
import subprocess
import sys

import pytest

from quorate import Invalid, NotFound, ReferenceTaken, Unknown


@pytest.mark.parametrize("reference", ["w-17", "Zoë's rent / 2027?#%41", ".."])
def test_opening_again_gives_the_first_decision(committee, alice, bob, reference):
    first = committee.open(b"pay 400", alice, reference=reference)
    assert committee.open(b"pay 400", bob, reference=reference) == first
    with pytest.raises(ReferenceTaken) as taken:
        committee.open(b"pay 900", alice, reference=reference)
    assert taken.value.details["id"] == first.id
    assert committee.find(reference) == first
    assert first.status().reference == reference

    first.withdraw(alice)
    second = committee.open(b"pay 900", alice, reference=reference)
    assert committee.find(reference) == second != first
    with pytest.raises(NotFound):
        committee.find("w-18")


def test_a_batch_opens_each_reference_once(committee, alice):
    a, b, again = committee.open_many([b"a", b"b", b"a"], alice, references=["1", "2", "1"])
    assert a == again != b


def test_streams_give_decisions_with_references(client, committee, alice, carol):
    decision = committee.open(b"pay 400", alice, reference="w-17")
    batches = client.follow_inbox([carol.public_key], pinned=[committee])
    assert next(batch for batch in batches if batch) == [decision]
    batches.close()
    client.batch([decision.sign_vote("approve", key) for key in (alice, carol)])
    with client.feed(pinned="any", committee=committee.name) as feed:
        page = next(page for page in feed if page.certificates or page.gap == "retention")
    assert [each.reference for each in page.certificates] == ["w-17"]


def test_a_server_cannot_pass_off_another_decision(proxy, proxied, committee, alice):
    other = committee.open(b"pay 900", alice, reference="w-18")
    proxy.alter = lambda path, answer: (
        answer | {"id": other.id} if path.endswith("/decisions") else answer
    )
    with pytest.raises(Unknown, match=r"bad_answer.*another reference"):
        proxied.open(b"pay 400", alice, reference="w-17")


KILLED_AS_IT_OPENS = """
import os, signal, sys
from quorate import Client, PrivateKey

client = Client(sys.argv[1])
committee, post = client.committee(sys.argv[2], genesis=sys.argv[3]), client.transport.post
client.transport.post = lambda *a, **k: (post(*a, **k), os.kill(os.getpid(), signal.SIGKILL))
committee.open(b"rent", PrivateKey.load("alice.key"), reference="may")
"""


def test_an_open_repeats_none_of_a_killed_process(cli, committee, alice):
    alice.save(cli.directory / "alice.key")
    job = [sys.executable, "-c", KILLED_AS_IT_OPENS, cli.cluster, committee.name, committee.genesis]
    killed = subprocess.run(job, cwd=cli.directory, env=cli.environment(), timeout=180)

    def listed():
        return [it["id"] for it in cli.json("decision", "list", committee.name)["decisions"]]

    first = listed()
    if (killed.returncode, len(first)) != (-signal.SIGKILL, 1):
        pytest.fail("the job was not killed just after its open")
    for bare in (
        lambda: committee.open(b"rent", alice),
        lambda: committee.open(b"rent", alice, reference=None),
        lambda: committee.open_many([b"rent"], alice),
        lambda: committee.open_many([b"wages", b"rent"], alice, references=["june", None]),
    ):
        with pytest.raises(Invalid, match="give this open a reference"):
            bare()
    assert [committee.open(b"rent", alice, reference="may").id] == first == listed()
