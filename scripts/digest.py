"""Shortens a report of `forkyard bench --json`, on stdin, to a line of journal/runs/reports/performance.jsonl.

Each histogram becomes [samples, p50, p99] in ms. Arguments such as commit=abc are added as they are.
"""

import argparse
import json
import re
import sys
from collections import Counter
from pathlib import Path
from typing import Any

# What docs/performance.md does not use.
SKIPPED = ("call: ", "resume all until answered")


def rounded(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: rounded(item) for key, item in value.items()}
    if isinstance(value, list):
        return [rounded(item) for item in value]
    if isinstance(value, float):
        return round(value) if abs(value) >= 100 else round(value, 2)
    return value


def digest(report):
    line = {key: report[key] for key in ("profile", "tasks", "seeds", "ok")}
    line |= report["summary"] | report["counts"] | report["figures"]
    if conditions := report.get("conditions"):
        line["stolen_cpu_s"] = conditions["stolen_cpu_s"]
        line["disk_mib_s"] = (conditions["disk"] or {}).get("sustained_mib_s")
    line["times"] = {
        name: [times["count"], times["p50_ms"], times["p99_ms"]]
        for name, times in report["times"].items()
        if not name.startswith(SKIPPED)
    }
    if report["groups"]:
        waits = [group["wait_ms"] for group in report["groups"]]
        line |= {"groups": len(waits), "failed_groups": waits.count("inf")}
    if any("from scratch" in note for note in report["notes"] or ()):
        line["from_scratch"] = True
    if report["problems"]:
        line["first_problem"] = report["problems"][0][:240]
    if report.get("interruptions"):
        line["interruptions"] = [reason[:160] for reason in report["interruptions"]]
    return line


def from_log(lines, finished):
    """The log has the first refusal that the driver saw, and says how far a run got."""
    found = {"first_retry": [line for line in lines if "retrying" in line][:1]}
    if not finished:
        found["last_progress"] = [line for line in lines if "progress" in line][-1:]
    return {key: line[0][20:200] for key, line in found.items() if line}


def outcomes(lines):
    """Counts the lines that are alike but for their numbers."""
    return dict(Counter(re.sub(r"\d+", "N", line)[:130] for line in lines))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labels", nargs="*")
    parser.add_argument("--log", type=Path)
    parser.add_argument("--admission", type=Path)
    args = parser.parse_args()
    line = dict(label.split("=", 1) for label in args.labels)
    report = json.loads(sys.stdin.read() or '{"ok": false}')
    line |= digest(report) if "gates" in report else report
    if args.log:
        line |= from_log(args.log.read_text().splitlines(), line["ok"])
    if args.admission and args.admission.exists():
        line["admission"] = outcomes(args.admission.read_text().splitlines())
    print(json.dumps(rounded(line), separators=(",", ":")))


if __name__ == "__main__":
    main()
