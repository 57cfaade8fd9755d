"""Who votes on a decision, and what their votes come to, as docs/committees.md gives it."""

from . import wire
from .wire import Json

_UNDECIDED = {"open", "expired", "withdrawn", "interrupted"}


def rules(epoch: Json) -> dict[str | None, list[Json]]:
    return {rule["name"]: rule["clauses"] for rule in epoch["config"].get("rules", [])}


def fits(epoch: Json, rule: str | None) -> bool:
    return rule in (rules(epoch) or [None])


def _keys(epoch: Json, clause: Json) -> set[str]:
    return {each["key"] for each in epoch["config"]["members"] if each["name"] in clause["members"]}


def deciders(epoch: Json) -> set[str]:
    """Those who have a vote on any decision."""
    listed = (_keys(epoch, clause) for rule in rules(epoch).values() for clause in rule)
    return {key for keys in listed for key in keys} or set(wire.voters(epoch))


def could_block_every_rule(epoch: Json, keys: set[str]) -> bool:
    return bool(rules(epoch)) and all(
        any(len(_keys(epoch, clause) - keys) < clause["need"] for clause in rule)
        for rule in rules(epoch).values()
    )


class Jury:
    def __init__(self, captured: Json, body: Json) -> None:
        self._captured = captured
        self._clauses = [
            (each["need"], _keys(captured, each) - {each.get("except_opener") and body["opener"]})
            for each in rules(captured).get(body.get("rule"), [])
        ]
        needs = sum(need for need, _ in self._clauses)
        self.threshold: int = needs or captured["config"]["threshold"]

    @property
    def voters(self) -> list[str]:
        return [key for key in wire.weights(self._captured) if self.count("reject", {key})]

    def count(self, choice: str, voters: set[str]) -> int:
        """What a tally shows for those who made this choice."""
        if not self._clauses:
            return wire.weight(self._captured, voters)
        counts = ((need, len(keys & voters)) for need, keys in self._clauses)
        return sum(min(need, count) if choice == "approve" else count for need, count in counts)

    def approves(self, approvers: set[str]) -> bool:
        return self.count("approve", approvers) >= self.threshold

    def outcomes(self, approvers: set[str], rejecters: set[str]) -> set[str]:
        """Those that these votes support."""
        if self.approves(approvers):
            return {"approved"}
        return _UNDECIDED if self.approves(set(self.voters) - rejecters) else {"rejected"}

    def outcomes_of_tally(self, tally: Json, may_reject: set[str]) -> set[str]:
        """The same for a tally, which does not say who of `may_reject` did."""
        if tally["approvals"] >= self.threshold:
            return {"approved"}
        subsets: list[set[str]] = [set()]
        for key in may_reject.intersection(self.voters):
            subsets += [some | {key} for some in subsets]
        fitting = (some for some in subsets if self.count("reject", some) == tally["rejections"])
        return {outcome for some in fitting for outcome in self.outcomes(set(), some)}
