"""What an operator is told: during a power cut, and by the commands for backups."""

from ..record import Record
from .rules import Findings, Rule

_COMMANDS = {
    "verify a whole backup": (Rule.BACKUP_AGAIN, True),
    "verify a damaged backup": (Rule.BACKUP_AGAIN, False),
    "back up": (Rule.BACKUP_AGAIN, True),
    "replace a backup that holds more": (Rule.BACKUP_AGAIN, False),
    "prove a later chain": (Rule.PROVING, True),
    "show a proved committee": (Rule.PROVING, True),
    "prove a chain that the restored fleet has left": (Rule.PROVING, False),
    "prove a chain once proving is closed": (Rule.PROVING, False),
    "show a committee that was not proved": (Rule.PROVING, False),
}
"""By purpose: the rule, and whether the command must succeed."""
_REASONS = {
    "prove a chain that the restored fleet has left": "has another epoch",
    "prove a chain once proving is closed": "takes no more proofs",
}
"""What a refusal must say, where another would come even if the rule were not kept."""
_NOT_REFUSALS = (2, 101)
"""The exit codes of a misused command and of a panic."""


def check(record: Record, findings: Findings) -> None:
    for command in record.commands:
        rule, succeeds = _COMMANDS[command.purpose]
        holds = (command.exit_code == 0) == succeeds and command.exit_code not in _NOT_REFUSALS
        reason = _REASONS.get(command.purpose, "")
        findings.expect(rule, holds and reason in command.output, command)
    for outage in record.outages:
        findings.expect(Rule.OUTAGE_NAMED, outage.named == outage.absent, outage)
        for call in record.calls:
            if call.committee and outage.start < call.sent and call.received < outage.end:
                findings.expect(Rule.OUTAGE_WAITS, not call.done, call)
