"""Reports add up to a freeze, outlast every fault, and bar each thaw that leaves one standing.

Each of these committees is founded, frozen as epoch 2, and thawed as epoch 3.
"""

from collections import defaultdict

from .. import proofs, wire
from ..record import REPORTED_PREFIX, Call, Record
from ..wire import Json
from .replies import check_form
from .rules import Findings, Rule

Word = tuple[str, str]
"""A key, and who reported it."""
THAWED = 3


def check(record: Record, findings: Findings) -> None:
    by_committee: defaultdict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.committee.startswith(REPORTED_PREFIX):
            by_committee[call.committee].append(call)
    for calls in by_committee.values():
        first = next(wire.epoch_of_link(call.request) for call in calls if call.kind == "found")
        reports = [call for call in calls if call.kind == "report"]
        for call in calls:
            check_form(findings, call)
            taken = {_word(each) for each in reports if _is_taken_before(each, call)}
            sent = {_word(each) for each in reports if each.sent < call.received}
            if call.done and call.kind in ("report", "reports"):
                if call.reply["epoch"]["number"] < THAWED:
                    _check_standing(findings, call, first, taken, sent)
                else:
                    _check_after_thaw(findings, call, reports)
            elif call.refusal and call.kind == "report" and call.request.get("pardon"):
                findings.expect(Rule.REPORT_KEPT, not _names_a_given_pardon(call, calls), call)
            elif call.settled and call.kind == "enact":
                _check_thaw(findings, call, first, taken, sent)
            elif call.done and call.kind == "chain":
                _check_chain(record, findings, call, calls)


def _word(report: Call) -> Word:
    return report.request["stolen"], report.request["reporter"]


def _is_taken_before(report: Call, call: Call) -> bool:
    is_earlier = report is call or report.received < call.sent
    return is_earlier and report.done and report.reply["epoch"]["number"] < THAWED


def _suffice(first: Json, words: set[Word]) -> bool:
    config = first["config"]
    blocking = sum(wire.weights(first).values()) - config["threshold"] + 1
    needed = config.get("stop_threshold") or min(blocking, config["rotation_threshold"])
    return any(
        wire.weight(first, {by for key, by in words if key == stolen}) >= needed
        for stolen, _ in words
    )


def _listed(call: Call) -> set[Word]:
    return {(each["key"], by) for each in call.reply["keys"] for by in each["by"]}


def _check_standing(
    findings: Findings, call: Call, first: Json, taken: set[Word], sent: set[Word]
) -> None:
    is_frozen = call.reply["epoch"]["config"]["frozen"]
    findings.expect(Rule.REPORT_KEPT, taken <= _listed(call) <= sent, call)
    is_due = _suffice(first, sent) if is_frozen else not _suffice(first, taken)
    findings.expect(Rule.STOP_DUE, is_due, call)


def _check_after_thaw(findings: Findings, call: Call, reports: list[Call]) -> None:
    """The thaw settled every report but the one that names its pardon, which is too few."""
    epoch = call.reply["epoch"]
    pardon = wire.pardon_hash(epoch)
    later = [each for each in reports if pardon and each.request.get("pardon") == pardon]
    is_settled = not epoch["config"]["frozen"] and _listed(call) <= set(map(_word, later))
    findings.expect(Rule.STOP_DUE, is_settled, call)
    if call in later:
        findings.expect(Rule.REPORT_KEPT, _word(call) in _listed(call), call)


def _names_a_given_pardon(report: Call, calls: list[Call]) -> bool:
    thaws = (each for each in calls if each.kind == "enact" and each.done)
    given = (wire.pardon_hash(each.request["proposal"]["body"]["next"]) for each in thaws)
    return report.request["pardon"] in given


def _check_thaw(
    findings: Findings, call: Call, first: Json, taken: set[Word], sent: set[Word]
) -> None:
    thaw = call.request["proposal"]["body"]["next"]
    covered = set(wire.revoked(thaw)) | set(thaw["config"].get("pardon", {}).get("keys", ()))

    def leave_standing(words: set[Word]) -> bool:
        return any(key not in covered for key, _ in words)

    if call.done:
        findings.expect(Rule.THAW_BARRED, not leave_standing(taken), call)
        # The freeze changed no member.
        passes = proofs.approves_rotation(first, thaw, proofs.signers(call.request["approvals"]))
        findings.expect(Rule.ENACTED_WHOLE, passes and call.reply["outcome"] == "executed", call)
    elif call.refusal == "reported":
        findings.expect(Rule.THAW_BARRED, leave_standing(sent), call)


def _check_chain(record: Record, findings: Findings, call: Call, calls: list[Call]) -> None:
    links, parent = call.reply["links"], None
    for link in links:
        is_valid = proofs.link_is_valid(wire.without_nulls(link), parent, record.trust)
        findings.expect(Rule.STOP_PROOF, is_valid, call)
        parent = wire.without_nulls(wire.epoch_of_link(link))
    rotations = (link["rotation"] for link in links if "rotation" in link)
    executed = {wire.proposal_id(each["proposal"]["body"]) for each in rotations}
    for each in calls:
        is_answered = each.done or each.refusal in ("reported", "invalid")
        if each.kind == "enact" and is_answered and each.received < call.sent:
            findings.expect(Rule.ENACTED_WHOLE, each.done == (each.item in executed), call, each)
