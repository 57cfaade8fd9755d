"""Named credentials get what their scopes and quotas allow, and no more."""

from collections import defaultdict
from collections.abc import Iterator

from ..record import Call, Record
from ..wire import Json
from .replies import check_form
from .rules import Findings, Rule

_SCOPE_OF_WRITE = {"found": "found", "open": "write", "propose": "write", "vote": "write"}
BURST_S = 1
"""A rate is taken to allow this long's worth of requests at once."""


def check(record: Record, findings: Findings) -> None:
    metered: defaultdict[tuple[str, int, str, int], list[Call]] = defaultdict(list)
    for call in record.calls:
        if not call.credential:
            continue
        check_form(findings, call)
        named = [each.named for each in record.credentials if each.start < call.sent][-1]
        granted = named.get(call.credential, {})
        if call.settled:
            _check_scope(findings, granted, call)
        for quota, size in granted.get("quota", {}).items():
            if meter := _meter(quota, call):
                metered[call.credential, call.node, meter, size].append(call)
    for (_, _, meter, size), calls in metered.items():
        (_check_foundings if meter == "foundings" else _check_rate)(findings, size, calls)


def _covers(granted: Json, scope: str, committee: str) -> bool:
    return any(
        committee.startswith(each.removesuffix("*")) if each[-1] in "*-._@" else committee == each
        for each in granted.get(scope, [])
    )


def _is_list(call: Call) -> bool:
    of_a_shard = call.kind == "outcomes" and "committee" not in call.request
    return of_a_shard or call.kind in ("epochs", "inbox", "notices")


def _check_scope(findings: Findings, granted: Json, call: Call) -> None:
    if call.done and _is_list(call):
        shown = set(_committees_in(call.reply))
        holds = all(_covers(granted, "read", name) for name in shown)
        if call.kind == "epochs" and not call.reply["unreachable"]:
            holds = holds and (call.committee in shown) == _covers(granted, "read", call.committee)
        findings.expect(Rule.SCOPED_LIST, holds, call)
        return
    if _is_list(call):
        allowed = bool(granted.get("read"))
    elif call.kind == "metrics":
        allowed = granted.get("metrics", False)
    elif call.kind in ("network", "roster"):
        allowed = any(granted.get(scope) for scope in ("read", "write", "found"))
    else:
        committee = "fleet" if call.kind == "fleet" else call.committee
        allowed = _covers(granted, _SCOPE_OF_WRITE.get(call.kind, "read"), committee)
    findings.expect(Rule.SCOPE, allowed != (call.refusal == "forbidden"), call)


def _committees_in(value: Json) -> Iterator[str]:
    if isinstance(value, dict):
        yield from filter(None, [value.get("committee")])
        value = list(value.values())
    for part in value if isinstance(value, list) else []:
        yield from _committees_in(part)


def _meter(quota: str, call: Call) -> str | None:
    """Which count the call goes on. Governance has a rate of its own."""
    if quota == "foundings_per_day":
        return "foundings" if call.kind == "found" else None
    return "governance" if call.kind == "propose" else "requests"


def _is_past(call: Call, quota: str) -> bool:
    return call.refusal == "limit_reached" and call.reply["details"]["name"] == quota


def _check_foundings(findings: Findings, size: int, calls: list[Call]) -> None:
    founded: set[str] = set()
    tried: set[str] = set()
    for call in calls:
        if call.done:
            founded.add(call.committee)
            findings.expect(Rule.QUOTA, len(founded) <= size, call)
        elif call.refusal:
            holds = _is_past(call, "foundings_per_day") and len(tried) >= size
            findings.expect(Rule.QUOTA, holds, call)
        tried.add(call.committee)


def _check_rate(findings: Findings, rate: int, calls: list[Call]) -> None:
    for call in calls:
        if call.done:
            after = [each for each in calls if each.done and each.sent >= call.sent]
            holds = all(
                count <= rate * (each.received - call.sent + BURST_S)
                for count, each in enumerate(after, start=1)
            )
            findings.expect(Rule.QUOTA, holds, call)
        elif call.refusal == "limit_reached" and call.kind != "found":
            near = [c for c in calls if c.received > call.sent - 1 and c.sent < call.received]
            findings.expect(Rule.QUOTA, _is_past(call, "requests_per_s") and len(near) > rate, call)
