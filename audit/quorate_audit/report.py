"""The table of results, and the evidence for each breach."""

import json
from dataclasses import asdict
from pathlib import Path

from .checks.rules import Findings, Rule

BREACHES_KEPT_PER_RULE = 20


def verdict(findings: Findings, rule: Rule) -> str:
    """A rule that nothing exercised has not held: the load or the faults have decayed."""
    if breaches := findings.breaches[rule]:
        return f"BROKEN {len(breaches):,} times"
    return "held" if findings.checks_made[rule] else "NOT CHECKED"


def table(findings: Findings) -> str:
    rows = ["| Promise | Rule | Faults tried | Checks made | Result |", "|---|---|---:|---:|---|"]
    for rule in Rule:
        tried, made = findings.faults_tried[rule], findings.checks_made[rule]
        cells = (rule.promise, rule.text, str(tried), f"{made:,}", verdict(findings, rule))
        rows.append(f"| {' | '.join(cells)} |")
    return "\n".join(rows)


def write_evidence(findings: Findings, path: Path) -> None:
    """Lists, for each breach, the offending call and then the earlier ones that it contradicts."""
    evidence = {
        rule.name: [list(map(asdict, breach)) for breach in breaches[:BREACHES_KEPT_PER_RULE]]
        for rule, breaches in findings.breaches.items()
        if breaches
    }
    path.write_text(json.dumps(evidence, indent=1))
