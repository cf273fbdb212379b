"""Draws journal/runs/scale.svg from journal/runs/reports. It needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

RUNS = Path(__file__).parent.parent / "journal" / "runs"
REPORTS = RUNS / "reports"
# Runs of one series share a colour. The second run at 400 hosts is not whole, and is left out.
SERIES = {
    "before the work on scale": [
        "breadth-8-baseline",
        "breadth-12",
        "breadth-40-first",
    ],
    "with most of it": ["breadth-40", "breadth-400-first"],
}


def role(machines, name):
    """The small rigs ran etcd and the store on the same machines."""
    return (machines["roles"].get(name) or machines["roles"]["etcd_and_store"])[
        "phases"
    ]


def cores(machines, name, phase, *programs):
    return sum(
        role(machines, name)[phase]["cores_by_program"][program] for program in programs
    )


def rate(report, figure):
    return (
        report["times"]["resume all until answered"]["count"]
        / report["figures"][figure]
        * 1000
    )


PANELS = [
    ("Group wait p99, s", None, lambda r, m: r["summary"]["group_wait_p99_ms"] / 1000),
    (
        "Resident resume p99, ms",
        50,
        lambda r, m: r["times"]["resume resident"]["p99_ms"],
    ),
    ("Cold resume p99, ms", 50, lambda r, m: r["times"]["resume cold"]["p99_ms"]),
    ("Storm, s", 3, lambda r, m: r["figures"]["storm_ms"] / 1000),
    ("Pause everything, s", 60, lambda r, m: r["figures"]["pause_all_ms"] / 1000),
    ("Resume everything, s", 60, lambda r, m: r["figures"]["resume_all_ms"] / 1000),
    ("Resumed a second", None, lambda r, m: rate(r, "resume_all_ms")),
    (
        "Correct rollouts per core-hour",
        None,
        lambda r, m: r["summary"]["correct_rollouts_per_core_hour"],
    ),
    (
        "etcd: proposals a second, hold",
        None,
        lambda r, m: role(m, "etcd")["hold"]["etcd"]["proposals_s"],
    ),
    ("etcd: cores, hold", None, lambda r, m: cores(m, "etcd", "hold", "etcd")),
    (
        "Store: MB/s sent, pause",
        None,
        lambda r, m: role(m, "store")["pause"]["sent_mb_s"],
    ),
    (
        "Store: cores, resume",
        None,
        lambda r, m: cores(m, "store", "resume", "ceph-osd", "radosgw"),
    ),
]
PER_HOST_PANELS = (6, 8, 9, 10, 11)  # these grow with the hosts, and get a log scale


def load(name):
    return [
        json.loads((REPORTS / f"{name}{end}.json").read_text())
        for end in ("", "-machines")
    ]


def main():
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    figure, grid = plt.subplots(
        4, 3, figsize=(9.5, 9.5), layout="constrained", sharex=True
    )
    for i, (axes, (title, bar, value)) in enumerate(
        zip(grid.flat, PANELS, strict=True)
    ):
        for label, names in SERIES.items():
            runs = [load(name) for name in names]
            axes.plot(
                [r["hosts"] for r, _ in runs],
                [value(r, m) for r, m in runs],
                "o-",
                label=label,
            )
        if bar:
            axes.axhline(bar, color="grey", linestyle="--", label="the gate")
        axes.set(title=title, xscale="log")
        axes.set(yscale="log") if i in PER_HOST_PANELS else axes.set_ylim(bottom=0)
        axes.set_xticks([8, 12, 40, 400], ["8", "12", "40", "400"])
    figure.supxlabel("Hosts, each with about 830 live sandboxes")
    figure.legend(
        *grid.flat[1].get_legend_handles_labels(),
        loc="outside upper center",
        ncols=4,
        frameon=False,
    )
    figure.savefig(RUNS / "scale.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
