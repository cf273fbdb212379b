package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	goSpeaker = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S*)`)
	goFailed  = regexp.MustCompile(`^\s*--- FAIL: (\S+)`)
	goMessage = regexp.MustCompile(`^ +\w+\.go:\d+: `)
	// dump matches the logs and goroutines that a cluster prints once its test has failed.
	dump          = regexp.MustCompile(`^ +\w+\.go:\d+: (\S+\.log:$|== |$)`)
	groupedStack  = regexp.MustCompile(`(?m)^\d+ \[.*`)
	pythonSection = regexp.MustCompile(`^_+ .*test_.* _+$`)
	// pythonRunning matches a test without a verdict, which is what an interrupted pytest leaves.
	pythonRunning = regexp.MustCompile(`^tests/\S+::\w+(\[.*\])? $`)
)

// summary returns the failures in a log, each with a few words on its cause. It is for the end of a run, which may be all that CI shows.
func summary(log string) string {
	const mostMessages, mostStacks = 3, 80
	var text strings.Builder
	show := func(indent string, lines ...string) {
		fmt.Fprintf(&text, "%s%.400s\n", indent, strings.Join(strings.Fields(strings.Join(lines, " ")), " "))
	}
	// Go marks no message as an error, so a test's last ones are shown. In a log without "===" lines, all are those of "".
	messages, speaker := map[string][]string{}, ""
	lines := strings.Split(log, "\n")
	for i, line := range lines {
		rest := lines[i+1:]
		switch {
		case goSpeaker.MatchString(line):
			speaker = goSpeaker.FindStringSubmatch(line)[1]
		case goMessage.MatchString(line) && !dump.MatchString(line):
			messages[speaker] = append(messages[speaker], line+strings.Join(leading(rest, "        ", 5), " "))
		case goFailed.MatchString(line):
			show("", line)
			name := goFailed.FindStringSubmatch(line)[1]
			said := slices.Concat(messages[""], messages[name])
			for _, message := range said[max(len(said)-mostMessages, 0):] {
				show("    ", message)
			}
			messages[""], messages[name] = nil, nil
		case strings.HasPrefix(line, "panic: test timed out") && len(rest) > 0:
			show("", line)
			for _, running := range leading(rest[1:], "\t\t", 20) {
				show("    running: ", running)
			}
			for _, stack := range groupedStack.FindAllString(groupGoroutines(strings.Join(rest, "\n")), mostStacks) {
				show("    goroutines: ", stack)
			}
		case strings.HasPrefix(line, "WARNING: DATA RACE"):
			show("", lines[i:min(i+4, len(lines))]...)
		case pythonSection.MatchString(line):
			show("", strings.Trim(line, "_"))
			if at := slices.IndexFunc(rest, func(line string) bool { return strings.HasPrefix(line, "E ") }); at >= 0 {
				show("    ", leading(rest[at:], "E ", 5)...)
			}
		case pythonRunning.MatchString(line):
			show("running: ", line)
		case failure.MatchString(line):
			show("", line)
		}
	}
	return text.String()
}

// leading returns the first lines, up to most, for as long as they have a prefix.
func leading(lines []string, prefix string, most int) []string {
	n := 0
	for n < min(most, len(lines)) && strings.HasPrefix(lines[n], prefix) {
		n++
	}
	return lines[:n]
}
