//go:build ceph

package main

// The checker sees only the record. Every answer of a guest is the whole list of the steps that it has taken,
// and every call names a generation. So a generation is a list that only grows, from where a save left it.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const promises = 110

var titles = map[string]string{
	"P1": "a snapshot gives the same bytes", "P2": "a pause gives the same bytes", "P3": "saves outlive their host and a storage node",
	"P4": "a loss returns to the last save", "P5": "parking and offloading change nothing", "P6": "saves outlive every role",
	"P7": "damaged or missing data is never read", "P8": "deep chains and digests survive compaction", "P14": "a child starts from the captured state",
	"P15": "no sandbox sees another's writes", "P16": "a fork is all or none", "P17": "a fork's children run", "P18": "deleting an ancestor harms nobody",
	"P19": "children inherit no keys", "P20": "rollback", "P22": "a sandbox runs in one place", "P23": "answers come from one instance",
	"P24": "resume leaves a live sandbox as it is", "P25": "loss is never silent", "P26": "what is removed stays gone", "P27": "only its host's fault loses a sandbox",
	"P28": "etcd's outage loses nothing", "P29": "a shutdown loses nothing", "P30": "the store's outage loses nothing", "P31": "failover within 20 s",
	"P32": "no saved chunk is deleted", "P33": "what nobody removed is there", "P34": "nothing leaks", "P35": "nothing expires early", "P36": "what is due expires",
	"P37": "a fork that is given up leaves nothing", "P40": "a snapshot stores only what is new", "P41": "short memory refuses", "P42": "short storage refuses",
	"P43": "Refused means that nothing happened", "P44": "what was admitted is not degraded", "P45": "a pause always fits", "P46": "a sandbox's own limits",
	"P47": "a command runs once", "P48": "output arrives once", "P49": "a fork or snapshot happens once", "P50": "other calls happen once",
	"P51": "file calls see the commands' disk", "P52": "no fault is scored", "P53": "deadlines stop for faults, and otherwise fire", "P54": "lost time is reported",
	"P56": "errors have the right type", "P57": "a non-zero exit is a result", "P58": "a batch covers its labels", "P59": "only resume ends a hold",
	"P60": "reading the log resumes nothing", "P61": "a pause through a slow link", "P62": "every call is decided in three minutes",
	"P9": "kernel state is kept", "P10": "files keep their attributes", "P11": "what cannot be saved is refused by name", "P12": "every sandbox can be paused",
	"P21": "a new sandbox has no leftovers", "P55": "no sandbox earns an excuse", "P70": "no sandbox reaches another", "P71": "neighbours are not harmed", "P72": "the network is closed",
	"P75": "the log has no secret", "P80": "diff is exact", "P81": "a capture leaves its sandbox as it was", "P82": "output is exact",
	"P83": "a started command's result is kept", "P91": "nothing is killed within its limit", "P92": "programs run as in a container",
	"P94": "commands go on without etcd", "P95": "a host that returns keeps its sandboxes", "P96": "a crash is known at once",
	"P97": "a request to a service outlives a move", "P98": "a service's secret shows nowhere", "P99": "a loss goes back only to a periodic save",
	"P100": "a pause keeps its deadline", "P101": "no fault is an exit code through Docker",
	"P63": "clients carry on beside a fault", "P64": "the cluster heals", "P65": "no role crashes", "P66": "status tells the truth",
}

// A life is one generation of one sandbox.
type life struct {
	box string
	gen uint64
}

func (c *Call) life() life { return life{c.Box, c.Gen} }

func (c *Call) String() string {
	short := *c
	short.Listed, short.Key, short.IDs, short.List = nil, "", c.IDs[:min(len(c.IDs), 4)], c.List[max(0, len(c.List)-6):]
	text, _ := json.Marshal(short) // it came from JSON
	return strings.ReplaceAll(string(text), `"`, "")
}

// A bound is what is known of a saved state: it begins with must, and has no step but those that may.
// A step that was under way at the save is among those, as its command is saved too.
type bound struct {
	promise string
	must    []int
	may     func(token int) bool
}

type checker struct {
	held   map[string]int
	broken map[string][]string
	notes  []string
	timed  []*Call // the faults whose failovers were timed

	calls, faults []*Call
	ofBox         map[string][]*Call
	answers       map[life][]*Call
	sent          map[int][]*Call
	made          map[string]*Call // by the id of a sandbox or snapshot
	removals      map[string][]*Call
	origin        map[life][]bound
}

func (k *checker) hold(promise string, ok bool, why string, calls ...*Call) bool {
	if ok {
		k.held[promise]++
		return true
	}
	if c := find(calls, func(c *Call) bool { return c.Program != "" }); c != nil {
		why = "[" + c.Program + "] " + why
	}
	for _, c := range calls {
		why += "\n           " + c.String()
	}
	k.broken[promise] = append(k.broken[promise], why)
	return false
}

func find(calls []*Call, match func(*Call) bool) *Call {
	if i := slices.IndexFunc(calls, match); i >= 0 {
		return calls[i]
	}
	return nil
}

func startsWith(list, prefix []int) bool {
	return len(list) >= len(prefix) && slices.Equal(list[:len(prefix)], prefix)
}

// reached says that a call got an answer from the sandbox itself.
func (c *Call) reached() bool {
	return c.Want != "" && c.Op != "expect" && c.Err != "SANDBOX_LOST" && (c.Err == "" || c.Got != "") || c.Err == "" && (c.Op == "snapshot" || c.Op == "rollback")
}

// fault returns one with any of the names, or with any name at all, that overlaps a span of time.
func (k *checker) fault(from, to float64, names ...string) *Call {
	return find(k.faults, func(f *Call) bool {
		return f.Start < to && f.End > from && (names == nil || slices.Contains(names, f.Msg))
	})
}

var outages = []string{"no etcd", "no store", "no cluster", "no gateway"}

func check(calls []*Call) *checker {
	k := &checker{held: map[string]int{}, broken: map[string][]string{}, calls: calls, ofBox: map[string][]*Call{}, answers: map[life][]*Call{},
		sent: map[int][]*Call{}, made: map[string]*Call{}, removals: map[string][]*Call{}, origin: map[life][]bound{}}
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	for _, c := range calls {
		k.ofBox[c.Box] = append(k.ofBox[c.Box], c)
		if c.List != nil {
			k.answers[c.life()] = append(k.answers[c.life()], c)
		}
		if c.Token != 0 {
			k.sent[c.Token] = append(k.sent[c.Token], c)
		}
		switch {
		case c.Op == "fault":
			k.faults = append(k.faults, c)
		case c.Op == "exited":
			k.notes = append(k.notes, "a role exited by itself, and was started again: "+c.String())
		case c.Op == "destroy":
			k.removals[c.Box] = append(k.removals[c.Box], c)
		case c.Op == "delete":
			k.removals[c.Snap] = append(k.removals[c.Snap], c)
		case c.Op == "snapshot" && c.Err == "" && !c.Again:
			k.made[c.Snap] = c
		case c.Op == "fork" && c.Err == "" && !c.Again:
			for _, id := range c.IDs {
				k.made[id] = c
			}
		}
	}
	k.histories()
	k.outcomes()
	k.lists()
	for _, id := range slices.Sorted(maps.Keys(k.ofBox)) {
		if k.made[id] != nil {
			k.generations(id)
			k.holdsAndCopies(id)
		}
	}
	return k
}

// at bounds what a save of l can hold that began and ended at those times.
func (k *checker) at(l life, promise string, start, end float64) (bounds []bound) {
	var longest []int
	for _, a := range k.answers[l] {
		if a.End < start && len(a.List) > len(longest) {
			longest = a.List
		}
	}
	for _, from := range k.origins(l) {
		if longest != nil {
			from.must = longest
		}
		bounds = append(bounds, bound{promise, from.must, func(token int) bool { return k.sentTo(token, l, end) || from.may(token) }})
	}
	return bounds
}

func (k *checker) sentTo(token int, l life, before float64) bool {
	return len(k.sent[token]) > 0 && k.sent[token][0].life() == l && k.sent[token][0].Start < before
}

func (k *checker) snapshot(id, promise string) []bound {
	if c := k.made[id]; c != nil {
		return k.at(c.life(), promise, c.Start, c.End)
	}
	return []bound{{promise, nil, func(int) bool { return false }}} // the image
}

// rolledBack returns the rollbacks that may have ended l. One that failed at its first try for the generation has not.
func (k *checker) rolledBack(l life) (certain *Call, possible []*Call) {
	for _, c := range k.ofBox[l.box] {
		if c.Op == "rollback" && c.Gen == l.gen && !c.Again && (c.Err != "SANDBOX_LOST" && c.Err != "REFUSED" || c.Tries > 1) {
			if possible = append(possible, c); c.Err == "" {
				return c, []*Call{c}
			}
		}
	}
	return nil, possible
}

// origins returns the states that l can have begun in. There are several only after calls whose outcome is not known.
func (k *checker) origins(l life) (bounds []bound) {
	if known, ok := k.origin[l]; ok {
		return known
	}
	defer func() { k.origin[l] = bounds }()
	if l.gen <= 1 {
		return k.snapshot(cmp.Or(k.made[l.box], &Call{}).Snap, "P14")
	}
	last := life{l.box, l.gen - 1}
	certain, possible := k.rolledBack(last)
	for _, c := range possible {
		bounds = append(bounds, k.snapshot(c.Snap, "P20")...)
	}
	if certain != nil {
		return bounds
	}
	saved, resumed := 0.0, math.Inf(1)
	for _, c := range k.ofBox[l.box] {
		if c.Err == "" && (c.Op == "snapshot" && c.Gen == last.gen || c.Op == "pause" && c.NewGen == last.gen) {
			saved = max(saved, c.Start)
		}
		if c.Op == "resume" && (c.NewGen >= l.gen || c.Err != "") {
			resumed = min(resumed, c.Start)
		}
	}
	recovered := k.at(last, "P4", saved, math.Inf(1))
	// An error from before any resume names the snapshot that it returns to.
	if told := find(k.ofBox[l.box], func(c *Call) bool {
		return c.life() == last && c.Err == "SANDBOX_LOST" && c.Op != "rollback" && c.End < resumed && k.made[c.Snap] != nil
	}); told != nil && possible == nil {
		named := k.snapshot(told.Snap, "P4")
		for i := range named {
			if len(recovered) == 1 && len(recovered[0].must) > len(named[i].must) {
				named[i].must = recovered[0].must
			}
		}
		recovered = named
	}
	return append(bounds, recovered...)
}

// histories judges the lists.
func (k *checker) histories() {
	for _, c := range k.calls {
		if c.List == nil {
			continue
		}
		l, origins := c.life(), k.origins(c.life())
		starts := func(b bound) bool { return startsWith(c.List, b.must) }
		k.hold(origins[0].promise, slices.ContainsFunc(origins, starts), fmt.Sprint("it does not begin with the saved steps ", origins[0].must), c)
		stranger := func(b bound) int {
			return slices.IndexFunc(c.List, func(token int) bool { return !k.sentTo(token, l, c.End) && !b.may(token) })
		}
		if i := stranger(origins[0]); !k.hold(map[string]string{"P14": "P15", "P4": "P4", "P20": "P20"}[origins[0].promise],
			slices.ContainsFunc(origins, func(b bound) bool { return stranger(b) < 0 }), "it has a step that is neither its own nor in the saved state",
			append([]*Call{c}, k.sent[c.List[max(i, 0)]]...)...) {
			continue
		}
		k.hold("P47", len(slices.Compact(slices.Sorted(slices.Values(c.List)))) == len(c.List), "a step was taken twice", c)
		k.hold("P23", c.Token == 0 || c.List[len(c.List)-1] == c.Token, "the answer is not to this step", c)
		other := find(k.answers[l], func(a *Call) bool {
			return !startsWith(c.List, a.List) && (a.End < c.Start || !startsWith(a.List, c.List))
		})
		k.hold(cmp.Or(map[string]string{"read": "P51"}[c.Op], "P23"), other == nil, "no one instance gives both answers", c, cmp.Or(other, c))
	}
	taken := map[int]*Call{}
	for _, c := range k.calls {
		for _, token := range c.List {
			taken[token] = c
		}
	}
	for token, tries := range k.sent {
		if c := tries[0]; c.Err == "REFUSED" && c.Tries == 1 {
			k.hold("P43", taken[token] == nil, "a refused step was taken", c, cmp.Or(taken[token], c))
		}
	}
}

// gone says whether id may have been removed by a time, and whether it must have been.
func (k *checker) gone(id string, at float64) (may bool, must *Call) {
	made := k.made[id]
	may = made == nil || made.Limit > 0 && at > made.Start+made.Limit
	for _, c := range k.removals[id] {
		if may = may || c.Start < at; c.Err == "" && c.End < at {
			must = c
		}
	}
	return may, must
}

// outcomes judges each call by itself.
func (k *checker) outcomes() {
	first, answered := map[string]*Call{}, 0.0
	for _, c := range k.calls {
		if c.Op == "expect" {
			k.hold(c.For, c.Got == c.Want, fmt.Sprintf("%s: got %q, not %q, at %.0f s in %q", c.Msg, c.Got, c.Want, c.End, c.Scene))
		}
		if c.Tries == 0 || c.Err == "GIVEN_UP" {
			continue
		}
		k.hold("P62", c.Err != "UNAVAILABLE", "undecided", c)
		k.hold("P32", c.Err != "CORRUPT", "data is gone", c)
		k.errorType(c)
		k.saves(c)
		if c.Want == "ok" && c.Err == "" {
			k.guest(c)
			if k.fault(answered, c.End) != nil && k.fault(answered-1, c.End, append(outages, "shut down")...) == nil {
				k.hold("P63", c.End-answered < 20, fmt.Sprintf("no sandbox answered for %.0f s before", c.End-answered), c)
			}
			answered = c.End
		}
		if c.Op == "graded" && c.Err != "SANDBOX_LOST" && c.Err != "UNAVAILABLE" && c.Err != "REFUSED" {
			k.score(c)
		}
		if c.Op == "fork" && c.Err == "" {
			k.hold("P16", len(slices.Compact(slices.Sorted(slices.Values(c.IDs)))) == c.Count, "not the number of children that was asked for", c)
		}
		if c.Op == "rollback" && c.Err == "" {
			certain, _ := k.rolledBack(c.life())
			k.hold("P20", c.NewGen == c.Gen+1 && certain.Key == c.Key, "not the next generation, or not the only rollback to it", c, certain)
		}
		if was := first[c.Op+c.Key]; c.Again && c.Err == "" {
			k.hold(map[string]string{"step": "P47", "fork": "P49", "snapshot": "P49", "rollback": "P50"}[c.Op],
				slices.Equal(c.List, was.List) && slices.Equal(c.IDs, was.IDs) && c.Snap == was.Snap && c.Got == was.Got && c.NewGen == was.NewGen,
				"a repeat gave another result", was, c)
		}
		first[c.Op+c.Key] = c
		used := map[bool]string{true: c.Snap, false: c.Box}[c.Op == "fork"]
		if _, removed := k.gone(used, c.Start); removed != nil && c.Op != "delete" {
			k.hold("P26", (c.Err == "") == (c.Op == "destroy") || c.Err == "UNAVAILABLE", "after its removal", removed, c)
		}
	}
}

func (k *checker) errorType(c *Call) {
	ok, promise := false, "P56"
	switch c.Err {
	case "":
		return
	case "UNAVAILABLE", "SANDBOX_LOST", "CORRUPT": // judged elsewhere
		ok = true
	case "REFUSED":
		ok = c.Msg != ""
		if c.Op == "pause" {
			ok, promise = false, "P45"
		}
	case "COMMAND_TIMEOUT", "OUT_OF_MEMORY":
		ok = c.Op == "graded" || c.Op == "next" || c.Op == "offend"
	case "UNCAPTURABLE":
		ok = c.For == "P11"
	case "INTERRUPTED": // a command's is not in Err
		ok = c.Op == "read" && k.jobWasHarmed(c)
	case "INVALID": // it takes a while to hear that a host is back
		ok = k.awaitedTakeOver(c) || find(k.faults, func(f *Call) bool {
			return c.Host != "" && f.Start < c.End && f.End+15 > c.Start && (f.Host == c.Host || f.Host == "" || !strings.HasPrefix(f.Host, "host") && !strings.HasPrefix(f.Host, "store"))
		}) != nil
	case "NOT_FOUND":
		box, _ := k.gone(c.Box, c.End)
		snap, _ := k.gone(c.Snap, c.End)
		if ok, promise = box && c.Op != "fork" || snap && (c.Op == "fork" || c.Op == "rollback"), "P33"; cmp.Or(k.made[c.Box], c).Limit > 0 {
			promise = "P35"
		}
	}
	k.hold(promise, ok, "the promises do not allow this error here", c)
}

// The reasons of two errors that are right only in one situation each.
const (
	fullStop    = "every host and janitor was stopped at once"
	shortMemory = "its host is short of memory"
)

// awaitedTakeOver says that c is a collection that was refused for a full stop, between that and the take-over that followed it.
func (k *checker) awaitedTakeOver(c *Call) bool {
	return c.Op == "collect" && strings.Contains(c.Msg, fullStop) && find(k.faults, func(f *Call) bool {
		if f.Msg != "no cluster" || f.Start > c.End {
			return false
		}
		unlocked := find(k.calls, func(o *Call) bool { return o.Op == "take over" && o.End > f.End })
		return unlocked != nil && unlocked.End > c.Start
	}) != nil
}

// besideHog says that a sandbox was on a host that a scene was filling past its memory, at some time between since and the end of c.
func (k *checker) besideHog(c *Call, since float64) bool {
	var hosts []string
	for _, seen := range k.ofBox[c.Box] {
		if seen.Op == "where" && seen.End < c.End {
			if seen.End < since {
				hosts = nil
			}
			hosts = append(hosts, seen.Host)
		}
	}
	return find(k.calls, func(hog *Call) bool {
		return hog.isHog() && hog.Start < c.End && hog.End > since && slices.Contains(hosts, k.made[hog.Box].Host)
	}) != nil
}

// isHog says that c is one of the commands with which the scene "host overfull" fills a host.
func (c *Call) isHog() bool { return c.Op == "graded" && c.For == "P44" && c.Program == "" }

// jobWasHarmed says whether the record bears out a read that was Interrupted for a background job. A command reports such harm
// once, and so does the first read, which leaves it for the command. So a fault must have come since the last of those,
// and the next command must be Interrupted too. An overfull host counts as a fault only if the error gives that as its reason.
func (k *checker) jobWasHarmed(read *Call) bool {
	since, reported, denied := 0.0, math.Inf(1), math.Inf(1) // with no command before it, the harm may be inherited
	for _, c := range k.ofBox[read.Box] {
		command := c.Op != "read" && c.Want == "ok" && c.Err == "" && !c.Again
		switch {
		case c.Gen != read.Gen || c == read:
		case c.End <= read.Start && (command || c.Key == read.Key):
			since = max(since, c.Start)
		case command && c.End > read.Start && c.Interrupted:
			reported = min(reported, c.Start)
		case command && c.Start > read.End:
			denied = min(denied, c.End)
		}
	}
	fault := find(k.faults, func(f *Call) bool {
		return f.Start < read.End && f.End+5 > since && !strings.HasPrefix(f.Host, "gateway") && !strings.HasPrefix(f.Host, "janitor")
	})
	return reported <= denied && (fault != nil || strings.Contains(read.Msg, shortMemory) && k.besideHog(read, since))
}

// saves judges whether a sandbox could be paused and brought back, and what its program found then.
func (k *checker) saves(c *Call) {
	if c.Op == "pause" && (c.Err == "" || c.Err == "UNCAPTURABLE" || c.Err == "REFUSED") {
		k.hold("P12", c.Err == "", "it could not be paused", c)
	}
	if c.Program == "" || c.Op != "next" && c.Op != "resume" && c.Op != "fork" && c.Op != "rollback" {
		return
	}
	promise := cmp.Or(map[string]string{"rollback": "P20"}[c.Op], c.For)
	switch {
	case c.Err == "INCOMPATIBLE" || c.Err == "CORRUPT" || c.Err == "UNAVAILABLE":
		k.hold(promise, false, "it does not come back", c)
	case c.Op == "next" && c.Err != "SANDBOX_LOST" && c.Err != "REFUSED":
		for _, promise := range []string{promise, c.Also} {
			k.hold(promise, c.Err == "" && c.Got == c.Want, "the program is not as it was", c)
		}
	}
}

// guest judges what the guest found when it compared its bytes with its list.
func (k *checker) guest(c *Call) {
	right := c.Got == "ok" && c.List != nil
	if !strings.Contains(c.Got, "wrong; first") && !right {
		k.hold("P52", c.Interrupted, "the command failed", c)
		return
	}
	if c.Op != "look" && right {
		return
	}
	k.hold(cmp.Or(c.For, "P1"), right, "wrong bytes", c)
	if k.fault(c.Start, c.End, "cache damaged", "no store", "cut from the store") != nil {
		k.hold("P7", right, "wrong bytes", c)
	}
	if _, deleted := k.gone(cmp.Or(k.made[c.Box], c).Snap, c.Start); deleted != nil && c.Gen == 1 {
		k.hold("P18", right, "wrong bytes", c)
	}
}

// score judges a command that a trainer would score.
func (k *checker) score(c *Call) {
	fault, got := k.fault(c.Start-5, c.End), cmp.Or(c.Err, c.Got)
	if c.Err == "COMMAND_TIMEOUT" {
		k.hold("P53", c.End-c.Start-c.Stalled > c.Limit-0.1, "it was ended before it had had its time", c)
	}
	switch gap, _ := strconv.ParseFloat(c.Got, 64); {
	case c.For == "P54" && c.Err == "" && gap > 0:
		if fault != nil { // else it is this machine that is slow
			k.hold("P54", gap < 2 || c.Stalled > gap-1.5, "it stood still for longer than it was told", c, fault)
		}
	case c.Interrupted && !slices.Contains([]string{"P48", "P44", "P82", "P83"}, c.For): // these have no timer, so even then their output must be right
		k.hold("P52", true, "")
	case got != c.Want && fault == nil && (c.Program == "" || c.Program == backgroundJob) && (c.Err == "COMMAND_TIMEOUT" || strings.HasSuffix(got, "124")):
		k.notes = append(k.notes, "timed out with no fault under way, so not judged: "+c.String())
	default:
		k.hold(c.For, got == c.Want, "another result than on a healthy cluster, and no Interrupted", c, cmp.Or(fault, &Call{Op: "no fault"}))
	}
}

// lists judges each census.
func (k *checker) lists() {
	byKey, abandoned := map[string]*Call{}, map[string]*Call{}
	for _, c := range k.calls {
		if (c.Op == "fork" || c.Op == "snapshot") && !c.Again {
			byKey[c.Key] = c
		} else if c.Op == "abandon" && c.Err == "" {
			abandoned[c.Key] = c
		}
	}
	for _, c := range k.calls {
		if c.Op != "census" {
			continue
		}
		for id, made := range k.made {
			_, listed := c.Listed[id]
			if may, _ := k.gone(id, c.End); !may && made.End < c.Start {
				k.hold("P33", listed, id+" is not listed", made, c)
			} else if _, removed := k.gone(id, c.Start); removed != nil && listed {
				k.hold("P26", false, id+" is listed after its removal", removed, c)
			}
		}
		keys := map[string]string{}
		for id, key := range c.Listed {
			if keys[key] = id; byKey[key] == nil || byKey[key].Err == "" {
				k.hold("P49", k.made[id] != nil, id+" is listed, and no answer named it", cmp.Or(byKey[key], c))
			}
		}
		for key, failed := range byKey {
			switch gaveUp := abandoned[key]; {
			case gaveUp != nil && gaveUp.End+120 < c.Start:
				k.hold("P37", keys[key] == "", keys[key]+" is left", failed, c)
			case failed.Err == "REFUSED" && failed.Tries == 1:
				k.hold("P43", keys[key] == "", keys[key]+" is left", failed, c)
			case failed.Op == "fork" && failed.Err != "" && failed.Tries == 1 && failed.End < c.Start:
				k.hold("P16", keys[key] == "", keys[key]+" is left", failed, c)
			}
		}
	}
}

// generations demands a cause for the end of each generation, and that it stays ended.
func (k *checker) generations(id string) {
	calls, fork := k.ofBox[id], k.made[id]
	alive := fork
	for gen := uint64(1); ; gen++ {
		ended := find(calls, func(c *Call) bool {
			return c.Err == "SANDBOX_LOST" && c.Gen == gen && c.Want != "" || c.Err == "" && c.NewGen > gen || c.Op == "where" && c.Gen > gen
		})
		host := ""
		for _, c := range calls {
			if c.Gen == gen && c.reached() {
				if ended != nil {
					k.hold("P25", c.Start < ended.End, "a call succeeded in a generation that had ended", ended, c)
				}
				k.survived(alive, c)
				if c.Start > alive.Start {
					alive = c
				}
			}
			if c.Op == "where" && c.Gen == gen {
				host = c.Host
			}
			if c.Op == "resume" && c.Err == "" && c.NewGen == gen && c.Gen == gen {
				k.hold("P24", true, "") // one that raises the generation without cause is found below
			}
		}
		if gen == 1 && alive != fork {
			k.hold("P17", true, "")
		}
		if ended == nil {
			return
		}
		if _, possible := k.rolledBack(life{id, gen}); possible != nil {
			continue
		}
		// A sandbox that was last seen paused may have gone to any host since.
		var cause *Call
		for _, f := range k.faults {
			if (f.Host == host || host == "" && strings.HasPrefix(f.Host, "host")) && f.Start < ended.End && f.Harm > alive.Start && f.Harm > 0 {
				cause = f
			}
		}
		promise := "P27"
		switch near := k.fault(alive.Start, ended.End, "no etcd", "no store", "cut from the store", "bad replies", "shut down"); {
		case cause != nil:
			k.failover(fork, cause, life{id, gen + 1})
		case alive == fork:
			promise = "P17"
		case near != nil:
			promise = survives[near.Msg]
		case ended.Op == "resume":
			promise = "P24"
		}
		k.hold(promise, cause != nil, "lost on "+cmp.Or(host, "no known host")+", which had no fault since", alive, ended)
	}
}

var survives = map[string]string{"no etcd": "P28", "shut down": "P29", "no store": "P30", "cut from the store": "P30", "bad replies": "P30"}

// survived counts the faults that came between two answers of one generation.
func (k *checker) survived(before, after *Call) {
	for _, f := range k.faults {
		if promise := survives[f.Msg]; promise != "" && before.Start < f.Start && after.Start > f.Start && before.Gen <= after.Gen {
			k.hold(promise, true, "")
		}
	}
}

// failover times a sentinel, from its host's fault or from the end of any outage of a whole service.
func (k *checker) failover(fork, cause *Call, next life) {
	if fork.For != "P31" || strings.HasPrefix(cause.Msg, "disk ") || len(k.answers[next]) == 0 {
		return
	}
	back, from := k.answers[next][0], cause.Start
	for _, f := range k.faults {
		if slices.Contains(outages, f.Msg) && f.Start < back.End {
			from = max(from, f.End)
		}
	}
	text := fmt.Sprintf("failover: %.1f s, %.1f s with all services up; %s %s in %q", back.End-cause.Start, back.End-from, cause.Host, cause.Msg, cause.Scene)
	for _, f := range k.faults {
		if f != cause && f.Start < back.End && f.End > cause.Start && cause.Scene != "everything restarted at once" {
			text += fmt.Sprintf(", beside %s", strings.TrimSpace(f.Host+" "+f.Msg))
		}
	}
	k.notes, k.timed = append(k.notes, text), append(k.timed, cause)
	k.hold("P31", back.End-from <= 20, text, back)
}

func (k *checker) holdsAndCopies(id string) {
	calls := k.ofBox[id]
	for _, a := range calls {
		for _, b := range calls {
			if a.Op == "copy" && b.Op == "copy" && a.Start < b.Start {
				k.hold("P22", a.End < b.Start, fmt.Sprintf("the old copy ran %.1f s after the new one had begun", a.End-b.Start), a, b)
			}
			if a.Op == "pause" && a.Hold && a.Err == "" && b.Start > a.End && (b.Op == "get" || b.Want != "") &&
				find(calls, func(c *Call) bool { return c.Op == "resume" && c.End > a.Start && c.Start < b.End }) == nil {
				k.hold("P59", b.Got == "PAUSED" || b.Err == "UNAVAILABLE", "it did not wait for a resume", a, b)
			}
		}
		if _, removed := k.gone(id, a.End); a.Op == "copy" && removed != nil {
			k.hold("P22", false, "it ran after it was destroyed", a, removed)
		}
	}
}

func (k *checker) summary() string {
	calls, errors := 0, map[string]int{}
	for _, c := range k.calls {
		if c.Tries > 0 {
			calls++
			errors[cmp.Or(map[bool]string{true: "INTERRUPTED"}[c.Interrupted], c.Err, "OK")]++
		}
	}
	slices.Sort(k.notes)
	return strings.Join(append(k.notes, fmt.Sprintf("%.0f s, %d faults, %d calls: %v", k.calls[len(k.calls)-1].End, len(k.faults), calls, errors)), "\n")
}
