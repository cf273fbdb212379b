// Package lab has switches for experiments.
package lab

import (
	"context"
	"os"
	"runtime/trace"
	"slices"
	"strconv"
	"strings"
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
