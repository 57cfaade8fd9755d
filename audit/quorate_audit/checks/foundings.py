"""A founding counts only in the generation that its stamp names. Each name has one founding."""

from collections import defaultdict

from .. import wire
from ..record import FOUNDED_PREFIX, Call, Record
from .replies import check_form
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    by_committee: defaultdict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.committee.startswith(FOUNDED_PREFIX):
            check_form(findings, call)
            by_committee[call.committee].append(call)
    for calls in by_committee.values():
        if sent := [call for call in calls if call.kind == "found"]:
            _check_one(findings, min(sent, key=lambda call: call.sent), calls)


def _check_one(findings: Findings, first: Call, calls: list[Call]) -> None:
    genesis = wire.epoch_of_link(first.request)
    reads = [call for call in calls if call.done and call.kind == "founding"]
    stamps = wire.listed(genesis)
    fitting = [it for it in reads if stamps == [wire.stamp(it.reply.get("generation_id") or "")]]
    lapsed = next((it for it in reads if it not in fitting and it.received < first.sent), None)
    answers = [call for call in calls if call.settled and call.kind in ("found", "epoch")]
    taken = next((call for call in answers if call.done), None)
    for call in answers:
        if lapsed:
            findings.expect(Rule.STAMP, not call.done, call, lapsed)
        elif call.kind == "found":
            in_time = taken or any(read.sent > call.received for read in fitting)
            findings.expect(Rule.STAMP, call.done or not in_time, call, taken)
        if taken and taken.received < call.sent:
            same = call.done and call.reply["hash"] == wire.epoch_hash(genesis)
            findings.expect(Rule.FOUNDING_KEPT, same, call, taken)
