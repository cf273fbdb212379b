package parity

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

type status int

const (
	missing status = iota
	passed
	failed
	skipped
)

func (s status) String() string { return [...]string{"missing", "passed", "failed", "skipped"}[s] }

type result struct {
	status status
	detail string
}

// A report is what one run of a suite has left.
type report struct {
	tests map[string]result
	// log is the end of its output.
	log string
}

func (r report) count(s status) (n int) {
	for _, result := range r.tests {
		if result.status == s {
			n++
		}
	}
	return n
}

func (r report) String() string {
	return fmt.Sprintf("%d passed and %d failed, with %d skipped", r.count(passed), r.count(failed), r.count(skipped))
}

// add numbers the tests that share a name.
func (r report) add(name string, res result) {
	unique := name
	for n := 2; r.tests[unique].status != missing; n++ {
		unique = fmt.Sprintf("%s (%d)", name, n)
	}
	r.tests[unique] = res
}

// readReport reads log and results/ in dir.
func readReport(t *testing.T, dir string) report {
	log, err := os.ReadFile(filepath.Join(dir, "log"))
	check(t, err)
	r := report{tests: map[string]result{}, log: string(log[max(len(log)-1500, 0):])}
	files, err := filepath.Glob(filepath.Join(dir, "results", "*"))
	check(t, err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		check(t, err)
		if name, ok := strings.CutSuffix(filepath.Base(file), ".tap"); ok {
			r.readTAP(name, string(text))
		} else {
			check(t, r.readJUnit(string(text)))
		}
	}
	return r
}

var tapLine = regexp.MustCompile(`^(not )?ok \d+ (?:- )?(.*?)(?: # (time=|SKIP|TODO).*)?$`)

// readTAP reads the outermost tests. What is printed before a failure is its detail.
func (r report) readTAP(file, text string) {
	var detail strings.Builder
	for line := range strings.Lines(text) {
		match := tapLine.FindStringSubmatch(strings.TrimRight(line, "\n"))
		if match == nil {
			if !strings.HasPrefix(strings.TrimSpace(line), "ok ") {
				detail.WriteString(line)
			}
			continue
		}
		res := result{status: passed}
		switch {
		case match[3] == "SKIP" || match[3] == "TODO":
			res.status = skipped
		case match[1] != "":
			res = result{failed, detail.String()}
		}
		r.add(file+" "+match[2], res)
		detail.Reset()
	}
}

func (r report) readJUnit(text string) error {
	decoder := xml.NewDecoder(strings.NewReader(strings.Map(allowedInXML, text)))
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		start, ok := token.(xml.StartElement)
		if !ok || start.Name.Local != "testcase" {
			continue
		}
		var test struct {
			Class    string   `xml:"classname,attr"`
			Name     string   `xml:"name,attr"`
			Failures []string `xml:"failure"`
			Errors   []string `xml:"error"`
			Skips    []string `xml:"skipped"`
		}
		if err := decoder.DecodeElement(&test, &start); err != nil {
			return err
		}
		res := result{passed, strings.Join(append(append(test.Failures, test.Errors...), test.Skips...), "\n")}
		switch {
		case len(test.Failures)+len(test.Errors) > 0:
			res.status = failed
		case len(test.Skips) > 0:
			res.status = skipped
		}
		r.add(test.Class+"."+test.Name, res)
	}
}

// allowedInXML drops the characters that JUnit copies from a test's output though XML forbids them.
func allowedInXML(c rune) rune {
	if c < ' ' && c != '\n' && c != '\t' || c == 0xfffe || c == 0xffff {
		return -1
	}
	return c
}
