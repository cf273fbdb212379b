package main

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"runtime/pprof"
)

// dumpGoroutinesOn has the process write its stacks to stderr at that signal, and carry on. It takes none of our locks.
func dumpGoroutinesOn(sig os.Signal) {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, sig)
	go func() {
		for range asked {
			var stacks bytes.Buffer
			_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a buffer takes all
			// One write, as a host's parts share a log.
			fmt.Fprintf(os.Stderr, "goroutines of %d:\n%send of goroutines\n", os.Getpid(), &stacks)
		}
	}()
}
