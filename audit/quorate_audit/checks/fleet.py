"""What the status says of the fleet's shape: its zones, and whom it excuses."""

from collections import Counter

from ..record import Layout, Record
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    for layout in record.layouts:
        for zones in layout.replicas:
            findings.expect(Rule.ZONE_SPREAD, 2 * max(Counter(zones).values()) < len(zones), layout)
        if layout.leading:
            findings.expect(Rule.ZONE_LEADS, follows(layout, layout.leading), layout)
    for each in record.excuses:
        affordable = (each.nodes - 1) // 2 // 2
        holds = set(each.excused) <= set(each.silent) and len(each.excused) <= affordable
        findings.expect(Rule.EXCUSED, holds, each)


def follows(layout: Layout, leading: list[str]) -> bool:
    """A zone that is short of CPU need not lead the busy shards."""
    has_two = (zones.count(zone) == 2 for zones in layout.replicas for zone in leading)
    led, shards = layout.leaders.count(leading[0]), len(layout.leaders)
    return (2 * led > shards if layout.was_short_of_cpu else led == shards) and all(has_two)
