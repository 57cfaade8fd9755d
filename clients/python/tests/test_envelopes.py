"""Passkeys, wallets and batches against a real cluster. The wallet is `eth-account`."""

import base64
import json
import shlex
import sys
from hashlib import sha256

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from eth_account import Account
from msgspec.structs import replace

from quorate import Batch, Config, Invalid, Member, Passkey, Refused, Wallet

ORIGIN = "https://approve.example.com"
WALLET_PROGRAM = """
import json, sys
from eth_account import Account
account = Account.from_key(bytes([7] * 32))
if sys.argv[1] == "public-key":
    print("ethereum:" + account.address)
else:
    typed = json.load(sys.stdin)
    print(json.dumps(typed["message"]), file=open("shown", "a"))
    print(account.sign_typed_data(full_message=typed).signature.to_0x_hex())
"""


def passkey(**client_data):
    secret = ec.generate_private_key(ec.SECP256R1())

    def get_assertion(challenge):
        text = base64.urlsafe_b64encode(challenge).decode().rstrip("=")
        sound = {"type": "webauthn.get", "challenge": text, "origin": ORIGIN}
        client = json.dumps(sound | client_data).encode()
        authenticator = sha256(b"approve.example.com").digest() + bytes([5, 0, 0, 0, 0])
        signed = authenticator + sha256(client).digest()
        return authenticator, client, secret.sign(signed, ec.ECDSA(hashes.SHA256()))

    form = serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    return Passkey(secret.public_key().public_bytes(*form), ORIGIN, get_assertion)


def wallet(account, look=lambda fields: None):
    def sign_typed_data(typed):
        look(typed["message"])
        return account.sign_typed_data(full_message=typed).signature

    return Wallet(account.address, sign_typed_data)


def config_of(**signers):
    return Config.of([Member.voter(who, it.public_key) for who, it in signers.items()], threshold=2)


def test_people_decide_and_rotate_and_their_proofs_outlast_a_restart(
    client, cli, name, alice, restart
):
    shown = []
    pia, walt = passkey(), wallet(Account.create(), shown.append)
    vault = client.found(name, config_of(pia=pia, walt=walt), [pia, walt])
    decisions = [
        vault.open(b"pay 5", pia, reference="w-1"),
        vault.open(bytes(131_072), walt, no_reference=True),
    ]
    for decision in decisions:
        assert [decision.approve(it).outcome for it in (pia, walt)] == ["open", "approved"]
    fields = [shown[2][it] for it in ("action", "committee", "reference", "payload")]
    assert fields == ["approve", name, "w-1", "pay 5"]
    rotation = vault.propose(vault.epoch.successor(config_of(alice=alice, pia=pia)), walt)
    assert [rotation.approve(it).outcome for it in (alice, pia, walt)][-1] == "executed"

    restart()
    assert [decision.wait(30).outcome for decision in decisions] == ["approved"] * 2
    cli("audit", "export", name, "--out", "audit.jsonl")
    assert "2 approved" in cli("verify", "audit.jsonl")


def test_a_signer_is_told_what_is_wrong(committee, alice):
    decision = committee.open(b"pay 500", alice, no_reference=True)
    lied_to = wallet(Account.create(), lambda fields: fields.update(payload="pay 5"))
    for signer, words in (
        (passkey(origin=f"{ORIGIN}:8443"), "another origin"),
        (passkey(challenge="AAAA"), "another message"),
        (lied_to, "did not sign this message"),
    ):
        with pytest.raises(Invalid, match=words):
            decision.approve(signer)


def test_the_service_refuses_a_wallet_that_was_shown_another_payment(client, name, alice):
    account, asked = Account.create(), []

    def sign_typed_data(typed):
        asked.append(typed)
        return account.sign_typed_data(full_message=typed).signature

    walt = Wallet(account.address, sign_typed_data)
    vault = client.found(name, config_of(alice=alice, walt=walt), [alice, walt])
    small, large = (
        vault.open(it, alice, no_reference=True).sign_vote("approve", walt)
        for it in (b"5", b"5000")
    )
    asked[-1]["message"]["payload"] = "5"
    misled = account.sign_typed_data(full_message=asked[-1])
    compact = f"{misled.r:064x}{misled.s | (misled.v - 27) << 255:064x}"
    for envelope in (small.signature[128:], large.signature[128:], ""):
        with pytest.raises(Refused, match="bad_signature"):
            client.submit(replace(large, signature=compact + envelope))
    assert client.submit(large).approvals == 1


def test_one_signature_founds_many_committees(client, name, alice):
    shown = []
    people = {"alice": alice, "pia": passkey(), "walt": wallet(Account.create(), shown.append)}
    names, config = [f"{name}.{number}" for number in range(5)], config_of(**people)
    messages = [client.first_epoch(it, config).founding_message for it in names]
    batches = [Batch(it, messages) for it in people.values()]
    for each in names:
        client.found(each, config, batches)
        assert client.committee(each).chain().links[0].epoch.config.members == config.members
    assert [it["action"] for it in shown] == ["sign batch"]
    with pytest.raises(Invalid, match="does not hold"):
        client.found(name, config, batches)


def test_the_command_line_signs_through_a_wallets_program(cli, name):
    (cli.directory / "wallet.py").write_text(WALLET_PROGRAM)
    signer = ("--key", f"command:{shlex.quote(sys.executable)} wallet.py", "--yes")
    member = f"walt=ethereum:{Account.from_key(bytes([7] * 32)).address}"
    cli("committee", "found", name, member, "--threshold", 1, *signer)
    assert "approved" in cli(
        "decision", "open", "--no-reference", name, "pay 5", "--approve", *signer
    )
    shown = map(json.loads, (cli.directory / "shown").read_text().splitlines())
    due = [("found committee", None), ("open", "pay 5"), ("approve", "pay 5")]
    assert [(it["action"], it.get("payload")) for it in shown] == due
