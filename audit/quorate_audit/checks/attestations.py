"""S: an attestation answers its own nonce under a node's signature, and shows every standing hold.

The epochs that it names are judged like those of any other read.
"""

from .. import proofs
from .history import History
from .revocations import Revocations
from .rules import Findings, Rule

CANNOT_TELL = 2


def check(history: History, findings: Findings) -> None:
    revocations, trust = Revocations(history), history.record.trust
    for call in history.record.calls:
        if not call.done or call.kind != "attestation":
            continue
        names = [each["committee"] for each in call.reply["committees"]]
        valid = proofs.attestation_is_valid(call.reply, call.request["nonce"], trust)
        findings.expect(Rule.ATTESTATION, valid and names == [call.committee], call)
        for each in call.reply["committees"]:
            live = history.epoch(each["committee"], each["epoch"])
            if live and revocations.must_hold(live, call.sent, call.received):
                findings.expect(Rule.HELD_IN_READ, each["hold"] != 0, call)
            if live and each["hold"] not in (0, CANNOT_TELL):
                findings.expect(Rule.HOLD_CAUSED, revocations.may_hold(live, call.received), call)
