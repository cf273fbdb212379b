package e2e

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// With $FORKYARD_SCREENSHOTS set, the test leaves pictures in that directory.
func TestConsole(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--host-memory", "1GiB")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for _, run := range []string{"step-41", "step-42", "<img src=x>"} {
		box := counting(t, c, client.Options{Labels: map[string]string{"run": run}})
		sh(t, box, "echo prepared for this run >/note")
		children := must(must(box.Snapshot(ctx))(t).Fork(ctx, 4))(t)
		wantOutput(t, children[0], ask("count()"), "1")
		must(children[0].Snapshot(ctx))(t)
	}
	must(c.Pause(ctx, client.Batch{Labels: map[string]string{"run": "step-41"}}))(t)
	must(c.Status(ctx, false))(t)

	res := must(http.Get(c.URL + "/console/survey"))(t)
	if res.Body.Close(); res.StatusCode != http.StatusUnauthorized {
		t.Errorf("without the key the survey gives %s", res.Status)
	}

	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.WindowSize(1400, 1000), chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("disable-component-update", true))...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	do := func(actions ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		check(t, chromedp.Do(ctx, actions...))
	}
	shows := func(selector, want string) {
		t.Helper()
		for text := ""; !strings.Contains(strings.Join(strings.Fields(text), " "), want); time.Sleep(50 * time.Millisecond) {
			now, err := chromedp.Run(ctx, chromedp.Evaluate[string]("document.querySelector('"+selector+"').innerText"))
			if err != nil {
				t.Fatalf("%s shows %q, and never %q: %v", selector, text, want, err)
			}
			text = now
		}
	}
	// Tables are redrawn all the time, so finding an element and clicking it must be one step.
	click := func(selector string) {
		must(chromedp.Run(ctx, chromedp.Evaluate[bool]("document.querySelector('"+selector+"').click(), true")))(t)
	}
	picture := func(name string) {
		png := must(chromedp.Run(ctx, chromedp.CaptureScreenshot()))(t)
		// Off, so that tests leave no files. Turn it on to renew docs/console.png. Nothing was measured. It has no journal entry.
		if dir := os.Getenv("FORKYARD_SCREENSHOTS"); dir != "" {
			check(t, os.WriteFile(filepath.Join(dir, name), png, 0o644))
		}
	}

	do(chromedp.Navigate(c.URL+"/console/"), chromedp.SendKeys(chromedp.CSS("#key"), "wrong\n"))
	shows("#problem", "API key")
	do(chromedp.Reset(chromedp.CSS("#login")), chromedp.SendKeys(chromedp.CSS("#key"), c.Key+"\n"))
	shows("#hosts", "host2 live")
	shows("#runs", "run=step-41 0 5 0 2")
	shows("#runs", "run=<img src=x> 5 0 0 2")
	shows("#tree", "└")
	shows("#images", "base")
	shows("#plots", "Fork: no calls")
	// Sixty more make a second page.
	many := must(must(must(c.Create(ctx, "base"))(t).Snapshot(ctx))(t).Fork(ctx, 60, client.Options{Labels: map[string]string{"run": "wide"}}))(t)
	shows("#plots figcaption", "ms")
	picture("console.png")

	search := func(query string) {
		do(chromedp.Reset(chromedp.CSS("#search")), chromedp.SendKeys(chromedp.CSS("#query"), query+"\n"))
	}
	lists := func(want ...string) {
		t.Helper()
		const ids = `Array.from(document.querySelectorAll("#boxes button code"), (c) => c.textContent).join()`
		for got := "?"; got != strings.Join(want, ","); time.Sleep(50 * time.Millisecond) {
			now, err := chromedp.Run(ctx, chromedp.Evaluate[string](ids))
			if err != nil {
				t.Fatalf("the list has %s, and never %s: %v", got, want, err)
			}
			got = now
		}
	}
	var wide []string
	for _, box := range many {
		wide = append(wide, box.ID)
	}
	slices.Sort(wide)
	do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#by").value = "run"`))
	click("#report button")
	shows("#report-plots", "step-41")
	shows("#report-plots", "Core-hours")
	shows("#slowest", "step-4")
	picture("report.png")
	search("run=wide")
	lists(wide[:50]...)
	click("#boxes-next")
	lists(wide[50:]...)
	search(wide[7])
	lists(wide[7])
	search("run=step-42 " + wide[7][:16])
	lists()
	must(c.Destroy(ctx, client.Batch{Sandboxes: many}))(t)

	// A paused sandbox shows its log, and opens as a fork, and stays paused.
	paused := must(c.ListSandboxes(ctx, map[string]string{"run": "step-41"}))(t)[0].Id
	search(paused)
	lists(paused)
	click("#boxes button")
	shows("#facts", "state paused labels run=step-41")
	shows("#log", "$ echo prepared for this run >/note")
	picture("detail.png")
	click("#detail-fork")
	shows("#screen", "#")
	do(chromedp.KeyEvent("cat /note; echo $((6*9))\r"))
	shows("#screen", "prepared for this run 54")
	click("#shell-close")
	click("#detail-close")
	if state := must(c.Sandbox(paused).Get(ctx))(t).State; state != api.Sandbox_PAUSED {
		t.Errorf("the sandbox that was looked at is %v", state)
	}
	search("run=step-42")
	shows("#tree", "└")

	must(chromedp.Run(ctx, chromedp.Evaluate[bool](`document.getElementById("screen").replaceChildren(), true`)))(t)
	click("#tree button")
	shows("#screen", "#")
	do(chromedp.KeyEvent("cat /note; echo $((6*7))\r"))
	shows("#screen", "prepared for this run 42")
	picture("terminal.png")
	click("#shell-close")
	for len(must(c.ListSandboxes(ctx, map[string]string{"console": "terminal"}))(t)) > 0 {
		time.Sleep(50 * time.Millisecond)
	}
}
