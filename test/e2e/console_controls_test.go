//go:build known

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/knownbug"
)

// addUp types a search, presses "Add up" alone, and returns what the page then says.
const addUp = `const addUp = async (query) => {
	$("#query").value = query;
	$("#report-note").textContent = "";
	$("#report button").click();
	return until(() => $("#failure-text").textContent || $("#report-note").textContent.match(/^of .*/)?.[0]);
};`

// WEB-3
func TestConsoleReportsOnWhatIsTyped(t *testing.T) {
	page, c, box := signedIn(t, map[string]string{"run": "r1"})
	sh(t, box, "true")
	sh(t, must(c.Create(page, "base"))(t), "true")
	if said := inPage(page, t, addUp+`return addUp("run=r1")`); !strings.HasPrefix(said, "of 1 sandboxes run=r1") {
		t.Errorf("for a label it says %q", said)
	}
	if said := inPage(page, t, `$("#query").value = "run=r2"; $("#search button").click(); return $("#slowest").textContent`); said != "" {
		t.Errorf("a new search keeps the report %q", said)
	}
	if said := inPage(page, t, addUp+`return addUp("r1")`); !strings.Contains(said, "takes only labels") {
		t.Errorf("for a word it says %q", said)
	}
}

// WEB-4
func TestConsoleClearsAnErrorOnlyOnceItHasPassed(t *testing.T) {
	page, _, _ := signedIn(t, nil)
	const failOnce = `const send = fetch;
		const failOnce = (method) => { window.fetch = (path, options) => path.endsWith(method) ? (window.fetch = send, Promise.reject(new Error("offline"))) : send(path, options); };`
	if said := inPage(page, t, failOnce+`failOnce("/GetReport");
		$("#report button").click(); await find("#failure-text", "offline");
		$("#report button").click(); await find("#report-note", " sandboxes "); await Promise.race([until(() => $("#failure").hidden), sleep(20)]);
		return $("#failure-text").textContent`); said != "" {
		t.Errorf("a report that has been made still has the error %q", said)
	}
	if said := inPage(page, t, failOnce+`const first = await find("#boxes button", "open a fork");
		const openAndClose = async (before) => { const done = first.onclick({}); await until(() => $("#shell").open); before(); $("#shell-close").click(); await done; };
		await openAndClose(() => failOnce("/Destroy"));
		await openAndClose(() => {});
		return $("#failure-text").textContent`); !strings.Contains(said, "could not be destroyed") {
		t.Errorf("after another terminal, the fork that is left has the error %q", said)
	}
}

// WEB-5
func TestConsoleTakesADoubleClickForOne(t *testing.T) {
	page, _, box := signedIn(t, nil)
	inPage(page, t, fmt.Sprintf(`await click("#boxes", %q); await click("#detail", "Pause");
		await (await find("#detail button", "Resume")).onclick({ detail: 2 })`, box.ID))
	if state := must(box.Get(page))(t).State; state != api.Sandbox_PAUSED {
		t.Errorf("the second click has left it %v", state)
	}
}

// WEB-6
func TestConsolesTerminalKeepsItsForkAndItsCommand(t *testing.T) {
	page, _, _ := signedIn(t, nil)
	said := inPage(page, t, `await click("#boxes", "open a fork"); await find("#screen", "#");
		const send = fetch, typed = [];
		window.fetch = (path, options) => (path.endsWith("/Input") && typed.push(atob(JSON.parse(options.body).data)), send(path, options));
		const press = (key) => $("#screen").dispatchEvent(new KeyboardEvent("keydown", { cancelable: true, ...key }));
		press({ key: "C", ctrlKey: true, shiftKey: true });
		const closes = press({ key: "Escape" });
		press({ key: "x" });
		while (!typed.includes("x")) await sleep(0.05);
		return JSON.stringify([closes, ...typed])`)
	if want := `[false,"\u001b","x"]`; said != want {
		t.Errorf("got %s, want %s", said, want)
	}
}

// WEB-1
func TestConsoleKeepsALineageWhoseMiddleIsDeleted(t *testing.T) {
	page, _, box := signedIn(t, nil)
	var chain []*client.Snapshot
	for range 3 {
		sh(t, box, "echo >>/f")
		chain = append(chain, must(box.Snapshot(page))(t))
	}
	check(t, chain[1].Delete(page))
	row := inPage(page, t, fmt.Sprintf(`await until(() => $("#tree").textContent.includes(%q) && !$("#tree").textContent.includes(%q));
		return (await find("#tree code", %[1]q)).textContent`, chain[2].ID, chain[1].ID))
	if row == chain[2].ID {
		t.Error("the last snapshot is shown as a root")
	}
}

func TestConsoleAddsNothingToARunsReport(t *testing.T) {
	if knownbug.Shows(t, "WEB-2", `the run has stored`) {
		return
	}
	run := map[string]string{"run": "r1"}
	page, c, box := signedIn(t, run)
	sh(t, box, "head -c 30M /dev/urandom >/large")
	inPage(page, t, `await click("#boxes", "open a fork"); await find("#screen", "#")`)
	if stored := must(c.Yard.GetReport(page, &api.ReportRequest{Labels: run}))(t).Total.StoredBytes; stored >= 30<<20 {
		t.Errorf("the run has stored %d MiB", stored>>20)
	}
}
