"""I: a tenant or member past its limits is refused, and stops nobody else."""

from collections import defaultdict

from .. import wire
from ..record import TENANT_PREFIX, WRITES, Call, Crowding, Record
from .rules import Findings, Rule

_PER_MEMBER = {"open": "open_per_member", "propose": "proposals_per_member"}
POOL = "decisions_per_shard"


def check(record: Record, findings: Findings) -> None:
    for call in record.calls:
        if call.refusal == "limit_reached" and not call.credential:
            findings.expect(Rule.NEIGHBOUR, False, call)
    for crowding in record.crowdings:
        calls = [c for c in record.calls if crowding.start < c.sent < crowding.end]
        excesses, removal = [], []
        for call in calls:
            if call.kind not in WRITES or call.kind == "found":  # A founding can be a late copy.
                continue
            if _signer(call) in crowding.hostile:
                excesses.append(call)
            elif call.committee.startswith(TENANT_PREFIX) and call.kind != "open":
                removal.append(call)
            elif call.settled:
                findings.expect(Rule.NEIGHBOUR, call.refusal != "limit_reached", call)
        _check_limits(findings, crowding, excesses)
        _check_removal(findings, removal)
        for wait in record.waits:
            if crowding.start < wait.start < crowding.end:
                findings.expect(Rule.NEIGHBOUR_SERVED, wait.happened, wait)


def _signer(call: Call) -> str:
    return str(call.request.get("voter") or wire.author(call.request["body"]))


def _check_removal(findings: Findings, calls: list[Call]) -> None:
    for call in calls:
        if call.settled:
            findings.expect(Rule.REMOVAL, call.done, call)
    if calls:
        executed = any(call.done and call.reply["outcome"] == "executed" for call in calls)
        findings.expect(Rule.REMOVAL, executed, calls[-1])


def _check_limits(findings: Findings, crowding: Crowding, calls: list[Call]) -> None:
    """None of these items ends, so all that were accepted count."""
    accepted: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
    for call in calls:
        for name, whose in _charges(call) if call.done else []:
            accepted[name, whose].add(call.item)
            most = crowding.limits[name] // 3 + 1 if name == POOL else crowding.limits[name]
            findings.expect(Rule.LIMIT, len(accepted[name, whose]) <= most, call)
    for call in calls:
        if call.refusal == "limit_reached":
            name = call.reply["details"]["name"]
            used = len(accepted[name, dict(_charges(call)).get(name, "")])
            # Under its fair share of a pool, a committee is never refused.
            least = (
                crowding.limits[name] // (4 * 256) if name == POOL else crowding.limits.get(name)
            )
            findings.expect(Rule.LIMIT, least is not None and used >= least, call)


def _charges(call: Call) -> list[tuple[str, str]]:
    pools = [(POOL, call.committee)] if call.kind == "open" else []
    return [(_PER_MEMBER[call.kind], _signer(call)), *pools]
