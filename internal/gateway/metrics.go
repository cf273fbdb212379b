package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// hostMetric is one figure of what hosts report with their renewals. A gateway
// has them all, so scraping one gateway shows the whole fleet.
type hostMetric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*api.Load) float64
}

func newHostMetric[N uint32 | uint64](name, help string, kind prometheus.ValueType, value func(*api.Load) N) hostMetric {
	desc := prometheus.NewDesc("forkyard_host_"+name, help, []string{"host"}, nil)
	return hostMetric{desc, kind, func(load *api.Load) float64 { return float64(value(load)) }}
}

var (
	hostsDesc           = prometheus.NewDesc("forkyard_hosts", "Hosts by state.", []string{"state"}, nil)
	reachableDesc       = prometheus.NewDesc("forkyard_reachable", "1 if etcd or the store is known to answer, and else 0.", []string{"service"}, nil)
	janitorProblemsDesc = prometheus.NewDesc("forkyard_janitor_problems", "What is wrong with janitors, such as a task that keeps failing; `forkyard status` says what.", nil, nil)
	hostMetrics         = []hostMetric{
		newHostMetric("problems", "What is wrong with it, such as a stall; `forkyard status` says what.", prometheus.GaugeValue,
			func(load *api.Load) uint32 { return uint32(len(load.GetProblems())) }),
		newHostMetric("resident_sandboxes", "Sandboxes with processes.", prometheus.GaugeValue, (*api.Load).GetResident),
		newHostMetric("parked_sandboxes", "Sandboxes parked on its disk.", prometheus.GaugeValue, (*api.Load).GetParked),
		newHostMetric("memory_limit_bytes", "Its sandboxes' ceiling.", prometheus.GaugeValue, (*api.Load).GetMemoryLimit),
		newHostMetric("memory_used_bytes", "Its sandboxes' private memory.", prometheus.GaugeValue, (*api.Load).GetMemoryUsed),
		newHostMetric("disk_free_bytes", "Room on its disk that is not spoken for.", prometheus.GaugeValue, (*api.Load).GetDiskFree),
		newHostMetric("store_reads_total", "Reads from the store.", prometheus.CounterValue, (*api.Load).GetStoreReads),
		newHostMetric("store_read_bytes_total", "Bytes read from the store.", prometheus.CounterValue, (*api.Load).GetStoreReadBytes),
		newHostMetric("store_written_bytes_total", "Bytes written to the store.", prometheus.CounterValue, (*api.Load).GetStoreWrittenBytes),
		newHostMetric("peer_read_bytes_total", "Bytes read from other hosts.", prometheus.CounterValue, (*api.Load).GetPeerReadBytes),
	}
)

// fleet is the prometheus.Collector of hosts' reports.
type fleet struct{ *Gateway }

func (fleet) Describe(out chan<- *prometheus.Desc) {
	out <- hostsDesc
	out <- reachableDesc
	out <- janitorProblemsDesc
	for _, metric := range hostMetrics {
		out <- metric.desc
	}
}

func (f fleet) Collect(out chan<- prometheus.Metric) {
	states := map[string]int{"live": 0, "silent": 0, "draining": 0, "dead": 0}
	newest := map[string]*api.Load{}
	for _, host := range f.hostStatuses(f.lastSeenHosts()) {
		states[host.State]++
		newest[host.Name] = host.Load
	}
	for service, health := range map[string]string{"etcd": f.etcdHealth(), "store": f.storeHealth()} {
		value := 0.0
		if health == reachable {
			value = 1
		}
		out <- prometheus.MustNewConstMetric(reachableDesc, prometheus.GaugeValue, value, service)
	}
	problems := 0
	for _, s := range f.members.List() {
		if s.Role == ledger.Janitor && s.State == ledger.Live {
			problems += len(s.Load.GetProblems())
		}
	}
	out <- prometheus.MustNewConstMetric(janitorProblemsDesc, prometheus.GaugeValue, float64(problems))
	for state, count := range states {
		out <- prometheus.MustNewConstMetric(hostsDesc, prometheus.GaugeValue, float64(count), state)
	}
	for name, load := range newest {
		for _, metric := range hostMetrics {
			out <- prometheus.MustNewConstMetric(metric.desc, metric.kind, metric.value(load), name)
		}
	}
}
