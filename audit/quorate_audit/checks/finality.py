"""F: one id has one outcome and one epoch whatever disks are lost, at no more than its price."""

from collections import defaultdict

from .. import wire
from ..record import Call
from .claims import ItemClaim
from .history import History, Item, precedes
from .rules import Findings, Rule

ABOUT_TO_EXPIRE_S_PER_SHARD = 0.05
OLD_CLIENTS_WINDOW_S = 60


def check(history: History, findings: Findings) -> None:
    generations = _generation_reads(history)
    for committee, reads in generations.items():
        _check_generations(history, findings, committee, reads)
    for item in history.items.values():
        _check_across_losses(history, findings, item)
        for claim in item.claims:
            if claim.outcome == "interrupted":
                findings.expect(Rule.PRICE, _may_end_interrupted(history, item, claim), claim.call)
            elif claim.outcome == "forgotten":
                allowed = _may_be_forgotten(history, item, claim.call, generations[item.committee])
                findings.expect(Rule.PRICE, allowed, claim.call)
        _check_stays_interrupted(history, findings, item)


def _check_across_losses(history: History, findings: Findings, item: Item) -> None:
    born = item.acknowledged
    if born is None:
        return
    outcomes = [
        claim for claim in item.claims if claim.is_ending and claim.outcome != "interrupted"
    ]
    judged = [claim for claim in item.claims if claim.judge_hash and item.is_decision]
    for claim in item.claims:
        if claim.call.refusal == "no_such_committee":
            continue  # That is for P1 to judge.
        if claim.current and precedes(born, claim.call) and history.may_be_lost(item, claim.call):
            denied = claim.outcome == "absent" and not history.is_stale_by_chain(item, claim.call)
            findings.expect(Rule.NO_DENIAL, not denied, claim.call, born.call)
    for claim in outcomes:
        if history.losses_between(born.call, claim.call):
            same = claim.outcome == outcomes[0].outcome
            holds = same or _is_excepted(history, item, outcomes[0], claim)
            findings.expect(Rule.ONE_OUTCOME, holds, claim.call, outcomes[0].call)
    for claim in judged:
        if history.losses_between(born.call, claim.call):
            same = claim.judge_hash == judged[0].judge_hash
            findings.expect(Rule.ONE_CAPTURE, same, claim.call, judged[0].call)


def _is_excepted(history: History, item: Item, first: ItemClaim, second: ItemClaim) -> bool:
    """By the exceptions in docs/promises.md that the faults can bring about."""
    losses = history.losses_between(first.call, second.call)
    losses = [loss for loss in losses if loss.kept_until < first.call.received]
    if losses and {first.outcome, second.outcome} == {"approved", "rejected"}:
        return bool(item.voted("approve", second.call) & item.voted("reject", second.call))
    restores = [loss for loss in losses if loss.kind == "restore"]
    if first.outcome == "executed":
        return any(item.committee in restore.forked for restore in restores)
    return bool(restores) and (
        first.outcome == "withdrawn"
        or (not item.is_decision and first.outcome not in ("expired", "vetoed"))
    )


def _may_end_interrupted(history: History, item: Item, claim: ItemClaim) -> bool:
    call = claim.call
    if history.may_be_lost(item, call):
        return True
    upsets = {
        upset.kind
        for upset in history.upsets(item.committee, "restart", "clocks")
        if item.first_sent < upset.end and upset.start < call.received
    }
    if "restart" in upsets and history.has_to_wait(item):
        return True
    soon_s = ABOUT_TO_EXPIRE_S_PER_SHARD * history.record.trust.shards
    return bool(upsets) and (
        history.may_be_withdrawn(item, call) or history.is_due(item, "deadline_ms", call, soon_s)
    )


def _may_be_forgotten(history: History, item: Item, call: Call, reads: list[Call]) -> bool:
    """Unless it may be lost, it was never accepted, and its generation is over."""
    if item.acknowledged:
        return history.may_be_lost(item, call)
    # An id alone may be of a lost generation with the same number.
    is_bare = call.kind not in ("open", "propose") and "generation_id" not in (call.request or {})
    if is_bare and history.is_due(item, "submit_by_ms", call):
        return True
    later = next((read for read in reads if read.sent > call.received), None)
    if later is None or later.reply["generation"] != wire.generation_of(item.id):
        return True
    began = next(read for read in reads if read.reply["generation"] == later.reply["generation"])
    is_guarded = call.kind in ("open", "propose") and _may_be_a_replay(item, began)
    if is_guarded and history.is_due(item, "submit_by_ms", call):
        return True
    # By wrong clocks it can have been too late before its own generation began.
    return any(
        wrong.start < began.received < wrong.end
        and item.first_sent < wrong.end
        and item.body["terms"]["submit_by_ms"] / 1000 < began.received + wrong.ahead_s
        for wrong in history.upsets(item.committee, "clocks")
    )


def _may_be_a_replay(item: Item, began: Call) -> bool:
    """It signs only a drawn number, and may be older than the first read that showed that."""
    terms = item.body["terms"]
    is_early = terms["submit_by_ms"] / 1000 < began.received + OLD_CLIENTS_WINDOW_S
    return bool(is_early and terms["generation"] and "generation_id" not in terms)


def _check_stays_interrupted(history: History, findings: Findings, item: Item) -> None:
    forgotten = [claim for claim in item.claims if claim.outcome == "forgotten"]
    for claim in item.claims if forgotten else []:
        first = history.standing(forgotten, claim.call)
        if first and claim.current and precedes(first, claim.call):
            # An outcome that was shown before may be shown again: the chain holds a winner's.
            known = claim.is_ending and item.ended and item.ended.call.sent < first.call.received
            stays = not claim.exists or known or claim.outcome in ("executed", "interrupted")
            findings.expect(Rule.STAYS_INTERRUPTED, stays, claim.call, first.call)


def _generation_reads(history: History) -> defaultdict[str, list[Call]]:
    reads = defaultdict(list)
    for call in history.record.calls:
        if call.done and call.kind == "epoch":
            reads[call.committee].append(call)
    return reads


def _generation(read: Call) -> tuple[object, ...]:
    return tuple(wire.generation_in(read.reply).values())


def _check_generations(
    history: History, findings: Findings, committee: str, reads: list[Call]
) -> None:
    first_shown: dict[tuple[object, ...], Call] = {}
    for read in reads:
        first_shown.setdefault(_generation(read), read)
    upsets = history.upsets(committee, "restart", "clocks")
    for read in first_shown.values():
        caused = any(upset.start < read.received and read.sent < upset.end for upset in upsets)
        findings.expect(Rule.GENERATION, caused, read)
    for restart in history.upsets(committee, "restart"):
        for read in reads:
            if read.sent > restart.end:
                first = first_shown[_generation(read)]
                findings.expect(Rule.GENERATION, first.received > restart.start, read, first)
