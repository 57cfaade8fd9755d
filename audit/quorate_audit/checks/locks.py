"""L: a proposal that has to wait executes only after its whole delay, and never once vetoed."""

from collections import defaultdict
from collections.abc import Iterator

from .. import proofs, wire
from ..record import LOCKED_PREFIX, Call, Record
from ..wire import Json
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    calls: defaultdict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.committee.startswith(LOCKED_PREFIX):
            calls[call.committee].append(call)
    for each in calls.values():
        _check_committee(record, findings, each)


def _check_committee(record: Record, findings: Findings, calls: list[Call]) -> None:
    """It has one proposal."""
    proposal = next((call.request["body"] for call in calls if call.kind == "propose"), None)
    if proposal is None:
        return
    parent = wire.epoch_of_link(next(call.request for call in calls if call.kind == "found"))
    votes = sorted((call for call in calls if call.kind == "vote"), key=lambda call: call.sent)
    sent = [vote for vote in votes if not vote.refusal]
    ripe = _approved_from(parent, proposal, sent) + proofs.delay_ms(parent, proposal) / 1000
    vetoed = _vetoes_suffice(parent, [vote for vote in votes if vote.done])
    shown = list(_outcomes(calls))
    vetoed = vetoed or any(outcome == "vetoed" for _, outcome in shown)
    for call, outcome in shown:
        if outcome == "executed":
            findings.expect(Rule.LOCK_DELAY, ripe <= call.received, call)
        justified = {
            "open": True,
            "executed": not vetoed,
            "vetoed": _vetoes_suffice(parent, [v for v in sent if v.sent < call.received]),
            "withdrawn": False,  # Its author tries only once it is approved.
            "interrupted": any(
                calls[0].sent < upset.end and upset.start < call.received for upset in record.upsets
            ),
        }
        findings.expect(Rule.LOCK_END, justified.get(outcome), call)
    for call in calls:
        if call.done and call.kind == "chain" and call.reply["live"] > 1:
            links, trust = call.reply["links"], record.trust
            valid = proofs.link_is_valid(links[1], parent, trust)
            findings.expect(
                Rule.LOCK_PROOF, valid and proofs.times_are_valid(call.reply, trust), call
            )


def _outcomes(calls: list[Call]) -> Iterator[tuple[Call, str]]:
    for call in calls:
        if call.done and call.kind in ("propose", "vote", "proposal"):
            yield call, call.reply["outcome"]
        elif call.refusal == "proposal_ended":
            yield call, call.reply["details"]["outcome"]
        elif call.done and call.kind == "chain" and call.reply["live"] > 1:
            yield call, "executed"


def _approved_from(parent: Json, proposal: Json, votes: list[Call]) -> float:
    """When the vote was sent without which it cannot have been approved."""
    approvers = set()
    for vote in votes:
        if vote.request["choice"] == "approve":
            approvers.add(vote.request["voter"])
            if proofs.approves_rotation(parent, proposal["next"], approvers, proposal["proposer"]):
                return vote.sent
    return float("inf")


def _vetoes_suffice(parent: Json, votes: list[Call]) -> bool:
    keys = {vote.request["voter"] for vote in votes if vote.request["choice"] == "veto"}
    return bool(wire.weight(parent, keys) >= parent["config"]["safeguards"]["veto_threshold"])
