//go:build known

package e2e

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// pageHelpers are what the scripts below can call. Tables are redrawn all the time, so click finds and clicks in one step.
const pageHelpers = `
const $ = (selector) => document.querySelector(selector);
const sleep = (seconds) => new Promise((done) => setTimeout(done, seconds * 1000));
const until = (holds) => new Promise((done) => {
  const look = () => holds() && done(holds());
  new MutationObserver(look).observe(document, { subtree: true, childList: true, attributes: true });
  look();
});
const find = (selector, text) => until(() => [...document.querySelectorAll(selector)].find((e) => e.textContent.includes(text)));
const click = async (within, text) => (await find(within + " button", text)).click();
const alerts = () => Array.from(document.querySelectorAll("[role=alert]"), (e) => e.textContent).join("");
`

// signedIn starts a cluster with one sandbox, and opens its console in a browser, whose context it returns.
func signedIn(t *testing.T, labels map[string]string) (context.Context, *clustertest.Cluster, *client.Sandbox) {
	t.Helper()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	box := must(c.Create(t.Context(), "base", client.Options{Labels: labels}))(t)
	page, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	page, cancel = chromedp.NewExecAllocator(page, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("disable-component-update", true))...)
	t.Cleanup(cancel)
	page, cancel = chromedp.NewContext(page)
	t.Cleanup(cancel)
	check(t, chromedp.Do(page, chromedp.Navigate(c.URL+"/console/"), chromedp.SendKeys(chromedp.CSS("#key"), c.Key+"\n")))
	inPage(page, t, `await until(() => !$("main").hidden && !alerts())`)
	return page, c, box
}

// inPage runs the body of an async function, and returns its result as text.
func inPage(page context.Context, t *testing.T, script string) string {
	t.Helper()
	return must(chromedp.Run(page, chromedp.Evaluate[string]("(async () => {"+pageHelpers+script+"})().then(String)", chromedp.EvalAwaitPromise)))(t)
}

func TestConsoleStaysSignedInAfterAReload(t *testing.T) {
	page, _, _ := signedIn(t, nil)
	check(t, chromedp.Do(page, chromedp.Reload()))
	if inPage(page, t, `await until(() => !$("main").hidden || !$("#login").hidden); return $("main").hidden`) != "false" {
		t.Error("a reload signs out")
	}
}

func TestConsoleKeepsTheDialogThatWasOpenedLast(t *testing.T) {
	page, c, first := signedIn(t, nil)
	second := must(c.Create(page, "base"))(t)
	// The pause is held up on its way, until the second dialog is open.
	shown := inPage(page, t, fmt.Sprintf(`
		const first = %q, second = %q, send = fetch;
		window.fetch = async (path, options) => (path.endsWith("/Pause") && await find("#detail-title", second), send(path, options));
		await click("#boxes", first);
		await click("#detail", "Pause");
		await click("#detail", "Close");
		await click("#boxes", second);
		await find("#boxes", "paused");
		await sleep(3);
		return $("#detail-title").textContent`, first.ID, second.ID))
	if shown != second.ID {
		t.Errorf("the open dialog is now that of %s, and not %s", shown, second.ID)
	}
}

func TestConsoleSaysThatItsGatewayHangs(t *testing.T) {
	page, c, _ := signedIn(t, nil)
	check(t, syscall.Kill(c.PID("gateway"), syscall.SIGSTOP))
	defer syscall.Kill(c.PID("gateway"), syscall.SIGCONT)
	if inPage(page, t, `await Promise.race([until(alerts), sleep(30)]); return alerts()`) == "" {
		t.Error("the page says nothing after 30 s without an answer")
	}
}

// traceAChild leaves a sandbox that cannot be captured.
const traceAChild = `python3 -c 'import ctypes, subprocess, time
subprocess.Popen(["sleep", "999"], preexec_fn=lambda: ctypes.CDLL(None).ptrace(0, 0, 0, 0))
open("/ready", "w"); time.sleep(999)' >/dev/null 2>&1 & until [ -e /ready ]; do sleep 0.05; done`

func TestConsoleKeepsTheErrorOfAClick(t *testing.T) {
	page, _, box := signedIn(t, nil)
	sh(t, box, traceAChild)
	said := inPage(page, t, `await click("#boxes", "open a fork"); return until(alerts)`)
	if inPage(page, t, `await sleep(5); return alerts()`) != said {
		t.Errorf("the error %q is gone after 5 s", said)
	}
}

func TestConsoleFollowsTheLogOfAnOpenDialog(t *testing.T) {
	page, _, box := signedIn(t, nil)
	must(box.Exec(page, &api.ExecRequest{Script: "until [ -e /go ]; do sleep 0.1; done; exit 7", Background: true}, client.Output{}))(t)
	inPage(page, t, fmt.Sprintf(`await click("#boxes", %q); await find("#log", "running")`, box.ID))
	sh(t, box, "touch /go")
	if inPage(page, t, `await Promise.race([find("#log", "exit 7 after"), sleep(30)]); return $("#log").textContent.includes("exit 7 after")`) != "true" {
		t.Error("the log does not show that its command has ended")
	}
}

func TestConsoleNamesAForkThatItCouldNotDestroy(t *testing.T) {
	page, c, _ := signedIn(t, nil)
	inPage(page, t, `await click("#boxes", "open a fork"); await find("#screen", "#")`)
	c.Kill()
	said := inPage(page, t, `$("#shell-close").click(); await find("#failure-text", "etch"); await sleep(2); return $("#failure-text").textContent`)
	if !strings.Contains(said, "could not be destroyed") {
		t.Errorf("it says %q", said)
	}
}

func TestConsoleClearsAnErrorOnceTheSameClickSucceeds(t *testing.T) {
	page, _, box := signedIn(t, nil)
	sh(t, box, traceAChild)
	inPage(page, t, fmt.Sprintf(`await click("#boxes", %q); await click("#detail", "Pause"); await until(alerts)`, box.ID))
	sh(t, box, "while kill -9 -1 2>/dev/null; do sleep 0.05; done")
	if said := inPage(page, t, `await click("#detail", "Pause"); await find("#facts", "paused"); await Promise.race([until(() => !alerts()), sleep(30)]); return alerts()`); said != "" {
		t.Errorf("a paused sandbox still has the error %q", said)
	}
}

func TestConsoleOpensWithAStrayPercentSign(t *testing.T) {
	page, c, _ := signedIn(t, map[string]string{"note": "50%"})
	check(t, chromedp.Do(page, chromedp.Navigate("about:blank"), chromedp.Navigate(c.URL+"/console/#note=50%")))
	if query := inPage(page, t, `await Promise.race([find("#boxes", "note=50%"), sleep(30)]); return $("#query").value`); query != "note=50%" {
		t.Errorf("the search is for %q", query)
	}
}

func TestConsoleAddsNothingToARun(t *testing.T) {
	run := map[string]string{"run": "r1"}
	page, c, _ := signedIn(t, run)
	inPage(page, t, `await click("#boxes", "open a fork"); await find("#screen", "#")`)
	if boxes, snapshots := must(c.ListSandboxes(page, run))(t), must(c.ListSnapshots(page, run))(t); len(boxes) != 1 || len(snapshots) != 0 {
		t.Errorf("a run of one sandbox now has %d sandboxes and %d snapshots", len(boxes), len(snapshots))
	}
}

func TestConsoleFindsAnyLabelAndKeepsFocusAndItsForm(t *testing.T) {
	page, _, box := signedIn(t, map[string]string{"q": `"a"`})
	if inPage(page, t, `(await find("#boxes button", "")).focus(); await sleep(5); return document.activeElement.textContent`) != box.ID {
		t.Error("a redraw drops the focus")
	}
	if inPage(page, t, `await click("#runs", "q="); await sleep(3); return $("#boxes button")?.textContent`) != box.ID {
		t.Error("a label with quotes lists none of its sandboxes")
	}
	inPage(page, t, `sessionStorage.clear()`)
	check(t, chromedp.Do(page, chromedp.Reload(), chromedp.SendKeys(chromedp.CSS("#key"), "“key”\n")))
	if inPage(page, t, `await until(alerts); return $("#login").hidden`) != "false" {
		t.Error("a key with curly quotes hides the form")
	}
}
