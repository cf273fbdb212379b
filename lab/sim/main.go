// sim is a fluid model of weight's rollouts on a host that is short of cores.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

type call struct{ think, work float64; grade bool }
type rollout struct {
	group                               int
	calls                               []call
	due, asked, granted, left, spent    float64
	lost, cpu, commands, last, own, key float64
	state                               int // thinking, queued, running, done
	express                             bool
}
type policy struct {
	name                          string
	slots, express, cap, favoured float64
	lowered, lostCap              float64
}

func run(seed uint64, cores float64, p policy) (worst, mean, lateGrades, quickP99, crowd float64) {
	rng := rand.New(rand.NewPCG(seed, 1))
	ln := func(m, c float64) float64 { return min(m*math.Exp(rng.NormFloat64()), c) }
	var all []*rollout
	for g := range 52 {
		for n := range 17 + g%2 {
			r := &rollout{group: g, due: float64(g) + .12, calls: []call{{0, .015, false}}}
			turns, dirty, asks := int(math.Ceil(ln(10, 30))), ln(16, 128)*.009, 0.
			if n >= 16 {
				turns, r.due = turns/2, r.due+20
			}
			kinds := make([]int, turns)
			for i := range kinds {
				if kinds[i] = rng.IntN(40); kinds[i] >= 24 && kinds[i] < 34 {
					asks++
				}
			}
			for _, k := range kinds {
				w := .38
				switch {
				case k < 7: w = .012
				case k < 14: w = .07
				case k < 24: w = .02
				case k < 34: w = .015 + dirty/asks
				case k < 38: w = .15
				}
				r.calls = append(r.calls, call{ln(3, 20), w, false})
			}
			r.calls = append(r.calls, call{0, .85 + dirty*.3, true})
			all = append(all, r)
		}
	}
	if p.slots < 0 {
 p.slots *= -cores
}
	const dt = .005
	var waits []float64
	var grades, late float64
	for t, done := 0., 0; done < len(all); t += dt {
		var queued, running []*rollout
		var ordinary, express float64
		for _, r := range all {
			if r.state == 0 && r.due <= t {
				k := math.Exp(-(t - r.last) / 30)
				r.cpu, r.commands, r.last = r.cpu*k, r.commands*k, t
				r.state, r.asked = 1, t
				r.key = t - min(r.spent, p.cap+min(r.lost, p.lostCap))
			}
			if r.state == 1 {
				queued = append(queued, r)
			} else if r.state == 2 {
				if running = append(running, r); r.express { express++ } else { ordinary++ }
			}
		}
		byKey := func(a, b *rollout) int { return int(math.Copysign(1, a.key-b.key)) }
		quick := func(r *rollout) bool { return r.cpu <= (r.commands+3)*.025 }
		slices.SortFunc(queued, byKey)
		for _, r := range queued {
			if ordinary < p.slots {
				ordinary++; r.express = false
			} else if express < p.express && quick(r) {
				express++; r.express = true
			} else { continue }
			if r.spent == 0 { waits = append(waits, t-r.asked) }
			r.state, r.granted, r.left = 2, t, r.calls[0].work
			r.commands++
			running = append(running, r)
		}
		crowd = max(crowd, float64(len(running)))
		slices.SortFunc(running, byKey)
		weights, room := make([]float64, len(running)), p.favoured
		for i, r := range running {
			if weights[i] = 1; t-r.granted > .075 && !quick(r) {
				if room--; room < 0 { weights[i] = p.lowered }
			}
		}
		// The share for each weight is the one at which all cores are used.
		lo, hi := 0., 11.
		for range 16 {
			mid, sum := (lo+hi)/2, 0.
			for _, w := range weights { sum += min(1, w*mid) }
			if sum > cores { hi = mid } else { lo = mid }
		}
		for i, r := range running {
			used := dt * min(1, weights[i]*lo)
			r.cpu += used
			if r.left -= used; r.left > 0 { continue }
			c := r.calls[0]
			r.spent += t + dt - r.asked
			r.lost += max(t+dt-r.asked-c.work, 0)
			if c.grade {
				if grades++; t-r.granted-c.work > 1 { late++ }
			}
			if r.calls = r.calls[1:]; len(r.calls) == 0 {
				r.state = 3; done++
				worst, mean = max(worst, r.spent), mean+r.spent/float64(len(all))
			} else {
				r.state, r.due = 0, t+r.calls[0].think
			}
		}
	}
	slices.Sort(waits)
	return worst, mean, late / grades, waits[len(waits)*99/100], crowd
}

func main() {
	for _, p := range []policy{
		{"1.2x+32, w8", -1.2, 32, 6, 8, .1, 18},
		{"1.2x+76, w8", -1.2, 76, 6, 8, .1, 18},
		{"1.2x+76, w16", -1.2, 76, 6, 16, .1, 18},
		{"1.2x+76, no w", -1.2, 76, 6, 999, 1, 18},
		{"1.0x+76, w16", -1, 76, 6, 16, .1, 18},
		{"1.0x+32, no w", -1, 32, 6, 999, 1, 18},
		{"1.2x+76, w16, cap 24", -1.2, 76, 24, 16, .1, 0},
		{"64+32, w16, cap 24", 64, 32, 24, 16, .1, 0},
	} {
		fmt.Printf("%-22s", p.name)
		for _, cores := range []float64{17, 15, 13} {
			var s [5]float64
			for seed := range uint64(3) {
				a, b, c, d, e := run(seed, cores, p)
				for i, v := range []float64{a, b, c, d, e} { s[i] += v / 3 }
			}
			fmt.Printf("| %4.1f %4.1f %2.0f%% %4.0f ", s[0], s[1], s[2]*100, s[3]*1000)
		}
		fmt.Println()
	}
}
