"""The one way to mark a test as expected to fail, for a bug that docs/known-issues.md lists.

    @pytest.mark.bug("ST-1", r"\\d+ bytes are missing")

The test runs, and is green only if it raises an error whose "Type: message" matches the regular expression.
With `sometimes=True`, for a bug whose timing cannot be forced, a pass is only reported. CI must not depend on such
a test, so it also needs the marker `known`.
"""

import re

import pytest


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    mark = item.get_closest_marker("bug")
    if not mark or call.when != "call" and not report.skipped:
        return report
    bug, failure = mark.args
    sometimes = mark.kwargs.get("sometimes", False)
    seen = call.excinfo and f"{call.excinfo.typename}: {call.excinfo.value}"

    def fail(why):
        report.outcome, report.longrepr = "failed", f"{bug}: {why}\n{report.longreprtext}"

    if report.skipped:
        fail("the test did not run")
    elif sometimes and not item.get_closest_marker("known"):
        fail("a test that depends on timing needs the marker `known`")
    elif report.passed and sometimes:
        report.wasxfail = f"{bug} did not show this time"
    elif report.passed:
        fail("the test passes: if the bug is fixed, remove its mark and its line in docs/known-issues.md")
    elif re.search(failure, seen, re.DOTALL):
        # This is how pytest spells an expected failure, once the test has run.
        report.outcome, report.wasxfail = "skipped", f"{bug} shows: {seen.splitlines()[0][:400]}"
    else:
        fail(f"the test fails for another reason than {failure!r}")
    return report
