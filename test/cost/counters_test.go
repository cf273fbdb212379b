package main

import (
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/test/clustertest"
)

// A countedStore counts its requests, and the bytes of their bodies and answers.
type countedStore struct {
	*clustertest.Bucket
	requests, bytes atomic.Int64
}

func (s *countedStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	s.bytes.Add(max(r.ContentLength, 0))
	if r.URL.Query().Has("delete") {
		s.deleteAll(countedAnswer{w, s}, r)
	} else {
		s.Bucket.ServeHTTP(countedAnswer{w, s}, r)
	}
}

// deleteAll takes a batch, as S3 and Ceph do. Otherwise a host sends a request for each of a round's witnesses, in whichever later span.
func (s *countedStore) deleteAll(w http.ResponseWriter, r *http.Request) {
	type object struct{ Key string }
	var batch struct{ Object []object }
	must(xml.NewDecoder(r.Body).Decode(&batch))
	for _, o := range batch.Object {
		s.Bucket.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(r.Context(), http.MethodDelete, "/bucket/"+o.Key, nil))
	}
	_ = xml.NewEncoder(w).Encode(struct { // its caller may have gone
		XMLName xml.Name `xml:"DeleteResult"`
		Deleted []object
	}{Deleted: batch.Object})
}

type countedAnswer struct {
	http.ResponseWriter
	store *countedStore
}

func (a countedAnswer) Write(data []byte) (int, error) {
	a.store.bytes.Add(int64(len(data)))
	return a.ResponseWriter.Write(data)
}

func get(url string) string {
	res := value(http.Get(url))
	defer res.Body.Close()
	return string(value(io.ReadAll(res.Body)))
}

// allocations returns how many a process has made. Its heap profile has the exact number, which its metrics lag by thousands.
func allocations(url string) float64 {
	_, rest, _ := strings.Cut(get(url+"/debug/pprof/heap?debug=1"), "\n# Mallocs = ")
	number, _, _ := strings.Cut(rest, "\n")
	return value(strconv.ParseFloat(number, 64))
}

// scrape returns a function that adds up the series of a metric, as they were at this call.
func scrape(url string) func(name string) float64 {
	text := get(url + "/metrics")
	return func(name string) (total float64) {
		series := regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(text, -1)
		if len(series) == 0 {
			panic(url + " has no metric " + name)
		}
		for _, match := range series {
			total += value(strconv.ParseFloat(match[1], 64))
		}
		return total
	}
}

// schedulerCalls are made by Go's runtime, more or less often as threads happen to wait. They are not counted.
var schedulerCalls = []int{
	unix.SYS_SCHED_YIELD, unix.SYS_NANOSLEEP, unix.SYS_FUTEX, unix.SYS_EPOLL_PWAIT, unix.SYS_TGKILL, unix.SYS_RT_SIGRETURN, unix.SYS_GETPID, unix.SYS_MADVISE,
}

// countSystemCalls returns a function that reads how many system calls some processes have made since. Their later threads
// count, and their children do not. It needs a tracepoint of the kernel, and no counter of the processor.
func countSystemCalls(t *testing.T, pids ...int) (read func() float64, err error) {
	id, err := tracepoint("raw_syscalls/sys_enter")
	if err != nil {
		return nil, err
	}
	var filter []string
	for _, call := range schedulerCalls {
		filter = append(filter, fmt.Sprint("id != ", call))
	}
	const inheritThread = 1 << 35
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: id, Bits: unix.PerfBitInherit | inheritThread}
	var events []int
	for _, pid := range pids {
		for _, thread := range threadsOf(pid) {
			event, err := unix.PerfEventOpen(&attr, thread, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
			if errors.Is(err, unix.ESRCH) {
				continue
			} else if err != nil {
				return nil, os.NewSyscallError("perf_event_open", err)
			}
			t.Cleanup(func() { unix.Close(event) })
			must(unix.IoctlSetString(event, unix.PERF_EVENT_IOC_SET_FILTER, strings.Join(filter, " && ")))
			events = append(events, event)
		}
	}
	return func() (total float64) {
		for _, event := range events {
			var count [8]byte
			value(unix.Read(event, count[:]))
			total += float64(binary.NativeEndian.Uint64(count[:]))
		}
		return total
	}, nil
}

// tracepoint returns the id of one. It reads a tracefs that is mounted nowhere.
func tracepoint(name string) (uint64, error) {
	context, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("tracefs", err)
	}
	defer unix.Close(context)
	if err := unix.FsconfigCreate(context); err != nil {
		return 0, os.NewSyscallError("tracefs", err)
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("tracefs", err)
	}
	defer unix.Close(root)
	text, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/events/%s/id", root, name))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
}

func threadsOf(pid int) (threads []int) {
	for _, entry := range value(os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))) {
		threads = append(threads, value(strconv.Atoi(entry.Name())))
	}
	return threads
}

// onTwoCores confines this process, and so what it starts. A host sizes its pools and its loops by its cores.
func onTwoCores() {
	var ours, two unix.CPUSet
	must(unix.SchedGetaffinity(0, &ours))
	for core := 0; two.Count() < min(2, ours.Count()); core++ {
		if ours.IsSet(core) {
			two.Set(core)
		}
	}
	for _, thread := range threadsOf(os.Getpid()) {
		_ = unix.SchedSetaffinity(thread, &two) // it may have ended
	}
}
