// waits prints the critical path of the slowest regions in a Go execution trace.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"

	"golang.org/x/exp/trace"
)

type seg struct {
	from, to trace.Time
	state    trace.GoState
	where    string
	net      bool
	waker    trace.GoID
}
type gor struct {
	segs    []seg
	cur     seg
	creator trace.GoID
	born    trace.Time
	open    map[string]trace.Time
}
type region struct {
	g        trace.GoID
	from, to trace.Time
}

var (
	gs     = map[trace.GoID]*gor{}
	labels = map[trace.Stack]string{}
	frames = flag.Int("frames", 2, "")
	top    = flag.Int("top", 12, "")
	share  = flag.Float64("share", 0.03, "")
	noise  = regexp.MustCompile(`[(*)]|\.func\d+|\.\d+|\[.*\]|-range\d+|\.deferwrap\d+`)
)

func label(s trace.Stack) string {
	if l, ok := labels[s]; ok {
		return l
	}
	var out []string
	sys, first := "", ""
	for f := range s.Frames() {
		name := noise.ReplaceAllString(f.Func[strings.LastIndex(f.Func, "/")+1:], "")
		if first == "" {
			first = name
		}
		name = name[strings.LastIndex(name, ".")+1:]
		if !strings.Contains(f.Func, "forkyard/") {
			if len(out) == 0 {
				sys = name
			}
			continue
		}
		if len(out) == 0 || out[len(out)-1] != name {
			if out = append(out, name); len(out) == *frames {
				break
			}
		}
	}
	if len(out) == 0 {
		sys = first
	}
	labels[s] = strings.Join(append([]string{sys}, out...), "<")
	return labels[s]
}

func walk(id trace.GoID, from, to trace.Time, outer string, depth int, sum map[string]float64) {
	g := gs[id]
	add := func(l string, a, b trace.Time) { sum[l] += float64(b-a) / 1e6 }
	if g == nil || depth > 12 {
		add("?"+outer, from, to)
		return
	}
	if g.born > from {
		if g.creator > 0 {
			walk(g.creator, from, min(g.born, to), outer, depth+1, sum)
		} else {
			add("?"+outer, from, min(g.born, to))
		}
	}
	i := sort.Search(len(g.segs), func(i int) bool { return g.segs[i].to > from })
	for ; i < len(g.segs) && g.segs[i].from < to; i++ {
		s := g.segs[i]
		a, b := max(s.from, from), min(s.to, to)
		switch {
		case s.state == trace.GoRunning:
			add("running", a, b)
		case s.state == trace.GoRunnable:
			add("runnable", a, b)
		case s.state == trace.GoSyscall:
			add("S:"+s.where, a, b)
		case s.net && outer != "":
			add("N:"+outer, a, b)
		case s.net || s.waker <= 0:
			add("W:"+s.where, a, b)
		default:
			o := s.where
			if outer != "" && (strings.Contains(o, "<") == false) {
				o = outer
			}
			walk(s.waker, a, b, o, depth+1, sum)
		}
	}
}

func main() {
	flag.Parse()
	f, _ := os.Open(flag.Arg(0))
	r, err := trace.NewReader(bufio.NewReaderSize(f, 1<<20))
	if err != nil {
		panic(err)
	}
	regions := map[string][]region{}
	var stw []float64
	var stwFrom, t0 trace.Time
	get := func(id trace.GoID) *gor {
		if gs[id] == nil {
			gs[id] = &gor{}
		}
		return gs[id]
	}
	for {
		e, err := r.ReadEvent()
		if err != nil {
			if err != io.EOF {
				fmt.Println(err)
			}
			break
		}
		if t0 == 0 {
			t0 = e.Time()
		}
		switch e.Kind() {
		case trace.EventStateTransition:
			t := e.StateTransition()
			if t.Resource.Kind != trace.ResourceGoroutine {
				continue
			}
			from, to := t.Goroutine()
			if from == to {
				continue
			}
			g := get(t.Resource.Goroutine())
			if from == trace.GoNotExist {
				g.creator, g.born = e.Goroutine(), e.Time()
			} else if g.cur.from != 0 {
				g.cur.to = e.Time()
				if from == trace.GoWaiting {
					g.cur.waker = e.Goroutine()
				}
				g.segs = append(g.segs, g.cur)
			}
			g.cur = seg{from: e.Time(), state: to, net: t.Reason == "network"}
			if to == trace.GoWaiting || to == trace.GoSyscall {
				g.cur.where = label(t.Stack)
				if strings.Contains(t.Reason, "GC") {
					g.cur.where, g.cur.net = "GC", true
				}
			}
		case trace.EventRegionBegin:
			g := get(e.Goroutine())
			if g.open == nil {
				g.open = map[string]trace.Time{}
			}
			g.open[e.Region().Type] = e.Time()
		case trace.EventRegionEnd:
			if from := get(e.Goroutine()).open[e.Region().Type]; from != 0 {
				regions[e.Region().Type] = append(regions[e.Region().Type], region{e.Goroutine(), from, e.Time()})
			}
		case trace.EventRangeBegin:
			if strings.HasPrefix(e.Range().Name, "stop-the-world") {
				stwFrom = e.Time()
			}
		case trace.EventRangeEnd:
			if strings.HasPrefix(e.Range().Name, "stop-the-world") {
				stw = append(stw, float64(e.Time()-stwFrom)/1e6)
			}
		}
	}
	slices.Sort(stw)
	if len(stw) > 0 {
		fmt.Printf("stw n=%d p50 %.1f max %.1f\n", len(stw), stw[len(stw)/2], stw[len(stw)-1])
	}
	for _, name := range flag.Args()[1:] {
		all := regions[name]
		if len(all) == 0 {
			continue
		}
		slices.SortFunc(all, func(a, b region) int { return int((b.to - b.from) - (a.to - a.from)) })
		n := max(int(float64(len(all))**share), min(3, len(all)))
		sum := map[string]float64{}
		for _, x := range all[:n] {
			walk(x.g, x.from, x.to, "", 0, sum)
		}
		ms := func(i int) float64 { return float64(all[i].to-all[i].from) / 1e6 }
		fmt.Printf("%s n=%d %.0f/%.0f/%.0f:", name, len(all), ms(len(all)/2), ms(n-1), ms(0))
		var keys []string
		for k := range sum {
			keys = append(keys, k)
		}
		sort.Slice(keys, func(i, j int) bool { return sum[keys[i]] > sum[keys[j]] })
		for _, k := range keys[:min(*top, len(keys))] {
			fmt.Printf(" %s %.0f,", k, sum[k]/float64(n))
		}
		fmt.Println()
	}
}
