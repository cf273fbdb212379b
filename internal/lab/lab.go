// Package lab has switches for experiments.
package lab

import (
	"context"
	"fmt"
	"os"
	"runtime/trace"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var on = strings.Split(os.Getenv("FY_X"), ",")

// On reports whether a switch is set.
func On(name string) bool { return slices.Contains(on, name) }

// Region marks a part of a trace.
func Region(name string) func() { return trace.StartRegion(context.Background(), name).End }

func init() {
	path := os.Getenv("FY_TRACE")
	if path == "" || !slices.Contains(os.Args, "daemon") {
		return
	}
	go func() {
		await := func(there bool) {
			for {
				if _, err := os.Stat(path); (err == nil) == there {
					return
				}
				time.Sleep(200 * time.Millisecond)
			}
		}
		for {
			await(true)
			f, _ := os.Create(path + "." + strconv.Itoa(os.Getpid()))
			_ = trace.Start(f)
			await(false)
			trace.Stop()
			f.Close()
		}
	}()
}

var notes = sync.OnceValue(func() *os.File {
	if os.Getenv("FY_TRACE") == "" {
		return nil
	}
	f, _ := os.Create(os.Getenv("FY_TRACE") + "-notes" + strconv.Itoa(os.Getpid()))
	return f
})

// Note adds a line of readings.
func Note(format string, args ...any) {
	fmt.Fprintf(notes(), "t %.2f "+format+"\n", append([]any{float64(time.Now().UnixMilli()) / 1000}, args...)...)
}
