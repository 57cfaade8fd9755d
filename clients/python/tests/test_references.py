"""A decision with a reference opens once, however often it is signed."""

import pytest

from quorate import NotFound, ReferenceTaken, Unknown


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug P1: it is made twice")
def test_an_open_with_no_reference_repeats_none_of_another_process(cli, committee, alice):
    alice.save(cli.directory / "alice.key")
    first = cli.json("decision", "open", committee.name, "rent", "-k", "alice.key", "-y")["id"]
    committee.open_many([b"rent"], alice)
    listed = cli.json("decision", "list", committee.name)["decisions"]
    assert [it["id"] for it in listed] == [first]


def test_no_flood_lengthens_the_look_for_an_equal_open(proxy, proxied, committee, alice, bob):
    committee.open_many([b"flood"] * 3000, bob, references=[str(it) for it in range(3000)])
    paths = []
    proxy.alter = lambda path, answer: paths.append(path) or answer
    for payload in b"rent", b"wages", b"tax":
        proxied.open(payload, alice)
    assert sum("/history" in it or "/pending" in it for it in paths) <= 2
