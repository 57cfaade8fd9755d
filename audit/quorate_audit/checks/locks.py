"""L: a proposal that has to wait executes only after its whole delay, and never once vetoed."""

from collections import defaultdict
from collections.abc import Iterator

from .. import proofs, wire
from ..record import LOCKED_PREFIX, Call, Record
from ..wire import Json
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    epochs: dict[str, Json] = {}
    proposals: dict[str, Json] = {}
    calls: defaultdict[str, list[Call]] = defaultdict(list)
    """By item: its own calls, and the chains in which it is a link."""
    for call in record.calls:
        calls[call.item].append(call)
        if call.kind == "found":
            genesis = wire.epoch_of_link(call.request)
            epochs[wire.epoch_hash(genesis)] = genesis
        elif call.kind == "propose" and call.item not in proposals:
            body = proposals[call.item] = call.request["body"]
            epochs[wire.epoch_hash(body["next"])] = body["next"]
        elif call.done and call.kind == "chain":
            for link in filter(lambda link: "rotation" in link, call.reply["links"]):
                calls[wire.proposal_id(link["rotation"]["proposal"]["body"])].append(call)
    for item, proposal in proposals.items():
        parent = epochs.get(proposal["next"]["parent"])
        if parent and proofs.delay_ms(parent, proposal):
            _check_proposal(record, findings, parent, proposal, calls[item])


def _check_proposal(
    record: Record, findings: Findings, parent: Json, proposal: Json, calls: list[Call]
) -> None:
    votes = sorted((call for call in calls if call.kind == "vote"), key=lambda call: call.sent)
    sent = [vote for vote in votes if not vote.refusal]
    ripe = _approved_from(parent, proposal, sent) + proofs.delay_ms(parent, proposal) / 1000
    shown = list(_outcomes(calls))
    vetoed = _vetoes_suffice(parent, [vote for vote in votes if vote.done])
    vetoed = vetoed or any(outcome == "vetoed" for _, outcome in shown)
    waited = next((call for call, _ in shown if _shows_it_waiting(call)), None)
    edits_the_policy = proposal["next"]["config"].get("policy") != parent["config"].get("policy")
    for call, outcome in shown:
        if outcome == "executed":
            findings.expect(Rule.LOCK_DELAY, ripe <= call.received, call)
        justified = {
            "open": True,
            "executed": not vetoed,
            "vetoed": _vetoes_suffice(parent, [v for v in sent if v.sent < call.received]),
            "stale": not call.committee.startswith(LOCKED_PREFIX),  # Those have no rivals.
            # P3 asks for the waiting revocation that bars it.
            "barred": not waited or edits_the_policy,
            "interrupted": any(
                calls[0].sent < upset.end and upset.start < call.received for upset in record.upsets
            ),
        }
        # Once it waits, it is not withdrawn or rejected, and does not expire.
        findings.expect(Rule.LOCK_END, justified.get(outcome, not waited), call, waited)
        if call.kind == "chain" and call.request["from"] == 1:
            links, trust = call.reply["links"], record.trust
            valid = proofs.link_is_valid(links[parent["number"]], parent, trust)
            findings.expect(
                Rule.LOCK_PROOF, valid and proofs.times_are_valid(call.reply, trust), call
            )


def _outcomes(calls: list[Call]) -> Iterator[tuple[Call, str]]:
    for call in calls:
        if call.done and call.kind in ("propose", "vote", "proposal"):
            yield call, call.reply["outcome"]
        elif call.refusal == "proposal_ended":
            yield call, call.reply["details"]["outcome"]
        elif call.done and call.kind == "chain":
            yield call, "executed"


def _shows_it_waiting(call: Call) -> bool:
    return call.done and bool((call.reply.get("lock") or {}).get("approved_ms"))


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
    return proofs.vetoes_suffice(parent, keys)
