package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The hosts' own metrics, and some of the others'.
const (
	slowestRenewal, lateRenewals = "slowest_renewal_seconds", "late_renewals_total"
	cpu, etcdBytes               = "process_cpu_seconds_total", "etcd_mvcc_db_total_size_in_use_in_bytes"
)

const heading = "began    phase            count  seconds | CPU s: etcd  hosts gateway janitor | etcd: txns    puts   reads   MB  bytes each  leaders | slowest renewal  late | GiB: etcd gateway"

// A monitor is where one process has its metrics and profiles.
type monitor struct{ role, url string }

// A sample has the metrics of the processes that answered.
type sample map[monitor]map[string]float64

// measure runs a phase, and prints a line under heading. CPU is that of all of a role's processes, and memory that of its largest.
func (r *rig) measure(ctx context.Context, name string, run phase) error {
	before := r.sample(ctx)
	defer r.profile(ctx, name)()
	began := time.Now()
	n, err := run(ctx)
	if err != nil {
		return err
	}
	took := time.Since(began)
	time.Sleep(300 * time.Millisecond) // etcd counts its bytes when it writes them out
	after := r.sample(ctx)
	rise := after.since(before)
	const memory = "process_resident_memory_bytes"
	fmt.Printf("%s %-12s %9d %8.2f | %11.1f %6.1f %7.1f %7.1f | %10.0f %7.0f %7.0f %4.0f %11.0f %8.0f | %15.2f %5.0f | %9.1f %7.1f\n",
		began.Format(time.TimeOnly), name, n, took.Seconds(),
		rise.sum("etcd", cpu), rise.sum("hosts", cpu), rise.sum("gateway", cpu), rise.sum("janitor", cpu),
		rise.most("etcd", "etcd_server_proposals_committed_total"), rise.most("etcd", "etcd_mvcc_put_total"), rise.most("etcd", "etcd_mvcc_range_total"),
		after.most("etcd", etcdBytes)/1e6, (after.most("etcd", etcdBytes)-before.most("etcd", etcdBytes))/float64(n), rise.most("etcd", "etcd_server_leader_changes_seen_total"),
		after.most("hosts", slowestRenewal), rise.sum("hosts", lateRenewals), after.most("etcd", memory)/(1<<30), after.most("gateway", memory)/(1<<30))
	return nil
}

// since returns how far counters have risen. It leaves out the processes that have started meanwhile.
func (s sample) since(before sample) sample {
	const started = "process_start_time_seconds"
	rise := sample{}
	for m, values := range s {
		if values[started] == before[m][started] {
			rise[m] = map[string]float64{}
			for name, value := range values {
				rise[m][name] = value - before[m][name]
			}
		}
	}
	return rise
}

func (s sample) sum(role, name string) (sum float64) {
	for m, values := range s {
		if m.role == role {
			sum += values[name]
		}
	}
	return sum
}

func (s sample) most(role, name string) (most float64) {
	for m, values := range s {
		if m.role == role {
			most = max(most, values[name])
		}
	}
	return most
}

func (r *rig) get(ctx context.Context, url string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	res, err := r.web.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	return io.ReadAll(res.Body)
}

// sample names the processes that do not answer, and goes on: a run may have killed one.
func (r *rig) sample(ctx context.Context) sample {
	s := sample{}
	for _, m := range r.monitors {
		text, err := r.get(ctx, m.url+"/metrics", 5*time.Second)
		if err != nil {
			fmt.Printf("         not measured: %v\n", err)
			continue
		}
		s[m] = map[string]float64{}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			s[m][name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return s
}

// profile begins a profile of each process, if those are wanted.
func (r *rig) profile(ctx context.Context, phase string) (wait func()) {
	var all sync.WaitGroup
	for i, m := range r.monitors {
		if *profiles == "" {
			break
		}
		all.Go(func() {
			data, err := r.get(ctx, m.url+"/debug/pprof/profile?seconds=10", time.Minute)
			if err = cmp.Or(err, os.WriteFile(filepath.Join(*profiles, fmt.Sprint(m.role, i, "-", phase)), data, 0o600)); err != nil {
				fmt.Fprintln(os.Stderr, "scale:", err)
			}
		})
	}
	return all.Wait
}
