"""What is left unsaid, or is only partly there, is read in the way that pays and leaks nothing."""

import base64
import traceback

import pytest
from msgspec.structs import replace

from quorate import (
    Cluster,
    Config,
    Invalid,
    Member,
    PrivateKey,
    Refused,
    load_public_key,
    verify_chain,
)
from quorate.nodes import Nodes


def test_a_config_that_says_nothing_of_the_freeze_keeps_it(committee, config, rotate):
    assert not committee.epoch.successor(config).config.frozen
    rotate(frozen=True)
    live = committee.refresh()
    for silent in (config, config.changed(threshold=3), config.safeguarded()):
        assert live.successor(silent).config.frozen
    said = Config.of(config.members, threshold=2, frozen=False)
    for thaw in (said, config.changed(frozen=False), live.config.changed(frozen=False)):
        assert not live.successor(thaw).config.frozen


def test_a_first_page_is_not_taken_for_the_whole_chain(client, committee):
    with pytest.raises(Invalid, match="only a first page"):
        verify_chain(replace(committee.chain(), live=2), client.trust, genesis=committee.genesis)


def test_a_byte_order_mark_makes_no_second_reference(committee, alice):
    committee.open(b"pay 400", alice, reference="invoice-1")
    with pytest.raises(Refused, match="FEFF"):
        committee.open(b"pay 400", alice, reference="\ufeffinvoice-1")


def test_a_comment_in_a_token_file_is_not_the_token(cluster, tmp_path):
    (tmp_path / "token").write_text("#old\n; old\n//old\n-----\n\nnew#1 # since May\r\nnext\n")
    file = replace(Cluster.load(cluster), token_file=str(tmp_path / "token"))
    assert file.headers()["Authorization"] == "Bearer new#1"


def test_no_error_repeats_a_private_key(alice, tmp_path):
    alice.save(tmp_path / "key")
    pem = (tmp_path / "key").read_text()
    body = pem.splitlines()[1]
    seed = base64.b64decode(body)[-32:].hex()
    uses = (PrivateKey.load, load_public_key, Cluster.load, lambda it: Member.voter("alice", it))
    for secret in (pem, body, base64.b64encode(pem.encode()).decode(), seed):
        for use in (*uses, lambda it: Member.voter(it, alice.public_key)):
            with pytest.raises(Invalid) as caught:
                use(secret)
            said = "".join(traceback.format_exception(caught.value))
            assert secret not in said and body not in said


@pytest.mark.parametrize(
    ("address", "scheme"),
    [
        ("127.0.0.2:1", "http"),
        ("LocalHost:1", "http"),
        ("[::1]:1", "http"),
        ("192.0.2.1:1", "https"),
        ("127.0.0.1.example:1", "https"),
    ],
)
def test_only_loopback_is_spoken_to_in_clear_text(cluster, address, scheme):
    """A pool makes no connection until it is used."""
    file = Cluster.load(cluster)
    file.nodes = (replace(file.nodes[0], address=address),)
    assert Nodes(file, None).current.scheme == scheme
